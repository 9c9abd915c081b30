//! Functions that call each other in a circle are stopped, and busy ones that only look so are not.

use futures::future::join_all;
use leasehold_testbed::{App, Cluster, Dev, Reply, Script, client, eventually, reqwest::Method};
use serde_json::json;

/// It calls the next function with a fresh request, `left` more times, and answers with the depth reached.
fn relay(name: &str, next: &str) -> Script {
    relay_beside(name, next, "")
}

fn relay_beside(name: &str, next: &str, classes: &str) -> Script {
    let code = format!(
        "{classes} export default {{ async fetch(request, env, ctx) {{
          const [depth, left, how] = new URL(request.url).pathname.split('/').slice(1);
          if (left === '0') return scheduler.wait(20).then(() => new Response(`reached ${{depth}}`));
          const path = `/${{Number(depth) + 1}}/${{left - 1}}/${{how}}`;
          const call = {next}.then(
            async (reply) => (reply.ok ? reply.text() : `${{reply.status}} at ${{depth}}`),
            (error) => `${{error.message}} at ${{depth}}`,
          );
          if (how === 'awaited') return new Response(await call);
          ctx.waitUntil(call.then((end) => end && console.log(`the end: ${{end}}`)));
          return new Response();
        }} }}"
    );
    Script::new(name, &code)
}

async fn assert_stopped(cluster: &Cluster, app: &App, refusal: &str, deepest: u32) {
    let end = app.get("/0/9999/awaited").await.text();
    let depth: u32 = end.rsplit(' ').next().unwrap().parse().unwrap();
    assert!(end.starts_with(refusal) && (15..=deepest).contains(&depth), "{end}");

    let ends = || cluster.logs().matches(&format!("the end: {refusal}")).count();
    let before = ends();
    app.get("/0/9999/detached").await.ok();
    eventually("a loop that nothing awaits ends", async || (ends() > before).then_some(())).await;

    for reply in join_all((0..100).map(|_| app.get("/0/3/awaited"))).await {
        assert_eq!(reply.text(), "reached 3");
    }
}

async fn answer_for_every_host(cluster: &Cluster, function: &str) {
    let fallback = format!("{}/operator/tenants/dev/fallback/{function}", cluster.account.api_url);
    Reply::to(client().request(Method::PUT, fallback).bearer_auth(&cluster.account.api_token)).await.ok();
}

#[tokio::test]
async fn a_loop_of_service_bindings_ends() {
    let cluster = Cluster::start(1).await;
    for (name, next) in [("ping", "pong"), ("pong", "ping")] {
        let binding = json!({ "type": "service", "name": "NEXT", "service": next });
        cluster.deploy(relay(name, "env.NEXT.fetch(`http://next${path}`)").binding(binding)).await;
    }
    assert_stopped(&cluster, &cluster.app("ping"), "Subrequest depth limit exceeded", 64).await;
}

#[tokio::test]
async fn a_loop_of_fresh_requests_ends_though_it_spans_nodes() {
    let cluster = Dev::nodes(2).arg("--allow-outbound=127.0.0.1/32").start().await;
    let nodes = json!(cluster.addresses());
    let app =
        cluster.deploy(relay("own", &format!("fetch(`http://${{{nodes}[depth % 2]}}${{path}}`)"))).await;
    answer_for_every_host(&cluster, "own").await;
    assert_stopped(&cluster, &app, "508", 48).await;
}

/// One object passes every request on, after some waiting, with `onward`.
fn relay_through_object(name: &str, call: &str, onward: &str) -> Script {
    let class = format!(
        "import {{ DurableObject }} from 'cloudflare:workers';
        export class Hub extends DurableObject {{
          fetch(request) {{ return this.pass(new URL(request.url).pathname); }}
          async pass(path) {{ const {{ env }} = this; await scheduler.wait(1); return {onward}; }}
        }}"
    );
    relay_beside(name, &format!("env.HUB.getByName('hub').{call}"), &class).object("HUB", "Hub")
}

#[tokio::test]
async fn a_loop_through_an_object_and_a_binding_ends() {
    let cluster = Cluster::start(2).await;
    for (name, call) in [("method", "pass(path)"), ("request", "fetch(`http://hub${path}`)")] {
        let script = relay_through_object(name, call, "env.BACK.fetch(`http://back${path}`)");
        let app = cluster
            .deploy(script.binding(json!({ "type": "service", "name": "BACK", "service": name })))
            .await;
        assert_stopped(&cluster, &app, "Subrequest depth limit exceeded", 64).await;
    }
}

#[tokio::test]
async fn a_loop_through_an_object_and_a_fresh_request_ends() {
    let cluster = Dev::nodes(2).arg("--allow-outbound=127.0.0.1/32").start().await;
    let onward = format!("fetch(`http://{}${{path}}`)", cluster.addresses()[0]);
    let app = cluster.deploy(relay_through_object("own", "pass(path)", &onward)).await;
    answer_for_every_host(&cluster, "own").await;
    assert_stopped(&cluster, &app, "508", 48).await;
}

#[tokio::test]
async fn a_call_that_has_a_depth_finds_its_object_as_any_other_does() {
    let cluster = Cluster::start(1).await;
    let script = Script::new("own", include_str!("loops.js")).object("PROBES", "Probe");
    let app =
        cluster.deploy(script.binding(json!({ "type": "service", "name": "SELF", "service": "own" }))).await;
    let (mut plain, mut deep) = (app.get("/0").await.ok().json(), app.get("/20").await.ok().json());
    assert_eq!((plain["hasDepth"].take(), deep["hasDepth"].take()), (json!(false), json!(true)));
    assert_eq!(plain, deep);
}
