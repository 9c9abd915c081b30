//! What one node reports of itself to the node that an operator is asking.

use std::time::Duration;

use axum::{
    Json,
    extract::{Path, State},
};
use leasehold_model::{ObjectKey, ShardId, Tick};
use serde::{Deserialize, Serialize};

use crate::{
    Console,
    samples::{Activity, Counts, Levels},
};

pub const HOTTEST: usize = 8;
/// Finding the hottest objects walks them all, so it is done only for a watcher, and this seldom.
const HOTTEST_EVERY: Duration = Duration::from_secs(2);
/// Calls that were counted over longer than this say little about the present.
const HOTTEST_STALE: Duration = Duration::from_secs(10);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeReport {
    pub seconds: Vec<(u64, Counts)>,
    pub levels: Levels,
    pub activity: Activity,
    pub hottest: Vec<Hot>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Hot {
    pub shard: ShardId,
    pub key: ObjectKey,
    pub name: Option<String>,
    /// A second.
    pub calls: f64,
}

#[derive(Default)]
pub struct Hottest {
    taken_at: Option<Tick>,
    hottest: Vec<Hot>,
}

impl Console {
    pub(crate) async fn sample_forever(self) {
        // An alert sees a counter's first increase only if the counter was there before.
        for name in ["leasehold_node_deposed_total", "leasehold_object_open_failures_total"] {
            metrics::counter!(name).increment(0);
        }
        metrics::gauge!("leasehold_certificate_troubles").increment(0);
        loop {
            // On the second, so that different nodes' samples cover the same time.
            self.env.sleep(Duration::from_millis(1000 - self.env.wall_ms() % 1000)).await;
            let (console, second) = (self.clone(), (self.env.wall_ms() + 500) / 1000);
            let sample = move || {
                let storage = console.member.storage().borrow().clone();
                let health = storage.map(|storage| storage.health());
                let (failing_for, barred) = health.map_or((None, 0), |it| (it.failing_for, it.barred_shards));
                metrics::gauge!("leasehold_barred_shards").set(barred as f64);
                metrics::gauge!("leasehold_log_failing_seconds").set(failing_for.unwrap_or_default());
                metrics::gauge!("leasehold_lease_unrenewed_seconds").set(console.member.unrenewed_for());
                let metrics = (console.metrics)();
                console.recent.lock().record(second, &metrics);
            };
            self.env.offload(sample).await;
            self.env.sleep(Duration::from_millis(100)).await;
        }
    }

    fn hottest(&self) -> Vec<Hot> {
        let (mut hottest, now) = (self.hottest.lock(), self.env.now());
        let elapsed = hottest.taken_at.map_or(HOTTEST_STALE, |then| now - then);
        if elapsed >= HOTTEST_EVERY {
            let busiest = self.objects.take_busiest(HOTTEST).into_iter().filter(|_| elapsed < HOTTEST_STALE);
            let found = busiest.map(|busy| Hot {
                shard: busy.shard,
                key: busy.key,
                name: busy.name.map(|name| name.to_string()),
                calls: busy.calls as f64 / elapsed.as_secs_f64(),
            });
            *hottest = Hottest { taken_at: Some(now), hottest: found.collect() };
        }
        hottest.hottest.clone()
    }
}

pub async fn of_node(State(console): State<Console>, Path(since): Path<u64>) -> Json<NodeReport> {
    let env = console.env.clone();
    let report = move || {
        let hottest = console.hottest();
        let recent = console.recent.lock();
        NodeReport {
            seconds: recent.since(since),
            levels: recent.levels(),
            activity: recent.activity(),
            hottest,
        }
    };
    Json(env.offload(report).await)
}
