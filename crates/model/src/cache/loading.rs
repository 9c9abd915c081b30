//! An [`Lru`] of values that are slow to load. Callers that miss at the same time share one load,
//! and its failure too, so that none waits out the timeouts of those before it.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::Lru;

type Load<V, E> = OnceCell<Result<V, E>>;

pub struct LoadingLru<K, V, E> {
    values: Lru<K, V>,
    weigh: fn(&V) -> usize,
    loads: Mutex<HashMap<K, Weak<Load<V, E>>>>,
}

impl<K: Hash + Eq + Clone, V: Clone, E: Clone> LoadingLru<K, V, E> {
    pub fn new(budget: usize, weigh: fn(&V) -> usize) -> Self {
        Self { values: Lru::new(budget), weigh, loads: Mutex::default() }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.values.get(key)
    }

    pub fn insert(&self, key: K, value: V) {
        let weight = (self.weigh)(&value);
        self.values.insert(key, value, weight);
    }

    pub fn remove(&self, key: &K) {
        self.values.remove(key);
    }

    /// A failure is not kept. If the caller that is loading is dropped, one that waits takes over.
    pub async fn get_or_load(&self, key: &K, load: impl Future<Output = Result<V, E>>) -> Result<V, E> {
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        // Declared before `shared`, so that it is dropped after it.
        let _leaving = Leaving { loads: &self.loads, key };
        let shared = {
            let mut loads = self.loads.lock();
            let running = loads.get(key).and_then(Weak::upgrade).filter(|load| !load.initialized());
            let shared = running.unwrap_or_default();
            loads.insert(key.clone(), Arc::downgrade(&shared));
            shared
        };
        let load = || async {
            match self.get(key) {
                Some(value) => Ok(value),
                None => load.await.inspect(|value| self.insert(key.clone(), value.clone())),
            }
        };
        shared.get_or_init(load).await.clone()
    }
}

/// Forgets a key's load when its last caller has gone.
struct Leaving<'a, K: Hash + Eq, T> {
    loads: &'a Mutex<HashMap<K, Weak<T>>>,
    key: &'a K,
}

impl<K: Hash + Eq, T> Drop for Leaving<'_, K, T> {
    fn drop(&mut self) {
        let mut loads = self.loads.lock();
        if loads.get(self.key).is_some_and(|load| load.strong_count() == 0) {
            loads.remove(self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, time::Duration};

    use tokio::{
        join,
        time::{sleep, timeout},
    };

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    async fn slowly(outcome: Result<u8, u8>) -> Result<u8, u8> {
        sleep(SECOND).await;
        outcome
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_a_load_and_only_a_success_is_kept() {
        let cache = LoadingLru::new(1 << 20, |_| 1);
        let get = |outcome| cache.get_or_load(&"key", slowly(outcome));
        assert_eq!(join!(get(Err(1)), get(Ok(2))), (Err(1), Err(1)));
        assert_eq!(join!(get(Ok(3)), get(Ok(4))), (Ok(3), Ok(3)));
        assert_eq!(get(Ok(5)).await, Ok(3));
        assert!(cache.loads.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_dropped_load_is_taken_over_or_forgotten() {
        let cache = LoadingLru::new(1 << 20, |_| 1);
        let abandon = |key| timeout(SECOND, cache.get_or_load(key, pending()));
        assert_eq!(join!(abandon(&"key"), cache.get_or_load(&"key", slowly(Ok(1)))).1, Ok(1));
        assert!(abandon(&"other").await.is_err());
        assert!(cache.loads.lock().is_empty());
    }
}
