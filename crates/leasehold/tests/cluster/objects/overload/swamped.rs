//! One object that a crowd calls, or waits on.

use tokio::task::JoinHandle;

use super::*;

const CODE: &str = include_str!("swamped.js");

async fn room() -> (Fleet, App) {
    let fleet = Fleet::start_with(1, vec![Launch::default(); 2]).await;
    let app = fleet.deploy(Script::new("room", CODE).object("ROOMS", "Room")).await;
    for node in 0..2 {
        app.via(node).get_when_served("/waiting").await;
    }
    (fleet, app)
}

fn send(app: &App, node: usize, path: &str) -> JoinHandle<Reply> {
    tokio::spawn(Reply::to(app.via(node % 2).request(Method::GET, path).timeout(Duration::from_secs(300))))
}

async fn until_waiting(app: &App, count: usize) {
    eventually("all are waiting", async || (call(app, "/waiting").await == count).then_some(())).await;
}

/// Each request waits with `each` calls.
async fn wait_with(app: &App, what: &str, requests: usize, each: usize) -> Vec<JoinHandle<Reply>> {
    let (mut waiting, before) = (Vec::new(), app.get_when_served("/waiting").await.json().as_u64().unwrap());
    for number in 0..requests {
        app.via(number % 2).get_when_served("/waiting").await;
        waiting.push(send(app, number, &format!("/{what}/{each}")));
        until_waiting(app, before as usize + waiting.len() * each).await;
    }
    waiting
}

async fn all_are_released(waiting: Vec<JoinHandle<Reply>>, each: usize) {
    for reply in join_all(waiting).await {
        assert_eq!(reply.unwrap().json(), json!({ "released": each }));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_polls_and_streams_do_not_keep_out_the_write_that_releases_them() {
    let (_fleet, app) = room().await;
    for (what, release) in [("polls", "/release"), ("fetches", "/post"), ("streams", "/post")] {
        let waiting = wait_with(&app, what, 4, 500).await;
        assert_eq!(call(&app, release).await, 2000, "{what}");
        all_are_released(waiting, 500).await;
    }
}

/// They are as many as one kind may have unanswered on a node.
#[tokio::test(flavor = "multi_thread")]
async fn nor_do_long_polls_through_a_service_binding() {
    let (fleet, _) = room().await;
    let gateway = json!({"type": "service", "name": "GATEWAY", "service": "room", "entrypoint": "Gateway"});
    let app = fleet.deploy(Script::new("front", CODE).binding(gateway)).await.via(0);
    let waiting = wait_with(&app, "polls", 1, 2048).await;
    assert_eq!(call(&app, "/release").await, 2048);
    all_are_released(waiting, 2048).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn past_the_limit_it_is_new_waiters_that_are_refused() {
    let ((fleet, app), mut waiting) = (room().await, Vec::new());
    // One function's handlers have no room in their heaps for so many calls.
    for name in ["first", "second", "third"] {
        let rooms = json!({"type": "durable_object_namespace", "name": "ROOMS", "class_name": "Room", "script_name": "room"});
        let caller = fleet.deploy(Script::new(name, CODE).binding(rooms)).await;
        waiting.extend(wait_with(&caller, "polls", 2, 5000).await);
    }
    let late = send(&app, 0, "/polls/1000");
    let refused = eventually("the late ones wait or are refused", async || {
        let [waiting, refused] = [call(&app, "/waiting").await, call(&app.via(0), "/refused").await];
        let refused = refused.as_u64().unwrap();
        (waiting == 31_000 - refused).then_some(refused)
    })
    .await;
    assert!(refused >= 700, "{refused}");
    assert_eq!(call(&app, "/neighbour").await, 0);
    assert_eq!(call(&app, "/release").await, 31_000 - refused);
    all_are_released(waiting, 5000).await;
    assert_eq!(late.await.unwrap().json()["overloaded"], refused);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rare_call_passes_a_crowd_but_no_earlier_call_of_its_own_stub() {
    const READS: u64 = 2000;
    let (_fleet, app) = room().await;
    // One node is the object's own, and the other relays its calls.
    for node in 0..2 {
        let (app, first) = (app.via(node), call(&app, "/hold").await.as_u64().unwrap());
        let reads_so_far = async || call(&app, "/hold").await.as_u64().unwrap() - first;
        let crowd = tokio::spawn(Reply::to(app.request(Method::GET, &format!("/reads/{READS}"))));
        let served =
            eventually("the crowd is there", async || Some(reads_so_far().await).filter(|it| *it > 50));
        let (served, by_the_next) = (served.await, reads_so_far().await);
        assert!(by_the_next < READS / 2, "via {node}: after {served} reads, and then {by_the_next}");
        let [before, read, after] = serde_json::from_value::<[u64; 3]>(call(&app, "/inOrder").await).unwrap();
        assert!(before < read && read <= after, "{before}, {read}, {after}");
        assert_eq!(crowd.await.unwrap().json(), json!({ "number": READS }));
    }
}
