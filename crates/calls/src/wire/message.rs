//! The envelope of an RPC message, as `rpc.capnp` lays it out.

use smallvec::SmallVec;

use super::{
    Malformed,
    pointer::{Struct, frames},
};

/// The members of the `Message` union that two parties exchange.
pub(super) mod tag {
    pub const CALL: u16 = 2;
    pub const RETURN: u16 = 3;
    pub const FINISH: u16 = 4;
    pub const RESOLVE: u16 = 5;
    pub const RELEASE: u16 = 6;
    pub const BOOTSTRAP: u16 = 8;
    pub const DISEMBARGO: u16 = 13;
}

/// The number of a question or an export, and where it lies in its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Id {
    pub value: u32,
    at: usize,
}

/// Something that lives at the message's receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reference {
    /// One of the receiver's exports.
    Export(Id),
    /// Part of the answer to one of the sender's questions.
    Answer(Id),
}

/// A capability in a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cap {
    Null,
    /// The sender exports it. A promise is followed by a `Resolve`.
    Sender {
        export: Id,
        promise: bool,
    },
    Receiver(Reference),
}

/// The capabilities of a payload, each with the position of its descriptor.
pub type Caps = SmallVec<[(Cap, usize); 2]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub question: Id,
    pub target: Reference,
    pub method: (u64, u16),
    /// The caller only wants to pipeline on the answer, and no `Return` will be sent.
    pub no_return: bool,
    /// The callee keeps the results, for a `Return` of the caller's to point at.
    pub is_tail_call: bool,
    pub caps: Caps,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Return {
    pub answer: Id,
    pub release_params: bool,
    pub no_finish: bool,
    pub caps: Caps,
    /// The results are those of this question of the sender's: a tail call.
    pub take_from: Option<Id>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Bootstrap {
        question: Id,
    },
    Call(Call),
    Return(Return),
    Finish {
        question: Id,
        release_results: bool,
    },
    /// `caps` holds what the promise became, or nothing if it broke.
    Resolve {
        promise: Id,
        caps: Caps,
    },
    Release {
        export: Id,
        count: u32,
    },
    Disembargo {
        target: Reference,
        embargo: u32,
        is_echo: bool,
    },
}

impl Message {
    /// Reads a frame. `Abort`, `Unimplemented` and three-party messages count as malformed,
    /// since each of them ends a conversation.
    pub fn parse(frame: &[u8]) -> Result<Self, Malformed> {
        Self::read(frame).ok_or(Malformed)
    }

    fn read(frame: &[u8]) -> Option<Self> {
        let root = Struct::root(frame)?;
        let body = root.child(0)?;
        let first = id(body, 0)?;
        Some(match root.u16(0) {
            tag::BOOTSTRAP => Self::Bootstrap { question: first },
            tag::CALL => Self::Call(Call {
                question: first,
                target: target(body.child(0)?)?,
                method: (body.u64(8), body.u16(4)),
                no_return: body.bit(130),
                is_tail_call: body.u16(6) != 0,
                caps: payload_caps(body.child(1)?)?,
            }),
            tag::RETURN => {
                let (caps, take_from) = match body.u16(6) {
                    0 => (payload_caps(body.child(0)?)?, None),
                    1..=3 => (Caps::new(), None),
                    4 => (Caps::new(), Some(id(body, 8)?)),
                    _ => return None,
                };
                let (release_params, no_finish) = (!body.bit(32), body.bit(33));
                Self::Return(Return { answer: first, release_params, no_finish, caps, take_from })
            }
            tag::FINISH => Self::Finish { question: first, release_results: !body.bit(32) },
            tag::RESOLVE if body.u16(4) == 0 => {
                Self::Resolve { promise: first, caps: Caps::from_elem(cap(body.child(0)?)?, 1) }
            }
            tag::RESOLVE => Self::Resolve { promise: first, caps: Caps::new() },
            tag::RELEASE => Self::Release { export: first, count: body.u32(4) },
            tag::DISEMBARGO if body.u16(4) <= 1 => Self::Disembargo {
                target: target(body.child(0)?)?,
                embargo: first.value,
                is_echo: body.u16(4) == 1,
            },
            _ => return None,
        })
    }

    /// Writes this message's ids over those in the frame that it was parsed from.
    ///
    /// Pointers may overlap, so that changing one field changes another that was already checked.
    /// The frame is therefore read again, and refused unless it says just what `self` says.
    pub fn rewrite(&self, frame: &mut [u8]) -> Result<(), Malformed> {
        let mut put = |at: usize, bytes: &[u8]| frame[at..at + bytes.len()].copy_from_slice(bytes);
        let second = match self {
            Self::Call(call) => Some(call.question),
            Self::Return(answer) => answer.take_from,
            _ => None,
        };
        for id in [self.subject()].into_iter().chain(second) {
            put(id.at, &id.value.to_le_bytes());
        }
        for (cap, descriptor_at) in self.caps() {
            match *cap {
                Cap::Null => put(*descriptor_at, &[0; 2]),
                Cap::Sender { export: id, .. }
                | Cap::Receiver(Reference::Export(id) | Reference::Answer(id)) => {
                    put(id.at, &id.value.to_le_bytes());
                }
            }
        }
        (Self::parse(frame)? == *self).then_some(()).ok_or(Malformed)
    }

    /// The question or export that the message is about. For a call, that is its target.
    pub fn subject(&self) -> Id {
        match self {
            Self::Call(Call { target, .. }) | Self::Disembargo { target, .. } => target.id(),
            Self::Return(Return { answer: id, .. })
            | Self::Bootstrap { question: id }
            | Self::Finish { question: id, .. }
            | Self::Resolve { promise: id, .. }
            | Self::Release { export: id, .. } => *id,
        }
    }

    /// The same message, with these bits flipped in each of its ids.
    pub fn flipped(&self, bits: u32) -> Self {
        let flip = |id: &mut Id| id.value ^= bits;
        let flip_caps = |caps: &mut Caps| {
            for (cap, _) in caps {
                match cap {
                    Cap::Null => {}
                    Cap::Sender { export, .. } => flip(export),
                    Cap::Receiver(reference) => flip(reference.id_mut()),
                }
            }
        };
        let mut message = self.clone();
        match &mut message {
            Self::Call(Call { question, target, caps, .. }) => {
                [question, target.id_mut()].into_iter().for_each(flip);
                flip_caps(caps);
            }
            Self::Return(Return { answer, take_from, caps, .. }) => {
                take_from.iter_mut().chain([answer]).for_each(flip);
                flip_caps(caps);
            }
            Self::Resolve { promise, caps } => {
                flip(promise);
                flip_caps(caps);
            }
            Self::Disembargo { target, .. } => flip(target.id_mut()),
            Self::Bootstrap { question: id }
            | Self::Finish { question: id, .. }
            | Self::Release { export: id, .. } => flip(id),
        }
        message
    }

    pub fn caps(&self) -> &[(Cap, usize)] {
        match self {
            Self::Call(Call { caps, .. })
            | Self::Return(Return { caps, .. })
            | Self::Resolve { caps, .. } => caps,
            _ => &[],
        }
    }
}

/// The messages in these frames, which must have been parsed before.
pub fn messages(bytes: &[u8]) -> impl Iterator<Item = Message> {
    frames(bytes).filter_map(Message::read)
}

/// The first call of `method` in these frames, and its frame.
pub fn call_of(bytes: &[u8], method: (u64, u16)) -> Result<(Call, &[u8]), Malformed> {
    let found = frames(bytes).find_map(|frame| match Message::read(frame)? {
        Message::Call(call) if call.method == method => Some((call, frame)),
        _ => None,
    });
    found.ok_or(Malformed)
}

/// Whether this is a `Return` or a `Resolve` that holds an exception.
pub fn is_exception(frame: &[u8]) -> bool {
    const EXCEPTION: u16 = 1;
    let outcome = |root: Struct| match root.u16(0) {
        tag::RETURN => Some(root.child(0)?.u16(6)),
        tag::RESOLVE => Some(root.child(0)?.u16(4)),
        _ => None,
    };
    Struct::root(frame).and_then(outcome) == Some(EXCEPTION)
}

/// Whether these frames only end questions and let go of capabilities.
pub fn only_tidy_up(bytes: &[u8]) -> bool {
    const CANCELLED: u16 = 2;
    let tidies_up = |frame| {
        let root = Struct::root(frame)?;
        Some(match root.u16(0) {
            tag::FINISH | tag::RELEASE => true,
            tag::RETURN => root.child(0)?.u16(6) == CANCELLED,
            // A session ends by resolving to a capability of its sender's. Calls reach that either way.
            tag::RESOLVE => root.child(0).filter(|body| body.u16(4) == 0)?.child(0)?.u16(0) <= 1,
            _ => false,
        })
    };
    frames(bytes).all(|frame| tidies_up(frame) == Some(true))
}

impl Reference {
    pub fn id(self) -> Id {
        let (Self::Export(id) | Self::Answer(id)) = self;
        id
    }

    fn id_mut(&mut self) -> &mut Id {
        let (Self::Export(id) | Self::Answer(id)) = self;
        id
    }
}

fn id(within: Struct, offset: usize) -> Option<Id> {
    Some(Id { value: within.u32(offset), at: within.position::<4>(offset)? })
}

fn target(target: Struct) -> Option<Reference> {
    match target.u16(4) {
        0 => id(target, 0).map(Reference::Export),
        1 => id(target.child(0)?, 0).map(Reference::Answer),
        _ => None,
    }
}

fn payload_caps(payload: Struct) -> Option<Caps> {
    payload.children(1)?.map(|descriptor| cap(descriptor?)).collect()
}

fn cap(descriptor: Struct) -> Option<(Cap, usize)> {
    let cap = match descriptor.u16(0) {
        0 => Cap::Null,
        kind @ (1 | 2) => Cap::Sender { export: id(descriptor, 4)?, promise: kind == 2 },
        3 => Cap::Receiver(Reference::Export(id(descriptor, 4)?)),
        4 => Cap::Receiver(Reference::Answer(id(descriptor.child(0)?, 0)?)),
        _ => return None,
    };
    Some((cap, descriptor.position::<2>(0)?))
}

/// Whether a caller's frames deliver an event and then take it back.
pub fn cancels_event(batches: &[&[u8]]) -> bool {
    let mut messages = batches.iter().flat_map(|bytes| messages(bytes));
    let delivery = messages.find_map(|message| match message {
        Message::Call(call) if super::workerd::delivers_event(call.method) => Some(call.question.value),
        _ => None,
    });
    messages.any(
        |message| matches!(message, Message::Finish { question, .. } if Some(question.value) == delivery),
    )
}
