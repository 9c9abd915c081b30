//! The manual's ways to go on with an old copy of the control bucket.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    time::Duration,
};

use leasehold_bucket::identity::Note;
use leasehold_model::record::Record;
use leasehold_testbed::{
    Fleet, Launch, Member, Treatment, eventually, expected_failure, fails, printed, succeeds,
};
use serde_json::json;

use super::{
    backups::{all, offline, stock, stocked},
    lost_bucket::with_log_bucket,
    notes, read,
    swaps::{WAITS, until_logged},
    text,
};
use crate::services::Shop;

/// A folder of the store as of one moment.
pub struct Snapshot {
    folder: PathBuf,
    copy: PathBuf,
}

impl Snapshot {
    pub fn take(fleet: &Fleet, folder: &str) -> Self {
        let store = fleet.minio.folder();
        let (folder, copy) =
            (store.with_file_name(folder), store.with_file_name(format!(".{}", rand::random::<u64>())));
        fleet.minio.process().pause();
        // It may complain of a file that the store was replacing as it was paused.
        while !Command::new("cp").arg("-rT").args([&folder, &copy]).output().unwrap().status.success() {
            fs::remove_dir_all(&copy).unwrap();
        }
        fleet.minio.process().resume();
        Self { folder, copy }
    }

    pub fn put_back(self) {
        exchange(&self.copy, &self.folder);
    }

    /// As if it had been taken since the last anchor.
    fn put_back_as_young(self, fleet: &Fleet) {
        let anchors = Self::take(fleet, "leasehold/cluster/anchors");
        self.put_back();
        anchors.put_back();
    }
}

pub fn exchange(one: &Path, other: &Path) {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
}

pub async fn kill(members: impl Iterator<Item = &Member>) {
    for member in members.filter(|member| member.is_running()) {
        member.process.kill();
        member.process.ended().await;
    }
}

pub async fn replace_node(fleet: &mut Fleet, launch: Launch) {
    let old = fleet.living_nodes().next().unwrap().process;
    fleet.add_node(launch).await.ready().await;
    old.terminate().await;
}

pub fn on_bucket(name: &str) -> Launch {
    Launch::default().env("LEASEHOLD_LOG_BUCKET", format!("s3://{name}/cluster"))
}

/// Every kind of data is written on a node that the copy knows, and then on one that it doesn't.
async fn wind_back(fleet: Fleet, folder: &str, launch: Launch) -> Shop {
    let mut shop = Shop::on(fleet).await;
    shop.fleet.deploy(notes("notes")).await.post("/alice", "before").await.ok();
    stock(&shop, 0..3).await;
    let snapshot = Snapshot::take(&shop.fleet, folder);
    replace_node(&mut shop.fleet, launch).await;
    shop.fleet.app("notes").post("/alice", "after").await.ok();
    stock(&shop, 3..6).await;
    kill(shop.fleet.coordinators.iter().chain(&shop.fleet.nodes)).await;
    snapshot.put_back();
    let [out, place] = ["out", "backups"].map(|name| shop.fleet.scratch.join(name));
    for command in [&["verify"][..], &["backup", text(&place)], &["export", text(&out), "--namespace=Notes"]]
    {
        fails(offline(&shop.fleet.minio, command).await, "the control bucket is older than state/");
    }
    shop
}

async fn has_everything(shop: &mut Shop) {
    shop.fleet.ready().await;
    assert_eq!(read(&shop.fleet.app("notes"), "alice").await, json!(["before", "after"]));
    assert_eq!(stocked(&shop.app(0)).await, all(0..6));
    succeeds(offline(&shop.fleet.minio, &["verify"]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_the_coordinators_latest_files_takes_no_write_of_a_moved_object() {
    let mut shop = wind_back(Fleet::start(1, 1).await, "leasehold/cluster/control", Launch::default()).await;
    for (key, _) in shop.fleet.minio.list().await {
        if key.ends_with("/control/reached") || key.contains("/changes/") {
            shop.fleet.minio.delete(&key).await;
        }
    }
    shop.fleet.replenish(1, 1).await;
    has_everything(&mut shop).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_the_control_bucket_waits_for_every_log_bucket_and_then_follows_them() {
    let mut fleet = with_log_bucket().await;
    fleet.minio.add_bucket("later");
    replace_node(&mut fleet, on_bucket("later")).await;
    let mut shop = wind_back(fleet, "leasehold", on_bucket("later")).await;
    let fleet = &mut shop.fleet;
    let folders = ["logs", ".away"].map(|name| fleet.minio.folder().with_file_name(name));
    fs::rename(&folders[0], &folders[1]).unwrap();
    fleet.coordinators[0].restart();
    fleet.add_node(on_bucket("later")).await.ready().await;
    let says_so =
        async || printed(&fleet.run(&["status"]).await).contains("is read (s3://logs/cluster").then_some(());
    eventually("`status` names the bucket", says_so).await;
    fs::rename(&folders[1], &folders[0]).unwrap();
    has_everything(&mut shop).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_went_to_a_bucket_which_the_copy_never_knew_is_not_served_old() {
    move_to_an_unknown_bucket(with_log_bucket().await, on_bucket("logs")).await;
}

async fn back_up_an_old_copy(is_stopped_first: bool) {
    let fleet = Fleet::start(1, 1).await;
    let (app, [out, place]) =
        (fleet.deploy(notes("notes")).await, ["out", "backups"].map(|it| fleet.scratch.join(it)));
    app.post("/alice", "copied").await.ok();
    let snapshot = Snapshot::take(&fleet, "leasehold");
    app.post("/alice", "later").await.ok();
    if is_stopped_first {
        fleet.nodes[0].process.terminate().await;
    }
    let backup = ["backup", text(&place), "--keep=1"];
    succeeds(offline(&fleet.minio, &backup).await, "Backup 1");
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    fails(offline(&fleet.minio, &backup).await, "that backup 1 has");
    let export = ["export", text(&out), "--backup", text(&place), "--namespace=Notes", "--name=alice"];
    succeeds(offline(&fleet.minio, &export).await, "1 object");
    assert_eq!(super::rows(&out), ["copied", "later"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_a_bucket_displaces_no_backup_that_has_more() {
    back_up_an_old_copy(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_of_a_bucket_displaces_no_backup_of_a_stopped_cluster() {
    back_up_an_old_copy(true).await;
}

/// A cluster with one note, and a copy of its bucket that lacks the second. The copy has each of the leader's anchor files.
async fn with_a_copy() -> (Fleet, Snapshot) {
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(notes("notes")).await.post("/alice", "copied").await.ok();
    let is_fourth = |(key, _): &(String, _)| key.contains("/anchors/") && key.ends_with("-3");
    eventually("anchors are put", async || fleet.minio.list().await.into_iter().find(is_fourth)).await;
    let snapshot = Snapshot::take(&fleet, "leasehold");
    fleet.app("notes").post("/alice", "later").await.ok();
    (fleet, snapshot)
}

async fn back_up(fleet: &Fleet) -> Output {
    offline(&fleet.minio, &["backup", text(&fleet.scratch.join("backups")), "--keep=1"]).await
}

/// Returns what the next backup said.
async fn go_on_with_the_copy(mut fleet: Fleet) -> String {
    fleet.replenish(1, 1).await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["copied"]));
    let said = [back_up(&fleet).await, back_up(&fleet).await].map(|it| printed(&it)).concat();
    let [out, place] = ["out", "backups"].map(|it| fleet.scratch.join(it));
    let export =
        ["export", text(&out), "--backup", text(&place), "--number=1", "--namespace=Notes", "--name=alice"];
    assert!(
        offline(&fleet.minio, &export).await.status.success(),
        "the backup that has more is gone: {said}"
    );
    assert_eq!(super::rows(&out), ["copied", "later"]);
    said
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_has_started_on_an_old_copy_displaces_no_backup_that_has_more() {
    let (fleet, snapshot) = with_a_copy().await;
    succeeds(back_up(&fleet).await, "Backup 1");
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    // If a put of an anchor was slow, the copy lacks a whole series, which only leaves a doubt.
    let said = go_on_with_the_copy(fleet).await;
    assert!(said.contains("that backup 1 has") || said.contains("Backup 1 is kept"), "{said}");
}

async fn back_up_and_go_back_a_moment() -> Fleet {
    let (fleet, snapshot) = with_a_copy().await;
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    succeeds(back_up(&fleet).await, "Backup 1");
    snapshot.put_back_as_young(&fleet);
    fleet
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_a_copy_was_accepted_is_kept() {
    let fleet = back_up_and_go_back_a_moment().await;
    succeeds(offline(&fleet.minio, &["accept-copy"]).await, "Nodes now start");
    let said = go_on_with_the_copy(fleet).await;
    assert!(said.contains("Backup 1 is kept") && said.contains("Older backups deleted: 1"), "{said}");
}

/// No anchor is later than the last writes of a stopped cluster, and the new nodes have no note.
#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_clusters_backup_outlasts_a_start_on_a_young_copy() {
    let said = go_on_with_the_copy(back_up_and_go_back_a_moment().await).await;
    assert!(said.contains("Backup 1 is kept") && said.contains("Older backups deleted: 1"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_are_pruned_while_a_cluster_stays_stopped_or_only_its_nodes_stop() {
    let (mut fleet, _) = with_a_copy().await;
    kill(fleet.nodes.iter()).await;
    succeeds(back_up(&fleet).await, "Backup 1");
    fleet.replenish(1, 1).await;
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    for _ in 0..2 {
        succeeds(back_up(&fleet).await, "Older backups deleted: 1");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_bucket_that_has_no_shards_and_is_down_stops_no_backup() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(notes("notes")).await.post("/alice", "kept").await.ok();
    fleet.minio.add_bucket("idle");
    fleet.add_node(on_bucket("idle").env("LEASEHOLD_REGION", "far")).await.ready().await;
    succeeds(back_up(&fleet).await, "Backup 1");
    kill(fleet.nodes[1..].iter()).await;
    let [idle, away] = ["idle", ".away"].map(|name| fleet.minio.folder().with_file_name(name));
    fs::rename(idle, away).unwrap();
    succeeds(back_up(&fleet).await, "Older backups deleted: 1");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_backup_before_a_log_bucket_was_given_up_is_kept_though_no_node_is_left_there() {
    let mut fleet = with_log_bucket().await;
    fleet.deploy(notes("notes")).await;
    succeeds(back_up(&fleet).await, "Backup 1");
    replace_node(&mut fleet, Launch::default()).await;
    fleet.app("notes").post("/alice", "moved").await.ok();
    for (key, _) in fleet.minio.list().await.into_iter().filter(|(key, _)| key.contains("/log-buckets/")) {
        fleet.minio.delete(&key).await;
    }
    for _ in 0..2 {
        succeeds(back_up(&fleet).await, "Backup 1 is kept");
    }
}

/// Nothing shows whether that bucket has been lost meanwhile, and claimed again.
#[tokio::test(flavor = "multi_thread")]
async fn the_last_backup_before_a_new_log_bucket_is_kept() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(notes("notes")).await;
    succeeds(back_up(&fleet).await, "Backup 1");
    fleet.minio.add_bucket("later");
    replace_node(&mut fleet, on_bucket("later")).await;
    succeeds(back_up(&fleet).await, "Backup 1 is kept");
    succeeds(back_up(&fleet).await, "Older backups deleted: 1");
}

async fn refuses_to_start(fleet: &mut Fleet) {
    fleet.nodes[0].restart();
    until_logged(&fleet.nodes[0], WAITS).await;
    fleet.add_coordinator(Launch::default()).await;
    until_logged(&fleet.coordinators[1], "not the bucket that other processes were using").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_restarts_on_a_young_copy_serves_only_once_that_is_accepted() {
    let (mut fleet, snapshot) = with_a_copy().await;
    for _ in 0..10 {
        fleet.app("notes").post("/alice", "more").await.ok();
    }
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back_as_young(&fleet);
    refuses_to_start(&mut fleet).await;
    succeeds(offline(&fleet.minio, &["accept-copy"]).await, "Nodes now start");
    fleet.ready().await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["copied"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn to_accept_a_bucket_that_is_in_use_voids_no_later_note() {
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(notes("notes")).await;
    succeeds(offline(&fleet.minio, &["accept-copy"]).await, "Nodes now start");
    let snapshot = Snapshot::take(&fleet, "leasehold");
    // It is long enough for the node to read the line, and for anchors that the copy lacks.
    for _ in 0..40 {
        app.post("/alice", "later").await.ok();
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    refuses_to_start(&mut fleet).await;
}

/// Returns a copy from before the first log bucket, which the first node has noted before it stopped.
async fn with_a_note_of_a_later_bucket() -> (Fleet, Snapshot) {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(notes("notes")).await;
    let snapshot = Snapshot::take(&fleet, "leasehold");
    fleet.minio.add_bucket("later");
    fleet.add_node(on_bucket("later")).await.ready().await;
    let has_claim = async || {
        let files = fs::read_dir(&fleet.nodes[0].data_dir).unwrap().flat_map(|it| fs::read(it?.path()));
        files.flat_map(|file| Note::decode(&file)).find(|note| format!("{note:?}").contains("log-buckets/"))
    };
    eventually("the node has noted the log bucket", has_claim).await;
    fleet.nodes[0].process.terminate().await;
    (fleet, snapshot)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_note_leads_an_accepted_copy_to_its_first_log_bucket() {
    let (mut fleet, snapshot) = with_a_note_of_a_later_bucket().await;
    fleet.app("notes").post("/alice", "after").await.ok();
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    succeeds(offline(&fleet.minio, &["accept-copy"]).await, "Nodes now start");
    fleet.nodes[0].restart();
    until_logged(&fleet.nodes[0], "going on with an accepted copy").await;
    fleet.replenish(1, 1).await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["after"]));
}

async fn serve_from_the_copy(fleet: &mut Fleet) {
    fleet.replenish(1, 1).await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!([]));
    fleet.app("notes").post("/alice", "confirmed").await.ok();
}

async fn keeps_what_the_copy_confirmed(fleet: &mut Fleet) {
    fleet.replenish(1, 1).await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["confirmed"]), "abandoned writes came back");
}

/// Each move raises the epochs, which end above those that a cluster on an earlier copy reaches.
async fn write_and_move_within(fleet: &mut Fleet, bucket: &str) {
    for _ in 0..3 {
        replace_node(fleet, on_bucket(bucket)).await;
        fleet.app("notes").post("/alice", "abandoned").await.ok();
    }
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
}

#[derive(PartialEq)]
enum Accepted {
    BeforeItServes,
    /// The node has returned by then, and waits.
    AsItServes,
    OnceItHasStopped,
}

/// The cluster serves from the copy. The first node then returns, with its data folder.
async fn return_to_a_copy_that_has_served(accepted: Accepted) {
    let accept =
        async |fleet: &Fleet| succeeds(offline(&fleet.minio, &["accept-copy"]).await, "Nodes now start");
    let (mut fleet, snapshot) = with_a_note_of_a_later_bucket().await;
    write_and_move_within(&mut fleet, "later").await;
    snapshot.put_back();
    if accepted == Accepted::BeforeItServes {
        accept(&fleet).await;
    }
    serve_from_the_copy(&mut fleet).await;
    if accepted != Accepted::AsItServes {
        kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    }
    fleet.nodes[0].restart();
    if accepted != Accepted::BeforeItServes {
        until_logged(&fleet.nodes[0], WAITS).await;
        accept(&fleet).await;
    }
    until_logged(&fleet.nodes[0], "going on with an accepted copy").await;
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    keeps_what_the_copy_confirmed(&mut fleet).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_nodes_note_undoes_no_write_of_an_accepted_copy() {
    return_to_a_copy_that_has_served(Accepted::BeforeItServes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_nodes_note_undoes_no_write_of_a_copy_that_is_accepted_as_it_serves() {
    return_to_a_copy_that_has_served(Accepted::AsItServes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_has_served_before_it_is_accepted_keeps_its_writes() {
    return_to_a_copy_that_has_served(Accepted::OnceItHasStopped).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_node_on_the_first_log_bucket_leads_an_accepted_copy_there() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(notes("notes")).await;
    let snapshot = Snapshot::take(&fleet, "leasehold");
    fleet.minio.add_bucket("later");
    replace_node(&mut fleet, on_bucket("later")).await;
    fleet.app("notes").post("/alice", "after").await.ok();
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    until_logged(fleet.add_node(on_bucket("later")).await, "belongs to the cluster of").await;
    fleet.nodes[2].process.ended().await;
    succeeds(offline(&fleet.minio, &["accept-copy"]).await, "Nodes now start");
    until_logged(fleet.add_node(on_bucket("later")).await, "found the leader").await;
    fleet.replenish(1, 1).await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["after"]));
}

/// Returns a copy that knows the log bucket, and has no shard there.
async fn with_an_unused_log_bucket() -> (Fleet, Snapshot) {
    let mut fleet = with_log_bucket().await;
    replace_node(&mut fleet, Launch::default()).await;
    fleet.deploy(notes("notes")).await;
    let snapshot = Snapshot::take(&fleet, "leasehold");
    (fleet, snapshot)
}

/// The copy is not accepted, so the cluster goes on without the log bucket to which its shards had moved.
async fn restart_once_the_log_bucket_is_back(is_found_first: bool) {
    let (mut fleet, snapshot) = with_an_unused_log_bucket().await;
    write_and_move_within(&mut fleet, "logs").await;
    snapshot.put_back();
    let [logs, away] = ["logs", ".away"].map(|name| fleet.minio.folder().with_file_name(name));
    fs::rename(&logs, &away).unwrap();
    serve_from_the_copy(&mut fleet).await;
    if !is_found_first {
        kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    }
    fs::rename(away, logs).unwrap();
    if is_found_first {
        let says_so =
            async || printed(&fleet.run(&["status"]).await).contains("nothing is swept").then_some(());
        eventually("`status` tells of the later files", says_so).await;
        kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    }
    keeps_what_the_copy_confirmed(&mut fleet).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_follows_none_of_the_files_that_were_found_too_late() {
    restart_once_the_log_bucket_is_back(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_bucket_that_returns_during_a_stop_undoes_no_write() {
    restart_once_the_log_bucket_is_back(false).await;
}

/// Returns once the leader waits for the log bucket, whose files are then in the folder `.away`.
async fn accept_a_copy_while_its_log_bucket_is_down() -> Fleet {
    let (mut fleet, snapshot) = with_an_unused_log_bucket().await;
    replace_node(&mut fleet, on_bucket("logs")).await;
    fleet.app("notes").post("/alice", "after").await.ok();
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    let [logs, away] = ["logs", ".away"].map(|name| fleet.minio.folder().with_file_name(name));
    fs::rename(logs, away).unwrap();
    succeeds(offline(&fleet.minio, &["accept-copy"]).await, "Nodes now start");
    fleet.coordinators[0].restart();
    fleet.add_node(Launch::default()).await.ready().await;
    let says_so =
        async || printed(&fleet.run(&["status"]).await).contains("is read (s3://logs/cluster").then_some(());
    eventually("`status` names the bucket", says_so).await;
    fleet
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accepted_copy_waits_for_a_log_bucket_that_is_down() {
    let fleet = accept_a_copy_while_its_log_bucket_is_down().await;
    let [out, place] = ["out", "backups"].map(|name| fleet.scratch.join(name));
    for command in [&["verify"][..], &["backup", text(&place)], &["export", text(&out), "--namespace=Notes"]]
    {
        fails(offline(&fleet.minio, command).await, "older than what may be in s3://logs/cluster");
    }
    let [logs, away] = ["logs", ".away"].map(|name| fleet.minio.folder().with_file_name(name));
    fs::rename(away, logs).unwrap();
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["after"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accepted_copy_goes_on_without_a_log_bucket_that_is_given_up() {
    let fleet = accept_a_copy_while_its_log_bucket_is_down().await;
    fleet.minio.add_bucket("logs");
    for (key, _) in fleet.minio.list().await.into_iter().filter(|(key, _)| key.contains("/log-buckets/")) {
        fleet.minio.delete(&key).await;
    }
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!([]));
}

/// All that any running process can read is as it would be after a loss of power at the time of the copy.
#[tokio::test(flavor = "multi_thread")]
async fn expected_failure_a_clusters_first_log_bucket_is_found_though_no_node_starts_on_it() {
    let fleet = Fleet::start(1, 1).await;
    expected_failure("is served old", move_to_an_unknown_bucket(fleet, Launch::default())).await;
}

/// Against the manual, only a node like the copy's is started.
async fn move_to_an_unknown_bucket(mut fleet: Fleet, known: Launch) {
    // Once the old owner's files are swept, the object is barred.
    let leader = fleet.coordinators[0].ip;
    fleet.store.treat(move |request| match request.method == "POST" && request.sender == leader {
        true => Treatment::Reset,
        false => Treatment::Pass,
    });
    fleet.deploy(notes("notes")).await.post("/alice", "before").await.ok();
    let snapshot = Snapshot::take(&fleet, "leasehold");
    fleet.minio.add_bucket("later");
    replace_node(&mut fleet, on_bucket("later")).await;
    fleet.app("notes").post("/alice", "after").await.ok();
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    fleet.add_node(known).await;
    fleet.replenish(1, 1).await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["before", "after"]), "it is served old");
}
