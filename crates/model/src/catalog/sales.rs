//! Crowds that tenants expect, for which the cluster makes ready.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Catalog, Function, Tenant};
use crate::FunctionId;

/// A function has at most one sale at a time of opening.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sale {
    pub function: FunctionId,
    pub opens_ms: u64,
    /// Requests a second, at the peak.
    pub rate: u32,
}

impl Sale {
    /// A move may wait 30 s for pending work, and a change of leader may come on top.
    const BEFORE_MS: u64 = 2 * 60_000;
    /// A sale may open late. One that has opened stays spread for as long as its load needs.
    const AFTER_MS: u64 = 15 * 60_000;

    /// When the cluster is held ready for it.
    pub fn readiness_ms(&self) -> Range<u64> {
        self.opens_ms.saturating_sub(Self::BEFORE_MS)..self.opens_ms.saturating_add(Self::AFTER_MS)
    }
}

impl Catalog {
    /// A tenant's sales that are not over, with their functions.
    pub fn sales_of<'a>(
        &'a self,
        tenant: &'a Tenant,
        now_ms: u64,
    ) -> impl Iterator<Item = (Sale, &'a Function)> {
        let sales = tenant.sales.iter().filter(move |sale| now_ms < sale.readiness_ms().end);
        sales.filter_map(|sale| Some((*sale, &**self.function(sale.function)?)))
    }

    /// Those for which the cluster should be ready now.
    pub fn sales_at_hand<'a>(
        &'a self,
        tenant: &'a Tenant,
        now_ms: u64,
    ) -> impl Iterator<Item = (Sale, &'a Function)> {
        let sales = self.sales_of(tenant, now_ms).filter(|_| !tenant.suspended);
        sales.filter(move |(sale, _)| sale.readiness_ms().contains(&now_ms))
    }
}
