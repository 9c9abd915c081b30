//! Measurements, which print their figures. Run one with
//! `cargo nextest run --release -p leasehold --run-ignored only --no-capture objects::measure::NAME`.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use futures::{future::join_all, stream};

use super::*;

const CLIENTS: usize = 1000;

async fn create(app: &App, names: std::ops::Range<usize>, method: &str) {
    stream::iter(names)
        .for_each_concurrent(48, async |name| drop(app.get_when_served(&format!("/{name}/{method}")).await))
        .await;
}

#[tokio::test]
#[ignore = "a measurement"]
async fn reopening_six_thousand_objects_after_a_failover() {
    let (cluster, app) = start(3, things(1)).await;
    create(&app, 0..18_000, "add").await;
    let files = |node: usize| databases(&cluster.node(node).data_dir);
    let asleep = async || ((0..3).map(|node| files(node).len()).sum::<usize>() == 18_000).then_some(());
    eventually("the objects sleep in their files", asleep).await;
    let lost = files(2);

    cluster.node(2).kill();
    let killed = Instant::now();
    let reopen = async |(index, file): (usize, &PathBuf)| {
        let id = file.file_stem().unwrap().to_str().unwrap();
        assert_eq!(app.via(index % 2).get_when_served(&format!("/{id}/byId")).await.json()["count"], 1);
        killed.elapsed()
    };
    let answers: Vec<_> =
        stream::iter(lost.iter().enumerate()).map(reopen).buffer_unordered(CLIENTS).collect().await;
    let (first, last) = (answers[0], answers[answers.len() - 1]);
    eprintln!(
        "MEASURED {} objects: the first answered after {first:.2?}, the last after {last:.2?}",
        answers.len()
    );
}

/// Calls a few objects in a loop while `event` runs, and gives the longest that a call took.
async fn longest_stall(app: &App, event: impl Future) -> Duration {
    let over = Cell::new(false);
    let callers = join_all((0..48).map(async |object| {
        let mut longest = Duration::ZERO;
        while !over.get() {
            let start = Instant::now();
            app.get_when_served(&format!("/hot-{object}/add")).await;
            longest = longest.max(start.elapsed());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        longest
    }));
    let event = async {
        event.await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        over.set(true);
    };
    tokio::join!(callers, event).0.into_iter().max().unwrap()
}

#[tokio::test]
#[ignore = "a measurement"]
async fn stalls_in_a_deploy_and_a_drain_with_thousands_of_objects_running() {
    let (cluster, app) = start(3, things(1)).await;
    let stall = longest_stall(&app, create(&app, 0..9000, "arm/300000")).await;
    eprintln!("MEASURED the longest call while 9,000 objects were created took {stall:.2?}");
    let stall = longest_stall(&app, cluster.deploy(things(2).again())).await;
    eprintln!("MEASURED the longest call during a deploy took {stall:.2?}");
    create(&app, 0..9000, "arm/300000").await;
    let start = Instant::now();
    let drain = async {
        cluster.node(2).terminate().await;
        eprintln!("MEASURED the drain took {:.2?}", start.elapsed());
    };
    let stall = longest_stall(&app, drain).await;
    eprintln!("MEASURED the longest call during it took {stall:.2?}");
}

#[tokio::test]
#[ignore = "a measurement"]
async fn footprint_under_a_stream_of_new_objects() {
    let (cluster, app) = start(1, things(1)).await;
    let node = cluster.node(0);
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    for second in 0..180 {
        seconds.tick().await;
        create(&app, second * 500..(second + 1) * 500, "add").await;
        if second % 20 == 19 {
            let runtimes = node.runtimes();
            let runtimes_mb = runtimes.iter().map(|process| process.memory_bytes() >> 20).sum::<u64>();
            let runtimes_cpu = runtimes.iter().map(|process| process.cpu_seconds()).sum::<f64>();
            eprintln!(
                "MEASURED {} s: node {} MB, {:.1} CPU s; {} runtimes {runtimes_mb} MB, \
                 {runtimes_cpu:.1} CPU s; {} descriptors and {} files in all",
                second + 1,
                (node.memory_bytes() >> 20).saturating_sub(runtimes_mb),
                node.cpu_seconds() - runtimes_cpu,
                runtimes.len(),
                node.descriptors(),
                databases(&node.data_dir).len(),
            );
        }
    }
}
