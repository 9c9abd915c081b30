//! WebSockets from real clients to objects.

use std::process::Stdio;

use futures::{StreamExt, stream};
use leasehold_testbed::{
    Fleet, Launch, Process, Reply, Signal, WebSocket, eventually, exchange, expected_failure, tools, within,
};
use socket2::SockRef;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
    process::Command,
};

use super::*;

const MANY: usize = 20_000;

fn annexes_of(fleet: &Fleet) -> impl Iterator<Item = Process> + use<> {
    fleet.nodes[0].family().into_iter().filter(|process| {
        std::fs::read(format!("/proc/{}/cmdline", process.pid))
            .is_ok_and(|line| line == b"leasehold\0annex\0")
    })
}

#[tokio::test]
async fn a_hibernated_object_wakes_with_its_name_and_its_sockets_on_every_node() {
    let (_cluster, app) = start(3).await;
    let mut sockets = join_all((0..3).map(async |node| app.via(node).websocket("/hall/socket").await)).await;
    let before = exchange(&mut sockets[0]).await.unwrap();
    // workerd puts an object to sleep after 10 s.
    sleep(Duration::from_secs(13)).await;
    for socket in &mut sockets {
        let after = exchange(socket).await.unwrap();
        assert_ne!(after["life"], before["life"]);
        assert_eq!((&after["name"], &after["sockets"]), (&json!("hall"), &json!(3)));
    }
}

#[tokio::test]
async fn the_sockets_of_a_paused_owner_close_while_others_answer() {
    let (cluster, app) = start(3).await;
    let join = async |room| app.websocket(&format!("/{room}/socket")).await;
    let mut sockets = join_all((0..40).map(join)).await;
    let before = join_all(sockets.iter_mut().map(exchange)).await;
    cluster.node(2).process.family().into_iter().for_each(|process| process.pause());

    let after = within(Duration::from_secs(15), join_all(sockets.iter_mut().map(exchange)));
    let after = after.await.expect("a socket neither answered nor closed");
    assert!((1..40).contains(&after.iter().flatten().count()), "{after:?}");
    for (room, (before, after)) in before.iter().zip(after).enumerate() {
        match after {
            Some(after) => assert_eq!(after["name"], before.as_ref().unwrap()["name"]),
            None => assert_eq!(app.get_when_served(&format!("/{room}/about")).await.json()["sockets"], 0),
        }
    }
}

/// Only the paused node has the client's connection, so nothing can close it sooner.
#[tokio::test]
async fn a_socket_that_came_in_at_a_paused_node_closes() {
    let (cluster, app) = start(3).await;
    let join = async |room| app.via(2).websocket(&format!("/{room}/socket")).await;
    let mut sockets = join_all((0..40).map(join)).await;
    let paused = cluster.node(2).process.family();
    paused.iter().for_each(|process| process.pause());
    let during = tokio::time::timeout(Duration::from_secs(9), sockets[0].next()).await.is_ok();
    let rooms =
        join_all((0..40).map(async |room| app.get_when_served(&format!("/{room}/about")).await)).await;
    paused.iter().for_each(|process| process.resume());

    // Once it wakes, none answers for an object that has moved meanwhile.
    for (socket, room) in sockets.iter_mut().zip(rooms) {
        assert!(room.json()["sockets"] != 0 || exchange(socket).await.is_none());
    }
    expected_failure("stayed open", async { assert!(during, "it stayed open and silent") }).await;
}

/// The clients are in two processes, since one may have no more than 20,000 descriptors.
#[tokio::test]
async fn one_node_holds_twenty_thousand_clients_of_one_object() {
    let (cluster, app) = start(1).await;
    let node = cluster.node(0).process;
    app.get("/stadium/about").await.ok();
    let (descriptors_before, bytes_before) = (node.descriptors(), node.memory_bytes());
    let fallback = format!("{}/operator/tenants/dev/fallback/rooms", cluster.account.api_url);
    api_result(client().put(fallback).bearer_auth(&cluster.account.api_token)).await.unwrap();

    let mut crowds = [(); 2].map(|()| {
        let mut command = Command::new(tools::node24());
        command.arg(tools::repository("crates/leasehold/tests/cluster/calls/crowd.js"));
        command.args([format!("ws://{}/stadium/socket", app.address()), (MANY / 2).to_string()]);
        let mut crowd = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        (BufReader::new(crowd.stdout.take().unwrap()).lines(), crowd)
    });
    let mut all_say = async |expected: &str| {
        for (lines, _) in &mut crowds {
            assert_eq!(lines.next_line().await.unwrap().as_deref(), Some(expected));
        }
    };
    all_say("joined").await;
    assert_eq!(app.get("/stadium/about").await.ok().json()["sockets"], MANY);
    let megabytes: Vec<_> = node.family().iter().map(|process| process.memory_bytes() >> 20).collect();
    let each = (node.memory_bytes() - bytes_before) / MANY as u64;
    println!("{each} bytes a socket; {megabytes:?} MiB in all, then by process");

    app.get("/stadium/announce/7").await.ok();
    all_say("heard 7").await;
    all_say("answered 20").await;
    let freed = async || (node.descriptors() < descriptors_before + 300).then_some(());
    eventually("the node has closed them", freed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_short_of_descriptors_serves_on_and_outlives_its_annexes() {
    let launch = Launch::inside(&["prlimit", "--nofile=1000"]);
    let fleet = Fleet::start_with(1, vec![launch]).await;
    let app = fleet.deploy(rooms("rooms")).await;
    let mirror =
        fleet.deploy(Script::new("mirror", "export default { fetch: (it) => new Response(it.body) }")).await;
    let join = async |_| app.websocket("/hall/socket").await;
    let mut sockets: Vec<_> = stream::iter(0..600).map(join).buffered(8).collect().await;

    // The node closes this connection as soon as it has written the end of the answer.
    let body: Vec<_> = (0..2_000_000u32).flat_map(u32::to_le_bytes).collect();
    let echo = mirror.request(Method::POST, "/").header("connection", "close").body(body.clone());
    assert!(Reply::to(echo).await.ok().body == body);
    assert!(join_all(sockets.iter_mut().map(exchange)).await.iter().all(Option::is_some));

    // An object's connection for `fetch` is lent too. A process's for RPC is not, and keeps calls in order.
    let late = fleet.deploy(rooms("late")).await;
    late.get("/guest/visit/1").await.ok();

    let annexes = || annexes_of(&fleet);
    annexes().for_each(Process::kill);
    let answers = join_all(sockets.iter_mut().map(exchange)).await;
    assert!(answers[0].is_some() && answers[599].is_none(), "only the later sockets were lent");
    assert!(exchange(&mut join(0).await).await.is_some());
    assert_eq!(late.get("/guest/burst/0").await.ok().json(), 40);
    assert_eq!(late.get("/guest/visit/3").await.json()["retryable"], true);
    assert_eq!(late.get_when_served("/guest/visit/3").await.json(), 3);

    let mut sockets: Vec<_> = stream::iter(0..200).map(join).buffered(8).collect().await;
    let hung = annexes().next().unwrap();
    hung.pause();
    assert!(exchange(&mut sockets[199]).await.is_none());
    // The kernel closes a killed process's sockets just before it shows it as ended.
    tokio::time::timeout(Duration::from_secs(1), hung.ended()).await.expect("the node has killed it");
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_pile_up_leave_descriptors_for_the_store_and_for_other_requests() {
    let fleet = Fleet::start_with(1, vec![Launch::inside(&["prlimit", "--nofile=1000"])]).await;
    let silent = tokio::net::TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let code = "export default { fetch: (_, env) =>
        fetch(env.URL).catch(() => scheduler.wait(8000)).then(() => new Response()) }";
    let url = format!("http://{}/", silent.local_addr().unwrap());
    let waiter = fleet.deploy(Script::new("waiter", code).var("URL", url)).await;
    let hasty =
        fleet.deploy(Script::new("hasty", "export default { fetch: () => new Response('no') }")).await;
    let app = fleet.deploy(rooms("rooms")).await;

    let mut socket = app.websocket("/hall/socket").await;

    let meanwhile = async {
        let node = fleet.nodes[0].process;
        eventually("they have piled up", async || (node.descriptors() > 750).then_some(())).await;
        assert_eq!(app.get("/hall/burst/0").await.ok().json(), 40);
        // Its process closes the connection with most of this unread.
        let upload = hasty.request(Method::POST, "/").body(vec![0; 900_000]);
        assert_eq!(Reply::to(upload).await.ok().text(), "no");
        drop(silent);
    };
    let (replies, ()) = tokio::join!(join_all((0..900).map(|_| waiter.get("/"))), meanwhile);
    let refusals =
        replies.iter().filter(|reply| reply.text().contains("This function is overloaded")).count();
    assert_eq!(refusals, 0, "requests that only wait were refused");
    replies.into_iter().for_each(|reply| drop(reply.ok()));
    let log = std::fs::read_to_string(&fleet.nodes[0].log).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
    assert!(exchange(&mut socket).await.is_some());
}

/// Together they need more descriptors than one process has.
#[tokio::test(flavor = "multi_thread")]
async fn calls_on_bindings_that_pile_up_in_a_stall_all_finish() {
    let fleet = Fleet::start_with(1, vec![Launch::inside(&["prlimit", "--nofile=1000"])]).await;
    let create = fleet.account().await.request(&client(), Method::POST, "/storage/kv/namespaces");
    let namespace = api_result(create.json(&json!({ "title": "items" }))).await.unwrap()["id"].clone();
    let code = "export default { fetch({ url }, env) {
        const puts = Promise.all(Array.from({ length: 20 }, (_, n) => env.KV.put(`${url}/${n}`, 'v')));
        const { readable, writable } = new IdentityTransformStream();
        const out = writable.getWriter();
        out.write('are ').then(() => puts).then(() => 'saved', String).then((end) => out.write(end)).then(() => out.close());
        return new Response(readable);
    } }";
    let binding = json!({ "type": "kv_namespace", "name": "KV", "namespace_id": namespace });
    let app = fleet.deploy(Script::new("saver", code).binding(binding)).await;
    assert_eq!(app.get_when_served("/first").await.text(), "are saved");

    fleet.minio.process().pause();
    let mut responses = Vec::new();
    for index in 0..30 {
        responses.push(app.request(Method::GET, &format!("/{index}")).send().await.unwrap());
    }
    fleet.minio.process().resume();
    for response in responses {
        assert_eq!(response.text().await.unwrap(), "are saved");
    }
}

/// A node that lends each new client's connection, for as long as the sockets are kept.
async fn crowded() -> (Fleet, App, Vec<WebSocket>) {
    let fleet = Fleet::start_with(1, vec![Launch::inside(&["prlimit", "--nofile=1000"])]).await;
    let app = fleet.deploy(rooms("rooms")).await;
    let join = async |_| app.websocket("/hall/socket").await;
    let sockets = stream::iter(0..600).map(join).buffered(8).collect().await;
    assert!(annexes_of(&fleet).next().is_some(), "new connections are not lent");
    (fleet, app, sockets)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tcp_reset_reaches_a_function_whose_connection_is_lent() {
    let (fleet, _, _sockets) = crowded().await;
    let server = tokio::net::TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let code = "import { connect } from 'cloudflare:sockets';
        export default { fetch: (_, { TO }) =>
            new Response(connect(TO).readable).text().catch(() => 'threw').then((text) => new Response(text)) }";
    let app = fleet.deploy(Script::new("reader", code).var("TO", server.local_addr().unwrap())).await;
    let (mut replies, mut connections) = (Vec::new(), Vec::new());
    // Each takes three of the node's descriptors, until it has used three quarters of them.
    while connections.len() < 100 {
        replies.push(tokio::spawn(Reply::to(app.request(Method::GET, "/"))));
        connections.push(server.accept().await.unwrap().0);
    }
    sleep(Duration::from_secs(1)).await;
    connections.into_iter().for_each(|it| SockRef::from(&it).set_linger(Some(Duration::ZERO)).unwrap());
    let replies = Vec::from_iter(join_all(replies).await.into_iter().map(|it| it.unwrap().ok().text()));
    assert!(replies.iter().all(|it| it == "threw"), "a reset was read as the end");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tcp_connection_that_is_lent_carries_all_its_bytes_and_ends_cleanly() {
    let (fleet, _, _sockets) = crowded().await;
    let server = tokio::net::TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let code = "import { connect } from 'cloudflare:sockets';
        export default { async fetch(_, { TO }) {
            const socket = connect(TO);
            await socket.writable.getWriter().write(new Uint8Array(300_000));
            return Response.json((await new Response(socket.readable).bytes()).length);
        } }";
    let app = fleet.deploy(Script::new("writer", code).var("TO", server.local_addr().unwrap())).await;
    let (mut replies, mut connections) = (Vec::new(), Vec::new());
    while connections.len() < 100 {
        replies.push(tokio::spawn(Reply::to(app.request(Method::GET, "/"))));
        connections.push(server.accept().await.unwrap().0);
    }
    for mut connection in connections {
        let mut bytes = vec![0; 300_000];
        connection.read_exact(&mut bytes).await.unwrap();
        connection.write_all(&bytes).await.unwrap();
    }
    join_all(replies).await.into_iter().for_each(|it| assert_eq!(it.unwrap().ok().text(), "300000"));
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_never_hang_up_leave_nothing_in_an_annex() {
    let (fleet, app, _sockets) = crowded().await;
    let lent = || annexes_of(&fleet).map(Process::descriptors).sum::<usize>();
    let before = lent();

    let mut clients = Vec::new();
    for _ in 0..100 {
        let mut client = TcpStream::connect(app.address()).await.unwrap();
        client.write_all(b"GET / HTTP/1.1\r\nhost: nobody\r\nconnection: close\r\n\r\n").await.unwrap();
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("for this host and path.\n"), "{answer}");
        clients.push(client);
    }
    eventually("the annex has closed them", async || (lent() <= before).then_some(())).await;
}

/// A client that reads nothing has the start of its answer in the kernel, the next 64 KiB in the annex,
/// and the rest in the node. So some answer's end is in the annex once the longer ones have been read.
#[tokio::test(flavor = "multi_thread")]
async fn a_draining_node_waits_for_the_ends_of_answers_that_are_in_an_annex() {
    let (fleet, _, _sockets) = crowded().await;
    let code = "export default { fetch: ({ headers }) => new Response('x'.repeat(headers.get('bytes'))) }";
    let app = fleet.deploy(Script::new("long", code)).await;
    let mut clients = Vec::new();
    for bytes in (1..=6).rev().map(|step| step * 48_000) {
        // With small packets and a small window, the kernel takes about 100 KB.
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        SockRef::from(&socket).set_tcp_mss(536).unwrap();
        let mut client = socket.connect(app.address()).await.unwrap();
        let request = format!("GET / HTTP/1.1\r\nhost: {}\r\nbytes: {bytes}\r\n\r\n", app.host);
        client.write_all(request.as_bytes()).await.unwrap();
        client.peek(&mut [0]).await.unwrap();
        clients.push((bytes, client));
    }

    fleet.nodes[0].signal(Signal::TERM);
    for (bytes, mut client) in clients {
        // A node that has nothing more to write exits in less, unless it waits for its annex.
        sleep(Duration::from_secs(1)).await;
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        assert_eq!(body.len(), bytes, "{head}");
    }
    fleet.nodes[0].ended().await;
    let log = std::fs::read_to_string(&fleet.nodes[0].log).unwrap();
    assert!(!log.contains("cutting the requests"), "{log}");
}
