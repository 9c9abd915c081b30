//! The one cache. It has a budget in bytes, and drops what was used longest ago.
//!
//! [`Lru`] reads no clock and has no thread, so a simulated run that uses it can be replayed.

mod fair;
mod loading;

use std::hash::Hash;

use hashlink::LinkedHashMap;
use parking_lot::Mutex;

pub use self::{fair::FairLru, loading::LoadingLru};

/// What an entry costs beyond the weight that it declares.
const OVERHEAD_BYTES: usize = 256;

pub struct Lru<K, V> {
    budget: usize,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    entries: LinkedHashMap<K, (V, usize)>,
    used: usize,
}

impl<K: Hash + Eq, V: Clone> Lru<K, V> {
    pub fn new(budget: usize) -> Self {
        Self { budget, state: Mutex::new(State { entries: LinkedHashMap::new(), used: 0 }) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.state.lock().entries.to_back(key).map(|(value, _)| value.clone())
    }

    pub fn get_or_insert(&self, key: &K, new: impl FnOnce() -> V, weight: usize) -> V
    where
        K: Clone,
    {
        self.get(key).unwrap_or_else(|| {
            let value = new();
            self.insert(key.clone(), value.clone(), weight);
            value
        })
    }

    pub fn insert(&self, key: K, value: V, weight: usize) {
        self.update(key, |_| Some((value, weight)));
    }

    pub fn remove(&self, key: &K) -> Option<V> {
        let mut state = self.state.lock();
        let (value, weight) = state.entries.remove(key)?;
        state.used -= weight + OVERHEAD_BYTES;
        Some(value)
    }

    pub fn retain(&self, mut keep: impl FnMut(&K, &V) -> bool) {
        let State { entries, used } = &mut *self.state.lock();
        entries.retain(|key, (value, weight)| {
            let is_kept = keep(key, value);
            *used -= if is_kept { 0 } else { *weight + OVERHEAD_BYTES };
            is_kept
        });
    }

    /// Replaces a key's value and weight in one step. A value that is larger than the budget is not kept.
    pub fn update(&self, key: K, change: impl FnOnce(Option<(V, usize)>) -> Option<(V, usize)>) {
        let mut state = self.state.lock();
        let old = state.entries.remove(&key);
        state.used -= old.as_ref().map_or(0, |(_, weight)| weight + OVERHEAD_BYTES);
        if let Some(new) = change(old).filter(|new| new.1 + OVERHEAD_BYTES <= self.budget) {
            state.used += new.1 + OVERHEAD_BYTES;
            state.entries.insert(key, new);
        }
        while state.used > self.budget {
            let Some((_, (_, weight))) = state.entries.pop_front() else { break };
            state.used -= weight + OVERHEAD_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_the_least_recently_used_to_fit() {
        let cache = Lru::new(3 * (1000 + OVERHEAD_BYTES));
        (1..=3).for_each(|key| cache.insert(key, key, 1000));
        cache.get(&1);
        cache.insert(3, 30, 1000);
        cache.insert(4, 4, 1000);
        assert_eq!([1, 2, 3, 4].map(|key| cache.get(&key)), [Some(1), None, Some(30), Some(4)]);
    }

    #[test]
    fn what_is_dropped_or_could_never_fit_takes_no_room() {
        let cache = Lru::new(2 * (1000 + OVERHEAD_BYTES));
        (1..=2).for_each(|key| cache.insert(key, key, 1000));
        cache.retain(|key, _| *key == 1);
        cache.insert(3, 3, 1000);
        cache.insert(4, 4, 9000);
        assert_eq!([1, 2, 3, 4].map(|key| cache.get(&key)), [Some(1), None, Some(3), None]);
    }
}
