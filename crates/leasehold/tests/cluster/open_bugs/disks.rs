//! Ways in which one tenant still takes more than three quarters of a node's disk.

use leasehold_testbed::{
    App, Fleet, Scratch, Script, api_result, client, eventually, expected_failure, reqwest::Method,
};
use serde_json::json;

use crate::faults::local::on_small_disk;

/// One node with 100 MiB, in a cluster of two tenants.
struct SharedDisk {
    fleet: Fleet,
    disk: Scratch,
}

impl SharedDisk {
    async fn start() -> Self {
        let disk = Scratch::default();
        let fleet = Fleet::start_with(1, vec![on_small_disk(&disk, "size=100m")]).await;
        fleet.operator().tenant(&client(), "other", None).await.unwrap();
        Self { fleet, disk }
    }

    /// Half of what a share leaves, since shares are counted only now and then.
    fn assert_an_eighth_is_free(&self) {
        let path = format!("/proc/{}/root{}", self.fleet.nodes[0].pid, self.disk.path().display());
        let disk = rustix::fs::statvfs(path).unwrap();
        assert!(disk.f_bavail > disk.f_blocks / 8, "one tenant has filled the disk");
    }
}

async fn was_refused(app: &App) -> bool {
    app.get_when_served("/").await.text() == "refused"
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_keys_leave_a_share_of_a_local_disk() {
    const WRITER: &str = "export default { async fetch(request, env) {
        const put = () => env.KV.put(crypto.randomUUID(), crypto.getRandomValues(new Uint8Array(16_000)));
        return new Response(await Promise.all(Array.from({ length: 100 }, put)).then(() => 'kept', () => 'refused'));
    } }";
    let shared = SharedDisk::start().await;
    let create = shared.fleet.account().await.request(&client(), Method::POST, "/storage/kv/namespaces");
    let namespace = api_result(create.json(&json!({"title": "keys"}))).await.unwrap();
    let binding = json!({"type": "kv_namespace", "name": "KV", "namespace_id": namespace["id"]});
    let app = shared.fleet.deploy(Script::new("writer", WRITER).binding(binding)).await;
    eventually("keys are kept", async || (!was_refused(&app).await).then_some(())).await;
    expected_failure("one tenant has filled the disk", async {
        // Three times what the disk holds.
        for _ in 0..200 {
            was_refused(&app).await;
            shared.assert_an_eighth_is_free();
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sorts_in_many_processes_leave_a_share_of_a_local_disk() {
    // The sort's file of 12 MB lasts for as long as its cursor.
    const SORTER: &str = "import { DurableObject } from 'cloudflare:workers';
        export class Sorter extends DurableObject {
            begin() {
                this.cursor ??= this.ctx.storage.sql.exec(`WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 12000)
                    SELECT randomblob(1000) AS value FROM n ORDER BY value`);
                this.ctx.waitUntil(scheduler.wait(300_000));
            }
        }
        export default { async fetch(request, env) {
            const told = (error) => error.message.includes('SQLITE_FULL') ? 'refused' : Promise.reject(error);
            return new Response(await env.SORTER.getByName('').begin().then(() => 'begun', told));
        } }";
    let shared = SharedDisk::start().await;
    expected_failure("one tenant has filled the disk", async {
        for number in 0..12 {
            let script = Script::new(&format!("sorter-{number}"), SORTER).object("SORTER", "Sorter");
            let was_refused = was_refused(&shared.fleet.deploy(script).await).await;
            assert!(number > 0 || !was_refused, "a sort was refused on an empty disk");
            shared.assert_an_eighth_is_free();
        }
    })
    .await;
}
