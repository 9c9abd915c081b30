//! A deploy drops no stateless request.

use std::{pin::pin, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_testbed::{Fleet, Script, expected_failure_at_times, succeeds};

/// It takes about a second to start, and `answer_ms` to answer.
fn slow_starter(version: u32, answer_ms: u32) -> Script {
    let code = format!(
        "let sum = {version};
        for (let i = 0; i < 4e8; i++) sum += Math.sqrt(i);
        export default {{ async fetch() {{
          if ({answer_ms}) await scheduler.wait({answer_ms});
          return new Response(`{version} ${{sum}}`);
        }} }};"
    );
    Script::new("slow", &code)
}

/// Requests turn to a new version before any process runs it, and pile up until one does. The tenant's limit
/// is a fiftieth of the usual one, so that a light load reaches it.
#[tokio::test]
async fn a_deploy_of_a_function_that_is_slow_to_start_refuses_no_request() {
    deploy_under_load("40", Duration::from_millis(5), 0).await;
}

/// The load alone takes 70% of the limit.
#[tokio::test]
async fn a_slow_deploy_refuses_no_request_that_takes_a_second() {
    expected_failure_at_times("were refused", deploy_under_load("100", Duration::from_millis(14), 1000))
        .await;
}

async fn deploy_under_load(limit: &str, gap: Duration, answer_ms: u32) {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(slow_starter(1, answer_ms)).await;
    succeeds(fleet.run(&["tenant", "limits", "dev", "--concurrent-requests", limit]).await, "");
    app.get("/").await.ok();

    let mut deploying = pin!(async {
        fleet.deploy(slow_starter(2, answer_ms)).await;
        while !app.get("/").await.text().starts_with("2 ") {}
    });
    let (mut beat, mut sent) = (tokio::time::interval(gap), FuturesUnordered::new());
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
