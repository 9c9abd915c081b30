//! What each release's own program stored must open, whole, in every later one.
//!
//! Each archive in `tests/golden-buckets` has a cluster's `bucket` as a loss of power left it, the time at which it was
//! `written`, and a `backup` of it if the release had that command. Their functions and contents are fixed, so
//! [`check`] may only gain what every archive has. To add those of a release, run this on its commit:
//!
//! ```sh
//! LEASEHOLD_GOLDEN=0.6.0 cargo xtask test data::golden::this_build
//! ```

use std::{
    fs,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use leasehold_testbed::{Fleet, Launch, Minio, api_result, files_under, reqwest::Method};

use super::{
    backups::{all, deploy_site, stock, stocked},
    *,
};
use crate::{
    faults::{local::with_clock_shifted_in_steps, scribes::scribes},
    services::{Shop, attempt},
};

/// An object whose alarm tells another, so that it can be seen to ring with no call.
const BELL: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Bell extends DurableObject {
  set() { return this.ctx.storage.setAlarm(Date.now() + 10_000); }
  alarm() { return this.env.BELLS.getByName("listener").hear(); }
  hear() { return this.ctx.storage.put("heard", true); }
  async hasHeard() { return (await this.ctx.storage.get("heard")) ?? false; }
}
export default {
  async fetch({ method }, { BELLS }) {
    if (method === "POST") await BELLS.getByName("bell").set();
    return Response.json(await BELLS.getByName("listener").hasHeard());
  },
};
"#;
const USERS: usize = 6;
const LAST_WRITES: usize = 20;
/// One more than scribes need.
const LARGE: usize = 13;

fn archive(name: &str) -> PathBuf {
    tools::repository(&format!("crates/leasehold/tests/golden-buckets/{name}.tar.gz"))
}

fn url(folder: &Path) -> String {
    format!("file://{}", folder.display())
}

fn seconds_now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

fn run(program: impl AsRef<Path>, arguments: &[&str]) -> Output {
    Command::new(program.as_ref()).args(arguments).output().unwrap()
}

async fn cluster_in(bucket: &Path, nodes: usize, launch: Launch) -> Fleet {
    let launch = launch.env("LEASEHOLD_BUCKET", url(bucket));
    let mut fleet = Fleet::empty(Minio::start().await).with_group_width(2);
    fleet.add_coordinator(launch.clone()).await;
    for _ in 0..nodes {
        fleet.add_node(launch.clone()).await;
    }
    fleet.ready().await;
    fleet
}

/// The bucket gets packs, checkpoints, a dead node's estate, and commits that are only in a log, or a shared one.
async fn make(folder: &Path, nodes: usize) {
    let bucket = folder.join("bucket");
    fs::create_dir(&bucket).unwrap();
    let shop = Shop::on(cluster_in(&bucket, nodes, Launch::default()).await).await;
    let fleet = &shop.fleet;
    deploy_site(&shop).await;
    fleet.deploy(Script::new("bell", BELL).object("BELLS", "Bell")).await;
    fleet.deploy(notes("notes")).await;
    for (round, ids) in [("first", 0..4), ("second", 4..8), ("third", 8..11)] {
        let app = fleet.app("notes");
        for user in 0..USERS {
            read(&app, &format!("user{user}")).await;
            app.post(&format!("/user{user}"), round).await.ok();
        }
        stock(&shop, ids.clone()).await;
        shop.run(0, "queueWrite", json!([ids.start])).await;
        if round == "first" {
            tokio::time::sleep(Duration::from_secs(5)).await;
        } else if round == "second" {
            let mut owner = None;
            for node in &fleet.nodes {
                owner = (fleet.shards_of(node).await > Some(0)).then_some(node).or(owner);
            }
            owner.unwrap().destroy();
            let is_settled = async || fleet.status().await["nodes"].as_array().unwrap().len() < nodes;
            eventually("its log is settled", async || is_settled().await.then_some(())).await;
        }
    }

    let app = fleet.app("notes");
    if nodes == LARGE {
        let writing = async {
            loop {
                app.post("/tail", "busy").await.ok();
            }
        };
        tokio::select! { () = writing => {}, _ = scribes(fleet) => {} }
    }
    assert_eq!(fleet.app("bell").post("/", "").await.ok().json(), false);
    for _ in 0..LAST_WRITES {
        app.post("/tail", "last").await.ok();
    }
    assert_eq!(fleet.app("bell").get("/").await.ok().json(), false, "the alarm has rung already");
    fleet.nodes.iter().chain(&fleet.coordinators).for_each(|member| member.process.kill());
    for member in fleet.nodes.iter().chain(&fleet.coordinators) {
        member.ended().await;
    }
    assert_eq!(files_under(&bucket.join("shared")).is_empty(), nodes < LARGE);
    fs::write(folder.join("written"), seconds_now().to_string()).unwrap();
    if run(&fleet.binary, &["backup", "--help"]).status.success() {
        succeeds(
            run(&fleet.binary, &["backup", text(&folder.join("backup")), "--bucket", &url(&bucket)]),
            "Backup 1",
        );
    }
}

/// The cluster's clocks are set back to just after the bucket was written, or its messages would expire in four days.
async fn check(bucket: &Path, written: u64) {
    let verify = || succeeds(run(tools::leasehold(), &["verify", "--bucket", &url(bucket)]), "Sound");
    verify();
    let (shift, launch) = with_clock_shifted_in_steps(seconds_now().saturating_sub(written + 60) as u32);
    shift.write("hours", []);
    let fleet = cluster_in(bucket, 2, launch).await;

    let app = fleet.app("notes");
    for user in 0..USERS {
        assert_eq!(read(&app, &format!("user{user}")).await, json!(["first", "second", "third"]));
    }
    let tail = read(&app, "tail").await;
    assert_eq!(tail.as_array().unwrap().iter().filter(|note| *note == "last").count(), LAST_WRITES);
    assert_eq!(app.post("/user0", "fourth").await.ok().json()[3], "fourth");
    assert_eq!(stocked(&fleet.app("shop")).await, all(0..11));
    assert_eq!(fleet.app("site").get("/a.txt").await.ok().text(), "hi");

    // The bucket's coordinator and most of its nodes may be missing, which only the operator can tell from a cut.
    let takes_changes = async || {
        let status = fleet.status().await;
        let Some(old) = status["awaited"]["coordinators"][0].as_str() else { return Some(()) };
        fleet.run(&["declare-dead", old]).await.status.success().then_some(())
    };
    eventually("changes wait for nobody", takes_changes).await;
    let account = fleet.account().await;
    let queues = api_result(account.request(&client(), Method::GET, "/queues")).await.unwrap();
    let consumers = format!("/queues/{}/consumers", queues[0]["queue_id"].as_str().unwrap());
    let consumer = json!({"type": "worker", "script_name": "shop", "settings": {"max_wait_time_ms": 0}});
    api_result(account.request(&client(), Method::POST, &consumers).json(&consumer)).await.unwrap();
    let received = async || attempt(&fleet.app("shop"), "queueAudit", json!([])).await.unwrap();
    eventually("the messages arrive", async || (received().await == json!([0, 4, 8])).then_some(())).await;
    let has_rung = async || fleet.app("bell").get("/").await.ok().json() == true;
    eventually("the alarm rings", async || has_rung().await.then_some(())).await;
    verify();
}

async fn opens(folder: &Path) {
    let written = fs::read_to_string(folder.join("written")).unwrap().parse().unwrap();
    let [bucket, backup, restored] = ["bucket", "backup", "restored"].map(|name| folder.join(name));
    let from_backup = async {
        if backup.exists() {
            succeeds(run(tools::leasehold(), &["verify", "--backup", text(&backup)]), "Sound");
            succeeds(
                run(tools::leasehold(), &["restore", text(&backup), &url(&restored), "--live"]),
                "Restored backup 1",
            );
            check(&restored, written).await;
        }
    };
    tokio::join!(check(&bucket, written), from_backup);
}

async fn archive_opens(name: &str, has_backup: bool) {
    let folder = Scratch::default();
    succeeds(run("tar", &["-xzf", text(&archive(name)), "-C", text(folder.path())]), "");
    assert_eq!(folder.join("backup").exists(), has_backup);
    opens(folder.path()).await;
}

async fn is_made_and_opens(nodes: usize, suffix: &str) {
    let folder = Scratch::default();
    make(folder.path(), nodes).await;
    if let Ok(release) = std::env::var("LEASEHOLD_GOLDEN") {
        let file = archive(&format!("{release}{suffix}"));
        assert!(!file.exists(), "{file:?} exists, and must stay as it is");
        succeeds(run("tar", &["-czf", text(&file), "-C", text(folder.path()), "."]), "");
    }
    opens(folder.path()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn this_build_opens_its_own() {
    is_made_and_opens(2, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn this_build_opens_its_own_with_scribes() {
    is_made_and_opens(LARGE, "-scribes").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_of_0_2_1_opens() {
    archive_opens("0.2.1", false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_of_0_3_0_opens_and_so_does_its_backup() {
    archive_opens("0.3.0", true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_of_0_3_0_with_scribes_opens_and_so_does_its_backup() {
    archive_opens("0.3.0-scribes", true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_of_0_4_0_opens_and_so_does_its_backup() {
    archive_opens("0.4.0", true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_of_0_4_0_with_scribes_opens_and_so_does_its_backup() {
    archive_opens("0.4.0-scribes", true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_of_0_5_0_opens_and_so_does_its_backup() {
    archive_opens("0.5.0", true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_of_0_5_0_with_scribes_opens_and_so_does_its_backup() {
    archive_opens("0.5.0-scribes", true).await;
}
