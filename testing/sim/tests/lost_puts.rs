//! An owner dies, and the store loses its last puts before the owner has told the leader of them.
//! Its scribes knew, so the object must be refused, and never served without those writes.

#![cfg(feature = "flaws")]

mod common;

use std::{sync::Arc, time::Duration};

use common::with_each_seed;
use leasehold_member::Member;
use leasehold_model::{GroupId, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, flaw, set_flaw};
use leasehold_sim::{Cluster, CutKind, ProcessId, Shape, Side, Sim};
use leasehold_storage::{Change, OpenError, Options};

const SEEDS: u64 = 8;
const KEY: ObjectKey =
    ObjectKey { kind: Kind::Durable, namespace: NamespaceId([2; 16]), id: ObjectId([0; 32]) };
const NO_REPORTS: Option<&str> = Some("scribes-report-nothing");

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Refused,
    Served,
    ServedWithoutItsWrite,
}

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn first_shard(member: &Member) -> Option<ShardId> {
    let (_, storage) = member.incarnation()?;
    GroupId(0).shards().find(|shard| storage.serving_epoch(*shard).is_some())
}

struct Scene {
    sim: Sim,
    cluster: Arc<Cluster>,
    /// These two have shards, and are not scribes.
    owner: ProcessId,
    neighbour: ProcessId,
    shard: ShardId,
    own_log: String,
    earlier_files: Vec<String>,
}

impl Scene {
    /// The owner has scribes or is about to, and the leader hears no more from it.
    async fn start(sim: Sim, scribes_from_rate: u32) -> Self {
        let fold_interval = millis(600_000);
        let storage = Options { scribes_from: 2, scribes_from_rate, fold_interval, ..Options::default() };
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 6, storage, ..Shape::default() }).await;
        sim.sleep(millis(20_000) + sim.dice.millis(0..1000)).await;
        // The last in the map are the scribes.
        let id = |node: &ProcessId| cluster.member(*node).incarnation().unwrap().0;
        let mut nodes = cluster.nodes();
        nodes.sort_by_key(id);
        let (owner, neighbour) = (nodes[0], nodes[1]);
        let (shard, own_log) =
            (first_shard(&cluster.member(owner)).unwrap(), format!("logs/{}/", id(&owner)));
        let earlier_files = cluster.files("").await.into_iter().map(|(key, _)| key).collect();
        cluster.cut_both_ways(Side::One(owner), Side::Coordinators, CutKind::Drop, millis(60_000));
        Self { sim, cluster, owner, neighbour, shard, own_log, earlier_files }
    }

    /// Until the expiry. A settlement that was prepared before the puts are lost would have them.
    fn with_nothing_prepared(self) -> Self {
        self.cluster.stall_folder(self.cluster.leaders()[0], &self.own_log, millis(3600));
        self
    }

    async fn write(&self, node: ProcessId) {
        let now = self.sim.now();
        let write = async move |member: Member| {
            let (_, storage) = member.incarnation().unwrap();
            let object = storage.open(first_shard(&member).unwrap(), KEY).await.unwrap();
            object.read_files().await.unwrap();
            let mut change = Change::new();
            change.put_file(".count", &now.as_nanos().to_le_bytes());
            object.commit(change).unwrap();
            object.gate().pass().await.unwrap();
        };
        self.cluster.on(node, write).await.unwrap();
    }

    async fn lose_new_files(&self, prefix: &str) {
        let keys = self.cluster.files(prefix).await.into_iter().map(|(key, _)| key);
        let lost = Vec::from_iter(keys.filter(|key| !self.earlier_files.contains(key)));
        assert!(!lost.is_empty(), "nothing was put in {prefix}");
        self.cluster.lose(lost).await;
    }

    async fn outcome(&self) -> Outcome {
        // A settler reads a log that looks lost 60 times.
        self.sim.sleep(millis(120_000)).await;
        let shard = self.shard;
        for node in self.cluster.nodes() {
            let open = async move |member: Member| {
                member.incarnation().unwrap().1.open(shard, KEY).await.map(|object| object.size() > 0)
            };
            match self.cluster.on(node, open).await.unwrap() {
                Ok(true) => return Outcome::Served,
                Ok(false) => return Outcome::ServedWithoutItsWrite,
                Err(OpenError::Corrupt(_)) => return Outcome::Refused,
                Err(_) => {}
            }
        }
        panic!("the shard has no heir");
    }
}

fn assert_always<F>(expected: Outcome, flaw: Option<&'static str>, play: fn(Sim) -> F)
where
    F: Future<Output = Outcome> + Send + 'static,
{
    with_each_seed(SEEDS, |seed| {
        set_flaw(flaw);
        assert_eq!(Sim::run(seed, play).unwrap(), expected, "seed {seed}, {flaw:?}");
    });
}

#[test]
fn both_shared_logs_lose_their_last_puts() {
    async fn lose_them(scene: Scene) -> Outcome {
        scene.write(scene.owner).await;
        scene.sim.kill(scene.owner);
        // The scribes have then made their last puts, so no later slot shows the gap.
        scene.sim.sleep(millis(2000)).await;
        scene.lose_new_files("shared/").await;
        scene.outcome().await
    }
    async fn play(sim: Sim) -> Outcome {
        lose_them(Scene::start(sim, 0).await.with_nothing_prepared()).await
    }
    async fn play_with_a_preparation(sim: Sim) -> Outcome {
        lose_them(Scene::start(sim, 0).await).await
    }
    assert_always(Outcome::Refused, None, play);
    assert_always(Outcome::ServedWithoutItsWrite, NO_REPORTS, play);
    with_each_seed(SEEDS, |seed| {
        set_flaw(None);
        let outcome = Sim::run(seed, play_with_a_preparation).unwrap();
        assert_ne!(outcome, Outcome::ServedWithoutItsWrite, "seed {seed}");
    });
}

#[test]
fn the_segment_that_first_names_scribes_is_lost() {
    async fn play(sim: Sim) -> Outcome {
        let scene = Scene::start(sim, 5).await;
        while scene.cluster.files("shared/").await.len() < 8 {
            scene.write(scene.owner).await;
        }
        scene.sim.kill(scene.owner);
        scene.lose_new_files(&scene.own_log).await;
        scene.outcome().await
    }
    assert_always(Outcome::Refused, None, play);
    assert_always(Outcome::ServedWithoutItsWrite, NO_REPORTS, play);
}

#[test]
fn the_first_settler_dies_after_scribes_have_emptied_their_logs() {
    async fn play(sim: Sim) -> Outcome {
        let scene @ Scene { sim, cluster, .. } = &Scene::start(sim, 0).await.with_nothing_prepared();
        scene.write(scene.owner).await;
        // The owner's log takes the write, and the scribes are told that they may drop it.
        sim.sleep(millis(1900)).await;
        sim.kill(scene.owner);
        scene.lose_new_files(&scene.own_log).await;
        sim.sleep(millis(5000)).await;
        scene.write(scene.neighbour).await;
        sim.sleep(millis(5000)).await;
        let files = cluster.shared_files().await;
        // A settler that has the scribes' reports misses the last segment, and so seals no shared log.
        let emptied = files.iter().filter(|(key, _)| key.ends_with("-released")).count();
        assert_eq!(emptied, if NO_REPORTS.is_some_and(flaw) { 2 } else { 0 });
        sim.kill(cluster.leaders()[0]);
        scene.outcome().await
    }
    assert_always(Outcome::Refused, None, play);
    // The bucket alone tells, should the scribes die too.
    assert_always(Outcome::Refused, NO_REPORTS, play);
}
