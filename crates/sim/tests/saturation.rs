//! Slowness must not become failover: a fleet whose machines and control store are saturated keeps
//! its nodes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use leasehold_sim::{Clients, Cluster, ProcessId, Shape, Sim, Weather};

const NODES: usize = 60;
const SEEDS: u64 = 2;
const SPELL: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug)]
enum Ill {
    /// Each request to the control store takes up to this many milliseconds.
    SlowControlStore(u64),
    LeaderDies,
    /// Each node's messages are late by a time that wanders up to this many milliseconds, each way.
    LateMessages(u64),
    /// Each node gets no processor now and then, for up to this many milliseconds.
    Stalls(u64),
}

impl Ill {
    async fn strike(self, cluster: Arc<Cluster>) {
        let (sim, end) = (&cluster.sim, cluster.sim.now() + SPELL);
        let lag = async |node: ProcessId, most: u64| {
            while sim.now() < end {
                cluster.set_lag(node, sim.dice.millis(0..most));
                sim.sleep(sim.dice.millis(1000..8000)).await;
            }
            cluster.set_lag(node, Duration::ZERO);
        };
        let stall = async |node: ProcessId, most: u64| {
            while sim.now() < end {
                let time = sim.dice.millis(0..most);
                sim.sleep(sim.dice.millis(0..15_000)).await;
                sim.pause(node, 0, time);
                sim.sleep(time).await;
            }
        };
        let nodes = cluster.nodes().into_iter();
        match self {
            Self::SlowControlStore(most) => {
                cluster.set_control_weather(Weather { latency_ms: most / 8..most, mishaps: 0 });
                sim.sleep(SPELL).await;
                cluster.set_control_weather(cluster.shape.weather.clone());
            }
            Self::LeaderDies => {
                sim.sleep(Duration::from_secs(2)).await;
                cluster.leaders().into_iter().for_each(|leader| sim.kill(leader));
            }
            Self::LateMessages(most) => {
                drop(futures::future::join_all(nodes.map(|node| lag(node, most))).await)
            }
            Self::Stalls(most) => drop(futures::future::join_all(nodes.map(|node| stall(node, most))).await),
        }
    }
}

/// How many of the nodes, which all live, were expired.
async fn casualties(sim: Sim, ills: &'static [Ill]) -> usize {
    let cluster =
        Cluster::start(sim.clone(), Shape { nodes: NODES, regions: 3, objects: 120, ..Shape::default() })
            .await;
    let incarnations = async || {
        let status = cluster.status().await.expect("there is a leader");
        BTreeSet::from_iter(status.nodes.iter().map(|node| node.node.incarnation))
    };
    let clients = Clients::start(&cluster, 40, 500);
    sim.sleep(Duration::from_secs(5)).await;
    let before = incarnations().await;
    futures::future::join_all(ills.iter().map(|ill| ill.strike(cluster.clone()))).await;
    clients.stop();
    sim.sleep(Duration::from_secs(15)).await;
    before.difference(&incarnations().await).count()
}

fn most_casualties(ills: &'static [Ill]) -> usize {
    let run = |seed| Sim::run(seed, move |sim| casualties(sim, ills)).unwrap();
    let counts = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..SEEDS).map(|seed| scope.spawn(move || run(seed))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    println!("{ills:?}: {counts:?} of {NODES} were expired");
    counts.into_iter().max().unwrap_or_default()
}

#[test]
fn a_slow_control_store_expires_nobody() {
    assert_eq!(most_casualties(&[Ill::SlowControlStore(4000)]), 0);
}

#[test]
fn a_change_of_leader_on_a_slow_control_store_expires_nobody() {
    assert_eq!(most_casualties(&[Ill::SlowControlStore(8000), Ill::LeaderDies]), 0);
}

#[test]
fn late_messages_expire_nobody() {
    assert_eq!(most_casualties(&[Ill::LateMessages(2000)]), 0);
}

#[test]
fn nodes_that_are_short_of_processor_time_are_not_expired() {
    assert_eq!(most_casualties(&[Ill::Stalls(4000)]), 0);
}

#[test]
fn all_of_these_together_expire_nobody() {
    let ills = &[Ill::SlowControlStore(4000), Ill::LateMessages(1000), Ill::Stalls(3000)];
    assert_eq!(most_casualties(ills), 0);
}

#[test]
fn a_fleet_that_is_swamped_loses_few() {
    let casualties = [most_casualties(&[Ill::Stalls(10_000)]), most_casualties(&[Ill::LateMessages(4000)])];
    assert!(casualties.iter().all(|count| *count <= NODES / 10));
}
