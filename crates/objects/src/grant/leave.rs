//! Carries out a [`HandOver`] on a real process. Every decision is made there.

use std::{
    pin::pin,
    sync::atomic::{
        AtomicBool, AtomicU64,
        Ordering::{Relaxed, SeqCst},
    },
    time::{Duration, Instant},
};

use futures::{
    FutureExt,
    future::{Fuse, FusedFuture, OptionFuture},
};
use leasehold_model::catalog::Catalog;
use leasehold_runtime::Order;
use metrics::counter;
use parking_lot::Mutex;
use tokio::time::{sleep, sleep_until, timeout};

use super::{
    Phase, Size,
    kept::{Kept, Shelf, remove_files},
    life::{IDLE_CHECK, Stay},
};
use crate::{
    gate::probe,
    handover::{Action, Activity, Facts, HandOver, Manner, Signs, Task, WORK_LIMIT, WORK_PATIENCE, Work},
    intake::Occasion,
    target::Target,
};

/// To kill a process in mid-commit would spoil the files that are an object's only copy. workerd itself ends a blocked object after 30 s.
const ONLY_COPY_PATIENCE: Duration = Duration::from_secs(35);
/// Promised work that lasts until this long before its cut may be waiting for its object's next alarm, which then starts.
const LAST_ALARM_TIME: Duration = Duration::from_secs(4);

pub enum Outcome {
    CalledOff,
    Left(Option<Kept>),
}

/// What the tasks of one hand-over leave behind.
#[derive(Default)]
struct Progress {
    is_order_waiting: AtomicBool,
    /// What the last look found, if it was answered and could tell.
    work: Mutex<Option<Work>>,
    /// The object's turnover when that look was sent. A later call may have left work behind.
    looked_at: AtomicU64,
    shelf: Mutex<Option<Shelf>>,
}

impl Stay<'_> {
    pub async fn hand_over(&self, manner: Manner) -> Outcome {
        self.grant.enter_phase(Phase::Leaving);
        let (host, progress) = (self.host(), Progress::default());
        let mut hand_over = HandOver::new(Instant::now(), self.grant.calls(), manner);
        let (mut task, mut needed) = (pin!(Fuse::terminated()), pin!(self.needed(manner).fuse()));
        let (mut _watching, _leaving) =
            (hand_over.is_on_trial().then(|| host.orders.watch()), host.crowd.count_leaving());
        let (mut condemning, mut awaiting) = (pin!(Fuse::terminated()), None);
        let (mut stopped_alarms, mut has_reported) = (None, false);
        loop {
            let now = Instant::now();
            if self.is_held_up() {
                hand_over.renew_grace(now);
            }
            let is_needed = needed.is_terminated() || {
                let state = self.grant.state.lock();
                state.has_begun_hook || hand_over.is_on_trial() && state.stake.is_some()
            };
            let facts = self.facts(is_needed.then_some(now), &progress);
            let Some(action) = self.grant.decide(&mut hand_over, now, facts) else { continue };
            let hold = self.grant.held_by();
            let is_awaited = match hand_over.activity() {
                Activity::Working => !hand_over.is_optional(),
                Activity::Resting => facts.calls > 0,
                Activity::Stopping => false,
            };
            let agent = self.agent.get().filter(|_| is_awaited);
            drop(std::mem::replace(&mut awaiting, agent.map(|agent| agent.await_until(hand_over.limit()))));
            // Alarms that follow each other would never leave a moment with no work, and one would end a rest unseen.
            let may_ring =
                action == Action::Start(Task::Look) || facts.must_stay && self.object.alarm().is_some();
            // But another object's call may be waiting for one, as when an alarm writes a batch.
            let is_on_trial = hand_over.is_on_trial()
                || hand_over.activity() == Activity::Stopping && stopped_alarms == Some(true);
            let is_called = facts.has_promised_calls || is_on_trial && facts.has_open_calls;
            let stops_alarms =
                (may_ring || stopped_alarms.is_some()) && !hand_over.is_optional() && !is_called;
            let stop = (stops_alarms && action != Action::CallOff).then_some(is_on_trial);
            if std::mem::replace(&mut stopped_alarms, stop) != stop {
                let key = *self.key();
                let until_last = hand_over.limit().saturating_duration_since(now + LAST_ALARM_TIME);
                let order = stop.map_or(Order::ResumeAlarms(key), |_| {
                    Order::StopAlarms(key, (!is_on_trial).then_some(until_last))
                });
                drop(host.orders.change_grant(order));
            }
            // Once it is revoked, its abort or its process's end may come before the cut, and hide that it had work.
            if matches!(action, Action::Cut | Action::Start(Task::Revoke))
                && !std::mem::replace(&mut has_reported, true)
            {
                self.report_if_working(&progress, facts);
                self.keeps_process.lock().take();
            }
            match action {
                Action::Start(next) => task.set(self.perform(next, &progress).fuse()),
                Action::Cut => {
                    counter!("leasehold_object_hand_overs_forced_total").increment((facts.calls > 0).into());
                    self.cut.cancel();
                    if !facts.has_guests {
                        self.guests.part();
                    }
                }
                Action::Kill(reason) => {
                    // No answer can save it, so its other objects take their new calls elsewhere.
                    if task.is_terminated() {
                        host.runner.retire();
                    }
                    condemning.set(self.condemn(reason, hand_over.limit() - WORK_LIMIT).fuse());
                }
                Action::Wait(until) => tokio::select! {
                    biased;
                    () = &mut needed => _watching = Some(host.orders.watch()),
                    has_succeeded = &mut task => {
                        if !condemning.is_terminated() {
                            condemning.set(Fuse::terminated());
                            hand_over.reprieve(Instant::now());
                        }
                        hand_over.finished(Instant::now(), has_succeeded);
                    }
                    () = &mut condemning => {}
                    Some(()) = OptionFuture::from(hold.as_ref().map(|hold| hold.closed())), if facts.must_stay => {}
                    () = host.ended(), if !facts.has_ended => {}
                    () = self.grant.attention.notified() => {}
                    () = sleep_until(until.unwrap_or(now).into()), if until.is_some() => {}
                },
                Action::CallOff => {
                    self.grant.note_called_off(facts.work);
                    return Outcome::CalledOff;
                }
                Action::Done { keep_files } => {
                    let shelf = progress.shelf.lock().take();
                    let mut kept = shelf.map(|shelf| Kept { object: self.object.clone(), shelf });
                    if let Some(doubtful) = kept.take_if(|_| !keep_files) {
                        doubtful.discard().await;
                    }
                    return Outcome::Left(kept);
                }
            }
        }
    }

    fn report_if_working(&self, progress: &Progress, facts: Facts) {
        let (host, work) = (self.host(), self.possible_work(progress));
        // A process is ended as planned only once it has no work, and any other end is logged.
        // A call in flight hides whatever else is pending.
        if (work.is_pending() || facts.calls > 0)
            && facts.is_running
            && (!host.runner.is_killed() || host.hearing.is_lost())
        {
            self.report_cut_work(work, facts.calls);
        }
    }

    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        Target::version_of(catalog, self.key()) != Some(self.host().version.id)
    }

    /// Resolves once a move or a deploy can wait no longer for the object.
    async fn needed(&self, manner: Manner) {
        let mut catalogs = self.node.member.watch_catalog();
        let wanted_back = async {
            tokio::select! {
                () = self.object.wanted_back() => {}
                () = self.grant.until(|state| state.stake.is_some()) => {}
            }
            if self.object.is_only_copy() {
                sleep(ONLY_COPY_PATIENCE).await;
            }
        };
        let is_unwanted = async {
            tokio::select! {
                () = self.host().runner.retired() => {}
                _ = catalogs.wait_for(|catalog| self.is_outdated(catalog)).map(drop) => {}
            }
            if manner != Manner::Forced {
                let must_stop = catalogs.wait_for(|_| !self.may_finish_work()).map(drop);
                _ = timeout(WORK_PATIENCE, must_stop).await;
            }
        };
        let has_straggled = async {
            self.object.left_behind().await;
            if manner != Manner::Forced {
                sleep(self.time_to_straggle().min(WORK_PATIENCE)).await;
            }
        };
        tokio::select! {
            () = wanted_back => {}
            () = has_straggled => {}
            () = is_unwanted => {}
        }
    }

    /// An instance is taken to have work until a look shows that it has none. A call in flight stands for what it hides.
    fn possible_work(&self, progress: &Progress) -> Work {
        let is_fresh = progress.looked_at.load(Relaxed) == self.grant.state.lock().turnover;
        if !self.host().intake().is_running(self.key()) {
            return Work::None;
        }
        let found = progress.work.lock().filter(|work| is_fresh || work.is_pending());
        found.unwrap_or_else(|| if self.grant.calls() == 0 { Work::Background } else { Work::None })
    }

    fn facts(&self, needed_at: Option<Instant>, progress: &Progress) -> Facts {
        let (host, key) = (self.host(), self.key());
        let (turnover, has_open_calls, hold, takes_guests) = {
            let state = self.grant.state.lock();
            let hold = state.stake.as_ref().map(|stake| (stake.since, stake.hold.is_closed()));
            (state.turnover, state.open_calls.any(), hold, state.is_making_way)
        };
        // It is read first, since the ring has had its last drain by then.
        let has_ended = host.has_ended();
        let is_open = host.drained().is_ok();
        let (is_running, is_whole) = {
            let intake = host.intake();
            (intake.is_running(key) || !is_open && !has_ended, intake.is_whole(key))
        };
        let (answers, files) = (host.orders.answers(), self.object.files());
        let signs = host.started().map(|process| process.cpu_time()).map(|cpu| Signs {
            cpu,
            answers: answers.all,
            checks: answers.checks,
            guests: host.crowd.guests() as u32,
        });
        let work = if self.may_finish_work() { self.possible_work(progress) } else { Work::None };
        Facts {
            needed_since: needed_at.map(|now| hold.map_or(now, |(since, _)| since)),
            has_promised_calls: self.has_promised_calls() && self.may_finish_work(),
            has_open_calls,
            calling_since: self.agent.get().and_then(|agent| agent.calling_since()),
            turnover,
            // One that can take no more calls where it is can be opened again for them.
            must_stay: hold.is_some_and(|(_, is_closed)| !is_closed)
                && !host.runner.is_retired()
                && self.grant.is_ajar(),
            calls: self.grant.calls(),
            has_sockets: self.grant.sockets() > 0,
            has_guests: self.guests.are_moving(),
            has_closed_guests: self.guests.closed_one_at().is_some(),
            // A move for its neighbours' sake can wait until the instance has gone, which alone shows that unseen work is over.
            has_other_work: self.has_other_work(takes_guests)
                || work == Work::Unseen && is_running && (takes_guests || self.is_heavy()),
            work,
            is_running,
            is_whole,
            has_facets: self.grant.has_facets(),
            is_worth_keeping: (self.size() >= Size::WorthKeeping || self.object.is_only_copy())
                && !files.is_empty(),
            has_ended,
            signs: signs.filter(|_| !progress.is_order_waiting.load(Relaxed)),
        }
    }

    async fn look_again(&self, progress: &Progress) {
        // It may be overtaken, and an earlier finding of no work would then be stale.
        progress.work.lock().take_if(|work| !work.is_pending());
        progress.looked_at.store(self.grant.state.lock().turnover, Relaxed);
        let work = self.look().await;
        *progress.work.lock() = work;
    }

    async fn perform(&self, task: Task, progress: &Progress) -> bool {
        let (host, key) = (self.host(), *self.key());
        let order = async |order| {
            progress.is_order_waiting.store(true, Relaxed);
            self.order_instance(order, || progress.is_order_waiting.store(false, Relaxed)).await;
        };
        match task {
            // It has been granted nothing, and may stand behind hundreds of other starts.
            Task::Revoke if host.started().is_none() => true,
            Task::Revoke => {
                // From here on, an instance may be one that the hand-over's own orders have woken.
                let work = self.possible_work(progress);
                progress.looked_at.store(self.grant.state.lock().turnover, Relaxed);
                *progress.work.lock() = Some(work);
                // Work that is cut may have owed a socket a frame, and a call in flight hides work.
                let has_finished = !(work.is_pending() || self.cut.is_cancelled() || self.grant.calls() > 0);
                if self.guests.stop(has_finished && self.may_finish_work()) {
                    drop(host.orders.change_grant(Order::KeepSockets(key)));
                }
                let is_idle = self.grant.state.lock().is_idle_for(IDLE_CHECK);
                is_idle && self.post(&Order::Revoke(key))
                    || host.orders.change_grant(Order::Revoke(key)).await
            }
            Task::ListGuests => {
                order(Order::Freeze(key)).await;
                self.list_guests(Occasion::Leaving).await;
                host.hearing.note_letting_go();
                true
            }
            Task::DropLaggards => self.drop_laggards(self.possible_work(progress) == Work::Background).await,
            Task::Probe => probe(&self.seat.host).await,
            Task::Look => {
                self.look_again(progress).await;
                true
            }
            Task::Abort => {
                progress.is_order_waiting.store(true, Relaxed);
                self.spare_abort().await;
                order(Order::Abort(key)).await;
                true
            }
            Task::LetGo { keep_files } => {
                host.hearing.note_letting_go();
                self.guests.part();
                if let Err(breach) = host.intake().let_go(&key) {
                    host.breach(&breach);
                }
                let folder = host.folder.of(key.namespace);
                // No process gets files that are in doubt, but a rescue checks every page of them.
                let shelf = if keep_files || self.object.is_only_copy() && self.object.size() > 0 {
                    Shelf::take(&self.object, folder, &self.node.hosts.dir).await
                } else if host.has_ended() {
                    // The folder of a process that has ended is removed whole.
                    Ok(None)
                } else {
                    remove_files(&self.object, folder).await.map(|()| None)
                };
                let shelf =
                    shelf.inspect_err(|error| host.fail(&format!("removing an object's file: {error}")));
                let mut kept = progress.shelf.lock();
                *kept = shelf.ok().flatten();
                kept.is_some()
            }
            Task::Save => {
                self.files_to_keep.lock().take();
                // This fails only if the node is deposed, or a straggler dropped. Storage then discards what wasn't saved.
                let gate = self.object.gate();
                let is_saved = gate.pass().await.is_ok();
                if is_saved {
                    host.saved.leave(&gate);
                }
                host.unsettled_objects.fetch_sub(is_saved.into(), SeqCst);
                self.guests.see_off().await;
                is_saved
            }
        }
    }

    /// The ring is the proof of an abort, so the answer doesn't matter.
    pub async fn order_instance(&self, order: Order, on_sending: impl FnOnce()) {
        if let Ok(process) = self.host().process().await {
            let _turn = self.host().orders.aborts.acquire().await;
            on_sending();
            _ = process.order(&[order]).await;
        }
    }
}
