//! Carries out a [`Departure`]: an object that is no longer wanted in its process leaves by itself, and waits for no other.
//!
//! ```text
//!                ┌─ has work ──▶ serves on ◀── called off ──┐
//! sent off ──────┤                   └────────▶ a trial ────┴──▶ its next home
//!                ├─ is in use ─────────────────────▲
//!                └─ neither ──▶ closed: it goes with its process, or at its next call or alarm
//! ```
//!
//! An abort takes a process over a millisecond, so thousands of idle objects get none. A *closed* object takes no call where it is.

use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::OptionFuture};
use leasehold_model::{VersionId, catalog::CodeUpdate};
use leasehold_runtime::Order;
use tokio::time::{sleep, sleep_until, timeout};

use super::{Grant, State, life::Stay, straggle::Straggling};
use crate::{
    handover::{Departure, Doing, Manner, Step, Trial, WORK_BEFORE_MOVE, WORK_LIMIT, WORK_PATIENCE, Work},
    host::Host,
    target::Target,
    timers::now_ms,
};

/// An alarm that falls due this soon must find the object in its next process.
const ALARM_NOTICE: Duration = Duration::from_millis(2000);
/// The same for one that is closed already. It then goes half way to its alarm, since its process may have ended by then.
const LEAST_ALARM_NOTICE: Duration = Duration::from_millis(200);
/// How long a look holds the object's next alarm back. It outlasts the time to the next look.
const ALARM_PAUSE: Duration = Duration::from_secs(1);
/// A process that takes longer to answer is left to a trial, which can tell if it is stuck.
pub(super) const ASK_PATIENCE: Duration = Duration::from_millis(500);
pub(super) const CHECK_EVERY: Duration = Duration::from_millis(500);

/// An object's open calls and streams, by the round of its [`Departure`] in which they began. Each holds its count once more.
#[derive(Default)]
pub(super) struct OpenCalls {
    new: Arc<()>,
    old: Weak<()>,
}

impl OpenCalls {
    pub fn add(&self) -> Arc<()> {
        self.new.clone()
    }

    pub fn any(&self) -> bool {
        self.any_old() || Arc::strong_count(&self.new) > 1
    }

    fn any_old(&self) -> bool {
        self.old.strong_count() > 0
    }

    fn begin_round(&mut self) {
        if !self.any_old() {
            self.old = Arc::downgrade(&std::mem::take(&mut self.new));
        }
    }
}

impl Grant {
    /// Has the object leave this process, if it is there. It may serve on for its work until the deadline.
    pub fn send_off(&self, from: &Host, deadline: Instant) {
        let mut state = self.state.lock();
        if state.placement.as_ref().is_some_and(|at| std::ptr::eq(at.host(), from))
            && state.sent_off.is_none_or(|earlier| deadline < earlier)
        {
            state.sent_off = Some(deadline);
            drop(state);
            self.phase_changed.notify_waiters();
        }
    }

    /// The same for whichever process has it, if that runs this version.
    pub fn send_off_from(&self, version: VersionId, deadline: Instant) {
        let placement = self.state.lock().placement.clone();
        if let Some(at) = placement.filter(|at| at.host().version.id == version) {
            self.send_off(at.host(), deadline);
        }
    }

    pub fn add_open_call(&self) -> Arc<()> {
        self.state.lock().open_calls.add()
    }
}

impl Stay<'_> {
    /// Resolves when the object's calls are to be held, because it has been sent off or its process is retired.
    pub async fn depart(&self, departure: &mut Option<Departure>) -> Manner {
        tokio::select! {
            () = self.host().runner.retired() => {}
            () = self.grant.until(|state| state.sent_off.is_some()) => {}
        }
        let departure = departure.get_or_insert_with(|| self.new_departure());
        Box::pin(self.serve_until_free(departure)).await
    }

    pub fn new_departure(&self) -> Departure {
        let (now, sent_off) = (Instant::now(), self.grant.state.lock().sent_off);
        Departure::new(now, sent_off.unwrap_or(now + self.time_for_work()))
    }

    /// The hand-over for an object that is wanted elsewhere now. `None` unless it is departing, and may still take calls here.
    pub fn first_trial(&self) -> Option<Manner> {
        let (has_time, spares_background) = (!self.time_for_work().is_zero(), self.spares_background_work());
        let state = self.grant.state.lock();
        let may_stay = state.is_departing()
            && state.ajar.is_some()
            && state.sent_off.is_none_or(|it| Instant::now() < it);
        let trial = state.straggling.as_ref().map_or(Trial::BRIEF, Straggling::trial);
        (may_stay && has_time).then_some(Manner::Trial(Trial { spares_background, ..trial }))
    }

    /// From now on. A later change of the catalog may shorten a departure.
    fn time_for_work(&self) -> Duration {
        let catalog = self.node.member.catalog();
        let is_immediate = Target::code_update(&catalog, self.key().namespace) == Some(CodeUpdate::Immediate);
        let for_code = match (self.is_outdated(&catalog), is_immediate) {
            (true, true) => Some(Duration::ZERO),
            (true, false) => Some(WORK_PATIENCE),
            (false, _) => self.host().runner.is_retired().then_some(WORK_PATIENCE),
        };
        let for_move = self.object.is_straggler().then(|| self.time_to_straggle());
        for_code.into_iter().chain(for_move).min().unwrap_or(WORK_PATIENCE)
    }

    async fn serve_until_free(&self, departure: &mut Departure) -> Manner {
        let at_once = |departure: &Departure| {
            self.first_trial().filter(|_| Instant::now() < departure.deadline()).unwrap_or(Manner::Forced)
        };
        if !self.grant.state.lock().serves_on && self.is_in_use() {
            return at_once(departure);
        }
        let mut staying = None;
        while self.grant.is_ajar() {
            departure.hasten(Instant::now() + self.time_for_work());
            let (turnover, sent_off) = {
                let state = self.grant.state.lock();
                (state.turnover, state.sent_off)
            };
            sent_off.into_iter().for_each(|deadline| departure.hasten(deadline));
            let asked = Instant::now();
            let found = tokio::select! {
                found = self.doing(departure.round()) => Some(found),
                () = self.until_stuck(departure) => None,
            };
            self.grant.note_backlog(asked.elapsed());
            let Some((doing, work)) = found else { return at_once(departure) };
            // An `[onHibernate]` that has yet to run looks the same, so one that is in use is tried first.
            let has_timers = work == Work::Background
                && self.spares_background_work()
                && (self.grant.has_timers() || !self.is_in_use());
            if (doing != Doing::Nothing || has_timers) && staying.is_none() {
                let awaiting = self.agent.get().map(|it| it.await_until(departure.deadline() + WORK_LIMIT));
                staying = Some((awaiting, self.host().crowd.count_staying()));
                self.grant.state.lock().serves_on = true;
            }
            if has_timers {
                sleep(CHECK_EVERY / 2).await;
                continue;
            }
            match departure.next(Instant::now(), doing) {
                Step::Serve(until) => sleep_until(until.min(Instant::now() + CHECK_EVERY).into()).await,
                Step::BeginRound => self.grant.state.lock().open_calls.begin_round(),
                Step::Try(trial) => {
                    let spares_background = self.spares_background_work();
                    // Background work may call it off in the end, and the hold has then been for nothing.
                    let most = if spares_background { WORK_LIMIT / 2 } else { WORK_LIMIT };
                    let longest = trial.longest.min(most);
                    return Manner::Trial(Trial { spares_background, longest, ..trial });
                }
                Step::Force => return Manner::Forced,
                Step::Pause if self.is_in_use() => return at_once(departure),
                Step::Pause if self.close(turnover) => {
                    drop(staying);
                    return self.wait_closed(work).await;
                }
                Step::Pause if Instant::now() >= departure.deadline() => return Manner::Forced,
                Step::Pause => {}
            }
        }
        match timeout(ASK_PATIENCE, self.work()).await {
            Ok(work) if !self.is_in_use() && self.grant.calls() == 0 => self.wait_closed(work).await,
            _ => Manner::Forced,
        }
    }

    /// Resolves once a look has taken too long, and something waits for the object.
    async fn until_stuck(&self, departure: &Departure) {
        let asked = Instant::now();
        loop {
            sleep(ASK_PATIENCE).await;
            let now = Instant::now();
            let is_wanted = match self.object.is_straggler() {
                // Its process may be in a loop, and no new code is coming to end that.
                true => !departure.must_serve(now) && (self.is_in_use() || now >= asked + WORK_BEFORE_MOVE),
                false => self.is_in_use(),
            };
            if is_wanted || now >= departure.deadline() {
                return;
            }
        }
    }

    async fn doing(&self, round: Option<Instant>) -> (Doing, Work) {
        let (host, ago) = (self.host(), round.map_or(Duration::ZERO, |began| began.elapsed()));
        let old = self.grant.work(host, ago).await;
        let is_all = round.is_none() || old == Work::Promised;
        let work = if is_all { old } else { self.grant.work(host, Duration::ZERO).await };
        // Alarms that follow each other would leave no moment without work.
        if work == Work::Promised && self.object.alarm().is_some() {
            drop(host.orders.change_grant(Order::PauseAlarms(*self.key(), ALARM_PAUSE)));
        }
        let has_calls = self.grant.calls() > 0 || self.has_promised_calls();
        let state = self.grant.state.lock();
        let doing = if old == Work::Promised || state.open_calls.any_old() {
            Doing::OldWork
        } else if work == Work::Promised || has_calls || state.open_calls.any() {
            Doing::NewWork
        } else {
            Doing::Nothing
        };
        (doing, work)
    }

    /// Whether a caller, a socket or an alarm would soon need it in its next process.
    pub(super) fn is_in_use(&self) -> bool {
        let is_visited = |closed, state: &State| state.visits > state.promised_calls + closed;
        is_visited(self.guests.closed(), &self.grant.state.lock())
            || self.until_alarm().is_some_and(|time| time < LEAST_ALARM_NOTICE)
    }

    fn until_alarm(&self) -> Option<Duration> {
        self.object.alarm().map(|at_ms| Duration::from_millis(at_ms.saturating_sub(now_ms())))
    }

    /// Fails if a call has begun or ended since `turnover`, and so may have left work.
    fn close(&self, turnover: u64) -> bool {
        let mut state = self.grant.state.lock();
        let is_unchanged = state.turnover == turnover;
        state.ajar.take_if(|_| is_unchanged).is_some()
    }

    /// Background work may go on while nothing waits for the object.
    async fn wait_closed(&self, work: Work) -> Manner {
        if work.is_pending() {
            let _staying = self.host().crowd.count_staying();
            let time = self.time_for_background_work().unwrap_or(WORK_PATIENCE);
            let is_wanted = async {
                while self.may_finish_work() && self.until_alarm().is_none_or(|time| time > ALARM_NOTICE) {
                    sleep(CHECK_EVERY).await;
                }
            };
            tokio::select! {
                biased;
                () = is_wanted => {}
                _ = timeout(time, self.grant.until_work_is_done()) => {}
            }
            return Manner::Forced;
        }
        if self.files_to_keep.lock().is_some() || !self.guests.is_empty() {
            return Manner::Forced;
        }
        self.keeps_process.lock().take();
        let alarm = self.until_alarm().map(|time| sleep(time - ALARM_NOTICE.min(time / 2)));
        tokio::select! {
            Some(()) = OptionFuture::from(alarm) => {}
            () = self.object.left_behind().then(|()| Box::pin(self.wait_idle(work))) => {}
        }
        Manner::Forced
    }
}
