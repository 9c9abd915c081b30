//! Lets a long alarm finish before a move holds any call.
//!
//! A hold is for work that callers would keep bringing, and it stalls all who move together. No caller brings an alarm. So its
//! object is told to start no other, and it gets its time while they all serve. Otherwise one that sets its next at once would
//! stall its whole group for [`WORK_LIMIT`] in every move.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use leasehold_runtime::Order;
use tokio::time::{sleep, timeout};

use super::{Grant, Placement, State};
use crate::{
    handover::{CALL_GRACE, WORK_LIMIT},
    host::Host,
    timers::now_ms,
};

/// The second is for alarms that began during the first, as in the new process of a deploy.
const ROUNDS: usize = 2;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A process that is slower than this to answer is left to the hand-over.
const ANSWER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ringing {
    No,
    /// It is due, or has run for less than [`CALL_GRACE`].
    Briefly,
    Long,
}

/// A hand-over must follow at once, since only that lets these objects' alarms run again.
pub async fn finish_alarms(grants: impl Fn() -> Vec<Arc<Grant>>) {
    for _ in 0..ROUNDS {
        let (grants, unfinished, until) = (grants(), Arc::new(()), Instant::now() + CALL_GRACE + WORK_LIMIT);
        let waits = Vec::from_iter(grants.iter().map(|grant| grant.finish_alarm(unfinished.clone(), until)));
        drop(unfinished);
        if !join_all(waits).await.contains(&true) {
            return;
        }
    }
}

impl State {
    pub(super) fn stop_alarms(&mut self, grant: &Grant, host: &Host, stops: bool) {
        if std::mem::replace(&mut self.are_alarms_stopped, stops) != stops {
            let order = if stops { Order::StopAlarms } else { Order::ResumeAlarms };
            drop(host.orders.change_grant(order(grant.key)));
        }
    }
}

impl Grant {
    /// Each object keeps a copy of `unfinished` until its own alarm has ended. Says whether it had one to wait for.
    async fn finish_alarm(&self, unfinished: Arc<()>, until: Instant) -> bool {
        let Some(at) = self.state.lock().placement.clone() else { return false };
        let mut ringing = self.ringing(&at).await;
        let has_rung = ringing.is_some_and(|it| it != Ringing::No);
        if ringing == Some(Ringing::Briefly) {
            sleep(CALL_GRACE).await;
            ringing = self.ringing(&at).await;
        }
        let all = Arc::downgrade(&unfinished);
        let mut own = Some(unfinished).filter(|_| ringing == Some(Ringing::Long));
        if own.is_none() && !self.state.lock().are_alarms_stopped {
            return has_rung;
        }
        while all.strong_count() > 0 && Instant::now() < until {
            self.stop_alarms_unless_called(&at);
            sleep(LOOK_EVERY).await;
            if own.is_some() && self.ringing(&at).await.is_some_and(|it| it != Ringing::Long) {
                own = None;
            }
        }
        if own.is_some() {
            drop(at.host().orders.change_grant(Order::DemoteAlarm(self.key)));
        }
        has_rung
    }

    /// A call may be waiting for the next one, as when an alarm writes a batch.
    fn stop_alarms_unless_called(&self, at: &Placement) {
        let mut state = self.state.lock();
        // Otherwise a deploy's hand-over sees to it.
        if state.is_served_at(at) {
            let is_called = state.in_flight + state.promised_calls > 0;
            state.stop_alarms(self, at.host(), !is_called);
        }
    }

    /// Gives nothing if it can't tell.
    async fn ringing(&self, at: &Placement) -> Option<Ringing> {
        // One that is running stays set until it ends, or sets its next.
        let Some(alarm_ms) = at.host().intake().alarm(&self.key) else { return Some(Ringing::No) };
        let asked = at.host().orders.ask(Order::TimeAlarm(self.key));
        let age_ms = timeout(ANSWER, asked).await.ok()?.err().and_then(|text| text.parse().ok());
        Some(match age_ms.map(Duration::from_millis) {
            Some(age) if age >= CALL_GRACE => Ringing::Long,
            None if alarm_ms > now_ms() || self.state.lock().are_alarms_stopped => Ringing::No,
            _ => Ringing::Briefly,
        })
    }
}
