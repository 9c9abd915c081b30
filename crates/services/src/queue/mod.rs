//! Queues. Each is one object, so a send that returned is saved, and stays until a consumer's
//! verdict on it is saved too.

mod backlog;
mod calls;
mod delivery;
mod gauges;
mod lease;
mod producer;
mod routes;
mod service;
mod settings;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use leasehold_model::{
    Kind, Lru, NamespaceId, ObjectId, ObjectKey, TenantId, VersionId,
    catalog::{Catalog, Tenant},
};
use leasehold_native::{ByIdentity, Native, Place};
use leasehold_runtime::{Format, Runtimes};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use self::backlog::Backlog;
pub use self::producer::fuzz;
pub(crate) use self::{
    producer::{BATCH_BYTES, BATCH_MESSAGES},
    service::QUEUES,
};

const KIND: Kind = Kind::numbered(3);
const DELAY_SECONDS: u32 = 86_400;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Message {
    id: [u8; 16],
    sent_ms: u64,
    format: Format,
    body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Verdict {
    Ack,
    /// A failed attempt. With no delay given, the consumer's own applies.
    Retry {
        delay_seconds: Option<u32>,
    },
    /// Back in line, with no attempt counted.
    Release {
        delay_seconds: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Metrics {
    backlog_count: u64,
    backlog_bytes: u64,
    oldest_message_timestamp: u64,
}

#[derive(Clone)]
pub(crate) struct Queues {
    backlogs: Native<Backlog>,
    runtimes: Runtimes,
    /// Whether each version that has failed a batch has a handler at all.
    handlers: Arc<Lru<VersionId, Arc<OnceCell<bool>>>>,
}

fn place(queue: NamespaceId, tenant: &Tenant) -> Place {
    Place::new(ObjectKey { kind: KIND, namespace: queue, id: ObjectId([0; 32]) }, tenant.group)
}

impl Queues {
    /// Every queue, with all that its object's decisions depend on.
    fn configured(
        catalog: &Catalog,
        tenant: TenantId,
    ) -> Vec<(Place, impl PartialEq + Clone + Send + use<>)> {
        let queues =
            catalog.namespaces_of(tenant).filter(|it| it.detail.kind() == KIND).filter_map(|queue| {
                let runs = queue.detail.function().and_then(|consumer| crate::runnable(catalog, consumer));
                let tenant = catalog.tenant(queue.tenant)?;
                Some((
                    place(queue.id, tenant),
                    (ByIdentity::of(queue), ByIdentity::of(tenant), runs.is_some()),
                ))
            });
        queues.collect()
    }
}
