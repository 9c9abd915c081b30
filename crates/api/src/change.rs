//! Changes the catalog. A change is drafted against one revision of its tenant and commits only at
//! that revision, so every check that it made still holds. If it loses a race it is drafted again.

use std::{sync::Arc, time::Duration};

use http::StatusCode;
use leasehold_bucket::Backoff;
use leasehold_control::StateVersion;
use leasehold_member::CommitError;
use leasehold_model::{
    GroupId, Kind, TenantId,
    catalog::{Catalog, CodeUpdate, Conflict, Edit, Function, Namespace, Tenant, Transaction},
};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::{
    Api,
    access::function::check_edits,
    audit::{note_edits, save_entry},
    auth::function_in,
    envelope::{ApiError, Result},
    history,
    tenants::domains::taken_by_another,
};

/// How long a request waits for its turn, and then how long it goes on losing races.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
/// Uploads that one tenant may have in one node's memory.
const CONCURRENT_UPLOADS: usize = 8;
const CONCURRENT_TAILS: usize = 16;

/// Keeps one tenant's requests to one node from racing each other, or filling its memory.
pub struct Turns {
    change: Mutex<()>,
    uploads: Arc<Semaphore>,
    tails: Arc<Semaphore>,
}

/// Edits to one tenant, and the catalog as it will be with them.
pub struct Draft {
    pub catalog: Catalog,
    pub tenant: TenantId,
    pub now_ms: u64,
    edits: Vec<Edit>,
}

impl Draft {
    pub fn new(catalog: Catalog, tenant: TenantId, now_ms: u64) -> Self {
        Self { catalog, tenant, now_ms, edits: Vec::new() }
    }

    pub fn push(&mut self, edit: Edit) {
        // Routes that stand in for a tenant's grants are recorded as grants before one of them goes.
        if let Edit::DeleteRoute { .. } = edit
            && let Some(tenant) = self.catalog.tenant(self.tenant).filter(|tenant| tenant.domains.is_none())
        {
            let domains = Some(self.catalog.domains_of(tenant).into_owned());
            self.push(Edit::PutTenant(Tenant { domains, ..Tenant::clone(tenant) }));
        }
        self.catalog.apply(edit.clone());
        self.edits.push(edit);
    }

    pub fn edits(&self) -> usize {
        self.edits.len()
    }

    pub fn function(&self, name: &str) -> Result<Function> {
        function_in(&self.catalog, self.tenant, name).map(|function| Function::clone(function))
    }

    pub fn put_function(&mut self, function: Function) {
        if self.catalog.function(function.id).is_none_or(|old| **old != function) {
            self.push(Edit::PutFunction(Function { modified_ms: self.now_ms, ..function }));
        }
    }

    pub fn put_namespace(&mut self, namespace: Namespace) {
        if self.catalog.namespace(namespace.id).is_none_or(|old| **old != namespace) {
            self.push(Edit::PutNamespace(namespace));
        }
    }

    /// The keys of the history files that the edits let go of, and of those that they take up.
    fn histories(&self, before: &Catalog) -> (Vec<String>, Vec<String>) {
        let touched = self.edits.iter().filter_map(|edit| match edit {
            Edit::PutFunction(Function { id, .. }) | Edit::DeleteFunction(id) => Some(*id),
            _ => None,
        });
        let key = |catalog: &Catalog, id| history::key(catalog.function(id)?);
        let (old, new): (Vec<_>, Vec<_>) = touched
            .map(|id| (key(before, id), key(&self.catalog, id)))
            .filter(|(old, new)| old != new)
            .unzip();
        (old.into_iter().flatten().collect(), new.into_iter().flatten().collect())
    }
}

/// A change that is in the coordinator's log, but that some nodes may not know yet.
#[must_use]
pub struct Saved<T> {
    value: T,
    version: StateVersion,
    /// Where the tenant's objects may be.
    groups: Vec<GroupId>,
    /// The tenant, if it had classes, whose objects may have sockets open to old code.
    with_objects: Option<TenantId>,
    /// The functions whose objects it waits for, as it left them. A later change may defer their update.
    awaited: Vec<Function>,
    replaced: Vec<String>,
}

fn awaited_function(edit: Edit) -> Option<Function> {
    let Edit::PutFunction(function) = edit else { return None };
    (!matches!(function.code_update, Some(CodeUpdate::Deferred { .. }))).then_some(function)
}

pub(crate) fn busy() -> ApiError {
    ApiError::new(
        StatusCode::TOO_MANY_REQUESTS,
        10429,
        "this account has too much in progress; try again soon",
    )
}

impl Api {
    fn turns(&self, tenant: TenantId) -> Arc<Turns> {
        let new = || {
            Turns {
                change: Mutex::new(()),
                uploads: Semaphore::new(CONCURRENT_UPLOADS).into(),
                tails: Semaphore::new(CONCURRENT_TAILS).into(),
            }
            .into()
        };
        self.turns.lock().entry(tenant).or_insert_with(new).clone()
    }

    pub(crate) async fn upload_turn(&self, tenant: TenantId) -> Result<OwnedSemaphorePermit> {
        let turn = self.env.timeout(PATIENCE, self.turns(tenant).uploads.clone().acquire_owned()).await;
        turn.ok().and_then(std::result::Result::ok).ok_or_else(busy)
    }

    pub(crate) fn tail_place(&self, tenant: TenantId) -> Result<OwnedSemaphorePermit> {
        self.turns(tenant).tails.clone().try_acquire_owned().map_err(|_| busy())
    }

    pub(crate) fn draft(&self, tenant: TenantId) -> Draft {
        Draft::new(Catalog::clone(&self.member.catalog()), tenant, self.env.wall_ms())
    }

    /// Makes a change that needs nothing from the bucket, and waits until it holds everywhere.
    pub async fn edit<T>(&self, tenant: TenantId, edit: impl Fn(&mut Draft) -> Result<T>) -> Result<T> {
        self.change(tenant, |mut draft| std::future::ready(edit(&mut draft).map(|value| (draft, value))))
            .await
    }

    /// Makes a change, and waits until it holds everywhere.
    pub async fn change<T, F>(&self, tenant: TenantId, attempt: impl FnMut(Draft) -> F) -> Result<T>
    where
        F: Future<Output = Result<(Draft, T)>>,
    {
        let saved = self.save(tenant, attempt).await?;
        self.spread(saved).await
    }

    pub(crate) async fn save<T, F>(
        &self,
        tenant: TenantId,
        mut attempt: impl FnMut(Draft) -> F,
    ) -> Result<Saved<T>>
    where
        F: Future<Output = Result<(Draft, T)>>,
    {
        let turns = self.turns(tenant);
        let _turn = self.env.timeout(PATIENCE, turns.change.lock()).await.map_err(|_| busy())?;
        let deadline = self.env.now() + PATIENCE;
        let mut backoff = Backoff::default();
        while self.env.now() < deadline {
            let draft = self.draft(tenant);
            let before = draft.catalog.clone();
            let (revision, groups) = (before.revision(tenant), before.groups_of(tenant));
            let with_objects =
                before.namespaces_of(tenant).any(|it| it.detail.kind() == Kind::Durable).then_some(tenant);
            let (draft, value) = match attempt(draft).await {
                Ok(drafted) => drafted,
                // The files that it read may have been replaced meanwhile.
                Err(_) if self.member.catalog().revision(tenant) != revision => continue,
                Err(error) => return Err(error),
            };
            if draft.edits.is_empty() {
                // This may be the retry of a change that was saved, and has yet to spread.
                let version = self.member.catalog_version();
                let (awaited, replaced) = Default::default();
                return Ok(Saved { value, version, groups, with_objects, awaited, replaced });
            }
            // A request that was authenticated before its tenant was deleted must not revive it.
            if before.has_deleted_tenant(tenant) {
                return Err(ApiError::forbidden("the tenant has been deleted"));
            }
            for edit in &draft.edits {
                if let Edit::PutNamespace(namespace) = edit {
                    self.offers.check_resource(self.member.format(), namespace)?;
                }
            }
            check_edits(&before, &draft.catalog, &draft.edits)?;
            save_entry().await?;
            let (replaced, written) = draft.histories(&before);
            match self.member.commit(Transaction { tenant, revision, edits: draft.edits.clone() }).await {
                Ok(version) => {
                    note_edits(self.offers, &before, &draft.edits);
                    let awaited = draft.edits.into_iter().filter_map(awaited_function).collect();
                    return Ok(Saved { value, version, groups, with_objects, awaited, replaced });
                }
                Err(CommitError::Conflict(Conflict::Stale)) => self.retire_soon(written),
                Err(CommitError::Conflict(Conflict::Taken(name))) => {
                    return Err(taken_by_another(&name));
                }
                Err(error) => return Err(ApiError::unavailable(error)),
            }
            backoff.wait(&self.env).await;
        }
        Err(busy())
    }

    pub(crate) async fn spread<T>(&self, saved: Saved<T>) -> Result<T> {
        let (version, member) = (saved.version, &self.member);
        tokio::try_join!(member.everywhere(version, saved.groups.clone()), member.mark(version)).map_err(
            |_| {
                ApiError::unavailable(
                    "the change is saved, but a node that is out of reach may not have it yet",
                )
            },
        )?;
        if let Some(tenant) = saved.with_objects {
            (self.until_old_code_is_closed)(tenant, saved.groups, saved.awaited).await;
        }
        self.retire_soon(saved.replaced);
        Ok(saved.value)
    }
}
