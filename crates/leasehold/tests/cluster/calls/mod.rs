//! The call path where stock workerd can't be the oracle: moves, failures, scale and tenants.

mod broadcasts;
mod crowding;
mod ends;
mod errors;
mod guests;
mod kept;
mod lobbies;
mod lost_folder;
mod missed;
mod odd_guests;
mod retries;
pub mod scripts;
mod shops;
mod sockets;
mod stubs;
mod uploads;
mod workerd;

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use leasehold_testbed::{App, Cluster, Scratch, Script, api_result, client, eventually, reqwest::Method};
use serde_json::json;
use tokio::time::sleep;

pub fn rooms(name: &str) -> Script {
    Script::new(name, include_str!("app.js")).object("ROOMS", "Room")
}

async fn start(nodes: usize) -> (Cluster, App) {
    let cluster = Cluster::start(nodes).await;
    let app = cluster.deploy(rooms("rooms")).await;
    (cluster, app)
}

#[tokio::test]
async fn calls_on_one_stub_keep_their_order_while_their_object_moves() {
    let (cluster, app) = start(3).await;
    let moved = Cell::new(false);
    let callers = join_all((0..16).map(async |room| {
        let (mut last, burst) = (0, if room < 12 { "burst" } else { "mixedBurst" });
        while !moved.get() {
            assert_eq!(app.get(&format!("/{room}/{burst}/{last}")).await.ok().json(), last + 40);
            last += 40;
        }
    }));
    let moves = async {
        for node in [1, 2] {
            sleep(Duration::from_secs(1)).await;
            cluster.node(node).terminate().await;
        }
        moved.set(true);
    };
    tokio::join!(callers, moves);
}

#[tokio::test]
async fn stubs_that_were_passed_on_work_after_their_sender_has_gone() {
    let (cluster, app) = start(1).await;
    app.get("/a/callNothing").await.ok();
    let senders = cluster.node(0).process.runtimes();
    app.get("/a/give").await.ok();
    assert!(!senders.is_empty());
    for sender in senders {
        sender.kill();
        sender.ended().await;
    }
    let serves = async || app.get("/a/callNothing").await.status.is_success().then_some(());
    eventually("another process takes requests", serves).await;
    assert_eq!(app.get("/a/useKept").await.ok().json(), json!(["a's friend", "a"]));
}

/// The pause is long enough for the node to give up on calls from before it.
#[tokio::test]
async fn a_stub_that_is_shared_within_its_process_works_for_both_holders_after_a_pause() {
    let (_cluster, app) = start(1).await;
    assert_eq!(app.get("/a/share/15500").await.ok().json(), json!(vec!["a"; 8]));
}

/// workerd replaces the isolate, and the node still knows which of the old one's calls it gave up on.
#[tokio::test]
async fn new_stubs_work_after_their_function_has_exhausted_its_heap() {
    let (_cluster, app) = start(1).await;
    app.get("/a/share/15500").await.ok();
    assert!(app.get("/a/exhaustHeap").await.status.is_server_error());
    assert_eq!(app.get("/a/share/0").await.ok().json(), json!(vec!["a"; 8]));
}

#[tokio::test]
async fn calls_that_could_not_be_sent_to_a_paused_owner_are_held_for_its_heir() {
    let (cluster, app) = start(3).await;
    // This opens no connection between nodes.
    app.get("/a/callNothing").await.ok();
    cluster.node(2).process.family().into_iter().for_each(|process| process.pause());
    let about = async |room| app.get(&format!("/{room}/about")).await.ok();
    join_all((0..40).map(about)).await;
}

#[tokio::test]
async fn stubs_that_an_object_makes_and_drops_leave_no_connections() {
    let (cluster, app) = start(1).await;
    let descriptors = || cluster.node(0).process.family().iter().map(|it| it.descriptors()).sum::<usize>();
    let visit = |method, count| {
        let app = &app;
        join_all(
            (0..4).map(move |room| async move { app.get(&format!("/{room}/{method}/{count}")).await.ok() }),
        )
    };
    visit("visit", 10).await;
    let before = descriptors();
    visit("visit", 1500).await;
    visit("visitWithTimeouts", 400).await;
    assert!(descriptors() < before + 30, "from {before} descriptors to {}", descriptors());
}

#[tokio::test]
async fn plain_fetches_take_the_lasting_connection() {
    let node = leasehold_testbed::Launch::default();
    let fleet = leasehold_testbed::Fleet::start_with(1, vec![node]).await;
    let app = fleet.deploy(rooms("rooms")).await;
    app.get_when_served("/a/visit/1").await;
    let packed = async || fleet.metric(&fleet.nodes[0], "leasehold_packed_fetches_total").await;
    let before = packed().await;
    app.get("/a/visit/50").await.ok();
    assert_eq!((packed().await - before) as u64, 50);
}

#[tokio::test]
async fn a_response_can_be_piped_into_another_request() {
    let (_cluster, app) = start(1).await;
    for _ in 0..2 {
        assert_eq!(app.get("/a/pipe").await.ok().json(), "piped");
    }
}

#[tokio::test]
async fn an_object_in_a_jurisdiction_knows_it_and_is_not_its_namesake() {
    let (_cluster, app) = start(2).await;
    let european = app.via(0).get("/a/inEurope").await.ok().json();
    assert_eq!((&european["name"], &european["jurisdiction"]), (&json!("a"), &json!("eu")));
    assert_eq!(app.via(1).get("/a/inEurope").await.ok().json(), european);
    assert_ne!(app.get("/a/about").await.ok().json()["life"], european["life"]);
}

fn prying() -> Script {
    Script::new("prying", include_str!("prying.js")).object("ROOMS", "Room")
}

#[tokio::test]
async fn patched_built_ins_never_see_the_debug_port_or_the_native_get() {
    let cluster = Cluster::start(1).await;
    let nothing = json!({ "looked": true, "found": 0 });
    assert_eq!(
        cluster.deploy(prying()).await.get("/").await.ok().json(),
        json!([nothing, nothing, ["Room", "default"]])
    );
}

#[tokio::test]
async fn a_forged_address_reaches_nothing_that_the_function_is_not_bound_to() {
    let (cluster, _) = start(1).await;
    let listing = cluster.account.request(&client(), Method::GET, "/workers/durable_objects/namespaces");
    let rooms = api_result(listing).await.unwrap()[0]["id"].as_str().unwrap().to_owned();
    let app = cluster.deploy(prying()).await;
    for (address, refusal) in [
        (format!("object {rooms} {}", "0".repeat(64)), "is not bound to this Worker"),
        (format!("object {} {}", "0".repeat(32), "0".repeat(64)), "is not bound to this Worker"),
        ("service rooms".into(), "no such service binding"),
        ("service ROOMS".into(), "no such service binding"),
        (format!("passed {}", "A".repeat(80)), "no valid address"),
        ("function".into(), "no valid address"),
    ] {
        let answer = app.post("/", address).await.ok().text();
        assert!(answer.contains(refusal), "{answer}");
    }
}

fn front(service: &str) -> Script {
    let code = "export default { fetch: (request, env) =>
        env.BACK.fetch(request).catch(({ message }) => new Response(message, { status: 500 })) }";
    Script::new("front", code).binding(json!({ "type": "service", "name": "BACK", "service": service }))
}

#[tokio::test]
async fn a_service_binding_follows_its_targets_deploys() {
    let cluster = Cluster::start(2).await;
    let back =
        |text| Script::new("back", &format!("export default {{ fetch: () => new Response('{text}') }}"));
    cluster.deploy(back("first")).await;
    let app = cluster.deploy(front("back")).await.via(1);
    assert_eq!(app.get("/").await.ok().text(), "first");
    cluster.deploy(back("second")).await;
    assert_eq!(app.get("/").await.ok().text(), "second");

    let delete = cluster.account.request(&client(), Method::DELETE, "/workers/scripts/back?force=true");
    api_result(delete).await.unwrap();
    assert_eq!(app.get("/").await.text(), "The Worker \"back\" is not deployed.");
}

#[tokio::test]
async fn a_service_binding_reaches_its_targets_assets_and_then_its_code() {
    let cluster = Cluster::start(1).await;
    let config = json!({
        "name": "site", "main": "index.js", "compatibility_date": "2026-04-01", "assets": { "directory": "public" },
    });
    let code =
        "export default { fetch: async (request) => new Response(`${request.url} ${await request.text()}`) }";
    let files = [("wrangler.json", &*config.to_string()), ("index.js", code), ("public/a.txt", "a file")];
    cluster.deploy_project(Scratch::with_files(&files).path()).await;
    let app = cluster.deploy(front("site")).await;
    assert_eq!(app.get("/a.txt").await.ok().text(), "a file");
    assert_eq!(app.post("/b", "sent").await.ok().text(), "http://front.dev.localhost/b sent");
}

#[tokio::test]
async fn a_function_with_assets_gets_its_props_and_throws_to_its_caller() {
    let cluster = Cluster::start(1).await;
    let assets = json!({ "directory": "public", "not_found_handling": "single-page-application" });
    let config =
        json!({ "name": "site", "main": "index.js", "compatibility_date": "2026-04-01", "assets": assets });
    let code = "export default { fetch({ url, cf }, env, { props }) {
        if (url.endsWith('/throw')) throw new Error('on purpose');
        return Response.json([props, cf.httpProtocol]);
    } }";
    let files =
        [("wrangler.json", &*config.to_string()), ("index.js", code), ("public/index.html", "a page")];
    cluster.deploy_project(Scratch::with_files(&files).path()).await;
    let code = "export default { fetch: (request, env) =>
        env.BACK.fetch(request).catch(({ message }) => new Response(message)) }";
    let binding =
        json!({ "type": "service", "name": "BACK", "service": "site", "props": { "who": "front" } });
    let app = cluster.deploy(Script::new("front", code).binding(binding)).await;

    let expected = json!([{ "who": "front" }, "HTTP/1.1"]);
    assert_eq!(app.get("/api?a=b").await.ok().json(), expected);
    assert_eq!(app.post("/api", "sent").await.ok().json(), expected);
    assert_eq!(app.get("/throw").await.ok().text(), "on purpose");
    assert_eq!(app.get("/").await.ok().text(), "a page");
    let navigation = app.request(Method::GET, "/api").header("Sec-Fetch-Mode", "navigate");
    assert_eq!(leasehold_testbed::Reply::to(navigation).await.ok().text(), "a page");
}

#[tokio::test]
async fn a_function_that_calls_itself_without_end_is_stopped() {
    let (cluster, rooms) = start(1).await;
    let code = "export default {
        deeper: (depth, env) => env.SELF.deeper(depth + 1).catch((error) => [depth, error.overloaded, error.message]),
        hold: () => scheduler.wait(20_000),
        async fetch(request, env) {
            if (!request.url.endsWith('wide')) return Response.json(await env.SELF.deeper(1));
            const calls = Array.from({ length: 2049 }, () => env.SELF.hold(0));
            return Response.json(await Promise.all(calls).catch((error) => [error.overloaded, error.message]));
        },
    }";
    let own = json!({ "type": "service", "name": "SELF", "service": "loop" });
    cluster.deploy(Script::new("loop", code)).await;
    let app = cluster.deploy(Script::new("loop", code).binding(own)).await;
    // The first 16 calls are not counted.
    for depth in [48 - 1, 32 - 1] {
        let message = "Subrequest depth limit exceeded. Workers are calling each other in a loop.";
        assert_eq!(app.get("/").await.ok().json(), json!([depth, null, message]));
    }
    assert_eq!(
        app.get("/wide").await.ok().json(),
        json!([true, "Too many calls or too much data are queued."])
    );

    // A response's body is piped through every level, and the process may run out of memory first.
    cluster.deploy(Script::new("front", "export default { fetch: () => new Response() }")).await;
    assert!(cluster.deploy(front("front")).await.get("/").await.status.is_server_error());
    rooms.get("/a/about").await.ok();
}
