//! When scribes are used, and how long their faults hold writes up, in simulated time on a store that takes 20 ms.

#[path = "common/committing.rs"]
mod committing;
mod common;

use std::{sync::Arc, time::Duration};

use committing::keep_committing;
use common::with_each_seed;
use leasehold_model::Format;
use leasehold_sim::{Clients, Cluster, ProcessId, Shape, Sim};
use leasehold_storage::Options;

const SEEDS: u64 = 8;
const SEAL_BYTES: u64 = 40;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Two objects, so that scribes are seldom owners.
async fn busy_region(sim: &Sim, nodes: usize) -> (Arc<Cluster>, Clients) {
    let cluster = Cluster::start(sim.clone(), Shape { nodes, objects: 2, ..Shape::default() }).await;
    let clients = Clients::start(&cluster, 200, 1000);
    sim.sleep(seconds(10)).await;
    (cluster, clients)
}

/// The longest wait on an owner that is not among the victims, in the worst of several seeds.
fn longest_wait(fault: impl Fn(&Sim, &[ProcessId]) + Copy + Send + Sync + 'static) -> Duration {
    let play = move |sim: Sim| async move {
        let (cluster, clients) = busy_region(&sim, 16).await;
        let owner = cluster.owners(0)[0];
        let scribes = cluster.scribes_of(owner);
        assert_eq!(scribes.len(), 2);
        if scribes.contains(&owner) {
            return None;
        }
        scribes.iter().for_each(|scribe| clients.avoid(*scribe));
        sim.sleep(seconds(1) + sim.dice.millis(0..1000)).await;
        let committing = cluster.on(owner, |member| keep_committing(sim.clone(), member, seconds(15)));
        let (longest, ()) = futures::join!(committing, async {
            sim.sleep(sim.dice.millis(100..200)).await;
            fault(&sim, &scribes);
        });
        assert_eq!((clients.failures(), cluster.scribes_of(owner).len()), (0, 2));
        longest
    };
    with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap()).into_iter().flatten().max().unwrap()
}

#[test]
fn losing_one_scribe_costs_50_ms_at_most_and_losing_both_half_a_second() {
    let usual = longest_wait(|_, _| {});
    let one_killed = longest_wait(|sim, scribes| sim.kill(scribes[0]));
    let one_paused = longest_wait(|sim, scribes| sim.pause(scribes[0], 0, seconds(20)));
    let both_killed = longest_wait(|sim, scribes| scribes.iter().for_each(|it| sim.kill(*it)));
    let both_paused =
        longest_wait(|sim, scribes| scribes.iter().for_each(|it| sim.pause(*it, 0, seconds(20))));
    println!("{:.0?}", [usual, one_killed, one_paused, both_killed, both_paused]);
    assert!(one_killed.max(one_paused) <= usual + Duration::from_millis(50));
    assert!(both_killed.max(both_paused) <= Duration::from_millis(500));
}

#[test]
fn an_owner_that_dies_with_both_its_scribes_is_replaced_in_six_seconds_and_their_logs_are_swept() {
    let play = async |sim: Sim| {
        let (cluster, clients) = busy_region(&sim, 12).await;
        let (owner, began) = (cluster.owners(0)[0], sim.now());
        assert_eq!(cluster.scribes_of(owner).len(), 2);
        cluster.scribes_of(owner).into_iter().chain([owner]).for_each(|node| sim.kill(node));
        sim.sleep(seconds(10)).await;
        let stall = clients.longest_stall(began);
        clients.stop();
        sim.sleep(seconds(70)).await;
        // The seals stay, since those nodes might only have been paused.
        let files = cluster.shared_files().await;
        assert!(files.iter().all(|(_, size)| *size == SEAL_BYTES), "{files:?}");
        stall
    };
    let worst = with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap()).into_iter().max().unwrap();
    println!("{worst:.2?}");
    assert!(worst <= seconds(6));
}

#[test]
fn a_small_region_and_a_quiet_owner_write_no_shared_log() {
    let play = async |sim: Sim| {
        let (small, _) = busy_region(&sim, 11).await;
        assert_eq!(small.shared_files().await, []);
        let quiet = Cluster::start(sim.clone(), Shape { nodes: 12, ..Shape::default() }).await;
        Clients::start(&quiet, 3, 1000);
        sim.sleep(seconds(10)).await;
        assert_eq!(quiet.shared_files().await, []);
    };
    Sim::run(0, play).unwrap();
}

#[test]
fn scribes_start_in_mid_roll_under_a_leader_that_has_just_taken_over() {
    let play = async |sim: Sim| {
        let storage = Options { scribes_from: 4, scribes_from_rate: 0, ..Options::default() };
        let shape = Shape { storage, starts_old: true, objects: 2, ..Shape::default() };
        let cluster = Cluster::start(sim.clone(), shape).await;
        Clients::start(&cluster, 2, 1000);
        *cluster.reads.lock() = Format::NEWEST;
        sim.kill(cluster.leaders()[0]);
        sim.sleep(seconds(5)).await;
        assert_eq!(cluster.shared_files().await, []);
        cluster.start_node(3);
        sim.sleep(seconds(5)).await;
        assert_ne!(cluster.shared_files().await, []);
    };
    Sim::run(0, play).unwrap();
}
