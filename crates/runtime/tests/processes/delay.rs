//! The signal of delay. Other programs can only raise it, so these tests never ask for a low one.

use std::time::Duration;

use futures::future::join_all;
use leasehold_model::{Delay, VersionId};
use tokio::time::{sleep, timeout};

use crate::bench::Bench;

async fn until(holds: impl Fn() -> bool) {
    let looks = async {
        while !holds() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), looks).await.expect("the delay shows");
}

async fn crowd(bench: &Bench, version: VersionId) {
    let client = async |_| loop {
        bench.get(version, "/").await;
    };
    join_all((0..16).map(client)).await;
}

#[tokio::test]
async fn a_full_process_delays_its_function_and_its_node_and_one_that_only_waits_does_not() {
    let bench = Bench::with(|options| options.busy_processes = 1).await;
    let deploy = async |work: &str| {
        let code =
            format!("export default {{ async fetch() {{ let x = 1; {work}; return Response.json(x) }} }}");
        bench.deploy(bench.script(&code)).await
    };
    let full = deploy("for (let i = 0; i < 1e7; i++) x = Math.imul(x, 1103515245) + 12345 | 0").await;
    let waiting = deploy("await scheduler.wait(500)").await;
    let shows = until(|| {
        let runtimes = &bench.runtimes;
        let (full, waiting) = (runtimes.delay_of(full), runtimes.delay_of(waiting));
        let is_beyond = |more: Delay, less: Delay| more.is_high && more.wait() > less.wait() + Delay::TARGET;
        is_beyond(full, waiting) && is_beyond(runtimes.delay(), runtimes.core_delay())
    });
    tokio::select! {
        () = shows => {}
        () = crowd(&bench, full) => {}
        () = crowd(&bench, waiting) => {}
    }
    until(|| bench.runtimes.delay_of(full) == bench.runtimes.core_delay()).await;
}

/// As when a host takes its cores, the node uses none meanwhile.
#[tokio::test]
async fn a_node_whose_tasks_cannot_run_is_delayed() {
    const STALL: Duration = Duration::from_millis(100);
    let bench = Bench::new().await;
    until(|| {
        let delay = bench.runtimes.core_delay();
        std::thread::sleep(STALL);
        delay.is_high && delay.wait() > STALL
    })
    .await;
}
