//! An object of some size keeps its files from one process to the next, and a large one has a process of its own.

use std::{cell::Cell, os::unix::fs::FileExt, time::Duration};

use leasehold_testbed::expected_failure;

use super::*;

async fn start() -> (Fleet, App) {
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(witness()).await;
    let app = fleet.deploy(things(1)).await;
    app.get_when_served("/small/add").await;
    (fleet, app)
}

async fn reuses(fleet: &Fleet) -> f64 {
    fleet.metric(&fleet.nodes[0], "leasehold_object_files_reused_total").await
}

async fn is_alone(app: &App, name: &str) -> bool {
    call(app, format!("/{name}/isolate")).await != call(app, "/small/isolate").await
}

#[tokio::test(flavor = "multi_thread")]
async fn deploys_keep_an_objects_files_and_its_later_writes_are_saved() {
    let (mut fleet, app) = start().await;
    let mut samples = Value::Null;
    for version in 2..=4 {
        call(&app, "/kept/grow/2").await;
        assert_eq!(call(&app, "/kept/facet/1").await, version - 1);
        let mut socket = app.websocket("/kept/socket").await;
        assert_eq!(exchange(&mut socket).await.unwrap()["count"], version - 1);
        samples = call(&app, "/kept/samples").await;
        fleet.deploy(things(version).again()).await;
        assert_eq!(call(&app, "/kept/describe").await["version"], version);
        assert_eq!(call(&app, "/kept/samples").await, samples);
        assert_eq!(reuses(&fleet).await, f64::from(version - 1));
    }
    assert!(!std::fs::read_to_string(&fleet.nodes[0].log).unwrap().contains("resetting an object process"));

    fleet.nodes[0].destroy();
    fleet.replenish(1, 1).await;
    let app = App::new(&app.host, fleet.addresses());
    assert_eq!(app.get_when_served("/kept/samples").await.json(), samples);
    assert_eq!(call(&app, "/kept/facet/1").await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_its_process_had_open_when_it_died_is_not_kept() {
    let (fleet, app) = start().await;
    call(&app, "/kept/grow/2").await;
    // A timer keeps its instance, and so its file, open.
    call(&app, "/kept/linger/50000").await;
    let samples = call(&app, "/kept/samples").await;
    fleet.nodes[0].process.runtimes().into_iter().for_each(|runtime| runtime.kill());
    assert_eq!(app.get_when_served("/kept/samples").await.json(), samples);
    assert_eq!(reuses(&fleet).await, 0.0);
}

#[tokio::test]
async fn a_kept_file_that_is_altered_or_lost_is_never_served() {
    let (cluster, app) = super::start(1, things(1)).await;
    let alter: fn(&Path) = |path| {
        let at = std::fs::read(path).unwrap().windows(8).position(|bytes| bytes == b"pristine").unwrap();
        std::fs::File::options().write(true).open(path).unwrap().write_all_at(b"9", at as u64).unwrap();
    };
    assert_eq!(call(&app, "/kept/word").await, "new");
    call(&app, "/kept/grow/2").await;
    for (version, damage) in (2..).zip([alter, |path| std::fs::remove_file(path).unwrap()]) {
        cluster.deploy(things(version).again()).await;
        let is_kept = |path: &PathBuf| path.to_string_lossy().contains("/kept-");
        let kept = async || databases(&cluster.node(0).data_dir).into_iter().find(is_kept);
        damage(&eventually("its file is set aside", kept).await);
        assert_eq!(app.get_when_served("/kept/word").await.json(), "pristine");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_grows_large_moves_to_its_own_process_and_fails_no_call() {
    let (fleet, app) = start().await;
    call(&app, "/large/grow/20").await;
    assert!(!is_alone(&app, "large").await);
    let (life, has_moved) = (call(&app, "/small/describe").await["life"].clone(), Cell::new(false));
    let calls = async {
        for count in (1..).take_while(|_| !has_moved.get()) {
            assert_eq!(call(&app, "/large/add").await, count);
            assert_eq!(call(&app, "/small/describe").await["life"], life);
        }
    };
    let grow = async {
        call(&app, "/large/grow/20").await;
        eventually("it has its own process", async || is_alone(&app, "large").await.then_some(())).await;
        has_moved.set(true);
    };
    tokio::join!(calls, grow);
    assert_eq!(reuses(&fleet).await, 1.0);
    assert_eq!(call(&app, "/new/isolate").await, call(&app, "/small/isolate").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn growing_large_breaks_off_neither_a_socket_nor_a_long_call() {
    let (_fleet, app) = start().await;
    let mut socket = app.websocket("/talker/socket").await;
    call(&app, "/talker/grow/40").await;
    assert_eq!(call(&app, "/waiter/growAndWait/40/6000").await, 1);
    eventually("the waiter has moved", async || is_alone(&app, "waiter").await.then_some(())).await;
    assert_eq!(exchange(&mut socket).await.unwrap()["count"], 1);
    assert!(!is_alone(&app, "talker").await);
    drop(socket);
    eventually("the talker has moved", async || is_alone(&app, "talker").await.then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_objects_endless_transaction_stalls_no_other_object() {
    let (fleet, app) = start().await;
    for name in ["large", "larger"] {
        call(&app, format!("/{name}/grow/40")).await;
    }
    fleet.deploy(things(2).again()).await;
    let lives = async || {
        [
            call(&app, "/small/describe").await["life"].clone(),
            call(&app, "/larger/describe").await["life"].clone(),
        ]
    };
    let before = lives().await;
    let others = async {
        let has_begun = async || {
            let events = fleet.app("witness").get_when_served("/").await.json();
            events.to_string().contains("growing").then_some(())
        };
        eventually("the transaction has begun", has_begun).await;
        for count in 1..=50 {
            assert_eq!(call(&app, "/larger/add").await, count);
            assert_eq!(call(&app, format!("/new-{count}/add")).await, 1);
            assert_eq!(lives().await, before);
        }
    };
    tokio::select! {
        answer = app.get("/large/growForEver") => panic!("the transaction ended first, with {}", answer.status),
        () = others => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_objects_long_transaction_stalls_no_other_object() {
    let (_fleet, app) = start().await;
    let others = async {
        loop {
            let answer = tokio::time::timeout(Duration::from_secs(15), app.get("/small/add")).await;
            assert!(answer.is_ok(), "a neighbour stalled for 15 s");
        }
    };
    let served = async {
        tokio::select! {
            _ = app.get("/growing/growForEver") => {}
            () = others => {}
        }
    };
    expected_failure("a neighbour stalled", served).await;
}
