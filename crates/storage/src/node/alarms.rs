//! The index of saved alarms. An alarm stays in it until a saved commit changes it, so an object
//! that fails to wake is offered again.

mod stored;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use leasehold_model::{Env, Kind, ObjectKey, ShardId, Tick};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    format::{Commit, Place, Record},
    times::{FIRST_ALARM_RETRY, LONGEST_ALARM_RETRY, LONGEST_SLEEP},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DueAlarm {
    pub shard: ShardId,
    pub key: ObjectKey,
    pub at_ms: u64,
}

struct Alarm {
    at_ms: u64,
    /// When it is offered again, and the pause before that.
    retry: Option<(Tick, Duration)>,
}

/// The alarms of one kind of object.
#[derive(Default)]
struct Index {
    alarms: BTreeMap<Place, Alarm>,
    waiting: BTreeSet<(u64, Place)>,
    offered: BTreeSet<(Tick, Place)>,
}

impl Index {
    /// Returns whether the next alarm may now be sooner.
    fn set(&mut self, place: Place, at_ms: Option<u64>) -> bool {
        if self.alarms.get(&place).map(|alarm| alarm.at_ms) == at_ms {
            return false;
        }
        match self.alarms.remove(&place) {
            Some(Alarm { retry: Some((again, _)), .. }) => self.offered.remove(&(again, place)),
            Some(Alarm { at_ms, retry: None }) => self.waiting.remove(&(at_ms, place)),
            None => false,
        };
        let Some(at_ms) = at_ms else { return false };
        self.alarms.insert(place, Alarm { at_ms, retry: None });
        self.waiting.insert((at_ms, place));
        self.waiting.first() == Some(&(at_ms, place))
    }

    /// An alarm that is due, or how long until one may be.
    fn take_due(&mut self, wall_ms: u64, now: Tick) -> Result<DueAlarm, Duration> {
        let first = self.waiting.first().map(|(at, _)| Duration::from_millis(at.saturating_sub(wall_ms)));
        let again = self.offered.first().map(|(at, _)| *at - now);
        let place = match (first, again) {
            (Some(Duration::ZERO), _) => self.waiting.pop_first().map(|(_, place)| place),
            (_, Some(Duration::ZERO)) => self.offered.pop_first().map(|(_, place)| place),
            _ => None,
        };
        let place = place.ok_or(first.into_iter().chain(again).fold(LONGEST_SLEEP, Duration::min))?;
        let alarm = self.alarms.get_mut(&place).expect("the queues hold only indexed alarms");
        let pause =
            alarm.retry.map_or(FIRST_ALARM_RETRY, |(_, pause)| (pause * 9 / 8).min(LONGEST_ALARM_RETRY));
        alarm.retry = Some((now + pause, pause));
        self.offered.insert((now + pause, place));
        Ok(DueAlarm { shard: place.0, key: place.1, at_ms: alarm.at_ms })
    }
}

pub struct Alarms {
    /// By the kind's number.
    by_kind: Vec<(Mutex<Index>, Notify)>,
    /// The latest time that a consumer's clock has shown.
    latest_clock_ms: AtomicU64,
    /// No sheet has been asked for a later alarm.
    taken_through_ms: AtomicU64,
}

impl Default for Alarms {
    fn default() -> Self {
        let by_kind = (0..=u8::MAX).map(|_| Default::default()).collect();
        Self { by_kind, latest_clock_ms: 0.into(), taken_through_ms: 0.into() }
    }
}

impl Alarms {
    pub fn set(&self, place: Place, at_ms: Option<u64>) {
        let (index, sooner) = &self.by_kind[usize::from(place.1.kind.number())];
        if index.lock().set(place, at_ms) {
            sooner.notify_one();
        }
    }

    /// An alarm that has been offered is not kept waiting for its next retry.
    pub fn offer_again(&self, place: Place) {
        let (index, sooner) = &self.by_kind[usize::from(place.1.kind.number())];
        let mut index = index.lock();
        if let Some(&Alarm { at_ms, retry: Some(_) }) = index.alarms.get(&place) {
            index.set(place, None);
            index.set(place, Some(at_ms));
            sooner.notify_one();
        }
    }

    pub fn follow(&self, records: &[Record]) {
        for record in records {
            if let Record::Commit(Commit { place, step, .. }) = record
                && !step.unfinished
            {
                self.set(*place, step.after.alarm_ms);
            }
        }
    }

    pub fn places(&self) -> Vec<Place> {
        self.by_kind
            .iter()
            .flat_map(|(index, _)| Vec::from_iter(index.lock().alarms.keys().copied()))
            .collect()
    }

    pub fn remove(&self, unwanted: impl Fn(&Place) -> bool) {
        for (index, _) in &self.by_kind {
            let mut index = index.lock();
            for place in Vec::from_iter(index.alarms.keys().copied().filter(&unwanted)) {
                index.set(place, None);
            }
        }
    }

    pub async fn next_due(&self, env: &Env, kind: Kind) -> DueAlarm {
        let (index, sooner) = &self.by_kind[usize::from(kind.number())];
        loop {
            let wall_ms = env.wall_ms();
            self.latest_clock_ms.fetch_max(wall_ms, SeqCst);
            let due = index.lock().take_due(wall_ms, env.now());
            match due {
                Ok(alarm) => return alarm,
                Err(pause) => drop(env.timeout(pause, sooner.notified()).await),
            }
        }
    }
}
