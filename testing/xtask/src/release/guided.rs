//! A profile-guided build: one build counts its branches under load, and a second is laid out by those counts.
//!
//! A request finds the node's code cold, and no function of it stands out. So the gain is in how few
//! cache lines the usual path takes. journal/the-nodes-share.md has the figures.

use std::{env::consts::ARCH, fs, path::PathBuf, process::Command, time::Duration};

use anyhow::{Result, ensure};
use leasehold_check::{
    Load, Options, Pace,
    population::{App, Population},
    workload::{Chat, Counters, OnSale, Workload},
};
use leasehold_testbed::{Fleet, Launch, Minio, tools};

use crate::checks::{cargo, run};

/// More than a node starts for its own visitors, so that some requests are forwarded.
const SHOPS: u64 = 60;
const OTHER_FUNCTIONS: u64 = 6;
const SKEW: f64 = 0.99;

/// Gives the program's path.
pub fn build() -> Result<PathBuf> {
    let counts = std::path::absolute("target/counts")?;
    let profile = counts.with_extension("profdata");
    if counts.exists() {
        fs::remove_dir_all(&counts)?;
    }
    let counting = build_with(&format!("-Cprofile-generate={}", counts.display()))?;
    tokio::runtime::Runtime::new()?.block_on(train(counting))?;
    // A sparse profile leaves out the functions that never ran, which would otherwise be built for size.
    run(Command::new(tools::llvm_profdata()).args(["merge", "--sparse", "-o"]).args([&profile, &counts]))?;
    build_with(&format!("-Cprofile-use={}", profile.display()))
}

fn build_with(flag: &str) -> Result<PathBuf> {
    // Naming the target keeps the flag from build scripts and macros.
    let target = format!("{ARCH}-unknown-linux-gnu");
    let mut build = cargo("build --release --locked --target-dir target --target");
    run(build.arg(&target).env("CARGO_ENCODED_RUSTFLAGS", flag))?;
    Ok(std::path::absolute(format!("target/{target}/release/leasehold"))?)
}

/// A branch that is never taken here counts as rare. So sockets, services and a failover have their turns too.
async fn train(binary: PathBuf) -> Result<()> {
    let mut fleet = Fleet::empty(Minio::start_with(&Launch::default()).await);
    fleet.binary = binary;
    fleet.add_coordinator(Launch::direct()).await;
    for _ in 0..3 {
        fleet.add_node(Launch::direct()).await;
    }
    fleet.ready().await;

    let mut on_sale = OnSale::default();
    (on_sale.events, on_sale.host_skew) = (1, SKEW);
    exercise(&fleet, (App::Tickets, SHOPS), on_sale, 25).await?;
    exercise(&fleet, (App::Chat, OTHER_FUNCTIONS), Chat::new(SKEW), 3).await?;
    fleet.nodes[0].kill();
    fleet.nodes[0].process.ended().await;
    exercise(&fleet, (App::Orders, OTHER_FUNCTIONS), Counters::zipf(OTHER_FUNCTIONS, SKEW, 0.2), 10).await?;

    // A process writes its counts as it exits.
    for member in fleet.living_nodes().chain(&fleet.coordinators) {
        member.terminate().await;
    }
    Ok(())
}

async fn exercise(
    fleet: &Fleet,
    (app, functions): (App, u64),
    workload: impl Workload,
    seconds: u64,
) -> Result<()> {
    eprintln!("Counting branches for {seconds} s, with {functions} functions");
    let api_urls = fleet.living_nodes().map(|node| format!("http://{}/client/v4", node.admin)).collect();
    let population = Population::new(app, OTHER_FUNCTIONS, functions, api_urls);
    population.create(&fleet.operator()).await?;
    // A closed loop suits a machine of any size.
    let pace = Pace::Clients { count: 16, pause: Duration::from_millis(10) };
    let load = Load::start(Options::new(fleet.addresses(), population.hosts(), pace), workload).await?;
    load.run_until(Duration::from_secs(seconds)).await;
    let summary = load.finish().await?.summary;
    ensure!(summary.is_correct(), "wrong answers, so no release:\n{summary}");
    Ok(())
}
