//! Reservations made ahead of need, which spare a busy uploader one of its three trips to the store.
//!
//! A spare is an ordinary saved reservation for one file. If it is never used, it lapses and is
//! swept like any other. So spares are made only for a partition that has just had an upload.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use leasehold_model::{Lru, ObjectKey, Tick};
use leasehold_native::Place;
use parking_lot::Mutex;

use super::{Files, Table, Tables, chunk::CHUNK_BYTES, ledger::KEEP_MS};

/// Leaves an upload ample time to renew its reservation.
const SHELF_LIFE: Duration = Duration::from_millis(KEEP_MS / 3);
const MOST_OF_A_PARTITION: usize = 32;
const BUDGET_BYTES: usize = 4 << 20;

pub(super) struct Spares(Lru<ObjectKey, Arc<Mutex<Reservations>>>);

impl Default for Spares {
    fn default() -> Self {
        Self(Lru::new(BUDGET_BYTES))
    }
}

#[derive(Default)]
struct Reservations {
    last_taken: Option<Tick>,
    /// Each with when it was asked for.
    ready: VecDeque<(Tick, Files)>,
}

impl Reservations {
    /// A spare if there is one, and whether to make another.
    fn take(&mut self, now: Tick) -> (Option<Files>, bool) {
        self.ready.retain(|(asked, _)| now - *asked < SHELF_LIFE);
        let is_busy = self.last_taken.replace(now).is_some_and(|last| now - last < SHELF_LIFE / 2);
        let spare = self.ready.pop_front().map(|(_, files)| files);
        (spare, is_busy && self.ready.len() < MOST_OF_A_PARTITION)
    }
}

impl Tables {
    /// A saved reservation for `size` bytes, if one is at hand.
    pub(super) fn take_spare(&self, table: &Table, place: Place, size: u64) -> Option<Files> {
        if size > CHUNK_BYTES {
            return None;
        }
        let weight = MOST_OF_A_PARTITION * size_of::<(Tick, Files)>();
        let reservations = self.spares.0.get_or_insert(&place.key, Arc::default, weight);
        let (env, table) = (&self.node.env, *table);
        let now = env.now();
        let (spare, wants_more) = reservations.lock().take(now);
        if wants_more {
            let tables = self.clone();
            env.spawn(async move {
                let reserved = tables.reserve_now(&table, place, CHUNK_BYTES).await;
                reservations.lock().ready.extend(reserved.map(|files| (now, files)));
            });
        }
        spare
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::Env;

    use super::*;
    use crate::table::chunk::BodyId;

    #[test]
    fn only_a_busy_partition_has_spares_and_none_is_used_twice_or_late() {
        let at = |seconds| Tick(Duration::from_secs(seconds));
        let [first, second] =
            [(); 2].map(|()| Files { id: BodyId::random(&Env::system()), size: 1, bucket: None });
        let mut reservations = Reservations::default();
        assert_eq!(
            [0, 10, 11].map(|time| reservations.take(at(time))),
            [(None, false), (None, false), (None, true)]
        );
        reservations.ready.extend([(at(11), first), (at(11), second)]);
        assert_eq!([12, 31].map(|time| reservations.take(at(time))), [(Some(first), true), (None, false)]);
    }
}
