//! A stream that an object passes as an argument is its output too.

use super::*;

const APP: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Desk extends DurableObject {
  async listen(stream) { try { for await (const bytes of stream) this.hasHeard = bytes.includes(1); } catch {} }
  open(other) {
    this.env.DESKS.getByName(other).listen(new ReadableStream({ start: (news) => (this.news = news).enqueue(Uint8Array.of(0)) })).catch(() => {});
    this.ctx.storage.sql.exec("CREATE TABLE seats (id)");
  }
  async sell() {
    this.ctx.storage.kv.put("sold", true);
    this.news.enqueue(Uint8Array.of(1));
    for (let turn = 0; turn < 50; turn++) await 0;
    this.ctx.abort();
  }
  isSold() { return this.hasHeard ?? this.ctx.storage.kv.get("sold") ?? false; }
}
export default { async fetch(_, { DESKS }) {
  const rounds = [];
  for (let round = 0; round < 5; round++) {
    const [hearer, seller] = [`hearer ${round}`, `seller ${round}`];
    await DESKS.getByName(hearer).isSold();
    await DESKS.getByName(seller).open(hearer);
    await scheduler.wait(25);
    await DESKS.getByName(seller).sell().catch(() => {});
    await scheduler.wait(100);
    rounds.push(await Promise.all([hearer, seller].map((name) => DESKS.getByName(name).isSold())));
  }
  return Response.json(rounds);
} };
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_in_an_argument_never_tells_of_a_write_that_an_abort_undoes() {
    let cluster = Cluster::start(1).await;
    let script = Script::new("app", APP).set("compatibility_date", json!("2026-09-01"));
    let seen = cluster.deploy(script.object("DESKS", "Desk")).await.get_when_served("/").await.json();
    assert!(!seen.as_array().unwrap().contains(&json!([true, false])), "an undone write was heard of");
}
