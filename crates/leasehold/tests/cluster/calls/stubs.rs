//! Calls that share a stub, a connection or a node, and must not harm each other.

use leasehold_testbed::{Dev, Process, expected_failure};

use super::*;

async fn desks() -> (Cluster, App) {
    let cluster = Dev::nodes(1).start().await;
    let inner = json!({ "type": "service", "name": "INNER", "service": "desks", "entrypoint": "Inner" });
    let script = Script::new("desks", include_str!("stubs.js")).object("DESKS", "Desk").binding(inner);
    let app = cluster.deploy(script).await;
    (cluster, app)
}

async fn until_waiting(app: &App, count: usize) {
    eventually("they wait", async || (app.get("/waiting").await.ok().json() == count).then_some(())).await;
}

/// The process of the objects that have been called so far.
fn host(cluster: &Cluster) -> Process {
    let is_ring = |file: &std::path::PathBuf| file.to_string_lossy().contains("memfd:capture");
    let mut runtimes = cluster.node(0).process.runtimes().into_iter();
    runtimes.find(|it| it.open_files().iter().any(is_ring)).expect("a process that hosts objects")
}

#[tokio::test]
async fn a_method_that_is_kept_keeps_its_order_and_goes_on_working() {
    let (_cluster, app) = desks().await;
    let early = ["opened", "through the gateway", "/fetched", "kept"];
    assert_eq!(app.get("/keptMethod").await.ok().json(), json!([early, "kept again"]));
}

#[tokio::test]
async fn an_error_that_is_too_large_fails_only_its_own_call() {
    let (_cluster, app) = desks().await;
    assert_eq!(app.get("/largeError/5000000").await.ok().json(), json!(["x".repeat(100), "released"]));
    let refusal = "The call threw an error that is too large to pass on.";
    assert_eq!(app.get("/largeError/20000000").await.ok().json(), json!([refusal, "released"]));
}

/// workerd refuses to send it, and drops its connection to the node instead.
#[tokio::test]
async fn an_error_that_no_process_can_send_fails_only_its_own_call() {
    let (_cluster, app) = desks().await;
    let other = app.get("/largeError/23000000").await.ok().json()[1].clone();
    expected_failure("Network connection lost", async { assert_eq!(other, "released") }).await;
}

/// workerd closes the connection for such an error, as if its process had been lost.
#[tokio::test]
async fn a_retryable_exception_gives_500_and_is_logged_with_its_ray() {
    let code = "import { DurableObject } from 'cloudflare:workers';
        const fail = (text) => { throw Object.assign(new Error(text), { retryable: true }) };
        export class Seats extends DurableObject { count() { fail('from afar') } }
        export default { fetch: ({ url }, env) => url.endsWith('near') ? fail('from near') : env.SEATS.getByName('a').count() }";
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("shop", code).object("SEATS", "Seats")).await;
    for place in ["near", "afar"] {
        let reply = app.get(&format!("/{place}")).await;
        assert_eq!(reply.status, 500, "{}", reply.text());
        let ray = format!(" ray=\"{}\"", reply.header("cf-ray").unwrap());
        let find = async || cluster.logs().lines().find(|line| line.contains(&ray)).map(str::to_owned);
        let line = eventually("its ray is logged", find).await;
        assert!(line.contains(&format!("from {place}")), "{line}");
    }
}

#[tokio::test]
async fn only_the_error_of_a_reset_is_marked_as_one_on_a_passed_stub() {
    let (_cluster, app) = desks().await;
    let expected = Vec::from_iter((0..200).map(|index| json!(["the same words", index % 2 == 1])));
    for mimics in ["passed", "direct"] {
        assert_eq!(app.get(&format!("/resets/{mimics}")).await.ok().json(), json!(expected), "{mimics}");
    }
}

#[tokio::test]
async fn requests_that_overlap_keep_to_one_connection_each() {
    let (cluster, app) = desks().await;
    until_waiting(&app, 0).await;
    let node = cluster.node(0).process;
    let before = node.descriptors();
    let measure = async {
        until_waiting(&app, 10).await;
        let during = node.descriptors();
        app.get("/release").await.ok();
        during
    };
    let (replies, during) = tokio::join!(join_all((0..10).map(|_| app.get("/overlap"))), measure);
    replies.into_iter().for_each(|reply| drop(reply.ok()));
    assert!(during < before + 150, "from {before} descriptors to {during}");
}

#[tokio::test]
async fn calls_to_a_process_that_reads_nothing_are_refused_before_they_fill_the_node() {
    let (cluster, app) = desks().await;
    until_waiting(&app, 0).await;
    let host = host(&cluster);
    let refusal = app.get("/flood").await.ok().json();
    assert_eq!(
        refusal,
        json!({ "overloaded": true, "message": "Too many calls or too much data are queued." })
    );
    app.get_when_served("/waiting").await;
    assert!(host.is_running(), "the process did not survive the calls that had waited for it");
}

/// workerd makes this error itself when the stream's sender is gone, and has no way to be told why.
#[tokio::test]
async fn an_rpc_stream_whose_object_is_lost_fails_as_retryable() {
    let (cluster, app) = desks().await;
    let cut = async {
        until_waiting(&app, 1).await;
        host(&cluster).kill();
    };
    let retryable = tokio::join!(app.get("/cutStream"), cut).0.ok().json();
    assert_ne!(retryable, "ended");
    expected_failure("is not retryable", async { assert_eq!(retryable, true, "it is not retryable") }).await;
}

/// workerd holds the `fetch` until the block ends, so the node must not hold the RPC for the `fetch`.
#[tokio::test]
async fn a_fetch_survives_a_call_on_its_stub_that_blocks_their_sender() {
    let (_cluster, app) = desks().await;
    assert_eq!(app.get("/fetchAndBlock").await.ok().json(), "answered");
}

/// The RPC was made before the block, which must free it from waiting for the `fetch`.
#[tokio::test]
async fn a_fetch_survives_a_later_call_and_a_long_block() {
    let (_cluster, app) = desks().await;
    assert_eq!(app.get("/fetchCallAndBlock").await.ok().json(), "answered");
}

/// Stock workerd lets the RPC pass too, however short the block.
#[tokio::test]
async fn a_long_block_keeps_the_order_of_a_stubs_earlier_calls() {
    let (_cluster, app) = desks().await;
    let order = app.get("/fetchCallAndWait").await.ok().json();
    expected_failure("RPC passed", async {
        assert_eq!(order, json!(["/fetched", "called", ""]), "the RPC passed")
    })
    .await;
}

#[tokio::test]
async fn only_a_call_in_a_block_passes_the_fetches_that_the_block_holds_up() {
    let (_cluster, app) = desks().await;
    let orders = [
        ("fetch", json!(["/block", "/first", "/second", "/last"])),
        ("rpc", json!(["rpc", "/block", "/first", "/second", "/last"])),
        ("transaction", json!(["/block", "/first", "/second", "/last"])),
        ("idle", json!(["/first", "/second", "/last"])),
    ];
    for (case, order) in orders {
        assert_eq!(app.get(&format!("/blockAmidCalls/{case}")).await.ok().json(), order, "{case}");
    }
}

/// Sends fetches until ten in a row have arrived.
async fn until_all_arrive(app: &App, case: &str, kind: &str) {
    let (mut sent, mut in_a_row) = (0, 0);
    let arrive = async || {
        sent += 1;
        app.post(&format!("/{case}/{kind}?{sent}"), "text").await.ok();
        let has_arrived = app.get(&format!("/hasArrived/{kind}?{sent}")).await.ok().json() == true;
        in_a_row = if has_arrived { in_a_row + 1 } else { 0 };
        (in_a_row == 10).then_some(())
    };
    eventually(&format!("all arrive, of the kind {kind}"), arrive).await;
}

/// Its request is kept for a limited time, so a slow machine may lose one.
#[tokio::test]
async fn a_fetch_that_nobody_awaits_reaches_its_object() {
    let (_cluster, app) = desks().await;
    for body in ["none", "text", "bytes", "stream"] {
        until_all_arrive(&app, "unawaited", body).await;
    }
    app.get("/fanOut").await.ok();
}

/// Stock workerd delivers all of these fetches. Those to a desk whose name ends in `kept` are given to `waitUntil`.
async fn check_unawaited(app: &App, sender: &App, case: &str, desk: &str) {
    let send_all = async |desk: &str| {
        let send = async |number| drop(sender.get(&format!("/{case}/{desk}?{number}")).await.ok());
        join_all((0..10).map(send)).await;
    };
    let count_arrived = async |desk: &str| {
        let ask = async |number| app.get(&format!("/hasArrived/{desk}?{number}")).await.ok().json();
        join_all((0..10).map(ask)).await.into_iter().filter(|it| *it == true).count()
    };
    let kept = format!("{desk}-kept");
    send_all(desk).await;
    send_all(&kept).await;
    eventually("those under waitUntil arrive", async || (count_arrived(&kept).await == 10).then_some(()))
        .await;
    assert_eq!(count_arrived(desk).await, 10, "some were dropped");
}

#[tokio::test]
async fn an_unawaited_fetch_reaches_an_object_that_is_slow_to_open() {
    let (_cluster, app) = desks().await;
    check_unawaited(&app, &app, "post", "slow").await;
}

#[tokio::test]
async fn an_unawaited_fetch_reaches_an_object_through_a_passed_stub() {
    let (_cluster, app) = desks().await;
    for desk in ["passed", "slow-passed"] {
        check_unawaited(&app, &app, "postOnPassedStub", desk).await;
    }
}

#[tokio::test]
async fn an_unawaited_fetch_reaches_an_object_from_a_script() {
    let (cluster, app) = desks().await;
    let code = "addEventListener('fetch', (event) => {
            const [desk, number] = event.request.url.split('/').pop().split('?');
            const sent = desk && DESKS.getByName(desk).fetch(`http://desk/unawaited/${number}`, { method: 'POST', body: 'text' });
            if (desk.endsWith('kept')) event.waitUntil(sent);
            event.respondWith(new Response());
        });";
    let desks = json!({"type": "durable_object_namespace", "name": "DESKS", "class_name": "Desk", "script_name": "desks"});
    let sender = cluster.deploy(scripts::classic("sender", code).binding(desks)).await;
    sender.get_when_served("/").await;
    for desk in ["scripted", "slow-scripted"] {
        check_unawaited(&app, &sender, "post", desk).await;
    }
}

async fn outlasts_another_client(app: &App) {
    until_waiting(app, 0).await;
    app.get("/post/slowest?1").await.ok();
    tokio::select! {
        early = app.get("/awaitedPost/slowest?2") => panic!("it was answered: {}", early.text()),
        () = until_waiting(app, 1) => {}
    }
    assert_eq!(app.get("/hasArrived/slowest?2").await.ok().json(), false, "a call outlived its client");
    assert_eq!(app.get("/hasArrived/slowest?1").await.ok().json(), true, "it was dropped");
}

#[tokio::test]
async fn an_unawaited_fetch_outlasts_another_client_that_leaves() {
    let (_cluster, app) = desks().await;
    outlasts_another_client(&app).await;
}

async fn exporting(cluster: &Cluster, name: &str, default: &str) -> App {
    let code =
        include_str!("stubs.js").replace("export default", "const handlers =") + "export default " + default;
    cluster.deploy(Script::new(name, &code).object("DESKS", "Desk")).await
}

#[tokio::test]
async fn an_unawaited_fetch_of_a_class_outlasts_another_client_that_leaves() {
    let (cluster, _) = desks().await;
    let method = "class Main extends WorkerEntrypoint {
        #isUntouched() { return this.constructor === Main && !Object.hasOwn(this, 'fetch') }
        fetch(it) { return this.#isUntouched() && handlers.fetch(it, this.env, this.ctx) }
    }";
    let field = "class extends WorkerEntrypoint { fetch = (it) => handlers.fetch(it, this.env, this.ctx) }";
    for (name, class) in [("method", method), ("field", field)] {
        outlasts_another_client(&exporting(&cluster, name, class).await).await;
    }
}

/// The glue doesn't see such a handler answer, so it lets go of both fetches.
#[tokio::test]
async fn an_unawaited_fetch_behind_a_proxy_outlasts_another_client_that_leaves() {
    let (cluster, _) = desks().await;
    let app = exporting(&cluster, "proxy", "new Proxy(handlers, {})").await;
    expected_failure("was dropped", outlasts_another_client(&app)).await;
}

/// As in stock workerd, that is a race with the handler's answer, which a small body should seldom lose.
#[tokio::test]
async fn a_small_request_can_be_passed_on_under_wait_until() {
    let (_cluster, app) = desks().await;
    for form in ["itself", "anew"] {
        until_all_arrive(&app, "passOn", form).await;
    }
}
