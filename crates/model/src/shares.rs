//! Divides a node-wide limit among tenants, so that one that holds on to its part leaves some for the next.
//!
//! A tenant may hold up to three times what is still free. Alone it gets three quarters, and no
//! share is set aside for tenants that are idle. A tenant's waiters queue behind each other, and
//! never ahead of another tenant's.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::TenantId;

const HELD_PER_FREE: u64 = 3;

/// How much more a tenant may take of a limit that is counted elsewhere.
pub fn room_in_share(held: u64, free: u64) -> u64 {
    free.saturating_mul(HELD_PER_FREE).saturating_sub(held) / (HELD_PER_FREE + 1)
}

#[derive(Clone)]
pub struct Shares(Arc<(Mutex<State>, Notify)>);

struct State {
    free: u64,
    held: HashMap<TenantId, u64>,
    queues: HashMap<TenantId, Weak<tokio::sync::Mutex<()>>>,
}

/// Given back when it is dropped.
pub struct Share {
    of: Shares,
    tenant: TenantId,
    amount: u64,
}

impl Shares {
    pub fn new(limit: u64) -> Self {
        let state = State { free: limit, held: HashMap::new(), queues: HashMap::new() };
        Self(Arc::new((Mutex::new(state), Notify::new())))
    }

    pub fn take(&self, tenant: TenantId, amount: u64) -> Option<Share> {
        let mut state = self.0.0.lock();
        let (free, held) = (state.free.checked_sub(amount)?, state.held.get(&tenant).copied().unwrap_or(0));
        if held > 0 && held + amount > free * HELD_PER_FREE {
            return None;
        }
        state.free = free;
        state.held.insert(tenant, held + amount);
        Some(Share { of: self.clone(), tenant, amount })
    }

    /// Waits until the tenant may have `amount`, which must be within the limit.
    pub async fn wait(&self, tenant: TenantId, amount: u64) -> Share {
        let queue = self.queue_of(tenant);
        let _first = queue.lock().await;
        loop {
            let given_back = self.0.1.notified();
            if let Some(share) = self.take(tenant, amount) {
                return share;
            }
            given_back.await;
        }
    }

    fn queue_of(&self, tenant: TenantId) -> Arc<tokio::sync::Mutex<()>> {
        let queues = &mut self.0.0.lock().queues;
        queues.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(tenant, Arc::downgrade(&queue));
            queue
        })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut state = self.of.0.0.lock();
        state.free += self.amount;
        let held = state.held.remove(&self.tenant).unwrap_or(0) - self.amount;
        if held > 0 {
            state.held.insert(self.tenant, held);
        }
        drop(state);
        self.of.0.1.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_tenant_leaves_some_for_the_next() {
        let shares = Shares::new(256);
        let take_all = |id| Vec::from_iter(std::iter::from_fn(|| shares.take(TenantId([id; 16]), 1)));
        let held = [1, 2, 3, 4].map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [192, 48, 12, 3]);
        drop(held);
        assert_eq!(take_all(4).len(), 192);
        assert!(shares.0.0.lock().held.is_empty());
    }

    #[tokio::test]
    async fn a_waiter_stands_behind_its_own_tenants_alone() {
        use futures::{FutureExt, poll};
        let (shares, [greedy, other]) = (Shares::new(8), [1, 2].map(|id| TenantId([id; 16])));
        let held = shares.wait(greedy, 6).await;
        let mut waiting = shares.wait(greedy, 1).boxed();
        assert!(poll!(&mut waiting).is_pending());
        assert!(shares.wait(other, 1).now_or_never().is_some());
        drop(held);
        assert!(poll!(&mut waiting).is_ready());
    }
}
