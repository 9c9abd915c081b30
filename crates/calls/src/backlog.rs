//! The bytes that wait in a node for their calls to go on. Each tenant has a count and a bound of its own, so one
//! that sends more than it reads fails nobody else's calls on the connections that they share.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use foldhash::HashMap;
use leasehold_member::Member;
use leasehold_model::{NamespaceId, TenantId};
use parking_lot::Mutex;

const MOST_BYTES: usize = 256 << 20;
/// More than a piece of a stream.
const SMALL_BYTES: usize = 128 << 10;

#[derive(Clone, Default)]
pub struct Backlog(Arc<AtomicUsize>);

impl Backlog {
    /// Whether a line may have this much waiting. Past the bound, only small calls that keep up go on.
    pub fn admits(&self, bytes: usize) -> bool {
        bytes <= SMALL_BYTES || self.0.load(Relaxed) <= MOST_BYTES
    }

    pub fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }

    pub fn remove(&self, bytes: usize) {
        self.0.fetch_sub(bytes, Relaxed);
    }
}

pub struct Backlogs {
    member: Member,
    by_tenant: Mutex<HashMap<TenantId, Backlog>>,
    /// For calls on namespaces that this node has not heard of.
    unknown: Backlog,
}

impl Backlogs {
    pub fn new(member: Member) -> Self {
        Self { member, by_tenant: Mutex::default(), unknown: Backlog::default() }
    }

    pub fn of(&self, tenant: TenantId) -> Backlog {
        let mut by_tenant = self.by_tenant.lock();
        if by_tenant.len() == by_tenant.capacity() {
            by_tenant.retain(|_, backlog| Arc::strong_count(&backlog.0) > 1);
        }
        by_tenant.entry(tenant).or_default().clone()
    }

    pub fn of_namespace(&self, namespace: NamespaceId) -> Backlog {
        let tenant = self.member.catalog().namespace(namespace).map(|it| it.tenant);
        tenant.map_or_else(|| self.unknown.clone(), |tenant| self.of(tenant))
    }
}
