//! KV, R2, Queues, D1 and cron triggers on real clusters. What each call returns is compared with
//! stock workerd in the differential suite, and failures under load are in `faults::services`.

mod ai;
mod ai_order;
mod cache;
mod clock;
mod cron;
mod cron_fence;
mod d1;
mod d1_failover;
mod d1_files;
mod disk_shares;
mod email;
mod hyperdrive;
mod images;
mod kv;
mod loader;
mod odd_values;
mod queue_backlog;
mod queue_losses;
mod queue_repeats;
mod queues;
mod r2;
mod r2_deletion;
mod r2_s3;
pub mod secrets_store;
mod workers_cache;
mod workflows;

use futures::future::join_all;
use leasehold_testbed::{Account, App, Fleet, Reply, Script, api_result, client, reqwest::Method};
use serde_json::{Value, json};

/// A fleet that runs `app.js`, with one of each service.
pub struct Shop {
    pub fleet: Fleet,
    pub account: Account,
    kv: String,
    queue: String,
}

impl Shop {
    pub async fn start(nodes: usize) -> Self {
        Self::on(Fleet::start(1, nodes).await).await
    }

    pub async fn on(fleet: Fleet) -> Self {
        let mut shop =
            Self { account: fleet.account().await, fleet, kv: String::new(), queue: String::new() };
        let create =
            async |path, body, id| shop.api(Method::POST, path, body).await[id].as_str().unwrap().to_owned();
        let kv = create("/storage/kv/namespaces", json!({"title": "items"}), "id").await;
        let queue = create("/queues", json!({"queue_name": "jobs"}), "queue_id").await;
        let database = create("/d1/database", json!({"name": "shop"}), "uuid").await;
        create("/r2/buckets", json!({"name": "files"}), "name").await;
        let script = Script::new("shop", include_str!("app.js"))
            .set("limits", json!({"cpu_ms": 300_000}))
            .binding(json!({"type": "kv_namespace", "name": "KV", "namespace_id": kv}))
            .binding(json!({"type": "r2_bucket", "name": "R2", "bucket_name": "files"}))
            .binding(json!({"type": "queue", "name": "QUEUE", "queue_name": "jobs"}))
            .binding(json!({"type": "d1", "name": "DB", "id": database}));
        shop.fleet.deploy(script).await;
        (shop.kv, shop.queue) = (kv, queue);
        shop
    }

    pub async fn api(&self, method: Method, path: &str, body: Value) -> Value {
        api_result(self.account.request(&client(), method, path).json(&body)).await.unwrap()
    }

    pub async fn delete_kv(&self) {
        self.api(Method::DELETE, &format!("/storage/kv/namespaces/{}", self.kv), json!({})).await;
    }

    pub async fn add_consumer(&self, settings: Value) {
        let consumer = json!({"type": "worker", "script_name": "shop", "settings": settings});
        self.api(Method::POST, &format!("/queues/{}/consumers", self.queue), consumer).await;
    }

    /// Through the nth living node.
    pub fn app(&self, node: usize) -> App {
        self.fleet.app("shop").via(node)
    }

    pub async fn run(&self, node: usize, action: &str, arguments: Value) -> Value {
        attempt(&self.app(node), action, arguments).await.unwrap_or_else(|error| panic!("{action}: {error}"))
    }

    /// Destroys every node, with its disk, and starts as many new ones.
    async fn replace_all_nodes(&mut self) {
        let count = self.fleet.living_nodes().count();
        self.fleet.living_nodes().collect::<Vec<_>>().iter().for_each(|node| node.destroy());
        for _ in 0..count {
            self.fleet.add_node(Default::default()).await;
        }
        self.fleet.ready().await;
        self.account = self.fleet.account().await;
    }

    /// A metric of each living node.
    async fn metric(&self, name: &str) -> Vec<f64> {
        join_all(self.fleet.living_nodes().map(|node| self.fleet.metric(node, name))).await
    }
}

pub async fn attempt(app: &App, action: &str, arguments: Value) -> Result<Value, String> {
    let request = app.request(Method::POST, &format!("/{action}")).json(&arguments);
    let reply = Reply::try_to(request).await.map_err(|error| format!("{error:?}"))?;
    if reply.status.is_success() { Ok(reply.json()) } else { Err(reply.text()) }
}

/// The most that one node's own process grows, in MiB, while `work` runs.
async fn growth_mib(shop: &Shop, work: impl Future<Output = ()>) -> u64 {
    let sizes =
        || -> Vec<u64> { shop.fleet.living_nodes().map(|node| node.anonymous_bytes() >> 20).collect() };
    let (before, mut most) = (sizes(), 0);
    let watch = async {
        loop {
            most = sizes()
                .iter()
                .zip(&before)
                .fold(most, |most, (now, before)| most.max(now.saturating_sub(*before)));
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::select! { () = work => {}, () = watch => {} }
    println!("a node grew by {most} MiB at most");
    most
}
