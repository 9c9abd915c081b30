//! Each queue's backlog as metrics, on the node that owns it. A queue that waits is closed, so its last figures are kept.

use std::{collections::BTreeMap, time::Duration};

use leasehold_member::{Member, Owner};
use leasehold_model::{Env, NamespaceId};
use metrics::Gauge;
use parking_lot::Mutex;

use super::Metrics;

const EVERY: Duration = Duration::from_secs(2);

static NOTED: Mutex<BTreeMap<NamespaceId, Noted>> = Mutex::new(BTreeMap::new());

struct Noted {
    metrics: Metrics,
    gauges: Option<[Gauge; 2]>,
}

pub(super) fn note(queue: NamespaceId, metrics: Metrics) {
    NOTED.lock().entry(queue).or_insert(Noted { metrics, gauges: None }).metrics = metrics;
}

pub(super) async fn publish_forever(env: Env, member: Member) {
    loop {
        env.sleep(EVERY).await;
        let (catalog, now_ms) = (member.catalog(), env.wall_ms());
        NOTED.lock().retain(|id, Noted { metrics, gauges }| {
            let queue = catalog.namespace(*id).and_then(|queue| Some((queue, catalog.tenant(queue.tenant)?)));
            let is_owned = |(_, tenant): &(_, &std::sync::Arc<_>)| {
                matches!(member.owner(super::place(*id, tenant).shard), Some(Owner::Local(_)))
            };
            let waiting = queue.filter(is_owned).filter(|_| metrics.backlog_count > 0);
            let Some((queue, tenant)) = waiting else {
                gauges.iter().flatten().for_each(|gauge| gauge.set(0));
                return false;
            };
            let labels = || [("tenant", tenant.name.clone()), ("queue", queue.name.clone())];
            let names = ["leasehold_queue_backlog_messages", "leasehold_queue_oldest_message_seconds"];
            let [count, age] =
                gauges.get_or_insert_with(|| names.map(|name| metrics::gauge!(name, &labels())));
            count.set(metrics.backlog_count as f64);
            age.set(Duration::from_millis(now_ms.saturating_sub(metrics.oldest_message_timestamp)));
            true
        });
    }
}
