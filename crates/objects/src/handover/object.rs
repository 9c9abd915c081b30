//! One object's way out of its process. New calls are held from before it begins, but in step 1 not those that a hand-over waits for.
//!
//! 1. Calls in flight get a moment to finish, and then so does the object's pending [`Work`]. In a move it then rests, until
//!    the objects that go with it have finished too.
//! 2. The grant is revoked in the glue, so that no new instance runs user code. Its hibernatable sockets are listed, and
//!    what is left is cut.
//! 3. The object is aborted until the ring shows that it has no instance, or else the process is killed.
//! 4. Its files are removed or set aside, and its commits are saved.
//!
//! Commits are accepted up to the end of step 3, so none that user code made is discarded.
//!
//! Files are kept only if they are known to equal what is saved: each was closed after a whole commit, and
//! nothing had it open once it was set aside. The second look is for an instance that a stale timer makes:
//!
//! ```text
//! node      sees no instance ───────────────── sets the file aside ── looks again
//! workerd                      opens the file
//! ```

use std::time::{Duration, Instant};

use leasehold_bucket::Backoff;
use leasehold_model::flaw;

use super::{
    CALL_GRACE, DEADLINE, Grace, Trial, WORK_LIMIT, WORK_PATIENCE, Waiting, Work,
    patience::{Patience, Signs},
};

/// An instance that the glue could not wrap outlives any number. These take at least 3 s.
pub const MOST_ABORTS: u32 = 40;
const LOOK_EVERY: Duration = Duration::from_millis(200);
const MOST_FOR_LOOKS: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_millis(100);

/// The record of a closing may come just after the answer to the abort.
pub fn pause_after(aborts: u32) -> Duration {
    Backoff::new(Duration::from_millis(1), Duration::from_millis(100)).pause_after(aborts.saturating_sub(1))
}

/// What a hand-over may break off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// Nothing. It is called off instead, unless the object comes to be needed.
    Optional,
    /// The same for promised work, calls and streams. Sockets fare as in a forced one, and so does background work unless it is spared.
    Trial(Trial),
    Forced,
}

/// What is so, as of a drain of the process's ring just now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Facts {
    /// When calls were first held, if a move or a deploy waits for the object. Without that no process is
    /// killed for taking its time: the object's callers would have waited for it anyway.
    pub needed_since: Option<Instant>,
    /// Those in flight.
    pub calls: u32,
    /// Whether any call that is open counts as promised work.
    pub has_promised_calls: bool,
    /// Whether a call, or a stream that came of one, is still in use. A socket doesn't count.
    pub has_open_calls: bool,
    /// When it made the oldest of its own calls that is still open. One is open until its callee's last word, after the answer.
    pub calling_since: Option<Instant>,
    /// Changes whenever a call begins or ends.
    pub turnover: u64,
    /// Whether the work of objects that move with it may yet call it.
    pub must_stay: bool,
    pub has_sockets: bool,
    /// Whether it has hibernatable sockets to take along.
    pub has_guests: bool,
    /// Whether it has closed one of those in this process. The client may not have answered.
    pub has_closed_guests: bool,
    /// A stream, a due alarm, or a socket that is not to go with it.
    pub has_other_work: bool,
    /// What the last [`Task::Look`] found, if that is to be waited for.
    pub work: Work,
    /// Whether the object or a facet of it has an instance, as far as the ring shows.
    pub is_running: bool,
    /// Whether storage has taken all that the process wrote to the object's files, in whole commits.
    pub is_whole: bool,
    pub has_facets: bool,
    pub is_worth_keeping: bool,
    /// Whether the process has been reaped.
    pub has_ended: bool,
    /// `None` while the last order has yet to be sent, which is no fault of the process.
    pub signs: Option<Signs>,
}

/// Work whose end is reported to [`HandOver::finished`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Wait for an answer from the process, and then for its gate. A later order may overtake it.
    Probe,
    /// Ask the process about the object's work. A later order may overtake this too.
    Look,
    /// Break off the hibernatable sockets that can't go with it, so that it hears of that while it can still work.
    DropLaggards,
    Revoke,
    Abort,
    /// Freeze it for good, and commit the list of its hibernatable sockets.
    ListGuests,
    /// Stop accepting commits, and take the files out of the process's folder.
    LetGo {
        keep_files: bool,
    },
    /// Wait until the commits are saved.
    Save,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// It takes the place of any task that has not finished.
    Start(Task),
    /// Fail the calls in flight, close the other sockets and shut the object's gate.
    Cut,
    /// See [`HandOver::reprieve`].
    Kill(&'static str),
    /// Until then, or until the task finishes, a call begins or ends, the object is needed or may go, or the process has ended.
    Wait(Option<Instant>),
    /// Serve on in this process. The grant still stands.
    CallOff,
    /// The object may run elsewhere.
    Done { keep_files: bool },
}

/// What the object is doing, as those who call it and move with it need to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Working,
    /// It has finished, or has only what nobody waits for. A call sets it working again.
    Resting,
    /// It can take no more calls.
    Stopping,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Finishing,
    Revoked,
    Stopping { abort_at: Instant },
    Awaiting(Task),
    Saved,
}

pub struct HandOver {
    stage: Stage,
    activity: Activity,
    turnover: u64,
    /// Whether a call has begun or ended since the last look was sent.
    is_look_stale: bool,
    is_killed: bool,
    is_optional: bool,
    /// When an optional one is called off.
    optional_until: Instant,
    /// Until it can no longer be called off.
    trial: Option<Trial>,
    began: Instant,
    grace: Grace,
    task_began: Instant,
    needed_since: Option<Instant>,
    deadline: Option<Instant>,
    patience: Option<Patience>,
    /// When it was last seen to have calls or promised work, or to rest with no work. Background work gets its grace from then.
    busy_at: Instant,
    /// How long looks and callees have taken since. It is added to that grace, for in a process with a backlog each step of the work waits as a look does.
    looked_for: Duration,
    looks: u32,
    /// How many requests its process had answered when the trial began.
    first_answers: Option<u64>,
    /// `None` while the last look has yet to be acted on.
    look_at: Option<Instant>,
    aborts: u32,
    is_cut: bool,
    /// Whether [`Task::DropLaggards`] has run.
    has_dropped: bool,
    has_listed: bool,
    has_let_go: bool,
    keep_files: bool,
}

impl HandOver {
    pub fn new(now: Instant, calls: u32, manner: Manner) -> Self {
        let trial = if let Manner::Trial(trial) = manner { Some(trial) } else { None };
        Self {
            stage: Stage::Finishing,
            activity: Activity::Working,
            turnover: 0,
            is_look_stale: false,
            is_killed: false,
            is_optional: manner == Manner::Optional,
            optional_until: now + CALL_GRACE,
            trial,
            began: now,
            grace: Grace::new(now, calls),
            task_began: now,
            needed_since: trial.map(|_| now),
            deadline: trial.map(|_| now + DEADLINE),
            patience: None,
            busy_at: now,
            looked_for: Duration::ZERO,
            looks: 0,
            first_answers: None,
            look_at: Some(now),
            aborts: 0,
            is_cut: false,
            has_dropped: false,
            has_listed: false,
            has_let_go: false,
            keep_files: false,
        }
    }

    /// Gives the calls of an optional one their time again, since their process has been too busy to finish them.
    pub fn renew_grace(&mut self, now: Instant) {
        self.optional_until = (now + CALL_GRACE).min(self.began + WORK_LIMIT / 2);
    }

    pub fn is_optional(&self) -> bool {
        self.is_optional
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn activity(&self) -> Activity {
        self.activity
    }

    /// When its work is cut.
    pub fn limit(&self) -> Instant {
        self.grace.limit()
    }

    /// Says that the process has not been killed after all, since the task has finished first.
    pub fn reprieve(&mut self, now: Instant) {
        self.is_killed = false;
        self.deadline = self.deadline.map(|deadline| deadline.max(now + (DEADLINE - WORK_LIMIT)));
    }

    pub fn next(&mut self, now: Instant, facts: Facts) -> Action {
        if let Some(since) = facts.needed_since.filter(|since| self.needed_since.is_none_or(|it| *since < it))
        {
            self.needed_since = Some(since);
            let deadline = since + DEADLINE;
            self.deadline = Some(deadline);
            self.grace.keep_to(deadline);
            self.is_optional = false;
        }
        self.trial.take_if(|_| facts.needed_since.is_some() || facts.has_ended);
        // A call may have left work behind that no look has seen.
        if std::mem::replace(&mut self.turnover, facts.turnover) != facts.turnover && !flaw("stale-look") {
            self.is_look_stale = true;
            self.note_busy(now);
        }
        if self.is_look_stale && self.activity != Activity::Stopping {
            self.activity = Activity::Working;
            self.look_at.get_or_insert(now);
        }
        let action = self.try_out(now, facts).unwrap_or_else(|| self.decide(now, facts));
        match action {
            Action::Start(Task::Look) => self.is_look_stale = false,
            Action::Cut | Action::Start(Task::Revoke) => {
                (self.activity, self.trial) = (Activity::Stopping, None)
            }
            _ => {}
        }
        if let Action::Start(task) = action {
            (self.stage, self.task_began, self.patience) = (Stage::Awaiting(task), now, None);
        }
        action
    }

    /// `None` if a forced hand-over would now cut nothing that a trial spares.
    ///
    /// A trial is called off only if its process answers, if only to others. One that answers nothing would keep the callers waiting anyway.
    fn try_out(&mut self, now: Instant, facts: Facts) -> Option<Action> {
        let trial = self.trial.filter(|_| !flaw("trial-cuts"))?;
        let has_calls = facts.calls > 0 || facts.has_promised_calls || facts.has_open_calls;
        let (has_work, limit) = (facts.work == Work::Promised, self.grace.limit());
        let ends = match (has_calls || has_work, has_work && !trial.awaits_work) {
            (false, _) => limit,
            (true, false) => limit.min(self.began + trial.longest),
            (true, true) => now,
        };
        let has_answered = self.looks > 0 || !facts.is_running;
        let answers = facts.signs.map(|signs| signs.answers);
        self.first_answers = self.first_answers.or(answers);
        let is_only_slow = now >= limit && answers > self.first_answers;
        if now >= ends && has_answered || is_only_slow {
            return Some(Action::CallOff);
        }
        let until = if has_answered { ends } else { limit };
        match self.stage {
            _ if now >= limit => None,
            Stage::Awaiting(_) => Some(Action::Wait(Some(until))),
            _ if !has_answered => Some(Action::Start(Task::Look)),
            _ if has_calls => {
                self.note_busy(now);
                self.look_at = Some(now);
                Some(Action::Wait(Some(until.min(now + REST))))
            }
            _ if has_work => {
                self.note_busy(now);
                self.await_work(now, facts, ends).or(Some(Action::Wait(Some(ends))))
            }
            _ => None,
        }
    }

    fn decide(&mut self, now: Instant, facts: Facts) -> Action {
        match self.stage {
            Stage::Awaiting(Task::LetGo { .. } | Task::Save) => Action::Wait(None),
            Stage::Saved => Action::Done { keep_files: self.keep_files },
            _ if facts.has_ended => self.after_stop(facts),
            _ if self.is_killed && flaw("kill-is-the-end") => self.after_stop(facts),
            _ if self.is_killed => Action::Wait(None),
            Stage::Stopping { .. } if self.has_let_go && (!self.keep_files || flaw("no-second-close")) => {
                Action::Start(Task::Save)
            }
            Stage::Finishing if self.is_optional => self.finish_work(now, facts),
            Stage::Finishing => self.finish_calls(now, facts),
            // An order that has been given may yet revoke the grant, so nothing is called off before its answer.
            Stage::Awaiting(Task::Revoke) if self.is_optional => match flaw("calls-off-unanswered") {
                true if now >= self.began + CALL_GRACE => Action::CallOff,
                is_flawed => Action::Wait(is_flawed.then_some(self.began + CALL_GRACE)),
            },
            Stage::Awaiting(Task::Look) if self.is_optional => Action::Wait(None),
            Stage::Awaiting(Task::Probe | Task::Look | Task::DropLaggards) if now >= self.grace.limit() => {
                self.force(facts)
            }
            Stage::Awaiting(task @ (Task::Probe | Task::Look | Task::DropLaggards)) => {
                match self.await_process(now, facts, task) {
                    Action::Wait(until) => Action::Wait(until.into_iter().chain([self.grace.limit()]).min()),
                    kill => kill,
                }
            }
            Stage::Revoked if facts.has_guests && !self.has_listed && !flaw("aborts-unlisted") => {
                Action::Start(Task::ListGuests)
            }
            // That drops the sockets of sleeping facets, which the cut would otherwise wake.
            Stage::Revoked
                if facts.has_facets && !self.is_cut && self.aborts == 0 && !flaw("facets-wake") =>
            {
                Action::Start(Task::Abort)
            }
            Stage::Revoked if !self.is_cut => self.cut(),
            Stage::Revoked => {
                self.stage = Stage::Stopping { abort_at: now };
                self.decide(now, facts)
            }
            Stage::Stopping { .. } if !facts.is_running => self.after_stop(facts),
            Stage::Stopping { abort_at } if now < abort_at => Action::Wait(Some(abort_at)),
            Stage::Stopping { .. } if self.aborts > 0 && flaw("trusts-abort") => self.after_stop(facts),
            Stage::Stopping { .. } if self.aborts >= MOST_ABORTS => {
                self.kill("an object ignores the order to abort")
            }
            Stage::Stopping { .. } => Action::Start(Task::Abort),
            // An order that is left behind could meet the object's next grant.
            Stage::Awaiting(Task::Abort) if self.is_cut && !facts.is_running && flaw("abort-left-behind") => {
                self.after_stop(facts)
            }
            Stage::Awaiting(task) => self.await_process(now, facts, task),
        }
    }

    /// The answer to an abort proves nothing, so it always counts as a success.
    pub fn finished(&mut self, now: Instant, has_succeeded: bool) {
        let Stage::Awaiting(task) = self.stage else { return };
        self.stage = match task {
            Task::Probe => {
                self.grace.probed(now, self.task_began);
                Stage::Finishing
            }
            Task::Look => {
                (self.looks, self.look_at) = (self.looks + 1, None);
                // The tidying after a call takes several of the process's turns, however long those are.
                let most =
                    if self.trial.is_some_and(|it| it.awaits_work) { WORK_LIMIT } else { MOST_FOR_LOOKS };
                self.looked_for = most.min(self.looked_for + (now - self.task_began));
                Stage::Finishing
            }
            Task::DropLaggards => {
                (self.has_dropped, self.look_at) = (true, Some(now));
                if has_succeeded {
                    self.note_busy(now);
                }
                Stage::Finishing
            }
            Task::Revoke => Stage::Revoked,
            Task::Abort => {
                self.aborts += 1;
                let stopping = Stage::Stopping { abort_at: now + pause_after(self.aborts) };
                if self.is_cut { stopping } else { Stage::Revoked }
            }
            Task::ListGuests => {
                self.has_listed = true;
                Stage::Revoked
            }
            Task::LetGo { .. } => {
                self.keep_files &= has_succeeded;
                Stage::Stopping { abort_at: now }
            }
            Task::Save => {
                self.keep_files &= has_succeeded;
                Stage::Saved
            }
        };
    }

    fn note_busy(&mut self, now: Instant) {
        (self.busy_at, self.looked_for) = (now, Duration::ZERO);
    }

    /// Whether a call that its finished work made is still open. That keeps it alive, for as long as the callee's backlog takes.
    fn awaits_callee(&self, now: Instant, facts: Facts) -> bool {
        self.trial.is_some_and(|trial| trial.awaits_work)
            && facts.calling_since.is_some_and(|began| began <= self.busy_at && now < began + WORK_PATIENCE)
    }

    fn finish_calls(&mut self, now: Instant, facts: Facts) -> Action {
        let is_promised =
            (facts.work == Work::Promised || facts.has_promised_calls) && !flaw("no-stall-for-work");
        if is_promised && self.activity == Activity::Resting {
            self.activity = Activity::Working;
        }
        let was_clear = self.activity == Activity::Resting && !facts.work.is_pending();
        if facts.calls > 0 || is_promised || was_clear {
            self.note_busy(now);
        }
        let action = match self.grace.next(now, facts.calls) {
            _ if self.is_cut || now >= self.grace.limit() => self.force(facts),
            Waiting::Until(_) if flaw("no-grace") => Action::Start(Task::Revoke),
            Waiting::Until(ends) if facts.calls > 0 => Action::Wait(Some(ends)),
            Waiting::Probe if facts.calls > 0 => Action::Start(Task::Probe),
            _ if facts.has_promised_calls => Action::Wait(Some(self.grace.limit().min(now + REST))),
            _ => {
                let sparing = self.trial.filter(|trial| trial.spares_background);
                // The tidying after a call looks like a timer, and is slow where calls are.
                let grace = sparing.map_or(CALL_GRACE, |trial| CALL_GRACE.min(trial.longest / 3));
                if self.awaits_callee(now, facts) {
                    self.looked_for = now - self.busy_at;
                }
                let ends = self.grace.limit().min(self.busy_at + grace + self.looked_for);
                match self.await_work(now, facts, ends) {
                    Some(action) => action,
                    None if sparing.is_some() && facts.is_running && facts.work.is_pending() => {
                        Action::CallOff
                    }
                    None => self.rest(now, facts),
                }
            }
        };
        self.look_at.get_or_insert(now);
        action
    }

    fn finish_work(&mut self, now: Instant, facts: Facts) -> Action {
        let ends = self.optional_until;
        if facts.calls > 0 || facts.has_other_work {
            self.look_at.get_or_insert(now);
            return if now < ends { Action::Wait(Some(ends)) } else { Action::CallOff };
        }
        let is_working = facts.is_running && facts.work.is_pending() && !flaw("cuts-work");
        let at_end = if is_working { Action::CallOff } else { Action::Start(Task::Revoke) };
        self.await_work(now, facts, ends).unwrap_or(at_end)
    }

    /// `None` if a look has just found no work, or has found that it outlasts `ends`.
    fn await_work(&mut self, now: Instant, facts: Facts, ends: Instant) -> Option<Action> {
        if !facts.is_running || self.look_at.is_none() && (!facts.work.is_pending() || now >= ends) {
            return None;
        }
        let look_at = *self.look_at.get_or_insert(ends.min(now + pause_after(self.looks)));
        Some(if now < look_at { Action::Wait(Some(look_at)) } else { Action::Start(Task::Look) })
    }

    /// Background work or a long poll may yet lead to promised work, so an object that has those is looked at again.
    fn rest(&mut self, now: Instant, facts: Facts) -> Action {
        // A frame that waits for one client looks like background work, which would close every socket.
        let may_lag = facts.work == Work::Background && facts.calls == 0 || facts.has_closed_guests;
        if facts.has_guests && may_lag && !self.has_dropped {
            self.activity = Activity::Working;
            return Action::Start(Task::DropLaggards);
        }
        if !facts.must_stay || flaw("leaves-alone") {
            return self.force(facts);
        }
        (self.activity, self.is_look_stale) = (Activity::Resting, false);
        let may_stir = facts.calls > 0 || facts.is_running && facts.work != Work::None;
        Action::Wait(Some(if may_stir { self.limit().min(now + REST) } else { self.limit() }))
    }

    /// A call that is cut fails as retryable. One that met the revocation or an abort first might not.
    fn force(&mut self, facts: Facts) -> Action {
        let must_wait = self.is_cut || facts.has_facets && facts.has_sockets || flaw("revokes-before-cut");
        if facts.calls > 0 && !must_wait { self.cut() } else { Action::Start(Task::Revoke) }
    }

    fn await_process(&mut self, now: Instant, facts: Facts, task: Task) -> Action {
        let Some(deadline) = self.deadline else { return Action::Wait(None) };
        self.patience.take_if(|_| facts.signs.is_none());
        let verdict = facts.signs.and_then(|signs| {
            self.patience.get_or_insert(Patience::new(now, signs)).verdict(
                now,
                signs,
                matches!(task, Task::Abort | Task::ListGuests),
            )
        });
        match verdict {
            Some(reason) => self.kill(reason),
            None if now >= deadline => self.kill("it is too slow to let go of an object that is moving"),
            None => Action::Wait(Some(deadline.min(now + LOOK_EVERY))),
        }
    }

    /// The object has no instance, or its process has gone.
    fn after_stop(&mut self, facts: Facts) -> Action {
        // A process that is killed may have written pages that it never published.
        let is_closed = (!facts.is_running || flaw("keeps-open-file")) && facts.is_whole;
        if !self.is_cut {
            self.cut()
        } else if !self.has_let_go {
            (self.has_let_go, self.keep_files) = (true, facts.is_worth_keeping && is_closed);
            Action::Start(Task::LetGo { keep_files: self.keep_files })
        } else if flaw("reopens-unsaved") {
            Action::Done { keep_files: self.keep_files }
        } else {
            self.keep_files &= is_closed;
            Action::Start(Task::Save)
        }
    }

    fn cut(&mut self) -> Action {
        self.is_cut = true;
        Action::Cut
    }

    fn kill(&mut self, reason: &'static str) -> Action {
        self.is_killed = true;
        Action::Kill(reason)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long an object stays whose background work lasts for so many looks, and whether that work is cut.
    fn leave_with_background_work(manner: Manner, look: Duration, lasts_for_looks: u32) -> (Duration, bool) {
        let start = Instant::now();
        let (mut now, mut looks, mut hand_over) = (start, 0, HandOver::new(start, 0, manner));
        loop {
            let work = if looks <= lasts_for_looks { Work::Background } else { Work::None };
            let needed_since = (manner == Manner::Forced).then_some(start);
            let facts = Facts { needed_since, is_running: true, work, ..Facts::default() };
            match hand_over.next(now, facts) {
                Action::Start(Task::Look) => {
                    (now, looks) = (now + look, looks + 1);
                    hand_over.finished(now, true);
                }
                Action::Wait(Some(until)) => now = until,
                _ => return (now - start, work.is_pending()),
            }
        }
    }

    #[test]
    fn a_slow_look_does_not_use_up_the_time_of_background_work() {
        let (_, is_cut) = leave_with_background_work(Manner::Forced, Duration::from_millis(500), 3);
        assert!(!is_cut);
        let (stayed, is_cut) = leave_with_background_work(Manner::Forced, Duration::from_millis(2), u32::MAX);
        assert!(is_cut && stayed < CALL_GRACE + Duration::from_millis(100), "{stayed:?}");
        let (stayed, is_cut) = leave_with_background_work(Manner::Forced, Duration::from_secs(1), u32::MAX);
        assert!(is_cut && stayed < CALL_GRACE + MOST_FOR_LOOKS + Duration::from_secs(1), "{stayed:?}");
    }

    #[test]
    fn a_long_trial_gives_background_work_its_turns_in_a_swamped_process() {
        let (_, is_cut) =
            leave_with_background_work(Manner::Trial(Trial::LONGEST), Duration::from_secs(1), 5);
        assert!(!is_cut);
        assert!(leave_with_background_work(Manner::Forced, Duration::from_secs(1), 5).1);
    }

    #[test]
    fn a_long_trial_waits_for_the_last_word_of_a_callee_but_for_no_later_or_endless_call() {
        let start = Instant::now() + WORK_PATIENCE;
        let (before, later) = (start - REST, start + Duration::from_millis(1));
        for (began, is_cut) in [(before, false), (later, true), (start - WORK_PATIENCE, true)] {
            let (mut now, last_word) = (start, start + Duration::from_secs(3));
            let mut hand_over = HandOver::new(start, 0, Manner::Trial(Trial::LONGEST));
            let last = loop {
                // It takes a moment more to notice.
                let work = if now < last_word + 2 * REST { Work::Background } else { Work::None };
                let calling_since = (now < last_word).then_some(began);
                match hand_over.next(now, Facts { is_running: true, work, calling_since, ..Facts::default() })
                {
                    Action::Start(Task::Look) => hand_over.finished(now, true),
                    Action::Wait(Some(until)) => now = until,
                    action => break (action, work.is_pending()),
                }
            };
            assert_eq!(last, (Action::Start(Task::Revoke), is_cut));
        }
    }

    #[test]
    fn a_trial_whose_look_is_never_answered_is_called_off_if_its_process_answers_others() {
        for (answers, last) in [(8, Action::CallOff), (7, Action::Start(Task::Revoke))] {
            let facts = |answers| Facts {
                is_running: true,
                work: Work::Background,
                signs: Some(Signs { answers, ..Signs::default() }),
                ..Facts::default()
            };
            let start = Instant::now();
            let mut hand_over = HandOver::new(start, 0, Manner::Trial(Trial::LONGEST));
            assert_eq!(hand_over.next(start, facts(7)), Action::Start(Task::Look));
            assert_eq!(hand_over.next(start, facts(7)), Action::Wait(Some(start + WORK_LIMIT)));
            assert_eq!(hand_over.next(start + WORK_LIMIT, facts(answers)), last);
        }
    }

    #[test]
    fn the_wait_in_the_nodes_own_queue_does_not_count_against_the_process() {
        let start = Instant::now();
        let facts = |checks: Option<u64>| Facts {
            needed_since: Some(start),
            has_guests: true,
            signs: checks.map(|checks| Signs { checks, answers: checks, ..Signs::default() }),
            ..Facts::default()
        };
        let (mut hand_over, at) =
            (HandOver::new(start, 0, Manner::Forced), |seconds| start + Duration::from_secs(seconds));
        assert_eq!(hand_over.next(start, facts(Some(0))), Action::Start(Task::Revoke));
        hand_over.finished(start, true);
        assert_eq!(hand_over.next(start, facts(Some(0))), Action::Start(Task::ListGuests));
        for (second, checks) in [(0, Some(0)), (1, None), (5, Some(10))] {
            assert!(matches!(hand_over.next(at(second), facts(checks)), Action::Wait(_)));
        }
        assert!(matches!(hand_over.next(at(9), facts(Some(18))), Action::Kill(_)));
    }
}
