//! What an object does as its clients leave, or as it hibernates, is not lost to a deploy.

use futures::{SinkExt, StreamExt, future::join_all};
use leasehold_testbed::{Fleet, Launch, Minio, WebSocket, expected_failure};
use serde_json::Value;

use super::{
    guests::{ask, next},
    *,
};

fn lobbies(version: u32) -> Script {
    let script = Script::new("lobbies", include_str!("lobbies.js")).object("LOBBIES", "Lobby");
    let script = script.var("VERSION", version).set("compatibility_date", json!("2026-12-01"));
    if version > 1 { script.again() } else { script }
}

async fn start() -> (Fleet, App) {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(lobbies(1)).await;
    (fleet, app)
}

async fn until(app: &App, path: &str, expected: Value) {
    eventually(&format!("{path} gives {expected}"), async || {
        (app.get_when_served(path).await.json() == expected).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_hears_of_a_client_that_left_while_it_was_moving() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/a").await;
    ask(&mut socket, "work").await;
    let leave = async {
        until(&app, "/version", json!(2)).await;
        sleep(Duration::from_secs(1)).await;
        drop(socket);
    };
    tokio::join!(fleet.deploy(lobbies(2).immediately()), leave);
    until(&app, "/notes/notes", json!(["left"])).await;
}

/// The `last_words` leave in one write with the Close.
async fn say_and_close(app: &App, lobby: &str, message: &str, last_words: &[&str]) -> WebSocket {
    let mut socket = app.websocket(lobby).await;
    ask(&mut socket, message).await;
    for word in last_words {
        socket.feed((*word).into()).await.unwrap();
    }
    socket.close(None).await.unwrap();
    eventually("it has heard", async || (app.get("/notes/notes").await.json() != json!([])).then_some(()))
        .await;
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_that_its_client_has_closed_holds_up_no_deploy() {
    let (fleet, app) = start().await;
    let _socket = say_and_close(&app, "/a", "tick", &[]).await;
    fleet.deploy(lobbies(2)).await;
    let cuts = fleet.metric(&fleet.nodes[0], "leasehold_object_work_cut_total").await;
    assert_eq!(cuts, 0.0, "the deploy has waited until the timer's 30 s were over");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_that_its_client_has_closed_cuts_no_timer() {
    saves_after_its_client_has_left("/a", &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_socket_that_its_client_has_closed_cuts_no_timer() {
    saves_after_its_client_has_left("/plain", &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_that_closes_right_behind_a_message_cuts_no_timer() {
    saves_after_its_client_has_left("/a", &["add"]).await;
}

async fn saves_after_its_client_has_left(lobby: &str, last_words: &[&str]) {
    let saved = join_all([(); 4].map(|()| is_saved_through_a_deploy(lobby, last_words))).await;
    assert!(!saved.contains(&false), "a timer was cut");
}

async fn is_saved_through_a_deploy(lobby: &str, last_words: &[&str]) -> bool {
    let (fleet, app) = start().await;
    let _socket = say_and_close(&app, lobby, "edit", last_words).await;
    fleet.deploy(lobbies(2)).await;
    let has_saved = async || {
        let has_saved = app.get_when_served("/notes/notes").await.json().get(1).is_some();
        let is_cut = fleet.metric(&fleet.nodes[0], "leasehold_object_work_cut_total").await > 0.0;
        (has_saved || is_cut).then_some(has_saved)
    };
    eventually("it has saved, or been cut", has_saved).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_runs_the_hibernation_hook() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/hooked").await;
    assert_eq!(ask(&mut socket, "add").await[0], 1);
    assert_eq!(app.get("/hooked-idle/add").await.json()[0], 1);
    fleet.deploy(lobbies(2)).await;
    assert_eq!(ask(&mut socket, "add").await, json!([2, "codeUpdated"]));
    assert_eq!(app.get("/hooked-idle/add").await.json()[0], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_hibernation_hook_runs_again_after_a_call() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/hooked-slow").await;
    app.get("/other/interrupt").await.ok();
    let _keeps_other_in_use = app.websocket("/other").await;
    fleet.deploy(lobbies(2).immediately()).await;
    assert_eq!(ask(&mut socket, "add").await[0], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_waits_for_a_hibernation_hook_that_has_begun() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/hooked-slow").await;
    ask(&mut socket, "add").await;
    until(&app, "/notes/notes", json!(["saving"])).await;
    fleet.deploy(lobbies(2)).await;
    assert_eq!(ask(&mut socket, "add").await[0], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_hears_of_the_sockets_that_it_closes_while_it_is_moving() {
    let (fleet, app) = start().await;
    let (mut polite, mut silent) = (app.websocket("/a").await, app.websocket("/b").await);
    tokio::join!(ask(&mut polite, "dismiss"), ask(&mut silent, "dismiss"));
    tokio::spawn(polite.count());
    fleet.deploy(lobbies(2).immediately()).await;
    until(&app, "/notes/notes", json!(["left", "left"])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_waits_for_the_close_handler_of_a_client_that_lags() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/a").await;
    ask(&mut socket, "flood").await;
    fleet.deploy(lobbies(2)).await;
    until(&app, "/notes/notes", json!(["left"])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn work_that_waits_for_a_sockets_reply_outlasts_a_deploy() {
    assert_eq!(offer_through(lobbies(2)).await, "sold");
}

/// Its hand-over is forced, as in a move.
#[tokio::test(flavor = "multi_thread")]
async fn work_that_waits_for_a_sockets_reply_outlasts_an_immediate_deploy() {
    let note = offer_through(lobbies(2).immediately()).await;
    expected_failure("the work was cut", async { assert_eq!(note, "sold", "the work was cut") }).await;
}

/// Gives the first note that was taken.
async fn offer_through(next: Script) -> Value {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/a").await;
    until(&app, "/idle/version", json!(1)).await;
    ask(&mut socket, "offer").await;
    let reply = async {
        // Its process is retired by then.
        until(&app, "/idle/version", json!(2)).await;
        ask(&mut socket, "agree").await;
    };
    tokio::join!(fleet.deploy(next), reply);
    app.get_when_served("/notes/notes").await.json().get(0).cloned().unwrap_or_default()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_hibernation_hook_runs_again_after_each_of_several_calls() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/hooked-brief").await;
    app.get("/other/interruptTwice").await.ok();
    let _keeps_other_in_use = app.websocket("/other").await;
    fleet.deploy(lobbies(2).immediately()).await;
    assert_eq!(ask(&mut socket, "add").await[0], 3);
}

/// Nothing tells its own call from one whose effect it has yet to save, so it is run until it is cut.
#[tokio::test(flavor = "multi_thread")]
async fn a_hibernation_hook_that_has_its_object_called_keeps_its_sockets() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/hooked-called").await;
    ask(&mut socket, "add").await;
    fleet.deploy(lobbies(2)).await;
    assert_eq!(app.get("/hooked-called/add").await.json()[0], 2);
    let notes = app.get("/notes/notes").await.json();
    let runs = notes.as_array().unwrap().iter().filter(|note| *note == "saving").count();
    _ = socket.send("add".into()).await;
    let answer = next(&mut socket).await;
    let cuts = fleet.metric(&fleet.nodes[0], "leasehold_object_work_cut_total").await;
    let is_known = answer[0] == 1012 && cuts == 1.0 && runs == 10;
    assert!(answer[0] == 3 && runs <= 10 || is_known, "{answer}, with {cuts} cuts after {runs} runs");
    expected_failure("its socket closed", async { assert!(answer[0] == 3, "its socket closed") }).await;
}

/// For an open bug that takes an object for one whose work was cut. A socket that is open answers with `count`.
async fn expect_one_closed(sockets: &mut [WebSocket], count: u32) {
    let mut is_open = true;
    for socket in sockets {
        _ = socket.send("add".into()).await;
        let answer = next(socket).await;
        assert!(answer[0] == count || answer[0] == 1012, "{answer}");
        is_open &= answer[0] == count;
    }
    expected_failure("its socket closed", async { assert!(is_open, "its socket closed") }).await;
}

/// Both leave together, in a move that holds calls, so each run of a hook has the other run again.
#[tokio::test(flavor = "multi_thread")]
async fn hibernation_hooks_that_call_each_other_keep_their_sockets() {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1);
    let fleet = fleet.started(1, vec![Launch::holding_calls_in_moves(); 2]).await;
    let app = fleet.deploy(lobbies(1)).await;
    app.get_when_served("/notes/notes").await;
    let owner = usize::from(fleet.metric(&fleet.nodes[0], "leasehold_objects_granted").await == 0.0);
    let app = App::new(&app.host, vec![fleet.nodes[1 - owner].address]);
    let mut sockets = join_all(["/hooked-pair-a", "/hooked-pair-b"].map(|path| app.websocket(path))).await;
    join_all(sockets.iter_mut().map(|socket| ask(socket, "add"))).await;
    fleet.nodes[owner].terminate().await;
    expect_one_closed(&mut sockets, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_whose_facets_answer_is_unread_keeps_its_sockets() {
    let fleet = Fleet::start(1, 1).await;
    let script = |version| lobbies(version).object("PAGES", "Page");
    let app = fleet.deploy(script(1)).await;
    let socket = app.websocket("/a").await;
    app.get("/a/glance").await.ok();
    fleet.deploy(script(2).again()).await;
    expect_one_closed(&mut [socket], 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kicked_client_that_keeps_sending_closes_no_other_socket() {
    let (fleet, app) = start().await;
    let (mut kicked, mut other) = (app.websocket("/a").await, app.websocket("/a").await);
    kicked.send("kick".into()).await.unwrap();
    tokio::spawn(async move {
        while kicked.send("chatter".into()).await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
    });
    ask(&mut other, "add").await;
    fleet.deploy(lobbies(2)).await;
    assert_eq!(ask(&mut other, "add").await[0], 1);
}
