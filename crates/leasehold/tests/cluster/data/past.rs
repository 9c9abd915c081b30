//! Objects go back to earlier moments, by their own code and by `revert --at`.

use std::time::Duration;

use jiff::Timestamp;
use leasehold_testbed::{App, Fleet, Launch, Pauses, Script, eventually, fails, succeeds};
use serde_json::{Value, json};

use super::backups::offline;

/// A request is a list of operations for one object, and its answer has the result of each.
const DIARY: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Diary extends DurableObject {
  seen = this.read();
  read() { return [...this.ctx.storage.kv.list()].map(([key]) => key); }
  atStart() { return this.seen; }
  write(key, bytes = 1) { this.ctx.storage.kv.put(key, crypto.getRandomValues(new Uint8Array(bytes))); }
  empty() { return this.ctx.storage.deleteAll(); }
  now() { return this.ctx.storage.getCurrentBookmark(); }
  at(ms) { return this.ctx.storage.getBookmarkForTime(ms); }
  restore(bookmark) { return this.ctx.storage.onNextSessionRestoreBookmark(bookmark); }
  wait(ms) { return scheduler.wait(ms); }
  abort() { this.ctx.abort(); }
  setAlarm(ms) { return this.ctx.storage.setAlarm(ms); }
  getAlarm() { return this.ctx.storage.getAlarm(); }
  async alarm() {
    if (!this.read().includes("ringing")) return;
    await this.setAlarm(Date.now() + 200);
    await this.env.DIARIES.getByName("bell").write("rung");
  }
  page(operations) { return this.ctx.facets.get("page", () => ({ class: this.ctx.exports.Diary })).run(operations); }
  async run(operations) {
    const results = [];
    for (const [name, ...args] of operations) results.push(await Promise.resolve(this[name](...args)).catch((error) => error.message));
    return results;
  }
}
export default {
  async fetch(request, env) {
    const [, name, area] = new URL(request.url).pathname.split("/");
    const diary = (area ? env.DIARIES.jurisdiction(area) : env.DIARIES).getByName(name);
    return diary.run(await request.json()).then(Response.json, (error) => new Response(error.message, { status: 503 }));
  },
};
"#;

fn diaries() -> Script {
    Script::new("diaries", DIARY).set("compatibility_date", json!("2026-12-01")).object("DIARIES", "Diary")
}

/// Gives the last operation's result. They are repeated if the call fails.
async fn run(app: &App, name: &str, operations: Value) -> Value {
    let attempt = async || {
        let reply = app.post(&format!("/{name}"), operations.to_string()).await;
        reply.status.is_success().then(|| reply.json().as_array().unwrap().last().unwrap().clone())
    };
    eventually("the object answers", attempt).await
}

async fn read(app: &App, name: &str) -> Value {
    run(app, name, json!([["read"]])).await
}

/// Later than every write so far, and no later than any that follows.
async fn now() -> Timestamp {
    tokio::time::sleep(Duration::from_millis(2)).await;
    Timestamp::now()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_goes_back_and_forth_through_a_move_and_a_death() {
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(diaries()).await;
    let alarm = Timestamp::now().as_millisecond() + 86_400_000;
    let first = json!([["write", "a"], ["setAlarm", alarm], ["page", [["write", "p"]]], ["now"]]);
    let first = run(&app, "alice", first).await;
    run(&app, "alice", json!([["write", "b"]])).await;
    let then = now().await.as_millisecond();
    run(&app, "alice", json!([["page", [["write", "q"]]], ["empty"], ["write", "c"], ["now"]])).await;

    fleet.add_node(Launch::default()).await.ready().await;
    fleet.nodes[0].process.terminate().await;
    let app = fleet.app("diaries");
    // As Cloudflare's manual has it: the very next call finds the old state, in its constructor too.
    let bookmark = run(&app, "alice", json!([["at", then]])).await;
    let aborted = app.post("/alice", json!([["restore", bookmark], ["abort"]]).to_string()).await;
    assert_eq!(aborted.status, 503);
    assert_eq!(
        app.post("/alice", r#"[["atStart"], ["getAlarm"]]"#).await.ok().json(),
        json!([["a", "b"], alarm])
    );

    run(&app, "alice", json!([["write", "d"]])).await;
    let results =
        app.post("/alice", json!([["restore", first], ["write", "e"]]).to_string()).await.ok().json();
    fleet.nodes[1].destroy();
    fleet.replenish(1, 1).await;
    let app = fleet.app("diaries");
    assert_eq!(read(&app, "alice").await, json!(["a"]));
    assert_eq!(run(&app, "alice", json!([["page", [["read"]]]])).await, json!([["p"]]));
    run(&app, "alice", json!([["restore", results[0]]])).await;
    assert_eq!(read(&app, "alice").await, json!(["a", "b", "d", "e"]));

    for (name, operation, why) in [
        ("bob", json!(["restore", first]), "another object"),
        ("alice", json!(["restore", "yesterday"]), "not a bookmark"),
        ("alice", json!(["at", then - 86_400_000]), "before the history begins"),
        ("alice", json!(["at", alarm]), "in the future"),
        ("alice", json!(["at", "noon"]), "takes a Date"),
        ("alice", json!(["page", [["now"]]]), "facet has no bookmarks"),
    ] {
        let refusal = run(&app, name, json!([operation])).await;
        assert!(refusal.to_string().contains(why), "{refusal}");
    }
    assert_eq!(
        [read(&app, "alice").await, read(&app, "bob").await],
        [json!(["a", "b", "d", "e"]), json!([])]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_goes_on_after_asking_for_a_restore_returns_its_undo() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(diaries()).await;
    let first = run(&app, "alice", json!([["write", "a"], ["now"]])).await;
    // The wait is far longer than a hand-over gives a call that is not promised work.
    let slow = json!([["write", "b"], ["restore", first], ["wait", 2000], ["write", "c"], ["read"]]);
    let results = app.post("/alice", slow.to_string()).await.ok().json();
    assert_eq!([&results[4], &read(&app, "alice").await], [&json!(["a", "b", "c"]), &json!(["a"])]);
    run(&app, "alice", json!([["restore", results[1]]])).await;
    assert_eq!(read(&app, "alice").await, results[4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_brings_back_an_alarm_with_no_call_though_its_node_died_first() {
    let pauses = Pauses::default();
    let mut fleet = Fleet::start_with(1, vec![pauses.of(Launch::default())]).await;
    let app = fleet.deploy(diaries()).await;
    let ringing = run(&app, "alice", json!([["write", "ringing"], ["setAlarm", 1], ["now"]])).await;
    let hold = pauses.hold("keeping-promise");
    run(&app, "alice", json!([["empty"], ["restore", ringing]])).await;
    hold.reached().await;
    assert_eq!(run(&app, "bell", json!([["empty"], ["read"]])).await, json!([]));

    fleet.nodes[0].destroy();
    fleet.replenish(1, 1).await;
    let app = fleet.app("diaries");
    eventually("the alarm rings", async || (read(&app, "bell").await == json!(["rung"])).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_whose_history_is_lost_before_its_restore_is_not_served_as_it_was() {
    let pauses = Pauses::default();
    let _files_stay_put = pauses.hold("tending-history");
    let fleet = Fleet::start_with(1, vec![pauses.of(Launch::default())]).await;
    let app = fleet.deploy(diaries()).await;
    let hold = pauses.hold("keeping-promise");
    for name in ["alice", "bob"] {
        let good = run(&app, name, json!([["write", "good"], ["now"]])).await;
        let undo = run(&app, name, json!([["write", "bad"], ["restore", good]])).await;
        assert_eq!(undo.as_str().unwrap().matches('-').count(), 3, "{undo}");
    }
    let mut lost = Vec::new();
    for (key, _) in fleet.minio.list().await.into_iter().filter(|(key, _)| key.contains("history/")) {
        lost.push((fleet.minio.read(&key).await, key.clone()));
        fleet.minio.delete(&key).await;
    }
    drop(hold);
    for name in ["alice", "bob"] {
        let refusal = async || {
            let reply = app.post(&format!("/{name}"), r#"[["read"]]"#).await;
            assert!(!reply.status.is_success(), "{}", reply.text());
            reply.text().contains("can't be restored to the bookmark").then_some(())
        };
        eventually("it says why", refusal).await;
    }

    // An operator gives one restore up, and finds the files for the other.
    let file = fleet.scratch.join("bob.sqlite");
    let bob = [file.to_str().unwrap(), "--tenant=dev", "--namespace=Diary", "--name=bob"];
    succeeds(offline(&fleet.minio, &[&["export"], &bob[..]].concat()).await, "");
    succeeds(fleet.run(&[&["import", "--replace"], &bob[..]].concat()).await, "");
    for (bytes, key) in lost {
        fleet.minio.write(&key, bytes).await;
    }
    assert_eq!(
        [read(&app, "alice").await, read(&app, "bob").await],
        [json!(["good"]), json!(["bad", "good"])]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_class_is_reverted_to_a_time_and_its_history_goes_with_its_tenant() {
    let in_eu = Launch::default().env("LEASEHOLD_JURISDICTION", "eu");
    let fleet = Fleet::start_with(1, vec![in_eu; 2]).await;
    let app = fleet.deploy(diaries()).await;
    let names = Vec::from_iter((0..12).map(|number| format!("{number}")).chain(["anna/eu".into()]));
    for name in &names {
        run(&app, name, json!([["write", "good", 60_000]])).await;
    }
    let then = now().await.to_string();
    for name in names.iter().skip(2).chain([&"newcomer".into()]) {
        run(&app, name, json!([["empty"], ["write", "bad"]])).await;
    }
    let revert =
        async |arguments: &[&str]| fleet.run(&[&["revert", "--namespace=Diary"], arguments].concat()).await;
    succeeds(revert(&["--at", &then, "--name=2"]).await, "put back: 1 of 1");
    assert_eq!([read(&app, "2").await, read(&app, "3").await], [json!(["good"]), json!(["bad"])]);
    let printed = succeeds(revert(&["--at", &then]).await, "put back: 11 of 11");
    for name in &names {
        assert_eq!(read(&app, name).await, json!(["good"]));
    }
    assert_eq!(read(&app, "newcomer").await, json!([]));

    fails(revert(&["--at=2020-01-01T00:00:00Z"]).await, "before the history begins");
    fails(revert(&["--at=2999-01-01T00:00:00Z"]).await, "in the future");
    assert!(
        leasehold_testbed::printed(&revert(&["--at=2020-01-01 12:00"]).await).contains("with its offset")
    );
    succeeds(revert(&["--at", printed.split_whitespace().last().unwrap()]).await, "put back: 11 of 11");
    assert_eq!([read(&app, "2").await, read(&app, "anna/eu").await], [json!(["good"]), json!(["bad"])]);

    let record = succeeds(fleet.run(&["audit", "--tenant=dev", "--search=back to"]).await, "Diary back to");
    assert!(record.contains(&then[..19]), "{record}");

    let history_bytes = async || {
        let files = fleet.minio.list().await.into_iter().filter(|(key, _)| key.contains("history/"));
        files.map(|(_, size)| size).sum::<u64>()
    };
    assert!(history_bytes().await > 600_000);
    succeeds(fleet.run(&["tenant", "delete", "dev"]).await, "");
    eventually("the history is erased", async || (history_bytes().await < 100).then_some(())).await;
}
