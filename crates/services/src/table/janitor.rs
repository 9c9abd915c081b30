//! Deletes the bodies of namespaces that have left the catalog.
//!
//! A deleted namespace's partitions are forgotten, and their ledgers with them. So a namespace is
//! entered in its group's register before its first file is written, and stays there until its
//! folder has been emptied. A register's owner may have an older catalog than the uploader had, in
//! which the namespace doesn't exist *yet*; the tenant's revision tells that from a deletion.

use std::sync::{Arc, Weak};

use axum::Router;
use leasehold_bucket::{Bucket, BucketError};
use leasehold_model::{Kind, Lru, NamespaceId, ObjectId, ObjectKey, TenantId};
use leasehold_native::{Call, Failure, Native, NativeNode, Object, Place, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{Table, chunk};

const CHECK_EVERY_MS: u64 = 30_000;

#[derive(Clone)]
pub(super) struct Janitor {
    node: NativeNode,
    bucket: Bucket,
    registers: Native<Register>,
    registered: Arc<Lru<NamespaceId, ()>>,
}

impl Janitor {
    pub fn start(node: &NativeNode, bucket: Bucket) -> Self {
        let (registers, jobs) = Native::start(node);
        let janitor = Self { node: node.clone(), bucket, registers, registered: Arc::new(Lru::new(4 << 20)) };
        jobs.run_with(janitor.clone(), Self::empty);
        janitor
    }

    pub fn router(&self) -> Router {
        self.registers.route::<Enter>().merge(self.registers.route::<Unregister>())
    }

    pub async fn register(&self, table: &Table) -> std::result::Result<(), Failure> {
        if self.registered.get(&table.namespace).is_none() {
            let id = ObjectId(std::array::from_fn(|index| table.group.0.to_le_bytes()[index % 2]));
            let key = ObjectKey { kind: Kind::JANITOR, namespace: NamespaceId([0; 16]), id };
            let revision = self.node.member.catalog().revision(table.tenant);
            let enter = Enter { namespace: table.namespace, tenant: table.tenant, revision };
            self.registers.call(Place::new(key, table.group), enter).await?;
            self.registered.insert(table.namespace, (), 0);
        }
        Ok(())
    }

    /// The entry is struck only by a pass that finds nothing, so uploads that were under way at
    /// the deletion are caught too.
    async fn empty(self, place: Place, (deleted, _running): (Vec<NamespaceId>, Arc<()>)) {
        for namespace in deleted {
            match self.delete_folder(namespace).await {
                Ok(0) => drop(self.registers.call(place, Unregister(namespace)).await),
                Ok(files) => tracing::info!(%namespace, files, "deleted the bodies of a deleted namespace"),
                Err(error) => tracing::warn!(%namespace, %error, "could not delete bodies; will try again"),
            }
        }
    }

    async fn delete_folder(&self, namespace: NamespaceId) -> std::result::Result<usize, BucketError> {
        let listed = self.bucket.list(&chunk::folder(namespace)).await?;
        let names: Vec<_> = listed.into_iter().map(|file| file.key).collect();
        let count = names.len();
        self.bucket.delete(names).await.map(|()| count)
    }
}

struct Register {
    check_ms: u64,
    /// Alive while a pass runs, which for a large folder is longer than the time between two.
    pass: Weak<()>,
}

impl Object for Register {
    const SCHEMA: &'static [&'static str] = &["
        CREATE TABLE namespaces (id BLOB PRIMARY KEY, tenant BLOB NOT NULL, revision INTEGER NOT NULL)
        WITHOUT ROWID;
    "];

    type Job = (Vec<NamespaceId>, Arc<()>);

    fn kinds() -> Vec<Kind> {
        vec![Kind::JANITOR]
    }

    fn open(_: &Turn) -> Result<Self> {
        Ok(Self { check_ms: 0, pass: Weak::new() })
    }

    fn advance(&mut self, turn: &Turn, jobs: &mut Vec<Self::Job>) -> Result<Option<u64>> {
        if self.check_ms <= turn.now_ms {
            self.check_ms = turn.now_ms + CHECK_EVERY_MS;
            let entries = turn.rows("SELECT id, tenant, revision FROM namespaces", [], |row| {
                Ok((NamespaceId(row.get(0)?), TenantId(row.get(1)?), row.get::<_, u64>(2)?))
            })?;
            let deleted = entries.into_iter().filter(|(id, tenant, revision)| {
                turn.catalog.namespace(*id).is_none() && turn.catalog.revision(*tenant) >= *revision
            });
            let deleted: Vec<_> = deleted.map(|(id, ..)| id).collect();
            if !deleted.is_empty() && self.pass.strong_count() == 0 {
                let running = Arc::default();
                self.pass = Arc::downgrade(&running);
                jobs.push((deleted, running));
            }
        }
        Ok(turn.value::<bool>("SELECT 1 FROM namespaces", [])?.map(|_| self.check_ms))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Enter {
    namespace: NamespaceId,
    tenant: TenantId,
    /// A revision of the tenant at which the namespace had been created.
    revision: u64,
}

impl Call for Enter {
    type Object = Register;
    type Reply = ();
    const NAME: &'static str = "janitor.enter";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Register, turn: &Turn) -> Result<()> {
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
        turn.execute("DELETE FROM namespaces WHERE id = ?", [self.0.0]).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Driven, NAMESPACE, TENANT};

    #[test]
    fn a_pass_begins_only_once_the_last_has_ended() {
        let mut register = Driven::<Register>::new();
        register.call(Enter { namespace: NAMESPACE, tenant: TENANT, revision: 0 });
        register.pass(5 * CHECK_EVERY_MS);
        assert_eq!(register.jobs().len(), 1);
        register.pass(CHECK_EVERY_MS);
        assert_eq!(register.jobs().len(), 1);
    }
}
