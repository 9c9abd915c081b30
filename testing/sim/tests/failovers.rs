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

/// Neither wait for a core is as long as a lease, and the moment between them is too short for a round trip.
#[test]
fn a_starved_node_renews_in_the_moment_that_it_runs() {
    let play = async |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape::default()).await;
        sim.sleep(sim.dice.millis(5000..6000)).await;
        let (node, wait) = (cluster.nodes()[0], Duration::from_millis(1800));
        let (incarnation, _) = cluster.member(node).incarnation().unwrap();
        cluster.set_lag(node, Duration::from_millis(20));
        for _ in 0..2 {
            sim.pause(node, 0, wait);
            cluster.on(node, async |_| ()).await;
            sim.sleep(Duration::from_millis(30)).await;
        }
        sim.sleep(Duration::from_secs(5)).await;
        !cluster.member(cluster.nodes()[1]).has_departed(incarnation)
    };
    let survived = with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap());
    assert!(!survived.contains(&false), "{survived:?}");
}
