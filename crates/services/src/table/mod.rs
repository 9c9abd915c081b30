//! The ordered table of keys that KV namespaces and R2 buckets are both made of.
//!
//! A table is [`PARTITIONS`] objects. A key's hash picks one, so a table's size and traffic spread
//! over nodes, and each key is linearizable. A small body lies in its row and is saved by the same
//! log write as the key. A large one lies in [a bucket nearby](rehoming), and its row points at it.

mod budgets;
mod calls;
mod chunk;
mod closing;
mod download;
mod janitor;
mod ledger;
mod listing;
mod partition;
mod rehoming;
mod reverting;
mod spares;
pub(crate) mod stored;
#[cfg(test)]
mod tests;
mod upload;
mod writing;

use std::sync::Arc;

use axum::Router;
use bytes::Bytes;
use leasehold_bucket::Buckets;
use leasehold_model::{GroupId, Kind, Lru, NamespaceId, ObjectId, ObjectKey, TenantId};
use leasehold_native::{Call, Failure, Jobs, Native, NativeNode, Place};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::budgets::Budgets;
pub use self::chunk::folder as bodies_folder;
pub(crate) use self::{
    calls::{Claim, Get, Write},
    chunk::Files,
    download::Keep,
    ledger::sweep,
    listing::{Item, Query, Scan, after, past},
    partition::{Job, Partition, Refusal},
    reverting::Revert,
    upload::{Inspect, Sink, Upload, UploadError},
    writing::WriteError,
};

/// Part of the stored format: changing it would move keys.
const PARTITIONS: u8 = 16;
const CHUNK_CACHE_BYTES: usize = 128 << 20;

/// One KV namespace or R2 bucket.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Table {
    pub kind: Kind,
    pub namespace: NamespaceId,
    pub tenant: TenantId,
    pub group: GroupId,
}

impl Table {
    pub fn place_of(&self, key: &str) -> Place {
        self.partition(partition_of(key))
    }

    pub fn places(self) -> impl Iterator<Item = Place> {
        (0..PARTITIONS).map(move |index| self.partition(index))
    }

    fn partition(&self, index: u8) -> Place {
        Place::new(
            ObjectKey { kind: self.kind, namespace: self.namespace, id: partition_id(index) },
            self.group,
        )
    }
}

fn partition_id(index: u8) -> ObjectId {
    let mut id = ObjectId([0; 32]);
    id.0[31] = index;
    id
}

/// The objects that a KV namespace or an R2 bucket is made of.
pub fn partition_ids() -> impl Iterator<Item = ObjectId> {
    (0..PARTITIONS).map(partition_id)
}

fn partition_of(key: &str) -> u8 {
    (xxh3_64(key.as_bytes()) % u64::from(PARTITIONS)) as u8
}

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The service's own description of the value.
    pub head: Bytes,
    pub expires_ms: Option<u64>,
    /// In a write whose sender doubts the time: the TTL, for the owner to [count down](crate::countdowns).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Content {
    Inline(Bytes),
    /// One set of files for each part of the upload, in order.
    Stored(Vec<Files>),
}

impl Content {
    pub fn size(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Stored(parts) => parts.iter().map(|files| files.size).sum(),
        }
    }

    /// Roughly how much memory this takes.
    pub fn weight(&self) -> usize {
        match self {
            Self::Inline(bytes) => bytes.len(),
            Self::Stored(parts) => size_of_val(parts.as_slice()),
        }
    }
}

/// This node's way to every table.
#[derive(Clone)]
pub(crate) struct Tables {
    node: NativeNode,
    buckets: Buckets,
    pub partitions: Native<Partition>,
    janitor: janitor::Janitor,
    /// Files never change, so these need no invalidation.
    chunks: Arc<Lru<String, Vec<Bytes>>>,
    budgets: Arc<Budgets>,
    spares: Arc<spares::Spares>,
    /// A node moves one body at a time.
    moving: Arc<tokio::sync::Mutex<()>>,
}

impl Tables {
    /// The partitions' jobs need other services, so they are left to the caller.
    pub fn start(node: &NativeNode, buckets: Buckets) -> (Self, Jobs<Partition>) {
        let (partitions, jobs) = Native::start(node);
        let (janitor, passes) = janitor::Janitor::start(node);
        let chunks = Arc::new(Lru::new(CHUNK_CACHE_BYTES));
        let tables = Self {
            node: node.clone(),
            buckets,
            partitions,
            janitor,
            chunks,
            budgets: Arc::default(),
            spares: Arc::default(),
            moving: Arc::default(),
        };
        passes.run_with(tables.clone(), janitor::pass);
        (tables, jobs)
    }

    pub fn router(&self) -> Router {
        let partitions = &self.partitions;
        (self.janitor.router())
            .merge(partitions.route::<Get>())
            .merge(partitions.route::<Write>())
            .merge(partitions.route::<Claim>())
            .merge(partitions.route::<Scan>())
            .merge(partitions.route::<reverting::Begin>())
            .merge(partitions.route::<Revert>())
            .merge(partitions.route::<ledger::Reserve>())
            .merge(partitions.route::<ledger::Hold>())
            .merge(partitions.route::<ledger::Abandon>())
            .merge(partitions.route::<ledger::Swept>())
            .merge(partitions.route::<ledger::Postpone>())
            .merge(partitions.route::<rehoming::Strays>())
            .merge(partitions.route::<rehoming::Replace>())
    }

    pub fn now_ms(&self) -> u64 {
        self.node.env.wall_ms()
    }

    /// Sends a call to the partition that holds `key`.
    pub async fn call<C>(&self, table: &Table, key: &str, call: C) -> Result<C::Reply, Failure>
    where
        C: Call<Object = Partition>,
    {
        self.partitions.call(table.place_of(key), call).await
    }

    pub async fn get(&self, table: &Table, key: &str) -> Result<Option<Entry>, Failure> {
        self.call(table, key, Get { key: key.to_owned(), content: true }).await
    }

    /// Sets or, for `None`, removes keys. Each key changes atomically, but not all of them together.
    pub async fn write(
        &self,
        table: &Table,
        changes: Vec<(String, Option<Entry>)>,
    ) -> Result<(), WriteError> {
        writing::spread(changes, |index, call| self.partitions.call(table.partition(index), call)).await
    }
}
