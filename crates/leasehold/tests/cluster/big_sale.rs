//! The ticket shop behind its waiting room, and the load that checks it.

use std::time::Duration;

use futures::StreamExt;
use leasehold_check::history::Breach;
use leasehold_check::workload::{OneEvent, Share};
use leasehold_check::{Load, Options, Pace, Script, Summary, apps};
use leasehold_testbed::reqwest::Method;
use leasehold_testbed::{App, Cluster, Dev, Reply, WebSocket, eventually, tools};
use serde_json::{Value, json};

use crate::tickets::browse;

async fn start() -> Cluster {
    Dev::nodes(2).arg(tools::repository("examples/tickets/big-sale")).start().await
}

fn terms(admit_per_second: u32, seconds: u32) -> Value {
    json!({"blocks": 2, "seats": 720, "rooms": 1, "admitPerSecond": admit_per_second, "updateMs": 200, "seconds": seconds})
}

async fn open(shop: &App, sale: &str, secret: &str, terms: &Value) -> Reply {
    Reply::to(shop.request(Method::POST, &format!("/api/sales/{sale}")).bearer_auth(secret).json(terms)).await
}

async fn frame(socket: &mut WebSocket) -> Value {
    serde_json::from_str(socket.next().await.unwrap().unwrap().to_text().unwrap()).unwrap()
}

#[tokio::test]
async fn only_a_buyer_whose_turn_has_come_can_hold_a_seat() {
    let cluster = start().await;
    let shop = cluster.app("big-sale");
    assert_eq!(shop.get("/api/sales/gala/availability").await.status, 404);
    // It admits one buyer in all.
    let terms = terms(1, 1);
    assert_eq!(open(&shop, "gala", "a guess", &terms).await.status, 401);
    assert_eq!(open(&shop, "gala", apps::SALE_SECRET, &json!({"blocks": 2})).await.status, 400);
    let opened = open(&shop, "gala", apps::SALE_SECRET, &terms).await.ok().json();
    assert_eq!(open(&shop, "gala", apps::SALE_SECRET, &terms).await.ok().json(), opened);
    assert_eq!(open(&shop, "gala", apps::SALE_SECRET, &self::terms(2, 1)).await.status, 422);

    for (buyer, place) in [("ann", 1), ("bob", 2), ("ann", 1)] {
        let mut socket = shop.websocket(&format!("/api/sales/gala/buyers/{buyer}/wait")).await;
        assert_eq!(frame(&mut socket).await["place"], place);
        while frame(&mut socket).await["admitted"] != 1 {}
    }
    assert_eq!(shop.post("/api/sales/gala/buyers/bob/pass", "").await.status, 409);
    let admitted = shop.post("/api/sales/gala/buyers/ann/pass", "").await.ok();
    let pass = admitted.header("set-cookie").unwrap().split(';').next().unwrap();

    let hold = async |cart: &str, cookie: &str, seat: u32| {
        let request =
            shop.request(Method::POST, &format!("/api/events/{cart}/hold")).header("cookie", cookie);
        Reply::to(request.header("idempotency-key", "first").json(&json!({"seat": seat}))).await.status
    };
    assert_eq!(hold("gala-1/carts/ann-0", "", 5).await, 403);
    assert_eq!(hold("gala-1/carts/bob-0", pass, 5).await, 403);
    assert_eq!(hold("other-1/carts/ann-0", &pass.replace("gala", "other"), 5).await, 403);
    assert_eq!(hold("gala-2/carts/ann-0", pass, 5).await, 404);
    assert_eq!(hold("gala-1/carts/ann-0", pass, 720).await, 400);
    assert_eq!(hold("gala-1/carts/ann-0", pass, 5).await, 200);

    let counted = async || {
        let poll = shop.get("/api/sales/gala/availability").await.ok();
        assert!(poll.header("cache-control").unwrap().contains("max-age=1,"));
        (poll.json() == json!({"versions": [0, 1], "free": [720, 719]})).then_some(())
    };
    eventually("the hold is counted", counted).await;
    for path in
        ["/api/events/gala-1/carts/ann-0", "/api/events/gala-1/sections/0", "/api/sales/other", "/seats"]
    {
        assert_eq!(shop.get(path).await.header("cache-control"), Some("no-store"), "{path}");
    }
}

#[tokio::test]
async fn a_buyer_waits_and_then_buys_in_a_browser() {
    let cluster = start().await;
    open(&cluster.app("big-sale"), "opening-night", apps::SALE_SECRET, &terms(1, 600)).await.ok();
    browse("big-sale.browser.js", &cluster).await;
}

/// `meanwhile` runs once everyone has heard a few updates.
async fn load(cluster: &Cluster, script: Script, meanwhile: impl FnOnce()) -> Summary {
    let mut event = OneEvent::new(Share::alone(600)).unwrap();
    (event.writes, event.blocks, event.update_ms) = (0.3, 4, 200);
    (event.waiting, event.room_size, event.join_seconds) = (60, 20, 1);
    let options =
        Options::new(cluster.addresses(), vec![cluster.deploy(script).await.host], Pace::Rate(100.0));
    let load = Load::start(options, event).await.unwrap();
    let opened = load.elapsed();
    load.run_until(opened + Duration::from_secs(3)).await;
    meanwhile();
    load.run_until(opened + Duration::from_secs(6)).await;
    let summary = load.finish().await.unwrap().summary;
    eprintln!("{summary}");
    summary
}

#[tokio::test(flavor = "multi_thread")]
async fn one_event_loses_a_node_and_no_answer_is_wrong() {
    let cluster = Cluster::start(3).await;
    let kill = || cluster.nodes.iter().max_by_key(|node| node.descriptors()).unwrap().destroy();
    let summary = load(&cluster, apps::big_sale("sale"), kill).await;
    let all = summary.during(..);
    assert!(summary.is_correct() && all.writes.accepted > 0 && all.event.ages.accepted > 0);
    assert_eq!((all.event.joins.accepted, all.event.updates.failed), (60, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shop_whose_counts_lag_and_whose_rooms_drop_frames_is_caught() {
    let mut script = apps::big_sale("sale");
    for (right, wrong) in [
        ("if (version !== this.#counted.version)", "if (version > this.#counted.version + 1000)"),
        ("socket.send(text);", "if (frame.sequence % 2 === 0) socket.send(text);"),
    ] {
        let (_, text) = script.modules.iter_mut().find(|(_, text)| text.contains(right)).unwrap();
        *text = text.replace(right, wrong);
    }
    let summary = load(&Cluster::start(1).await, script, || {}).await;
    assert_eq!(Vec::from_iter(summary.breaches.into_keys()), [Breach::StaleAnswer, Breach::LostFrame]);
}
