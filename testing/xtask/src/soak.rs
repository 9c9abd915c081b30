//! Half an hour of checked load and random faults, during which nothing may grow but the tenants' data.
//!
//! The first node is paused and cut off like the rest but never killed, so that a leak has time to show.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_check::apps;
use leasehold_testbed::reqwest::StatusCode;
use leasehold_testbed::{Cut, Fleet, Minio, STORE, Treatment, Trial};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use crate::checks::release_binary;

const CALM_SECONDS: f64 = 10.0;
/// How much more the last third of the run may use than the middle third.
const GROWTH: f64 = 1.25;
/// A node removes an object's files about a minute after its last call.
const IN_USE: Duration = Duration::from_secs(120);
const GAUGES: [&str; 7] = [
    "first node MB",
    "its runtimes MB",
    "all MB",
    "descriptors",
    "first stray kB",
    "bucket files",
    "bucket B/write",
];

#[derive(clap::Args)]
pub struct Soak {
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(3..))]
    minutes: u64,
    /// Picks the faults [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Run this `leasehold`, and build none
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
}

impl Soak {
    pub fn run(self) -> Result<()> {
        let binary = release_binary(self.binary.as_deref())?;
        tokio::runtime::Runtime::new()?.block_on(self.soak(binary))
    }

    async fn soak(&self, binary: PathBuf) -> Result<()> {
        let seed = self.seed.unwrap_or_else(rand::random);
        eprintln!("Seed {seed}");
        let mut fleet = Fleet::empty(Minio::start().await);
        fleet.binary = binary;
        fleet.replenish(3, 4).await;
        let mut trial = Trial::on(fleet, 400.0).await;

        let (mut rng, mut samples) = (StdRng::seed_from_u64(seed), Vec::new());
        while trial.sale.elapsed() < Duration::from_secs(self.minutes * 60) {
            strike(&mut trial, &mut rng).await;
            trial.run_for(CALM_SECONDS).await;
            let sample = sample(&trial).await;
            trial.note(
                &GAUGES
                    .iter()
                    .zip(sample)
                    .map(|(name, value)| format!("{name} {value:.0}; "))
                    .collect::<String>(),
            );
            samples.push(sample);
        }
        let verdict = trial.finish().await;
        verdict.is_correct();

        println!("After {} faults, the medians of each third of the run:", samples.len());
        let mut grown = Vec::<&str>::new();
        for (gauge, name) in GAUGES.iter().enumerate() {
            let [first, middle, last] = [0, 1, 2].map(|third| {
                let part = &samples[third * samples.len() / 3..(third + 1) * samples.len() / 3];
                let mut values: Vec<_> = part.iter().map(|sample| sample[gauge]).collect();
                values.sort_by(f64::total_cmp);
                values[values.len() / 2]
            });
            println!("{name:<16} {first:>8.0} {middle:>8.0} {last:>8.0}");
            grown.extend((last > middle * GROWTH).then_some(*name));
        }
        verdict.answers_within(15);
        ensure!(grown.is_empty(), "these grew: {grown:?}");
        Ok(())
    }
}

/// One fault, from its beginning to its repair.
async fn strike(trial: &mut Trial, rng: &mut StdRng) {
    let fleet = &trial.fleet;
    // A node that is held off owns nothing, and a fault there would show little.
    let owners = |skip| {
        let nodes = Vec::from_iter(fleet.living_nodes().skip(skip));
        let owners = nodes.iter().copied().filter(|node| !trial.registers_in(node.process).is_empty());
        Some(Vec::from_iter(owners)).filter(|owners| !owners.is_empty()).unwrap_or(nodes)
    };
    let node = owners(0).into_iter().choose(rng).expect("a living node");
    let mortal = owners(1).into_iter().choose(rng).expect("a second node");
    let mut seconds = rng.random_range(1.0..12.0);
    let name = match rng.random_range(0..10) {
        0 => {
            mortal.destroy();
            "a node is lost"
        }
        1 => {
            trial.shun(mortal.address).await;
            mortal.terminate().await;
            "a node is drained"
        }
        2 => {
            trial.shun(node.address).await;
            node.pause();
            "a node is paused"
        }
        3 | 4 => {
            let parts = [trial.node_ips(), trial.coordinator_ips(), vec![STORE]];
            let count = rng.random_range(1..=3);
            let others: Vec<_> = parts.sample(rng, count).flatten().copied().collect();
            let cuts = [Cut::Both, Cut::Sending, Cut::Receiving, Cut::Dialing, Cut::Answering];
            trial.shun(node.address).await;
            fleet.network.cut(node.ip, *cuts.choose(rng).expect("a cut"), &others);
            "a node is cut off"
        }
        5 => {
            let leader = fleet.leader().await;
            if rng.random() {
                leader.kill()
            } else {
                leader.pause()
            }
            "the leader is killed or paused"
        }
        6 => {
            fleet.store.treat(|_| Treatment::Reset);
            seconds /= 2.0;
            "the store is down"
        }
        7 => {
            fleet.store.treat(|_| match rand::random_range(0..20) {
                0 => Treatment::LandAndReject(StatusCode::INTERNAL_SERVER_ERROR),
                1 => Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE),
                delay => Treatment::Delay(Duration::from_millis(delay * 10)),
            });
            "the store is slow and fails now and then"
        }
        8 => {
            node.runtimes().choose(rng).inspect(|runtime| runtime.kill());
            "a runtime crashes"
        }
        _ => {
            fleet.deploy(apps::probes("probes").again().var("ROUND", trial.second())).await;
            "a deploy"
        }
    };
    trial.note(&format!("{name}, for {seconds:.1} s"));
    trial.run_for(seconds).await;

    trial.fleet.network.heal();
    trial.fleet.store.heal();
    trial.fleet.nodes.iter().chain(&trial.fleet.coordinators).for_each(|member| member.resume());
    trial.fleet.replenish(3, 4).await;
    trial.run_for(2.0).await;
    trial.send_to(&trial.fleet.addresses());
}

/// The on-sale keeps adding carts, so the bucket's size is given for each write that was saved.
async fn sample(trial: &Trial) -> [f64; GAUGES.len()] {
    let (fleet, files) = (&trial.fleet, trial.fleet.minio.list().await);
    let runtimes: u64 = fleet.nodes[0].runtimes().iter().map(|runtime| runtime.memory_bytes()).sum();
    let members = || fleet.nodes.iter().chain(&fleet.coordinators);
    let writes =
        [trial.sale.summary(), trial.registers.summary()].map(|summary| summary.during(..).writes.accepted);
    [
        fleet.nodes[0].memory_bytes().saturating_sub(runtimes) as f64 / 1e6,
        runtimes as f64 / 1e6,
        members().map(|member| member.memory_bytes()).sum::<u64>() as f64 / 1e6,
        members().map(|member| member.descriptors()).sum::<usize>() as f64,
        stray_bytes(&fleet.nodes[0].data_dir) as f64 / 1e3,
        files.len() as f64,
        files.iter().map(|(_, size)| size).sum::<u64>() as f64 / writes.iter().sum::<u64>() as f64,
    ]
}

/// All that a folder holds but databases in use. Registers and seat maps keep every change, so those
/// grow with the tenants' data. One that was left behind counts once it is older than [`IN_USE`].
fn stray_bytes(folder: &std::path::Path) -> u64 {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: std::fs::DirEntry| {
        let (path, about) = (entry.path(), entry.metadata().ok()?);
        let is_fresh = about.modified().ok()?.elapsed().unwrap_or_default() < IN_USE;
        let is_in_use = is_fresh && path.extension().is_some_and(|end| end == "sqlite");
        if about.is_dir() { Some(stray_bytes(&path)) } else { (!is_in_use).then_some(about.len()) }
    };
    entries.filter_map(size).sum()
}
