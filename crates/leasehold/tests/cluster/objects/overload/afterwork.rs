//! A crowd whose work follows its answers waits at the front door, and nobody else does.

use futures::Stream;
use leasehold_testbed::{api_result, client, expected_failure};

use super::*;

/// It answers at once, and leaves the same request for `carts` to `waitUntil`. `/each/N/PATH` awaits N of those in turn.
fn front() -> Script {
    let code = "export default { async fetch(request, env, ctx) {
        const [, count, path] = new URL(request.url).pathname.match(/^(?:.each.(\\d+))?(.*)/);
        const pass = async (path) => (await env.CARTS.fetch(`http://carts${path}`)).json();
        if (!count) return ctx.waitUntil(pass(path)), Response.json('noted');
        for (let i = 0; i < count; i++) await pass(path);
        return Response.json(await pass('/owed'));
    } }";
    Script::new("front", code).binding(json!({"type": "service", "name": "CARTS", "service": "carts"}))
}

/// The calls that the first 20 objects have served.
async fn made(app: &App) -> u64 {
    let counts = app.get_when_served("/count/0/20").await.json();
    counts.as_array().unwrap().iter().flat_map(Value::as_u64).sum()
}

/// A crowd that is held back would take as long as all its work, so none comes after 20 s.
fn arrivals(requests: usize) -> impl Stream<Item = usize> {
    stream::iter(0..requests).take_until(sleep(Duration::from_secs(20)))
}

async fn crowd(app: &App, requests: usize, path: &str) -> Vec<u16> {
    let replies = arrivals(requests).map(|_| app.get(path)).buffer_unordered(8);
    replies.map(|reply| reply.status.as_u16()).collect().await
}

/// Each request that got 200 has left `calls`.
async fn assert_work_is_done(app: &App, statuses: &[u16], calls: u64) {
    assert!(statuses.iter().all(|status| [200, 503].contains(status)), "{statuses:?}");
    let promised = calls * statuses.iter().filter(|status| **status == 200).count() as u64;
    let read = async |path| app.get_when_served(path).await.json();
    // This takes CPU time, so it has no limit on the clock.
    while read("/owed").await != 0 {
        let lost = read("/lost").await;
        assert!(lost == 0, "{lost} calls behind a 200 have failed");
        sleep(Duration::from_millis(200)).await;
    }
    eventually("every call is made", async || (made(app).await == promised).then_some(())).await;
}

async fn assert_work_was_bounded_and_done(app: &App, statuses: &[u16], calls: u64) {
    assert_work_is_done(app, statuses, calls).await;
    let most_owed = app.get_when_served("/mostOwed").await.json().as_u64().unwrap();
    eprintln!("{most_owed} calls were owed at once");
    assert!(most_owed < 1500, "{most_owed} calls were owed at once");
}

/// Each request leaves 20 calls to `waitUntil`, and is answered far sooner than they can be made.
#[tokio::test]
async fn a_crowd_whose_work_follows_its_answers_is_kept_at_the_door() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    assert_eq!(made(&app).await, 0);
    let statuses = crowd(&app, 250, "/computeLater/0/20/20000").await;
    assert_work_was_bounded_and_done(&app, &statuses, 20).await;
}

#[tokio::test]
async fn a_crowd_that_brings_more_calls_than_may_wait_for_an_object_loses_none() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    assert_eq!(made(&app).await, 0);
    let statuses = crowd(&app, 1000, "/pileLater/0/20/10000").await;
    assert_work_is_done(&app, &statuses, 20).await;
}

/// The calls that go in before their pace is known take their object far over 15 s.
#[tokio::test]
async fn every_call_behind_a_crowds_answers_is_made() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    assert_eq!(made(&app).await, 0);
    let statuses = crowd(&app, 24, "/pileLater/0/20/1000000").await;
    expected_failure("calls behind a 200 have failed", assert_work_is_done(&app, &statuses, 20)).await;
}

#[tokio::test]
async fn a_crowd_whose_work_is_left_to_a_service_is_kept_at_the_front_door() {
    let cluster = Dev::nodes(1).start().await;
    let (app, front) = (cluster.deploy(carts("carts")).await, cluster.deploy(front()).await);
    assert_eq!(made(&app).await, 0);
    let order = async |_| {
        sleep(Duration::from_millis(10)).await;
        front.get("/computeLater/0/8/40000").await.status.as_u16()
    };
    let statuses: Vec<u16> = arrivals(400).then(order).collect().await;
    assert_work_was_bounded_and_done(&app, &statuses, 8).await;
}

#[tokio::test]
async fn a_service_that_is_behind_holds_back_no_function_that_calls_it() {
    let cluster = Dev::nodes(1).start().await;
    let (app, front) = (cluster.deploy(carts("carts")).await, cluster.deploy(front()).await);
    assert_eq!(made(&app).await, 0);
    // Its object serves under 100 of these in 5 s.
    let owed = call(&front, "/each/300/pileLater/0/1/1000000").await.as_u64().unwrap();
    assert!(owed > 150, "its calls waited until {owed} were owed");
}

#[tokio::test]
async fn one_request_that_leaves_thousands_of_calls_keeps_nobody_out() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    call(&app, "/pileLater/0/2500/50000").await;
    let owed = async || call(&app, "/owed").await.as_u64().unwrap();
    eventually("the object is at work", async || (owed().await < 2450).then_some(())).await;
    for _ in 0..20 {
        assert!(owed().await > 1000, "a request waited for the pile to shrink");
    }
}

/// Were only 32 of them at work at a time, these clients would wait for over 4 s.
#[tokio::test]
async fn requests_whose_work_makes_no_calls_are_not_kept_out_by_anothers_pile() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    call(&app, "/pileLater/0/600/500000").await;
    let owed = async || call(&app, "/owed").await.as_u64().unwrap();
    eventually("the object is at work", async || (owed().await < 590).then_some(())).await;
    stream::iter(0..1000).map(|_| call(&app, "/page")).buffer_unordered(200).count().await;
}

/// Its puts begin to fail after 30 s.
#[tokio::test(flavor = "multi_thread")]
async fn a_function_that_writes_after_its_answers_serves_through_an_outage_of_the_store() {
    let fleet = Fleet::steady(1, vec![Launch::default()]).await;
    let create = fleet.account().await.request(&client(), Method::POST, "/storage/kv/namespaces");
    let namespace = api_result(create.json(&json!({"title": "views"}))).await.unwrap();
    let code = "export default { fetch(request, env, ctx) {
        ctx.waitUntil(env.KV.put(crypto.randomUUID(), '').catch(() => {}));
        return Response.json('noted');
    } }";
    let kv = json!({"type": "kv_namespace", "name": "KV", "namespace_id": namespace["id"]});
    let app = fleet.deploy(Script::new("views", code).binding(kv)).await;
    call(&app, "/").await;
    fleet.minio.process().kill();
    for _ in 0..750 {
        call(&app, "/").await;
        sleep(Duration::from_millis(50)).await;
    }
}

/// Each request's work holds 1 MB while it waits.
#[tokio::test]
async fn a_crowd_whose_work_only_waits_is_kept_at_the_door() {
    let code = "let waiting = 0;
    async function wait(bytes) {
        waiting++;
        await scheduler.wait(25000);
        return bytes.length;
    }
    export default { fetch(request, env, ctx) {
        ctx.waitUntil(wait(new Uint8Array(1 << 20).fill(1)));
        return Response.json(waiting);
    } }";
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(Script::new("waits", code)).await;
    let crowd = async {
        let mut most = 0;
        for _ in 0..5000 {
            let reply = app.get("/").await;
            if reply.status == 503 {
                return;
            }
            let waiting = if reply.status == 200 { reply.json().as_u64().unwrap() } else { 0 };
            assert!(waiting > most, "the work of {most} requests was lost with its process");
            most = waiting;
        }
    };
    expected_failure("was lost with its process", crowd).await;
}
