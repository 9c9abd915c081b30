//! Owners are cut off for 20 s and keep running, with their front doors open. Then they come back.

use std::net::{IpAddr, SocketAddr};

use leasehold_testbed::{Cut, STORE, Trial, client};

use super::{OUTAGE_SECONDS, welcome_back};

async fn cut_off_an_owner(cut: Cut, others: impl FnOnce(&Trial) -> Vec<IpAddr>) {
    cut_off_in(Trial::start(4).await, cut, others).await;
}

pub async fn cut_off_in(trial: Trial, cut: Cut, others: impl FnOnce(&Trial) -> Vec<IpAddr>) {
    let victim = trial.busiest();
    trial.shun(victim.address).await;
    let owned = trial.registers_in(victim.process);
    trial.note("the cut begins");
    trial.fleet.network.cut(victim.ip, cut, &others(&trial));
    trial.run_for(OUTAGE_SECONDS).await;
    trial.fleet.network.heal();
    welcome_back(&trial, victim.address).await;
    trial.finish().await.is_correct().answers_within(5).disturbed_only(&owned);
}

pub fn everything(trial: &Trial) -> Vec<IpAddr> {
    [trial.node_ips(), trial.coordinator_ips(), vec![STORE]].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn from_its_peers() {
    cut_off_an_owner(Cut::Both, Trial::node_ips).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn from_the_coordinators() {
    cut_off_an_owner(Cut::Both, Trial::coordinator_ips).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn from_the_store() {
    cut_off_an_owner(Cut::Both, |_| vec![STORE]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn from_everything() {
    cut_off_an_owner(Cut::Both, everything).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn from_everything_but_the_store() {
    cut_off_an_owner(Cut::Both, |trial| [trial.node_ips(), trial.coordinator_ips()].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_it_sends_arrives() {
    cut_off_an_owner(Cut::Sending, everything).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_reaches_it() {
    cut_off_an_owner(Cut::Receiving, everything).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_can_call_out_but_cannot_be_called() {
    cut_off_an_owner(Cut::Answering, everything).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_can_be_called_but_cannot_call_out() {
    cut_off_an_owner(Cut::Dialing, everything).await;
}

/// The front doors of the nodes whose `/ready` says 200.
async fn ready_nodes(trial: &Trial) -> Vec<SocketAddr> {
    let mut ready = Vec::new();
    for node in &trial.fleet.nodes {
        let response = client().get(format!("http://{}/ready", node.admin)).send().await.unwrap();
        ready.extend(response.status().is_success().then_some(node.address));
    }
    ready
}

/// Cuts the first `count` nodes of five off, behind a load balancer that heeds `/ready`.
async fn cut_off_several(count: usize, others: impl FnOnce(&[IpAddr]) -> Vec<IpAddr>, left_ready: usize) {
    let trial = Trial::start(5).await;
    let nodes = trial.node_ips();
    let others = others(&nodes);
    trial.note("the cut begins");
    nodes[..count].iter().for_each(|node| trial.fleet.network.cut(*node, Cut::Both, &others));
    let (began, mut ready) = (trial.second(), trial.fleet.addresses());
    while trial.second() < began + OUTAGE_SECONDS as usize {
        let now_ready = ready_nodes(&trial).await;
        if now_ready != ready {
            trial.note(&format!("{} nodes are ready", now_ready.len()));
            ready = now_ready;
            trial.send_to(&ready);
        }
        trial.run_for(0.2).await;
    }
    assert_eq!(ready.len(), left_ready);
    trial.fleet.network.heal();
    welcome_back(&trial, trial.fleet.nodes[0].address).await;
    assert_eq!(ready_nodes(&trial).await.len(), 5);
    trial.finish().await.is_correct().answers_within(8).is_flawless_from(began + 9);
}

#[tokio::test(flavor = "multi_thread")]
async fn three_of_five_from_the_store() {
    cut_off_several(3, |_| vec![STORE], 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_five_from_the_other_three() {
    cut_off_several(2, |nodes| nodes[2..].to_vec(), 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_from_each_other() {
    cut_off_several(1, |nodes| vec![nodes[1]], 4).await;
}
