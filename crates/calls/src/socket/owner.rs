//! The object's node: counts what a hibernatable socket carries, and holds its messages back from an object that is leaving.

use std::{future::pending, mem::take, sync::Arc};

use bytes::BytesMut;
use futures::{FutureExt, future::BoxFuture};
use leasehold_model::Format;
use leasehold_objects::{Connection, Delivery, Guest, Tally, Wire};
use parking_lot::Mutex;
use tokio::sync::Notify;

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
    let StartedCall { visit, mut object, .. } = call;
    let counter = Arc::new(Counter {
        switch: node.switches.to(node, visit.process().id(), visit.process().version()),
        request,
        is_stopping: Box::new(visit.watch_stopping()),
        broken_off: Notify::new(),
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

struct Counter {
    switch: Arc<Switch>,
    request: u32,
    is_stopping: Box<dyn Fn() -> bool + Send + Sync>,
    broken_off: Notify,
    state: Mutex<(Tally, Option<Delivery>)>,
}

impl Counter {
    /// Passes on what the entry sends, until it hangs up. Its answers never wait.
    async fn deliver(&self, entry: &Line, object: &Line, guest: &Guest) -> Failure {
        let mut held = BytesMut::new();
        loop {
            let are_all =
                |text: &str| wire::frames(&held).all(|it| Payload::of(it).is_some_and(|it| it.is_text(text)));
            let mut ready = BytesMut::new();
            tokio::select! {
                biased;
                delivery = guest.admit(are_all), if !held.is_empty() => {
                    ready = take(&mut held);
                    self.count_inward(&ready, delivery);
                }
                batch = entry.receive_as_sent() => match batch {
                    Ok(batch) => for frame in wire::frames(&batch.frames) {
                        if self.count_answer(frame) { &mut ready } else { &mut held }.extend_from_slice(frame);
                    },
                    Err(failure) => {
                        // An object that is leaving hears of it in its next process.
                        guest.admit(|_| false).await;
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
                tally.is_closing |= payload.is_close();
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

    fn break_off(&self) {
        self.broken_off.notify_one();
    }

    fn catch_up(&self) -> BoxFuture<'_, ()> {
        self.switch.ping().boxed()
    }
}
