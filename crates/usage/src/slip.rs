//! What tenants used in one hour, by one node's count or by several.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_model::{Counts, Format, TenantId, record::Record};
use serde::{Deserialize, Serialize};

pub type ByService = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Use {
    /// Its name, which the last bill of a deleted tenant needs.
    pub tenant: String,
    #[serde(flatten)]
    pub counts: Counts,
    /// The largest measurement.
    pub stored_bytes: ByService,
}

pub fn total(amounts: &ByService) -> u64 {
    amounts.values().copied().fold(0, u64::saturating_add)
}

pub fn add_each(sums: &mut ByService, more: ByService) {
    for (service, amount) in more {
        let sum = sums.entry(service).or_default();
        *sum = sum.saturating_add(amount);
    }
}

impl Use {
    /// Says whether that changed a figure.
    pub(crate) fn add(&mut self, Self { tenant, counts, stored_bytes }: Self) -> bool {
        let is_larger = total(&stored_bytes) > total(&self.stored_bytes);
        let (has_counts, sums) = (counts != Counts::default(), &mut self.counts);
        sums.requests = sums.requests.saturating_add(counts.requests);
        sums.cpu_microseconds = sums.cpu_microseconds.saturating_add(counts.cpu_microseconds);
        sums.egress_bytes = sums.egress_bytes.saturating_add(counts.egress_bytes);
        add_each(&mut sums.operations, counts.operations);
        if is_larger {
            self.stored_bytes = stored_bytes;
        }
        if self.tenant.is_empty() {
            self.tenant = tenant;
        }
        has_counts || is_larger
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slip {
    pub tenants: BTreeMap<TenantId, Use>,
    /// In a sum, those whose slips it has.
    pub writers: BTreeSet<u64>,
}

impl Record for Slip {
    const MAGIC: [u8; 4] = *b"LHus";

    fn format(&self) -> Format {
        Format::V0_6
    }
}

impl Slip {
    /// Says whether that changed a figure.
    pub fn add(&mut self, uses: impl IntoIterator<Item = (TenantId, Use)>) -> bool {
        uses.into_iter()
            .fold(false, |any, (tenant, used)| any | self.tenants.entry(tenant).or_default().add(used))
    }
}
