//! The object's node: counts what a hibernatable socket carries, and holds its messages back from an object that is leaving.

use std::{
    future::pending,
    mem::take,
    sync::{Arc, OnceLock, Weak},
};

use bytes::BytesMut;
use futures::{FutureExt, future::BoxFuture};
use leasehold_model::Format;
use leasehold_objects::{Connection, Delivery, Guest, Tally, Wire};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::{MOVED, NOT_KEPT, peek_answer};
use crate::{
    CallsNode,
    callee::StartedCall,
    failure::Failure,
    line::{Line, Tap},
    switch::Switch,
    wire::{
        self, Message,
        socket::{Answer, Event, Payload},
    },
};

/// Relays the rest of an upgrade. The object has `sent` so many messages on this socket in earlier processes.
pub async fn host(
    node: &Arc<CallsNode>,
    call: StartedCall,
    entry: &Line,
    request: u32,
    sent: u64,
) -> Failure {
    // An entry of 0.3 would pass the id on to the function.
    let can_move = node.member.format() >= Format::V0_4;
    let answer = tokio::select! {
        biased;
        () = call.visit.cut() => Err(Failure::RESET),
        answer = peek_answer(entry, &call.object, request, !can_move) => answer,
    };
    let closed = Arc::default();
    entry.tap(Arc::new(CloseWatch {
        closed: Arc::downgrade(&closed),
        count: Box::new(call.visit.count_as_closed()),
    }));
    let id = match answer {
        Err(failure) => return failure,
        Ok(Answer::Socket(Some(id))) if can_move => id,
        Ok(answer) => {
            if let Answer::Socket(Some(id)) = answer {
                call.visit.forget_socket(id);
            }
            let (stopping, cut, mut relay) =
                (call.visit.stopping(), call.visit.cut(), Box::pin(call.relay(entry)));
            tokio::select! {
                biased;
                failure = &mut relay => return failure,
                () = stopping => entry.hang_up(&Failure::RESET),
            }
            // Hanging up on the process any sooner could wake a facet.
            cut.await;
            return Failure::RESET;
        }
    };
    let gone = CancellationToken::new();
    // It is dropped after `object`.
    let _going = gone.clone().drop_guard();
    let StartedCall { visit, mut object, .. } = call;
    let counter = Arc::new(Counter {
        switch: node.switches.to(node, visit.process().id(), visit.process().version()),
        request,
        is_stopping: Box::new(visit.watch_stopping()),
        expect_close: Box::new(visit.expect_close()),
        broken_off: Notify::new(),
        gone,
        // The entry also answers the socket's start.
        state: Mutex::new((Tally { sent, unanswered: 1, ..Tally::default() }, None)),
    });
    object.tap(counter.clone());
    let Some(guest) = node.objects.seat_guest(visit, id, counter.clone()) else { return Failure::RESET };
    object.set_gate(guest.gate());
    let part = async {
        guest.parted().await;
        object.hang_up(&NOT_KEPT);
        pending().await
    };
    tokio::select! {
        biased;
        never = part => never,
        () = counter.broken_off.notified() => NOT_KEPT,
        failure = object.forward_to_caller(entry) => {
            // Any other failure is the gate's, which may have kept back the word that a message was taken.
            if [NOT_KEPT, Failure::LOST].contains(&failure) && guest.has_moved() { MOVED } else { failure }
        }
        failure = counter.deliver(entry, &object, &guest) => failure,
    }
}

/// Has a socket of any kind counted as closed, from its client's Close until `closed` is dropped.
struct CloseWatch {
    closed: Weak<OnceLock<Arc<()>>>,
    count: Box<dyn Fn() -> Arc<()> + Send + Sync>,
}

impl Tap for CloseWatch {
    fn see(&self, frame: &[u8]) -> bool {
        if Payload::of(frame).is_some_and(Payload::is_close)
            && let Some(closed) = self.closed.upgrade()
        {
            closed.get_or_init(&self.count);
        }
        true
    }
}

struct Counter {
    switch: Arc<Switch>,
    request: u32,
    is_stopping: Box<dyn Fn() -> bool + Send + Sync>,
    expect_close: Box<dyn Fn() + Send + Sync>,
    broken_off: Notify,
    gone: CancellationToken,
    state: Mutex<(Tally, Option<Delivery>)>,
}

impl Counter {
    /// Passes on what the entry sends, until it hangs up. Its answers never wait.
    async fn deliver(&self, entry: &Line, object: &Line, guest: &Guest) -> Failure {
        let (mut held, mut has_ended) = (BytesMut::new(), false);
        loop {
            let are_all =
                |text: &str| wire::frames(&held).all(|it| Payload::of(it).is_some_and(|it| it.is_text(text)));
            let mut ready = BytesMut::new();
            tokio::select! {
                biased;
                delivery = guest.admit(has_ended && self.tally().owes_close, are_all), if !held.is_empty() => {
                    ready = take(&mut held);
                    self.count_inward(&ready, delivery);
                }
                batch = entry.receive_as_sent() => match batch {
                    Ok(batch) => for frame in wire::frames(&batch.frames) {
                        let is_answer = self.count_answer(frame);
                        has_ended |= !is_answer && Payload::of(frame).is_none_or(Payload::is_close);
                        if is_answer { &mut ready } else { &mut held }.extend_from_slice(frame);
                    },
                    Err(failure) => {
                        // An object that is leaving hears of it in its next process.
                        guest.admit(self.tally().owes_close, |_| false).await;
                        return failure;
                    }
                },
            }
            object.send(&mut ready).await;
        }
    }

    /// Says whether it is one.
    fn count_answer(&self, frame: &[u8]) -> bool {
        let message = Message::parse(frame);
        if let Ok(Message::Return(_)) = message {
            let tally = &mut self.state.lock().0;
            tally.unanswered = tally.unanswered.saturating_sub(1);
        }
        matches!(message, Ok(Message::Return(_) | Message::Finish { .. }))
    }

    fn count_inward(&self, frames: &[u8], delivery: Delivery) {
        let (tally, delivering) = &mut *self.state.lock();
        for frame in wire::frames(frames) {
            let payload = Payload::of(frame);
            tally.untaken += usize::from(payload.is_some());
            tally.is_closing |= payload.is_none_or(Payload::is_close);
            tally.owes_close &= !payload.is_none_or(Payload::is_close);
        }
        *delivering = (tally.untaken > 0).then_some(delivery);
    }
}

impl Tap for Counter {
    fn see(&self, frame: &[u8]) -> bool {
        let mut state = self.state.lock();
        let (tally, delivering) = &mut *state;
        match Event::of(frame, self.request) {
            Ok(Event::Sent(_, payload)) => {
                tally.sent += 1;
                tally.unanswered += 1;
                if payload.is_close() && !std::mem::replace(&mut tally.is_closing, true) {
                    tally.owes_close = true;
                    drop(state);
                    (self.expect_close)();
                }
            }
            Ok(Event::Taken { is_refused, .. }) => {
                tally.untaken = tally.untaken.saturating_sub(1);
                tally.is_closing |= is_refused;
                delivering.take_if(|_| tally.untaken == 0);
            }
            Ok(Event::Hushed | Event::Deaf | Event::Ended | Event::Finished(_, true)) => {
                tally.is_dropped = true;
                drop(state);
                return !(self.is_stopping)();
            }
            _ => {}
        }
        true
    }
}

impl Wire for Counter {
    fn tally(&self) -> Tally {
        self.state.lock().0
    }

    fn break_off(&self) -> BoxFuture<'_, ()> {
        self.broken_off.notify_one();
        self.gone.cancelled().boxed()
    }

    fn catch_up(&self) -> BoxFuture<'_, ()> {
        self.switch.ping().boxed()
    }
}
