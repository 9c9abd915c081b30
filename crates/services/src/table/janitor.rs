//! Deletes the bodies of deleted namespaces, and has others [moved](super::rehoming) that are away from home.
//!
//! A deleted namespace's partitions are forgotten, and their ledgers with them. So a namespace is
//! entered in its group's register before its first file is written, and stays there until its
//! folder has been emptied.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use axum::Router;
use leasehold_bucket::{BucketError, BucketTag};
use leasehold_model::{Kind, Lru, NamespaceId, ObjectId, ObjectKey, TenantId, Tick};
use leasehold_native::{Call, Failure, Jobs, Native, NativeNode, Object, Place, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{Table, Tables, chunk};
use crate::service::Resource;

const CHECK_EVERY_MS: u64 = 30_000;
/// How often an uploader enters a namespace again, since a bucket that it has left is struck from the register.
const ENTER_EVERY: Duration = Duration::from_secs(60);
/// By then, any upload that counted on an entry has written a file or lost its reservation.
const ENTRY_BINDS_MS: u64 = 600_000;

#[derive(Clone)]
pub(super) struct Janitor {
    node: NativeNode,
    registers: Native<Register>,
    entered_at: Arc<Lru<(NamespaceId, Option<BucketTag>), Tick>>,
}

impl Janitor {
    pub fn start(node: &NativeNode) -> (Self, Jobs<Register>) {
        let (registers, jobs) = Native::start(node);
        (Self { node: node.clone(), registers, entered_at: Arc::new(Lru::new(4 << 20)) }, jobs)
    }

    pub fn router(&self) -> Router {
        let registers = &self.registers;
        registers.route::<Enter>().merge(registers.route::<Unregister>()).merge(registers.route::<Left>())
    }

    pub async fn register(
        &self,
        table: &Table,
        bucket: Option<BucketTag>,
    ) -> std::result::Result<(), Failure> {
        let (folder, now) = ((table.namespace, bucket), self.node.env.now());
        if self.entered_at.get(&folder).is_none_or(|at| bucket.is_some() && now - at > ENTER_EVERY) {
            let id = ObjectId(std::array::from_fn(|index| table.group.0.to_le_bytes()[index % 2]));
            let key = ObjectKey { kind: Kind::JANITOR, namespace: NamespaceId([0; 16]), id };
            let revision = self.node.member.catalog().revision(table.tenant);
            let enter = Enter { namespace: table.namespace, tenant: table.tenant, revision, bucket };
            self.registers.call(Place::new(key, table.group), enter).await?;
            self.entered_at.insert(folder, now, 0);
        }
        Ok(())
    }
}

/// A look at some namespaces, each with the log buckets that it has used.
pub(super) struct Pass {
    namespaces: Vec<(NamespaceId, Vec<BucketTag>)>,
    are_deleted: bool,
    _running: Arc<()>,
}

pub(super) async fn pass(tables: Tables, place: Place, pass: Pass) {
    for (namespace, buckets) in &pass.namespaces {
        if pass.are_deleted {
            tables.erase(place, *namespace, buckets).await;
        } else {
            tables.rehome(place, *namespace, buckets).await;
        }
    }
}

impl Tables {
    /// The entry is struck only by a pass that finds nothing, so uploads that were under way at
    /// the deletion are caught too.
    async fn erase(&self, register: Place, namespace: NamespaceId, buckets: &[BucketTag]) {
        let mut is_empty = true;
        for bucket in buckets.iter().copied().map(Some).chain([None]) {
            let deleted = self.delete_folder(namespace, bucket).await;
            is_empty &= deleted == Ok(0);
            match deleted {
                Ok(0) => {}
                Ok(files) => tracing::info!(%namespace, files, "deleted the bodies of a deleted namespace"),
                Err(error) => tracing::warn!(%namespace, %error, "could not delete bodies; will try again"),
            }
        }
        if is_empty {
            drop(self.janitor.registers.call(register, Unregister(namespace)).await);
        }
    }

    async fn rehome(&self, register: Place, namespace: NamespaceId, buckets: &[BucketTag]) {
        let Some(table) = Resource::find(&self.node.member.catalog(), namespace).map(|it| it.table()) else {
            return;
        };
        for &bucket in buckets {
            if !self.is_away(&table, Some(bucket)) {
                continue;
            }
            match self.folder(namespace, Some(bucket)).await.map(|names| names.is_empty()) {
                // A listing may be wrongly blank, so the rows must agree. What fails is left to the next pass.
                Ok(is_empty) => {
                    if self.move_out_of(&table, bucket).await == Ok(true) && is_empty {
                        drop(self.janitor.registers.call(register, Left(namespace, bucket)).await);
                    }
                }
                Err(error) => tracing::warn!(%namespace, %error, "could not move bodies; will try again"),
            }
        }
    }

    async fn folder(
        &self,
        namespace: NamespaceId,
        bucket: Option<BucketTag>,
    ) -> std::result::Result<Vec<String>, BucketError> {
        let listed = self.bucket(bucket).list(&chunk::folder(namespace)).await?;
        Ok(listed.into_iter().map(|file| file.key).collect())
    }

    async fn delete_folder(
        &self,
        namespace: NamespaceId,
        bucket: Option<BucketTag>,
    ) -> std::result::Result<usize, BucketError> {
        let names = self.folder(namespace, bucket).await?;
        let count = names.len();
        self.bucket(bucket).delete(names).await.map(|()| count)
    }
}

pub(super) struct Register {
    check_ms: u64,
    /// For the other namespaces and for the deleted. Each is alive while its pass runs, which for a large folder is
    /// longer than the time between two.
    passes: [Weak<()>; 2],
}

/// The table is made when it is first needed, since a step of the schema would keep 0.3.0 from opening the register.
fn has_log_buckets(turn: &Turn) -> Result<bool> {
    Ok(turn.value::<bool>("SELECT 1 FROM sqlite_schema WHERE name = 'log_buckets'", [])?.is_some())
}

impl Object for Register {
    const SCHEMA: &'static [&'static str] = &["
        CREATE TABLE namespaces (id BLOB PRIMARY KEY, tenant BLOB NOT NULL, revision INTEGER NOT NULL)
        WITHOUT ROWID;
    "];

    type Job = Pass;

    fn kinds() -> Vec<Kind> {
        vec![Kind::JANITOR]
    }

    fn open(_: &Turn) -> Result<Self> {
        Ok(Self { check_ms: 0, passes: Default::default() })
    }

    fn advance(&mut self, turn: &Turn, jobs: &mut Vec<Self::Job>) -> Result<Option<u64>> {
        if self.check_ms <= turn.now_ms {
            self.check_ms = turn.now_ms + CHECK_EVERY_MS;
            let entries = turn.rows("SELECT id, tenant FROM namespaces", [], |row| {
                Ok((NamespaceId(row.get(0)?), TenantId(row.get(1)?)))
            })?;
            let (mut lists, has_log_buckets) = ([Vec::new(), Vec::new()], has_log_buckets(turn)?);
            for (id, tenant) in entries {
                let is_deleted = turn.catalog.is_deleted(id) || turn.catalog.has_deleted_tenant(tenant);
                let sql = "SELECT bucket FROM log_buckets WHERE namespace = ?";
                let buckets =
                    has_log_buckets.then(|| turn.rows(sql, [id.0], |row| row.get(0).map(BucketTag)));
                let buckets = buckets.transpose()?.unwrap_or_default();
                if is_deleted || !buckets.is_empty() {
                    lists[usize::from(is_deleted)].push((id, buckets));
                }
            }
            for ((namespaces, last), are_deleted) in
                lists.into_iter().zip(&mut self.passes).zip([false, true])
            {
                if !namespaces.is_empty() && last.strong_count() == 0 {
                    let running = Arc::default();
                    *last = Arc::downgrade(&running);
                    jobs.push(Pass { namespaces, are_deleted, _running: running });
                }
            }
        }
        Ok(turn.value::<bool>("SELECT 1 FROM namespaces", [])?.map(|_| self.check_ms))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Enter {
    namespace: NamespaceId,
    tenant: TenantId,
    /// A revision of the tenant at which the namespace had been created. Only nodes of 0.4.0 and before go by it.
    revision: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bucket: Option<BucketTag>,
}

impl Call for Enter {
    type Object = Register;
    type Reply = ();
    const NAME: &'static str = "janitor.enter";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Register, turn: &Turn) -> Result<()> {
        if let Some(BucketTag(bucket)) = self.bucket {
            turn.db.execute_batch(
                "CREATE TABLE IF NOT EXISTS log_buckets (namespace, bucket, entered_ms, PRIMARY KEY (namespace, bucket))
                 WITHOUT ROWID",
            )?;
            turn.execute(
                "REPLACE INTO log_buckets VALUES (?, ?, ?)",
                params![self.namespace.0, bucket, turn.latest_ms()],
            )?;
        }
        let row = params![self.namespace.0, self.tenant.0, self.revision];
        turn.execute("INSERT OR IGNORE INTO namespaces VALUES (?, ?, ?)", row).map(drop)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Unregister(NamespaceId);

impl Call for Unregister {
    type Object = Register;
    type Reply = ();
    const NAME: &'static str = "janitor.strike";

    fn run(self, _: &mut Register, turn: &Turn) -> Result<()> {
        if has_log_buckets(turn)? {
            turn.execute("DELETE FROM log_buckets WHERE namespace = ?", [self.0.0])?;
        }
        turn.execute("DELETE FROM namespaces WHERE id = ?", [self.0.0]).map(drop)
    }
}

/// A namespace has no files left in a bucket.
#[derive(Clone, Serialize, Deserialize)]
struct Left(NamespaceId, BucketTag);

impl Call for Left {
    type Object = Register;
    type Reply = ();
    const NAME: &'static str = "janitor.left";

    fn run(self, _: &mut Register, turn: &Turn) -> Result<()> {
        let sql = "DELETE FROM log_buckets WHERE namespace = ? AND bucket = ? AND entered_ms + ? < ?";
        turn.execute(sql, params![self.0.0, self.1.0, ENTRY_BINDS_MS, turn.earliest_ms()]).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Driven, NAMESPACE, TENANT};

    #[test]
    fn a_bucket_stays_in_the_register_while_an_uploader_may_count_on_that() {
        let (mut register, bucket) = (Driven::<Register>::new(), BucketTag(7));
        register.call(Enter { namespace: NAMESPACE, tenant: TENANT, revision: 0, bucket: Some(bucket) });
        for kept in [vec![(NAMESPACE, vec![bucket])], Vec::new()] {
            register.call(Left(NAMESPACE, bucket));
            register.jobs();
            register.pass(ENTRY_BINDS_MS + 1);
            assert_eq!(Vec::from_iter(register.jobs().into_iter().flat_map(|pass| pass.namespaces)), kept);
        }
        register.edit(leasehold_model::catalog::Edit::DeleteNamespace(NAMESPACE));
        register.pass(CHECK_EVERY_MS);
        assert_eq!(register.jobs()[0].namespaces, [(NAMESPACE, Vec::new())]);
    }

    #[test]
    fn a_tenant_that_is_gone_loses_its_bodies_but_one_that_is_unknown_keeps_them() {
        let mut register = Driven::<Register>::new();
        for (id, tenant) in [(8, TENANT), (9, TenantId([9; 16]))] {
            register.call(Enter { namespace: NamespaceId([id; 16]), tenant, revision: 0, bucket: None });
        }
        register.edit(leasehold_model::catalog::Edit::DeleteTenant(TENANT));
        register.pass(CHECK_EVERY_MS);
        assert_eq!(register.jobs()[0].namespaces, [(NamespaceId([8; 16]), Vec::new())]);
    }

    #[test]
    fn a_pass_begins_only_once_the_last_has_ended() {
        let mut register = Driven::<Register>::new();
        register.call(Enter { namespace: NAMESPACE, tenant: TENANT, revision: 0, bucket: None });
        register.edit(leasehold_model::catalog::Edit::DeleteNamespace(NAMESPACE));
        register.pass(5 * CHECK_EVERY_MS);
        assert_eq!(register.jobs().len(), 1);
        register.pass(CHECK_EVERY_MS);
        assert_eq!(register.jobs().len(), 1);
    }
}
