//! Enough nodes for scribes, with nothing set, and those scribes die or go silent.

use std::{collections::HashSet, time::Duration};

use leasehold_check::apps;
use leasehold_testbed::{Fleet, Launch, Member, Trial, eventually, is_within, succeeds};

use crate::data::backups::{cluster_on, offline};

const SEAL_BYTES: u64 = 40;
const SHARED_BATCHES: &str = "leasehold_storage_shared_batches_total";

/// The two nodes that are putting others' batches in shared logs.
pub async fn scribes(fleet: &Fleet) -> [&Member; 2] {
    eventually("two nodes are scribes", async || {
        let mut counts = Vec::new();
        for node in fleet.living_nodes() {
            counts.push((node, fleet.metric(node, SHARED_BATCHES).await));
        }
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        let mut busy = Vec::new();
        for (node, before) in counts {
            busy.extend((fleet.metric(node, SHARED_BATCHES).await > before).then_some(node));
        }
        busy.try_into().ok()
    })
    .await
}

/// Those that have left more than seals.
pub async fn scribes_in_bucket(fleet: &Fleet) -> HashSet<String> {
    let keys = fleet.minio.list().await.into_iter().filter(|(_, size)| *size != SEAL_BYTES);
    keys.filter_map(|(key, _)| Some(key.split_once("shared/")?.1.split_once('/')?.0.to_owned())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scribe_is_killed_and_another_is_paused() {
    let trial = Trial::start(14).await;
    let [first, _] = scribes(&trial.fleet).await;
    let (in_bucket, mut owned) = (scribes_in_bucket(&trial.fleet).await, trial.registers_in(first.process));
    trial.shun(first.address).await;
    trial.note("a scribe is killed");
    first.destroy();
    trial.run_for(6.0).await;

    let [second, _] = scribes(&trial.fleet).await;
    trial.shun(second.address).await;
    owned.extend(trial.registers_in(second.process));
    trial.note("a scribe is paused");
    second.process.pause();
    trial.run_for(8.0).await;
    second.process.resume();
    trial.run_for(3.0).await;
    succeeds(offline(&trial.fleet.minio, &["verify"]).await, "Sound");

    let verdict = trial.finish().await;
    verdict.is_correct().answers_within(5);
    // A scribe is an ordinary node, and may own registers itself.
    let others = verdict.registers.stalls.iter().filter(|stall| !owned.contains(&stall.object));
    others.for_each(|stall| {
        assert!(is_within(stall.length, Duration::from_secs(1)), "a healthy node's stall took {stall}")
    });
    assert_eq!(verdict.fleet.expiries(), 2);
    let is_swept = async || (!in_bucket.is_subset(&scribes_in_bucket(&verdict.fleet).await)).then_some(());
    eventually("the sweep deletes a dead scribe's logs", is_swept).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_and_both_its_scribes_are_killed_with_their_disks() {
    let trial = Trial::start(15).await;
    let (scribes, owner) = (scribes(&trial.fleet).await, trial.busiest());
    assert_eq!(trial.fleet.metric(owner, "leasehold_storage_scribes").await, 2.0);
    trial.note("the owner and its scribes are killed");
    scribes.into_iter().filter(|node| node.ip != owner.ip).chain([owner]).for_each(|node| node.destroy());
    trial.run_for(9.0).await;
    trial.finish().await.is_correct().answers_within(6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_the_writes_that_only_dead_scribes_had_saved() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 12]).await;
    let app = fleet.deploy(apps::probes("probes")).await;
    let writing = async {
        loop {
            app.post("/counters/a", "").await.ok();
        }
    };
    tokio::select! {
        () = writing => {}
        _ = scribes(&fleet) => {}
    }
    for _ in 0..20 {
        app.post("/counters/b", "").await.ok();
    }
    fleet.nodes.iter().chain(&fleet.coordinators).for_each(|member| member.process.kill());

    let (minio, folder) = (&fleet.minio, fleet.scratch.join("backup"));
    let (folder, copy) = (folder.to_str().unwrap(), minio.add_bucket("copy"));
    succeeds(offline(minio, &["verify"]).await, "Sound");
    succeeds(offline(minio, &["backup", folder]).await, "Backup 1");
    succeeds(offline(minio, &["restore", folder, &copy]).await, "Restored backup 1");
    let mut restored = cluster_on(minio, &copy).await;
    restored.ready().await;
    assert_eq!(restored.app("probes").get_when_served("/counters/b").await.text(), "20");
}
