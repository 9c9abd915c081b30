//! Asks a process about an object's pending [`Work`], and waits for that while the object serves.
//!
//! Nothing is asked until someone wants the object gone, or it has run for long with no call. So a call pays nothing.
//! `glue/calls/work.js` is the other end.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use leasehold_bucket::Backoff;
use leasehold_capture::FileId;
use leasehold_runtime::{Look, Order};
use metrics::counter;
use tokio::time::{sleep, sleep_until};

use super::{
    Grant,
    life::{IDLE_CHECK, Stay},
};
use crate::{
    handover::{WORK_PATIENCE, Work},
    host::Host,
    target::Target,
    timers::now_ms,
};

const LOOKS: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(500));
/// workerd ends an object that has had no request for 70 s, whatever it is doing.
const RENEW_AFTER: Duration = Duration::from_secs(36);
/// The longest that Cloudflare lets an object run with no request, if its work gives it no claim to stay.
const UNKEPT_FOR: Duration = Duration::from_secs(140);
/// Cloudflare keeps it this long for one operation. Here it stays longer, unless the node is crowded.
const KEPT_FOR: Duration = Duration::from_secs(15 * 60);

/// What [`Stay::keep_alive`] remembers. While memory is short, a hand-over may break it off every second, and be called off.
pub struct Renewals {
    checked: Instant,
    renewed: Instant,
    /// The object's alarm, and when that last changed or was due.
    alarm: (Option<u64>, Instant),
}

impl Renewals {
    pub fn begin(stay: &Stay) -> Self {
        let now = Instant::now();
        Self { checked: now, renewed: now, alarm: (stay.object.alarm(), now) }
    }
}

impl Grant {
    pub(super) async fn work(&self, host: &Host, ago: Duration) -> Work {
        self.look(host, ago).await.unwrap_or_default()
    }

    /// What was promised in the last `ago` counts as mere background. Gives nothing if it can't tell: a call in flight
    /// hides all that is not promised, and may leave more behind.
    async fn look(&self, host: &Host, ago: Duration) -> Option<Work> {
        let had_calls = self.calls() > 0;
        if !host.drained().ok()?.is_running(&self.key) {
            return (!had_calls).then_some(Work::None);
        }
        let look = self.question(ago);
        let found = tokio::select! {
            found = host.orders.ask(Order::Look(look)) => found,
            () = host.ended() => return None,
        };
        let found = found.err();
        if let Some(found @ ("promised" | "background" | "hook")) = found.as_deref() {
            let mut state = self.state.lock();
            state.worked = Instant::now();
            state.has_begun_hook |= found == "hook";
        }
        match found.as_deref() {
            Some("promised" | "hook") => Some(Work::Promised),
            Some("unseen") => Some(Work::Unseen),
            _ if had_calls || self.calls() > 0 => None,
            Some("background") => Some(Work::Background),
            Some(_) => None,
            None => Some(Work::None),
        }
    }

    fn should_be_asleep(&self) -> bool {
        let state = self.state.lock();
        state.is_idle_for(IDLE_CHECK) && state.worked.elapsed() >= IDLE_CHECK
    }

    fn question(&self, ago: Duration) -> Look {
        let (has_facets, state) = (self.has_facets(), self.state.lock());
        Look { key: self.key, has_facets, is_retired: state.is_departing(), turnover: state.turnover, ago }
    }

    pub(super) fn has_facets(&self) -> bool {
        let files = self.counted_files().map(|(_, object)| object.files()).unwrap_or_default();
        files.iter().any(|suffix| *suffix == FileId::FACET_INDEX.suffix())
    }

    /// Waits for the work that it has now, while it serves.
    pub async fn until_work_is_done(&self) {
        let Some(at) = self.state.lock().placement.clone() else { return };
        let (began, turnover) = (Instant::now(), self.state.lock().turnover);
        // A socket never ends, and an object whose callers keep bringing work always has something to do.
        let is_in_use = async || {
            let (visits, is_called) = {
                let state = self.state.lock();
                (state.visits, state.turnover != turnover)
            };
            visits > at.guests.closed()
                || is_called && self.work(at.host(), Duration::ZERO).await == Work::Promised
        };
        for looks in 0.. {
            // A socket's Close that is still being handled hides its object's timers.
            let hidden = if self.calls() > 0 { Work::Background } else { Work::None };
            match self.look(at.host(), began.elapsed()).await.unwrap_or(hidden) {
                Work::Promised => {}
                Work::Background if !is_in_use().await => {}
                _ => return,
            }
            sleep(LOOKS.pause_after(looks)).await;
        }
    }
}

impl Host {
    /// The objects that have an instance here, or are about to.
    pub fn running(&self) -> impl Iterator<Item = Arc<Grant>> + use<> {
        self.intake().resting(0).into_iter().filter_map(|(grant, _)| grant.upgrade())
    }

    /// A call in flight counts, since it may hide other work.
    pub async fn has_working_object(&self) -> bool {
        let looks = self.running().map(|grant| async move {
            grant.calls() > 0 || grant.work(self, Duration::ZERO).await.is_pending()
        });
        join_all(looks).await.contains(&true)
    }

    /// An object that has been closed can get work only from its alarm.
    pub async fn has_ringing_object(&self) -> bool {
        let due = self
            .running()
            .filter(|grant| self.intake().alarm(&grant.key).is_some_and(|at_ms| at_ms <= now_ms()));
        let looks = due.map(|grant| async move { grant.work(self, Duration::ZERO).await == Work::Promised });
        join_all(looks).await.contains(&true)
    }
}

impl Stay<'_> {
    pub async fn work(&self) -> Work {
        self.look().await.unwrap_or_default()
    }

    /// Gives nothing if it can't tell.
    pub async fn look(&self) -> Option<Work> {
        let work = self.grant.look(self.host(), Duration::ZERO).await.map(|work| match work {
            // workerd would have dropped an instance that had nothing to do.
            Work::Unseen if self.grant.should_be_asleep() && self.object.alarm().is_none() => {
                Work::Background
            }
            work => work,
        });
        self.grant.state.lock().found_working = work.is_some_and(Work::is_pending).then(Instant::now);
        work
    }

    /// False if its tenant is suspended or its class deleted. Its work is then to stop.
    pub fn may_finish_work(&self) -> bool {
        Target::of(&self.node.member.catalog(), self.key().namespace).is_ok()
    }

    /// Keeps workerd from ending an object that works on with no call. Resolves when it may stay no longer.
    pub async fn keep_alive(&self, Renewals { checked, renewed, alarm }: &mut Renewals) {
        let (host, key) = (self.host(), *self.key());
        loop {
            sleep_until((*checked + IDLE_CHECK).into()).await;
            *checked = Instant::now();
            if self.due_alarm().is_some() || alarm.0 != self.object.alarm() {
                *alarm = (self.object.alarm(), Instant::now());
            }
            let Some(called) = self.grant.idle_since() else { continue };
            if called.max(*renewed).elapsed() < RENEW_AFTER || Box::pin(self.work()).await == Work::None {
                continue;
            }
            let look = self.grant.question(Duration::ZERO);
            let unused = called.max(alarm.1).elapsed();
            let has_written = host.intake().worked(&key).is_some_and(|at| at.elapsed() < KEPT_FOR);
            if unused >= KEPT_FOR && !has_written && self.node.is_crowded()
                || unused >= WORK_PATIENCE && self.node.hosts.runtimes.is_exhausted_for(host.version.tenant)
                || unused >= UNKEPT_FOR && !host.orders.change_grant(Order::MayStay(look)).await
            {
                return;
            }
            Box::pin(self.order_instance(Order::Wake(key), || ())).await;
            *renewed = Instant::now();
        }
    }

    pub fn report_cut_work(&self, work: Work, calls: u32) {
        counter!("leasehold_object_work_cut_total").increment(1);
        let cause = if self.grant.held_by().is_some() || self.object.is_straggler() {
            "it is moving to another node"
        } else if !self.may_finish_work() {
            "its tenant is suspended or its class is deleted"
        } else if self.is_outdated(&self.node.member.catalog()) {
            "its code was updated"
        } else if self.host().runner.is_retired() {
            "its process is being replaced"
        } else {
            "it has had no call for long, or its memory is needed"
        };
        let (function, object) = (&self.host().version.function_name, self.key());
        tracing::warn!(function, %object, ?work, calls, cause, "resetting an object that has unfinished work");
    }
}
