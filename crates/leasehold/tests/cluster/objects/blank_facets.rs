//! A facet that stores nothing itself is removed with its turn too.

use super::*;

const APP: &str = r#"
import { DurableObject } from "cloudflare:workers";
const below = ({ ctx }) => ctx.facets.get("below", () => ({ class: ctx.exports.Part }));
export class Part extends DurableObject {
  reach(depth, value) {
    if (depth > 0) return below(this).reach(depth - 1, value);
    if (value) this.ctx.storage.kv.put("value", value);
    return this.ctx.storage.kv.get("value") ?? 0;
  }
}
export class Whole extends DurableObject {
  fill(depth) { return below(this).reach(depth, 7); }
  async look(depth) { return [this.ctx.storage.kv.get("value") ?? 0, await below(this).reach(depth)]; }
  async lift(depth, how) {
    const value = await below(this).reach(depth);
    if (how == "closed") this.ctx.facets.abort("below", "closed"), await scheduler.wait(50);
    this.ctx.facets.delete("below");
    this.ctx.storage.kv.put("value", value);
    if (how != "kept") this.ctx.abort();
  }
}
export default { async fetch({ url }, env) {
  const [, method, depth, how] = new URL(url).pathname.split("/");
  return Response.json(await env.WHOLES.getByName(depth + how)[method](Number(depth), how) ?? null);
} };
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_value_that_is_moved_from_under_blank_facets_is_in_one_place() {
    let cluster = Cluster::start(1).await;
    let script = Script::new("app", APP).set("compatibility_date", json!("2026-12-01"));
    let app = cluster.deploy(script.object("WHOLES", "Whole")).await;
    for depth in [1, 2] {
        for (how, expected) in [("open", [0, 7]), ("closed", [0, 7]), ("kept", [7, 0])] {
            app.get_when_served(&format!("/fill/{depth}/{how}")).await;
            assert_eq!(app.get(&format!("/lift/{depth}/{how}")).await.status.is_success(), how == "kept");
            assert_eq!(
                app.get_when_served(&format!("/look/{depth}/{how}")).await.json(),
                json!(expected),
                "{depth} {how}"
            );
        }
    }
}
