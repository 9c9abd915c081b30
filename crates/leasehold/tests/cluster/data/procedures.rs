//! The manual's procedures, word for word. Each meets a first cluster and a restored one, with every kind of data, in shards
//! that have moved.

use std::{fs, path::PathBuf, process::Output, time::Duration};

use leasehold_testbed::{
    Fleet, Launch, Member, PATIENCE, Script, client, eventually, fails, printed, succeeds,
};
use serde_json::json;

use super::{
    backups::{all, deploy_site, offline, stock, stocked},
    copies::{Snapshot, exchange, kill, on_bucket, replace_node},
    lost_bucket::with_log_bucket,
    notes, only_child, read, text,
};
use crate::services::{Shop, attempt};

struct Site {
    shop: Shop,
    /// The bucket that its node logs to.
    logs: &'static str,
    /// Where its backups are.
    place: PathBuf,
    /// How many ids it has taken.
    written: u64,
}

impl Site {
    async fn start(is_restored: bool) -> Self {
        let shop = Shop::on(with_log_bucket().await).await;
        let flow = json!({"type": "workflow", "name": "FLOW", "workflow_name": "flow", "class_name": "Flow"});
        let orders =
            Script::new("orders", include_str!("procedures.js")).object("CLOCK", "Clock").binding(flow);
        let orders = shop.fleet.deploy(orders).await;
        orders.get("/begin").await.ok();
        eventually("it waits", async || (read(&orders, "").await["status"] == "waiting").then_some(())).await;
        assert_eq!(read(&shop.fleet.deploy(notes("notes")).await, "alice?tally").await, 1);
        deploy_site(&shop).await;
        let mut site = Self { place: shop.fleet.scratch.join("backups"), shop, logs: "logs", written: 0 };
        site.write().await;
        if is_restored {
            site.back_up().await;
            site.restore("second").await;
        }
        site.move_and_write().await;
        site
    }

    /// One of the five ids has large values.
    async fn write(&mut self) {
        let ids = self.written..self.written + 5;
        self.written = ids.end;
        stock(&self.shop, ids.clone()).await;
        for id in ids {
            self.shop.fleet.app("notes").post("/alice", id.to_string()).await.ok();
            self.shop.run(0, "queueWrite", json!([id])).await;
        }
    }

    async fn move_and_write(&mut self) {
        replace_node(&mut self.shop.fleet, on_bucket(self.logs)).await;
        self.write().await;
    }

    async fn offline(&self, arguments: &[&str]) -> Output {
        offline(&self.shop.fleet.minio, arguments).await
    }

    async fn run(&self, arguments: &[&str]) -> Output {
        self.shop.fleet.run(&[arguments, &["--bucket", &self.shop.fleet.minio.url()]].concat()).await
    }

    /// Gives how many ids the backup has.
    async fn back_up(&self) -> u64 {
        succeeds(self.offline(&["backup", text(&self.place), "--keep=14"]).await, "Backup 1");
        succeeds(self.offline(&["backups", text(&self.place)]).await, "1");
        succeeds(self.offline(&["verify", "--backup", text(&self.place)]).await, "Sound");
        self.written
    }

    async fn stop(&self) {
        kill(self.shop.fleet.coordinators.iter().chain(&self.shop.fleet.nodes)).await;
    }

    async fn start_again(&mut self) {
        let fleet = &mut self.shop.fleet;
        fleet.add_node(on_bucket(self.logs)).await;
        fleet.coordinators[0].restart();
        fleet.ready().await;
        read(&fleet.app("notes"), "alice").await;
    }

    /// MinIO keeps a bucket, a prefix and a file alike as folders.
    fn path(&self, in_store: &str) -> PathBuf {
        self.shop.fleet.minio.folder().with_file_name(in_store)
    }

    /// Gives where it is now, and where it was.
    fn hide(&self, in_store: &str) -> (PathBuf, PathBuf) {
        let (path, hidden) = (self.path(in_store), self.path(&format!(".{}", rand::random::<u64>())));
        fs::rename(&path, &hidden).unwrap();
        (hidden, path)
    }

    fn empty(&self, bucket: &str) {
        self.hide(&format!("{bucket}/cluster"));
    }

    /// At the original's address.
    async fn restore(&mut self, logs: &'static str) {
        self.stop().await;
        [self.logs, "leasehold"].into_iter().for_each(|bucket| self.empty(bucket));
        succeeds(
            self.offline(&["restore", text(&self.place), &self.shop.fleet.minio.url(), "--live"]).await,
            "Restored",
        );
        self.shop.fleet.minio.add_bucket(logs);
        (self.logs, self.place) = (logs, self.shop.fleet.scratch.join(logs));
        self.start_again().await;
    }

    /// A restored cluster keeps its files in the folder that `identity` names.
    async fn files(&self, prefix: &str) -> Vec<String> {
        let minio = &self.shop.fleet.minio;
        let folder = String::from_utf8(minio.read("cluster/identity").await).unwrap_or_default();
        let folder = if folder.starts_with("generations/") { folder.trim() } else { "" };
        let keys = minio.list().await.into_iter().map(|(key, _)| key);
        keys.filter(|key| key.starts_with(&format!("cluster/{folder}{prefix}"))).collect()
    }

    async fn delete(&self, prefix: &str) {
        for key in self.files(prefix).await {
            self.shop.fleet.minio.delete(&key).await;
        }
    }

    async fn give_up_claim(&self, bucket: &str) {
        for key in self.files("log-buckets/").await {
            if self.shop.fleet.minio.read(&key).await.starts_with(format!("s3://{bucket}/").as_bytes()) {
                self.shop.fleet.minio.delete(&key).await;
            }
        }
    }

    async fn until_settled(&self) {
        let fleet = &self.shop.fleet;
        let is_settled = async || {
            let nodes = fleet.status().await["nodes"].as_array().unwrap().len();
            nodes == fleet.living_nodes().count()
        };
        let is_read = async || {
            let log = fs::read_to_string(&fleet.coordinators[0].log).unwrap();
            (log.contains("files look damaged") || is_settled().await).then_some(())
        };
        eventually("a dead node's log is read", is_read).await;
        eventually("it is settled", async || is_settled().await.then_some(())).await;
    }

    async fn accept_loss(&self) {
        self.until_settled().await;
        let accept = ["accept-loss", "--yes", "--backup", text(&self.place)];
        eventually("the loss is accepted", async || self.run(&accept).await.status.success().then_some(()))
            .await;
    }

    async fn revert(&self, what: &[&str]) {
        succeeds(self.run(&[&["revert", text(&self.place), "--number=1"], what].concat()).await, "put back");
    }

    async fn holds(&self, count: u64) {
        let notes = Vec::from_iter((0..count).map(|id| id.to_string()));
        assert_eq!(read(&self.shop.fleet.app("notes"), "alice").await, json!(notes));
        assert_eq!(stocked(&self.shop.app(0)).await, all(0..count));
    }

    /// Also lets the queue and the Workflow finish their work.
    async fn ends_with(mut self, count: u64, messages: u64) {
        self.holds(count).await;
        self.shop.account = self.shop.fleet.account().await;
        let (shop, fleet) = (&self.shop, &self.shop.fleet);
        assert_eq!(read(&fleet.app("notes"), "alice?tally").await, 2);
        assert_eq!(fleet.app("site").get("/a.txt").await.ok().text(), "hi");
        read(&fleet.app("orders"), "pay").await;
        let output = async || read(&fleet.app("orders"), "").await["output"].as_str().map(str::to_owned);
        assert_eq!(eventually("the Workflow ends", output).await, "1 at 4000000000000");
        shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
        let received =
            async || attempt(&shop.app(0), "queueAudit", json!([])).await.ok()?.as_array().map(Vec::len);
        eventually("every message comes", async || received().await.filter(|it| *it as u64 == messages))
            .await;
        let said = succeeds(self.offline(&["verify"]).await, "Sound");
        assert!(!said.contains("no tenant"), "{said}");
    }
}

macro_rules! on_both {
    ($($procedure:ident),*) => {$(
        mod $procedure {
            #[tokio::test(flavor = "multi_thread")]
            async fn in_a_first_cluster() {
                super::$procedure(super::Site::start(false).await).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn in_a_restored_cluster() {
                super::$procedure(super::Site::start(true).await).await;
            }
        }
    )*};
}

on_both!(
    revert_export_and_restore,
    lost_packs,
    a_lost_log_bucket,
    an_older_log_bucket,
    an_older_copy_of_a_log_bucket_that_the_shards_have_left,
    a_removed_log_bucket_that_a_loss_leads_back_to,
    files_and_buckets_that_come_back,
    a_control_bucket_that_is_moved_by_hand,
    lost_code_and_assets,
    an_old_control_bucket_and_lost_control_files
);

async fn revert_export_and_restore(mut site: Site) {
    let (count, out) = (site.back_up().await, site.shop.fleet.scratch.join("out"));
    succeeds(site.offline(&["export", text(&out), "--namespace=Notes"]).await, "1 object");
    site.move_and_write().await;
    for namespace in ["Notes", "items", "files", "shop"] {
        site.revert(&["--namespace", namespace]).await;
    }
    site.holds(count).await;
    site.shop.fleet.app("notes").post("/alice", "bad").await.ok();
    let folder = only_child(&out);
    succeeds(
        site.shop.fleet.run(&["import", text(&folder), "--namespace=Notes", "--replace"]).await,
        "1 object",
    );
    site.holds(count).await;
    site.restore("third").await;
    site.ends_with(count, count).await;
}

pub async fn lose_packs_with_their_node(fleet: &mut Fleet, logs: &str) {
    fleet.living_nodes().next().unwrap().process.terminate().await;
    let folder = fleet.minio.folder().with_file_name(logs);
    let is_pack = |file: &PathBuf| {
        text(file).contains("/state/") && fs::read(file).is_ok_and(|it| it.windows(3).any(|it| it == b"LHI"))
    };
    for file in leasehold_testbed::files_under(&folder).into_iter().filter(is_pack) {
        drop(fs::remove_dir_all(file.parent().unwrap()));
    }
    fleet.add_node(on_bucket(logs)).await.ready().await;
}

async fn lost_packs(mut site: Site) {
    let count = site.back_up().await;
    site.write().await;
    lose_packs_with_their_node(&mut site.shop.fleet, site.logs).await;
    fails(site.offline(&["verify"]).await, "damaged");
    site.accept_loss().await;
    site.ends_with(count, count).await;
}

async fn a_lost_log_bucket(mut site: Site) {
    let count = site.back_up().await;
    site.move_and_write().await;
    kill(site.shop.fleet.nodes.iter()).await;
    site.empty(site.logs);
    let node = site.shop.fleet.add_node(on_bucket(site.logs)).await;
    node.process.ended().await;
    let refusal = fs::read_to_string(&node.log).unwrap();
    let named =
        format!("cluster/{}", refusal.split('`').find(|it| it.contains("log-buckets/")).expect(&refusal));
    assert!(site.files("").await.contains(&named), "there is no {named}");
    site.shop.fleet.minio.delete(&named).await;
    site.shop.fleet.nodes.last_mut().unwrap().restart();
    site.shop.fleet.ready().await;
    site.accept_loss().await;
    site.ends_with(count, count).await;
}

async fn an_older_log_bucket(mut site: Site) {
    site.back_up().await;
    site.write().await;
    let (count, snapshot) = (site.written, Snapshot::take(&site.shop.fleet, site.logs));
    site.move_and_write().await;
    kill(site.shop.fleet.nodes.iter()).await;
    snapshot.put_back();
    site.give_up_claim(site.logs).await;
    site.shop.fleet.add_node(on_bucket(site.logs)).await.ready().await;
    site.accept_loss().await;
    site.ends_with(count, count).await;
}

async fn an_older_copy_of_a_log_bucket_that_the_shards_have_left(mut site: Site) {
    // A restore puts its packs in the control bucket. A copy that still led to those would be of no use once they were swept.
    let are_swept = async {
        while !site.files("state/").await.is_empty() {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::time::timeout(3 * PATIENCE, are_swept).await.expect("the restored packs leave the control bucket");
    site.back_up().await;
    site.write().await;
    let (count, snapshot) = (site.written, Snapshot::take(&site.shop.fleet, site.logs));
    site.write().await;
    site.shop.fleet.minio.add_bucket("newer");
    replace_node(&mut site.shop.fleet, on_bucket("newer")).await;
    read(&site.shop.fleet.app("notes"), "bob").await;
    kill(site.shop.fleet.nodes.iter()).await;
    snapshot.put_back();
    site.give_up_claim(site.logs).await;
    site.shop.fleet.add_node(on_bucket("newer")).await.ready().await;
    site.shop.fleet.add_node(on_bucket(site.logs).env("LEASEHOLD_REGION", "far")).await.ready().await;
    site.accept_loss().await;
    site.ends_with(count, count).await;
}

async fn a_removed_log_bucket_that_a_loss_leads_back_to(mut site: Site) {
    let (count, retired) = (site.back_up().await, std::mem::replace(&mut site.logs, "newer"));
    site.shop.fleet.minio.add_bucket(site.logs);
    site.move_and_write().await;
    kill(site.shop.fleet.nodes.iter()).await;
    site.hide(retired);
    site.empty(site.logs);
    site.give_up_claim(site.logs).await;
    site.shop.fleet.add_node(on_bucket(site.logs)).await.ready().await;
    let accept = ["accept-loss", "--yes", "--backup", text(&site.place)];
    let asks = async || printed(&site.run(&accept).await).contains("retired and removed").then_some(());
    site.until_settled().await;
    eventually("it asks for the bucket", asks).await;
    site.shop.fleet.minio.add_bucket(retired);
    site.give_up_claim(retired).await;
    site.accept_loss().await;
    site.ends_with(count, count).await;
}

async fn files_and_buckets_that_come_back(mut site: Site) {
    let says = async |member: &Member, words: &str| {
        eventually(words, async || fs::read_to_string(&member.log).ok()?.contains(words).then_some(())).await;
    };
    site.shop.fleet.minio.add_bucket("empty");
    exchange(&site.path("leasehold"), &site.path("empty"));
    says(site.shop.fleet.nodes.last().unwrap(), "is not the bucket that this process was using").await;
    exchange(&site.path("leasehold"), &site.path("empty"));
    site.move_and_write().await;

    site.stop().await;
    let mut files = site.files("control/").await;
    files.retain(|key| !key.ends_with("/reached"));
    let hidden = Vec::from_iter(files.iter().map(|key| site.hide(&format!("leasehold/{key}"))));
    site.shop.fleet.coordinators[0].restart();
    says(&site.shop.fleet.coordinators[0], "can't lead").await;
    for (hidden, path) in hidden {
        drop(fs::remove_dir_all(&path));
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::rename(hidden, path)).unwrap();
    }
    site.shop.fleet.add_node(on_bucket(site.logs)).await.ready().await;
    let count = site.written;
    site.ends_with(count, count).await;
}

async fn a_control_bucket_that_is_moved_by_hand(mut site: Site) {
    site.shop.fleet.minio.add_bucket("moved");
    for (from, to) in [("leasehold", "moved"), ("moved", "leasehold")] {
        site.stop().await;
        fs::rename(site.path(&format!("{from}/cluster")), site.path(&format!("{to}/cluster"))).unwrap();
        let there = |launch: Launch| launch.env("LEASEHOLD_BUCKET", format!("s3://{to}/cluster"));
        let node = site.shop.fleet.add_node(there(on_bucket(site.logs))).await;
        node.process.ended().await;
        let refusal = fs::read_to_string(&node.log).unwrap();
        let named = Vec::from_iter(refusal.rsplit('`').skip(1).step_by(2).take(2));
        site.hide(&format!("{to}/cluster/{}", named[0]));
        site.hide(&format!("{}/cluster/{}", site.logs, named[1]));
        let fleet = &mut site.shop.fleet;
        fleet.nodes.last_mut().unwrap().restart();
        let old = fleet.coordinators.last().unwrap().ip;
        fleet.add_coordinator(there(Launch::default())).await;
        fleet.ready().await;
        // It is on a new host, and no node has its old name.
        let awaited = async || {
            let said = printed(&fleet.run(&["doctor"]).await);
            let port =
                said.split_once(&format!("{old}:"))?.1.split(|it: char| !it.is_ascii_digit()).next()?;
            Some(format!("{old}:{port}"))
        };
        let address = eventually("the checkup names the old coordinator", awaited).await;
        succeeds(fleet.run(&["declare-dead", &address]).await, "no longer wait");
        site.holds(site.written).await;
        site.write().await;
    }
    let count = site.written;
    site.ends_with(count, count).await;
}

async fn lost_code_and_assets(mut site: Site) {
    for folder in ["functions/", "assets/"] {
        assert!(!site.files(folder).await.is_empty());
        site.delete(folder).await;
    }
    site.move_and_write().await;
    fails(site.offline(&["verify"]).await, "functions/");
    let fleet = &site.shop.fleet;
    let refusal =
        fleet.account().await.upload(&client(), &notes("notes").set("migrations", json!(null))).await;
    let refusal = format!("{:#}", refusal.unwrap_err());
    let named = refusal.split(", ").find(|it| it.contains("functions/")).expect(&refusal);
    fleet.minio.write(&format!("cluster/{named}"), Vec::new()).await;
    fleet.deploy(notes("notes").set("migrations", json!(null))).await;
    site.holds(site.written).await;
    assert!(!printed(&site.offline(&["verify"]).await).contains("\"notes\""));
}

async fn an_old_control_bucket_and_lost_control_files(mut site: Site) {
    let snapshot = Snapshot::take(&site.shop.fleet, "leasehold");
    site.move_and_write().await;
    site.stop().await;
    snapshot.put_back();
    fails(site.offline(&["verify"]).await, "the control bucket is older");
    succeeds(site.offline(&["accept-copy"]).await, "Nodes now start");
    site.start_again().await;
    site.holds(site.written).await;

    let reached = site.files("control/reached").await.remove(0);
    let snapshot =
        Snapshot::take(&site.shop.fleet, &format!("leasehold/{}", reached.replace("/reached", "")));
    site.move_and_write().await;
    site.stop().await;
    snapshot.put_back();
    for prefix in ["control/reached", "changes/"] {
        site.delete(prefix).await;
    }
    succeeds(site.offline(&["accept-copy"]).await, "Nodes now start");
    site.start_again().await;
    let count = site.written;
    site.ends_with(count, count).await;
}
