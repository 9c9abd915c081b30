//! Functions' processes on real nodes: what they cost, what they can reach, and how they end.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use leasehold_peer::{Peers, Secret};
use leasehold_testbed::{
    App, Cluster, Dev, Fleet, Launch, Minio, Process, Script, Signal, Treatment, client, cores, eventually,
    own_ip,
    reqwest::{Body, Method},
};
use rustix::{process::Pid, thread::sched_getaffinity};
use serde_json::json;
use tokio::{io::AsyncReadExt, net::TcpListener, time::timeout};

use crate::tenants::create_tenant;

const UNRULY: &str = r#"
    import { connect } from "cloudflare:sockets";
    import { DurableObject } from "cloudflare:workers";

    let isolate;
    const work = () => { let x = 1; for (let i = 0; i < 2e7; i++) x = Math.imul(x, 31) + 7 | 0; return x };
    const ways = {
      fetch: (address) => fetch(`http://${address}/`),
      webSocket: (address) => new WebSocket(`ws://${address}/`),
      tcp: (address) => connect(address).writable.getWriter().write(new Uint8Array(1)),
      tls: (address) => connect(address, { secureTransport: "on" }).opened,
    };
    export class Counter extends DurableObject {
      add() { const { kv } = this.ctx.storage; kv.put("n", (kv.get("n") ?? 0) + 1); return kv.get("n") }
      spin() { for (;;); }
      async spinAndYield() { for (;;) await scheduler.wait(work() & 0) }
      async keepBusy() { await this.ctx.storage.setAlarm(Date.now()) }
      async alarm() { work(); await this.keepBusy() }
      fetch() {
        const [client, server] = Object.values(new WebSocketPair());
        this.ctx.acceptWebSocket(server);
        return new Response(null, { status: 101, webSocket: client });
      }
      webSocketMessage(socket) { socket.send(work() + "") }
      instance() { return this.id ??= crypto.randomUUID() }
      async tell(way, address) { this.add(); await ways[way](address); await scheduler.wait(20000) }
    }
    export default { async fetch(request, env) {
      const [, action, ...rest] = new URL(request.url).pathname.split("/");
      if (action == "mirror") return new Response(request.body);
      if (action == "isolate") return new Response(isolate ??= crypto.randomUUID());
      if (action == "why") return new Response(await ways.fetch(rest[0]).catch(String));
      if (action == "chat") {
        const { webSocket } = await env.COUNTERS.getByName("one").fetch("http://x", { headers: { upgrade: "websocket" } });
        webSocket.accept();
        for (;;) await new Promise((resolve) => { webSocket.onmessage = resolve; webSocket.send("") });
      }
      if (action == "yield") for (;;) await scheduler.wait(work() & 0);
      if (action == "loop") for (;;);
      if (action == "hog") for (const all = []; ; ) all.push(new Array(1e5).fill(0.5));
      return Response.json(await env.COUNTERS.getByName("one")[action](...rest));
    } }"#;

fn unruly(name: &str) -> Script {
    Script::new(name, UNRULY).object("COUNTERS", "Counter").set("limits", json!({ "cpu_ms": 1000 }))
}

fn status_line(process: Process, name: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.pid)).unwrap();
    status.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn loops_and_hogs_cost_only_their_own_function_and_no_saved_write() {
    let cluster = Cluster::start(1).await;
    let (bad, good) = (cluster.deploy(unruly("bad")).await, cluster.deploy(unruly("good")).await);
    let isolate = good.get("/isolate").await.ok().text();
    for (path, count) in ["/loop", "/hog", "/spin", "/spinAndYield"].into_iter().zip(1..) {
        assert_eq!(bad.get_when_served("/add").await.json(), count);
        assert!(bad.get(path).await.status.is_server_error());
        assert_eq!(good.get("/add").await.ok().json(), count);
    }
    assert_eq!(bad.get_when_served("/add").await.json(), 5);
    assert_eq!(good.get("/isolate").await.ok().text(), isolate);
}

#[tokio::test]
async fn an_object_may_compute_without_end_for_alarms_and_for_socket_messages() {
    let cluster = Cluster::start(1).await;
    for (name, path) in [("alarms", "/keepBusy"), ("messages", "/chat")] {
        let earlier = cluster.node(0).runtimes();
        let app = cluster.deploy(unruly(name)).await;
        let instance = app.get_when_served("/instance").await.text();
        let mut processes = cluster.node(0).runtimes();
        processes
            .retain(|process| earlier.iter().all(|other| other.pid != process.pid) && process.is_running());
        let work = async {
            app.get(path).await;
            std::future::pending::<()>().await
        };
        let used_two_limits = async || processes.iter().any(|it| it.cpu_seconds() > 2.0).then_some(());
        tokio::select! {
            () = work => {}
            () = eventually("it has used twice its limit", used_two_limits) => {}
        }
        assert_eq!(app.get("/instance").await.ok().text(), instance, "{name}");
    }
}

/// Loopback is refused in any case, so the reason shows whether an address is known as the cluster's.
#[tokio::test(flavor = "multi_thread")]
async fn coordinators_the_store_and_nodes_count_as_the_cluster_s_own() {
    let direct = Launch { direct: true, ..Launch::default() };
    let mut fleet = Fleet::start_with(1, vec![direct.clone(), direct.clone()]).await;
    // It stands by, and starts after the nodes.
    fleet.add_coordinator(direct).await.ready().await;
    let app = fleet.deploy(unruly("app")).await.via(0);
    let own = [fleet.coordinators[1].ip, fleet.minio.address.ip(), fleet.nodes[1].ip];
    let cases = own.map(|ip| (ip, "is the cluster's own")).into_iter().chain([(own_ip(), "is not public")]);
    for (ip, reason) in cases {
        let listener = TcpListener::bind((ip, 0)).await.unwrap();
        let answer = app.get_when_served(&format!("/why/{}", listener.local_addr().unwrap())).await.text();
        assert!(answer.contains(reason), "{ip}: {answer}");
        assert!(timeout(Duration::ZERO, listener.accept()).await.is_err());
    }
}

#[tokio::test]
async fn a_paused_machine_is_no_loop_and_processes_die_with_their_node() {
    let cluster = Cluster::start(1).await;
    let (app, node) = (cluster.deploy(unruly("app")).await, cluster.node(0));
    let isolate = app.get("/isolate").await.ok().text();
    node.pause();
    tokio::time::sleep(Duration::from_secs(4)).await;
    node.resume();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(app.get_when_served("/isolate").await.text(), isolate);

    app.get_when_served("/add").await;
    let runtimes = node.runtimes();
    assert!(runtimes.len() >= 2);
    node.signal(Signal::KILL);
    eventually("they have ended", async || runtimes.iter().all(|it| !it.is_running()).then_some(())).await;
}

#[tokio::test]
async fn a_hundred_megabytes_pass_both_ways_in_flat_memory() {
    const CHUNKS: usize = 1000;
    static CHUNK: [u8; 100_000] = [7; 100_000];
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(unruly("app")).await;
    app.post("/mirror", CHUNK.as_slice()).await.ok();
    let family = cluster.node(0).family();
    let peak_kb =
        || family.iter().filter(|it| it.is_running()).map(|it| status_line(*it, "VmHWM:")).sum::<u64>();
    let before_kb = peak_kb();

    let body = stream::repeat(CHUNK.as_slice()).take(CHUNKS).map(Ok::<_, std::io::Error>);
    let mut response =
        app.request(Method::POST, "/mirror").body(Body::wrap_stream(body)).send().await.unwrap();
    // A slow reader must slow the writer, not fill a buffer.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut received = 0;
    while let Some(chunk) = response.chunk().await.unwrap() {
        received += chunk.iter().filter(|byte| **byte == 7).count();
    }
    assert_eq!(received, CHUNKS * CHUNK.len());
    let grown_kb = peak_kb().saturating_sub(before_kb);
    assert!(grown_kb < 30_000, "{grown_kb} KB");
}

#[tokio::test]
async fn nothing_that_an_object_sends_out_leaves_before_its_write_is_saved() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(unruly("app")).await;
    app.get_when_served("/add").await;
    for way in ["fetch", "webSocket", "tcp", "tls"] {
        let listener = TcpListener::bind((fleet.outside, 0)).await.unwrap();
        let path = format!("/tell/{way}/{}", listener.local_addr().unwrap());
        fleet.store.treat(|_| Treatment::Reset);
        let listen = async {
            assert!(timeout(Duration::from_secs(1), listener.accept()).await.is_err(), "{way} got out");
            fleet.store.heal();
            listener.accept().await.unwrap().0.read_u8().await.unwrap();
        };
        tokio::select! {
            reply = app.get(&path) => panic!("{way} never arrived: {}", reply.text()),
            () = listen => {}
        }
    }
}

/// Runs a node in a user namespace of its own, in which no further one may be made.
#[tokio::test]
async fn a_node_that_cannot_sandbox_says_why_and_only_dev_goes_on() {
    let forbid = "echo 0 > /proc/sys/user/max_user_namespaces && exec \"$@\"";
    let wrapper = ["unshare", "--map-root-user", "sh", "-c", forbid, "sh"].map(String::from).to_vec();
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.add_coordinator(Launch::default()).await;
    let node = fleet.add_node(Launch { wrapper: wrapper.clone(), ..Launch::default() }).await;
    node.ended().await;
    let log = std::fs::read_to_string(&node.log).unwrap();
    assert!(log.contains("can't sandbox") && log.contains("could not create namespaces"), "{log}");

    fleet
        .add_node(Launch { wrapper, arguments: vec!["--dev".into()], ..Launch::default() })
        .await
        .ready()
        .await;
    assert_eq!(fleet.deploy(unruly("app")).await.get_when_served("/add").await.json(), 1);
}

/// Whoever runs the tests, this node is an ordinary user with no capabilities.
#[tokio::test]
async fn the_sandbox_needs_no_privilege() {
    let wrapper = ["unshare", "--map-user=1000", "--map-group=1000"].map(String::from).to_vec();
    let fleet = Fleet::start_with(1, vec![Launch { wrapper, ..Launch::default() }]).await;
    assert_eq!(status_line(fleet.nodes[0].process, "CapEff:"), 0);
    assert_eq!(fleet.deploy(unruly("app")).await.get_when_served("/add").await.json(), 1);
    let runtimes = fleet.nodes[0].runtimes();
    assert!(runtimes.len() >= 2 && runtimes.iter().all(|it| status_line(*it, "NoNewPrivs:") == 1));
}

#[tokio::test]
async fn a_strict_umask_keeps_no_object_from_its_restored_files() {
    let wrapper = ["sh", "-c", "umask 077 && exec \"$@\"", "sh"].map(String::from).to_vec();
    let fleet = Fleet::start_with(1, vec![Launch { wrapper, ..Launch::default() }]).await;
    for (script, count) in [(unruly("app"), 1), (unruly("app").again(), 2)] {
        assert_eq!(fleet.deploy(script).await.get_when_served("/add").await.json(), count);
    }
}

#[tokio::test]
async fn two_tenants_that_use_the_same_names_share_nothing() {
    let code = "import { DurableObject } from 'cloudflare:workers';
        export class Safe extends DurableObject {
          swap(next) { const { kv } = this.ctx.storage, last = kv.get('it'); kv.put('it', next); return last ?? null }
        }
        export default { async fetch(request, { SAFES, WHO }) {
          const id = new URL(request.url).searchParams.get('id'), page = 'https://example.com/page';
          try { if (id) return Response.json(await SAFES.get(SAFES.idFromString(id)).swap(WHO)) }
          catch { return Response.json('refused') }
          const seen = [await SAFES.getByName('one').swap(WHO)];
          for (const cache of [caches.default, await caches.open('named')]) {
            seen.push(await (await cache.match(page))?.text() ?? null);
            await cache.put(page, new Response(WHO, { headers: { 'cache-control': 'max-age=600' } }));
          }
          return Response.json({ seen, id: SAFES.idFromName('one').toString() });
        } }";
    let cluster = Cluster::start(1).await;
    let mut apps = Vec::new();
    for who in ["one", "other"] {
        let script = Script::new("app", code).object("SAFES", "Safe").var("WHO", who);
        create_tenant(&cluster, who).await.upload(&client(), &script).await.unwrap();
        let app = cluster.host(&format!("app.{who}.localhost"));
        assert_eq!(app.get_when_served("/").await.json()["seen"], json!([null, null, null]));
        apps.push(app);
    }
    let id = apps[0].get("/").await.json()["id"].take();
    assert_eq!(apps[1].get(&format!("/?id={}", id.as_str().unwrap())).await.json(), "refused");
    assert_eq!(apps[0].get("/").await.json()["seen"], json!(["one", "one", "one"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_is_read_from_the_bucket_once_however_many_nodes_run_it() {
    let fleet = Fleet::start(1, 4).await;
    let reads = Arc::new(AtomicUsize::new(0));
    let counted = reads.clone();
    fleet.store.treat(move |request| {
        counted.fetch_add(
            (request.method == Method::GET && request.path.contains("/versions/")).into(),
            Relaxed,
        );
        Treatment::Pass
    });
    let app = fleet.deploy(unruly("app")).await;
    let mut isolates = HashSet::new();
    for node in 0..4 {
        // A WebSocket runs where it comes in.
        let request = app.via(node).request(Method::GET, "/isolate").header("upgrade", "websocket");
        isolates.insert(request.send().await.unwrap().error_for_status().unwrap().text().await.unwrap());
    }
    assert_eq!(isolates.len(), 4);
    assert!(reads.load(Relaxed) <= 1, "{reads:?}");
}

#[tokio::test]
async fn a_node_and_a_coordinator_answer_only_those_who_hold_the_secret() {
    let direct = Launch { direct: true, ..Launch::default() };
    let fleet = Fleet::start_with(1, vec![direct]).await;
    let stranger = Peers::new(&Secret::generate().parse().unwrap(), None);
    for member in [&fleet.nodes[0], &fleet.coordinators[0]] {
        let announced = std::fs::read(member.log.with_extension("json")).unwrap();
        let announced: serde_json::Value = serde_json::from_slice(&announced).unwrap();
        let address = announced["peer_listen"].as_str().unwrap();
        assert!(client().get(format!("http://{address}/ingress/ready")).send().await.is_err());
        let refusal = stranger.reach(&address.into()).await.unwrap_err().to_string();
        assert!(refusal.contains("secret"), "{refusal}");
    }
}

#[tokio::test]
async fn a_tenant_that_fills_the_memory_budget_keeps_no_other_from_starting_or_staying_warm() {
    let cluster = Dev::nodes(1).env("LEASEHOLD_MEMORY_BUDGET_MB", "400").start().await;
    let hoard = "let hoard; export default { fetch() {
        hoard = new Uint8Array(95 << 20).fill(1);
        return new Response(new ReadableStream({ async pull(out) { out.enqueue(hoard.slice(0, 1)); await scheduler.wait(200) } }));
      } }";
    let greedy = create_tenant(&cluster, "greedy").await;
    let (warm, cold) = (cluster.deploy(unruly("warm")).await, cluster.deploy(unruly("cold")).await);
    for number in 0..4 {
        greedy.upload(&client(), &Script::new(&format!("f{number}"), hoard)).await.unwrap();
    }
    let (isolate, mut open) = (warm.get("/isolate").await.ok().text(), Vec::new());
    for number in 0..4 {
        let request = cluster.host(&format!("f{number}.greedy.localhost")).request(Method::GET, "/");
        open.push(request.send().await.unwrap().error_for_status().unwrap());
        assert_eq!(warm.get("/isolate").await.ok().text(), isolate);
    }
    // Until they have all been weighed.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    cold.get("/isolate").await.ok();
    assert_eq!(warm.get("/isolate").await.ok().text(), isolate);
}

#[tokio::test]
async fn a_tenant_that_fills_the_node_gives_way_to_a_quiet_one_and_comes_back() {
    let fleet = Fleet::start_with(1, vec![Launch::on_cores(&cores()[..2])]).await;
    let quiet = fleet.deploy(unruly("quiet")).await;
    quiet.get_when_served("/isolate").await;
    let of_quiet = fleet.nodes[0].runtimes();
    let busy = fleet.operator().tenant(&client(), "busy", None).await.unwrap();
    let mut loops = Vec::new();
    for number in 0..6 {
        let script = unruly(&format!("f{number}")).set("limits", json!({ "cpu_ms": 30_000 }));
        busy.upload(&client(), &script).await.unwrap();
        loops.push(App::new(&format!("f{number}.busy.localhost"), fleet.addresses()));
    }
    join_all(loops.iter().map(|app| app.get_when_served("/isolate"))).await;
    let mut of_busy = fleet.nodes[0].runtimes();
    of_busy.retain(|process| of_quiet.iter().all(|other| other.pid != process.pid));

    let has_one_core = |process: &Process| {
        sched_getaffinity(Pid::from_raw(process.pid as i32)).is_ok_and(|cores| cores.count() == 1)
    };
    // Their starts may have made them heavy. What follows must be the loops' doing.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let is_back = async || (!of_busy.iter().any(has_one_core)).then_some(());
    eventually("the starts are forgotten", is_back).await;
    let gives_way = async || {
        quiet.get("/isolate").await.ok();
        of_busy.iter().any(has_one_core).then_some(())
    };
    tokio::select! {
        _ = join_all(loops.iter().map(|app| app.get("/yield"))) => panic!("the loops ended"),
        () = eventually("the busy tenant gives way", gives_way) => {}
    }
    assert!(!of_quiet.iter().any(has_one_core));
    // The quiet tenant has gone silent.
    eventually("it is back", is_back).await;
}
