//! Bounds the calls that stay open in one process, such as long polls and event streams.
//!
//! They take no turn and no credit, so only their memory calls for a bound. It must never refuse the call that would
//! release them, and that can be told from them only by its [`Kind`]. So a kind may have three times what is still free.
//!
//! The call that releases them is answered last of all. So on the node a crowd's answers go a few at a time, and it passes them.
//! journal/waiting-costs-no-place.md has the reasons.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use leasehold_model::room_in_share;
use leasehold_turns::Kind;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// One kind may have 30,000 of them. That many small ones fit in its JavaScript heap.
const MOST: u64 = 40_000;
/// The first so many calls are not told apart, so that a calm process's take no lock.
const FEW: usize = 256;
/// More of one kind than a process that is merely busy has open.
const CROWD: u64 = 1024;
/// How many of a crowd's calls may stand in the node's queue of tasks.
const AT_A_TIME: usize = 64;

pub struct Waiting {
    few: AtomicUsize,
    many: Mutex<Many>,
    turns: Semaphore,
}

impl Default for Waiting {
    fn default() -> Self {
        Self { few: 0.into(), many: Mutex::default(), turns: Semaphore::new(AT_A_TIME) }
    }
}

#[derive(Default)]
struct Many {
    all: u64,
    by_kind: HashMap<Kind, u64>,
}

/// Keep it until the call has ended.
pub struct Waiter {
    among: Arc<Waiting>,
    /// Absent for one of the few.
    kind: Option<Kind>,
    is_in_crowd: bool,
}

impl Waiting {
    /// `None` if the call must not start.
    pub fn admit(self: &Arc<Self>, kind: Kind) -> Option<Waiter> {
        if self.few.try_update(Relaxed, Relaxed, |few| (few < FEW).then_some(few + 1)).is_ok() {
            return Some(Waiter { among: self.clone(), kind: None, is_in_crowd: false });
        }
        let Many { all, by_kind } = &mut *self.many.lock();
        let held = by_kind.get(&kind).copied().unwrap_or(0);
        (room_in_share(held, MOST - *all) > 0).then(|| {
            *all += 1;
            by_kind.insert(kind, held + 1);
            Waiter { among: self.clone(), kind: Some(kind), is_in_crowd: held >= CROWD }
        })
    }

    /// Runs the relay of a call in a crowd. Whenever that is woken, it waits for a turn.
    pub async fn behind_others<T>(&self, mut relay: impl Future<Output = T> + Unpin) -> T {
        loop {
            if let Poll::Ready(ended) = futures::poll!(&mut relay) {
                return ended;
            }
            futures::pending!();
            let _turn = self.turns.acquire().await;
            tokio::task::yield_now().await;
        }
    }
}

impl Waiter {
    pub fn is_one_of_many(&self) -> bool {
        self.kind.is_some()
    }

    pub fn crowd(&self) -> Option<Arc<Waiting>> {
        self.is_in_crowd.then(|| self.among.clone())
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let Self { among: waiting, kind: Some(kind), .. } = self else {
            self.among.few.fetch_sub(1, Relaxed);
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
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn the_answer_that_comes_last_passes_nearly_all_of_a_crowds() {
        let (waiting, answers) = (Arc::<Waiting>::default(), Arc::<Mutex<Vec<_>>>::default());
        let (mut senders, mut calls) = (Vec::new(), Vec::new());
        for method in std::iter::repeat_n("poll", 10_000).chain(["release"]) {
            let (waiter, answers) = (waiting.admit(Kind::of_method(method)).unwrap(), answers.clone());
            let ((answer, answered), (start, started)) = (oneshot::channel(), oneshot::channel());
            calls.push(tokio::spawn(async move {
                start.send(()).unwrap();
                match waiter.crowd() {
                    Some(crowd) => crowd.behind_others(answered).await.unwrap(),
                    None => answered.await.unwrap(),
                }
                answers.lock().push(method);
            }));
            started.await.unwrap();
            senders.push(answer);
        }
        senders.into_iter().for_each(|answer| answer.send(()).unwrap());
        futures::future::try_join_all(calls).await.unwrap();
        let ahead = answers.lock().iter().position(|method| *method == "release").unwrap();
        assert!(ahead < 2500, "{ahead}");
    }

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
