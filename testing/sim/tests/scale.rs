//! Large fleets in three regions, with eight groups for each node.
//!
//! `NODES` sets another size. With `--no-capture`, each test prints what its fault cost the leader and one node, in real CPU time.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use leasehold_control::{Standing, Status};
use leasehold_sim::{Clients, Cluster, CutKind, ProcessId, Shape, Side, Sim};

const GROUPS_A_NODE: usize = 8;

struct Scene {
    cluster: Arc<Cluster>,
    clients: Clients,
    /// The objects' region.
    home: usize,
    began: Duration,
    watched: [(&'static str, ProcessId); 2],
}

impl Scene {
    async fn start(sim: Sim, nodes: usize) -> Self {
        let nodes = std::env::var("NODES").map_or(nodes, |count| count.parse().expect("NODES is a number"));
        let shape = Shape { nodes, regions: 3, coordinators: 1, group_width: 1, ..Shape::default() };
        let cluster = Cluster::start(sim.clone(), shape).await;
        let all = cluster.nodes();
        for _ in 0..GROUPS_A_NODE {
            let open = |node: &ProcessId| {
                cluster.on(*node, async |member| {
                    member.choose_group(Some(&member.config().region)).await.unwrap()
                })
            };
            join_all(all.iter().map(open)).await;
        }
        sim.sleep(Duration::from_secs(4)).await;
        let owner = cluster.owners(0)[0];
        let home = all.iter().position(|node| *node == owner).expect("an owner is a node") % 3;
        let watched = [("the leader", cluster.leaders()[0]), ("a node", all[(home + 1) % 3])];
        watched.iter().for_each(|(_, process)| _ = sim.take_effort(*process));
        let clients = Clients::start(&cluster, 20, 500);
        clients.heed_readiness();
        let scene = Self { cluster, clients, home, began: sim.now(), watched };
        scene.run("at rest", 2).await;
        Self { began: sim.now(), ..scene }
    }

    async fn run(&self, phase: &str, seconds: u64) -> Status {
        self.cluster.sim.sleep(Duration::from_secs(seconds)).await;
        for (name, process) in self.watched {
            println!("{phase}: {name}, {}", self.cluster.sim.take_effort(process));
        }
        self.cluster.status().await.expect("there is a leader")
    }

    fn at_home(&self) -> Vec<ProcessId> {
        self.cluster.nodes().into_iter().skip(self.home).step_by(3).collect()
    }

    /// The other regions serve every group, about evenly, and none of their nodes has suffered.
    #[track_caller]
    fn assert_has_left_home(&self, status: &Status, lost: usize) {
        let (nodes, stall) = (self.cluster.shape.nodes, self.clients.longest_stall(self.began));
        let serving = Vec::from_iter(status.nodes.iter().filter(|it| it.node.standing == Standing::Serving));
        let groups = Vec::from_iter(serving.iter().map(|it| it.shards as usize / 256));
        let (all, most) = (groups.iter().sum::<usize>(), groups.iter().max().expect("a node serves"));
        println!("stalled for {stall:.1?}; {} nodes serve {all} groups, and one has {most}", serving.len());
        assert!(serving.iter().all(|it| it.node.region != format!("region{}", self.home)));
        assert_eq!((status.term, serving.len(), all), (1, nodes - lost, status.groups.len()));
        assert!(all + 3 >= GROUPS_A_NODE * nodes && *most < 2 * all / serving.len());
        assert!(stall < Duration::from_secs(15));
    }
}

#[test]
fn a_region_is_lost_from_a_fleet_with_more_groups_than_the_last_release_had() {
    let run = async |sim: Sim| {
        let scene = Scene::start(sim.clone(), 540).await;
        let lost = scene.at_home();
        lost.iter().for_each(|node| sim.kill(*node));
        scene.assert_has_left_home(&scene.run("a region is lost", 12).await, lost.len());
    };
    Sim::run(0, run).unwrap();
}

#[test]
fn samples_of_peers_find_exactly_the_region_that_is_cut_from_the_other_nodes() {
    let run = async |sim: Sim| {
        let scene = Scene::start(sim, 300).await;
        for other in [1, 2].map(|step| Side::NodesOf((scene.home + step) % 3)) {
            scene.cluster.cut_both_ways(
                Side::NodesOf(scene.home),
                other,
                CutKind::Refuse,
                Duration::from_secs(60),
            );
        }
        scene.assert_has_left_home(&scene.run("a region is cut", 12).await, scene.at_home().len());
    };
    Sim::run(0, run).unwrap();
}
