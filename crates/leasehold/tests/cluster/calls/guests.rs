//! Hibernatable WebSockets outlive their object's process, and any that can't is closed with 1012.

use std::time::Instant;

use futures::{SinkExt, StreamExt};
use leasehold_check::{Load, Options, Pace, Summary, apps, workload::Chat};
use leasehold_testbed::{
    Fleet, Launch, PATIENCE, Signal, WebSocket, exchange, expected_failure, succeeds, tungstenite::Message,
};
use serde_json::Value;
use tokio::time::timeout;

use super::*;

pub fn halls(version: u32) -> Script {
    let script =
        Script::new("halls", include_str!("guests.js")).object("HALLS", "Hall").var("VERSION", version);
    if version > 1 { script.again() } else { script }
}

pub async fn start(nodes: usize) -> (Fleet, App) {
    let fleet = Fleet::start(1, nodes).await;
    let app = fleet.deploy(halls(1)).await;
    for node in &fleet.nodes {
        eventually("it has its share", async || {
            fleet.shards_of(node).await.filter(|it| *it >= 240 / nodes as u64)
        })
        .await;
    }
    (fleet, app)
}

/// The next message, or the code and reason of the Close.
pub async fn next(socket: &mut WebSocket) -> Value {
    match timeout(PATIENCE, socket.next()).await.expect("the socket hangs") {
        Some(Ok(Message::Text(text))) => serde_json::from_str(&text).unwrap(),
        Some(Ok(Message::Close(Some(close)))) => json!([u16::from(close.code), close.reason.as_str()]),
        other => panic!("the socket broke: {other:?}"),
    }
}

pub async fn ask(socket: &mut WebSocket, text: &str) -> Value {
    socket.send(text.into()).await.unwrap();
    next(socket).await
}

pub fn reset() -> Value {
    json!([1012, "The Durable Object was reset."])
}

/// Waits until so many objects have fallen asleep and had their sockets listed, and each node has saved that.
pub async fn until_listed(fleet: &Fleet, app: &App, count: usize) {
    let lists = async || {
        join_all(fleet.nodes.iter().map(|it| fleet.metric(it, "leasehold_socket_lists_total"))).await
    };
    let before = lists().await.iter().sum::<f64>();
    eventually("they sleep", async || {
        (lists().await.iter().sum::<f64>() >= before + count as f64).then_some(())
    })
    .await;
    join_all((0..40).map(async |hall| app.websocket(&format!("/writer-{hall}/seat")).await)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_goes_through_deploys_with_its_tags_attachment_and_automatic_response() {
    let (fleet, app) = start(2).await;
    let mut sockets = [app.via(0).websocket("/a/left").await, app.via(1).websocket("/a/right").await];
    let mut unwritten = app.websocket("/b/unwritten").await;
    assert_eq!(app.get("/c/headers").await.json(), json!([["a-first", "1"], ["z-last", "2"]]));
    assert_eq!(ask(&mut sockets[0], "ping").await, "pong");
    let mut before = ask(&mut sockets[0], "hello").await;

    for version in 2..=5 {
        if version == 4 {
            until_listed(&fleet, &app, 2).await;
        }
        fleet.deploy(halls(version)).await;
        app.get("/a/announce").await.ok();
        assert_eq!(join_all(sockets.iter_mut().map(next)).await, ["news", "news"]);
        let after = ask(&mut sockets[0], "hello").await;
        let expected = json!({
            "version": version, "life": after["life"], "atBirth": 2, "sockets": ["left", "right"], "joins": 2,
            "closes": [], "heard": version - 1, "odd": "5 2 7", "tags": ["all", "left"], "pinged": before["pinged"].as_str().unwrap(),
        });
        assert_eq!(after, expected);
        assert_ne!(after["life"], std::mem::replace(&mut before, after.clone())["life"]);
        assert_eq!(ask(&mut sockets[1], "ping").await, "pong");
        assert_eq!(ask(&mut unwritten, "hello").await["heard"], version - 2);
    }
    let [mut left, right] = sockets;
    left.close(None).await.unwrap();
    let closes =
        async |expected: Value| (app.get("/a/about").await.json()["closes"] == expected).then_some(());
    eventually("it hears of the Close", async || closes(json!([["left", 1005]])).await).await;
    drop(right);
    eventually("it hears of the break", async || closes(json!([["left", 1005], ["right", 1006]])).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_waits_for_running_handlers_and_for_frames_that_are_queued() {
    let fleet = Fleet::start(1, 1).await;
    // The oldest with RPC.
    let app = fleet.deploy(halls(1).set("compatibility_date", json!("2024-04-03"))).await;
    let (mut talker, mut listener) = (app.websocket("/a/seat").await, app.websocket("/b/seat").await);
    assert_eq!(ask(&mut listener, "flood").await[0], 1);
    let talk = async {
        for heard in 0.. {
            let answer = ask(&mut talker, "slowly").await;
            assert_eq!(answer["heard"], heard, "{answer}");
            if answer["version"] == 2 {
                break;
            }
        }
    };
    let listen = async {
        for count in 1.. {
            match next(&mut listener).await {
                news if news == "news" => return count,
                frame => assert_eq!(frame[0], count + 1),
            }
        }
        unreachable!()
    };
    let deploy = async {
        fleet.deploy(halls(2)).await;
        app.get("/b/announce").await.ok();
    };
    let ((), count, ()) = tokio::join!(talk, listen, deploy);
    assert_eq!(app.get("/b/about").await.json()["sent"], count);
}

#[tokio::test(flavor = "multi_thread")]
async fn sockets_that_cannot_follow_their_object_close_with_1012() {
    let (fleet, app) = start(1).await;
    let paths =
        ["/hung/seat", "/timer/seat", "/timer/seat", "/a/tagged", "/a/facet", "/b/plain", "/c/relayed"];
    let mut sockets = join_all(paths.map(|path| app.websocket(path))).await;
    let mut kept = app.websocket("/a/kept").await;
    ask(&mut sockets[0], "hang").await;
    ask(&mut sockets[1], "later").await;
    assert_eq!(ask(&mut sockets[6], "ping").await, "pong", "the object heard something else first");
    fleet.deploy(halls(2)).await;
    for (socket, path) in sockets.iter_mut().zip(paths) {
        assert_eq!(next(socket).await, reset(), "{path}");
    }
    assert_eq!(ask(&mut kept, "hello").await["sockets"], json!(["kept"]));

    fleet.nodes[0].runtimes().into_iter().for_each(|process| process.kill());
    assert_eq!(next(&mut kept).await[0], 1012);
}

/// Its payment makes it leave after that neighbour.
#[tokio::test(flavor = "multi_thread")]
async fn an_object_with_a_facet_keeps_its_sockets_beside_a_neighbour_that_was_frozen() {
    let (fleet, app) = start(1).await;
    let _others = join_all(["/neighbour/seat", "/a/facet"].map(|path| app.websocket(path))).await;
    let mut kept = app.websocket("/a/kept").await;
    ask(&mut kept, "pay").await;
    fleet.deploy(halls(2)).await;
    assert_eq!(next(&mut kept).await, "paid");
    assert_eq!(ask(&mut kept, "hello").await["version"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_that_is_relayed_from_a_service_leaves_old_code() {
    let (fleet, app) = start(1).await;
    let bound =
        |version| halls(version).binding(json!({"type": "service", "name": "SELF", "service": "halls"}));
    fleet.deploy(bound(2)).await;
    let mut socket = app.websocket("/a/relayedFurther").await;
    assert_eq!(ask(&mut socket, "hello").await["version"], 2);
    fleet.deploy(bound(3)).await;
    socket.send("hello".into()).await.unwrap();
    let answer = next(&mut socket).await;
    assert!(answer == reset() || answer["version"] == 3, "{answer}");
    expected_failure("old code relayed it", async { assert!(answer == reset(), "old code relayed it") })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_waits_for_a_running_close_handler() {
    let (fleet, app) = start(1).await;
    let mut other = app.websocket("/a/seat").await;
    let mut leaver = app.websocket("/a/lingering").await;
    leaver.close(None).await.unwrap();
    assert_eq!(next(&mut other).await, "leaving");
    fleet.deploy(halls(2)).await;
    let about = app.get_when_served("/a/about").await.json();
    let ended = about["closes"].as_array().unwrap().iter().any(|close| close[0] == "lingering");
    assert!(ended, "the handler was cut");
    assert_eq!(ask(&mut other, "hello").await["version"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_that_waits_for_a_slow_constructor_is_not_given_up() {
    let (fleet, app) = start(1).await;
    let mut socket = app.websocket("/a/seat").await;
    for (version, birth_ms) in [(2, 9000), (3, 0)] {
        fleet.deploy(halls(version).var("BIRTH_MS", birth_ms)).await;
        assert_eq!(ask(&mut socket, "hello").await["version"], version);
    }
}

/// For each of 24 halls that `stirs` or sleeps, whether its socket outlived the loss of one node in two.
async fn lose_a_node(launch: Launch, stirs: bool) -> Vec<bool> {
    let fleet = Fleet::start_with(1, vec![launch; 2]).await;
    let app = fleet.deploy(halls(1)).await;
    eventually("it has its share", async || {
        fleet.shards_of(&fleet.nodes[1]).await.filter(|it| (120..136).contains(it))
    })
    .await;
    let mut sockets = join_all((0..24).map(async |hall| app.websocket(&format!("/{hall}/seat")).await)).await;
    until_listed(&fleet, &app, 24).await;
    for socket in &mut sockets {
        ask(socket, if stirs { "hello" } else { "ping" }).await;
    }
    fleet.nodes[1].destroy();
    let outcomes = sockets.iter_mut().enumerate().map(async |(hall, socket)| {
        app.get_when_served(&format!("/{hall}/about")).await;
        app.get(&format!("/{hall}/announce")).await.ok();
        let first = next(socket).await;
        assert!(first == reset() || first == "news", "{first}");
        first == "news" && ask(socket, "hello").await["joins"] == 1
    });
    join_all(outcomes).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_keeps_the_sockets_of_sleeping_objects() {
    assert_eq!(lose_a_node(Launch::default(), false).await, [true; 24]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_closes_the_sockets_of_objects_that_have_woken() {
    assert!(lose_a_node(Launch::default(), true).await.contains(&false));
}

#[cfg(feature = "flaws")]
#[tokio::test(flavor = "multi_thread")]
async fn it_would_keep_them_if_waking_left_the_list() {
    assert_eq!(
        lose_a_node(Launch::default().env("LEASEHOLD_FLAW", "guest-list-stays"), true).await,
        [true; 24]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_hears_that_a_socket_was_lost_with_its_node() {
    let (mut fleet, app) = start(1).await;
    let _socket = app.websocket("/a/lost").await;
    until_listed(&fleet, &app, 1).await;
    fleet.nodes[0].destroy();
    fleet.replenish(1, 1).await;
    let app = App::new(&app.host, fleet.addresses());
    let has_heard = async || {
        let about = app.get_when_served("/a/about").await.json();
        (about["sockets"] == json!([])).then(|| about["closes"].clone())
    };
    assert_eq!(eventually("it has heard", has_heard).await, json!([["lost", 1006]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draining_node_closes_its_clients_sockets_a_few_at_a_time() {
    let (fleet, app) = start(2).await;
    let mut sockets = join_all((0..60).map(async |_| app.via(1).websocket("/a/seat").await)).await;
    assert!(exchange(&mut sockets[0]).await.is_some());
    fleet.nodes[1].signal(Signal::TERM);
    let times = join_all(sockets.iter_mut().map(async |socket| {
        assert_eq!(next(socket).await, json!([1012, "This node is stopping."]));
        _ = socket.flush().await;
        Instant::now()
    }))
    .await;
    assert!(*times.iter().max().unwrap() - *times.iter().min().unwrap() > Duration::from_secs(1));
    let is_empty = async || (app.get("/a/about").await.json()["sockets"] == json!([])).then_some(());
    eventually("the object has let go of them", is_empty).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_goes_through_a_deploy_and_a_drain_that_end_its_process() {
    let (fleet, app) = start(2).await;
    let join = async |number| app.websocket(&format!("/{}/seat", number % 60)).await;
    let mut sockets: Vec<_> = futures::stream::iter(0..3000).map(join).buffered(64).collect().await;
    fleet.deploy(halls(2)).await;
    for heard in 0..2 {
        for answer in join_all(sockets.iter_mut().map(|socket| ask(socket, "hello"))).await {
            assert_eq!(
                json!([answer["version"], answer["heard"], answer["atBirth"]]),
                json!([2, heard, 50]),
                "{answer}"
            );
        }
        if heard == 0 {
            fleet.nodes[1].terminate().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_leaves_the_list_out_and_an_import_closes_the_sockets() {
    let (fleet, app) = start(1).await;
    let mut socket = app.websocket("/a/seat").await;
    until_listed(&fleet, &app, 1).await;
    let (folder, bucket) = (Scratch::default(), fleet.minio.url());
    let file = folder.join("a.sqlite").display().to_string();
    let which = ["--tenant", "dev", "--namespace", "halls/Hall", "--name", "a"];
    let mut export = tokio::process::Command::new(&fleet.binary);
    export.args(["export", &file, "--bucket", &bucket]).args(which).envs(fleet.minio.variables());
    succeeds(export.output().await.unwrap(), "1 object,");
    assert_eq!(std::fs::read_dir(folder.join("")).unwrap().count(), 1);
    succeeds(fleet.run(&[&["import", &file, "--replace"], &which[..]].concat()).await, "");
    assert_eq!(next(&mut socket).await, reset());
}

/// Runs a checked chat through the first node, while its function is deployed, and a second node joins and is drained.
async fn chat_through_moves(launch: Launch) -> Summary {
    let mut fleet = Fleet::start_with(1, vec![launch.clone()]).await;
    let app = fleet.deploy(apps::chat("chat")).await;
    let options = Options::new(fleet.addresses(), vec![app.host.clone()], Pace::Rate(300.0));
    let load = Load::start(options, Chat::new(0.5).with_rooms(24)).await.unwrap();
    eventually("they chat", async || (load.summary().during(..).all().accepted > 600).then_some(())).await;
    for version in 0..3 {
        fleet.deploy(apps::chat("chat").var("VERSION", version).again()).await;
        let answered = load.summary().during(..).all().accepted;
        eventually("they chat on", async || {
            (load.summary().during(..).all().accepted > answered + 600).then_some(())
        })
        .await;
    }
    fleet.add_node(launch).await.ready().await;
    eventually("it has its share", async || fleet.shards_of(&fleet.nodes[1]).await.filter(|it| *it > 120))
        .await;
    sleep(Duration::from_secs(2)).await;
    fleet.nodes[1].terminate().await;
    load.stop().await;
    load.finish().await.unwrap().summary
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chat_loses_no_socket_and_no_frame_to_deploys_a_split_and_a_drain() {
    let summary = chat_through_moves(Launch::default()).await;
    assert!(summary.is_correct() && summary.errors.is_empty(), "{summary}");
    assert_eq!(summary.during(..).all().failed, 0, "{summary}");
}

#[cfg(feature = "flaws")]
#[tokio::test(flavor = "multi_thread")]
async fn the_checker_finds_a_message_that_a_move_drops_or_repeats() {
    use leasehold_check::history::Breach::{LostFrame, RepeatedFrame};

    for (flaw, breach) in [("socket-drops-message", LostFrame), ("socket-repeats-message", RepeatedFrame)] {
        let summary = chat_through_moves(Launch::default().env("LEASEHOLD_FLAW", flaw)).await;
        assert!(summary.breaches.contains_key(&breach), "{flaw}: {summary}");
    }
}
