//! A node's wall clock is wrong for a moment, and nothing that lasts comes of it.

use std::time::Duration;

use leasehold_testbed::{Fleet, eventually};
use serde_json::json;

use super::{Shop, attempt};
use crate::faults::local::with_shifted_clock;

#[tokio::test(flavor = "multi_thread")]
async fn an_hour_ahead_expires_no_key_and_holds_no_message() {
    let (folder, shifted) = with_shifted_clock();
    let shop = Shop::on(Fleet::start_with(1, vec![shifted]).await).await;
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    shop.run(0, "call", json!(["KV", "put", "session", "open", {"expirationTtl": 1800}])).await;
    shop.run(0, "queueWrite", json!([1])).await;

    folder.write("hours", [0; 2]);
    let app = shop.app(0);
    let set_right = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        folder.write("hours", [0; 1]);
    };
    let (listed, sent, ()) = tokio::join!(
        attempt(&app, "call", json!(["KV", "list", {"prefix": "session"}])),
        attempt(&app, "call", json!(["QUEUE", "send", {"id": 2}, {"delaySeconds": 1}])),
        set_right,
    );
    assert_eq!(listed.unwrap()["keys"][0]["name"], "session");
    sent.unwrap();
    assert_eq!(shop.run(0, "call", json!(["KV", "get", "session"])).await, "open");
    let arrived = async || (shop.run(0, "queueAudit", json!([])).await == json!([1, 2])).then_some(());
    eventually("both messages arrive", arrived).await;
}
