//! An export and an import keep every object, whatever its name and wherever it keeps its data.

use leasehold_testbed::{App, Cluster, Script, fails, succeeds};
use serde_json::{Value, json};

use super::{on_bucket, only_child, text};

const USERS: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Drawer extends DurableObject {
  visit(value) {
    if (value) this.ctx.storage.kv.put("value", value);
    return this.ctx.storage.kv.get("value") ?? null;
  }
}
export class User extends DurableObject {
  async visit(value) {
    const drawer = this.ctx.facets.get("drawer", () => ({ class: this.ctx.exports.Drawer }));
    return [this.ctx.id.name, await drawer.visit(value)];
  }
  async fetch() { return Response.json(await this.visit()); }
}
export default {
  async fetch(request, env) {
    const [name, value] = JSON.parse(await request.text()), user = env.USERS.getByName(name);
    return value ? Response.json(await user.visit(value)) : user.fetch("http://user/");
  },
};
"#;

fn users(function: &str) -> Script {
    Script::new(function, USERS).set("compatibility_date", json!("2026-12-01")).object("USERS", "User")
}

/// `name` is JSON, which can hold what Rust's strings can't.
async fn visit(app: &App, name: &str, value: &str) -> Value {
    app.post("/", format!("[{name}, \"{value}\"]")).await.ok().json()
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_with_odd_names_and_only_facets_come_back_as_themselves() {
    let cluster = Cluster::start(2).await;
    let (app, other) = (cluster.deploy(users("app")).await, cluster.deploy(users("other")).await);
    let whole = [r#""admin""#, r#""admin\u0000x""#, r#""\u0000""#, r#""a \"b\" \\ é""#, r#""""#];
    let names = [&whole[..], &[r#""bob\ud83d""#, r#""bob\ufffd""#]].concat();
    for (number, name) in names.iter().enumerate() {
        visit(&app, name, &format!("value {number}")).await;
    }
    for name in whole {
        let expected: Value = serde_json::from_str(name).unwrap();
        assert_eq!(visit(&app, name, "").await[0], expected);
    }
    let out = cluster.scratch.join("out");
    succeeds(on_bucket(&cluster, &["export", text(&out), "--namespace=app/User"]), "7 objects");
    for name in &names {
        visit(&app, name, "spoiled").await;
    }
    let folder = only_child(&out);
    succeeds(cluster.run(&["import", text(&folder), "--namespace=app/User", "--replace"]).await, "7 objects");
    for (number, name) in names.iter().enumerate() {
        assert_eq!(visit(&app, name, "").await[1], format!("value {number}"), "{name}");
    }

    let import = ["import", text(&folder), "--namespace=other/User"];
    fails(cluster.run(&import).await, "names of 1 of 7 objects are unknown");
    succeeds(cluster.run(&[&import[..], &["--new-ids"]].concat()).await, "7 objects");
    for (number, name) in whole.iter().enumerate() {
        assert_eq!(visit(&other, name, "").await[1], format!("value {number}"), "{name}");
    }

    let one = cluster.scratch.join("one.sqlite");
    succeeds(
        on_bucket(&cluster, &["export", text(&one), "--namespace=app/User", "--name=admin"]),
        "one.facets",
    );
    succeeds(cluster.run(&["import", text(&one), "--namespace=app/User", "--name=copy"]).await, "1 object");
    assert_eq!(visit(&app, r#""copy""#, "").await, json!(["copy", "value 0"]));
}
