use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::*;

#[tokio::test]
async fn a_draining_node_fails_no_call_and_closes_no_socket_of_its_objects() {
    let (cluster, app) = start(3, things(1)).await;
    let mut sockets =
        join_all((0..24).map(async |object| app.websocket(&format!("/talker-{object}/socket")).await)).await;
    let drained = std::cell::Cell::new(false);
    let callers = join_all((0..60).map(async |object| {
        let mut count = 0;
        while !drained.get() {
            count += 1;
            // Each call goes on to a second object, which often moves along with the first.
            assert_eq!(call(&app, format!("/{object}/through/{object}")).await, count);
        }
    }));
    let drain = async {
        sleep(Duration::from_secs(1)).await;
        cluster.node(2).terminate().await;
        sleep(Duration::from_secs(1)).await;
        drained.set(true);
    };
    tokio::join!(callers, drain);

    let open = join_all(sockets.iter_mut().map(exchange)).await.into_iter().flatten().count();
    assert_eq!(open, 24);
}

#[tokio::test]
async fn an_object_that_has_moved_away_never_runs_on_its_old_node() {
    const OBJECTS: usize = 300;
    let mut fleet = Fleet::start(1, 1).await;
    let witness = fleet.deploy(witness()).await;
    let app = fleet.deploy(things(1)).await;
    let add = async |object| drop(call(&app, format!("/{object}/add")).await);
    futures::stream::iter(0..OBJECTS).for_each_concurrent(16, add).await;
    fleet.deploy(things(2).var("TELL_BIRTHS", true).again()).await;
    let arm = async |object| {
        // The first node's process keeps a timer for each alarm, and is woken to let go of each socket.
        call(&app, format!("/{object}/arm/25000")).await;
        app.websocket(&format!("/{object}/socket")).await
    };
    let _sockets: Vec<_> = futures::stream::iter(0..OBJECTS).map(arm).buffered(16).collect().await;

    fleet.add_node(Default::default()).await.ready().await;
    let kept = async || fleet.metric(&fleet.nodes[0], "leasehold_sockets_moved_total").await;
    let moved = eventually("a socket has moved", async || (kept().await > 0.0).then_some(()));
    tokio::time::timeout(Duration::from_secs(20), moved).await.expect("no object moved");
    let told = async |kind: &str| {
        let events: Vec<Value> = serde_json::from_value(witness.get_when_served("/").await.json()).unwrap();
        events.into_iter().filter(|event| event["event"] == kind).collect::<Vec<_>>()
    };
    eventually("every alarm has run", async || (told("done").await.len() >= OBJECTS).then_some(())).await;
    sleep(Duration::from_secs(3)).await;
    let alarms = told("alarm").await;
    assert_eq!(alarms.len(), OBJECTS, "{alarms:?}");
    assert!(told("born").await.iter().all(|birth| birth["empty"] == false));
    assert!(!std::fs::read_to_string(&fleet.nodes[0].log).unwrap().contains("resetting an object process"));
}

#[tokio::test]
async fn an_object_that_froze_itself_moves_without_seeing_an_order() {
    let (cluster, app) = start(2, things(1).var("FROZEN", true)).await;
    for object in 0..16 {
        call(&app, format!("/{object}/arm/4000")).await;
    }
    cluster.node(1).terminate().await;
    at_least(&cluster, 16, "done").await;
    assert_eq!(events_of(&cluster, "fetch").await.first(), None);
}

#[tokio::test]
async fn an_object_that_takes_no_orders_does_not_hold_up_a_drain() {
    let (cluster, app) = start(2, things(1).var("FROZEN", "with its own fetch")).await;
    for object in 0..16 {
        call(&app, format!("/{object}/add")).await;
    }
    let drain = tokio::time::timeout(Duration::from_secs(20), cluster.node(1).terminate());
    drain.await.expect("the drain waited for the objects");
    for object in 0..16 {
        assert_eq!(call(&app, format!("/{object}/add")).await, 2);
    }
}

#[tokio::test]
async fn an_object_that_blocks_itself_does_not_hold_up_a_drain() {
    let (cluster, app) = start(2, things(1)).await;
    for object in 0..16 {
        call(&app, format!("/{object}/add")).await;
        call(&app, format!("/blocked-{object}/block/28000")).await;
    }
    let drain = tokio::time::timeout(Duration::from_secs(20), cluster.node(1).terminate());
    drain.await.expect("the drain waited for the objects");
    for object in 0..16 {
        assert_eq!(call(&app, format!("/{object}/add")).await, 2);
    }
}

#[tokio::test]
async fn a_drain_kills_a_process_that_loops_but_waits_for_one_that_is_short_of_processor_time() {
    const RESET: &str = "resetting an object process";
    let (cluster, app) = start(3, things(1)).await;
    let on = async |node: usize| {
        for object in 0.. {
            let before = databases(&cluster.node(node).data_dir);
            call(&app, format!("/{node}-{object}/facet/1")).await;
            if databases(&cluster.node(node).data_dir).iter().any(|file| !before.contains(file)) {
                return format!("/{node}-{object}");
            }
        }
        unreachable!()
    };

    // Under a second of work, on a core that it shares with twenty loops for six seconds.
    let slow = on(2).await;
    let core = &*leasehold_testbed::cores().last().unwrap().to_string();
    let taskset = || tokio::process::Command::new("taskset");
    for runtime in cluster.node(2).process.runtimes() {
        taskset().args(["-apc", core, &runtime.pid.to_string()]).output().await.unwrap();
    }
    call(&app, format!("{slow}/compute/15e7")).await;
    let spin = ["-c", core, "timeout", "6", "sh", "-c", "while :; do :; done"];
    let loops = join_all((0..20).map(|_| taskset().args(spin).status()));
    let drain = async {
        sleep(Duration::from_millis(200)).await;
        let began = std::time::Instant::now();
        cluster.node(2).terminate().await;
        eprintln!("the drain took {:?}", began.elapsed());
    };
    tokio::join!(loops, drain);
    assert!(!cluster.logs().contains(RESET));
    assert_eq!(call(&app, format!("{slow}/facet/1")).await, 2);

    let endless = on(1).await;
    call(&app, format!("{endless}/compute/Infinity")).await;
    sleep(Duration::from_millis(200)).await;
    let drain = tokio::time::timeout(Duration::from_secs(20), cluster.node(1).terminate());
    drain.await.expect("the drain waited for the loop");
    assert!(cluster.logs().contains(RESET));
    assert_eq!(call(&app, format!("{endless}/facet/1")).await, 2);
}

#[tokio::test]
async fn facets_names_and_deletions_survive_a_failover() {
    let (cluster, app) = start(3, things(1)).await;
    for object in 0..12 {
        for step in ["facet/1", "facet/1", "clone/1/2", "facet/2"] {
            call(&app, format!("/kept-{object}/{step}")).await;
        }
        for step in ["add", "facet/1", "clear"] {
            call(&app, format!("/cleared-{object}/{step}")).await;
        }
    }
    cluster.node(1).destroy();
    cluster.node(2).destroy();

    for object in 0..12 {
        let id = call(&app, format!("/kept-{object}/id")).await;
        let described = app.get_when_served(&format!("/{}/byId", id.as_str().unwrap())).await.json();
        assert_eq!(described["name"], format!("kept-{object}"));
        assert_eq!(call(&app, format!("/kept-{object}/facet/1")).await, 3);
        assert_eq!(call(&app, format!("/kept-{object}/facet/2")).await, 4);
        assert_eq!(app.get_when_served(&format!("/cleared-{object}/describe")).await.json()["count"], 0);
        assert_eq!(call(&app, format!("/cleared-{object}/facet/1")).await, 1);
    }
}
