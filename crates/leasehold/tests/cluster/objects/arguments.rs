//! A stream that an object passes as an argument is its output too.

use leasehold_testbed::expected_failure_at_times;

use super::*;

const APP: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Desk extends DurableObject {
  async listen(stream) { for await (const _ of stream) this.ctx.storage.kv.put("sold", true); }
  open(other) {
    this.env.DESKS.getByName(other).listen(new ReadableStream({ start: (news) => void (this.news = news) })).catch(() => {});
    return scheduler.wait(300);
  }
  async sell() {
    this.ctx.storage.kv.put("sold", true);
    this.news.enqueue(new Uint8Array(1));
    for (let turn = 0; turn < 5; turn++) await 0;
    this.ctx.abort();
  }
  isSold() { return this.ctx.storage.kv.get("sold") ?? false; }
}
export default { async fetch(_, { DESKS }) {
  await DESKS.getByName("seller").open("hearer");
  await DESKS.getByName("seller").sell().catch(() => {});
  await scheduler.wait(300);
  return Response.json(await Promise.all(["hearer", "seller"].map((name) => DESKS.getByName(name).isSold())));
} };
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_in_an_argument_never_tells_of_a_write_that_an_abort_undoes() {
    let cluster = Cluster::start(1).await;
    let script = Script::new("app", APP).set("compatibility_date", json!("2026-12-01"));
    let seen = cluster.deploy(script.object("DESKS", "Desk")).await.get_when_served("/").await.json();
    let is_right = async { assert_ne!(seen, json!([true, false]), "an undone write was heard of") };
    expected_failure_at_times("an undone write was heard of", is_right).await;
}
