//! All tenants' API requests wait in one line for the same threads.

use std::cell::Cell;

use futures::future::join_all;
use leasehold_testbed::{
    Account, Fleet, Launch, Reply, Script, client, cores, expected_failure, reqwest::Method,
};
use serde_json::json;
use tokio::sync::Notify;

/// It counts the answers that pass the other tenant's, so the machine's speed doesn't matter.
#[tokio::test(flavor = "multi_thread")]
async fn an_api_request_does_not_wait_behind_all_of_another_tenants() {
    const READS: usize = 80;
    let fleet = Fleet::start_with(1, vec![Launch::on_cores(&cores()[..2])]).await;
    let (busy, other) =
        (fleet.account().await, fleet.operator().tenant(&client(), "other", None).await.unwrap());
    let table = json!({"type": "json", "name": "TABLE", "json": vec![0; 1_000_000]});
    fleet.deploy(Script::new("shop", "export default { fetch: () => new Response() }").binding(table)).await;
    let client = client();
    let read = |account: &Account, path| account.request(&client, Method::GET, path);
    expected_failure("it waited behind", async {
        for _ in 0..20 {
            let (answered, has_begun) = (Cell::new(0), Notify::new());
            let burst = join_all((0..READS).map(async |_| {
                read(&busy, "/workers/scripts/shop/settings")
                    .send()
                    .await
                    .unwrap()
                    .error_for_status()
                    .unwrap();
                answered.update(|count| count + 1);
                has_begun.notify_one();
            }));
            let single = async {
                has_begun.notified().await;
                let before = answered.get();
                Reply::to(read(&other, "/workers/scripts")).await.ok();
                answered.get() - before
            };
            let ahead = tokio::join!(burst, single).1;
            assert!(ahead < READS / 2, "it waited behind {ahead} of {READS}");
        }
    })
    .await;
}
