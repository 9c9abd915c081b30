//! A read that enters at a node sees every write that was confirmed through that node, even if
//! ingress forwards either request to another node, whose cache is its own.
//!
//! ```text
//! put ──> A ──forwards──> B     B's answer names the keys written there while the request ran
//! get ──> A ──forwards──> C     A's request names the keys written through A that C hasn't heard of
//! ```
//!
//! Whoever hears of a key drops its cached copy before it goes on. News travels only with the
//! requests, so it costs no round trip and no cut can come between a request and its news. What
//! is too much to name is named by its namespace, or as everything, which costs only cache misses.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use leasehold_model::{Address, NamespaceId, TenantId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use super::cache::ReadCache;
use crate::table::Table;

/// How many keys of one namespace are remembered, and how many items one piece of news has.
const MOST_NAMED: usize = 64;
/// More than a cluster has at one time.
const MOST_LISTENERS: usize = 4096;

/// Stands for a namespace and a key. Tenants choose keys, so the hash must resist collisions.
pub(super) type Digest = u128;
/// Copies from an earlier generation are found by nobody, and age out.
pub(super) type CacheKey = (Digest, u64);

pub(super) fn digest(namespace: NamespaceId, key: &str) -> Digest {
    let hash = Sha256::new().chain_update(namespace.0).chain_update(key).finalize();
    Digest::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// Which of a tenant's keys may have changed. By default, any.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KvNews {
    only: Option<Vec<(NamespaceId, Changed)>>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Changed {
    Keys(Vec<Digest>),
    All,
}

/// The latest writes, numbered.
#[derive(Default)]
struct Journal {
    last: u64,
    /// Anything may have changed up to here.
    unknown_through: u64,
    namespaces: HashMap<NamespaceId, Recent>,
}

#[derive(Default)]
struct Recent {
    unknown_through: u64,
    keys: VecDeque<(u64, Digest)>,
}

impl Journal {
    fn add(&mut self, news: &KvNews) {
        self.last += 1;
        let Some(changes) = &news.only else {
            self.namespaces.clear();
            return self.unknown_through = self.last;
        };
        for (namespace, changed) in changes {
            let recent = self.namespaces.entry(*namespace).or_default();
            match changed {
                Changed::Keys(keys) => recent.keys.extend(keys.iter().map(|key| (self.last, *key))),
                Changed::All => recent.unknown_through = self.last,
            }
            let excess = recent.keys.len().saturating_sub(MOST_NAMED);
            let dropped = recent.keys.drain(..excess).map(|(number, _)| number);
            recent.unknown_through = dropped.fold(recent.unknown_through, u64::max);
        }
    }

    fn since(&self, heard: u64) -> KvNews {
        let (mut changes, mut named) = (Vec::new(), 0);
        for (namespace, recent) in self.namespaces.iter().filter(|_| heard < self.last) {
            let new = recent.keys.iter().rev().take_while(|(number, _)| *number > heard);
            let keys: Vec<_> = new.map(|(_, key)| *key).collect();
            if recent.unknown_through > heard || named + keys.len() > MOST_NAMED {
                changes.push((*namespace, Changed::All));
            } else if !keys.is_empty() {
                named += keys.len();
                changes.push((*namespace, Changed::Keys(keys)));
            }
        }
        KvNews { only: (heard >= self.unknown_through && changes.len() <= MOST_NAMED).then_some(changes) }
    }
}

/// What one node knows of one tenant's writes.
#[derive(Default)]
struct Known {
    generation: u64,
    generations: HashMap<NamespaceId, u64>,
    /// Writes made on this node. Only these go into answers, so news never goes round in a circle.
    ran_here: Journal,
    /// Those, and writes made for requests that this node forwarded.
    came_through: Journal,
    /// How much of `came_through` each node has heard. One that is missing is told that anything
    /// may have changed, since writes may have come through this node before it restarted.
    heard: HashMap<Address, u64>,
}

impl Known {
    fn cache_key(&self, namespace: NamespaceId, key: Digest) -> CacheKey {
        (key, self.generation + self.generations.get(&namespace).unwrap_or(&0))
    }

    fn forget(&mut self, cache: &ReadCache<CacheKey>, news: &KvNews) {
        self.generation += u64::from(news.only.is_none());
        for (namespace, changed) in news.only.iter().flatten() {
            match changed {
                Changed::Keys(keys) => {
                    keys.iter().for_each(|key| cache.forget(&self.cache_key(*namespace, *key)))
                }
                Changed::All => *self.generations.entry(*namespace).or_default() += 1,
            }
        }
    }
}

/// This node's knowledge of recent KV writes.
#[derive(Clone)]
pub struct KvWrites {
    cache: Arc<ReadCache<CacheKey>>,
    tenants: Arc<RwLock<HashMap<TenantId, Arc<Mutex<Known>>>>>,
}

/// A request that this node has forwarded.
pub struct Told<'a> {
    cache: &'a ReadCache<CacheKey>,
    known: Arc<Mutex<Known>>,
    node: &'a Address,
    through: u64,
}

/// A request that was forwarded to this node.
#[derive(Clone)]
pub struct Running {
    tenant: TenantId,
    known: Arc<Mutex<Known>>,
    began: u64,
}

impl KvWrites {
    pub(super) fn new(cache: Arc<ReadCache<CacheKey>>) -> Self {
        Self { cache, tenants: Arc::default() }
    }

    fn of(&self, tenant: TenantId) -> Arc<Mutex<Known>> {
        let known = self.tenants.read().get(&tenant).cloned();
        known.unwrap_or_else(|| self.tenants.write().entry(tenant).or_default().clone())
    }

    pub(super) fn cache_key(&self, table: &Table, key: &str) -> CacheKey {
        let key = digest(table.namespace, key);
        self.of(table.tenant).lock().cache_key(table.namespace, key)
    }

    /// Call this once a write has ended, and before its caller is told.
    pub(super) fn wrote(&self, table: &Table, keys: Vec<Digest>) {
        let changed = if keys.len() > MOST_NAMED { Changed::All } else { Changed::Keys(keys) };
        let (news, known) = (KvNews { only: Some(vec![(table.namespace, changed)]) }, self.of(table.tenant));
        let mut known = known.lock();
        known.forget(&self.cache, &news);
        known.ran_here.add(&news);
        known.came_through.add(&news);
    }

    /// What to send with a request that is forwarded to `node`.
    pub fn news_for<'a>(&'a self, tenant: TenantId, node: &'a Address) -> (KvNews, Told<'a>) {
        let known = self.of(tenant);
        let (news, through) = {
            let Known { heard, came_through, .. } = &*known.lock();
            (heard.get(node).map(|heard| came_through.since(*heard)).unwrap_or_default(), came_through.last)
        };
        (news, Told { cache: &self.cache, known, node, through })
    }

    /// Takes in the news that came with a forwarded request, before that runs.
    pub fn hear(&self, tenant: TenantId, news: &KvNews) -> Running {
        let known = self.of(tenant);
        let began = {
            let mut known = known.lock();
            known.forget(&self.cache, news);
            known.ran_here.last
        };
        Running { tenant, known, began }
    }

    /// Takes in the news that comes ahead of a piece of a forwarded request's answer.
    pub fn hear_late(&self, tenant: TenantId, news: &KvNews) {
        let known = self.of(tenant);
        let mut known = known.lock();
        known.forget(&self.cache, news);
        known.came_through.add(news);
    }
}

impl Told<'_> {
    /// Takes in the news that came with the answer, before that is passed on. An answer without
    /// any shows that the other node took in none either.
    pub fn answered(self, news: Option<KvNews>) {
        let mut known = self.known.lock();
        if news.is_some() {
            if known.heard.len() >= MOST_LISTENERS {
                known.heard.clear();
            }
            let heard = known.heard.entry(self.node.clone()).or_default();
            *heard = self.through.max(*heard);
        }
        let news = news.unwrap_or_default();
        known.forget(self.cache, &news);
        known.came_through.add(&news);
    }
}

impl Running {
    /// What to send with the answer.
    pub fn news(&mut self) -> KvNews {
        let ran_here = &self.known.lock().ran_here;
        ran_here.since(std::mem::replace(&mut self.began, ran_here.last))
    }

    /// What has been written since the last news, if anything.
    pub fn more_news(&mut self) -> Option<(TenantId, KvNews)> {
        let has_more = self.known.lock().ran_here.last > self.began;
        has_more.then(|| (self.tenant, self.news()))
    }
}

#[cfg(test)]
mod tests;
