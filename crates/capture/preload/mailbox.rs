//! What the glue says to this library in the middle of a turn. `workerd/glue/calls/library.js` is the other end.
//!
//! JavaScript can make no call of its own. But V8 calls `mprotect` on a resizable buffer each time that it grows,
//! so the glue leaves a message at the start of one, and grows it by a byte.

use std::sync::OnceLock;

use crate::{name, wire::NOTICE_BYTES};

/// A whole number of pages on any machine.
pub const MAILBOX_BYTES: usize = 64 << 10;
const LABEL: [u8; 16] = *b"leasehold's mail";

pub enum Message {
    /// The running instance is putting something in a stream.
    Chunk,
    /// It has made a stream whose chunks the glue can't see.
    HiddenSource,
    /// An entrypoint of this process may be called from now on.
    Entrypoint,
    /// Asks for the number of the transaction that it is writing in, or 0.
    WhichTransaction,
    /// It is resetting itself, perhaps in the middle of its turn.
    Resetting,
    /// It is about to abort a facet, or all of them.
    AbortingFacets,
    /// It is being given a WebSocket's message.
    Received,
    /// Asks for what the node has posted since it last asked, and how many bytes that is.
    AnyNotices,
    /// Isolates with no glue may run from now on, as entrypoints and as facets.
    LoadedCode,
    /// The running instance has been constructed, for the object with this id.
    Constructed([u8; 32]),
}

#[repr(C)]
pub struct Mailbox {
    label: [u8; 16],
    /// It is cleared to show that it was heard.
    message: u32,
    reply: u32,
    pub notices: Notices,
}

#[repr(C)]
pub struct Notices {
    /// How many bytes were handed over before these.
    pub position: u32,
    pub bytes: [u8; NOTICE_BYTES as usize],
}

impl Mailbox {
    /// Nothing, if this is some other memory.
    pub fn message(&self) -> Option<Message> {
        if self.label != LABEL {
            return None;
        }
        match self.message {
            1 => Some(Message::Chunk),
            2 => Some(Message::HiddenSource),
            3 => Some(Message::Entrypoint),
            4 => Some(Message::WhichTransaction),
            5 => Some(Message::Resetting),
            6 => Some(Message::AbortingFacets),
            7 => Some(Message::Received),
            8 => self.is_first_to_ask().then_some(Message::AnyNotices),
            9 => Some(Message::LoadedCode),
            10 if self.is_first_to_ask() => {
                name::parse_id(str::from_utf8(&self.notices.bytes[..64]).ok()?).map(Message::Constructed)
            }
            _ => None,
        }
    }

    /// Notices name the function's objects, so code that it has loaded must not get them. The glue asks before that can run.
    fn is_first_to_ask(&self) -> bool {
        static FIRST: OnceLock<usize> = OnceLock::new();
        let address = std::ptr::from_ref(self).addr();
        *FIRST.get_or_init(|| address) == address
    }

    pub fn answer(&mut self, reply: u32) {
        (self.message, self.reply) = (0, reply);
    }
}
