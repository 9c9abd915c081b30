//! Nodes' traces of requests, and the metrics of tenants' latency and queues' backlog.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{Router, routing::post};
use leasehold_testbed::{
    App, Fleet, Launch, Member, Reply, Script, Treatment, api_result, client, eventually, reqwest::Method,
    succeeds,
};
use leasehold_timing::{Outcome, Phase, Round, Trace};
use serde_json::{Value, json};
use tokio::net::TcpListener;

const WAIT_MS: u32 = 200;

/// It knows nothing of timers. Its handler, its cart and its seats each wait as long as they are asked to.
const SHOP: &str = "
import { DurableObject } from 'cloudflare:workers';
const wait = (url, name) => scheduler.wait(Number(new URL(url).searchParams.get(name)));
export class Seats extends DurableObject {
  async hold(url) { await wait(url, 'seats'); await this.ctx.storage.put('at', Math.random()); }
}
export class Cart extends DurableObject {
  async fetch(request) {
    await this.env.SEATS.getByName('hall').hold(request.url);
    return Response.json([...request.headers.keys()]);
  }
}
export default { async fetch(request, env) {
  await wait(request.url, 'handler');
  const seen = await env.CARTS.getByName('mine').fetch(request.url);
  return Response.json([...request.headers.keys(), ...await seen.json()]);
} };";

struct Shop {
    fleet: Fleet,
    owner: usize,
    /// It enters at the other node.
    app: App,
}

impl Shop {
    async fn open(launch: Launch) -> Self {
        let fleet = Fleet::steady(1, vec![launch.clone(), launch]).await;
        let app =
            fleet.deploy(Script::new("shop", SHOP).object("CARTS", "Cart").object("SEATS", "Seats")).await;
        let owner = usize::from(fleet.shards_of(&fleet.nodes[0]).await == Some(0));
        assert_eq!(fleet.shards_of(&fleet.nodes[1 - owner]).await, Some(0));
        let app = app.via(1 - owner);
        app.get("/").await.ok();
        Self { fleet, owner, app }
    }

    fn entry(&self) -> &Member {
        &self.fleet.nodes[1 - self.owner]
    }

    /// The only write so far, since it is then sure to be picked.
    async fn traced_write(&self) -> Trace {
        self.traced(|trace| trace.is_write).await
    }

    async fn traced(&self, is_wanted: fn(&Trace) -> bool) -> Trace {
        let url = format!("http://{}/client/v4/operator/traces", self.entry().admin);
        eventually("the request is traced", async || {
            let rounds =
                api_result(client().get(&url).bearer_auth(self.fleet.operator().api_token)).await.unwrap();
            let rounds: Vec<Round> = serde_json::from_value(rounds).unwrap();
            rounds.into_iter().flat_map(|round| round.traces).find(is_wanted)
        })
        .await
    }

    /// Sends a write, and gives it up once `has_waited` ends.
    async fn abandon(&self, path: &str, has_waited: impl Future<Output = ()>) -> Trace {
        tokio::select! {
            reply = self.app.post(path, "") => panic!("it was answered with {}", reply.text()),
            () = has_waited => {}
        }
        self.traced_write().await
    }
}

fn ms_in(trace: &Trace, node: usize, phases: &[Phase]) -> u32 {
    let parts =
        trace.parts.iter().filter(|part| *part.node == format!("node{node}") && phases.contains(&part.phase));
    parts.map(|part| part.micros).sum::<u32>() / 1000
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_of_unchanged_code_is_traced_through_its_nodes_and_only_the_operator_sees_that() {
    let exports = Arc::<Mutex<Vec<Value>>>::default();
    let kept = exports.clone();
    let take = async move |body: String| kept.lock().unwrap().push(body.parse().unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/traces", post(take))).into_future());
    let launch = Launch::default().env("LEASEHOLD_OTLP_ENDPOINT", url).env("LEASEHOLD_OTLP_TIMINGS", true);
    let shop = Shop::open(launch).await;
    let (fleet, owner, entry) = (&shop.fleet, shop.owner, 1 - shop.owner);

    fleet.store.treat(|_| Treatment::Delay(Duration::from_millis(WAIT_MS.into())));
    let began = std::time::Instant::now();
    let reply = shop.app.post(&format!("/?handler={WAIT_MS}&seats={WAIT_MS}"), "").await.ok();
    let (took, trace) = (began.elapsed(), shop.traced_write().await);
    eprintln!("{trace:?}");
    assert_eq!((&*trace.tenant, &*trace.function, trace.outcome), ("dev", "shop", Outcome::Ok));
    assert_eq!(reply.header("cf-ray"), Some(&*trace.ray));
    assert!(u128::from(trace.micros()) <= took.as_micros());
    // workerd's timers count from the start of their event, so a wait can seem a little short.
    let gate = [Phase::Batching, Phase::Put, Phase::Gate];
    for (node, phases) in [(entry, &[Phase::Handler][..]), (owner, &[Phase::Object]), (owner, &gate)] {
        assert!(ms_in(&trace, node, phases) >= WAIT_MS / 2, "{phases:?}");
    }
    let objects = trace.parts.iter().filter(|part| part.phase == Phase::Object).count();
    assert!(objects >= 2 && trace.parts.iter().all(|part| part.phase != Phase::Unseen));

    let told = reply.text() + &format!("{:?}", reply.headers);
    assert!(!["node0", "node1", "leasehold", "trace"].iter().any(|word| told.contains(word)), "{told}");
    let created = succeeds(fleet.run(&["tenant", "token", "create", "dev"]).await, "");
    let (api_url, tenant) = (fleet.operator().api_url, crate::tenants::from_variables(&created).api_token);
    for path in ["traces", "phases"] {
        let reply = Reply::to(client().get(format!("{api_url}/operator/{path}")).bearer_auth(&tenant)).await;
        assert!([401, 403].contains(&reply.status.as_u16()), "{}", reply.text());
    }

    let metrics = fleet.metrics(shop.entry()).await;
    let series = [
        r#"leasehold_tenant_request_seconds_count{tenant="dev"} 2"#,
        r#"leasehold_phase_seconds_bucket{phase="object",kind="write",le="0.05"} 0"#,
        r#"leasehold_phase_seconds_count{phase="object",kind="write"} 1"#,
    ];
    series.iter().for_each(|line| assert!(metrics.contains(line), "no {line} in {metrics}"));

    let items = |list: &Value| list.as_array().cloned().unwrap_or_default();
    let spans = eventually("the collector has the whole trace", async || {
        let sources =
            Vec::from_iter(exports.lock().unwrap().iter().flat_map(|export| items(&export["resourceSpans"])));
        assert!(sources.iter().all(|source| !source["resource"].to_string().contains("service.namespace")));
        let spans = sources.iter().flat_map(|source| items(&source["scopeSpans"][0]["spans"]));
        let spans = Vec::from_iter(spans.filter(|span| span["traceId"] == format!("{:0>32}", trace.ray)));
        (spans.len() == 1 + trace.parts.len()).then_some(spans)
    })
    .await;
    let (request, last) = (&spans[0], &spans[spans.len() - 1]);
    assert_eq!(
        (&last["parentSpanId"], &last["endTimeUnixNano"]),
        (&request["spanId"], &request["endTimeUnixNano"])
    );
    let object = spans.iter().find(|span| span["name"] == "object").unwrap();
    assert_eq!(object["attributes"][0]["value"]["stringValue"], format!("node{owner}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_its_client_gave_up_shows_what_it_was_waiting_for() {
    let shop = Shop::open(Launch::default()).await;
    let trace = shop.abandon("/?seats=60000", tokio::time::sleep(Duration::from_secs(2))).await;
    assert_eq!(trace.outcome, Outcome::Abandoned);
    let longest = trace.parts.iter().max_by_key(|part| part.micros).unwrap();
    assert_eq!(
        (longest.phase, &*longest.node),
        (Phase::Object, &*format!("node{}", shop.owner)),
        "{trace:#?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_on_a_node_that_is_paused_is_put_down_to_it() {
    let shop = Shop::open(Launch::default()).await;
    // By then the entry has learnt the owner's name.
    shop.traced(|_| true).await;
    shop.fleet.nodes[shop.owner].pause();
    let trace = shop.abandon("/", tokio::time::sleep(Duration::from_secs(1))).await;
    let longest = trace.parts.iter().max_by_key(|part| part.micros).unwrap();
    assert_eq!(
        (longest.phase, &*longest.node),
        (Phase::Unseen, &*format!("node{}", shop.owner)),
        "{trace:#?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_queues_backlog_is_a_metric_of_whichever_node_owns_it() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 2]).await;
    let account = fleet.account().await;
    account.resource(&client(), "/queues", "queue_name", "receipts").await.unwrap();
    let code = "export default { fetch: async (_, env) => (await env.MAIL.send('hello'), new Response()) }";
    let binding = json!({ "type": "queue", "name": "MAIL", "queue_name": "receipts" });
    let app = fleet.deploy(Script::new("shop", code).binding(binding)).await;
    for _ in 0..3 {
        app.request(Method::POST, "/").send().await.unwrap().error_for_status().unwrap();
    }
    let owner = usize::from(fleet.shards_of(&fleet.nodes[0]).await == Some(0));
    let shows_it = async |node: usize| {
        let line = r#"leasehold_queue_backlog_messages{tenant="dev",queue="receipts"} 3"#;
        let age = fleet.metric(&fleet.nodes[node], "leasehold_queue_oldest_message_seconds").await;
        (fleet.metrics(&fleet.nodes[node]).await.contains(line) && age > 0.0).then_some(())
    };
    eventually("the owner shows the backlog", async || shows_it(owner).await).await;
    assert_eq!(shows_it(1 - owner).await, None);
    fleet.nodes[owner].kill();
    eventually("its heir does", async || shows_it(1 - owner).await).await;
}
