//! Remembers which objects are to be kept from the rest of their function's, from one grant to the next.
//!
//! | An object that | Is next opened |
//! | --- | --- |
//! | Keeps its process's thread for long, turn after turn, or has a crowd of sockets | As a *heavy* one, in a process of its own |
//! | Was in use when a shared process ran out of memory | In one of four processes for that one's objects. The node can't see whose the memory was |
//!
//! journal/placing-by-use.md has the reasons.

use std::{collections::HashMap, time::Duration};

use leasehold_model::ObjectKey;
use leasehold_runtime::Purpose;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::suspects::{Fault, REMEMBERED};

/// One or two may be a migration or a first load, or a pause of the garbage collector that was not its fault.
const LONG_TURNS: u32 = 3;
/// Turns that come less often than one part in so many of the time don't show in a neighbour's slowest 1%.
const TIME_A_TURN: u32 = 100;

#[derive(Default)]
pub struct Apart(Mutex<HashMap<ObjectKey, Record>>);

struct Record {
    purpose: Option<Purpose>,
    long_turns: u32,
    until: Instant,
}

impl Apart {
    pub fn purpose(&self, key: &ObjectKey) -> Option<Purpose> {
        self.0.lock().get(key)?.purpose
    }

    pub fn is_heavy(&self, key: &ObjectKey) -> bool {
        self.purpose(key) == Some(Purpose::Heavy)
    }

    /// Says whether that is news.
    pub fn add_heavy(&self, key: ObjectKey) -> bool {
        self.assign(key, Purpose::Heavy) != Some(Purpose::Heavy)
    }

    pub fn add_long_turn(&self, key: ObjectKey, turn: Duration) {
        let (now, mut records) = (Instant::now(), self.0.lock());
        let record = records.entry(key).or_insert(Record { purpose: None, long_turns: 0, until: now });
        record.long_turns = if now < record.until { record.long_turns + 1 } else { 1 };
        record.until = record.until.max(now + REMEMBERED.min(turn * TIME_A_TURN));
        if record.long_turns >= LONG_TURNS || record.purpose == Some(Purpose::Heavy) {
            (record.purpose, record.until) = (Some(Purpose::Heavy), now + REMEMBERED);
        }
    }

    pub fn add_out_of_memory(&self, key: ObjectKey, fault: &Fault) {
        if !self.is_heavy(&key) {
            self.assign(key, Purpose::Suspects(fault.next_share_for_memory()));
        }
    }

    /// Gives the earlier one.
    fn assign(&self, key: ObjectKey, purpose: Purpose) -> Option<Purpose> {
        let record = Record { purpose: Some(purpose), long_turns: 0, until: Instant::now() + REMEMBERED };
        self.0.lock().insert(key, record)?.purpose
    }

    pub fn forget_old(&self) {
        let now = Instant::now();
        self.0.lock().retain(|_, record| now < record.until);
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::{Kind, NamespaceId, ObjectId};

    use super::*;

    const KEY: ObjectKey =
        ObjectKey { kind: Kind::Durable, namespace: NamespaceId([1; 16]), id: ObjectId([2; 32]) };

    async fn turns_until_heavy(apart: &Apart, turn_ms: u64, every_seconds: u64) -> Option<u32> {
        for turns in 1..100 {
            apart.add_long_turn(KEY, Duration::from_millis(turn_ms));
            if apart.is_heavy(&KEY) {
                return Some(turns);
            }
            tokio::time::advance(Duration::from_secs(every_seconds)).await;
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_is_heavy_while_its_long_turns_take_a_hundredth_of_the_time() {
        assert_eq!(turns_until_heavy(&Apart::default(), 100, 11).await, None);
        assert_eq!(turns_until_heavy(&Apart::default(), 100, 9).await, Some(3));
        let apart = Apart::default();
        assert_eq!(turns_until_heavy(&apart, 2000, 180).await, Some(3));
        for is_heavy in [true, false] {
            tokio::time::advance(REMEMBERED * 2 / 3).await;
            apart.forget_old();
            assert_eq!(apart.is_heavy(&KEY), is_heavy);
        }
    }
}
