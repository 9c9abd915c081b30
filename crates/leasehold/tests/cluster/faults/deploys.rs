//! A deploy drops no stateless request.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_testbed::{Fleet, Script, succeeds};

const WORK: &str =
    "let sum = 0; const work = (steps) => { for (let i = 0; i < steps; i++) sum += Math.sqrt(i) };";

/// Steps of `WORK` that take about a second. A machine on which they would near the 5 s allowed at start-up gets 2 s of them.
async fn steps_of_a_slow_start(fleet: &Fleet) -> f64 {
    const STEPS: f64 = 1e8;
    let code = format!("{WORK} export default {{ fetch() {{ work({STEPS}); return new Response(sum) }} }}");
    let app = fleet.deploy(Script::new("stopwatch", &code)).await;
    let mut quickest = Duration::MAX;
    for _ in 0..4 {
        let start = Instant::now();
        app.get("/").await.ok();
        quickest = quickest.min(start.elapsed());
    }
    (STEPS * 2.0 / quickest.as_secs_f64()).min(4e8)
}

/// It takes `steps` to start, and `answer_ms` to answer.
fn slow_starter(version: u32, steps: f64, answer_ms: u32) -> Script {
    let code = format!(
        "{WORK} work({steps:.0});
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
    deploy_under_load("100", Duration::from_millis(14), 1000).await;
}

async fn deploy_under_load(limit: &str, gap: Duration, answer_ms: u32) {
    let fleet = Fleet::start(1, 1).await;
    let steps = steps_of_a_slow_start(&fleet).await;
    let app = fleet.deploy(slow_starter(1, steps, answer_ms)).await;
    succeeds(fleet.run(&["tenant", "limits", "dev", "--concurrent-requests", limit]).await, "");
    app.get("/").await.ok();

    let mut deploying = pin!(async {
        fleet.deploy(slow_starter(2, steps, answer_ms)).await;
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
