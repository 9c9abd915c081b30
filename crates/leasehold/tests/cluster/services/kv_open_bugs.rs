//! What KV should do, and doesn't yet.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use leasehold_testbed::{StoreRequest, Treatment, expected_failure};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_large_put_outlasts_one_lost_answer() {
    let shop = Shop::start(1).await;
    let is_first = AtomicBool::new(true);
    shop.fleet.store.treat(move |request: &StoreRequest| {
        let is_body = request.method == Method::PUT && request.path.contains("/bodies/");
        if is_body && is_first.swap(false, Relaxed) { Treatment::LandInSilence } else { Treatment::Pass }
    });
    let put = attempt(&shop.app(0), "call", json!(["KV", "put", "large", "x".repeat(50_000)])).await;
    expected_failure("the store is unavailable", async { _ = put.unwrap() }).await;
}
