//! Which calls an object still takes once it has to leave: those that some hand-over waits for, and those that
//! its [`Sieve`] picks, until its own work has ended.

use std::{
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_model::Format;
use leasehold_runtime::{Agent, ProcessId};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Grant, Phase, Placement, State, life::Stay};
use crate::{
    doors::{Doors, Hold, Knock, can_call},
    handover::{
        Action, Activity, CALL_GRACE, Facts, HandOver, LONGEST_WORK, Sieve, WORK_LIMIT, WORK_PATIENCE, Work,
        lets_in, pause_after,
    },
};

/// For how long an object that leaves alone takes any awaited call.
const OPEN_TO_ALL: Duration = Duration::from_secs(2);
/// A call of its own that has taken this long may be waiting for a call back.
const STUCK: Duration = Duration::from_millis(200);
/// How long the calls that a sieve has let in are waited for. Had they been held, they would not have been cut.
const SIFTED_CALLS: Duration = Duration::from_secs(4);

/// The way to an object for awaited calls. Once it is gone, no more calls reach replaced code.
pub(super) struct Ajar {
    /// When its calls were first held and when its work is to be cut, once its hand-over has begun.
    pub times: Option<Range<Instant>>,
    /// That of its hand-over, or before then that of its time as a reserved object.
    sieve: Option<Arc<Mutex<Sieve>>>,
    /// When that last let a call in.
    sifted_at: Option<Instant>,
    /// Ends the reservations of the callers that were let in.
    done: DropGuard,
    /// A retired process doesn't end while a call could still come.
    _process: Arc<()>,
}

/// One object's part of the work that a sieve watches.
struct Part(Arc<Mutex<Sieve>>, u64);

impl Part {
    fn set(&mut self, work: u64) {
        let mut sieve = self.0.lock();
        let all = sieve.work() + work - std::mem::replace(&mut self.1, work);
        sieve.set_work(Instant::now(), all);
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// A call is to wait. With a time, it asks again then, even if nothing has happened.
pub(super) type Pause = Option<Duration>;

impl State {
    pub(super) fn is_ajar_at(&self, placement: &Placement) -> bool {
        self.ajar.is_some() && self.placement.as_deref().is_some_and(|at| std::ptr::eq(at, placement))
    }

    /// Where a call goes, if an object that has to leave takes it. It counts as working from here on.
    pub(super) fn let_in(&mut self, knock: Knock, has_turn: bool) -> Result<Arc<Placement>, Pause> {
        let at =
            self.placement.clone().filter(|at| at.process.is_alive() && self.ajar.is_some()).ok_or(None)?;
        let awaited = knock.agent.filter(|caller| self.waits_for(caller, &at));
        if awaited.is_none() && !has_turn {
            self.sift(knock).map_err(|pause| knock.due().map_or(pause, |_| STUCK / 4))?;
        }
        let ajar = self.ajar.as_mut().ok_or(None)?;
        if self.stake.as_mut().is_some_and(|stake| !stake.resume_work()) {
            return Err(None);
        }
        match awaited {
            // Work may be waiting for what a reservation holds, so short work is left to end first.
            Some(caller) if ajar.times.as_ref().is_some_and(|it| it.start.elapsed() >= OPEN_TO_ALL) => {
                caller.reserve(ajar.done.token())
            }
            Some(_) => {}
            None => ajar.sifted_at = Some(Instant::now()),
        }
        Ok(at)
    }

    fn waits_for(&self, caller: &Agent, at: &Placement) -> bool {
        let Some(times) = self.ajar.as_ref().and_then(|ajar| ajar.times.as_ref()) else {
            return caller.due().is_some();
        };
        // An awaited caller may be bringing new orders. An object that leaves alone soon serves it elsewhere, so from when
        // their work might not fit, it takes the call only if its own could be waiting for that.
        let open_to_all = match (self.stake.is_some(), caller.is_presumed()) {
            (false, _) => OPEN_TO_ALL,
            // Nothing can reserve this caller, so only time bounds its orders.
            (true, true) => WORK_LIMIT / 2,
            (true, false) => Duration::MAX,
        };
        lets_in(times.start, caller.due())
            && (times.start.elapsed() < open_to_all || at.agent.is_calling_for(STUCK))
    }

    /// Whether an object that serves takes a call. If it is reserved, the calls that it owes an answer may be waiting for this one.
    pub(super) fn pass_reservation(&mut self, at: &Placement, knock: Knock) -> Result<(), Pause> {
        let Some(ajar) = &mut self.ajar else { return Ok(()) };
        if at.agent.admit(knock.agent).is_ok() {
            ajar.sieve.take_if(|_| at.agent.reservation().is_none());
            return Ok(());
        }
        let now = Instant::now();
        let mut sieve = ajar.sieve.get_or_insert_with(|| Arc::new(Sieve::new(now).into())).lock();
        // The one is the work of the hand-over that has reserved it.
        sieve.set_work(now, self.promised_calls as u64 + 1);
        sieve.renew(now);
        Ok(knock.ask(&mut sieve).or(Err(STUCK / 4))?)
    }

    fn sift(&self, knock: Knock) -> Result<(), Duration> {
        let sieve = self.ajar.as_ref().and_then(|ajar| ajar.sieve.as_ref());
        knock.ask(&mut sieve.ok_or(OPEN_TO_ALL)?.lock())
    }
}

impl Grant {
    /// Begins its hand-over for a move. One that is still being opened begins it as soon as it could serve.
    pub fn hold(&self, doors: &Doors) {
        self.join(&mut self.state.lock(), doors);
        self.phase_changed.notify_waiters();
    }

    fn join(&self, state: &mut State, doors: &Doors) {
        if state.stake.is_none()
            && matches!(state.phase, Phase::Serving(_) | Phase::Leaving)
            && let Some(stake) = doors.hold_on(self.shard).and_then(|hold| hold.stake(self.key.kind))
        {
            state.stake = Some(stake);
            self.begin_leaving(state);
        }
    }

    /// Takes the hand-over's next step, so that no call slips in between that and its facts. `None` if one already has.
    pub(super) fn decide(&self, hand_over: &mut HandOver, now: Instant, facts: Facts) -> Option<Action> {
        let mut state = self.state.lock();
        let action = (state.turnover == facts.turnover).then(|| hand_over.next(now, facts))?;
        state.ajar.take_if(|ajar| {
            ajar.times = Some(hand_over.since()..hand_over.limit());
            hand_over.activity() == Activity::Stopping
        });
        if let Some(stake) = &mut state.stake {
            stake.set_working(hand_over.activity() == Activity::Working);
        }
        Some(action)
    }

    pub(super) fn is_ajar(&self) -> bool {
        self.state.lock().ajar.is_some()
    }

    pub(super) fn held_by(&self) -> Option<Arc<Hold>> {
        self.state.lock().stake.as_ref().map(|stake| stake.hold.clone())
    }

    pub fn agent_in(&self, process: ProcessId) -> Option<Arc<Agent>> {
        let state = self.state.lock();
        state.placement.as_ref().filter(|at| at.process.id() == process).map(|at| at.agent.clone())
    }

    pub fn end_promised_call(&self) {
        let mut state = self.state.lock();
        state.promised_calls -= 1;
        self.note_turnover(&mut state);
    }
}

impl Stay<'_> {
    /// A deploy or a move that came while it was being opened has not seen this grant.
    pub fn begin_serving(&self, at: &Arc<Placement>) {
        let mut state = self.grant.state.lock();
        (state.phase, state.placement) = (Phase::Serving(at.clone()), Some(at.clone()));
        if self.is_outdated(&self.node.member.catalog()) {
            self.grant.begin_leaving(&mut state);
        } else if can_call(self.key().kind) && !self.host().runner.is_retired() {
            state.ajar = Some(Ajar {
                times: None,
                sieve: None,
                sifted_at: None,
                done: CancellationToken::new().drop_guard(),
                _process: self.host().ajar.clone(),
            });
        }
        self.grant.join(&mut state, &self.node.doors);
        drop(state);
        self.grant.phase_changed.notify_waiters();
    }

    /// A call from an object may be a step of that one's promised work. One that has called on is no mere long poll.
    pub fn has_promised_calls(&self) -> bool {
        let awaits_close = self.guests.awaits_close();
        let state = self.grant.state.lock();
        let has_sifted =
            state.ajar.as_ref().and_then(|it| it.sifted_at).is_some_and(|at| at.elapsed() < SIFTED_CALLS);
        let has_called_on = || self.agent.get().is_some_and(|it| it.is_calling_for(Duration::ZERO));
        awaits_close || state.promised_calls > 0 || state.in_flight > 0 && (has_sifted || has_called_on())
    }

    /// Whether its alarm is due, and has its turn as something that work may be waiting for.
    pub fn has_turn_for_alarm(&self) -> bool {
        self.due_alarm().is_some() && self.grant.state.lock().sift(Knock::OF_NODE).is_ok()
    }

    /// Until when promised work renews its time. Only a move or a deploy allows that, and no move that stands for a failover.
    pub fn renewable_until(&self) -> Option<Instant> {
        let member = &self.node.member;
        let is_outdated = self.is_outdated(&member.catalog());
        let replaced = (is_outdated || self.host().runner.is_retired())
            .then(|| *self.replaced_at.get_or_init(Instant::now));
        let held = self.grant.state.lock().stake.as_ref().map(|stake| stake.since);
        // A node of 0.4 confirms a deploy after 12 s, whatever the old code is doing.
        let is_hurried =
            held.is_some() && member.is_failing() || is_outdated && member.format() < Format::V0_5;
        let since = replaced.into_iter().chain(held).min();
        since.filter(|_| !is_hurried && self.may_finish_work()).map(|since| since + WORK_PATIENCE)
    }

    /// The sieve of its hold, or else its `own`.
    pub fn sieve(&self, own: &Arc<Mutex<Sieve>>) -> Arc<Mutex<Sieve>> {
        self.grant.held_by().map_or_else(|| own.clone(), |hold| hold.sieve.clone())
    }

    /// Keeps its sieve told of its promised work. A process that answers nothing renews no time.
    pub async fn count_work(&self, own: &Arc<Mutex<Sieve>>, is_working: impl Fn() -> bool) -> Infallible {
        self.grant.state.lock().ajar.iter_mut().for_each(|ajar| ajar.sieve = None);
        sleep(CALL_GRACE).await;
        let mut part = Part(own.clone(), 0);
        loop {
            let sieve = self.sieve(own);
            self.grant.state.lock().ajar.iter_mut().for_each(|ajar| ajar.sieve = Some(sieve.clone()));
            if !Arc::ptr_eq(&sieve, &part.0) {
                part = Part(sieve, 0);
            }
            match is_working().then(|| self.renewable_until()).flatten() {
                Some(until) => {
                    part.set(self.grant.count_promised(self.host()).await);
                    if part.1 > 0 {
                        part.0.lock().renew(until.min(Instant::now()));
                    }
                }
                None => part.set(0),
            }
            sleep(Sieve::TICK).await;
        }
    }

    /// For an object in a retired process whose hand-over has yet to begin: lets its promised work be called back.
    pub async fn stay_ajar_for_work(&self) -> Infallible {
        let due = *self.replaced_at.get_or_init(Instant::now) + WORK_PATIENCE + LONGEST_WORK;
        let awaiting = self.agent.get().map(|agent| agent.await_until(due));
        for looks in 0.. {
            let turnover = self.grant.state.lock().turnover;
            let is_working = self.may_finish_work()
                && (self.grant.calls() > 0
                    || self.has_promised_calls()
                    || self.grant.work(self.host(), Duration::ZERO).await == Work::Promised);
            {
                let mut state = self.grant.state.lock();
                if !is_working && state.turnover == turnover {
                    state.ajar = None;
                    break;
                }
            }
            sleep(pause_after(looks)).await;
        }
        drop(awaiting);
        std::future::pending().await
    }
}
