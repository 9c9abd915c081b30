//! Keeps a crowd's calls with their callers, so that a hundred nodes can't bury one owner.
//!
//! A node may have only so many of a tenant's calls at an owner that have not started. The owner sets that *credit*, by
//! dividing [`BUDGET`] among the nodes whose calls it has yet to start. So it is sent calls as fast as it starts them, and the
//! rest wait, or are refused, where they were made. An owner that says nothing has given the most.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use leasehold_model::{ObjectId, TenantId};
use leasehold_turns::{Kind, Queue, Turn};
use parking_lot::Mutex;

/// About a quarter of a second's work for one process.
const BUDGET: usize = 512;
const MOST_CREDIT: u16 = 256;
const LEAST_CREDIT: u16 = 2;
/// A call that has not started after this long is held by a move or a restore, and others may pass it.
const HOLD: Duration = Duration::from_secs(1);
/// Longer than a call may wait for a busy object on its owner.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// What one owner has given this node, for each tenant.
#[derive(Default)]
pub struct Credits(Mutex<HashMap<TenantId, Account>>);

/// Calls from objects are a party of their own. They finish work that has begun, and a move may be waiting for them.
type Account = (u16, Queue<bool, Lane>);

/// A rare kind of call then doesn't wait for its own object's crowd.
type Lane = (ObjectId, Kind);

pub struct Credit(Turn<bool, Lane>);

impl Credits {
    pub fn set(&self, tenant: TenantId, credit: u16) {
        self.of(tenant, Some(credit)).set_turns(credit.into());
    }

    /// `None` if the call is refused.
    pub async fn take(
        &self,
        tenant: TenantId,
        lane: Lane,
        is_nested: bool,
        has_left: impl Fn() -> bool,
    ) -> Option<Credit> {
        let is_too_late = |waited| waited > LONGEST_WAIT || has_left();
        self.of(tenant, None).enter((is_nested, lane), usize::MAX, is_too_late).await.map(Credit)
    }

    fn of(&self, tenant: TenantId, told: Option<u16>) -> Queue<bool, Lane> {
        let mut tenants = self.0.lock();
        if tenants.len() == tenants.capacity() && !tenants.contains_key(&tenant) {
            tenants.retain(|_, (credit, queue)| *credit < MOST_CREDIT || !queue.is_idle());
        }
        let new = || (MOST_CREDIT, Queue::new(MOST_CREDIT.into()));
        let (credit, queue) = tenants.entry(tenant).or_insert_with(new);
        *credit = told.unwrap_or(*credit);
        queue.clone()
    }
}

impl Credit {
    /// `start` ends once the owner has started the call, or refused it.
    pub async fn until<T>(mut self, start: impl Future<Output = T>) -> T {
        self.0.during(HOLD, start).await
    }
}

/// For each tenant, how many nodes have calls here that have not started.
#[derive(Default)]
pub struct Debtors(Mutex<HashMap<TenantId, usize>>);

/// A node that calls this one.
pub struct Debtor {
    all: Arc<Debtors>,
    /// For each tenant, its calls that have not started, and the credit that it believes that it has.
    tenants: Mutex<HashMap<TenantId, (usize, u16)>>,
}

/// A call from another node, until it starts or is refused.
pub struct Debt(Arc<Debtor>, TenantId);

impl Debtor {
    pub fn new(all: Arc<Debtors>) -> Arc<Self> {
        Arc::new(Self { all, tenants: Mutex::default() })
    }

    /// `tell` gets the node's credit, if that has changed.
    pub fn arrive(self: &Arc<Self>, tenant: TenantId, tell: impl FnOnce(u16)) -> Debt {
        let mut tenants = self.tenants.lock();
        let (calls, told) = tenants.entry(tenant).or_insert((0, MOST_CREDIT));
        *calls += 1;
        let is_new = usize::from(*calls == 1);
        let nodes = *self.all.0.lock().entry(tenant).and_modify(|nodes| *nodes += is_new).or_insert(1);
        // Rounded, so that it seldom changes.
        let credit = ((BUDGET / nodes.next_power_of_two()) as u16).clamp(LEAST_CREDIT, MOST_CREDIT);
        if std::mem::replace(told, credit) != credit {
            tell(credit);
        }
        Debt(self.clone(), tenant)
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        let Self(debtor, tenant) = self;
        let mut tenants = debtor.tenants.lock();
        let (calls, told) = tenants.get_mut(tenant).expect("it has this call");
        *calls -= 1;
        if *calls == 0 {
            if *told == MOST_CREDIT {
                tenants.remove(tenant);
            }
            let mut all = debtor.all.0.lock();
            let others = all.remove(tenant).filter(|nodes| *nodes > 1);
            all.extend(others.map(|nodes| (*tenant, nodes - 1)));
        }
    }
}

#[cfg(test)]
mod tests;
