//! A cluster rolls from the last release to this build under load, and loses a node while both run.

use leasehold_testbed::{EVERY_NODE, Fleet, Launch, Minio, Trial, succeeds, tools};

use super::scribes::{scribes, scribes_in_bucket};
use crate::{
    data::backups::{all, offline, stock, stocked},
    services::Shop,
};

async fn upgrade_node(trial: &mut Trial, node: usize) {
    trial.shun(trial.fleet.nodes[node].address).await;
    trial.note(&format!("node {node} is upgraded"));
    trial.fleet.nodes[node].terminate().await;
    let data_dir = Some(trial.fleet.nodes[node].data_dir.clone());
    trial.fleet.add_node(Launch { data_dir, ..Launch::default() }).await.ready().await;
    trial.send_to(&trial.fleet.addresses());
    trial.run_for(3.0).await;
}

async fn kill(trial: &mut Trial, node: usize) {
    assert!(trial.fleet.shards_of(&trial.fleet.nodes[node]).await > Some(0), "node {node} has no shards");
    trial.note(&format!("node {node} is killed"));
    trial.fleet.nodes[node].destroy();
    trial.run_for(6.0).await;
    trial.fleet.add_node(Launch::default()).await.ready().await;
    trial.send_to(&trial.fleet.addresses());
    trial.run_for(3.0).await;
}

async fn upgrade_coordinators(trial: &mut Trial) {
    for coordinator in 0..3 {
        trial.note(&format!("coordinator {coordinator} is upgraded"));
        trial.fleet.coordinators[coordinator].terminate().await;
        trial.fleet.add_coordinator(Launch::default()).await.ready().await;
        trial.run_for(2.0).await;
    }
}

/// A stocked cluster of the last release under load. Processes that start from now on are of this build.
async fn last_release(nodes: usize) -> Trial {
    // Release 0.2.1 deals every group to every node.
    let mut fleet = Fleet::empty(Minio::steady().await).with_group_width(EVERY_NODE);
    fleet.binary = std::env::var_os("LEASEHOLD_UPGRADE_FROM").expect("LEASEHOLD_UPGRADE_FROM").into();
    fleet.replenish(3, nodes).await;
    let shop = Shop::on(fleet).await;
    stock(&shop, 0..11).await;
    let mut trial = Trial::on(shop.fleet, 400.0).await;
    (trial.fleet.binary, trial.fleet.group_width) = (tools::leasehold(), 1);
    trial
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs LEASEHOLD_UPGRADE_FROM, the path of the last release's `leasehold`"]
async fn nodes_and_then_coordinators_are_upgraded_and_nodes_die_halfway() {
    let mut trial = last_release(4).await;
    upgrade_node(&mut trial, 0).await;
    upgrade_node(&mut trial, 1).await;
    // An old coordinator settles a new node's log and then an old one's, each for heirs of both releases.
    kill(&mut trial, 4).await;
    kill(&mut trial, 2).await;
    succeeds(offline(&trial.fleet.minio, &["verify"]).await, "Sound");
    let healed = trial.second() + 1;
    upgrade_node(&mut trial, 3).await;
    upgrade_coordinators(&mut trial).await;

    let verdict = trial.finish().await;
    verdict.is_correct();
    assert_eq!(stocked(&verdict.fleet.app("shop")).await, all(0..11));
    succeeds(offline(&verdict.fleet.minio, &["verify"]).await, "Sound");
    verdict.answers_within(15).is_flawless_from(healed);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs LEASEHOLD_UPGRADE_FROM, and waits ten minutes for the leader to allow scribes"]
async fn a_large_region_takes_up_scribes_after_a_roll_and_nodes_die_before_and_after() {
    const NODES: usize = 13;
    let mut trial = last_release(NODES).await;
    for node in 0..NODES {
        match node == NODES / 2 {
            true => kill(&mut trial, node).await,
            false => upgrade_node(&mut trial, node).await,
        }
    }
    upgrade_coordinators(&mut trial).await;

    let rolled = trial.second();
    while scribes_in_bucket(&trial.fleet).await.is_empty() {
        assert!(trial.second() < rolled + 700, "no scribe has started");
        trial.run_for(2.0).await;
    }
    trial.note("scribes have started");
    assert!(trial.second() > rolled + 540, "old standbys were not given their ten minutes");
    // The owner's log now ends in segments of both kinds.
    let ([scribe, _], owner) = (scribes(&trial.fleet).await, trial.busiest());
    assert_eq!(trial.fleet.metric(owner, "leasehold_storage_scribes").await, 2.0);
    trial.note("an owner and a scribe are killed");
    [scribe].into_iter().filter(|node| node.ip != owner.ip).chain([owner]).for_each(|node| node.destroy());
    trial.run_for(12.0).await;

    let verdict = trial.finish().await;
    verdict.is_correct();
    assert_eq!(stocked(&verdict.fleet.app("shop")).await, all(0..11));
    succeeds(offline(&verdict.fleet.minio, &["verify"]).await, "Sound");
    verdict.answers_within(15);
}
