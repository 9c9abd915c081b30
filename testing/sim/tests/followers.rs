//! What followers gain, when their disks are needed, and how long their faults hold writes up.

#[path = "common/committing.rs"]
mod committing;
mod common;

use std::{sync::Arc, time::Duration};

use committing::keep_committing;
use common::with_each_seed;
use leasehold_sim::{Clients, Cluster, CutKind, ProcessId, Shape, Side, Sim, Weather};

const SEEDS: u64 = 8;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

async fn followed(sim: &Sim, shape: Shape) -> (Arc<Cluster>, Clients, ProcessId, Vec<ProcessId>) {
    let cluster = Cluster::start(sim.clone(), Shape { has_followers: true, objects: 2, ..shape }).await;
    let clients = Clients::start(&cluster, 60, 1000);
    sim.sleep(seconds(10)).await;
    let (owner, followers) = cluster.followed_owner().await;
    (cluster, clients, owner, followers)
}

fn nodes(nodes: usize) -> Shape {
    Shape { nodes, ..Shape::default() }
}

/// A wrong answer or a report of damage ends the run.
async fn restart_on_empty_disks(cluster: &Arc<Cluster>, stopped: Vec<ProcessId>) {
    stopped.into_iter().for_each(|node| cluster.disk_of(node).lock().clear());
    cluster.fill_seats();
    cluster.sim.sleep(seconds(10)).await;
    let readers = Clients::start(cluster, 60, 0);
    cluster.sim.sleep(seconds(3)).await;
    assert_eq!(readers.disturbed_until(), Duration::ZERO);
}

fn worst<F: Future<Output = Duration> + Send + 'static>(
    play: impl Fn(Sim) -> F + Copy + Send + Sync + 'static,
) -> Duration {
    with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap()).into_iter().max().unwrap()
}

#[test]
fn a_write_waits_for_no_put_even_while_one_follower_of_three_is_paused() {
    let longest = worst(async |sim: Sim| {
        let weather = Weather { latency_ms: 100..110, mishaps: 0 };
        let (cluster, clients, owner, followers) = followed(&sim, Shape { weather, ..nodes(4) }).await;
        clients.stop();
        sim.pause(followers[0], 0, Duration::from_millis(400));
        cluster.on(owner, |member| keep_committing(sim.clone(), member, seconds(20))).await.unwrap()
    });
    println!("{longest:.0?}");
    assert!(longest < Duration::from_millis(50));
}

#[test]
fn an_owner_that_dies_with_a_follower_and_both_disks_is_replaced_in_seven_seconds() {
    let stall = |count, lost| {
        worst(move |sim: Sim| async move {
            let (_cluster, clients, owner, followers) = followed(&sim, nodes(count)).await;
            let began = sim.now();
            followers.into_iter().take(lost).chain([owner]).for_each(|node| sim.kill(node));
            sim.sleep(seconds(12)).await;
            clients.longest_stall(began)
        })
    };
    let stalls = [stall(3, 0), stall(5, 0), stall(3, 1), stall(5, 1)];
    println!("{stalls:.2?}");
    assert!(stalls[0].max(stalls[1]) <= seconds(5) && stalls[2].max(stalls[3]) <= seconds(7));
}

#[test]
fn a_cluster_that_is_idle_needs_no_disk_and_leaves_no_deposit() {
    let play = async |sim: Sim| {
        let (cluster, clients, ..) = followed(&sim, nodes(4)).await;
        clients.stop();
        sim.sleep(seconds(60)).await;
        let (nodes, files) = (cluster.nodes(), cluster.files("state/").await);
        assert!(files.iter().all(|(key, _)| !key.contains("deposit")), "{files:?}");
        assert!(nodes.iter().all(|node| cluster.disk_of(*node).lock().is_empty()));
        nodes.iter().for_each(|node| sim.kill(*node));
        restart_on_empty_disks(&cluster, nodes).await;
    };
    with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap());
}

#[test]
fn followers_that_are_stopped_with_no_coordinator_leave_a_dead_owners_writes_in_the_bucket() {
    let play = async |sim: Sim| {
        let (cluster, clients, owner, followers) = followed(&sim, nodes(4)).await;
        let nodes = cluster.nodes();
        cluster.coordinators().into_iter().chain([owner]).for_each(|process| sim.kill(process));
        clients.stop();
        futures::future::join_all(followers.iter().map(|follower| cluster.terminate(*follower))).await;
        restart_on_empty_disks(&cluster, nodes).await;
    };
    with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap());
}

#[test]
fn followers_confirm_for_six_seconds_at_most_while_the_log_bucket_is_down() {
    let longest = worst(async |sim: Sim| {
        let (cluster, clients, ..) = followed(&sim, nodes(4)).await;
        cluster.cut_both_ways(Side::Nodes, Side::Stores, CutKind::Drop, seconds(60));
        let began = sim.now();
        sim.sleep(seconds(20)).await;
        seconds(20) - clients.longest_stall(began)
    });
    println!("{longest:.2?}");
    assert!((seconds(1)..=seconds(6)).contains(&longest));
}

#[test]
fn a_cluster_below_format_5_has_no_followers() {
    let play = async |sim: Sim| {
        let shape = Shape { has_followers: true, starts_old: true, ..nodes(4) };
        let cluster = Cluster::start(sim.clone(), shape).await;
        Clients::start(&cluster, 60, 1000);
        sim.sleep(seconds(10)).await;
        assert!(cluster.nodes().into_iter().all(|node| cluster.disk_of(node).lock().is_empty()));
    };
    Sim::run(0, play).unwrap();
}
