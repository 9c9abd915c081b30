//! Bodies, tunnels and sockets that break. Their reader sees all that was sent, or an error.

use leasehold_testbed::{Fleet, Launch, expected_failure, within};
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::*;

const SINKS: [&str; 5] = ["object", "request", "answered", "service", "loopback"];
const CHUNKED: &str = "transfer-encoding: chunked\r\n\r\n5\r\nfirst\r\n";
const SIZED: &str = "content-length: 10\r\n\r\nfirst";

/// To a socket that the node holds itself, and to one that goes through its handler's process.
const WAYS: [&str; 2] = ["socket", "passed"];

async fn boxes(nodes: usize) -> (Fleet, App) {
    let fleet = Fleet::start_with(1, vec![Launch::default(); nodes]).await;
    let inner = json!({ "type": "service", "name": "INNER", "service": "ends", "entrypoint": "Inner" });
    let script = Script::new("ends", include_str!("ends.js")).object("BOXES", "Box").binding(inner);
    let app = fleet.deploy(script).await;
    app.get_when_served("/seen").await;
    (fleet, app)
}

async fn seen_once(app: &App, name: &str, is_reached: impl Fn(&str) -> bool) -> String {
    let seen = async || Some(app.get_when_served(&format!("/seen?name={name}")).await.text());
    eventually(&format!("{name} has got further"), async || seen().await.filter(|it| is_reached(it))).await
}

async fn outcome(app: &App, name: &str) -> String {
    seen_once(app, name, |it| it != "nothing" && !it.starts_with("begun")).await
}

async fn begin_upload(app: &App, query: &str, rest: &str) -> TcpStream {
    let mut client = TcpStream::connect(app.address()).await.unwrap();
    let request = format!("PUT /send?{query} HTTP/1.1\r\nhost: {}\r\n{rest}", app.host);
    client.write_all(request.as_bytes()).await.unwrap();
    client
}

#[tokio::test]
async fn an_upload_arrives_whole_with_its_length_or_fails_if_its_client_breaks_off() {
    let (_fleet, app) = boxes(2).await;
    let uploads = [
        (CHUNKED, "5\r\n half\r\n0\r\n\r\n", "read first half of null"),
        (SIZED, " half", "read first half of 10"),
        (CHUNKED, "", "threw"),
        (SIZED, "", "threw"),
    ];
    for (round, (start, rest, expected)) in uploads.into_iter().enumerate() {
        let ways = SINKS.into_iter().flat_map(|to| [(to, ""), (to, "inObject")]);
        join_all(ways.map(async |(to, place)| {
            let name = format!("{to}-{place}-{round}");
            let mut client =
                begin_upload(&app, &format!("name={name}&from=client&to={to}&{place}"), start).await;
            seen_once(&app, &name, |it| it == "begun first").await;
            client.write_all(rest.as_bytes()).await.unwrap();
            let _kept = (!rest.is_empty()).then_some(client);
            assert_eq!(outcome(&app, &name).await, expected, "{name}");
        }))
        .await;
    }
}

#[tokio::test]
async fn a_body_whose_source_fails_fails_its_reader_and_its_sender() {
    let (_fleet, app) = boxes(2).await;
    for from in ["stream", "sized", "short", "response", "rpc"] {
        let ways = SINKS.into_iter().flat_map(|to| [(to, ""), (to, "inObject")]);
        join_all(ways.map(async |(to, place)| {
            let name = format!("{from}-{to}-{place}");
            let reply = app.get(&format!("/send?name={name}&from={from}&to={to}&{place}")).await;
            assert_eq!((reply.status.as_u16(), &*outcome(&app, &name).await), (500, "threw"), "{name}");
        }))
        .await;
    }
}

#[tokio::test]
async fn a_body_whose_source_fails_is_not_ended_for_a_server_outside() {
    let (fleet, app) = boxes(1).await;
    let server = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let query = format!("name=both&from=stream&to=outside&outside=http://{}/", server.local_addr().unwrap());
    let _sender = begin_upload(&app, &query, "\r\n").await;
    let (mut connection, _) = server.accept().await.unwrap();
    read_until(&mut connection, "first\r\n").await;
    // The stream fails once an object of its name has had five bytes.
    let _trigger = begin_upload(&app, "name=both&from=client&to=object", CHUNKED).await;
    assert!(connection.read_u8().await.is_err(), "the body was given its last chunk");
}

#[tokio::test]
async fn nor_is_that_of_a_service_worker_script() {
    let fleet = Fleet::start(1, 1).await;
    let server = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let code = format!(
        "const crypto = 'its own';
        addEventListener('fetch', (event) => {{
            const {{ readable, writable }} = new IdentityTransformStream();
            const writer = writable.getWriter();
            writer.write('first').then(() => event.request.text()).then(() => writer.abort());
            event.respondWith(fetch('http://{}/', {{ method: 'PUT', body: readable }}));
        }})",
        server.local_addr().unwrap()
    );
    let script =
        Script::new("classic", &code).set("main_module", json!(null)).set("body_part", json!("index.js"));
    let mut client = begin_upload(&fleet.deploy(script).await, "", SIZED).await;
    let (mut connection, _) = server.accept().await.unwrap();
    read_until(&mut connection, "first\r\n").await;
    client.write_all(b" half").await.unwrap();
    assert!(connection.read_u8().await.is_err(), "the body was given its last chunk");
}

async fn read_until(connection: &mut TcpStream, end: &str) -> String {
    let mut received = String::new();
    while !received.ends_with(end) {
        received.push(connection.read_u8().await.unwrap().into());
    }
    received
}

#[tokio::test]
async fn a_server_outside_gets_a_streamed_body_as_it_was_sent() {
    let (fleet, app) = boxes(1).await;
    let server = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let query = format!("name=any&from=client&to=outside&outside=http://{}/", server.local_addr().unwrap());
    let mut client = begin_upload(&app, &query, CHUNKED).await;
    let (mut connection, _) = server.accept().await.unwrap();
    let start = read_until(&mut connection, "first\r\n").await;
    assert!(!start.contains("leasehold-last-word"), "{start}");
    client.write_all(b"0\r\n\r\n").await.unwrap();
    assert_eq!(read_until(&mut connection, "\r\n\r\n").await, "0\r\n\r\n");
}

#[tokio::test]
async fn a_body_fails_if_its_sender_is_reset_while_the_answer_is_being_relayed() {
    let (fleet, app) = boxes(1).await;
    let mut client = begin_upload(&app, "name=duplex&from=endless&to=answered&inObject", "\r\n").await;
    read_until(&mut client, "begun").await;
    seen_once(&app, "duplex", |it| it == "begun first").await;
    app.get("/reset?inObject").await.ok();
    assert_eq!(outcome(&app, "duplex").await, "threw");

    let server = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let query =
        format!("name=any&from=endless&to=outside&inObject&outside=http://{}/", server.local_addr().unwrap());
    let mut client = begin_upload(&app, &query, "\r\n").await;
    let (mut connection, _) = server.accept().await.unwrap();
    read_until(&mut connection, "first\r\n").await;
    connection
        .write_all(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n5\r\nbegun\r\n")
        .await
        .unwrap();
    read_until(&mut client, "begun").await;
    app.get("/reset?inObject").await.ok();
    assert!(connection.read_u8().await.is_err(), "the body was given its last chunk");
}

#[tokio::test]
async fn an_upload_fails_if_the_node_that_it_came_in_at_dies() {
    let (fleet, app) = boxes(2).await;
    let names = Vec::from_iter((0..16).map(|index| format!("file-{index}")));
    let begin = async |name: &String| {
        let client = begin_upload(&app.via(1), &format!("name={name}&from=client&to=object"), CHUNKED).await;
        seen_once(&app, name, |it| it == "begun first").await;
        client
    };
    let _clients = join_all(names.iter().map(begin)).await;
    fleet.nodes[1].kill();
    // The objects of that node died with it, and never saw an end.
    let seen = async || join_all(names.iter().map(|name| seen_once(&app, name, |_| true))).await;
    let has_ends = |seen: &Vec<String>| seen.iter().any(|it| it != "begun first");
    let seen = eventually("some have ended", async || Some(seen().await).filter(has_ends)).await;
    assert!(seen.iter().all(|it| it == "threw" || it == "begun first"), "{seen:?}");
}

#[tokio::test]
async fn a_tcp_connection_that_is_reset_is_not_read_as_ended() {
    let (fleet, app) = boxes(1).await;
    let server = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let path = format!("/tcp?to={}", server.local_addr().unwrap());
    for (linger, expected) in [(None, "read first"), (Some(Duration::ZERO), "threw")] {
        let answer = async {
            let (mut connection, _) = server.accept().await.unwrap();
            connection.write_all(b"first").await.unwrap();
            // A reset that comes sooner may fail the connecting, which is an error anyway.
            sleep(Duration::from_millis(300)).await;
            SockRef::from(&connection).set_linger(linger).unwrap();
        };
        assert_eq!(tokio::join!(app.get(&path), answer).0.ok().text(), expected);
    }
}

#[tokio::test]
async fn an_object_gets_every_message_of_a_client_that_leaves_without_a_close_frame() {
    let (_fleet, app) = boxes(2).await;
    // The longer ones are more than a process sends ahead.
    join_all((0..16).zip([126_u16, 20_000].into_iter().cycle()).map(async |(name, bytes)| {
        let mut socket = app.websocket(&format!("/{}?name={name}", WAYS[name / 8])).await;
        let frame = [&b"\x81\xfe"[..], &bytes.to_be_bytes(), &[0; 4], &vec![b'x'; bytes.into()]].concat();
        socket.get_mut().write_all(&frame.repeat(20)).await.unwrap();
        drop(socket);
        assert_eq!(outcome(&app, &name.to_string()).await, "closed after 20");
    }))
    .await;
}

#[tokio::test]
async fn a_clients_own_ping_is_not_taken_for_the_nodes() {
    let (_fleet, app) = boxes(1).await;
    for (name, way) in (0..60).map(|name| (name.to_string(), WAYS[name % 2])) {
        let mut socket = app.websocket(&format!("/{way}?name={name}")).await;
        socket.get_mut().write_all(b"\x89\x93\0\0\0\x002027-01-09 16:13:23").await.unwrap();
        socket.get_mut().read_exact(&mut [0; 21]).await.unwrap();
        socket.get_mut().write_all(&b"\x81\x81\0\0\0\0x".repeat(3)).await.unwrap();
        drop(socket);
        assert_eq!(outcome(&app, &name).await, "closed after 3");
    }
}

#[tokio::test]
async fn a_busy_process_passes_on_the_last_messages_of_clients_that_leave_together() {
    let (_fleet, app) = boxes(1).await;
    for (round, way) in WAYS.repeat(3).into_iter().enumerate() {
        let names = Vec::from_iter((0..400).map(|name| format!("{round}-{name}")));
        let sockets = names.iter().map(async |name| app.websocket(&format!("/{way}?name={name}")).await);
        for mut socket in join_all(sockets).await {
            socket.get_mut().write_all(&b"\x81\x81\0\0\0\0x".repeat(3)).await.unwrap();
        }
        let first = within(std::time::Duration::from_secs(9), outcome(&app, &names[0])).await;
        first.expect("its close waited for the end of the node's patience");
        for name in names {
            assert_eq!(outcome(&app, &name).await, "closed after 3");
        }
    }
}

/// The node passes such an end on after 10 s, and the process then reads it together with the messages.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_is_never_idle_passes_on_the_last_messages_of_a_client_that_leaves() {
    let (fleet, app) = boxes(1).await;
    let sockets = join_all(WAYS.map(async |way| app.websocket(&format!("/{way}?name={way}")).await)).await;
    let runtimes = fleet.nodes[0].runtimes();
    let used = || runtimes.iter().map(|it| it.own_cpu_seconds()).sum::<f64>();
    let before = used();
    let leave = async {
        eventually("it computes", async || (used() > before + 0.5).then_some(())).await;
        for mut socket in sockets {
            socket.get_mut().write_all(&b"\x81\x81\0\0\0\0x".repeat(3)).await.unwrap();
        }
    };
    tokio::join!(app.get("/compute"), leave).0.ok();
    assert_eq!(outcome(&app, "socket").await, "closed after 3");
    let seen = outcome(&app, "passed").await;
    expected_failure("closed after 0", async { assert_eq!(seen, "closed after 3") }).await;
}

#[tokio::test]
async fn a_client_that_sends_all_of_a_large_upload_before_it_reads_gets_an_early_answer() {
    let (_fleet, app) = boxes(1).await;
    let mut client = TcpStream::connect(app.address()).await.unwrap();
    let (body, mut status) = (vec![0; 30 << 20], [0; 12]);
    let head = format!("PUT /seen HTTP/1.1\r\nhost: {}\r\ncontent-length: {}\r\n\r\n", app.host, body.len());
    client.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    client.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}

#[tokio::test]
async fn a_fetch_with_a_streamed_body_keeps_its_options() {
    let (_fleet, app) = boxes(1).await;
    assert_eq!(app.post("/manual", "sent").await.ok().json(), json!([0x1f, 0x8b]));
}

#[tokio::test]
async fn a_large_request_follows_a_stubs_redirect() {
    let (_fleet, app) = boxes(1).await;
    let outcome = app.get("/large").await.ok().text();
    assert_eq!(outcome, "followed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_worker_script_may_declare_names_that_the_glue_uses() {
    let fleet = Fleet::start(1, 1).await;
    let declarations = [
        "var fetch = fetch || 1;",
        "const Cloudflare = {};",
        "function Cloudflare() {}",
        "class Proxy {} class Reflect {}",
    ];
    for (index, declaration) in declarations.into_iter().enumerate() {
        let code = format!(
            "{declaration} addEventListener('fetch', (event) => event.respondWith(new Response('ok')));"
        );
        let script = Script::new(&format!("classic{index}"), &code).set("main_module", json!(null));
        let app = fleet.deploy(script.set("body_part", json!("index.js"))).await;
        assert_eq!(app.get_when_served("/").await.text(), "ok");
    }
}

/// HTTP forbids it, though stock workerd sends it.
#[tokio::test]
async fn a_response_with_a_control_character_in_a_header_is_refused_as_that() {
    let cluster = Cluster::start(1).await;
    let code =
        "export default { fetch: ({ url }) => new Response('', { headers: { mark: decodeURI(url) } }) }";
    let app = cluster.deploy(Script::new("marks", code)).await;
    app.get_when_served("/%09").await;
    let reply = app.get("/%1b").await;
    assert!(reply.status == 502 && reply.text().contains("control character"), "{}", reply.text());
}
