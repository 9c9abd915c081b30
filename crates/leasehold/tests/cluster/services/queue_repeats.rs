//! When a batch is run again, and on which code.

use std::{sync::Arc, time::Duration};

use axum::{Router, extract::Path, routing::get};
use leasehold_testbed::{
    Script, Treatment, eventually,
    reqwest::{Method, StatusCode},
};
use parking_lot::Mutex;
use serde_json::json;
use tokio::{net::TcpListener, sync::SetOnce};

use super::Shop;

/// Each batch tells the witness that it has begun, and ends when that answers.
const WORKER: &str = "export default {
    queue: ({ messages }, env) => fetch(`${env.WITNESS}/${env.RELEASE}${messages[0].body}`),
    async fetch(_, { QUEUE }, ctx) {
        for (const [count, bytes] of [[700, 100_000], [20, 1]]) {
            const sends = Array.from({ length: count }, () => QUEUE.send('x'.repeat(bytes), { delaySeconds: 3600 }));
            ctx.waitUntil(Promise.allSettled(sends));
            await Promise.any(sends.map((sent) => sent.then(() => Promise.reject(), () => {})));
        }
        return new Response('the queue refuses even a small message');
    },
}";

struct Consumer {
    shop: Shop,
    witness: String,
    begun: Arc<Mutex<Vec<String>>>,
    may_end: Arc<SetOnce<()>>,
}

impl Consumer {
    async fn start() -> Self {
        let shop = Shop::start(1).await;
        let listener = TcpListener::bind((shop.fleet.outside, 0)).await.unwrap();
        let witness = format!("http://{}", listener.local_addr().unwrap());
        let consumer = Self { shop, witness, begun: Arc::default(), may_end: Arc::default() };
        let (begun, may_end) = (consumer.begun.clone(), consumer.may_end.clone());
        let hear = async move |Path(batch)| {
            begun.lock().push(batch);
            may_end.wait().await;
        };
        tokio::spawn(axum::serve(listener, Router::new().route("/{batch}", get(hear))).into_future());
        consumer.deploy("old").await;
        let settings = json!({"max_wait_time_ms": 0, "batch_size": 1, "max_concurrency": 1});
        let (shop, body) = (&consumer.shop, json!({"script_name": "worker", "settings": settings}));
        shop.api(Method::POST, &format!("/queues/{}/consumers", shop.queue), body).await;
        consumer
    }

    async fn deploy(&self, release: &str) {
        let script = Script::new("worker", WORKER).var("WITNESS", &self.witness).var("RELEASE", release);
        self.shop
            .fleet
            .deploy(script.binding(json!({"type": "queue", "name": "QUEUE", "queue_name": "jobs"})))
            .await;
    }

    async fn send(&self, number: u32) {
        self.shop.run(0, "call", json!(["QUEUE", "send", number])).await;
    }

    async fn first(&self, count: usize) -> Vec<String> {
        eventually("the batches have begun", async || Some(self.begun.lock().get(..count)?.to_vec())).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_whose_process_ends_after_a_deploy_comes_again_on_the_new_code() {
    let consumer = Consumer::start().await;
    consumer.send(1).await;
    consumer.first(1).await;
    consumer.deploy("new").await;
    consumer.shop.fleet.nodes[0].runtimes().into_iter().for_each(|runtime| runtime.kill());
    assert_eq!(consumer.first(2).await, ["old1", "new1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verdict_is_heard_while_producers_are_refused() {
    let consumer = Consumer::start().await;
    let fleet = &consumer.shop.fleet;
    consumer.send(1).await;
    consumer.send(2).await;
    consumer.first(1).await;
    fleet.store.treat(|_| Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE));
    fleet.app("worker").get("/").await.ok();
    consumer.may_end.set(()).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    fleet.store.heal();
    consumer.first(2).await;
    consumer.send(3).await;
    assert_eq!(consumer.first(3).await, ["old1", "old2", "old3"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_that_cuts_a_batch_says_so() {
    let consumer = Consumer::start().await;
    consumer.send(1).await;
    consumer.first(1).await;
    let node = &consumer.shop.fleet.nodes[0];
    node.terminate().await;
    let log = std::fs::read_to_string(&node.log).unwrap();
    assert!(log.lines().any(|line| line.contains("cutting") && line.contains("batches")), "{log}");
}
