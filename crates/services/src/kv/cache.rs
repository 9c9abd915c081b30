//! The read cache: at most [`FRESH`] behind while owners answer, and never further behind than
//! the reader allows.
//!
//! An answer's age counts from when it was *asked for*, so a slow answer is no fresher for
//! arriving late. A hot key is reloaded ahead of time, and costs its owner two reads a second from
//! each node whatever its traffic. A write on this node drops the key's slot; a load that began
//! before the write then fills a slot that no later reader can find.

use std::{hash::Hash, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use leasehold_model::{Env, Lru, Tick};
use leasehold_native::Failure;
use parking_lot::Mutex;

use crate::table::Entry;

const BUDGET_BYTES: usize = 128 << 20;
/// A key, and the slot's own structures.
const SLOT_BYTES: usize = 768;
const FRESH: Duration = Duration::from_secs(1);
const RELOAD_AFTER: Duration = Duration::from_millis(500);
/// How long a load may take before readers settle for an older answer.
const OWNER_PATIENCE: Duration = Duration::from_secs(1);

type Answer = Option<Arc<Entry>>;
type Load = Shared<BoxFuture<'static, Result<Answer, Failure>>>;

pub(crate) struct Found {
    pub entry: Answer,
    pub hit: bool,
}

#[derive(Default)]
struct Slot {
    known: Option<(Tick, Answer)>,
    loading: Option<(Tick, Load)>,
}

pub(crate) struct ReadCache<K> {
    env: Env,
    slots: Lru<K, Arc<Mutex<Slot>>>,
}

impl<K: Clone + Hash + Eq + Send + Sync + 'static> ReadCache<K> {
    pub fn new(env: Env) -> Self {
        Self { env, slots: Lru::new(BUDGET_BYTES) }
    }

    pub fn forget(&self, key: &K) {
        self.slots.remove(key);
    }

    /// An answer that has expired by `now_ms` says nothing, since the key may have been renewed.
    pub async fn get<F>(
        self: &Arc<Self>,
        key: K,
        stale: Duration,
        now_ms: u64,
        load: impl Fn() -> F,
    ) -> Result<Found, Failure>
    where
        F: Future<Output = Result<Option<Entry>, Failure>> + Send + 'static,
    {
        let called = self.env.now();
        let mut now = called;
        let holds =
            |answer: &Answer| answer.as_ref().and_then(|it| it.expires_ms).is_none_or(|at_ms| at_ms > now_ms);
        loop {
            let slot = self.slots.get_or_insert(&key, Arc::default, SLOT_BYTES);
            let (known, (asked, loading)) = {
                let mut state = slot.lock();
                let known = match state.known.clone().filter(|(_, answer)| holds(answer)) {
                    Some((at, entry)) if now - at < RELOAD_AFTER => return Ok(Found { entry, hit: true }),
                    known => known.filter(|(at, _)| now - *at + OWNER_PATIENCE < stale),
                };
                (
                    known,
                    state.loading.get_or_insert_with(|| (now, self.start(&key, &slot, now, load()))).clone(),
                )
            };
            let loaded = match known {
                Some((at, entry)) if now - at < FRESH => return Ok(Found { entry, hit: true }),
                Some((_, entry)) => match self.env.timeout(asked + OWNER_PATIENCE - now, loading).await {
                    Ok(Ok(loaded)) => loaded,
                    _ => return Ok(Found { entry, hit: true }),
                },
                None => loading.await?,
            };
            // A load that was already old when this read began may have missed a write.
            if asked >= called || (called - asked < FRESH && holds(&loaded)) {
                return Ok(Found { entry: loaded, hit: false });
            }
            now = self.env.now();
        }
    }

    fn start<F>(self: &Arc<Self>, key: &K, slot: &Arc<Mutex<Slot>>, asked: Tick, load: F) -> Load
    where
        F: Future<Output = Result<Option<Entry>, Failure>> + Send + 'static,
    {
        let (cache, key, slot) = (self.clone(), key.clone(), slot.clone());
        let load = async move {
            let loaded = load.await.map(|entry| entry.map(Arc::new));
            let mut state = slot.lock();
            state.loading = None;
            if let Ok(entry) = &loaded {
                state.known = Some((asked, entry.clone()));
                drop(state);
                let weight =
                    SLOT_BYTES + entry.as_ref().map_or(0, |entry| entry.head.len() + entry.content.weight());
                cache.slots.update(key, |found| {
                    found.map(|found| if Arc::ptr_eq(&found.0, &slot) { (found.0, weight) } else { found })
                });
            }
            loaded
        };
        let load = load.boxed().shared();
        self.env.spawn(load.clone().map(drop));
        load
    }
}

#[cfg(test)]
mod tests;
