//! An object's time on its node, in one process after another. It has at most one grant, and the next
//! begins only when this one has ended.
//!
//! ```text
//! Opening ──▶ Serving ──▶ Leaving ──▶ Ended
//!    ▲                       │          ▲
//!    └────────── Kept ◀──────┘          │
//!                 └─────────────────────┘
//! ```
//!
//! This file is what callers see of those phases. `life` moves a grant through them.

mod alarms;
mod condemn;
mod depart;
mod finishing;
mod growth;
mod guests;
mod kept;
mod leave;
mod life;
mod size;
mod straggle;
mod work;

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::OptionFuture;
use leasehold_model::{ObjectKey, ShardId, Share, TenantId, VersionId};
use leasehold_runtime::{Agent, Order, Process, ProcessId};
use leasehold_storage::OpenObject;
use leasehold_turns::MOST_WAITING;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::{alarms::finish_alarms, condemn::Hearing, life::live, size::Size, straggle::Stragglers};
use self::{
    depart::OpenCalls,
    finishing::{Ajar, STUCK},
    straggle::Straggling,
};
use crate::{
    Caller, Knock, Refusal, Visit, doors::Stake, gate::ObjectGate, guests::Guests, host::Host,
    queue::CallQueue,
};

/// An object that has been called lately.
pub struct Busy {
    pub shard: ShardId,
    pub key: ObjectKey,
    pub name: Option<Arc<str>>,
    pub calls: u64,
}

pub struct Grant {
    pub shard: ShardId,
    pub key: ObjectKey,
    /// Whether an alarm asked for it, and so gave no name.
    is_for_alarm: bool,
    state: Mutex<State>,
    /// Tells callers of a new phase.
    phase_changed: Notify,
    /// Tells the grant's own task that it is to leave, that its calls have finished, or that its kept files are wanted.
    attention: Notify,
    /// Tells that task that the object has another [`Size`], a crowd of sockets, or has had a long turn.
    pub grew: Notify,
    /// This object's part of the number that a node may hold.
    _share: Share,
}

struct State {
    phase: Phase,
    /// Where it runs, from when it serves until it has left that process.
    placement: Option<Arc<Placement>>,
    /// Callers that wait for a phase or are in flight.
    callers: usize,
    in_flight: usize,
    /// The sockets with a message that its process has yet to take.
    deliveries: usize,
    /// The open calls from objects. Their work may still be using a stub or a stream that came with the answer.
    promised_calls: usize,
    /// Rises whenever a call begins or ends. A look at the object's work holds only while it doesn't.
    turnover: u64,
    open_calls: OpenCalls,
    ajar: Option<Ajar>,
    /// When its time for work ends, if it has been sent off from its code or its node.
    sent_off: Option<Instant>,
    straggling: Option<Straggling>,
    /// Whether it has been found to have work since it began to depart, and so takes all calls where it is.
    serves_on: bool,
    /// Whether a hand-over has started its `[onHibernate]`, and so is no longer called off.
    has_begun_hook: bool,
    stake: Option<Stake>,
    /// Whether the hand-over that has been asked for may be called off.
    may_stay: bool,
    /// Whether such a one takes hibernatable sockets along, and waits for long turns.
    is_making_way: bool,
    /// The latest, until it has been counted.
    long_turn: Option<Duration>,
    /// Whether a move has paused its alarms, ahead of its hold.
    are_alarms_paused: bool,
    /// Calls that have finished since [`Grant::take_calls`] was last called.
    calls: u64,
    visits: usize,
    /// The visits that have become sockets or streams.
    sockets: u32,
    /// When the last one ended.
    visited: Instant,
    /// When it was last asked about its work, if it had some and has not been called since.
    found_working: Option<Instant>,
    /// When a look last saw work, which puts off its instance's sleep as a call does.
    worked: Instant,
    name: Option<Arc<str>>,
    /// Whose share of the disk its files count against. They do so between processes too, until they have lain idle.
    files: Option<(TenantId, Weak<OpenObject>)>,
}

impl State {
    fn is_departing(&self) -> bool {
        self.sent_off.is_some() || self.placement.as_ref().is_some_and(|at| at.host().runner.is_retired())
    }

    /// Outdated code serves until it is sent off, and then only for the sake of its work. A deploy waits while it is ajar.
    fn takes_calls(&self, at: &Placement, version: Option<VersionId>) -> bool {
        let is_ajar = version.is_some() && self.ajar.is_some();
        if self.is_departing() {
            is_ajar && self.serves_on
        } else {
            is_ajar || version == Some(at.host().version.id)
        }
    }

    fn is_idle_for(&self, time: Duration) -> bool {
        self.visits == 0 && self.callers == 0 && self.visited.elapsed() >= time
    }
}

enum Phase {
    Opening,
    Serving(Arc<Placement>),
    Leaving,
    /// It has no process, and its files wait for the next.
    Kept,
    /// With the reason, if it never came to serve.
    Ended(Option<Refusal>),
}

/// Where a granted object runs.
pub struct Placement {
    pub process: Process,
    pub class: String,
    pub gate: Arc<ObjectGate>,
    pub guests: Arc<Guests>,
    /// Whether the glue has the object's name.
    named: AtomicBool,
    /// Whether a call for its alarm has reached the object, or is on its way.
    pub woken: AtomicBool,
    pub queue: OnceLock<CallQueue>,
    pub agent: Arc<Agent>,
}

impl Placement {
    pub fn host(&self) -> &Host {
        &self.gate.host
    }
}

pub enum Entry {
    Admitted(Visit),
    /// This grant has ended, or a move holds the call.
    Again,
    /// Ask again once this agent, which is the object's, takes the call.
    Reserved(Arc<Agent>),
}

/// A caller that has been admitted, and waits for the object.
pub struct Ticket(Option<Arc<Grant>>);

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(grant) = &self.0 {
            grant.state.lock().callers -= 1;
        }
    }
}

impl Grant {
    pub fn new(
        shard: ShardId,
        key: ObjectKey,
        name: Option<&str>,
        is_for_alarm: bool,
        share: Share,
    ) -> Arc<Self> {
        let state = State {
            phase: Phase::Opening,
            placement: None,
            callers: 0,
            in_flight: 0,
            deliveries: 0,
            promised_calls: 0,
            turnover: 0,
            open_calls: OpenCalls::default(),
            ajar: None,
            sent_off: None,
            straggling: None,
            serves_on: false,
            has_begun_hook: false,
            stake: None,
            may_stay: false,
            is_making_way: false,
            long_turn: None,
            are_alarms_paused: false,
            calls: 0,
            visits: 0,
            sockets: 0,
            visited: Instant::now(),
            found_working: None,
            worked: Instant::now(),
            name: name.map(Arc::from),
            files: None,
        };
        Arc::new(Self {
            shard,
            key,
            is_for_alarm,
            state: state.into(),
            phase_changed: Notify::new(),
            attention: Notify::new(),
            grew: Notify::new(),
            _share: share,
        })
    }

    /// Waits until the object serves. `version` gives the one that it should run.
    pub async fn visit(
        self: Arc<Self>,
        name: Option<&str>,
        Knock { caller, agent }: Knock<'_>,
        version: impl Fn() -> Option<VersionId>,
    ) -> Result<Entry, Refusal> {
        match &mut *self.state.lock() {
            state if state.callers - state.in_flight >= MOST_WAITING => return Err(Refusal::Overloaded),
            state => state.callers += 1,
        }
        let mut ticket = Ticket(Some(self.clone()));
        let visit = loop {
            let phase_changed = self.phase_changed.notified();
            let hastened = OptionFuture::from(agent.map(Agent::hastened));
            {
                let (mut state, due) = (self.state.lock(), || agent.and_then(Agent::due));
                let open = match &state.phase {
                    // A killed process can take seconds to go, and this grant ends when it has.
                    Phase::Serving(at) if !at.process.is_alive() => None,
                    Phase::Serving(at) if state.takes_calls(at, version()) => {
                        if at.agent.admit(agent).is_err() {
                            return Ok(Entry::Reserved(at.agent.clone()));
                        }
                        Some(at.clone())
                    }
                    Phase::Serving(_) => {
                        self.begin_leaving(&mut state);
                        version().and_then(|_| state.let_in(agent))
                    }
                    Phase::Leaving => version().and_then(|_| state.let_in(agent)),
                    Phase::Kept => {
                        self.attention.notify_one();
                        None
                    }
                    Phase::Opening => None,
                    Phase::Ended(refusal) => return refusal.clone().map_or(Ok(Entry::Again), Err),
                };
                if let Some(at) = open {
                    let visit = Visit::new(self.clone(), at, caller, state.in_flight, state.open_calls.add());
                    (state.in_flight, state.visits, ticket.0) = (state.in_flight + 1, state.visits + 1, None);
                    state.promised_calls += usize::from(caller == Caller::Object);
                    self.note_turnover(&mut state);
                    break visit;
                }
                if state.stake.as_ref().is_some_and(|stake| stake.hold.keeps_out(self.key.kind, due())) {
                    return Ok(Entry::Again);
                }
            }
            tokio::select! {
                () = phase_changed => {}
                Some(()) = hastened => {}
                () = tokio::time::sleep(STUCK / 4), if agent.and_then(Agent::due).is_some() => {}
            }
        };
        if let Some(name) = name.filter(|_| !visit.placement().named.load(Relaxed)) {
            return Ok(Box::pin(self.introduce(visit, name.into()))
                .await
                .map_or(Entry::Again, Entry::Admitted));
        }
        Ok(Entry::Admitted(visit))
    }

    /// Names an object that was first reached by its id alone.
    async fn introduce(&self, visit: Visit, name: Arc<str>) -> Option<Visit> {
        let host = visit.placement().host();
        let applied = {
            // The lock keeps this order ahead of the hand-over's revocation.
            let state = self.state.lock();
            let order = Order::Grant { key: self.key, name: Some(name.to_string()) };
            (state.is_served_at(visit.placement()) || state.is_ajar_at(visit.placement())).then(|| {
                host.intake().set_name(&self.key, name);
                host.orders.change_grant(order)
            })?
        };
        tokio::select! {
            _ = applied => visit.placement().named.store(true, Relaxed),
            () = visit.cut() => return None,
        }
        Some(visit)
    }

    /// `None` unless it serves, and has no call of any kind.
    pub fn idle_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        let is_idle = state.is_idle_for(Duration::ZERO);
        (is_idle && matches!(state.phase, Phase::Serving(_))).then_some(state.visited)
    }

    /// The version that a call, a socket or a stream of its is open to, or that an awaited call could still reach.
    pub fn reachable_version(&self) -> Option<VersionId> {
        let state = self.state.lock();
        let at = state.placement.as_ref()?;
        (state.visits > at.guests.closed() || state.ajar.is_some()).then(|| at.host().version.id)
    }

    pub fn counted_files(&self) -> Option<(TenantId, Arc<OpenObject>)> {
        let state = self.state.lock();
        state.files.as_ref().and_then(|(tenant, object)| Some((*tenant, object.upgrade()?)))
    }

    pub fn is_leaving(&self) -> bool {
        matches!(self.state.lock().phase, Phase::Leaving)
    }

    /// Resolves once the object takes no more calls from outside where it is.
    pub async fn stops_serving(&self) {
        self.until(|state| !matches!(state.phase, Phase::Serving(_))).await;
    }

    async fn until(&self, is_so: impl Fn(&State) -> bool) {
        loop {
            let phase_changed = self.phase_changed.notified();
            if is_so(&self.state.lock()) {
                return;
            }
            phase_changed.await;
        }
    }

    fn note_turnover(&self, state: &mut State) {
        state.turnover += 1;
        if matches!(state.phase, Phase::Leaving) {
            self.attention.notify_one();
        }
    }

    fn calls(&self) -> u32 {
        let state = self.state.lock();
        (state.in_flight + state.deliveries) as u32
    }

    fn has_waiting_calls(&self) -> bool {
        let state = self.state.lock();
        state.callers > state.in_flight
    }

    pub fn found_working(&self) -> Option<Instant> {
        self.state.lock().found_working
    }

    /// Its process, if it has a socket, a stream or lasting work there.
    pub fn process_if_held_open(&self) -> Option<ProcessId> {
        let state = self.state.lock();
        let Phase::Serving(at) = &state.phase else { return None };
        (state.sockets > 0 || state.found_working.is_some()).then(|| at.process.id())
    }

    /// Returns whether it started the hand-over.
    pub fn leave_if_idle_for(&self, time: Duration) -> bool {
        let mut state = self.state.lock();
        let leaves = matches!(state.phase, Phase::Serving(_)) && state.is_idle_for(time);
        if leaves {
            self.begin_leaving(&mut state);
        }
        leaves
    }

    /// The same, but the object stays after all if it turns out to have work.
    pub fn try_leaving_if_idle_for(&self, time: Duration) -> bool {
        let mut state = self.state.lock();
        let leaves = matches!(state.phase, Phase::Serving(_)) && state.is_idle_for(time);
        if leaves {
            self.begin_leaving(&mut state);
            state.may_stay = true;
        }
        leaves
    }

    fn begin_leaving(&self, state: &mut State) {
        (state.phase, state.may_stay) = (Phase::Leaving, false);
        self.attention.notify_one();
    }

    fn enter_phase(&self, phase: Phase) {
        let mut state = self.state.lock();
        if !matches!(phase, Phase::Leaving) {
            (state.placement, state.ajar, state.stake) = (None, None, None);
            (state.sent_off, state.serves_on, state.straggling) = (None, false, None);
            (state.are_alarms_paused, state.has_begun_hook, state.is_making_way) = (false, false, false);
        }
        state.phase = phase;
        drop(state);
        self.phase_changed.notify_waiters();
    }

    pub fn finish_call(&self) {
        let mut state = self.state.lock();
        state.callers -= 1;
        state.calls += 1;
        state.in_flight -= 1;
        self.note_turnover(&mut state);
    }

    /// `None` if no call has finished since the last time.
    pub fn take_calls(&self) -> Option<Busy> {
        let mut state = self.state.lock();
        let calls = std::mem::take(&mut state.calls);
        (calls > 0).then(|| Busy { shard: self.shard, key: self.key, name: state.name.clone(), calls })
    }

    pub fn sockets(&self) -> u32 {
        self.state.lock().sockets
    }

    pub fn count_socket(&self) {
        self.state.lock().sockets += 1;
    }

    pub fn finish_visit(&self, was_socket: bool) {
        let mut state = self.state.lock();
        state.sockets -= u32::from(was_socket);
        state.visits -= 1;
        (state.visited, state.found_working) = (Instant::now(), None);
        if (state.visits == 0 || !was_socket) && matches!(state.phase, Phase::Leaving) {
            self.attention.notify_one();
        }
    }
}
