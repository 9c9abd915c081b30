//! A cluster rolls from an earlier release to this build under load, and loses a node while both run.

use leasehold_model::Format;
use leasehold_testbed::{
    EVERY_NODE, Fleet, Launch, Member, Minio, Release, Script, Trial, eventually, expected_failure, fails,
    from_each_release, succeeds, tools, within,
};

use super::scribes::scribes;
use crate::{
    data::backups::{all, offline, stock, stocked},
    services::Shop,
};

const UPGRADE_WAIT: f64 = 3.0;

fn raising_soon() -> Launch {
    Launch::default().env("LEASEHOLD_UPGRADE_WAIT", UPGRADE_WAIT)
}

async fn format_rises(fleet: &Fleet) {
    let has_risen = async || fleet.status().await["format"]["current"] == Format::NEWEST.0;
    eventually("the format rises", async || has_risen().await.then_some(())).await;
}

async fn logs(member: &Member, words: &str) {
    eventually(words, async || std::fs::read_to_string(&member.log).ok()?.contains(words).then_some(()))
        .await;
}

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
        trial.fleet.add_coordinator(raising_soon()).await.ready().await;
        trial.run_for(2.0).await;
    }
}

/// A stocked cluster of that release under load. Processes that start from now on are of this build.
async fn running(release: Release, nodes: usize) -> Trial {
    let mut fleet = Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE);
    fleet.binary = release.program();
    fleet.replenish(3, nodes).await;
    let shop = Shop::on(fleet).await;
    stock(&shop, 0..11).await;
    let mut trial = Trial::on(shop.fleet, 400.0).await;
    (trial.fleet.binary, trial.fleet.group_width) = (tools::leasehold(), 1);
    trial
}

from_each_release!(nodes_and_then_coordinators_are_upgraded_and_nodes_die_halfway);
async fn nodes_and_then_coordinators_are_upgraded_and_nodes_die_halfway(release: Release) {
    let mut trial = running(release, 4).await;
    upgrade_node(&mut trial, 0).await;
    upgrade_node(&mut trial, 1).await;
    // An old coordinator settles a new node's log and then an old one's, each for heirs of both releases.
    kill(&mut trial, 4).await;
    kill(&mut trial, 2).await;
    let healed = trial.second() + 1;
    succeeds(offline(&trial.fleet.minio, &["verify"]).await, "Sound");
    upgrade_node(&mut trial, 3).await;
    upgrade_coordinators(&mut trial).await;
    format_rises(&trial.fleet).await;

    let verdict = trial.finish().await;
    verdict.is_correct();
    assert_eq!(stocked(&verdict.fleet.app("shop")).await, all(0..11));
    succeeds(offline(&verdict.fleet.minio, &["verify"]).await, "Sound");
    verdict.answers_within(15).is_flawless_from(healed);
}

from_each_release!(a_region_with_scribes_is_upgraded_and_nodes_die_before_and_after);
async fn a_region_with_scribes_is_upgraded_and_nodes_die_before_and_after(release: Release) {
    const NODES: usize = 13;
    let mut trial = running(release, NODES).await;
    scribes(&trial.fleet).await;
    for node in 0..NODES {
        match node == NODES / 2 {
            true => kill(&mut trial, node).await,
            false => upgrade_node(&mut trial, node).await,
        }
    }
    upgrade_coordinators(&mut trial).await;
    format_rises(&trial.fleet).await;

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

from_each_release!(a_roll_can_be_taken_back_until_the_format_rises_and_then_the_last_release_is_shut_out);
async fn a_roll_can_be_taken_back_until_the_format_rises_and_then_the_last_release_is_shut_out(
    release: Release,
) {
    let (old, new) = (release.program(), tools::leasehold());
    let (before, after) = (release.format, Format::NEWEST.0);
    let mut fleet = Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE);
    fleet.binary = old.clone();
    fleet.replenish(1, 2).await;
    let shop = Shop::on(fleet).await;
    stock(&shop, 0..11).await;
    let mut trial = Trial::on(shop.fleet, 100.0).await;

    // Everything is upgraded but one standby.
    trial.fleet.binary = new.clone();
    upgrade_node(&mut trial, 0).await;
    upgrade_node(&mut trial, 1).await;
    trial.fleet.add_coordinator(raising_soon()).await.ready().await;
    trial.fleet.coordinators[0].terminate().await;
    logs(&trial.fleet.coordinators[1], "leading").await;
    trial.fleet.coordinators[0].restart();
    trial.run_for(2.0 * UPGRADE_WAIT).await;
    succeeds(
        trial.fleet.run(&["status"]).await,
        &format!("{before}; it rises to {after} once these are upgraded: 127."),
    );

    trial.note("the old standby leads again, and a node goes back");
    trial.fleet.coordinators[1].terminate().await;
    trial.fleet.binary = old.clone();
    upgrade_node(&mut trial, 2).await;
    trial.fleet.binary = new.clone();
    upgrade_node(&mut trial, 4).await;

    trial.note("the old leader is paused until the format has risen");
    trial.fleet.coordinators[1].restart();
    trial.fleet.coordinators[0].process.pause();
    format_rises(&trial.fleet).await;
    trial.fleet.coordinators[0].process.resume();
    logs(&trial.fleet.coordinators[1], "a standby can't read the cluster's format").await;
    succeeds(trial.fleet.run(&["status"]).await, &format!("{after}; these standbys can't take over"));

    trial.note("it wins a term, and is passed over");
    trial.fleet.coordinators[1].terminate().await;
    logs(&trial.fleet.coordinators[0], &format!("it is in format {after}, from a newer release")).await;
    trial.fleet.coordinators[1].restart();
    // Left alone, it would keep its term for a minute.
    let status = within(std::time::Duration::from_secs(15), trial.fleet.status()).await;
    assert_eq!(status.expect("a coordinator leads")["format"]["current"], after);

    trial.fleet.binary = old.clone();
    let refused = trial.fleet.add_node(Launch::default()).await;
    let refusal = format!(
        "the cluster is in format {after}, and this process reads only up to format {before}; upgrade it"
    );
    logs(refused, &refusal).await;
    refused.destroy();
    trial.fleet.binary = new;
    let mut verify = std::process::Command::new(old);
    verify.args(["verify", "--bucket", &trial.fleet.minio.url()]).envs(trial.fleet.minio.variables());
    fails(verify.output().unwrap(), "from a newer release");

    let verdict = trial.finish().await;
    verdict.is_correct().answers_within(15);
    assert_eq!(stocked(&verdict.fleet.app("shop")).await, all(0..11));
}

/// An open bug of 0.3.0's, whose readiness doesn't ask whether it can follow the cluster's state.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_of_0_3_that_wakes_after_the_roll_is_not_ready() {
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.binary = Release::V0_3.program();
    fleet.replenish(1, 1).await;
    fleet.binary = tools::leasehold();
    fleet.add_node(Launch::default()).await.ready().await;
    let app = fleet.deploy(Script::new("hello", "export default { fetch: () => new Response() }")).await;
    fleet.add_coordinator(raising_soon()).await.ready().await;
    fleet.coordinators[0].terminate().await;
    let old = &fleet.nodes[0];
    old.process.pause();
    logs(&fleet.coordinators[1], &format!("format={}", Format::NEWEST)).await;
    old.process.resume();

    let app = app.via(0);
    let refuses = async || app.get("/").await.status == 503;
    eventually("it refuses requests", async || refuses().await.then_some(())).await;
    // Just after it wakes, it may be unready for another reason.
    let stays_unready = async {
        for _ in 0..150 {
            let is_ready = old.is_ready().await;
            assert!(!(is_ready && refuses().await), "it is ready");
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    expected_failure("it is ready", stays_unready).await;
}
