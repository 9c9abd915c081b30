//! The namespaces that have been deleted, which is the only record that lets their data be erased.
//!
//! That the catalog lacks a namespace proves nothing, since the control bucket may have gone back to a copy from before
//! it was made. A record that is dropped can only leave data behind, which `verify` then names.

use imbl::{OrdMap, OrdSet, Vector, ordset::DiffItem};
use serde::{Deserialize, Serialize};

use crate::{NamespaceId, TenantId};

/// Twice what a tenant may have at once. Erasing takes minutes, so older ones have long done their work.
pub(super) const KEPT_PER_TENANT: usize = 20_000;

/// Oldest first.
type ByTenant = OrdMap<TenantId, Vector<NamespaceId>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "ByTenant", into = "ByTenant")]
pub(super) struct Deleted {
    by_tenant: ByTenant,
    all: OrdSet<NamespaceId>,
}

impl Deleted {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn contains(&self, id: NamespaceId) -> bool {
        self.all.contains(&id)
    }

    pub fn since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = NamespaceId> {
        earlier.all.diff(&self.all).filter_map(|it| if let DiffItem::Add(id) = it { Some(*id) } else { None })
    }

    pub fn insert(&mut self, tenant: TenantId, id: NamespaceId) {
        if self.all.insert(id).is_none() {
            let own = self.by_tenant.entry(tenant).or_default();
            own.push_back(id);
            if own.len() > KEPT_PER_TENANT {
                self.all.remove(&own.remove(0));
            }
        }
    }
}

impl From<ByTenant> for Deleted {
    fn from(by_tenant: ByTenant) -> Self {
        Self { all: by_tenant.values().flatten().copied().collect(), by_tenant }
    }
}

impl From<Deleted> for ByTenant {
    fn from(deleted: Deleted) -> Self {
        deleted.by_tenant
    }
}
