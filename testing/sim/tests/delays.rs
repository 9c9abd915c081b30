//! A machine turns slow. Members, their reports, the leader and hand-overs are real, and the delay is given.

mod common;

use std::{sync::Arc, time::Duration};

use common::with_each_seed;
use leasehold_control::{GroupUse, Measured};
use leasehold_model::{Delay, GroupId};
use leasehold_sim::{Clients, Cluster, ProcessId, Shape, Sim};

const SEEDS: u64 = 6;
const STEP: Duration = Duration::from_millis(50);

fn set_delay(cluster: &Cluster, node: ProcessId, millis: u32) {
    let delay = Delay { micros: 1000 * millis, is_high: millis > 10 };
    let groups = [(GroupId(0), GroupUse { processes: 1, cpu: 0.5, ..GroupUse::default() })].into();
    cluster.set_measured(
        node,
        Measured { cores: 4.0, memory_budget_mb: 8192.0, delay, groups, ..Measured::default() },
    );
}

async fn prompt_region(sim: &Sim) -> (Arc<Cluster>, Clients) {
    let shape = Shape { nodes: 16, objects: 2, group_width: 1, ..Shape::default() };
    let cluster = Cluster::start(sim.clone(), shape).await;
    cluster.nodes().into_iter().for_each(|node| set_delay(&cluster, node, 2));
    let clients = Clients::start(&cluster, 200, 1000);
    sim.sleep(Duration::from_secs(10) + sim.dice.millis(0..1000)).await;
    (cluster, clients)
}

#[test]
fn a_slow_owner_sheds_its_objects_soon_unless_it_is_only_a_little_slow() {
    let play = async |sim: Sim| {
        let (cluster, clients) = prompt_region(&sim).await;
        let owner = cluster.owners(0)[0];
        set_delay(&cluster, owner, 18);
        sim.sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.owners(0), [owner]);
        let began = sim.now();
        set_delay(&cluster, owner, 35);
        while cluster.owners(0).iter().all(|node| *node == owner) && sim.now() - began < 200 * STEP {
            sim.sleep(STEP).await;
        }
        assert_eq!(clients.failures(), 0);
        sim.now() - began
    };
    let times = with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap());
    println!("{times:.2?}");
    assert!(times.iter().all(|time| *time <= Duration::from_millis(2500)));
}

#[test]
fn a_slow_node_is_no_scribe_and_is_not_taken_back_at_once() {
    let play = async |sim: Sim| {
        let (cluster, clients) = prompt_region(&sim).await;
        let owner = cluster.owners(0)[0];
        let scribe = cluster.scribes_of(owner).into_iter().find(|scribe| *scribe != owner).unwrap();
        for (millis, seconds) in [(35, 4), (2, 20)] {
            set_delay(&cluster, scribe, millis);
            sim.sleep(Duration::from_secs(seconds)).await;
            let scribes = cluster.scribes_of(owner);
            assert!(scribes.len() == 2 && !scribes.contains(&scribe), "{scribes:?}");
        }
        assert_eq!(clients.failures(), 0);
    };
    with_each_seed(SEEDS, |seed| Sim::run(seed, play).unwrap());
}
