//! A busy cluster's store is swapped and comes back, again and again. Then every process dies.

#![cfg(feature = "flaws")]

mod common;

use std::{ops::Range, time::Duration};

use common::with_each_seed;
use leasehold_model::set_flaw;
use leasehold_sim::{Clients, Cluster, Shape, Sim, StandIn, Violation};
use leasehold_storage::Options;

const SEEDS: u64 = 16;
const AN_OLD_COPY: StandIn = StandIn::Copy(Duration::from_secs(12));

fn run(seed: u64, stand_in: StandIn, swap_ms: Range<u64>) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let storage =
            Options { scribes_from: sim.dice.pick(&[2, 12]), scribes_from_rate: 0, ..Options::default() };
        let shape = Shape { nodes: 4, regions: sim.dice.pick(&[1, 2]), storage, ..Shape::default() };
        let cluster = Cluster::start(sim.clone(), shape).await;
        let clients = Clients::start(&cluster, 100, 800);
        for _ in 0..2 {
            sim.sleep(sim.dice.millis(8000..9000)).await;
            let region = sim.dice.within(0..cluster.shape.regions as u64) as usize;
            cluster.swap_store(region, stand_in, sim.dice.millis(swap_ms.clone())).await;
        }
        cluster.nodes().into_iter().chain(cluster.coordinators()).for_each(|process| sim.kill(process));
        cluster.fill_seats();
        sim.sleep(Duration::from_secs(15)).await;
        let since = sim.now();
        sim.sleep(Duration::from_secs(5)).await;
        assert!(clients.longest_stall(since) < Duration::from_secs(4), "an object takes no writes");
    })
}

fn assert_none_fails(stand_in: StandIn, swap_ms: Range<u64>) {
    with_each_seed(SEEDS, |seed| assert_eq!(run(seed, stand_in, swap_ms.clone()), Ok(()), "seed {seed}"));
}

/// Seeds are searched, since any change to the code changes what a seed does.
fn assert_is_caught(flaw: &'static str, stand_in: StandIn, swap_ms: Range<u64>) {
    let run_with = |flaw, seed| (set_flaw(flaw), run(seed, stand_in, swap_ms.clone())).1;
    let caught = (0..500).find_map(|seed| Some((seed, run_with(Some(flaw), seed).err()?)));
    let (seed, violation) = caught.unwrap_or_else(|| panic!("{flaw} is not caught"));
    println!("{flaw}: seed {seed}: {}", violation.what);
    assert_eq!(run_with(None, seed), Ok(()), "seed {seed} fails without {flaw} too");
}

#[test]
fn no_write_is_lost_to_an_empty_bucket_that_stands_in_briefly() {
    assert_none_fails(StandIn::Empty, 200..4000);
}

#[test]
fn no_write_is_lost_to_an_old_copy_of_the_bucket() {
    assert_none_fails(AN_OLD_COPY, 200..10_000);
    assert_is_caught("anchor-stays", AN_OLD_COPY, 200..10_000);
}

#[test]
fn each_cheaper_check_loses_writes() {
    for flaw in ["no-look", "look-beside", "look-after-failure"] {
        assert_is_caught(flaw, StandIn::Empty, 200..4000);
    }
}
