//! What arrives for a function, or only passes through it, is not held against its limits.

use leasehold_testbed::{api_result, exchange};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
};

use super::*;

const FILE_BYTES: usize = 16 << 20;

fn script(name: &str) -> Script {
    Script::new(name, include_str!("passing.js"))
}

fn hub() -> Script {
    script("hub").object("HUB", "Hub")
}

fn beside_hub(name: &str) -> Script {
    let hub =
        json!({"type": "durable_object_namespace", "name": "HUB", "class_name": "Hub", "script_name": "hub"});
    script(name).binding(hub)
}

/// The hub, and a function that has 1 s of CPU time.
async fn start_listener() -> (Cluster, App, App) {
    let cluster = Cluster::start(1).await;
    let hub = cluster.deploy(hub()).await;
    let listener = beside_hub("listener").object("LISTENERS", "Listener");
    let listener = cluster.deploy(listener.set("limits", json!({ "cpu_ms": 1000 }))).await;
    (cluster, hub, listener)
}

fn has_used_three_limits(cluster: &Cluster) -> bool {
    cluster.process().runtimes().into_iter().any(|it| it.own_cpu_seconds() > 3.0)
}

async fn listen_by(way: &str) {
    let (cluster, hub, listener) = start_listener().await;
    listener.get(&format!("/listen/{way}")).await.ok();
    let is_heard = async || {
        let reply = timeout(Duration::from_secs(30), hub.get("/publish")).await;
        reply.expect("the listener has gone").ok().json().is_number()
    };
    eventually("it listens", async || is_heard().await.then_some(())).await;
    while !has_used_three_limits(&cluster) {
        assert!(is_heard().await);
    }
}

#[tokio::test]
async fn each_message_from_another_object_renews_the_processor_time() {
    listen_by("socket").await;
}

#[tokio::test]
async fn a_backlog_of_short_messages_is_not_taken_for_a_loop() {
    const MESSAGES: u64 = 500;
    let (_cluster, hub, listener) = start_listener().await;
    listener.get("/listen/socket").await.ok();
    assert_eq!(hub.get(&format!("/burst/{MESSAGES}")).await.ok().json(), MESSAGES);
}

#[tokio::test]
async fn a_backlog_on_a_hibernating_socket_is_not_taken_for_a_loop() {
    let (_cluster, _, listener) = start_listener().await;
    assert_eq!(listener.get("/flood/200").await.ok().json(), 200);
}

#[tokio::test]
async fn each_call_on_a_callback_renews_the_processor_time() {
    listen_by("callback").await;
}

#[tokio::test]
async fn each_message_from_a_client_renews_a_functions_processor_time() {
    let (cluster, _, listener) = start_listener().await;
    let mut socket = listener.websocket("/talk").await;
    while !has_used_three_limits(&cluster) {
        exchange(&mut socket).await.expect("the socket has closed");
    }
}

#[tokio::test]
async fn answers_to_its_own_calls_do_not_save_a_loop() {
    let (cluster, _, listener) = start_listener().await;
    assert!(listener.get("/poll").await.status.is_server_error());
    let is_logged = async || cluster.logs().contains("exceeded its CPU time limit").then_some(());
    eventually("it was stopped for its CPU time", is_logged).await;
}

/// A process may use 352 MB here.
async fn start_with_small_heaps() -> Cluster {
    let cluster = Cluster::start(1).await;
    assert!(cluster.run(&["tenant", "limits", "dev", "--memory-mb", "32"]).await.status.success());
    cluster
}

/// Reads only the head of the answer, and gives the kernel little room for more.
async fn open(app: &App, path: &str, headers: &str, expected: &str) -> BufReader<TcpStream> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(32 << 10).unwrap();
    socket2::SockRef::from(&socket).set_tcp_mss(1400).unwrap();
    let mut stream = BufReader::new(socket.connect(app.address()).await.unwrap());
    let request = format!("GET {path} HTTP/1.1\r\nHost: {}\r\n{headers}\r\n", app.host);
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while stream.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    assert!(head.contains(expected), "{head}");
    stream
}

async fn download_slowly(path: &str) {
    let cluster = start_with_small_heaps().await;
    let create = cluster.account.request(&client(), Method::POST, "/r2/buckets");
    api_result(create.json(&json!({"name": "files"}))).await.unwrap();
    let bucket = json!({"type": "r2_bucket", "name": "R2", "bucket_name": "files"});
    let files = cluster.deploy(hub().binding(bucket)).await;
    files.post("/put", vec![0; FILE_BYTES]).await.ok();
    let service = json!({"type": "service", "name": "FILES", "service": "hub"});
    let gateway = cluster.deploy(beside_hub("gateway").binding(service)).await;

    let (app, mut downloads) = (if path == "/file" { files } else { gateway }, Vec::new());
    for _ in 0..600 {
        downloads.push(open(&app, path, "", "200 OK").await);
    }
    // The watchdog's chance to be wrong.
    tokio::time::sleep(Duration::from_secs(1)).await;
    for download in downloads.iter_mut().step_by(150) {
        download.read_exact(&mut vec![0; FILE_BYTES]).await.expect("a download was cut");
    }
}

#[tokio::test]
async fn slow_downloads_are_not_taken_for_their_functions_memory() {
    download_slowly("/file").await;
}

#[tokio::test]
async fn slow_downloads_are_not_taken_for_the_memory_of_a_service() {
    download_slowly("/through").await;
}

#[tokio::test]
async fn compressed_sockets_are_not_taken_for_their_functions_memory() {
    const UPGRADE: &str = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Extensions: permessage-deflate\r\n";
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let cluster = start_with_small_heaps().await;
    // The glue can't see what such a handler returns, so its process stays in the sockets' way.
    let code = include_str!("passing.js").replace("export default", "const handlers =")
        + "export default { get fetch() { return handlers.fetch; } };";
    let hub = Script::new("hub", &code).object("HUB", "Hub");
    let app = cluster.deploy(hub.set("compatibility_date", json!("2026-12-01"))).await;
    let mut sockets = Vec::new();
    for _ in 0..2000 {
        let mut socket = open(&app, "/greeted", UPGRADE, "permessage-deflate").await;
        socket.read_exact(&mut vec![0; 65_536]).await.expect("a socket has closed");
        sockets.push(socket);
    }
    // The watchdog's chance to be wrong.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!cluster.logs().contains("exceeded its memory limit"));
}
