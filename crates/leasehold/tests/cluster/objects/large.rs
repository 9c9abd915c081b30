//! An object that serves while its pages arrive. The store refuses long reads, so a restore stays
//! unfinished for as long as a test likes, and only the pages that are asked for come.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use leasehold_testbed::{
    EVERY_NODE, Member, Minio, Release, Treatment, api_result, client, from_each_release,
    reqwest::{Method, StatusCode},
    succeeds, tools,
};

use super::*;
use crate::data::backups::offline;

/// Of 40 KB each.
const ROWS: usize = 900;

struct Large {
    fleet: Fleet,
    app: App,
    /// What the rows of the object and of its facets should hold.
    stamps: BTreeMap<&'static str, Vec<u32>>,
    writes: u32,
}

fn large() -> Script {
    Script::new("large", include_str!("large.js"))
        .set("compatibility_date", json!("2026-12-01"))
        .object("ROWS", "Rows")
}

impl Large {
    async fn start(nodes: usize, target: &'static str) -> Self {
        Self::on(Fleet::start(1, nodes).await, target).await
    }

    async fn on(fleet: Fleet, target: &'static str) -> Self {
        let app = fleet.deploy(large()).await;
        let mut large = Self { fleet, app, stamps: BTreeMap::new(), writes: 0 };
        for first in (0..ROWS).step_by(100) {
            large.write(target, first..first + 100).await;
        }
        large.fleet.store.refuse_long_reads();
        large
    }

    /// Every call can be repeated.
    async fn call(&self, path: String) -> Value {
        self.app.get_when_served(&path).await.json()
    }

    async fn write(&mut self, target: &'static str, rows: Range<usize>) {
        self.writes += 1;
        self.call(format!("/{target}/write/{}/{}/{}", rows.start, rows.end, self.writes)).await;
        let stamps = self.stamps.entry(target).or_default();
        stamps.resize(stamps.len().max(rows.end), 0);
        stamps[rows].fill(self.writes);
    }

    async fn check(&self, target: &str, rows: Range<usize>) {
        let read = self.call(format!("/{target}/read/{}/{}", rows.start, rows.end)).await;
        assert_eq!(read, json!(self.stamps[target][rows]), "{target}");
    }

    async fn check_all(&self) {
        for (target, stamps) in &self.stamps {
            assert_eq!(self.call(format!("/{target}/read/0/99999")).await, json!(stamps), "{target}");
        }
    }

    /// The node that has the large file.
    async fn owner(&self) -> &Member {
        let is_large = |path: &PathBuf| path.metadata().is_ok_and(|file| file.len() > 32 << 20);
        let owners =
            || self.fleet.living_nodes().filter(|node| databases(&node.data_dir).iter().any(is_large));
        eventually("one node has the object", async || owners().next().filter(|_| owners().count() == 1))
            .await
    }

    /// Ends the owner, and sends later calls to a node that lives.
    async fn end_owner(&mut self, is_drained: bool) {
        let owner = self.owner().await;
        if is_drained {
            owner.terminate().await;
        } else {
            owner.kill();
            owner.ended().await;
        }
        self.app = self.fleet.app("large");
    }

    async fn is_arriving(&self) -> bool {
        self.fleet.metric(self.owner().await, "leasehold_storage_files_arriving").await > 0.0
    }

    async fn finish_arriving(&self) {
        self.fleet.store.heal();
        eventually("the file has arrived", async || (!self.is_arriving().await).then_some(())).await;
    }

    fn assert_no_process_was_reset(&self) {
        for node in &self.fleet.nodes {
            assert!(!std::fs::read_to_string(&node.log).unwrap().contains("resetting an object process"));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_byte_outlives_kills_a_drain_and_a_deploy_in_mid_restore() {
    let mut large = Large::start(4, "root").await;
    for (round, is_drained) in [false, false, true].into_iter().enumerate() {
        large.end_owner(is_drained).await;
        large.check("root", 400..430).await;
        large.write("root", 410 + round..420).await;
        large.write("root", 100 * round..100 * round + 5).await;
        large.write("root", ROWS + round..ROWS + round + 1).await;
        assert!(large.is_arriving().await);
    }
    large.fleet.deploy(self::large().var("VERSION", 2).again()).await;
    large.write("root", 700..710).await;
    large.check("root", 0..450).await;
    assert!(large.is_arriving().await);
    large.finish_arriving().await;
    large.check_all().await;
    large.assert_no_process_was_reset();
    succeeds(offline(&large.fleet.minio, &["verify"]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_replaces_deleted_data_in_mid_restore_is_never_overwritten() {
    let mut large = Large::start(3, "root").await;
    large.end_owner(true).await;
    large.check("root", 0..3).await;
    assert!(large.is_arriving().await);
    large.call("/root/clear".into()).await;
    large.stamps.clear();
    large.write("root", 0..ROWS - 10).await;
    large.finish_arriving().await;
    large.check_all().await;
    large.end_owner(true).await;
    large.check_all().await;
    large.assert_no_process_was_reset();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facet_is_written_and_cloned_in_mid_restore() {
    let mut large = Large::start(3, "original").await;
    large.write("root", 0..10).await;
    large.end_owner(true).await;
    large.write("root", 5..15).await;
    large.write("original", 500..505).await;
    assert!(large.is_arriving().await);

    // The copy needs the whole file, so it blocks until the store gives that.
    let owner = large.owner().await;
    let waits = async || large.fleet.metric(owner, "leasehold_storage_page_waits_total").await;
    let before = waits().await;
    let heal = async {
        eventually("the copy waits", async || (waits().await > before).then_some(())).await;
        large.fleet.store.heal();
    };
    tokio::join!(large.call("/root/clone".into()), heal);
    large.stamps.insert("copy", large.stamps["original"].clone());
    large.write("copy", 0..1).await;
    large.check_all().await;
    large.end_owner(true).await;
    large.write("original", 1..2).await;
    large.write("copy", 2..3).await;
    large.check_all().await;
    large.assert_no_process_was_reset();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_page_is_an_error_and_loses_no_later_write() {
    let mut large = Large::start(2, "root").await;
    large.end_owner(true).await;
    large.write("root", 0..1).await;
    large.fleet.store.treat(|request| match request.range_bytes {
        Some(_) if request.path.contains("/state/") => Treatment::Reject(StatusCode::NOT_FOUND),
        _ => Treatment::Pass,
    });
    eventually("the damage is reported", async || {
        let reply = large.app.get("/root/read/0/99999").await;
        assert!(!reply.status.is_success(), "{}", reply.text());
        large.fleet.scratch.logs().iter().any(|(_, log)| log.contains("is damaged")).then_some(())
    })
    .await;
    large.fleet.store.heal();
    large.check_all().await;
}

from_each_release!(an_object_of_the_last_release_opens_on_demand_and_can_go_back);
async fn an_object_of_the_last_release_opens_on_demand_and_can_go_back(release: Release) {
    let release = release.program();
    let mut fleet = Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE);
    fleet.binary = release.clone();
    fleet.replenish(1, 1).await;
    let mut large = Large::on(fleet, "root").await;
    for (node, binary) in [tools::leasehold(), release].into_iter().enumerate() {
        large.fleet.binary = binary;
        large.fleet.add_node(Default::default()).await.ready().await;
        large.fleet.nodes[node].terminate().await;
        large.app = large.fleet.app("large");
        large.write("root", 300 + node..320).await;
        assert!(large.is_arriving().await);
    }
    large.check_all().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_that_waits_long_for_its_pages_does_not_undo_a_databases_restore() {
    const CODE: &str = "export default { fetch: async (it, env) => Response.json(await env.DB.prepare(await it.text()).raw()) }";
    const ADD: &str = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100) INSERT INTO t SELECT randomblob(40000), 1 FROM n";
    const SCAN: &str = "SELECT sum(one) FROM t";
    let fleet = Fleet::start(1, 2).await;
    let create = fleet.account().await.request(&client(), Method::POST, "/d1/database");
    let id = api_result(create.json(&json!({ "name": "large" }))).await.unwrap()["uuid"].take();
    let app = fleet
        .deploy(Script::new("large", CODE).binding(json!({ "type": "d1", "name": "DB", "id": id })))
        .await;
    app.post("/", "CREATE TABLE t (bytes, one)").await.ok();
    for _ in 0..ROWS / 100 {
        app.post("/", ADD).await.ok();
    }
    fleet.store.refuse_long_reads();
    let mut large = Large { fleet, app, stamps: BTreeMap::new(), writes: 0 };
    large.end_owner(true).await;
    large.app.post("/", "SELECT one FROM t WHERE rowid = 1").await.ok();
    assert!(large.is_arriving().await);

    large.fleet.store.treat(|request| match request.range_bytes {
        Some(bytes) if bytes > 1 << 20 => Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE),
        Some(_) if request.path.contains("/state/") => Treatment::Delay(Duration::from_secs(2)),
        _ => Treatment::Pass,
    });
    let heal = async {
        tokio::time::sleep(Duration::from_secs(33)).await;
        large.fleet.store.heal();
    };
    let (scan, ()) = tokio::join!(large.app.post("/", SCAN), heal);
    // workerd itself resets an object after so long a turn.
    assert!(scan.status.is_server_error());
    large.fleet.store.treat(|request| match request.range_bytes {
        Some(_) if request.path.contains("/state/") => Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE),
        _ => Treatment::Pass,
    });
    assert_eq!(large.app.post("/", SCAN).await.ok().json(), json!([[ROWS]]));
    large.assert_no_process_was_reset();
}
