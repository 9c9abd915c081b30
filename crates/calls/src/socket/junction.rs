//! The entry's two ends of a socket. No I/O happens here.
//!
//! A message is answered once the other end has taken it, so a slow reader slows its writer as it would with no node between.

use std::collections::VecDeque;

use bytes::BytesMut;
use leasehold_model::{NamespaceId, flaw};

use crate::{
    backlog::Backlog,
    failure::Failure,
    wire::{
        self, Malformed,
        build::{self, Pipelined},
        socket::{self, Event, Payload, id},
    },
};

#[derive(Default)]
pub struct End {
    /// The frames that are ready for it.
    pub out: BytesMut,
    /// Where its messages go, until it has been told that no more will come.
    target: Option<Pipelined>,
    /// For each message that it has yet to take, the question that the other end waits on.
    askers: VecDeque<Option<u32>>,
    questions: u32,
    pub has_closed: bool,
    is_hushed: bool,
    is_deaf: bool,
    knows_of_deafness: bool,
    /// Whether the `fetch` has ended there.
    pub has_left: bool,
}

impl End {
    fn send(&mut self, payload: Payload) {
        self.questions = (self.questions + 1) % id::MESSAGES.len() as u32;
        self.target
            .inspect(|target| payload.send(&mut self.out, id::MESSAGES.start + self.questions, *target));
    }

    fn hear(&mut self, event: &Event, other: &mut Self) {
        match *event {
            Event::Sent(question, payload) => {
                self.has_closed |= payload.is_close();
                if other.has_left || other.target.is_none() {
                    return build::empty_result(&mut self.out, question);
                }
                other.askers.push_back(Some(question));
                other.send(payload);
            }
            Event::Taken { question, needs_finish, .. } => {
                if needs_finish {
                    build::finish(&mut self.out, question, true);
                }
                self.askers
                    .pop_front()
                    .flatten()
                    .inspect(|asker| build::empty_result(&mut other.out, *asker));
            }
            Event::Hushed => self.is_hushed = true,
            Event::Deaf => self.is_deaf = true,
            Event::Shortcut(export) => build::release(&mut self.out, export, 1),
            Event::Ended => self.has_left = true,
            Event::Finished(..) | Event::Other => {}
        }
    }

    /// A process drops the messages that it has yet to take when it hears of an end, so that waits for them.
    fn tell_ends_of(&mut self, other: &Self) {
        if !self.askers.is_empty() {
            return;
        }
        match self.target.take_if(|_| other.is_hushed) {
            Some(Pipelined::Export(export)) => build::release(&mut self.out, export, 1),
            Some(_) => build::finish(&mut self.out, id::START, true),
            None => {}
        }
        if other.is_deaf && !std::mem::replace(&mut self.knows_of_deafness, true) {
            build::broken_promise(&mut self.out, id::SOCKET, &Failure::LOST);
        }
    }

    pub fn has_taken_all(&self) -> bool {
        self.has_left || self.askers.is_empty()
    }
}

pub struct Junction {
    pub caller: End,
    pub callee: End,
    /// How many messages have come from the object.
    pub received: u64,
    /// Whether the caller's code handles the messages. If the socket outlived a deploy, so would that code.
    pub is_accepted: bool,
    /// The first message of such a caller, which `glue/calls/stubs.js` sends. No client knows the namespace's id.
    acceptance: Box<str>,
    /// The questions of the caller's `fetch`, and of the one that the present callee got.
    requests: (u32, u32),
    /// The callee's question that started the socket, while that is open.
    start: Option<u32>,
    /// The frames of the caller's messages that the callee has yet to take.
    untaken: VecDeque<Box<[u8]>>,
    backlog: Backlog,
    /// What the callee's `fetch` threw.
    exception: Option<BytesMut>,
}

impl Junction {
    /// `frames` are the callee's first, with its `startWebSocket`.
    pub fn new(
        request: u32,
        frames: &[u8],
        namespace: NamespaceId,
        backlog: Backlog,
    ) -> Result<Self, Malformed> {
        let mut caller = End { target: Some(Pipelined::Result(id::START)), ..End::default() };
        socket::offer(frames, &mut caller.out)?;
        let (callee, start, untaken, exception) = Default::default();
        let mut junction = Self {
            caller,
            callee,
            received: 0,
            is_accepted: false,
            acceptance: format!("__leasehold accepted {namespace}").into(),
            requests: (request, request),
            start,
            untaken,
            backlog,
            exception,
        };
        junction.join(request, frames)?;
        Ok(junction)
    }

    /// Puts a new callee in the place of the last, and sends it what that one did not take.
    pub fn join(&mut self, request: u32, frames: &[u8]) -> Result<(), Malformed> {
        self.caller.askers.iter_mut().for_each(|asker| *asker = None);
        self.callee = End { askers: std::mem::take(&mut self.callee.askers), ..End::default() };
        let (start, export) = socket::accept(frames, &mut self.callee.out)?;
        (self.requests.1, self.start, self.callee.target) =
            (request, Some(start), Some(Pipelined::Export(export)));
        let repeated = self.untaken.iter().take(flaw("socket-repeats-message").into());
        for frame in repeated.chain(&self.untaken).skip(flaw("socket-drops-message").into()) {
            self.callee.send(Payload::of(frame).ok_or(Malformed)?);
        }
        self.hear_callee(frames)
    }

    pub fn hear_callee(&mut self, frames: &[u8]) -> Result<(), Malformed> {
        for frame in wire::frames(frames) {
            let event = Event::of(frame, self.requests.1)?;
            match event {
                Event::Sent(..) => self.received += 1,
                Event::Taken { .. } => self.backlog.remove(self.untaken.pop_front().map_or(0, |it| it.len())),
                Event::Ended => self.exception = wire::is_exception(frame).then(|| frame.into()),
                Event::Finished(question, drops_socket) if self.start == Some(question) => {
                    (self.start, self.callee.is_hushed) = (None, self.callee.is_hushed || drops_socket);
                }
                _ => {}
            }
            self.callee.hear(&event, &mut self.caller);
        }
        self.tell_ends();
        Ok(())
    }

    pub fn hear_caller(&mut self, frames: &[u8]) -> Result<(), Malformed> {
        for frame in wire::frames(frames) {
            let event = match Event::of(frame, self.requests.0)? {
                Event::Finished(question, _) if question == self.requests.0 => Event::Ended,
                Event::Sent(question, payload) if !self.is_accepted && payload.is_text(&self.acceptance) => {
                    self.is_accepted = true;
                    build::empty_result(&mut self.caller.out, question);
                    continue;
                }
                event => event,
            };
            self.caller.hear(&event, &mut self.callee);
            if self.callee.askers.len() > self.untaken.len() {
                self.backlog.add(frame.len());
                self.untaken.push_back(frame.into());
            }
        }
        self.tell_ends();
        Ok(())
    }

    fn tell_ends(&mut self) {
        self.caller.tell_ends_of(&self.callee);
        self.callee.tell_ends_of(&self.caller);
    }

    /// Breaks the socket in the stead of a caller that has left. The callee then ends its `fetch`.
    pub fn break_off(&mut self) {
        (self.caller.is_hushed, self.caller.is_deaf) = (true, true);
        for asker in self.caller.askers.drain(..).flatten() {
            build::empty_result(&mut self.callee.out, asker);
        }
        self.callee.tell_ends_of(&self.caller);
    }

    /// Closes the socket in the stead of a callee that has been lost.
    pub fn close(&mut self, close: Payload) {
        self.callee.has_left = true;
        if !self.callee.has_closed && self.caller.target.is_some() {
            self.caller.askers.push_back(None);
            self.caller.send(close);
        }
    }

    /// The caller's last frames, which end its `fetch`.
    pub fn finish(&mut self) -> Result<BytesMut, Malformed> {
        let mut out = std::mem::take(&mut self.caller.out);
        match &mut self.exception {
            _ if self.caller.has_left => {}
            Some(frame) => {
                wire::answer_with_exception(frame, self.requests.0).map(|()| out.extend_from_slice(frame))?
            }
            None => build::empty_result(&mut out, self.requests.0),
        }
        Ok(out)
    }
}

impl Drop for Junction {
    fn drop(&mut self) {
        self.backlog.remove(self.untaken.iter().map(|frame| frame.len()).sum());
    }
}
