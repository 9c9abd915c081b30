//! What an object sends to a crowd is gathered and spread by the nodes, and each socket sees no difference.

use std::time::Instant;

use futures::{SinkExt, StreamExt, stream};
use leasehold_testbed::{
    Fleet, Launch, PATIENCE, Pauses, Signal, Treatment, WebSocket, tungstenite::Message,
};
use tokio::{io::AsyncWriteExt, time::timeout};

use super::*;

const GATHERED: &str = "leasehold_socket_messages_gathered_total";
const HANDED_OVER: &str = "leasehold_sockets_handed_over_total";

fn stages(version: u32) -> Script {
    let script = Script::new("stages", include_str!("broadcasts.js")).object("STAGES", "Stage");
    let script = script.set("compatibility_date", json!("2026-12-01")).var("VERSION", version);
    if version > 1 { script.again() } else { script }
}

async fn total(fleet: &Fleet, metric: &str) -> f64 {
    join_all(fleet.nodes.iter().map(|node| fleet.metric(node, metric))).await.iter().sum()
}

async fn hear(socket: &mut WebSocket) -> String {
    match timeout(PATIENCE, socket.next()).await.expect("the socket hangs") {
        Some(Ok(Message::Text(text))) => text.trim_end().into(),
        Some(Ok(Message::Binary(bytes))) => format!("bytes {}", String::from_utf8_lossy(&bytes)),
        Some(Ok(Message::Pong(bytes))) => format!("pong {}", String::from_utf8_lossy(&bytes)),
        Some(Ok(Message::Close(Some(close)))) => format!("close {} {}", close.code, close.reason),
        _ => "broken".into(),
    }
}

async fn all_hear(sockets: &mut [WebSocket], expected: &str) {
    assert_eq!(join_all(sockets.iter_mut().map(hear)).await, vec![expected; sockets.len()]);
}

/// They take turns among the nodes and the `ways`.
async fn join(fleet: &Fleet, app: &App, count: usize, ways: &[&str]) -> Vec<WebSocket> {
    let join = async |number: usize| {
        let path = format!("/a/{}/{number}", ways[number % ways.len()]);
        app.via(number % fleet.nodes.len()).websocket(&path).await
    };
    let mut sockets: Vec<_> = stream::iter(0..count).map(join).buffered(32).collect().await;
    all_hear(&mut sockets, "welcome").await;
    eventually("their object gathers", async || {
        let before = total(fleet, GATHERED).await;
        app.get("/a/announce/0").await.ok();
        (total(fleet, GATHERED).await > before).then_some(())
    })
    .await;
    let last = app.get("/a/announce/0").await.text();
    join_all(sockets.iter_mut().map(async |socket| while hear(socket).await != last {})).await;
    sockets
}

async fn crowd(nodes: usize, count: usize, ways: &[&str]) -> (Fleet, App, Vec<WebSocket>) {
    let fleet = Fleet::start(1, nodes).await;
    let app = fleet.deploy(stages(1)).await;
    for node in &fleet.nodes {
        let has_its_share = async || fleet.shards_of(node).await.filter(|it| *it >= 240 / nodes as u64);
        eventually("it has its share", has_its_share).await;
    }
    let sockets = join(&fleet, &app, count, ways).await;
    (fleet, app, sockets)
}

async fn improvise(app: &App, sockets: &mut [WebSocket], seed: u32) {
    let listen = async |socket: &mut WebSocket| {
        let mut heard = Vec::new();
        loop {
            match hear(socket).await {
                last if last == "bytes end" => return heard,
                broken if broken == "broken" || broken.starts_with("close") => panic!("{broken}"),
                message => heard.push(message),
            }
        }
    };
    let play = async {
        let sent = app.get(&format!("/a/improvise/{seed}")).await.ok().json();
        let mut speaker = app.websocket("/a/plain/last").await;
        speaker.send(Message::binary(&b"end"[..])).await.unwrap();
        speaker.close(None).await.unwrap();
        while speaker.next().await.is_some() {}
        sent
    };
    let (sent, heard) = tokio::join!(play, join_all(sockets.iter_mut().map(listen)));
    for (number, heard) in heard.iter().enumerate() {
        assert_eq!(json!(heard), sent[number.to_string()], "listener {number}, with the seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_socket_hears_all_of_its_frames_in_order_and_then_its_close() {
    let (fleet, app, mut sockets) = crowd(2, 30, &["plain", "relayed", "late"]).await;
    assert_eq!(total(&fleet, HANDED_OVER).await, 20.0);
    for seed in 1..=6 {
        improvise(&app, &mut sockets, seed).await;
    }
    app.get("/a/end/0").await.ok();
    all_hear(&mut sockets, "goodbye").await;
    all_hear(&mut sockets, "close 4000 over").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_is_on_its_way_back_from_a_deploy() {
    let (fleet, app, mut sockets) = crowd(2, 30, &["plain"]).await;
    for version in 2..6 {
        fleet.deploy(stages(version)).await;
        improvise(&app, &mut sockets, version).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_misses_no_broadcast_through_deploys_and_a_drain() {
    let (mut fleet, app, mut sockets) = crowd(1, 60, &["plain"]).await;
    let (first, is_over) = (app.get("/a/announce/0").await.json().as_u64().unwrap(), Cell::new(false));
    let announce = async {
        while !is_over.get() {
            app.get("/a/announce/2000").await;
        }
        app.get_when_served("/a/announce/0").await.json().as_u64().unwrap()
    };
    let disturb = async {
        for version in 2..5 {
            fleet.deploy(stages(version)).await;
            let before = total(&fleet, GATHERED).await;
            eventually("it gathers again", async || {
                (total(&fleet, GATHERED).await > before + 500.0).then_some(())
            })
            .await;
        }
        fleet.add_node(Default::default()).await.ready().await;
        eventually("it has its share", async || {
            fleet.shards_of(&fleet.nodes[1]).await.filter(|it| *it > 120)
        })
        .await;
        fleet.nodes[1].terminate().await;
        is_over.set(true);
    };
    let last = Cell::new(u64::MAX);
    let listen = async |socket: &mut WebSocket| {
        for number in first.. {
            assert_eq!(hear(socket).await, number.to_string());
            if number >= last.get() {
                break;
            }
        }
    };
    let end = async {
        last.set(announce.await + 1);
        app.get("/a/announce/0").await.ok();
    };
    tokio::join!(end, disturb, join_all(sockets.iter_mut().map(listen)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_room_whose_shard_moves_again_stays_until_its_crowd_has_returned() {
    const CROWD: usize = 30;
    let pauses = Pauses::default();
    // A drain stands in for any move, so it does not wait for work first.
    let launch = || Launch::default().env("LEASEHOLD_FLAW", "drains-at-once");
    let mut fleet = Fleet::steady(1, vec![launch()]).await;
    fleet.deploy(stages(1)).await.get_when_served("/a/about/0").await;
    fleet.add_node(pauses.of(launch())).await.ready().await;
    // The entry is in another region, so it is the last heir.
    fleet.add_node(launch().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let [first, second, entry] = [0, 1, 2].map(|node| &fleet.nodes[node]);
    let app = App::new(&fleet.app("stages").host, vec![entry.address; 3]);
    let mut sockets = join(&fleet, &app, CROWD, &["plain"]).await;
    let mut announce = async || all_hear(&mut sockets, &app.get("/a/announce/0").await.ok().text()).await;

    let returns = pauses.hold("socket-seated-early");
    first.terminate().await;
    returns.reached().await;
    announce().await;
    second.process.signal(Signal::TERM);
    eventually("its shards have left", async || fleet.shards_of(entry).await.filter(|it| *it == 256)).await;
    // A room that did not wait would leave in under a second.
    let moved = Instant::now();
    while moved.elapsed() < Duration::from_secs(3) {
        announce().await;
    }
    drop(returns);
    second.process.ended().await;
    announce().await;
    let about = app.get("/a/about/0").await.json();
    assert!(about["sockets"] == CROWD && about["closes"] == json!([]), "{about}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_automatic_response_follows_the_broadcast_before_it() {
    let (_fleet, app, mut sockets) = crowd(2, 20, &["plain"]).await;
    for round in 0..20 {
        sockets[round].feed(Message::text("hello")).await.unwrap();
        sockets[round].send(Message::text("ping")).await.unwrap();
        all_hear(&mut sockets, "hello").await;
        assert_eq!(hear(&mut sockets[round]).await, "pong");

        let number = app.get("/a/announce/300000").await.text();
        join_all(sockets.iter_mut().map(|socket| socket.send(Message::text("ping")))).await;
        all_hear(&mut sockets, &number).await;
        all_hear(&mut sockets, "pong").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broadcast_waits_for_the_write_before_it() {
    const STORE_DELAY: Duration = Duration::from_secs(1);
    let (fleet, app, mut sockets) = crowd(2, 20, &["plain"]).await;
    fleet
        .store
        .treat(|request| if request.conditional { Treatment::Delay(STORE_DELAY) } else { Treatment::Pass });
    let began = Instant::now();
    let heard = join_all(sockets.iter_mut().map(async |socket| (hear(socket).await, began.elapsed())));
    let (answer, heard) = tokio::join!(app.get("/a/announce/0"), heard);
    // The store sees each request no sooner than half of its delay after it was sent.
    assert!(heard.iter().all(|(text, took)| *text == answer.text() && *took > STORE_DELAY / 2), "{heard:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_frame_to_a_crowd_takes_its_objects_memory_only_once() {
    let (fleet, app, mut sockets) = crowd(1, 1000, &["plain"]).await;
    let life = app.get("/a/about/0").await.json()["life"].clone();
    let number = app.get("/a/announce/1000000").await.ok().text();
    for mut socket in sockets.drain(500..) {
        assert_eq!(hear(&mut socket).await, number);
    }
    assert_eq!(app.get("/a/about/0").await.json()["life"], life);

    // The next instance sends before its sockets are back.
    drop(sockets.drain(100..));
    all_hear(&mut sockets, &number).await;
    fleet.deploy(stages(2)).await;
    let number = app.get("/a/announce/10000000").await.ok().text();
    for mut socket in sockets {
        assert_eq!(hear(&mut socket).await, number);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_falls_far_behind_is_closed_and_nobody_else() {
    let (_fleet, app, mut sockets) = crowd(2, 20, &["plain"]).await;
    // The object sends to the newest first, and that one's frames are not gathered until it lags.
    let slow = [sockets.remove(0), app.websocket("/a/plain/20").await];
    let mut numbers = Vec::new();
    for _ in 0..60 {
        numbers.push(app.get("/a/announce/1000000").await.ok().text());
        all_hear(&mut sockets, numbers.last().unwrap()).await;
    }
    for mut socket in slow {
        let mut heard = Vec::new();
        while heard.last().is_none_or(|it: &String| it.parse::<u32>().is_ok()) {
            heard.extend(Some(hear(&mut socket).await).filter(|it| it != "welcome"));
        }
        assert_eq!(heard.pop().unwrap(), "close 1012 The client is too far behind with its reading.");
        assert!(numbers.starts_with(&heard), "{heard:?}");
    }
    eventually("it hears of both", async || {
        (app.get("/a/about/0").await.json()["sockets"] == 19).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_gathers_sleeps_and_never_sees_its_feed() {
    let (fleet, app, mut sockets) = crowd(1, 20, &["plain"]).await;
    let before = app.get("/a/about/0").await.json();
    eventually("it sleeps", async || {
        (total(&fleet, "leasehold_socket_lists_total").await > 0.0).then_some(())
    })
    .await;
    let gathered = total(&fleet, GATHERED).await;
    all_hear(&mut sockets, &app.get("/a/announce/0").await.text()).await;
    let after = app.get("/a/about/0").await.json();
    assert!(after["life"] != before["life"] && after["sockets"] == 20, "{after}");
    assert!(total(&fleet, GATHERED).await > gathered);

    // Its feed ends with its last socket, or with its instance, and the next crowd gets another.
    drop(sockets);
    eventually("they have left", async || (app.get("/a/about/0").await.json()["sockets"] == 0).then_some(()))
        .await;
    let mut sockets = join(&fleet, &app, 40, &["plain"]).await;
    assert_eq!(app.get("/a/about/0").await.json()["closes"], json!(vec![1006; 20]));
    app.get("/a/abort/0").await;
    all_hear(&mut sockets, "broken").await;
    improvise(&app, &mut join(&fleet, &app, 40, &["plain"]).await, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_reads_a_socket_stays_in_its_way_whatever_headers_it_copies() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(stages(1)).await;
    for (way, expected) in [("relayed", "HELLO"), ("looped", "HELLO"), ("plain", "hello")] {
        let mut socket = app.websocket(&format!("/{way}/{way}/0")).await;
        socket.send(Message::text("hello")).await.unwrap();
        assert_eq!([hear(&mut socket).await, hear(&mut socket).await], ["welcome", expected]);
    }
    assert_eq!(total(&fleet, HANDED_OVER).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_node_answers_a_clients_pings_and_closes_one_that_breaks_the_protocol() {
    let fleet = Fleet::start(1, 1).await;
    let mut socket = fleet.deploy(stages(1)).await.websocket("/a/plain/0").await;
    assert_eq!(hear(&mut socket).await, "welcome");
    let mut say = async |bytes: &[u8]| {
        socket.get_mut().write_all(bytes).await.unwrap();
        hear(&mut socket).await
    };
    assert_eq!(say(b"\x01\x82\0\0\0\0he\x89\x81\0\0\0\0?").await, "pong ?");
    assert_eq!(say(b"\x80\x83\0\0\0\0llo").await, "hello");
    assert_eq!(say(b"\x80\x80\0\0\0\0").await, "close 1002 The frame breaks the WebSocket protocol.");
}
