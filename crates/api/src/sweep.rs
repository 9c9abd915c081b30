//! Deletes code and assets that no function can use again.
//!
//! A file goes only once the catalog shows that it can never be committed. For a history, that is
//! when its tenant has passed the revision in its name. An asset upload spans many requests, so it
//! is fenced first: age picks the moment, but it is [`Tenant::uploads_from_ms`] that stops a late
//! deploy. Several nodes may sweep one tenant at once without harm.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use leasehold_assets::Stored;
use leasehold_model::{
    TenantId,
    catalog::{Catalog, Edit, Function, Tenant},
};

use crate::{
    Api,
    assets::Uploading,
    auth::Ticket,
    envelope::{ApiError, DAMAGED, Result},
    history, source_maps,
};

const INTERVAL: Duration = Duration::from_secs(600);
/// One node lists the whole record, about once an hour.
const ROUNDS_BETWEEN_AUDIT_SWEEPS: u64 = 6;

impl Api {
    /// Each node looks after its share of the tenants, and skips those that haven't changed.
    pub(crate) async fn sweep_forever(self) {
        let mut clean_at = HashMap::new();
        for round in 1_u64.. {
            self.env.sleep(self.env.jitter(INTERVAL)).await;
            let (catalog, nodes) = (self.member.catalog(), self.member.nodes());
            let Some(place) = nodes.iter().position(|node| node.address == *self.member.address()) else {
                continue;
            };
            if place == 0
                && round % ROUNDS_BETWEEN_AUDIT_SWEEPS == 0
                && let Err(error) = self.sweep_audit(None).await
            {
                tracing::warn!(%error, "the audit record's clean-up is put off");
            }
            for tenant in catalog.tenant_ids().skip(place).step_by(nodes.len()).collect::<Vec<_>>() {
                let revision = catalog.revision(tenant);
                if clean_at.get(&tenant) != Some(&revision) && self.sweep(tenant).await {
                    clean_at.insert(tenant, revision);
                }
            }
        }
    }

    /// Says whether nothing is left to wait for.
    pub(crate) async fn sweep(&self, tenant: TenantId) -> bool {
        let swept = self.try_sweep(tenant).await;
        swept.inspect_err(|error| tracing::warn!(%tenant, %error, "clean-up is put off")).unwrap_or(false)
    }

    pub(crate) async fn try_sweep(&self, tenant: TenantId) -> Result<bool> {
        let folder = history::folder(tenant);
        let mut damage = Ok(());
        for file in self.store(|| self.bucket.list(&folder)).await? {
            match self.retire(&file.key).await {
                Err(error) if error.code == DAMAGED => damage = Err(error),
                other => other?,
            }
        }
        if self.member.catalog().has_deleted_tenant(tenant) {
            self.sweep_audit(Some(tenant)).await?;
        }
        damage.and(self.sweep_assets(tenant).await)
    }

    /// What fails here is left to the next sweep.
    pub(crate) fn retire_soon(&self, histories: Vec<String>) {
        if histories.is_empty() {
            return;
        }
        let api = self.clone();
        self.env.spawn(async move {
            for key in histories {
                if let Err(error) = api.retire(&key).await {
                    tracing::debug!(key, %error, "a replaced history stays for now");
                }
            }
        });
    }

    /// If a history is garbage, deletes the versions that only it names, and then itself.
    async fn retire(&self, key: &str) -> Result<()> {
        let catalog = self.member.catalog();
        let Some((tenant, function, revision)) = history::parse_key(key) else { return Ok(()) };
        let function = catalog.function(function);
        let in_use =
            function.and_then(|function| history::key(function)).is_some_and(|current| current == key);
        if in_use || catalog.revision(tenant) <= revision {
            return Ok(());
        }
        let current = match function {
            Some(function) => self.stored_history(function).await?,
            None => Default::default(),
        };
        let old = match self.read_history(key).await {
            // Another sweep was first.
            Err(error) if error.code == history::REPLACED => return Ok(()),
            old => old?,
        };
        for version in &old.versions {
            if current.versions.iter().all(|kept| kept.id != version.id) {
                self.runtimes.versions().delete(version.id).await.map_err(ApiError::unavailable)?;
                self.store(|| self.bucket.delete(vec![source_maps::key(version.id)])).await?;
            }
        }
        self.store(|| self.bucket.delete(vec![key.to_owned()])).await
    }

    async fn sweep_assets(&self, tenant: TenantId) -> Result<bool> {
        let stored = self.assets.stored(tenant).await?;
        let unused = self.unused(&self.member.catalog(), tenant, stored).await?;
        let expired_ms = self
            .env
            .at_earliest_ms(self.env.wall_ms())
            .saturating_sub(2 * Uploading::LIFETIME.as_millis() as u64);
        let Some(newest_ms) = unused.iter().map(|file| file.started_ms).max() else { return Ok(true) };
        if unused.iter().any(|file| file.started_ms < expired_ms) {
            crate::access::unlimited(self.fence_uploads(tenant, expired_ms)).await?;
        }

        // Only a catalog that holds the fence can say that a file is unused for good.
        let catalog = self.member.catalog();
        let fence_ms = match catalog.tenant(tenant) {
            Some(tenant) => tenant.uploads_from_ms,
            None if catalog.revision(tenant) > 0 => u64::MAX,
            None => 0,
        };
        let fenced = unused.into_iter().filter(|file| file.started_ms < fence_ms).collect();
        let garbage: Vec<_> =
            self.unused(&catalog, tenant, fenced).await?.into_iter().map(|file| file.key).collect();
        for keys in garbage.chunks(1000) {
            self.store(|| self.bucket.delete(keys.to_vec())).await?;
        }
        Ok(newest_ms < fence_ms)
    }

    pub(crate) async fn fence_uploads(&self, tenant: TenantId, before_ms: u64) -> Result<()> {
        self.edit(tenant, |draft| {
            if let Some(old) = draft.catalog.tenant(tenant).filter(|old| old.uploads_from_ms < before_ms) {
                draft.push(Edit::PutTenant(Tenant { uploads_from_ms: before_ms, ..Tenant::clone(old) }));
            }
            Ok(())
        })
        .await
    }

    /// The files that no kept version needs.
    async fn unused(&self, catalog: &Catalog, tenant: TenantId, files: Vec<Stored>) -> Result<Vec<Stored>> {
        let mut by_function = BTreeMap::<_, Vec<_>>::new();
        files.into_iter().for_each(|file| by_function.entry(file.function.clone()).or_default().push(file));
        let mut unused = Vec::new();
        for (name, mut files) in by_function {
            if let Some(function) = catalog.function_named(tenant, &name) {
                match self.leave_out_needed(function, &mut files).await {
                    Err(error) if error.code == DAMAGED => {
                        tracing::warn!(%tenant, function = name, %error, "all of a function's assets stay");
                        continue;
                    }
                    other => other?,
                }
            }
            unused.extend(files);
        }
        Ok(unused)
    }

    async fn leave_out_needed(&self, function: &Function, files: &mut Vec<Stored>) -> Result<()> {
        let history = self.stored_history(function).await?;
        if history.has_unread() {
            files.clear();
        }
        for manifest in BTreeSet::from_iter(history.versions.iter().filter_map(|kept| kept.assets.clone())) {
            let needed = self.assets.needed_by(&manifest).await?;
            files.retain(|file| !needed.contains(file.kept_for()));
        }
        Ok(())
    }
}
