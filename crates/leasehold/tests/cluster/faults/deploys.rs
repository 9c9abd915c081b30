//! A deploy drops no stateless request.

use std::{pin::pin, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_testbed::{Fleet, Script, succeeds};

/// It takes about a second to start, and no time to answer.
fn slow_starter(version: u32) -> Script {
    let code = format!(
        "let sum = {version};
        for (let i = 0; i < 4e8; i++) sum += Math.sqrt(i);
        export default {{ fetch: () => new Response(`{version} ${{sum}}`) }};"
    );
    Script::new("slow", &code)
}

/// Requests turn to a new version before any process runs it, and pile up until one does. The tenant's limit
/// is a fiftieth of the usual one, so that a light load reaches it.
#[tokio::test]
async fn a_deploy_of_a_function_that_is_slow_to_start_refuses_no_request() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(slow_starter(1)).await;
    succeeds(fleet.run(&["tenant", "limits", "dev", "--concurrent-requests", "40"]).await, "");
    app.get("/").await.ok();

    let mut deploying = pin!(async {
        fleet.deploy(slow_starter(2)).await;
        while !app.get("/").await.text().starts_with("2 ") {}
    });
    let (mut beat, mut sent) = (tokio::time::interval(Duration::from_millis(5)), FuturesUnordered::new());
    let mut statuses = Vec::new();
    loop {
        tokio::select! {
            () = &mut deploying => break,
            Some(status) = sent.next() => statuses.push(status),
            _ = beat.tick() => sent.push(async { app.get("/").await.status.as_u16() }),
        }
    }
    statuses.extend(sent.collect::<Vec<_>>().await);
    assert!(statuses.iter().all(|status| [200, 503].contains(status)), "{statuses:?}");
    let refused = statuses.iter().filter(|status| **status != 200).count();
    assert!(refused == 0, "{refused} of {} requests were refused", statuses.len());
}
