//! A process meets a wrong bucket with no recent knowledge of its own of the right one.

use std::{
    net::Ipv4Addr,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use leasehold_testbed::{App, Fleet, Launch, Member, Minio, Treatment, eventually, succeeds, tools};

use super::{backups::offline, copies::kill, lost_bucket::with_log_bucket, notes, rows, text};

pub async fn until_logged(member: &Member, words: &str) {
    eventually(words, async || std::fs::read_to_string(&member.log).ok()?.contains(words).then_some(()))
        .await;
}

async fn until_anchors_are_put(fleet: &Fleet, count: u32) {
    let puts = Arc::new(AtomicU32::new(0));
    let counter = puts.clone();
    fleet.store.treat(move |request| {
        let is_anchor = request.method == "PUT" && request.path.starts_with("/logs/cluster/anchors/");
        counter.fetch_add(is_anchor.into(), Relaxed);
        Treatment::Pass
    });
    eventually("anchors are put", async || (puts.load(Relaxed) >= count).then_some(())).await;
}

async fn make_an_old_copy(fleet: &Fleet, copy: &Minio, bucket: &str, first_anchor: &str) {
    until_anchors_are_put(fleet, 3).await;
    fleet.minio.process().pause();
    let folders = [&fleet.minio, copy].map(|store| store.folder().with_file_name(bucket));
    // It may complain of a file that the store was replacing as it was paused.
    Command::new("cp").arg("-rT").args(&folders).output().unwrap();
    assert!(folders[1].join("cluster").join(first_anchor).exists());
    fleet.minio.process().resume();
    until_anchors_are_put(fleet, 4).await;
}

struct Swapped {
    fleet: Fleet,
    app: App,
    _copy: Minio,
}

impl Swapped {
    /// The log bucket's address leads to a copy that has the only write.
    async fn for_an_old_copy() -> Self {
        let (mut fleet, copy) = tokio::join!(with_log_bucket(), Minio::start());
        let app = fleet.deploy(notes("notes")).await;
        app.post("/alice", "before").await.ok();
        fleet.add_coordinator(Launch::default()).await.ready().await;
        make_an_old_copy(&fleet, &copy, "logs", "owner").await;
        let address = copy.address;
        fleet.store.treat(move |request| match request.path.starts_with("/logs") {
            true => Treatment::Divert(address),
            false => Treatment::Pass,
        });
        Self { fleet, app, _copy: copy }
    }

    async fn add_node(&mut self) {
        let launch = Launch::default().env("LEASEHOLD_LOG_BUCKET", "s3://logs/cluster");
        self.fleet.add_node(launch).await;
    }

    /// Writes to an object until `member` has told the copy.
    async fn confirms_nothing(&self, member: &Member) {
        let write = async { while !self.app.post("/bob", "meanwhile").await.status.is_success() {} };
        tokio::select! {
            () = write => panic!("a write to the copy was confirmed"),
            () = until_logged(member, WAITS) => {}
        }
    }

    async fn ends_with_nothing_lost(mut self) {
        self.fleet.store.heal();
        self.fleet.ready().await;
        let app = self.fleet.app("notes");
        assert_eq!(app.get_when_served("/alice").await.json()[0], "before");
        assert_eq!(app.post("/alice", "after").await.ok().json()[1], "after");
    }
}

pub const WAITS: &str = "waiting for the right bucket";

#[tokio::test(flavor = "multi_thread")]
async fn a_node_at_rest_confirms_nothing_in_an_old_copy() {
    let swapped = Swapped::for_an_old_copy().await;
    swapped.confirms_nothing(&swapped.fleet.nodes[0]).await;
    swapped.ends_with_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_and_a_new_node_take_over_nothing_in_an_old_copy() {
    let mut swapped = Swapped::for_an_old_copy().await;
    swapped.fleet.coordinators[0].process.kill();
    swapped.fleet.nodes[0].destroy();
    swapped.add_node().await;
    until_logged(&swapped.fleet.coordinators[1], WAITS).await;
    until_logged(&swapped.fleet.nodes[1], WAITS).await;
    swapped.ends_with_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_starts_on_an_old_copy_leads_only_once_the_original_is_back() {
    let (mut fleet, copy) = tokio::join!(with_log_bucket(), Minio::start());
    fleet.deploy(notes("notes")).await.post("/alice", "before").await.ok();
    make_an_old_copy(&fleet, &copy, Minio::BUCKET, "identity").await;
    fleet.coordinators[0].process.kill();
    let address = copy.address;
    fleet.store.treat(move |request| match request.path.starts_with("/logs") {
        true => Treatment::Pass,
        false => Treatment::Divert(address),
    });
    until_logged(&fleet.nodes[0], WAITS).await;
    fleet.add_coordinator(Launch::default()).await;
    until_logged(&fleet.coordinators[1], "not the bucket that other processes were using").await;
    assert!(!std::fs::read_to_string(&fleet.coordinators[1].log).unwrap().contains("leading"));
    fleet.store.heal();
    until_logged(&fleet.coordinators[1], "leading").await;
    assert_eq!(fleet.app("notes").get_when_served("/alice").await.json()[0], "before");
    fleet.deploy(notes("more")).await.post("/bob", "after").await.ok();
}

/// The commands meet the copy before any process does.
async fn commands_give_nothing_of_an_old_copy(bucket: &'static str, first_anchor: &str) {
    let (fleet, copy) = tokio::join!(with_log_bucket(), Minio::start());
    let app = fleet.deploy(notes("notes")).await;
    app.post("/alice", "copied").await.ok();
    make_an_old_copy(&fleet, &copy, bucket, first_anchor).await;
    app.post("/alice", "later").await.ok();
    let (endpoint, _proxy) = fleet.store.endpoint(Ipv4Addr::LOCALHOST.into()).await;
    let (address, path, objections) = (copy.address, format!("/{bucket}"), Arc::new(AtomicU32::new(0)));
    let counter = objections.clone();
    fleet.store.treat(move |request| {
        counter.fetch_add((request.method == "PUT" && request.path.contains("/missed-")).into(), Relaxed);
        if request.path.starts_with(&path) { Treatment::Divert(address) } else { Treatment::Pass }
    });
    let run = async |arguments: &[&str]| {
        let mut command = tokio::process::Command::new(tools::leasehold());
        command.args(arguments).envs(fleet.minio.variables()).env("AWS_ENDPOINT_URL", &endpoint);
        command.env("LEASEHOLD_BUCKET", fleet.minio.url()).kill_on_drop(true).output().await.unwrap()
    };
    let (out, is_back) = (fleet.scratch.join("out"), AtomicBool::new(false));
    let export = ["export", text(&out), "--namespace=Notes", "--name=alice"];
    let verify = async { (run(&["verify"]).await, is_back.load(Relaxed)) };
    let come_back = async {
        eventually("processes go on objecting", async || (objections.load(Relaxed) >= 20).then_some(()))
            .await;
        is_back.store(true, Relaxed);
        fleet.store.heal();
    };
    let (exported, (verified, has_waited), ()) = tokio::join!(run(&export), verify, come_back);
    succeeds(exported, "1 object");
    assert_eq!(rows(&out), ["copied", "later"]);
    assert!(has_waited || !verified.status.success(), "the copy was called sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_give_nothing_of_an_old_copy_of_the_control_bucket() {
    commands_give_nothing_of_an_old_copy(Minio::BUCKET, "identity").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_give_nothing_of_an_old_copy_of_a_log_bucket() {
    commands_give_nothing_of_an_old_copy("logs", "owner").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_restarts_on_an_old_copy_serves_only_once_that_is_accepted() {
    let (mut fleet, copy) = tokio::join!(with_log_bucket(), Minio::start());
    fleet.deploy(notes("notes")).await.post("/alice", "before").await.ok();
    make_an_old_copy(&fleet, &copy, Minio::BUCKET, "identity").await;
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    let address = copy.address;
    fleet.store.treat(move |request| match request.path.starts_with("/logs") {
        true => Treatment::Pass,
        false => Treatment::Divert(address),
    });
    fleet.nodes[0].restart();
    until_logged(&fleet.nodes[0], WAITS).await;
    fleet.add_coordinator(Launch::default()).await;
    until_logged(&fleet.coordinators[1], "not the bucket that other processes were using").await;

    succeeds(offline(&copy, &["accept-copy"]).await, "Nodes now start");
    fleet.ready().await;
    assert_eq!(fleet.app("notes").get_when_served("/alice").await.json()[0], "before");
}

#[tokio::test(flavor = "multi_thread")]
async fn processes_that_start_on_an_empty_bucket_join_the_real_one_once_it_is_back() {
    let (mut fleet, empty) = tokio::join!(Fleet::start(1, 1), Minio::start());
    fleet.deploy(notes("notes")).await.post("/alice", "before").await.ok();
    // A last put of the leader's would show that the bucket is not a new one, and no coordinator would lead there.
    let (leader, address) = (fleet.coordinators[0].ip, empty.address);
    fleet.store.treat(move |request| match request.sender == leader {
        true => Treatment::Reset,
        false => Treatment::Divert(address),
    });
    fleet.coordinators[0].process.kill();
    fleet.add_coordinator(Launch::default()).await.ready().await;
    fleet.add_node(Launch::default()).await.ready().await;
    // The first node has something to lose, so it doesn't go over to their cluster.
    until_logged(&fleet.nodes[0], WAITS).await;
    fleet.store.heal();

    until_logged(&fleet.nodes[1], "starting over").await;
    let app = App::new(&fleet.app("notes").host, vec![fleet.nodes[1].address]);
    assert_eq!(app.get_when_served("/alice").await.json()[0], "before");
    assert!(!std::fs::read_to_string(&fleet.nodes[0].log).unwrap().contains("starting over"));
}
