//! One slow, departed or odd client costs only its own socket, and its object hears that it has gone.

use futures::StreamExt;
use leasehold_testbed::{PATIENCE, tungstenite::Message};
use tokio::time::timeout;

use super::{
    guests::{ask, halls, next, reset, start, until_listed},
    *,
};

#[tokio::test(flavor = "multi_thread")]
async fn an_attachment_that_grows_as_it_is_carried_closes_only_its_own_socket() {
    let (fleet, app) = start(1).await;
    let (mut odd, mut other) = (app.websocket("/a/growing").await, app.websocket("/a/seat").await);
    fleet.deploy(halls(2)).await;
    assert_eq!(ask(&mut other, "hello").await["sockets"], json!(["seat"]));
    assert_eq!(next(&mut odd).await, reset());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_waits_for_the_handler_of_an_object_that_has_set_an_event_timeout() {
    let (fleet, app) = start(1).await;
    fleet.deploy(halls(2).var("TIMEOUT_MS", 60_000)).await;
    let (mut payer, mut neighbour) = (app.websocket("/a/seat").await, app.websocket("/b/seat").await);
    until_listed(&fleet, &app, 2).await;
    ask(&mut payer, "hello").await;
    ask(&mut neighbour, "hello").await;
    ask(&mut payer, "pay").await;
    fleet.deploy(halls(3)).await;
    assert_eq!(next(&mut payer).await, "paid");
    assert_eq!(ask(&mut payer, "hello").await["version"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_outlasts_its_event_timeout_resets_its_object() {
    let (fleet, app) = start(1).await;
    fleet.deploy(halls(2).var("TIMEOUT_MS", 1000)).await;
    let mut socket = app.websocket("/a/seat").await;
    let life = ask(&mut socket, "hello").await["life"].clone();
    ask(&mut socket, "hang").await;
    let is_reset = async || (app.get_when_served("/a/about").await.json()["life"] != life).then_some(());
    eventually("it is reset", is_reset).await;
    let end = timeout(PATIENCE, socket.next()).await.expect("its socket stays open");
    assert!(!matches!(end, Some(Ok(Message::Text(_)))), "{end:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_has_stopped_reading_closes_no_other_socket() {
    let (fleet, app) = start(1).await;
    let (_slow, mut reader) = (app.websocket("/a/slow").await, app.websocket("/a/seat").await);
    for number in 1..=40 {
        app.get("/a/edit/1000000").await.ok();
        assert_eq!(next(&mut reader).await, number);
    }
    fleet.deploy(halls(2)).await;
    assert_eq!(ask(&mut reader, "hello").await["sockets"], json!(["seat"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_may_send_what_looks_like_the_glues_own_message() {
    let (_fleet, app) = start(1).await;
    assert_eq!(ask(&mut app.websocket("/a/seat").await, "__leasehold accepted").await["heard"], 0);
}
