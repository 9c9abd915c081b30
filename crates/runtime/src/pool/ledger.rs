//! What the node's processes use, and what they have been allowed to take since.
//!
//! Memory is measured a few times a second, and a fast node opens a budget's worth of objects in less.
//! So whatever is let in holds a [`Claim`], which counts until a measuring has seen what it took:
//!
//! ```text
//! claim ── the memory is taken ── dropped ········ a measuring begins ── and ends: the claim stops counting
//! ```

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_model::TenantId;
use parking_lot::Mutex;

use super::budget::{Mark, MemoryUse};
use crate::life::NEW_PROCESS_BYTES;

/// Long enough for every object that only works in the background to be looked at.
const REFUSAL_COUNTS_FOR: Duration = Duration::from_secs(60);

pub(crate) type BytesByTenant = HashMap<TenantId, u64>;

#[derive(Default)]
pub(super) struct Ledger {
    pub measured: MemoryUse,
    pub measured_bytes: u64,
    /// Of those, the bytes of stateless processes that would be stopped if others needed them.
    pub cold_bytes: u64,
    pub starting: u64,
    /// Processes that have started since the measuring began.
    pub unmeasured: u64,
    /// When a start last gave up waiting for memory.
    pub refused_at: Option<Instant>,
    /// Since when no tenant has had room for a stateless process.
    pub full_since: Option<Instant>,
    /// Whether anything has waited for memory since room was last made.
    pub is_room_wanted: bool,
    claimed: BytesByTenant,
    claimed_bytes: u64,
    /// Of `claimed`, what has been dropped since the last measuring began.
    spent: BytesByTenant,
}

impl Ledger {
    pub fn new(budget: u64) -> Self {
        Self { measured: MemoryUse { budget, ..MemoryUse::default() }, ..Self::default() }
    }

    pub fn used_bytes(&self) -> u64 {
        self.measured_bytes + (self.starting + self.unmeasured) * NEW_PROCESS_BYTES
    }

    pub fn is_past(&self, mark: Mark) -> bool {
        self.used_bytes() + self.claimed_bytes > mark.of(self.measured.budget)
    }

    fn needed_bytes(&self) -> u64 {
        (self.used_bytes() + self.claimed_bytes).saturating_sub(self.cold_bytes)
    }

    pub fn room_for(&self, tenant: TenantId) -> i64 {
        self.measured.room_for(tenant, self.needed_bytes(), self.claimed.get(&tenant).copied().unwrap_or(0))
    }

    pub fn is_exhausted_for(&self, tenant: TenantId) -> bool {
        self.refused_at.is_some_and(|at| at.elapsed() < REFUSAL_COUNTS_FOR)
            && self.needed_bytes() + NEW_PROCESS_BYTES > self.measured.limit_for(tenant)
    }

    /// `shared` is the lock that the caller holds.
    pub fn claim(&mut self, shared: &Arc<Mutex<Self>>, tenant: TenantId, bytes: u64) -> Claim {
        self.add(tenant, bytes);
        Claim { ledger: shared.clone(), tenant, bytes }
    }

    fn add(&mut self, tenant: TenantId, bytes: u64) {
        *self.claimed.entry(tenant).or_default() += bytes;
        self.claimed_bytes += bytes;
    }

    /// The claims that a measuring will see if it begins now.
    pub fn take_spent(&mut self) -> BytesByTenant {
        std::mem::take(&mut self.spent)
    }

    pub fn release(&mut self, spent: BytesByTenant) {
        for (tenant, bytes) in spent {
            self.claimed.entry(tenant).and_modify(|claimed| *claimed -= bytes);
            self.claimed_bytes -= bytes;
        }
        self.claimed.retain(|_, bytes| *bytes > 0);
    }
}

/// Memory that a tenant's processes are about to take. Drop it once they have.
pub struct Claim {
    ledger: Arc<Mutex<Ledger>>,
    tenant: TenantId,
    bytes: u64,
}

impl Claim {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn resize(&mut self, bytes: u64) {
        let (mut ledger, before) = (self.ledger.lock(), std::mem::replace(&mut self.bytes, bytes));
        match bytes.checked_sub(before) {
            Some(more) => ledger.add(self.tenant, more),
            None => *ledger.spent.entry(self.tenant).or_default() += before - bytes,
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENANT: TenantId = TenantId([1; 16]);

    #[test]
    fn a_full_budget_is_exhausted_only_once_a_start_has_been_refused() {
        let mut ledger = Ledger { measured_bytes: 395 << 20, ..Ledger::new(400 << 20) };
        assert!(!ledger.is_exhausted_for(TENANT));
        ledger.refused_at = Some(Instant::now());
        assert!(ledger.is_exhausted_for(TENANT));
        ledger.measured_bytes = 300 << 20;
        assert!(!ledger.is_exhausted_for(TENANT));
    }

    #[test]
    fn room_is_given_out_once_however_long_the_measuring_takes() {
        let ledger = Arc::new(Mutex::new(Ledger::new(1600)));
        let room = || ledger.lock().room_for(TENANT);
        let take = || (room() >= 100).then(|| ledger.lock().claim(&ledger, TENANT, 100));
        let late = take().unwrap();
        assert_eq!(std::iter::from_fn(take).take(100).count(), 12, "dropped claims still count");
        assert!(ledger.lock().is_past(Mark::Tight) && !ledger.lock().is_past(Mark::Full));

        let seen = ledger.lock().take_spent();
        drop(late);
        ledger.lock().release(seen);
        assert_eq!(room(), 1200, "a measuring may miss what was taken after it began");

        let seen = ledger.lock().take_spent();
        ledger.lock().release(seen);
        assert_eq!(room(), 1300);
    }
}
