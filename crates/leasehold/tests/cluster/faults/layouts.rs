//! The main faults again, with the same limits, on a split group.

use leasehold_testbed::{Cut, EVERY_NODE, Fleet, Launch, Minio, Process, STORE, Trial};

use super::{cuts, nodes};

async fn trial(nodes: usize) -> Trial {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE);
    Trial::on(fleet.started(3, vec![Launch::default(); nodes]).await, 400.0).await
}

async fn drain_an_owner(trial: Trial) {
    let (owner, from) = (trial.busiest(), trial.second());
    trial.shun(owner.address).await;
    trial.note("the owner is told to stop");
    owner.terminate().await;
    trial.run_for(2.0).await;
    trial.finish().await.is_correct().is_flawless_from(from).answers_within(1).kept_functions_serving();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_killed() {
    nodes::kill_an_owner(trial(3).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_dies_with_unsaved_commits() {
    nodes::die_with_unsaved_commits(trial(3).await).await.is_correct().answers_within(5);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_paused() {
    nodes::pause_an_owner(trial(3).await, Process::pause).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_cut_off_from_everything() {
    cuts::cut_off_in(trial(4).await, Cut::Both, cuts::everything).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_cut_off_from_the_store() {
    cuts::cut_off_in(trial(4).await, Cut::Both, |_| vec![STORE]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_drained() {
    drain_an_owner(trial(3).await).await;
}
