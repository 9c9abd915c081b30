//! A node that is cut off from the cluster still hears clients, and has an old map and an old catalog.

use std::{
    collections::BTreeSet,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Router, http::Uri};
use futures::{SinkExt, StreamExt, join};
use leasehold_testbed::{
    Account, App, Cut, Fleet, Launch, Minio, PATIENCE, Reply, STORE, Script, StoreRequest, Treatment,
    api_result, client, eventually, exchange, is_within, reqwest::Method, succeeds,
};
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::TcpListener;

const SCHEDULES: &str = "/workers/scripts/app/schedules";

/// The account goes through the last node.
async fn start() -> (Fleet, Account) {
    let fleet = Fleet::start(1, 3).await;
    fleet.deploy(Script::new("app", "export default { scheduled() {} }")).await;
    let account = fleet.account().await;
    (fleet, account)
}

/// Cuts the first node off from all but the store.
fn cut_off_the_first(fleet: &Fleet) {
    let others: Vec<_> = fleet.nodes[1..].iter().chain(&fleet.coordinators).map(|member| member.ip).collect();
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &others);
}

async fn schedule(account: &Account, crons: &[&str]) -> u16 {
    let crons: Vec<_> = crons.iter().map(|cron| json!({"cron": cron})).collect();
    Reply::to(account.request(&client(), Method::PUT, SCHEDULES).json(&crons)).await.status.as_u16()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_change_waits_for_it_as_the_first_try_does() {
    let (fleet, account) = start().await;
    cut_off_the_first(&fleet);
    let cut_at = Instant::now();
    let repeat = async {
        let shown = async || api_result(account.request(&client(), Method::GET, SCHEDULES)).await.unwrap();
        eventually("the first try is saved", async || shown().await["schedules"].get(0).map(drop)).await;
        (schedule(&account, &["0 0 1 1 *"]).await, cut_at.elapsed())
    };
    let (first, (second, took)) = join!(schedule(&account, &["0 0 1 1 *"]), repeat);
    assert_eq!((first, second), (200, 200));
    assert!(took > Duration::from_secs(2), "confirmed after {took:?}, while the node still had its lease");
}

#[tokio::test(flavor = "multi_thread")]
async fn it_accepts_no_revoked_token_and_confirms_no_change() {
    let (fleet, account) = start().await;
    let operate = async |method, path: &str| {
        let request = client().request(method, format!("{}/operator/tenants/dev/{path}", account.api_url));
        api_result(request.bearer_auth(&account.api_token)).await.unwrap()
    };
    let token = operate(Method::POST, "tokens").await;
    let stale = Account { api_url: format!("http://{}/client/v4", fleet.nodes[0].admin), ..account.clone() };
    let holder = Account { api_token: token["token"].as_str().unwrap().into(), ..stale.clone() };
    let read_code = async || {
        Reply::to(holder.request(&client(), Method::GET, "/workers/scripts/app/content/v2"))
            .await
            .status
            .as_u16()
    };
    assert_eq!(read_code().await, 200);

    cut_off_the_first(&fleet);
    operate(Method::DELETE, &format!("tokens/{}", token["id"].as_str().unwrap())).await;
    assert_eq!(schedule(&account, &["0 0 1 1 *"]).await, 200);
    // By its own catalog, the function has no schedule to remove.
    assert_eq!(join!(read_code(), schedule(&stale, &[])), (503, 503));

    fleet.network.heal();
    assert_eq!(read_code().await, 401);
}

/// Answers with `text`, and says it again and again on a WebSocket.
fn saying(text: &str) -> Script {
    let code = "export default { fetch(request, { TEXT }) {
        if (!request.headers.has('upgrade')) return new Response(TEXT);
        const [client, server] = Object.values(new WebSocketPair());
        server.accept();
        setInterval(() => server.send(TEXT), 100);
        return new Response(null, { status: 101, webSocket: client });
    } }";
    Script::new("app", code).var("TEXT", text)
}

#[tokio::test(flavor = "multi_thread")]
async fn it_serves_until_it_has_missed_a_change_and_then_ends_its_sockets() {
    let fleet = Fleet::start(1, 3).await;
    let app = fleet.deploy(saying("old")).await;
    let mut socket = app.websocket("/").await;
    cut_off_the_first(&fleet);
    eventually("the node is expired", async || (fleet.expiries() > 0).then_some(())).await;
    assert_eq!(app.get("/").await.ok().text(), "old");

    fleet.deploy(saying("new")).await;
    assert_eq!(app.get("/").await.status, 503);
    succeeds(fleet.run(&["tenant", "suspend", "dev"]).await, "");
    let closed = async { while let Some(Ok(_)) = socket.next().await {} };
    tokio::time::timeout(PATIENCE, closed).await.expect("the socket is still open");

    succeeds(fleet.run(&["tenant", "resume", "dev"]).await, "");
    fleet.network.heal();
    assert_eq!(app.get_when_served("/").await.text(), "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn it_runs_no_old_code_when_it_has_lost_the_store_too() {
    let fleet = Fleet::start(1, 3).await;
    let app = fleet.deploy(saying("old")).await;
    app.get("/").await.ok();
    cut_off_the_first(&fleet);
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[STORE]);
    fleet.deploy(saying("new")).await;
    assert_eq!(app.get("/").await.status, 503);
}

/// To these nodes it looks like an outage of the store and the coordinators.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_cut_off_together_run_no_old_code() {
    let launches = ["far", "far", "near"].map(|region| Launch::default().env("LEASEHOLD_REGION", region));
    let fleet = Fleet::empty(Minio::start().await).started(1, launches.into()).await;
    let account = fleet.operator().tenant(&client(), "dev", Some("near")).await.unwrap();
    let app = fleet.deploy(saying("old")).await;
    for far in &fleet.nodes[..2] {
        // Either may run the request, so both need the code at hand.
        let there = Account { api_url: format!("http://{}/client/v4", far.admin), ..account.clone() };
        Reply::to(there.request(&client(), Method::GET, "/workers/scripts/app/content/v2")).await.ok();
    }
    for far in &fleet.nodes[..2] {
        fleet.network.cut(far.ip, Cut::Both, &[fleet.nodes[2].ip, fleet.coordinators[0].ip, STORE]);
    }
    fleet.deploy(saying("new")).await;
    let answer = app.get("/").await.text();
    assert_ne!(answer, "old", "old code ran after the deploy");
}

/// Tells a server of each event that reaches it, and on which code.
fn teller(server: SocketAddr, text: &str) -> Script {
    let code = "import { DurableObject, WorkerEntrypoint, env } from 'cloudflare:workers';
    const tell = (event) => fetch(`http://${env.SERVER}/${env.TEXT}/${event}`);
    export default class extends WorkerEntrypoint {
        fetch({ url, headers }) {
            return headers.has('upgrade') ? env.THING.getByName('a').fetch(url, { headers }) : tell(url.split('/')[3]);
        }
        async tell(event) { await tell(event) }
    }
    export class Thing extends DurableObject {
        async fetch() {
            const [client, server] = Object.values(new WebSocketPair());
            this.ctx.acceptWebSocket(server);
            await this.ctx.storage.setAlarm(Date.now());
            return new Response(null, { status: 101, webSocket: client });
        }
        async alarm() { await tell('alarm'); await this.ctx.storage.setAlarm(Date.now() + 100) }
        async webSocketMessage() { await tell('message') }
        async tell(event) { await tell(event) }
    }";
    Script::new("teller", code).object("THING", "Thing").var("SERVER", server).var("TEXT", text)
}

/// Goes on calling the teller in every way, for as long as its socket is open.
const PESTERER: &str = "export default { fetch(_, { TELLER, THING }) {
    const [client, server] = Object.values(new WebSocketPair());
    server.accept();
    setInterval(() => Promise.allSettled([
        TELLER.fetch('http://teller/binding'), TELLER.tell('rpc'), fetch('http://www.example.com/zone'),
        THING.getByName('a').tell('call'),
    ]), 100);
    return new Response(null, { status: 101, webSocket: client });
} }";

async fn old_code_is_reached_in_no_way(also_cut_from: &[IpAddr]) {
    let mut fleet = Fleet::start(1, 1).await;
    let (listener, heard) =
        (TcpListener::bind((fleet.outside, 0)).await.unwrap(), Arc::new(Mutex::new(BTreeSet::new())));
    let (server, noted) = (listener.local_addr().unwrap(), heard.clone());
    let note = async move |uri: Uri| _ = noted.lock().insert(uri.path().to_owned());
    tokio::spawn(axum::serve(listener, Router::new().fallback(note)).into_future());
    let app = fleet.deploy(teller(server, "old")).await;
    let thing = json!({"type": "durable_object_namespace", "name": "THING", "class_name": "Thing", "script_name": "teller"});
    let service = json!({"type": "service", "name": "TELLER", "service": "teller"});
    let pesterer = fleet.deploy(Script::new("pesterer", PESTERER).binding(thing).binding(service)).await;
    succeeds(fleet.run(&["tenant", "domain", "grant", "dev", "*example.com"]).await, "");
    let account = fleet.account().await;
    for (path, body) in [
        ("teller/domains/records", json!({"origins": [{"hostname": "www.example.com"}]})),
        ("pesterer/routes", json!([{"pattern": "api.example.com/*"}])),
    ] {
        let request = account.request(&client(), Method::PUT, &format!("/workers/scripts/{path}"));
        api_result(request.json(&body)).await.unwrap();
    }
    let (mut socket, _pestering) = join!(app.websocket("/"), pesterer.websocket("/"));
    tokio::spawn(async move {
        while socket.send("hello".into()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    eventually("it is reached in six ways", async || (heard.lock().len() == 6).then_some(())).await;

    fleet.add_node(Launch::default()).await;
    fleet.ready().await;
    cut_off_the_first(&fleet);
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, also_cut_from);
    fleet.deploy(teller(server, "new").again()).await;
    // Calls that had begun may end on the old code.
    tokio::time::sleep(Duration::from_millis(500)).await;
    heard.lock().clear();
    tokio::time::sleep(Duration::from_secs(2)).await;
    heard.lock().retain(|event| event.starts_with("/old/"));
    assert_eq!(*heard.lock(), BTreeSet::new());
}

#[tokio::test(flavor = "multi_thread")]
async fn work_that_was_running_on_it_reaches_no_old_code() {
    join!(old_code_is_reached_in_no_way(&[]), old_code_is_reached_in_no_way(&[STORE]));
}

/// Does one thing to each of many entries, and answers with how many were found. A WebSocket does so for each message.
const CACHER: &str = "export default { async fetch(request) {
    const verb = new URL(request.url).pathname.slice(1);
    const page = () => new Response('old', { headers: { 'cache-control': 'max-age=3600' } });
    const one = (url) => (verb === 'put' ? caches.default.put(url, page()) : caches.default[verb](url));
    const urls = Array.from({ length: 32 }, (_, index) => `https://example.com/${index}`);
    const all = async () => (await Promise.all(urls.map((url) => one(url).catch(() => {})))).filter(Boolean).length;
    if (!request.headers.has('upgrade')) return Response.json(await all());
    const [client, server] = Object.values(new WebSocketPair());
    server.accept();
    server.addEventListener('message', async () => server.send(`${await all()}`));
    return new Response(null, { status: 101, webSocket: client });
} }";

/// A node that owns every entry, and has no lease.
async fn lone_cacher() -> (Fleet, App) {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(Script::new("cacher", CACHER)).await;
    let found = async |verb| app.get(verb).await.ok().json();
    let filled = async || {
        found("/put").await;
        (found("/match").await == 32).then_some(())
    };
    eventually("the entries are kept", filled).await;

    // With no lease, its log can still show that it is the owner.
    fleet.coordinators[0].pause();
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(found("/match").await, 32);
    (fleet, app)
}

async fn delete_on_an_heir(fleet: &mut Fleet) {
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[fleet.coordinators[0].ip]);
    fleet.coordinators[0].resume();
    let heir = fleet.add_node(Default::default()).await.ip;
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[heir]);
    fleet.ready().await;
    let has_all = async || fleet.shards_of(&fleet.nodes[0]).await.is_none().then_some(());
    eventually("the first node has been replaced", has_all).await;
    fleet.app("cacher").via(1).get_when_served("/delete").await;
}

async fn serves_no_cache_entry_after(fault: fn(&Fleet)) {
    let (mut fleet, app) = lone_cacher().await;
    // It takes no new request, so only a handler that is already running can reach its cache.
    let (mut matcher, mut deleter) = join!(app.websocket("/match"), app.websocket("/delete"));
    assert_eq!(exchange(&mut matcher).await.unwrap(), 32);
    fault(&fleet);
    delete_on_an_heir(&mut fleet).await;
    let (matched, request) = join!(exchange(&mut matcher), app.get("/match"));
    assert_eq!(request.status, 503);
    for found in [matched, exchange(&mut deleter).await].into_iter().flatten() {
        assert_eq!(found, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_serves_no_cache_entry_when_it_has_lost_the_whole_store() {
    serves_no_cache_entry_after(|fleet| fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[STORE])).await;
}

fn cut_the_first_from_its_log(fleet: &Fleet, is_spared: fn(&StoreRequest) -> bool) {
    let owner = fleet.nodes[0].ip;
    fleet.store.treat(move |request| {
        let is_for_its_log = request.sender == owner && request.path.contains("/cluster/logs/");
        if is_for_its_log && !is_spared(request) { Treatment::Reset } else { Treatment::Pass }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn it_serves_no_cache_entry_when_it_has_lost_its_whole_log() {
    serves_no_cache_entry_after(|fleet| cut_the_first_from_its_log(fleet, |_| false)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_serves_no_cache_entry_that_was_deleted_elsewhere() {
    let (mut fleet, app) = lone_cacher().await;
    let found = async |verb| app.get(verb).await.ok().json();
    // It can't learn that it is sealed. It can still see that it has missed no change, or it would run nothing.
    // It knows the bucket by the start of a slot that it has saved, which tells nothing of a seal.
    cut_the_first_from_its_log(&fleet, |request| request.range_bytes.is_some());
    delete_on_an_heir(&mut fleet).await;
    assert_eq!(join!(found("/match"), found("/delete")), (json!(0), json!(0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn its_cache_put_leaves_no_old_entry_on_its_heir() {
    let (mut fleet, app) = lone_cacher().await;
    delete_on_an_heir(&mut fleet).await;
    let heir = fleet.app("cacher").via(1);
    let found = async |verb| heir.get_when_served(verb).await.json();
    let is_filled = async || {
        found("/put").await;
        (found("/match").await == 32).then_some(())
    };
    eventually("the heir has entries", is_filled).await;
    app.get_when_served("/put").await;
    fleet.network.heal();
    eventually("they are gone", async || (found("/match").await == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn its_cache_put_does_not_wait_for_the_store() {
    let (fleet, app) = lone_cacher().await;
    let mut putter = app.websocket("/put").await;
    exchange(&mut putter).await.unwrap();
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[STORE]);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let began = Instant::now();
    exchange(&mut putter).await.unwrap();
    assert!(is_within(began.elapsed(), Duration::from_secs(3)), "it took {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_put_that_was_given_up_undoes_no_later_delete() {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1);
    let fleet = fleet.started(1, vec![Launch::default(); 3]).await;
    let app = fleet.deploy(Script::new("cacher", CACHER)).await;
    for node in 0..3 {
        app.via(node).get_when_served("/delete").await;
    }
    let shards = futures::future::join_all(fleet.nodes.iter().map(|node| fleet.shards_of(node))).await;
    let owner = (0..3).max_by_key(|node| shards[*node]).unwrap();
    let sender = (owner + 1) % 3;

    let others = [fleet.nodes[owner].ip, fleet.nodes[(owner + 2) % 3].ip];
    fleet.network.cut(fleet.nodes[sender].ip, Cut::Both, &others);
    app.via(sender).get("/put").await.ok();
    app.via(owner).get_when_served("/delete").await;
    fleet.network.heal();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let found = app.via(owner).get_when_served("/match").await.json();
    assert_eq!(found, 0, "deleted entries came back");
}
