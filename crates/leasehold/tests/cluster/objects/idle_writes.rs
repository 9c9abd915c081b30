//! A write that changes nothing is no lost write.

use super::*;

const APP: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Part extends DurableObject {
  write() { this.ctx.storage.kv.put("key", 1); }
  tidy() { this.ctx.facets.delete("inner"); this.ctx.storage.kv.delete("missing"); }
  nest() { return this.ctx.facets.get("inner", () => ({ class: this.ctx.exports.Part })).write(); }
}
export class Whole extends DurableObject {
  async fetch({ url }) {
    const { pathname, search } = new URL(url);
    await this.ctx.facets.get("part", () => ({ class: this.ctx.exports.Part }))[pathname.slice(1)]();
    if (search) this.ctx.facets.abort("part", "reload");
    return new Response("ok");
  }
}
export default { async fetch(request, env) {
  return new Response(await env.WHOLES.getByName("a").fetch(request).then((it) => it.text()).catch(() => "it failed"));
} };
"#;

async fn a_facet_is_aborted_after(path: &str) {
    let cluster = Cluster::start(1).await;
    let script =
        Script::new("app", APP).set("compatibility_date", json!("2026-12-01")).object("WHOLES", "Whole");
    let app = cluster.deploy(script).await;
    for path in ["/write", "/nest"] {
        assert_eq!(app.get_when_served(path).await.text(), "ok");
    }
    let answer = app.get(path).await.ok().text();
    assert_eq!(answer, "ok");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parent_answers_after_aborting_a_facet_whose_write_changed_nothing() {
    a_facet_is_aborted_after("/write?abort").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_changes_nothing_after_a_removal_ends_no_process() {
    a_facet_is_aborted_after("/tidy?abort").await;
}
