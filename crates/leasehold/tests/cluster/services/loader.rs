//! Worker Loader: what confines loaded code, and what keeps the promises of objects beside it.

use leasehold_testbed::{App, Cluster, Dev, Script, eventually, own_ip};
use serde_json::{Value, json};

fn script() -> Script {
    Script::new("host", include_str!("loader.js"))
        .set("compatibility_date", json!("2026-12-01"))
        .binding(json!({ "type": "worker_loader", "name": "LOADER" }))
        .var("SOURCE", include_str!("loaded.js"))
        .object("PARENTS", "Parent")
}

async fn attempt(app: &App, call: &Value) -> Value {
    app.post("/", call.to_string()).await.ok().json()
}

async fn returned(app: &App, call: Value) -> Value {
    let answer = attempt(app, &call).await;
    answer.get("returned").unwrap_or_else(|| panic!("{call}: {answer}")).clone()
}

async fn returned_after_a_reset(app: &App, call: Value) -> Value {
    eventually("the object answers", async || attempt(app, &call).await.get("returned").cloned()).await
}

async fn assert_throws(app: &App, call: Value, why: &str) {
    let answer = attempt(app, &call).await;
    assert!(answer["thrown"].as_str().is_some_and(|thrown| thrown.contains(why)), "{call}: {answer}");
}

#[tokio::test]
async fn loaded_code_has_only_the_flags_and_the_network_that_a_function_may() {
    let listener = tokio::net::TcpListener::bind((own_ip(), 0)).await.unwrap();
    let outside = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async || "outside")).into_future());
    let cluster = Dev::nodes(1).arg(format!("--allow-outbound={}/32", outside.ip())).start().await;
    let app = cluster.deploy(script()).await;
    for way in ["load", "get"] {
        // Neither would start Python if it were let through.
        for more in [
            json!({ "mainModule": "a.py", "modules": {} }),
            json!({ "compatibilityFlags": ["python_made_up"] }),
        ] {
            assert_throws(&app, json!([way, more]), "does not support Python").await;
        }
        for more in [json!({ "allowExperimental": true }), json!({ "compatibilityFlags": ["unsafe_module"] })]
        {
            assert_throws(&app, json!([way, more]), "experimental").await;
        }
    }
    assert_eq!(returned(&app, json!(["changingFlag"])).await, 1);
    assert_eq!(returned(&app, json!(["object", "a", "loaded", "getsNotices"])).await, false);
    assert_eq!(returned(&app, json!(["call", "ask", format!("http://{outside}/")])).await, "outside");
    assert_throws(&app, json!(["call", "ask", format!("http://{}/", app.address())]), "").await;
    assert_throws(&app, json!(["call", "askSecurely", outside]), "").await;
}

#[tokio::test]
async fn loaded_code_is_held_to_the_limits_on_memory_and_cpu_time() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(script()).await;
    assert_throws(&app, json!(["call", "hoard"]), "memory limit").await;
    assert_eq!(returned(&app, json!(["call", "count"])).await, 1);

    let app = cluster.deploy(script().again().set("limits", json!({ "cpu_ms": 500 }))).await;
    assert!(app.post("/", r#"["call", "spin"]"#).await.status.is_server_error());
    assert_eq!(returned(&app, json!(["call", "count"])).await, 1);
}

#[tokio::test]
async fn names_are_unloaded_without_harm_to_their_calls_or_the_process() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(script()).await;
    let counts = returned(&app, json!(["churn"])).await;
    assert_eq!(counts, json!({ "slow": 1, "held": 2, "again": 1, "hot": 801 }));
}

#[tokio::test]
async fn no_stream_to_or_from_loaded_code_tells_of_a_lost_write() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(script()).await;
    for (act, look) in [("hearFacet", "afterHearing"), ("tellLoaded", "afterTelling")] {
        for is_lost in [false, true] {
            let name = format!("{act} {is_lost}");
            attempt(&app, &json!(["object", name, act, is_lost])).await;
            let sold_and_heard = returned_after_a_reset(&app, json!(["object", name, look])).await;
            assert_eq!(sold_and_heard, json!([!is_lost, !is_lost]), "{name}");
        }
    }
}

#[tokio::test]
async fn a_loaded_facets_transaction_that_removes_a_facet_is_not_saved_in_part() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(script()).await;
    returned(&app, json!(["object", "a", "facet", "inner", "sell"])).await;
    assert_throws(&app, json!(["object", "a", "facet", "halfATransaction"]), "").await;
    assert_eq!(returned_after_a_reset(&app, json!(["object", "a", "facet", "isSold"])).await, false);
    assert_eq!(returned(&app, json!(["object", "a", "facet", "inner", "isSold"])).await, true);
}

const SLOW_FACET: &str = r#"
import { DurableObject } from "cloudflare:workers";
const SOURCE = `import { DurableObject } from "cloudflare:workers";
export class Till extends DurableObject {
  pay() { this.ctx.waitUntil(scheduler.wait(20_000).then(() => this.ctx.storage.put("paid", true))); }
  async isPaid() { return (await this.ctx.storage.get("paid")) ?? false; }
}`;
export class Shop extends DurableObject {
  ask(method) {
    const code = { compatibilityDate: "2026-06-01", mainModule: "a.js", modules: { "a.js": SOURCE } };
    const load = () => ({ class: this.env.LOADER.get("till", () => code).getDurableObjectClass("Till") });
    return this.ctx.facets.get("till", load)[method]();
  }
}
export default { fetch: async ({ url }, { SHOPS }) => Response.json((await SHOPS.getByName("a").ask(url.split("/").pop())) ?? null) };
"#;

/// Loaded code has no glue, so the node sees none of its work.
#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_waits_for_a_loaded_facets_work() {
    let cluster = Dev::nodes(1).start().await;
    let version = |number: &str| {
        let loader = json!({ "type": "worker_loader", "name": "LOADER" });
        Script::new("host", SLOW_FACET).binding(loader).var("NUMBER", number).object("SHOPS", "Shop")
    };
    let app = cluster.deploy(version("1")).await;
    app.get("/pay").await.ok();
    let is_due = tokio::time::sleep(std::time::Duration::from_secs(22));
    let keep_asking = async {
        loop {
            app.get("/isPaid").await;
        }
    };
    tokio::select! {
        _ = async { tokio::join!(cluster.deploy(version("2")), is_due) } => {}
        () = keep_asking => {}
    }
    let is_paid = app.get_when_served("/isPaid").await.json();
    leasehold_testbed::expected_failure("was cut", async {
        assert_eq!(is_paid, true, "the payment was cut")
    })
    .await;
}
