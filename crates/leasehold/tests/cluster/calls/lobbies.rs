//! What an object does as its clients leave, or as it hibernates, is not lost to a deploy.

use leasehold_testbed::Fleet;
use serde_json::Value;

use super::{guests::ask, *};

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
    tokio::join!(fleet.deploy(lobbies(2)), leave);
    until(&app, "/notes/notes", json!(["left"])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_socket_that_its_client_has_closed_cuts_no_timer() {
    let (fleet, app) = start().await;
    let mut socket = app.websocket("/a").await;
    ask(&mut socket, "edit").await;
    socket.close(None).await.unwrap();
    eventually("it has heard", async || (app.get("/notes/notes").await.json() != json!([])).then_some(()))
        .await;
    fleet.deploy(lobbies(2)).await;
    eventually("it has saved", async || app.get_when_served("/notes/notes").await.json().get(1).map(drop))
        .await;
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
