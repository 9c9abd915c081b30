//! The object's node: counts what a hibernatable socket carries, and holds its messages back from an object that is leaving.

use std::{
    future::pending,
    mem::take,
    sync::{Arc, OnceLock, Weak},
};

use bytes::BytesMut;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use leasehold_model::Format;
use leasehold_objects::{Company, Connection, Delivery, Guest, Tally, Wire};
use leasehold_runtime::{Closed, Gate};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    BEHIND, MOVED, NOT_KEPT,
    audience::{Audience, Place},
    batch::{self, Batch},
    early, feed, peek_answer,
};
use crate::{
    CallsNode,
    callee::StartedCall,
    failure::Failure,
    line::{Line, Tap},
    switch::Switch,
    wire::{
        self, Message,
        socket::{self, Answer, Event, Payload, SEAT_HEADER},
    },
};

/// Relays the rest of an upgrade. The object has `sent` so many messages on this socket in earlier processes.
pub fn host(node: &Arc<CallsNode>, call: StartedCall, entry: Line, request: u32, sent: u64) {
    let node = node.clone();
    // A task of its own takes less memory than the one that started the call.
    let seating = Box::new(call);
    leasehold_tasks::spawn(async move {
        let seated = async {
            let (call, place) = early::listen(&node, seating, &entry).await?;
            Box::pin(seat(&node, call, place, &entry, request, sent)).await
        };
        let failure = match seated.await {
            Ok(seated) => seated.relay(&entry).await,
            Err(failure) => failure,
        };
        entry.fail(failure);
    });
}

/// A hibernatable socket. The fields are dropped in this order.
struct Seated {
    guest: Guest,
    object: Line,
    counter: Arc<Counter>,
    _going: DropGuard,
    _closed: Arc<OnceLock<Arc<()>>>,
}

/// Any other kind of answer is relayed to its end.
async fn seat(
    node: &Arc<CallsNode>,
    call: Box<StartedCall>,
    early_place: Option<Place>,
    entry: &Line,
    request: u32,
    sent: u64,
) -> Result<Seated, Failure> {
    // An entry of 0.3 would pass the id on to the function.
    let can_move = node.member.format() >= Format::V0_4;
    let answer = tokio::select! {
        biased;
        () = call.visit.cut() => Err(Failure::RESET),
        answer = peek_answer(entry, &call.object, request, !can_move) => answer,
    };
    let seat = match answer {
        Ok(Answer::Socket(_)) => {
            call.object.peek(|frames| Some(socket::take_header(frames, SEAT_HEADER))).await?
        }
        _ => None,
    };
    let closed = Arc::<OnceLock<_>>::default();
    entry.tap(Arc::new(CloseWatch {
        closed: Arc::downgrade(&closed),
        count: Box::new(call.visit.count_as_closed()),
    }));
    let id = match answer? {
        Answer::Socket(Some(id)) if can_move => id,
        answer => {
            if let Answer::Socket(Some(id)) = answer {
                call.visit.forget_socket(id);
            }
            let (stopping, cut, mut relay) =
                (call.visit.stopping(), call.visit.cut(), Box::pin(call.relay(entry)));
            tokio::select! {
                biased;
                failure = &mut relay => return Err(failure),
                () = stopping => entry.hang_up(&Failure::RESET),
            }
            // Hanging up on the process any sooner could wake a facet.
            cut.await;
            return Err(Failure::RESET);
        }
    };
    let gone = CancellationToken::new();
    let _going = gone.clone().drop_guard();
    let StartedCall { visit, mut object, upgrade, .. } = *call;
    let company = visit.company();
    let audience = company.shared::<Audience>();
    let place = if feed::is_feed(&id) {
        // It brings no messages, so a hand-over need not wait for any.
        _ = closed.set(visit.count_as_closed()());
        None
    } else {
        let number = seat.and_then(|seat| seat.parse().ok()).ok_or(NOT_KEPT)?;
        // The object may have moved on meanwhile, and lists such a socket only if it was sent nothing.
        let place = early_place.filter(|place| place.is_at(&audience, number));
        Some(Arc::new(place.or_else(|| audience.take_seat(number)).ok_or(NOT_KEPT)?))
    };
    let counter = Arc::new(Counter {
        id: id.clone(),
        company,
        audience,
        place,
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
    let guest = node.objects.seat_guest(visit, id, counter.clone()).ok_or(Failure::RESET)?;
    object.set_gate(guest.gate());
    if let Some((place, outlet)) = counter.place.as_ref().zip(entry.outlet()) {
        place.open(outlet);
        object.set_gate(Arc::new(SeatGate(guest.gate(), place.clone())));
        if let Some(call) = upgrade.filter(|_| node.member.format() >= Format::V0_6) {
            feed::open_if_due(node, &counter.company, &call);
        }
    }
    Ok(Seated { guest, object, counter, _going, _closed: closed })
}

impl Seated {
    async fn relay(&self, entry: &Line) -> Failure {
        let Self { guest, object, counter, .. } = self;
        let part = async {
            tokio::select! {
                () = guest.parted() => {}
                Some(()) = OptionFuture::from(counter.place.as_ref().map(|place| place.was_cut())) => {}
            }
            object.hang_up(&NOT_KEPT);
            pending().await
        };
        tokio::select! {
            biased;
            never = part => never,
            () = counter.broken_off.notified() => NOT_KEPT,
            failure = object.forward_to_caller(entry) => {
                if counter.place.as_ref().is_some_and(|place| place.is_behind()) {
                    return BEHIND;
                }
                // Any other failure is the gate's, which may have kept back the word that a message was taken.
                if [NOT_KEPT, Failure::LOST].contains(&failure) && guest.has_moved() { MOVED } else { failure }
            }
            failure = counter.deliver(entry, object, guest) => failure,
        }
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

/// Also holds a socket's own messages until the gathered ones before them have been spread.
struct SeatGate(Arc<dyn Gate>, Arc<Place>);

impl Gate for SeatGate {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        let passed = self.0.pass();
        let Some(spread) = self.1.earlier_batches() else { return passed };
        async { passed.await.and(spread.await.then_some(()).ok_or(Closed)) }.boxed()
    }
}

struct Counter {
    id: String,
    company: Company,
    audience: Arc<Audience>,
    /// A feed has none.
    place: Option<Arc<Place>>,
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
                    Ok(batch) => for frame in wire::frames(&batch.frames).filter(|frame| !socket::is_hurry(frame)) {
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
                match &self.place {
                    Some(place) => place.note(payload.text().and_then(|text| batch::marker(text, &self.id))),
                    None => self.audience.note_batch(Batch::number_of(payload.bytes()).unwrap_or(0)),
                }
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
        let (tally, gathered) = (self.state.lock().0, self.place.as_ref().and_then(|place| place.count()));
        Tally { gathered: gathered.unwrap_or(0), is_closing: tally.is_closing || gathered.is_none(), ..tally }
    }

    fn break_off(&self) -> BoxFuture<'_, ()> {
        self.broken_off.notify_one();
        self.gone.cancelled().boxed()
    }

    fn catch_up(&self) -> BoxFuture<'_, ()> {
        async {
            self.switch.ping().await;
            if self.audience.has_had_feed() {
                let sent = self.company.count_batches(0).await;
                OptionFuture::from(sent.map(|(batches, _)| self.audience.until_spread(batches))).await;
            }
        }
        .boxed()
    }
}
