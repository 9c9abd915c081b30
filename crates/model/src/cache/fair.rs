//! A cache that tenants share. To make room, the tenant that holds most loses what it used longest ago.
//!
//! So one tenant may fill it while it is alone, and can't push out another that holds less.

use std::{collections::BTreeMap, hash::Hash};

use hashlink::LinkedHashMap;
use parking_lot::Mutex;

use super::OVERHEAD_BYTES;
use crate::TenantId;

pub struct FairLru<K, V> {
    budget: usize,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    parts: BTreeMap<TenantId, Part<K, V>>,
    used: usize,
}

struct Part<K, V> {
    entries: LinkedHashMap<K, (V, usize)>,
    used: usize,
}

impl<K: Hash + Eq + Clone, V: Clone> FairLru<K, V> {
    pub fn new(budget: usize) -> Self {
        Self { budget, state: Mutex::new(State { parts: BTreeMap::new(), used: 0 }) }
    }

    pub fn get(&self, tenant: TenantId, key: &K) -> Option<V> {
        self.state.lock().parts.get_mut(&tenant)?.entries.to_back(key).map(|(value, _)| value.clone())
    }

    /// Callers that race get the same value.
    pub fn get_or_insert(&self, tenant: TenantId, key: &K, new: impl FnOnce() -> V, weight: usize) -> V {
        self.get(tenant, key).unwrap_or_else(|| {
            let mut value = new();
            self.update(tenant, key.clone(), |old| match old {
                Some(old) => {
                    value = old.clone();
                    None
                }
                None => Some((value.clone(), weight)),
            });
            value
        })
    }

    /// `change` gives a new value and its weight, or leaves the key as it is.
    pub fn update(&self, tenant: TenantId, key: K, change: impl FnOnce(Option<&V>) -> Option<(V, usize)>) {
        let State { parts, used } = &mut *self.state.lock();
        let old = parts.get(&tenant).and_then(|part| part.entries.get(&key));
        let freed = old.map_or(0, |(_, weight)| *weight);
        let Some((value, weight)) = change(old.map(|(value, _)| value)) else { return };
        let weight = weight + OVERHEAD_BYTES;
        let part = parts.entry(tenant).or_insert_with(|| Part { entries: LinkedHashMap::new(), used: 0 });
        part.entries.insert(key, (value, weight));
        (part.used, *used) = (part.used + weight - freed, *used + weight - freed);
        while *used > self.budget {
            let (&tenant, part) =
                parts.iter_mut().max_by_key(|(_, part)| part.used).expect("someone uses it");
            let (_, (_, weight)) = part.entries.pop_front().expect("it uses some");
            (part.used, *used) = (part.used - weight, *used - weight);
            if part.entries.is_empty() {
                parts.remove(&tenant);
            } else if part.entries.capacity() > 4 * part.entries.len() {
                part.entries.shrink_to_fit();
            }
        }
    }

    pub fn retain(&self, mut keep: impl FnMut(&K) -> bool) {
        let State { parts, used } = &mut *self.state.lock();
        parts.retain(|_, part| {
            part.entries.retain(|key, (_, weight)| {
                let freed = if keep(key) { 0 } else { *weight };
                (part.used, *used) = (part.used - freed, *used - freed);
                freed == 0
            });
            !part.entries.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_fills_it_while_alone_and_never_pushes_out_one_that_holds_less() {
        let (cache, [greedy, modest]) =
            (FairLru::new(10 * OVERHEAD_BYTES), [1, 2].map(|id| TenantId([id; 16])));
        let fill = |tenant, keys: std::ops::Range<u32>| {
            keys.for_each(|key| cache.get_or_insert(tenant, &key, || (), 0))
        };
        let kept = |tenant| Vec::from_iter((0..300).filter(|key| cache.get(tenant, key).is_some()));
        fill(greedy, 0..100);
        assert_eq!(kept(greedy), Vec::from_iter(90..100));
        fill(modest, 0..4);
        fill(greedy, 100..200);
        assert_eq!([kept(greedy), kept(modest)], [194..200, 0..4].map(Vec::from_iter));
        cache.retain(|key| *key < 100);
        fill(modest, 4..10);
        assert_eq!([kept(greedy).len(), kept(modest).len()], [0, 10]);
    }
}
