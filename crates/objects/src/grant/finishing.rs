//! Which calls an object still takes once it has to leave: those that some hand-over waits for, until its own work has ended.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_runtime::{Agent, ProcessId};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Grant, Phase, Placement, State, life::Stay};
use crate::{
    doors::{Doors, Hold, can_call},
    handover::{Action, Activity, Facts, HandOver, WORK_LIMIT, lets_in},
};

/// For how long an object that leaves alone takes any awaited call.
const OPEN_TO_ALL: Duration = Duration::from_secs(2);
/// A call of its own that has taken this long may be waiting for a call back.
pub(super) const STUCK: Duration = Duration::from_millis(200);

/// The way to an object that is leaving, or has outdated code. Once it is gone, no more calls reach replaced code.
pub(super) struct Ajar {
    /// When the object's own work is to be cut, if that is settled.
    pub limit: Option<Instant>,
    /// Ends the reservations of the callers that were let in.
    done: DropGuard,
}

impl State {
    pub(super) fn is_ajar_at(&self, placement: &Placement) -> bool {
        self.ajar.is_some() && self.placement.as_deref().is_some_and(|at| std::ptr::eq(at, placement))
    }

    /// Where a call goes, if the object takes it. It counts as working from here on.
    pub(super) fn let_in(&mut self, caller: Option<&Agent>) -> Option<Arc<Placement>> {
        let (ajar, at, caller) = (self.ajar.as_ref()?, self.placement.as_ref()?, caller?);
        let due = caller.due()?;
        // An awaited caller may be bringing new orders. An object that leaves alone soon serves it elsewhere, so from when
        // their work might not fit, it takes the call only if its own could be waiting for that.
        let open_to_all = match (self.stake.is_some(), caller.is_presumed()) {
            (false, _) => OPEN_TO_ALL,
            // Nothing can reserve this caller, so only time bounds its orders.
            (true, true) => WORK_LIMIT / 2,
            (true, false) => WORK_LIMIT,
        };
        let may_need = |limit| {
            open_to_all == WORK_LIMIT
                || Instant::now() + WORK_LIMIT < limit + open_to_all
                || at.agent.is_calling_for(STUCK)
        };
        let is_taken = at.process.is_alive()
            && ajar.limit.is_none_or(|limit| lets_in(limit, Some(due)) && may_need(limit))
            && self.stake.as_mut().is_none_or(|stake| stake.resume_work());
        // Work may be waiting for what a reservation holds, such as a socket message, so short work is left to end first.
        if is_taken && ajar.limit.is_some_and(|limit| Instant::now() + WORK_LIMIT >= limit + OPEN_TO_ALL) {
            caller.reserve(ajar.done.token());
        }
        is_taken.then(|| at.clone())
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
            ajar.limit = Some(hand_over.limit());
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
    /// Call it after a hand-over that was called off too. A deploy or a move that came while it was being opened has not seen this grant.
    pub fn begin_serving(&self, at: &Arc<Placement>) {
        let mut state = self.grant.state.lock();
        let is_back = state.placement.replace(at.clone()).is_some();
        (state.phase, state.is_making_way) = (Phase::Serving(at.clone()), false);
        let is_unwanted = || self.is_outdated(&self.node.member.catalog()) || self.host().runner.is_retired();
        if state.stake.is_some() || !is_back && is_unwanted() {
            self.grant.begin_leaving(&mut state);
        } else if can_call(self.key().kind) && (!is_back || state.ajar.is_some()) {
            state.ajar = Some(Ajar { limit: None, done: CancellationToken::new().drop_guard() });
        }
        self.grant.join(&mut state, &self.node.doors);
        drop(state);
        self.grant.phase_changed.notify_waiters();
    }

    /// A call from an object may be a step of that one's promised work. One that has called on is no mere long poll.
    /// An object that has asked to be restored ends its own session, and one of its calls has the bookmark that undoes that.
    pub fn has_promised_calls(&self) -> bool {
        let (awaits_close, is_to_be_restored) = (self.guests.awaits_close(), self.object.promise().is_some());
        let state = self.grant.state.lock();
        awaits_close
            || state.promised_calls > 0
            || state.in_flight > 0 && is_to_be_restored
            || state.in_flight > 0 && self.agent.get().is_some_and(|it| it.is_calling_for(Duration::ZERO))
    }
}
