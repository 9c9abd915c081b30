//! Nodes that confirm writes from each other's disks, and those disks are lost, old or away.

use std::{fs, path::Path, process::Command, time::Duration};

use leasehold_check::apps;
use leasehold_testbed::{
    App, Fleet, Launch, Member, Minio, Reply, Scratch, StoreRequest, Treatment, Trial, eventually,
    expected_failure, fails, reqwest::Method, succeeds, tools,
};

use crate::data::backups::{cluster_on, offline};

const FOLLOWERS: &str = "leasehold_storage_followers";

/// No power is lost here, and a sync that waited for other tests' files would make owners leave their followers.
fn following() -> Launch {
    Launch::default().env("LEASEHOLD_FOLLOWERS", true).env("LEASEHOLD_FLAW", "journal-unsynced")
}

async fn followed(fleet: &Fleet, count: usize) -> &Member {
    eventually("a node has followers", async || {
        for node in fleet.living_nodes() {
            if fleet.metric(node, FOLLOWERS).await == count as f64 {
                return Some(node);
            }
        }
        None
    })
    .await
}

/// Returns how often it wrote to the counter.
async fn write_until(app: &App, done: impl Future) -> u64 {
    let mut done = std::pin::pin!(done);
    for count in 1.. {
        app.post("/counters/a", "").await.ok();
        if tokio::time::timeout(Duration::from_millis(20), &mut done).await.is_ok() {
            return count;
        }
    }
    unreachable!()
}

async fn kill_all(fleet: &Fleet) {
    let processes = Vec::from_iter(fleet.nodes.iter().chain(&fleet.coordinators).flat_map(|it| it.family()));
    processes.iter().for_each(|process| process.kill());
    for process in processes {
        process.ended().await;
    }
}

fn copy_journal(node: &Member, to: &Path) {
    fs::create_dir_all(to).unwrap();
    // It fails if a file goes meanwhile.
    _ = Command::new("cp").arg("-r").arg(node.data_dir.join("journal")).arg(to).status().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_and_a_follower_are_lost_with_their_disks_and_another_is_paused() {
    let trial = Trial::on(Fleet::steady(3, vec![following(); 4]).await, 400.0).await;
    followed(&trial.fleet, 3).await;
    succeeds(offline(&trial.fleet.minio, &["verify"]).await, "Sound");
    let paused = trial.busiest();
    trial.shun(paused.address).await;
    trial.note("a node is paused");
    paused.process.pause();
    trial.run_for(7.0).await;
    paused.process.resume();
    super::welcome_back(&trial, paused.address).await;

    // Among four nodes, each follows all the others.
    let owner = followed(&trial.fleet, 3).await;
    let follower = trial.fleet.living_nodes().find(|node| node.ip != owner.ip).unwrap();
    trial.note("two nodes are lost");
    [owner, follower].into_iter().for_each(|node| node.destroy());
    trial.run_for(10.0).await;
    trial.finish().await.is_correct().answers_within(15);
}

#[tokio::test(flavor = "multi_thread")]
async fn they_are_turned_on_and_off_by_rolling_restarts() {
    let mut trial = Trial::on(Fleet::steady(1, vec![Launch::default(); 3]).await, 200.0).await;
    for launch in [following(), Launch::default()] {
        let is_on = !launch.variables.is_empty();
        for old in Vec::from_iter(trial.fleet.living_nodes().map(|node| (**node).clone())) {
            trial.shun(old.address).await;
            old.terminate().await;
            let launch = Launch { data_dir: Some(old.data_dir.clone()), ..launch.clone() };
            trial.fleet.add_node(launch).await.ready().await;
            trial.send_to(&trial.fleet.addresses());
        }
        if is_on {
            followed(&trial.fleet, 2).await;
        }
    }
    trial.note("every node is lost");
    trial.fleet.living_nodes().for_each(|node| node.destroy());
    trial.fleet.replenish(1, 3).await;
    trial.send_to(&trial.fleet.addresses());
    trial.fleet.app("probes").get_when_served("/counters/back").await;
    trial.run_for(3.0).await;
    trial.finish().await.is_correct();
}

#[tokio::test(flavor = "multi_thread")]
async fn old_and_empty_disks_have_no_vote_and_the_true_ones_bring_back_what_no_log_has() {
    let mut fleet = Fleet::steady(1, vec![following(); 3]).await;
    let (app, old_disk) = (fleet.deploy(apps::probes("probes")).await, fleet.scratch.join("old"));
    let mut count = write_until(&app, followed(&fleet, 2)).await;
    let owner = followed(&fleet, 2).await;
    let follower = fleet.nodes.iter().find(|node| node.ip != owner.ip).unwrap();
    copy_journal(follower, &old_disk);
    // Of these segments, the last notes later entries than the copy has.
    let segments = async || fleet.metric(owner, "leasehold_storage_segments_total").await;
    count += write_until(&app, async {}).await;
    let before = segments().await;
    let later = eventually("segments are saved", async || (segments().await >= before + 4.0).then_some(()));
    count += write_until(&app, later).await;

    let ip = owner.ip;
    let is_segment = move |it: &StoreRequest| it.sender == ip && it.conditional;
    fleet.store.treat(move |request| if is_segment(request) { Treatment::Reset } else { Treatment::Pass });
    count += write_until(&app, async {}).await;
    let true_disk = follower.data_dir.clone();
    kill_all(&fleet).await;
    fleet.store.heal();

    fleet.add_node(Launch { data_dir: Some(old_disk), ..following() }).await;
    fleet.replenish(1, 3).await;
    let is_waiting = async || {
        let log = fs::read_to_string(&fleet.coordinators.last()?.log).ok()?;
        log.contains("too few of those are back").then_some(())
    };
    eventually("the settler waits", is_waiting).await;
    let read = fleet.app("probes").request(Method::GET, "/counters/a").timeout(Duration::from_secs(7));
    assert!(!Reply::try_to(read).await.is_ok_and(|reply| reply.status.is_success()));

    // It need not follow any more.
    fleet.add_node(Launch { data_dir: Some(true_disk), ..Launch::default() }).await.ready().await;
    assert_eq!(fleet.app("probes").get_when_served("/counters/a").await.text(), count.to_string());
}

/// No segment is saved after the snapshot, so none notes an entry that it lacks.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_from_after_the_last_segment_has_no_vote() {
    let mut fleet = Fleet::steady(1, vec![following(); 3]).await;
    let (app, snapshot) = (fleet.deploy(apps::probes("probes")).await, fleet.scratch.join("snapshot"));
    let before = write_until(&app, followed(&fleet, 2)).await + write_until(&app, async {}).await;
    let ip = followed(&fleet, 2).await.ip;
    let is_segment = move |it: &StoreRequest| it.sender == ip && it.conditional;
    fleet.store.treat(move |request| if is_segment(request) { Treatment::Reset } else { Treatment::Pass });
    copy_journal(fleet.nodes.iter().find(|node| node.ip != ip).unwrap(), &snapshot);
    let count = before + write_until(&app, async {}).await;
    kill_all(&fleet).await;
    fleet.store.heal();

    fleet.add_node(Launch { data_dir: Some(snapshot), ..following() }).await;
    fleet.replenish(1, 3).await;
    let found: u64 = fleet.app("probes").get_when_served("/counters/a").await.text().parse().unwrap();
    assert!((before..=count).contains(&found), "{found} of {count}");
    expected_failure("was lost", async { assert_eq!(found, count, "the last write was lost") }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_waits_for_the_writes_that_only_followers_have() {
    let fleet = Fleet::steady(1, vec![following(); 3]).await;
    let app = fleet.deploy(apps::probes("probes")).await;
    let count = write_until(&app, followed(&fleet, 2)).await + write_until(&app, async {}).await;
    let (minio, folder) = (&fleet.minio, fleet.scratch.join("backup"));
    let folder = folder.to_str().unwrap();
    succeeds(offline(minio, &["backup", folder]).await, "Backup 1");

    let copy = minio.add_bucket("copy");
    succeeds(offline(minio, &["restore", folder, &copy]).await, "Restored backup 1");
    let mut restored = cluster_on(minio, &copy).await;
    restored.ready().await;
    assert_eq!(restored.app("probes").get_when_served("/counters/a").await.text(), count.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_in_memory_is_refused() {
    let (minio, folder) = (Minio::start().await, Scratch::under(Path::new("/dev/shm")));
    let mut command = tokio::process::Command::new(tools::leasehold());
    command.args(["node", "--followers", "--data"]).arg(folder.path());
    for flag in ["--listen", "--admin-listen", "--peer-listen"] {
        command.args([flag, "127.0.0.1:0"]);
    }
    command
        .envs(minio.variables())
        .env("LEASEHOLD_BUCKET", minio.url())
        .env("LEASEHOLD_SECRET", "ab".repeat(32));
    fails(command.kill_on_drop(true).output().await.unwrap(), "--followers needs a disk");
}
