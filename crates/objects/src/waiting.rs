//! Bounds the calls that stay open in one process, such as long polls and event streams.
//!
//! They take no turn and no credit, so only their memory calls for a bound. It must never refuse the call that would
//! release them, and that can be told from them only by its [`Kind`]. So a kind may have three times what is still free.
//! journal/waiting-costs-no-place.md has the reasons.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use leasehold_model::room_in_share;
use leasehold_turns::Kind;
use parking_lot::Mutex;

/// One kind may have 30,000 of them. That many small ones fit in its JavaScript heap.
const MOST: u64 = 40_000;
/// The first so many calls are not told apart, so that a calm process's take no lock.
const FEW: usize = 256;

#[derive(Default)]
pub struct Waiting {
    few: AtomicUsize,
    many: Mutex<Many>,
}

#[derive(Default)]
struct Many {
    all: u64,
    by_kind: HashMap<Kind, u64>,
}

/// Keep it until the call has ended.
pub struct Waiter(Arc<Waiting>, Option<Kind>);

impl Waiting {
    /// `None` if the call must not start.
    pub fn admit(self: &Arc<Self>, kind: Kind) -> Option<Waiter> {
        if self.few.try_update(Relaxed, Relaxed, |few| (few < FEW).then_some(few + 1)).is_ok() {
            return Some(Waiter(self.clone(), None));
        }
        let Many { all, by_kind } = &mut *self.many.lock();
        let held = by_kind.get(&kind).copied().unwrap_or(0);
        (room_in_share(held, MOST - *all) > 0).then(|| {
            *all += 1;
            by_kind.insert(kind, held + 1);
            Waiter(self.clone(), Some(kind))
        })
    }
}

impl Waiter {
    pub fn is_one_of_many(&self) -> bool {
        self.1.is_some()
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let Self(waiting, Some(kind)) = self else {
            self.0.few.fetch_sub(1, Relaxed);
            return;
        };
        let Many { all, by_kind } = &mut *waiting.many.lock();
        *all -= 1;
        let others = by_kind.remove(kind).filter(|held| *held > 1);
        by_kind.extend(others.map(|held| (*kind, held - 1)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_that_has_all_it_may_leaves_room_for_the_next() {
        let waiting = Arc::<Waiting>::default();
        let take_all = |name| Vec::from_iter(std::iter::from_fn(|| waiting.admit(Kind::of_method(name))));
        let held = ["poll", "stream", "watch"].map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [FEW + 30_000, 7_500, 1_875]);
        assert!(waiting.admit(Kind::of_method("release")).is_some());
        drop(held);
        assert!(waiting.many.lock().by_kind.is_empty());
        assert_eq!(take_all("stream").len(), FEW + 30_000);
    }
}
