//! Measures what tenants store, and keeps [`Tenant::is_over_quota`] true to that.
//!
//! The owner of a group's first shard does it for the group's tenants. The verdict is in the catalog, so a write asks
//! nobody, and it stands through any failure. A measurement that lacks a part changes nothing.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_member::Owner;
use leasehold_model::{
    GroupId, Kind, NamespaceId, TenantId, Tick,
    catalog::{Catalog, Edit, Tenant, Transaction},
};
use leasehold_storage::Size;
use tokio::sync::Semaphore;

use crate::{
    Usage,
    slip::{ByService, Use, total},
    times::{MEASURE_EVERY, MEASURE_PATIENCE, MEASURE_WITH_QUOTA_EVERY},
};

const GROUPS_AT_ONCE: usize = 4;
const LOOK_EVERY: Duration = Duration::from_secs(1);

struct Round {
    began: Tick,
    quotas: Vec<(TenantId, u32)>,
    running: Weak<()>,
}

impl Usage {
    pub(crate) async fn measure_forever(self: Arc<Self>) {
        let (mut rounds, turns) =
            (HashMap::<GroupId, Round>::new(), Arc::new(Semaphore::new(GROUPS_AT_ONCE)));
        let (mut seen, mut groups) = (None, BTreeMap::new());
        loop {
            self.env.sleep(LOOK_EVERY).await;
            let (version, now) = (self.member.catalog_version(), self.env.now());
            if seen.replace(version) != Some(version) {
                groups = quotas_by_group(&self.member.catalog());
            }
            for (&group, quotas) in &groups {
                let owner = group.shards().next().and_then(|first| self.member.owner(first));
                if !matches!(owner, Some(Owner::Local(_))) || !self.is_kept() {
                    rounds.remove(&group);
                    continue;
                }
                // One that has just arrived waits its full time, since a failover has more urgent reads.
                let new = || Round { began: now, quotas: quotas.clone(), running: Weak::new() };
                let last = rounds.entry(group).or_insert_with(new);
                let pause = if quotas.is_empty() { MEASURE_EVERY } else { MEASURE_WITH_QUOTA_EVERY };
                if last.running.strong_count() == 0 && (now - last.began >= pause || last.quotas != *quotas) {
                    let (usage, turns, running) = (self.clone(), turns.clone(), Arc::new(()));
                    *last = Round { running: Arc::downgrade(&running), ..new() };
                    self.env.spawn(async move {
                        let _held = (running, turns.acquire().await);
                        if !matches!(
                            usage.env.timeout(MEASURE_PATIENCE, usage.measure(group)).await,
                            Ok(Some(()))
                        ) {
                            tracing::debug!(
                                group = group.0,
                                "could not measure what a group's tenants store"
                            );
                        }
                    });
                }
            }
        }
    }

    async fn measure(&self, group: GroupId) -> Option<()> {
        let catalog = self.member.catalog();
        let tenants = BTreeSet::from_iter(catalog.tenants().filter(|it| it.group == group).map(|it| it.id));
        let mut groups = BTreeSet::from_iter(tenants.iter().flat_map(|tenant| catalog.groups_of(*tenant)));
        // A jurisdiction may be open and never have a node.
        let open = self.member.open_groups();
        groups.retain(|it| open.contains(it) && (*it == group || !self.member.owners_of(*it).is_empty()));
        let mut namespaces = BTreeMap::<NamespaceId, Size>::new();
        for group in groups {
            for (namespace, size) in self.sizes(group, tenants.clone()).await?.into_values().flatten() {
                let sum = namespaces.entry(namespace).or_default();
                (sum.bytes, sum.digest) = (sum.bytes + size.bytes, sum.digest.wrapping_add(size.digest));
            }
        }
        for id in tenants {
            let tenant = catalog.tenant(id)?;
            let stored_bytes = self.stored_by(tenant, &catalog, &namespaces).await?;
            let bytes = total(&stored_bytes);
            if bytes > 0 {
                self.writer.add([(id, Use { tenant: tenant.name.clone(), stored_bytes, ..Use::default() })]);
            }
            self.judge(id, bytes).await;
        }
        Some(())
    }

    async fn stored_by(
        &self,
        tenant: &Tenant,
        catalog: &Catalog,
        sizes: &BTreeMap<NamespaceId, Size>,
    ) -> Option<ByService> {
        let mut buckets = BTreeSet::from([None]);
        let assets = self.folder_bytes(
            leasehold_assets::folder_of_tenant(tenant.id),
            &buckets,
            catalog.revision(tenant.id),
        );
        let mut stored = ByService::from([("assets".into(), assets.await?)]);
        buckets.extend(self.member.home_buckets(tenant.group));
        for namespace in Vec::from_iter(catalog.namespaces_of(tenant.id)) {
            let (Some(size), kind) = (sizes.get(&namespace.id), namespace.detail.kind()) else { continue };
            let mut bytes = size.bytes;
            if kind != Kind::Durable {
                // Its objects keep account of the files, so they change after each upload and each deletion.
                bytes += self
                    .folder_bytes(leasehold_services::bodies_folder(namespace.id), &buckets, size.digest)
                    .await?;
            }
            *stored.entry(leasehold_services::name_of(kind).into()).or_default() += bytes;
        }
        stored.retain(|_, bytes| *bytes > 0);
        Some(stored)
    }

    /// A change that fails is made after the next measurement.
    async fn judge(&self, id: TenantId, bytes: u64) {
        let catalog = self.member.catalog();
        let Some(tenant) = catalog.tenant(id) else { return };
        let is_over_quota = tenant.limits.storage_mb.is_some_and(|mb| bytes > u64::from(mb) * 1_000_000);
        if is_over_quota == tenant.is_over_quota {
            return;
        }
        let edits = vec![Edit::PutTenant(Tenant { is_over_quota, ..Tenant::clone(tenant) })];
        if self.member.commit(Transaction { tenant: id, revision: catalog.revision(id), edits }).await.is_ok()
        {
            let state = if is_over_quota { "over" } else { "back within" };
            tracing::warn!(tenant = tenant.name, bytes, "a tenant is {state} its storage quota");
        }
    }
}

/// Has every group with a tenant.
fn quotas_by_group(catalog: &Catalog) -> BTreeMap<GroupId, Vec<(TenantId, u32)>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for tenant in catalog.tenants() {
        groups.entry(tenant.group).or_default().extend(tenant.limits.storage_mb.map(|mb| (tenant.id, mb)));
    }
    groups
}
