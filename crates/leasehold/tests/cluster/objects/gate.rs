//! Nothing that follows a write is seen before the write is saved, however it is sent.

use std::time::{Duration, Instant};

use leasehold_testbed::{EVERY_NODE, Launch, Minio, Treatment};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;

/// The store sees each request no sooner than half of this after it was sent.
const STORE_DELAY: Duration = Duration::from_millis(1000);
/// What gate.js waits between opening its stream and writing.
const PAUSE: Duration = Duration::from_millis(300);

async fn start() -> (Fleet, App) {
    let fleet = Fleet::start(1, 1).await;
    let script = Script::new("gate", include_str!("gate.js")).set("compatibility_date", json!("2026-12-01"));
    let app = fleet.deploy(script.object("SENDERS", "Sender")).await;
    app.get_when_served("/sync").await;
    (fleet, app)
}

async fn start_with_a_slow_store() -> (Fleet, App) {
    let (fleet, app) = start().await;
    fleet.store.treat(|request| match request.conditional {
        true => Treatment::Delay(STORE_DELAY),
        false => Treatment::Pass,
    });
    (fleet, app)
}

/// When the mark arrives on the next connection.
async fn mark(sink: &TcpListener) -> Instant {
    let (mut stream, mut seen) = (sink.accept().await.unwrap().0, Vec::new());
    while !seen.windows(4).any(|bytes| bytes == b"MARK") {
        assert!(stream.read_buf(&mut seen).await.unwrap() > 0, "no mark in {seen:?}");
    }
    let arrived = Instant::now();
    tokio::spawn(async move {
        // A request's body is still being sent, and a socket needs no answer.
        while seen.starts_with(b"POST") && !seen.ends_with(b"0\r\n\r\n") {
            assert!(stream.read_buf(&mut seen).await.unwrap() > 0);
        }
        _ = stream.write_all(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n").await;
        _ = stream.read_to_end(&mut seen).await;
    });
    arrived
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_wait_for_the_write_before_them() {
    let (fleet, app) = start_with_a_slow_store().await;
    let sink = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let ways = ["body", "piped-body", "socket", "byte-socket", "transformed-socket", "teed-socket", "facet"];
    // Without the gate, each is a race between the node and the commit.
    for way in ways.repeat(3) {
        let (path, began) = (format!("/{way}/{}", sink.local_addr().unwrap()), Instant::now());
        let (arrived, _) = tokio::join!(mark(&sink), async { app.get(&path).await.ok() });
        assert!(arrived - began >= PAUSE + STORE_DELAY / 2, "{way} arrived after {:?}", arrived - began);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_may_await_its_own_output() {
    let (_fleet, app) = start_with_a_slow_store().await;
    app.get("/transaction").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn sync_waits_for_the_bucket() {
    let (_fleet, app) = start_with_a_slow_store().await;
    let waited = Duration::from_millis(app.get("/sync").await.ok().json().as_u64().unwrap());
    assert!(waited >= STORE_DELAY / 2, "{waited:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_transaction_holds_a_busy_process_s_output_only_once() {
    let (_fleet, app) = start().await;
    app.get("/busy-transaction").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_that_is_piped_after_a_write_does_not_leave_if_that_is_undone() {
    let (fleet, app) = start().await;
    let sink = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    for way in ["abort-to", "abort-through"] {
        let path = format!("/{way}/{}", sink.local_addr().unwrap());
        let receive = async {
            let (mut stream, mut seen) = (sink.accept().await.unwrap().0, Vec::new());
            _ = tokio::time::timeout(Duration::from_secs(5), stream.read_to_end(&mut seen)).await;
            String::from_utf8(seen).unwrap()
        };
        let (seen, _) = tokio::join!(receive, app.get(&path));
        assert_eq!(app.get_when_served("/read").await.json(), "number", "{way}");
        assert_eq!(seen, "open", "{way}");
    }
}

/// Short enough that no put counts as failing.
const SHORT_DELAY: Duration = Duration::from_millis(300);

async fn start_hearsay(nodes: usize, warm_up: &str) -> (Fleet, App, TcpListener) {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE);
    let fleet = fleet.started(1, vec![Launch::default(); nodes]).await;
    let app =
        fleet.deploy(Script::new("hearsay", include_str!("hearsay.js")).object("STALLS", "Stall")).await;
    app.get_when_served(warm_up).await;
    fleet.store.treat(|request| match request.conditional {
        true => Treatment::DelayRequest(SHORT_DELAY),
        false => Treatment::Pass,
    });
    let sink = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    (fleet, app, sink)
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_on_any_node_that_are_called_after_a_write_tell_nobody_before_it_is_saved() {
    let (_fleet, app, sink) = start_hearsay(2, "/spread").await;
    let (path, began) = (format!("/spread/{}", sink.local_addr().unwrap()), Instant::now());
    tokio::select! {
        told = mark(&sink) => assert!(told - began >= SHORT_DELAY),
        _ = app.get_when_served(&path) => panic!("nobody was told"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_hears_of_anothers_write_at_once_and_nobody_outside_does() {
    let (_fleet, app, sink) = start_hearsay(1, "/neighbour").await;
    for way in ["rpc", "call", "fetch", "error", "outbound", "neighbour"] {
        eventually("the cart has its answer before the store does", async || {
            let (path, began) = (format!("/{way}/{}", sink.local_addr().unwrap()), Instant::now());
            let told = futures::future::OptionFuture::from((way == "outbound").then(|| mark(&sink)));
            let (told, answer) = tokio::join!(told, app.get(&path));
            assert!(
                told.unwrap_or_else(Instant::now) - began >= SHORT_DELAY,
                "{way} told of an unsaved write"
            );
            (u128::from(answer.ok().json().as_u64().unwrap()) < SHORT_DELAY.as_millis() / 2).then_some(())
        })
        .await;
    }
}
