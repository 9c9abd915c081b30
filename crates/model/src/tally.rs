//! What each tenant has used in this process since that was last taken. Like a metric, it is added to from anywhere.

use std::{
    collections::BTreeMap,
    mem,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::TenantId;

/// Each lasts as long as the process, so that a connection can keep one for nothing.
static TALLIES: RwLock<BTreeMap<TenantId, &'static Tally>> = RwLock::new(BTreeMap::new());

#[derive(Default)]
pub struct Tally {
    requests: AtomicU64,
    cpu_microseconds: AtomicU64,
    pub egress_bytes: AtomicU64,
    operations: Mutex<BTreeMap<&'static str, u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub requests: u64,
    pub cpu_microseconds: u64,
    pub egress_bytes: u64,
    /// By service.
    pub operations: BTreeMap<String, u64>,
}

impl Tally {
    /// What Durable Objects are called among the services.
    pub const OBJECTS: &str = "objects";

    pub fn of(tenant: TenantId) -> &'static Self {
        let known = TALLIES.read().get(&tenant).copied();
        known.unwrap_or_else(|| TALLIES.write().entry(tenant).or_insert_with(|| Box::leak(Box::default())))
    }

    pub fn add_request(&self) {
        self.requests.fetch_add(1, Relaxed);
    }

    pub fn add_cpu(&self, time: Duration) {
        self.cpu_microseconds.fetch_add(time.as_micros() as u64, Relaxed);
    }

    pub fn add_operation(&self, service: &'static str) {
        *self.operations.lock().entry(service).or_default() += 1;
    }

    /// Empties every tally, and gives those that had anything.
    pub fn take_all() -> Vec<(TenantId, Counts)> {
        let take = |tally: &Self| Counts {
            requests: tally.requests.swap(0, Relaxed),
            cpu_microseconds: tally.cpu_microseconds.swap(0, Relaxed),
            egress_bytes: tally.egress_bytes.swap(0, Relaxed),
            operations: BTreeMap::from_iter(
                mem::take(&mut *tally.operations.lock())
                    .into_iter()
                    .map(|(name, count)| (name.into(), count)),
            ),
        };
        let all = TALLIES.read().clone().into_iter().map(|(tenant, tally)| (tenant, take(tally)));
        all.filter(|(_, counts)| *counts != Counts::default()).collect()
    }
}
