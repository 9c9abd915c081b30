//! The index of saved alarms. An alarm stays in it until a saved commit changes it, so an object
//! that fails to wake is offered again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_model::{Env, Kind, ObjectKey, ShardId, Tick};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::format::{Commit, Place, Record};

/// Each pause is an eighth longer than the last, so an alarm outwaits a fault by about an eighth of its length.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(60);
/// The wall clock may jump, so it is read at least this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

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
        let pause = alarm.retry.map_or(FIRST_RETRY, |(_, pause)| (pause * 9 / 8).min(LONGEST_RETRY));
        alarm.retry = Some((now + pause, pause));
        self.offered.insert((now + pause, place));
        Ok(DueAlarm { shard: place.0, key: place.1, at_ms: alarm.at_ms })
    }
}

/// By the kind's number.
pub struct Alarms(Vec<(Mutex<Index>, Notify)>);

impl Default for Alarms {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| Default::default()).collect())
    }
}

impl Alarms {
    pub fn set(&self, place: Place, at_ms: Option<u64>) {
        let (index, sooner) = &self.0[usize::from(place.1.kind.number())];
        if index.lock().set(place, at_ms) {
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

    pub fn remove(&self, unwanted: impl Fn(&Place) -> bool) {
        for (index, _) in &self.0 {
            let mut index = index.lock();
            for place in Vec::from_iter(index.alarms.keys().copied().filter(&unwanted)) {
                index.set(place, None);
            }
        }
    }

    pub async fn next_due(&self, env: &Env, kind: Kind) -> DueAlarm {
        let (index, sooner) = &self.0[usize::from(kind.number())];
        loop {
            let due = index.lock().take_due(env.wall_ms(), env.now());
            match due {
                Ok(alarm) => return alarm,
                Err(pause) => drop(env.timeout(pause, sooner.notified()).await),
            }
        }
    }
}
