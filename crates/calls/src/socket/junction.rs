//! The entry's two ends of a socket. No I/O happens here.
//!
//! A message is answered once the other end has taken it, so a slow reader slows its writer as it would with no node between.
//! Nobody waits for a gathered message, so a reader that falls too far behind with those is closed.

use std::collections::VecDeque;

use bytes::BytesMut;
use leasehold_model::{NamespaceId, flaw};
use leasehold_streams::websocket::{Kind, Message};

use super::{
    BEHIND, batch,
    parcel::{Charge, Lag, PLACE_BYTES, Parcel},
    spread::{Gathered, Tray},
};
use crate::{
    backlog::Backlog,
    failure::Failure,
    wire::{
        self, Malformed,
        build::{self, Pipelined},
        socket::{self, Event, Payload, id},
    },
};

/// What an end may have been given and not have taken. It is about what workerd allows itself.
const WINDOW_BYTES: usize = 256 << 10;
/// A queue that has grown longer is given back once it is empty.
const KEPT_PLACES: usize = 8;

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

    fn takes_more(&self) -> bool {
        !self.has_left && self.target.is_some()
    }

    /// Tells whoever waits that it has taken one more message.
    fn took(&mut self, other: &mut Self) {
        self.askers.pop_front().flatten().inspect(|asker| build::empty_result(&mut other.out, *asker));
        trim(&mut self.askers);
    }

    /// For anything but a message.
    fn hear(&mut self, event: &Event, other: &mut Self) {
        match *event {
            Event::Taken { question, needs_finish, .. } => {
                if needs_finish {
                    build::finish(&mut self.out, question, true);
                }
                self.took(other);
            }
            Event::Hushed => self.is_hushed = true,
            Event::Deaf => self.is_deaf = true,
            Event::Shortcut(export) => build::release(&mut self.out, export, 1),
            Event::Ended => self.has_left = true,
            Event::Sent(..) | Event::Finished(..) | Event::Other => {}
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

fn trim<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() && queue.capacity() > KEPT_PLACES {
        *queue = VecDeque::new();
    }
}

#[derive(Default)]
pub struct Junction {
    pub caller: End,
    pub callee: End,
    /// Present if the socket is hibernatable.
    pub id: Option<String>,
    /// How many messages have come from the object.
    pub received: u64,
    /// Whether the caller's code handles the messages. If the socket outlived a deploy, so would that code.
    pub is_accepted: bool,
    pub backlog: Backlog,
    /// The first message of such a caller, which `glue/calls/stubs.js` sends. No client knows the namespace's id.
    acceptance: Box<str>,
    /// The questions of the caller's `fetch`, and of the one that the present callee got.
    requests: (u32, u32),
    /// The callee's question that started the socket, while that is open.
    start: Option<u32>,
    /// The caller's messages that the callee has yet to take.
    untaken: VecDeque<Parcel>,
    untaken_bytes: usize,
    /// How many messages have come on the present callee's line.
    read: u64,
    /// The gathered messages that wait for some of those.
    early: VecDeque<Gathered>,
    /// What the caller has yet to be given, each with what it adds to `lag`.
    unsent: VecDeque<(Parcel, usize)>,
    lag: Lag,
    /// For those two queues themselves. A crowd of slow readers shares its messages, but not their places.
    charge: Charge,
    /// What the caller's process has been given since it last had taken all.
    given_bytes: usize,
    /// All that it has been given, while it may yet hand the socket to its client.
    shown: Option<(Vec<Parcel>, usize)>,
    /// Whether the caller has been sent a Close, or will be.
    is_closed: bool,
    /// What the callee's `fetch` threw.
    exception: Option<BytesMut>,
}

impl Junction {
    pub fn new(
        request: u32,
        id: Option<String>,
        namespace: NamespaceId,
        backlog: Backlog,
        is_offered: bool,
    ) -> Self {
        Self {
            caller: End { target: Some(Pipelined::Result(id::START)), ..End::default() },
            id,
            charge: Charge::new(backlog.clone()),
            backlog,
            acceptance: format!("__leasehold accepted {namespace}").into(),
            requests: (request, request),
            shown: is_offered.then(Default::default),
            ..Self::default()
        }
    }

    /// Gathered messages belong to another line from now on.
    pub fn begin_line(&mut self) {
        self.read = 0;
        self.lag.remove(self.early.drain(..).map(|it| it.message.weight()).sum::<usize>());
    }

    pub fn has_news_for_callee(&self) -> bool {
        !self.callee.has_taken_all() || self.caller.has_left
    }

    /// Puts a new callee in the place of the last, and sends it what that one did not take. `frames` have its `startWebSocket`.
    pub fn join(&mut self, request: u32, frames: &[u8], tray: &Tray) -> Result<(), Failure> {
        self.caller.askers.iter_mut().for_each(|asker| *asker = None);
        self.callee = End { askers: std::mem::take(&mut self.callee.askers), ..End::default() };
        let (start, export) = socket::accept(frames, &mut self.callee.out)?;
        (self.requests.1, self.start, self.callee.target) =
            (request, Some(start), Some(Pipelined::Export(export)));
        let repeated = self.untaken.iter().take(flaw("socket-repeats-message").into());
        for message in repeated.chain(&self.untaken).skip(flaw("socket-drops-message").into()) {
            self.callee.send(Payload::from_message(message));
        }
        self.hear_callee(frames, tray)
    }

    /// `tray` is that of the line that the frames came on.
    pub fn hear_callee(&mut self, frames: &[u8], tray: &Tray) -> Result<(), Failure> {
        self.take_gathered(tray)?;
        for frame in wire::frames(frames) {
            let event = Event::of(frame, self.requests.1)?;
            match event {
                Event::Sent(question, payload) => self.hear_message(question, payload),
                Event::Taken { .. } => {
                    self.untaken_bytes -= self.untaken.pop_front().map_or(0, |it| it.weight());
                    trim(&mut self.untaken);
                }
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

    fn hear_message(&mut self, question: u32, payload: Payload) {
        (self.read, self.received) = (self.read + 1, self.received + 1);
        self.callee.has_closed |= payload.is_close();
        let marker = payload.text().zip(self.id.as_ref()).and_then(|(text, id)| batch::marker(text, id));
        if marker.is_some()
            || !self.queue(Parcel::new(payload.to_message(), &self.backlog), Some(question), 0)
        {
            build::empty_result(&mut self.callee.out, question);
        }
        self.queue_gathered();
    }

    /// Fails if the caller is too far behind, and it then gets no more than it has begun.
    pub fn take_gathered(&mut self, tray: &Tray) -> Result<(), Failure> {
        for gathered in tray.take() {
            if self.lag.is_too_much() || !self.backlog.admits(self.lag.bytes()) {
                let dropped = self.unsent.drain(self.unsent.len().min(1)..).count();
                self.caller.askers.truncate(self.caller.askers.len().saturating_sub(dropped));
                self.is_closed &= dropped == 0;
                self.early.clear();
                self.lag = Lag::default();
                self.lag.add(self.unsent.front().map_or(0, |(_, weight)| *weight));
                return Err(BEHIND);
            }
            self.lag.add(gathered.message.weight());
            self.early.push_back(gathered);
        }
        self.queue_gathered();
        Ok(())
    }

    fn queue_gathered(&mut self) {
        while let Some(Gathered { message, .. }) = self.early.pop_front_if(|next| next.after <= self.read) {
            let weight = message.weight();
            self.received += 1;
            if !self.queue(message, None, weight) {
                self.lag.remove(weight);
            }
        }
        trim(&mut self.early);
        self.count_places();
    }

    fn count_places(&mut self) {
        self.charge.set((self.early.len() + self.unsent.len()) / KEPT_PLACES * KEPT_PLACES * PLACE_BYTES);
    }

    /// Says whether the caller will be given it.
    fn queue(&mut self, message: Parcel, asker: Option<u32>, weight: usize) -> bool {
        let is_wanted = self.caller.takes_more() && !self.is_closed;
        if is_wanted {
            self.is_closed = message.kind() == Kind::Close;
            self.caller.askers.push_back(asker);
            self.unsent.push_back((message, weight));
        }
        is_wanted
    }

    fn next_unsent(&mut self) -> Option<Parcel> {
        let (message, weight) = self.unsent.pop_front()?;
        self.lag.remove(weight);
        trim(&mut self.unsent);
        self.count_places();
        Some(message)
    }

    /// Makes frames for the caller's process of as many messages as it has room for.
    pub fn show_caller(&mut self) {
        if self.caller.askers.len() <= self.unsent.len() {
            self.given_bytes = 0;
        }
        while self.given_bytes < WINDOW_BYTES
            && let Some(message) = self.next_unsent()
        {
            self.given_bytes += message.weight();
            self.caller.send(Payload::from_message(&message));
            if let Some((shown, bytes)) = &mut self.shown {
                *bytes += message.weight();
                shown.push(message);
            }
        }
    }

    pub fn hear_caller(&mut self, frames: &[u8]) -> Result<(), Malformed> {
        for frame in wire::frames(frames) {
            match Event::of(frame, self.requests.0)? {
                Event::Finished(question, _) if question == self.requests.0 => self.caller.has_left = true,
                Event::Sent(question, payload) => {
                    let is_acceptance = !self.is_accepted && payload.is_text(&self.acceptance);
                    self.is_accepted |= is_acceptance;
                    if is_acceptance || !self.pass_inward(payload.to_message(), Some(question)) {
                        build::empty_result(&mut self.caller.out, question);
                    }
                }
                event => self.caller.hear(&event, &mut self.callee),
            }
        }
        self.tell_ends();
        Ok(())
    }

    /// Says whether the callee will be given it.
    fn pass_inward(&mut self, message: Message, asker: Option<u32>) -> bool {
        self.caller.has_closed |= message.kind() == Kind::Close;
        let is_wanted = self.callee.takes_more();
        if is_wanted {
            let message = Parcel::new(message, &self.backlog);
            self.callee.askers.push_back(asker);
            self.callee.send(Payload::from_message(&message));
            self.untaken_bytes += message.weight();
            self.untaken.push_back(message);
        }
        is_wanted
    }

    /// Whether it is still worth keeping what the caller's process has been given.
    pub fn can_begin_again(&self) -> bool {
        !self.is_accepted && self.shown.as_ref().is_some_and(|(_, bytes)| *bytes <= WINDOW_BYTES)
    }

    pub fn forget_shown(&mut self) {
        self.shown = None;
    }

    /// The client has taken the place of the caller's process, and is to get all that that was given.
    pub fn begin_again(&mut self) {
        for message in self.shown.take().unwrap_or_default().0.into_iter().rev() {
            self.unsent.push_front((message, 0));
        }
        while self.caller.askers.len() < self.unsent.len() {
            self.caller.askers.push_front(None);
        }
        self.caller.out = BytesMut::new();
    }

    pub fn unsent(&self) -> impl Iterator<Item = &Message> {
        self.unsent.iter().map(|(message, _)| &**message)
    }

    /// Up to so many have been written. Says whether there were any.
    pub fn client_took(&mut self, count: usize) -> bool {
        let count = count.min(self.unsent.len());
        for _ in 0..count {
            self.next_unsent();
            self.caller.took(&mut self.callee);
        }
        self.end_if_closed();
        self.tell_ends();
        count > 0
    }

    pub fn has_room_for_client(&self) -> bool {
        !self.caller.has_left && (self.untaken_bytes < WINDOW_BYTES || self.callee.has_left)
    }

    pub fn hear_client(&mut self, message: Message) {
        if !self.caller.has_closed {
            self.pass_inward(message, None);
        }
        self.end_if_closed();
    }

    fn end_if_closed(&mut self) {
        self.caller.has_left |= self.caller.has_closed && self.is_closed && self.unsent.is_empty();
    }

    /// The caller is given nothing but what is queued.
    pub fn hush(&mut self) {
        self.caller.target = None;
    }

    pub fn is_hushed(&self) -> bool {
        self.caller.target.is_none()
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

    /// Closes the socket in the callee's stead, unless that has.
    pub fn send_close(&mut self, close: Message) {
        self.queue(Parcel::new(close, &self.backlog), None, 0);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_is_not_behind_for_one_large_message() {
        let (backlog, tray) = (Backlog::default(), Tray::default());
        let mut junction = Junction::new(0, None, NamespaceId([0; 16]), backlog.clone(), false);
        let outcomes = [0, 20, 0, 17, 0].map(|megabytes: usize| {
            tray.put(Gathered { after: 0, message: Parcel::of(false, &vec![0; megabytes << 20], &backlog) });
            junction.take_gathered(&tray).is_ok()
        });
        assert_eq!(outcomes, [true, true, true, true, false]);
    }

    #[test]
    fn slow_readers_of_tiny_broadcasts_are_bounded_together() {
        let (backlog, tray) = (Backlog::default(), Tray::default());
        let message = Parcel::of(true, b"x", &backlog);
        // Each stays within its own bound.
        let fall_behind = |_| {
            let mut junction = Junction::new(0, None, NamespaceId([0; 16]), backlog.clone(), false);
            (0..200_000).for_each(|_| _ = tray.put(Gathered { after: 0, message: message.clone() }));
            junction.take_gathered(&tray).map(|()| junction)
        };
        assert_eq!((0..25).map(fall_behind).collect::<Result<Vec<_>, _>>().err(), Some(BEHIND));
        assert!(backlog.admits(usize::MAX));
    }
}
