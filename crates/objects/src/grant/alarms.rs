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

use super::{Grant, Placement};
use crate::{
    handover::{CALL_GRACE, WORK_LIMIT},
    timers::now_ms,
};

/// A shorter alarm is left to the hold.
const LONG: Duration = Duration::from_millis(1500);
/// The second is for alarms that began during the first, as in the new process of a deploy.
const ROUNDS: usize = 2;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A process that is slower than this to answer is left to the hand-over.
const ANSWER: Duration = Duration::from_secs(1);
/// It lapses unless it is renewed, since the hold may not come.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
enum Ringing {
    No,
    Due,
    For(Duration),
}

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

impl Grant {
    /// Each object keeps a copy of `unfinished` until its own alarm has ended. Says whether it had one to wait for.
    async fn finish_alarm(&self, unfinished: Arc<()>, until: Instant) -> bool {
        let Some(at) = self.state.lock().placement.clone() else { return false };
        let first = self.ringing(&at).await.unwrap_or(Ringing::No);
        let (all, has_rung) = (Arc::downgrade(&unfinished), !matches!(first, Ringing::No));
        let mut own = self.turns_out_long(&at, first).await.then_some(unfinished);
        if own.is_none() && !self.state.lock().are_alarms_paused {
            return has_rung;
        }
        while all.strong_count() > 0 && Instant::now() < until {
            self.pause_alarms(&at);
            sleep(LOOK_EVERY).await;
            let has_ended = |it| !matches!(it, Ringing::For(age) if age >= LONG);
            if own.is_some() && self.ringing(&at).await.is_some_and(has_ended) {
                own = None;
            }
        }
        if own.is_some() {
            drop(at.host().orders.change_grant(Order::DemoteAlarm(self.key)));
        }
        has_rung
    }

    /// Watches one alarm, until it has ended or has run for long.
    async fn turns_out_long(&self, at: &Placement, mut ringing: Ringing) -> bool {
        let (began, mut oldest) = (Instant::now(), Duration::ZERO);
        loop {
            match ringing {
                Ringing::For(age) if age >= LONG => return true,
                Ringing::For(age) if age >= oldest && began.elapsed() < 2 * LONG => oldest = age,
                Ringing::Due if oldest.is_zero() && began.elapsed() < CALL_GRACE => {}
                _ => return false,
            }
            sleep(LOOK_EVERY).await;
            ringing = self.ringing(at).await.unwrap_or(Ringing::No);
        }
    }

    fn pause_alarms(&self, at: &Placement) {
        let mut state = self.state.lock();
        // Otherwise a deploy's hand-over sees to it.
        if state.is_served_at(at) {
            // A call may be waiting for the next one, as when an alarm writes a batch.
            state.are_alarms_paused = state.in_flight + state.promised_calls == 0;
            let time = if state.are_alarms_paused { PAUSE } else { Duration::ZERO };
            drop(at.host().orders.change_grant(Order::PauseAlarms(self.key, time)));
        }
    }

    /// Gives nothing if it can't tell.
    async fn ringing(&self, at: &Placement) -> Option<Ringing> {
        // One that is running stays set until it ends, or sets its next.
        let Some(alarm_ms) = at.host().intake().alarm(&self.key) else { return Some(Ringing::No) };
        let asked = at.host().orders.ask(Order::TimeAlarm(self.key));
        let age_ms = timeout(ANSWER, asked).await.ok()?.err().and_then(|text| text.parse().ok());
        Some(match age_ms {
            Some(ms) => Ringing::For(Duration::from_millis(ms)),
            None if alarm_ms > now_ms() || self.state.lock().are_alarms_paused => Ringing::No,
            None => Ringing::Due,
        })
    }
}
