//! Work of which only so much runs at once. Tenants alternate, however much each has waiting.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use leasehold_model::TenantId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub struct Turns {
    at_once: usize,
    turns: Semaphore,
    /// A tenant's work queues here first, so that only a little stands ahead of another tenant's.
    tenants: Mutex<HashMap<TenantId, Weak<Semaphore>>>,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self { at_once, turns: Semaphore::new(at_once), tenants: Mutex::default() }
    }

    /// The turn lasts until what this gives is dropped.
    pub async fn take(&self, tenant: TenantId) -> impl Sized {
        (self.lead_own_queue(tenant).await, self.take_next().await)
    }

    /// The first half of [`Self::take`].
    pub(crate) async fn lead_own_queue(&self, tenant: TenantId) -> impl Sized {
        self.queue_of(tenant).acquire_owned().await
    }

    /// The second half.
    pub(crate) async fn take_next(&self) -> impl Sized {
        self.turns.acquire().await
    }

    fn queue_of(&self, tenant: TenantId) -> Arc<Semaphore> {
        let mut tenants = self.tenants.lock();
        tenants.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(self.at_once));
            tenants.retain(|_, queue| queue.strong_count() > 0);
            tenants.insert(tenant, Arc::downgrade(&queue));
            queue
        })
    }
}
