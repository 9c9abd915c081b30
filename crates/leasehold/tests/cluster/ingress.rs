//! The front door, as clients see it.

mod acme;
mod bodies;
mod compression;
pub mod forwarding;
mod hosts;
mod loops;
mod settings;
mod unframed;

use std::{net::SocketAddr, time::Duration};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use leasehold_testbed::{
    App, Cluster, Dev, Fleet, Launch, Reply, Scratch, Script, eventually, free_address,
    reqwest::{self, Body, Certificate, Method, Version},
    succeeds,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::settings::with_mark_and_crlf;

const ECHO: &str = "export default { async fetch(request) {
    let bytes = 0;
    for await (const chunk of request.body ?? []) bytes += chunk.length;
    return Response.json({ url: request.url, headers: Object.fromEntries(request.headers), cf: request.cf, bytes });
} }";
const MIB: usize = 1 << 20;

async fn raw(address: SocketAddr, request: &[u8]) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request).await.unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).await.unwrap();
    String::from_utf8_lossy(&status[9..]).into_owned()
}

#[tokio::test]
async fn a_client_cannot_forge_who_it_is() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("echo", ECHO)).await;
    let mut request = app.request(Method::GET, "/a?b=%20");
    for name in [
        "cf-connecting-ip",
        "x-real-ip",
        "x-forwarded-for",
        "cf-ray",
        "leasehold-envelope",
        "leasehold-cf",
        "cf-iplatitude",
        "cf-region",
    ] {
        request = request.header(name, "192.0.2.1");
    }
    let reply = Reply::to(request.header("x-forwarded-proto", "https")).await.ok();
    assert!(!reply.text().contains("192.0.2.1"), "{}", reply.text());
    let seen = reply.json();
    assert_eq!(seen["url"], "http://echo.dev.localhost/a?b=%20");
    assert_eq!(seen["headers"]["cf-connecting-ip"], "127.0.0.1");
    assert_eq!(seen["headers"]["cf-ray"], reply.header("cf-ray").unwrap());
    assert_eq!(seen["cf"]["httpProtocol"], "HTTP/1.1");
    assert_eq!((&seen["cf"]["latitude"], &seen["cf"]["tlsVersion"]), (&"0.00000".into(), &"".into()));
    assert_eq!(seen["cf"]["tlsClientAuth"]["certPresented"], "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balancer_that_is_not_listed_is_refused() {
    let fleet = leasehold_testbed::Fleet::start(1, 1).await;
    let app = fleet.deploy(Script::new("echo", ECHO)).await;
    app.get("/").await.ok();
    let refusal = Reply::to(app.request(Method::GET, "/").header("x-forwarded-for", "192.0.2.1")).await;
    assert!(refusal.status == 500 && refusal.text().contains("`trusted-proxy`"), "{}", refusal.text());
    assert_eq!(fleet.metric(&fleet.nodes[0], "leasehold_untrusted_proxy_requests_total").await, 1.0);
}

#[tokio::test]
async fn a_trusted_proxy_names_the_client() {
    let cluster = Dev::nodes(1).env("LEASEHOLD_TRUSTED_PROXY", "127.0.0.0/8").start().await;
    let app = cluster.deploy(Script::new("echo", ECHO)).await;
    let request = app.request(Method::GET, "/").header("x-forwarded-for", "192.0.2.9, 192.0.2.1");
    let seen = Reply::to(request.header("x-forwarded-proto", "https")).await.ok().json();
    assert_eq!(seen["headers"]["cf-connecting-ip"], "192.0.2.1");
    assert_eq!(seen["url"], "https://echo.dev.localhost/");
}

#[tokio::test]
async fn sizes_past_the_limits_are_refused_and_those_within_are_served() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("echo", ECHO)).await;
    let status = async |path: &str, header: &str| {
        raw(
            app.address(),
            format!("POST {path} HTTP/1.1\r\nhost: {}\r\n{header}\r\n\r\n", app.host).as_bytes(),
        )
        .await
    };
    assert_eq!(status(&"/a".repeat(8000), "a: b").await, "200");
    assert_eq!(status(&"/a".repeat(8200), "a: b").await, "414");
    assert_eq!(status("/", &format!("a: {}", "b".repeat(100_000))).await, "200");
    assert_eq!(status("/", &format!("a: {}", "b".repeat(140_000))).await, "431");
    assert_eq!(status("/", &format!("content-length: {}", 100 * MIB + 1)).await, "413");
    assert_eq!(raw(app.address(), b"GET / HTTP/1.0\r\n\r\n").await, "400");
    assert_eq!(cluster.host("nobody.example").get("/").await.status, 404);

    let chunks =
        |count| Body::wrap_stream(stream::iter((0..count).map(|_| std::io::Result::Ok(vec![0; MIB]))));
    assert_eq!(app.post("/", chunks(100)).await.ok().json()["bytes"], 100 * MIB);

    let mut stream = TcpStream::connect(app.address()).await.unwrap();
    let head = format!(
        "POST / HTTP/1.1\r\nhost: {}\r\ntransfer-encoding: chunked\r\n\r\n{:x}\r\n",
        app.host,
        101 * MIB
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.write_all(&vec![0; 100 * MIB + 1]).await.unwrap();
    let mut line = [0; 12];
    stream.read_exact(&mut line).await.unwrap();
    assert_eq!(&line, b"HTTP/1.1 413");
}

#[tokio::test]
async fn clients_that_never_finish_a_request_are_dropped() {
    let cluster = Cluster::start(1).await;
    let dawdle = async |start: &[u8]| {
        let mut stream = TcpStream::connect(cluster.node(0).address).await.unwrap();
        stream.write_all(start).await.unwrap();
        tokio::time::timeout(Duration::from_secs(30), stream.read_to_end(&mut Vec::new())).await.is_ok()
    };
    let dropped = tokio::join!(
        dawdle(b""),
        dawdle(b"GET / HTTP/1.1\r\nhost"),
        dawdle(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
    );
    assert_eq!(dropped, (true, true, true));
}

/// Writes a new certificate for `name` into the folder, and returns a client that trusts only it.
fn issue(folder: &Scratch, file: &str, name: &str, host: &str, address: SocketAddr) -> reqwest::Client {
    let issued = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    folder.write(&format!("{file}.crt"), with_mark_and_crlf(&issued.cert.pem()));
    folder.write(&format!("{file}.key"), with_mark_and_crlf(&issued.signing_key.serialize_pem()));
    let trusted = [Certificate::from_der(issued.cert.der()).unwrap()];
    reqwest::Client::builder().no_proxy().tls_certs_only(trusted).resolve(host, address).build().unwrap()
}

#[tokio::test]
async fn certificates_are_chosen_by_name_and_reloaded_live() {
    let (folder, address) = (Scratch::default(), free_address());
    let host = "echo.dev.localhost";
    let other = issue(&folder, "a", "other.example", "other.example", address);
    let first = issue(&folder, "b", "*.dev.localhost", host, address);
    let cluster = Dev::nodes(1)
        .env("LEASEHOLD_TLS_LISTEN", &address.to_string())
        .env("LEASEHOLD_CERTIFICATES", folder.path().to_str().unwrap())
        .start()
        .await;
    cluster.deploy(Script::new("echo", ECHO)).await;

    let url = format!("https://{host}:{}/path", address.port());
    let response =
        first.post(&url).header("cookie", "a=1").header("cookie", "b=2").body("four").send().await.unwrap();
    assert_eq!(response.version(), Version::HTTP_2);
    let seen: serde_json::Value = response.json().await.unwrap();
    assert_eq!((&seen["url"], &seen["bytes"]), (&url.as_str().into(), &4.into()));
    assert_eq!(seen["headers"]["cookie"], "a=1; b=2");
    assert_eq!(
        (&seen["cf"]["httpProtocol"], &seen["cf"]["tlsVersion"]),
        (&"HTTP/2".into(), &"TLSv1.3".into())
    );
    assert!(seen["cf"]["tlsCipher"].as_str().unwrap().starts_with("AEAD-"), "{seen}");
    let unrouted = other.get(format!("https://other.example:{}/", address.port())).send().await.unwrap();
    assert_eq!(unrouted.status(), 404);

    let renewed = issue(&folder, "b", "*.dev.localhost", host, address);
    eventually("the new certificate serves", async || renewed.get(&url).send().await.ok()).await;
}

const WHERE: &str = "let id; export default { async fetch({ url, headers }) {
    if (url.endsWith('/slow')) await scheduler.wait(20_000);
    return new Response(url.endsWith('/who') ? headers.get('cf-connecting-ip') : id ??= crypto.randomUUID());
} }";

async fn process_behind(app: &App, node: usize) -> String {
    app.via(node).get("/").await.ok().text()
}

#[tokio::test]
async fn with_no_room_a_function_runs_in_one_place_and_outlives_it() {
    let cluster = Dev::nodes(3).env("LEASEHOLD_MEMORY_BUDGET_MB", "200").start().await;
    let mut apps = Vec::new();
    for index in 0..40 {
        let app = cluster.deploy(Script::new(&format!("f{index}"), WHERE)).await;
        let processes =
            [process_behind(&app, 0).await, process_behind(&app, 1).await, process_behind(&app, 2).await];
        apps.push((app, processes[0] == processes[1] && processes[1] == processes[2]));
    }
    assert!(
        apps[30..].iter().filter(|(_, shared)| *shared).count() >= 5,
        "requests did not prefer warm nodes"
    );

    for (app, _) in &apps {
        let request = app.via(0).request(Method::GET, "/who").header("connection", "cf-connecting-ip");
        assert_eq!(Reply::to(request).await.ok().text(), "127.0.0.1");
    }

    cluster.node(2).pause();
    tokio::time::sleep(Duration::from_millis(200)).await;
    for (app, _) in &apps {
        process_behind(app, 0).await;
    }

    // Requests that were running on a lost node must not be invited to run again.
    let shared = apps.iter().filter(|(_, shared)| *shared).map(|(app, _)| app.via(0));
    let mut slow: FuturesUnordered<_> =
        shared.map(|app| async move { app.post("/slow", "").await }).collect();
    let not_run = async { while slow.next().await.is_some() {} };
    _ = tokio::time::timeout(Duration::from_secs(3), not_run).await;
    cluster.node(1).process.kill();
    let lost = slow.next().await.unwrap();
    assert_eq!((lost.status.as_u16(), lost.header("retry-after")), (502, None), "{}", lost.text());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_does_not_make_a_node_forward_a_function_that_it_runs() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(Script::new("where", WHERE)).await;
    // A node outside the tenant's region forwards all but WebSockets.
    fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let forwarded = async || fleet.metric(&fleet.nodes[1], "leasehold_requests_forwarded_total").await;
    let app = fleet.app("where");
    process_behind(&app, 1).await;
    assert_eq!(forwarded().await, 1.0);
    Reply::to(app.via(1).request(Method::GET, "/").header("upgrade", "websocket")).await;

    fleet.deploy(Script::new("where", ECHO)).await;
    assert_eq!(app.via(1).get("/").await.ok().json()["bytes"], 0);
    assert_eq!(forwarded().await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_waits_until_a_forwarded_response_has_been_sent() {
    let mut fleet = Fleet::start(1, 2).await;
    let config =
        r#"{ "name": "site", "compatibility_date": "2026-04-01", "assets": { "directory": "public" } }"#;
    let film = "x".repeat(24 * MIB);
    let project = Scratch::with_files(&[("wrangler.json", config), ("public/film", &film)]);
    fleet.account().await;
    succeeds(fleet.run(&["deploy", project.path().to_str().unwrap()]).await, "");
    // A node outside the tenant's region forwards to one inside it.
    fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let download = fleet.app("site").via(2).request(Method::GET, "/film").send().await.unwrap();
    let mut homes = Vec::new();
    for node in &fleet.nodes {
        if fleet.metric(node, "leasehold_requests_forwarded_total").await == 0.0 {
            homes.push(node.process.terminate());
        }
    }
    assert_eq!(homes.len(), 2, "it was not forwarded");

    let read_late = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        download.bytes().await.unwrap()
    };
    assert!(tokio::join!(read_late, futures::future::join_all(homes)).0 == film);
}
