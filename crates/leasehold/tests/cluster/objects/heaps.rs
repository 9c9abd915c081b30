//! Objects are placed in processes by the heap and the time that they take.

use std::{collections::HashSet, time::Duration};

use futures::{future::join_all, stream};
use tokio::time::timeout;

use super::*;

fn rooms() -> Script {
    Script::new("rooms", include_str!("heaps.js"))
        .set("compatibility_date", json!("2026-12-01"))
        .object("ROOMS", "Room")
}

async fn start() -> (Fleet, App) {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(rooms()).await;
    app.get_when_served("/small/describe").await;
    (fleet, app)
}

async fn isolate(app: &App, name: &str) -> String {
    call(app, format!("/{name}/describe")).await["isolate"].to_string()
}

fn assert_no_reset(fleet: &Fleet) {
    let log = std::fs::read_to_string(&fleet.nodes[0].log).unwrap();
    assert!(!log.contains("resetting an object"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn small_objects_that_would_fill_one_heap_are_spread_over_a_few() {
    let (fleet, app) = start().await;
    let app = &app;
    for _ in 0..3 {
        let calls = stream::iter(0..300).map(|room| async move { isolate(app, &format!("r{room}-1")).await });
        let isolates: HashSet<_> = calls.buffer_unordered(8).collect().await;
        assert!(isolates.len() <= 8, "{} processes", isolates.len());
    }
    assert_no_reset(&fleet);
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_that_grow_make_way_with_their_sockets_and_none_that_has_work_does() {
    let (fleet, app) = start().await;
    let (working, mut sockets) = (call(&app, "/working/tick").await, Vec::new());
    for room in 0..20 {
        sockets.push(app.websocket(&format!("/r{room}/socket")).await);
    }
    // Rooms that have slept are filled again. Together they take over three quarters of the heap, and never all of it.
    let has_one_left = async || {
        let filled = join_all((0..20).map(|room| call(&app, format!("/r{room}/hold/5")))).await;
        filled.iter().any(|room| room["isolate"] != working["isolate"]).then_some(())
    };
    eventually("a room has left", has_one_left).await;
    for socket in &mut sockets {
        exchange(socket).await.unwrap();
    }
    assert_eq!(call(&app, "/working/describe").await, working);
    assert_no_reset(&fleet);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_whose_work_cannot_be_seen_does_not_make_way() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(rooms().set("compatibility_date", json!("2024-09-23"))).await;
    let small = app.get_when_served("/small/describe").await.json();
    call(&app, "/growing/hold/105").await;
    // A new instance has the heap weighed at once.
    call(&app, "/new/describe").await;
    let is_asked =
        async || fleet.metric(&fleet.nodes[0], "leasehold_object_heap_departures_total").await > 0.0;
    eventually("it is asked to leave", async || is_asked().await.then_some(())).await;
    assert_eq!(call(&app, "/small/describe").await, small);
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_that_fill_a_heap_all_at_once_are_not_put_together_again() {
    let (_fleet, app) = start().await;
    let names = ["a", "b", "c"];
    join_all(names.map(|name| call(&app, format!("/{name}/tick")))).await;
    let do_all_fit = async || {
        join_all(names.map(async |name| app.get(&format!("/{name}/hold/50")).await)).await;
        let rooms = join_all(names.map(async |name| app.get(&format!("/{name}/describe")).await)).await;
        rooms.iter().all(|room| room.status.is_success() && room.json()["mb"] == 50).then_some(())
    };
    eventually("each has its 50 MB", do_all_fit).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_with_long_turns_gets_a_process_of_its_own_and_fails_no_call() {
    let (fleet, app) = start().await;
    let small = call(&app, "/small/tick").await;
    let has_moved =
        async || (call(&app, "/report/compute/100").await["isolate"] != small["isolate"]).then_some(());
    eventually("it has moved", has_moved).await;
    assert_no_reset(&fleet);

    // It is remembered with new code too.
    fleet.deploy(rooms().again()).await;
    let (alone, small) = (isolate(&app, "report").await, call(&app, "/small/tick").await);
    assert_ne!(alone, small["isolate"].to_string());
    let others = async {
        for count in 0..50 {
            assert_eq!(call(&app, "/small/describe").await, small);
            assert_ne!(isolate(&app, &format!("new{count}")).await, alone);
        }
    };
    tokio::select! {
        answer = app.get("/report/compute/1000000") => panic!("the turn ended first, with {}", answer.status),
        () = others => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_object_does_not_wait_for_a_neighbours_first_long_turn() {
    let (_fleet, app) = start().await;
    let (first, mut count) = (isolate(&app, "small").await, 0);
    let is_served_elsewhere = async || {
        count += 1;
        timeout(Duration::from_secs(2), isolate(&app, &format!("new{count}")))
            .await
            .ok()
            .filter(|it| *it != first)
    };
    tokio::select! {
        answer = app.get("/report/compute/1000000") => panic!("the turn ended first, with {}", answer.status),
        _ = eventually("a new object is served", is_served_elsewhere) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_room_with_a_crowd_takes_it_to_a_process_of_its_own() {
    let (fleet, app) = start().await;
    let small = call(&app, "/small/tick").await;
    let joins = stream::iter(0..1100).map(|_| app.websocket("/hall/socket"));
    let mut sockets: Vec<_> = joins.buffer_unordered(8).collect().await;
    let has_moved =
        async || (call(&app, "/hall/describe").await["isolate"] != small["isolate"]).then_some(());
    eventually("it has moved", has_moved).await;
    assert_eq!(call(&app, "/hall/tell/7").await, 1100);
    for socket in &mut sockets {
        assert_eq!(socket.next().await.unwrap().unwrap().to_text().unwrap(), "7");
    }
    assert_eq!(call(&app, "/small/describe").await, small);
    assert_no_reset(&fleet);
}
