//! Lets an object's plain RPCs use one session after another, so that each is one `Call` and one `Return`.
//!
//! Starting and ending an event costs a process about half as much again as the call in it. So the switch itself opens
//! the session for an object that is called often, and keeps it for the next call of the same method. A session
//! serves one line at a time, and is kept only if that left nothing in it.
//!
//! A new event takes more turns of the process's loop to start, so a call in a kept session could overtake it:
//!
//! ```text
//! node      new event ── call in a kept session
//! process   reads both ── runs the second ── runs the first
//! ```
//!
//! A process writes only once it has done all that it can. So a session is lent only when the process has written about
//! the object's latest new event, or a later one. journal/one-frame-each-way.md has the measurements.

use bytes::BytesMut;
use foldhash::HashMap;
use leasehold_model::ObjectId;
use tokio::time::Instant;

use super::ledger::Index;
use crate::{
    line::LineId,
    wire::{
        self, Cap, Message, values,
        workerd::{self, Recipient},
    },
};

/// The spare sessions of one object, each of which takes a few KB in its process. Others end with their calls.
const MOST_SPARE: usize = 256;

/// The question that opened a session.
pub type SessionId = u32;

/// What a session is for. One that has called a method which is marked as retryable refuses those that aren't.
#[derive(Clone, Copy)]
pub struct Purpose<'a> {
    object: ObjectId,
    class: &'a str,
    method: &'a str,
}

impl<'a> Purpose<'a> {
    /// That of the call whose first frames these are, if it is a plain RPC on an object.
    pub fn of(recipient: Recipient<'a>, frames: &'a [u8]) -> Option<Self> {
        let Recipient::Object { class, id: object } = recipient else { return None };
        let (_, call) = wire::call_of(frames, workerd::JS_RPC_CALL).ok()?;
        Some(Self {
            object,
            class,
            method: workerd::called_method(call).filter(|_| values::is_only_data(call))?,
        })
    }
}

struct Session {
    object: ObjectId,
    class: Box<str>,
    method: Box<str>,
    /// Steps 2 and 3.
    started_by: [u32; 2],
    first_line: LineId,
    /// The export that the process breaks when the object is reset.
    promise: Option<u32>,
    lent_to: Option<LineId>,
}

/// One that has had a plain RPC of late, and no failure since.
struct Object {
    first_line: LineId,
    called: Instant,
    /// Each with when it was given back, the latest last.
    spare: Vec<(SessionId, Instant)>,
    latest_event: LineId,
    /// Whether the process will write as soon as it has started that. It does for an RPC.
    will_be_heard: bool,
}

/// How a plain RPC is to reach its object.
#[derive(Debug, PartialEq)]
pub enum Way {
    /// In the caller's own session, since another call is not likely to follow.
    Relayed,
    New,
    Kept(SessionId),
}

/// What a message from the process comes to.
pub enum News {
    Other,
    Opened,
    /// It holds an exception, which has ended this line's session.
    Broken(LineId),
}

#[derive(Default)]
pub struct Sessions {
    sessions: HashMap<SessionId, Session>,
    by_promise: HashMap<u32, SessionId>,
    objects: HashMap<ObjectId, Object>,
    /// The events of this line and all earlier ones have started.
    heard: LineId,
}

impl Sessions {
    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    pub fn heard(&self) -> LineId {
        self.heard
    }

    fn find(&self, Purpose { object, class, method }: Purpose) -> Option<(&Object, usize)> {
        let object = self.objects.get(&object)?;
        let fits = |it: &Session| (&*it.class, &*it.method) == (class, method);
        Some((object, object.spare.iter().rposition(|(id, _)| fits(&self.sessions[id]))?))
    }

    /// Whether a session can't be lent now, but can once the process has read what it was sent. If calls didn't wait for
    /// that, each of a busy object's would need a new event because the one before it had.
    pub fn is_worth_a_wait(&self, recipient: Recipient, frames: &[u8]) -> bool {
        let Recipient::Object { id, .. } = recipient else { return false };
        self.objects.get(&id).is_some_and(|object| object.latest_event > self.heard && object.will_be_heard)
            && Purpose::of(recipient, frames).and_then(|purpose| self.find(purpose)).is_some()
    }

    pub fn lend(&mut self, purpose: Purpose, line: LineId, now: Instant) -> Way {
        let found = self.find(purpose).filter(|(it, _)| it.latest_event <= self.heard).map(|(_, at)| at);
        let Some(object) = self.objects.get_mut(&purpose.object) else {
            let spare = Vec::new();
            let object =
                Object { first_line: line, called: now, spare, latest_event: line, will_be_heard: true };
            self.objects.insert(purpose.object, object);
            return Way::Relayed;
        };
        object.called = now;
        let Some((id, _)) = found.map(|at| object.spare.remove(at)) else { return Way::New };
        self.sessions.entry(id).and_modify(|session| session.lent_to = Some(line));
        Way::Kept(id)
    }

    /// Must be told of each new event of an object, whatever its kind.
    pub fn note_event(&mut self, object: ObjectId, line: LineId, will_be_heard: bool) {
        if let Some(object) = self.objects.get_mut(&object) {
            (object.latest_event, object.will_be_heard) = (line, will_be_heard);
        }
    }

    pub fn add(&mut self, id: SessionId, started_by: [u32; 2], purpose: Purpose, line: LineId) {
        let session = Session {
            object: purpose.object,
            class: purpose.class.into(),
            method: purpose.method.into(),
            started_by,
            first_line: line,
            promise: None,
            lent_to: Some(line),
        };
        self.sessions.insert(id, session);
    }

    /// Looks at a message from the process, which belongs to `line` if to any.
    pub fn hear(
        &mut self,
        line: Option<LineId>,
        message: &Message,
        frame: &[u8],
        index: &mut Index,
        out: &mut BytesMut,
    ) -> News {
        self.heard = self.heard.max(line.unwrap_or(0));
        let id = match message {
            Message::Return(answer) => Some(answer.answer.value),
            Message::Resolve { promise, .. } => self.by_promise.get(&promise.value).copied(),
            _ => None,
        };
        let Some((id, session)) = id.and_then(|id| Some((id, self.sessions.get_mut(&id)?))) else {
            return News::Other;
        };
        self.heard = self.heard.max(session.first_line);
        let (object, lent_to, is_exception) = (session.object, session.lent_to, wire::is_exception(frame));
        if matches!(message, Message::Return(_)) && !is_exception && session.promise.is_none() {
            session.promise = message.caps().iter().rev().find_map(|(cap, _)| match cap {
                Cap::Sender { export, promise: true } => Some(export.value),
                _ => None,
            });
            if let Some(promise) = session.promise {
                self.by_promise.insert(promise, id);
                return News::Opened;
            }
        }
        self.forget(object, index, out);
        match lent_to {
            Some(line) if is_exception => News::Broken(line),
            _ => News::Other,
        }
    }

    /// Takes a session back from its line. It is kept only if `is_clean`.
    pub fn take_back(&mut self, id: SessionId, is_clean: bool, index: &mut Index, out: &mut BytesMut) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.lent_to = None;
        match self.objects.get_mut(&session.object) {
            Some(it) if is_clean && it.first_line <= session.first_line && it.spare.len() < MOST_SPARE => {
                it.spare.push((id, it.called));
            }
            _ => self.end(id, index, out),
        }
    }

    /// Ends an object's spare sessions, and those that are lent once they come back.
    pub fn forget(&mut self, object: ObjectId, index: &mut Index, out: &mut BytesMut) {
        for (id, _) in self.objects.remove(&object).into_iter().flat_map(|object| object.spare) {
            self.end(id, index, out);
        }
    }

    /// Ends all that has not been used after `then`.
    pub fn expire(&mut self, then: Instant, index: &mut Index, out: &mut BytesMut) {
        let mut unused = Vec::new();
        self.objects.retain(|_, object| {
            unused.extend(object.spare.extract_if(.., |(_, used)| *used <= then));
            object.called > then
        });
        unused.into_iter().for_each(|(id, _)| self.end(id, index, out));
    }

    fn end(&mut self, id: SessionId, index: &mut Index, out: &mut BytesMut) {
        let Some(Session { started_by: [stub, event], promise, .. }) = self.sessions.remove(&id) else {
            return;
        };
        promise.and_then(|promise| self.by_promise.remove(&promise));
        index.finish(&[stub, event, id], out);
    }
}
