//! A restored cluster does nothing of its own accord until it is told to.

use leasehold_testbed::{Fleet, Scratch, Script, api_result, client, eventually, succeeds};
use reqwest::Method;
use serde_json::{Value, json};

use super::{backups::offline, copies::kill, damaged::on_folder, text};

/// Each diary has the last time at which something ran for it.
const CHORES: &str = r#"
import { DurableObject, WorkflowEntrypoint } from "cloudflare:workers";
export class Diary extends DurableObject {
  note() { this.ctx.storage.kv.put("ran", Date.now()); }
  async alarm() { this.note(); await this.ctx.storage.setAlarm(Date.now() + 200); }
  async read() { return { ran: this.ctx.storage.kv.get("ran") ?? 0, alarm: await this.ctx.storage.getAlarm() }; }
  arm() { return this.ctx.storage.setAlarm(Date.now()); }
}
export class Flow extends WorkflowEntrypoint {
  async run(_, step) { await step.do("note", () => this.env.DIARY.getByName("workflow").note()); }
}
export default {
  queue: (_, env) => env.DIARY.getByName("queue").note(),
  async fetch(request, env) {
    const name = new URL(request.url).pathname.slice(1), diary = env.DIARY.getByName(name);
    if (request.method === "POST") await (name === "queue" ? env.QUEUE.send(1) : name === "workflow" ? env.FLOW.create() : diary.arm());
    return Response.json(await diary.read());
  },
};
"#;

async fn with_chores() -> Fleet {
    let fleet = Fleet::start(1, 1).await;
    let account = fleet.account().await;
    let call = async |method, path: &str, body: Value| {
        api_result(account.request(&client(), method, path).json(&body)).await.unwrap()
    };
    let queue = call(Method::POST, "/queues", json!({"queue_name": "jobs"})).await["queue_id"].take();
    let script = Script::new("chores", CHORES)
        .object("DIARY", "Diary")
        .binding(json!({"type": "queue", "name": "QUEUE", "queue_name": "jobs"}))
        .binding(json!({"type": "workflow", "name": "FLOW", "workflow_name": "flow", "class_name": "Flow"}));
    fleet.deploy(script).await;
    let consumer = json!({"type": "worker", "script_name": "chores", "settings": {"batch_size": 1}});
    call(Method::POST, &format!("/queues/{}/consumers", queue.as_str().unwrap()), consumer).await;
    call(Method::PUT, "/workflows/flow", json!({"script_name": "chores", "class_name": "Flow"})).await;
    fleet
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drill_runs_no_alarm_queue_or_workflow_until_it_goes_live() {
    let (original, scratch) = (with_chores().await, Scratch::default());
    for diary in ["/called", "/idle"] {
        original.app("chores").post(diary, "").await.ok();
    }
    kill(original.nodes.iter()).await;
    let [place, bucket] = ["backups", "bucket"].map(|name| scratch.join(name));
    succeeds(offline(&original.minio, &["backup", text(&place)]).await, "Backup 1");
    succeeds(offline(&original.minio, &["restore", text(&place), text(&bucket)]).await, "tenant go-live");

    let (began, drill) = (jiff::Timestamp::now().as_millisecond(), on_folder(&bucket).await);
    let app = drill.app("chores");
    let time_of = async |diary: &str, what: &str| app.get_when_served(diary).await.json()[what].as_i64();
    for diary in ["/queue", "/workflow"] {
        app.get_when_served(diary).await;
        app.post(diary, "").await.ok();
    }
    let is_put_off = async || time_of("/called", "alarm").await.filter(|alarm| *alarm > began);
    eventually("the alarm has fallen due", is_put_off).await;
    let diaries = ["/called", "/idle", "/queue", "/workflow"];
    for diary in diaries {
        assert!(time_of(diary, "ran").await < Some(began), "{diary} ran in the drill");
    }
    succeeds(drill.run(&["doctor"]).await, "tenant go-live");

    succeeds(drill.run(&["tenant", "go-live", "--all"]).await, "active");
    for diary in diaries {
        eventually(diary, async || time_of(diary, "ran").await.filter(|ran| *ran > began)).await;
    }
}
