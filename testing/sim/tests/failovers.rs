//! What a failover adds to the lease, in simulated time on a store that takes 20 ms.

mod common;

use std::{sync::Arc, time::Duration};

use common::with_each_seed;
use leasehold_sim::{Clients, Cluster, ProcessId, Shape, Sim};
use leasehold_storage::Options;

const SEEDS: u64 = 12;

/// The longest stall of each seed in which the owner's log is as far from the leader as `is_far` says, shortest first.
fn stalls(shape: &Shape, is_far: bool, strike: fn(&Arc<Cluster>, ProcessId)) -> Vec<Duration> {
    let play = move |sim: Sim, shape| async move {
        let cluster = Cluster::start(sim.clone(), shape).await;
        if is_far {
            cluster
                .on(cluster.nodes()[0], async |it| it.rehome(leasehold_model::GroupId(0), "region1").await)
                .await;
        }
        let clients = Clients::start(&cluster, 100, 1000);
        sim.sleep(sim.dice.millis(15_000..16_000)).await;
        let (owner, began) = (cluster.owners(0)[0], sim.now());
        assert_eq!(cluster.member(owner).config().log_bucket.is_some(), is_far);
        strike(&cluster, owner);
        sim.sleep(Duration::from_secs(10)).await;
        clients.longest_stall(began)
    };
    let mut stalls = with_each_seed(SEEDS, |seed| {
        let shape = shape.clone();
        Sim::run(seed, move |sim| play(sim, shape)).unwrap()
    });
    stalls.sort();
    println!("{stalls:.2?}");
    stalls
}

fn with_scribes(regions: usize) -> Shape {
    let storage = Options { scribes_from: 2, scribes_from_rate: 0, ..Options::default() };
    Shape {
        nodes: 5 * regions,
        coordinators: 1,
        regions,
        objects: 2,
        group_width: 1,
        storage,
        ..Shape::default()
    }
}

/// With no scribes, with them, and with those in another region than the leader.
fn assert_stalls(strike: fn(&Arc<Cluster>, ProcessId), most_ms: [u128; 3]) {
    let plain = Shape { objects: 2, group_width: 1, ..Shape::default() };
    let cases = [(plain, false), (with_scribes(1), false), (with_scribes(2), true)];
    let longest = cases.map(|(shape, is_far)| stalls(&shape, is_far, strike).pop().unwrap().as_millis());
    assert!(longest.iter().zip(most_ms).all(|(stall, most)| *stall < most), "{longest:?}");
}

#[test]
fn a_lost_machines_objects_stall_for_little_more_than_its_lease() {
    assert_stalls(|cluster, owner| cluster.sim.kill(owner), [3900, 4200, 4400]);
}

#[test]
fn a_crashed_process_has_no_lease_waited_out() {
    assert_stalls(Cluster::crash, [1500, 2000, 2000]);
}
