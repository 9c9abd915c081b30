//! Queues. Each is one object, so a send that returned is saved, and stays until a consumer's
//! verdict on it is saved too.

mod backlog;
mod calls;
mod delivery;
mod lease;
mod producer;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::Router;
use bytes::Bytes;
use leasehold_model::{
    Kind, Lru, NamespaceId, ObjectId, ObjectKey, VersionId,
    catalog::{Catalog, Detail, Tenant},
};
use leasehold_native::{ByIdentity, Native, NativeNode, Place};
use leasehold_runtime::{Format, Runtimes};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use self::backlog::Backlog;
pub use self::producer::fuzz;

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
    Place::new(ObjectKey { kind: Kind::Queue, namespace: queue, id: ObjectId([0; 32]) }, tenant.group)
}

impl Queues {
    pub fn start(node: &NativeNode, runtimes: Runtimes) -> Self {
        let (backlogs, jobs) = Native::start(node);
        let queues = Self { backlogs, runtimes, handlers: Arc::new(Lru::new(1 << 20)) };
        jobs.run_with(queues.clone(), Self::dispatch);
        queues.backlogs.follow_catalog(Self::configured);
        queues
    }

    /// Every queue, with all that its object's decisions depend on.
    fn configured(catalog: &Catalog) -> Vec<(Place, impl PartialEq + Clone + Send + use<>)> {
        let queues = catalog.namespaces().filter_map(|queue| {
            let Detail::Queue(settings) = &queue.detail else { return None };
            let runs =
                settings.consumer.as_ref().and_then(|consumer| crate::runnable(catalog, consumer.function));
            let tenant = catalog.tenant(queue.tenant)?;
            Some((place(queue.id, tenant), (ByIdentity::of(queue), ByIdentity::of(tenant), runs.is_some())))
        });
        queues.collect()
    }

    pub fn router(&self) -> Router {
        let queues = self.clone();
        let deliver = move |(place, delivery)| {
            queues.backlogs.node().env.spawn(queues.clone().deliver(place, delivery));
            async {}
        };
        NativeNode::receiver(delivery::NAME, deliver)
            .merge(self.backlogs.route::<calls::Push>())
            .merge(self.backlogs.route::<calls::Settle>())
            .merge(self.backlogs.route::<calls::Purge>())
            .merge(self.backlogs.route::<calls::Revision>())
            .merge(self.backlogs.route::<lease::Renew>())
    }
}
