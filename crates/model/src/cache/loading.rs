//! An [`Lru`] of values that are slow to load. Callers that miss at the same time share one load,
//! and its failure too, so that none waits out the timeouts of those before it.
//!
//! A load is a task of its own. If it ran inside a caller, callers that give up sooner than it takes
//! would each begin it again, and it would never end.

use std::{collections::HashMap, hash::Hash, sync::Arc};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;

use super::Lru;

type Load<V, E> = Shared<BoxFuture<'static, Result<V, E>>>;

pub struct LoadingLru<K, V, E> {
    values: Lru<K, V>,
    weigh: fn(&V) -> usize,
    loads: Mutex<HashMap<K, Load<V, E>>>,
}

impl<K, V, E> LoadingLru<K, V, E>
where
    K: Hash + Eq + Clone + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
    E: Clone + Send + Sync + 'static,
{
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

    /// A failure is not kept. Nothing cancels a load, so it must have a time limit of its own.
    pub async fn get_or_load<F>(self: &Arc<Self>, key: &K, load: impl FnOnce() -> F) -> Result<V, E>
    where
        F: Future<Output = Result<V, E>> + Send + 'static,
    {
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        let running = {
            let mut loads = self.loads.lock();
            // A load may have ended since the first look.
            if let Some(value) = self.get(key) {
                return Ok(value);
            }
            loads.entry(key.clone()).or_insert_with(|| self.start(key.clone(), load())).clone()
        };
        running.await
    }

    fn start(
        self: &Arc<Self>,
        key: K,
        load: impl Future<Output = Result<V, E>> + Send + 'static,
    ) -> Load<V, E> {
        let cache = self.clone();
        let keep = move |outcome: &Result<V, E>| {
            outcome.iter().for_each(|value| cache.insert(key.clone(), value.clone()));
            cache.loads.lock().remove(&key);
        };
        let load = load.inspect(keep).boxed().shared();
        tokio::spawn(load.clone());
        load
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
        let cache = Arc::new(LoadingLru::new(1 << 20, |_| 1));
        let get = |outcome| cache.get_or_load(&"key", move || slowly(outcome));
        assert_eq!(join!(get(Err(1)), get(Ok(2))), (Err(1), Err(1)));
        assert_eq!(join!(get(Ok(3)), get(Ok(4))), (Ok(3), Ok(3)));
        assert_eq!(get(Ok(5)).await, Ok(3));
        assert!(cache.loads.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_ends_although_every_caller_gives_up_sooner() {
        let cache = Arc::new(LoadingLru::new(1 << 20, |_| 1));
        let ask = |number| timeout(SECOND / 1000, cache.get_or_load(&"key", move || slowly(Ok(number))));
        for number in 0..=250 {
            assert!(ask(number).await.is_err());
        }
        sleep(SECOND).await;
        assert!(cache.loads.lock().is_empty());
        assert_eq!(ask(255).await, Ok(Ok(0)));
    }
}
