use std::{collections::BTreeSet, time::Duration};

use leasehold_testbed::is_within;

use super::*;

const OBJECTS: usize = 30;

/// Its alarms compute for this long, under a limit of one second.
fn computing(ms: u32) -> Script {
    things(1).var("ALARMS_COMPUTE_MS", ms).set("limits", json!({ "cpu_ms": 1000 }))
}

fn names(events: &[Value]) -> BTreeSet<&str> {
    events.iter().map(|event| event["name"].as_str().expect("the object knows its name")).collect()
}

fn latest_ms(alarms: &[Value]) -> i64 {
    let lateness = alarms.iter().map(|alarm| alarm["late"].as_i64().unwrap());
    assert!(lateness.clone().all(|late| late >= 0), "an alarm ran early");
    lateness.max().unwrap()
}

#[tokio::test]
async fn run_once_and_on_time_whether_the_object_is_awake_asleep_or_closed_by_a_deploy() {
    let (cluster, app) = start(2, things(1)).await;
    for object in 0..10 {
        call(&app, format!("/closed-{object}/arm/8000")).await;
    }
    cluster.deploy(things(2).again()).await;
    for object in 0..10 {
        call(&app, format!("/awake-{object}/arm/1000")).await;
        call(&app, format!("/asleep-{object}/arm/13000")).await;
    }

    assert_eq!(names(&at_least(&cluster, OBJECTS, "done").await).len(), OBJECTS);
    let alarms = events_of(&cluster, "alarm").await;
    assert_eq!(alarms.len(), OBJECTS, "{alarms:?}");
    assert!(
        is_within(Duration::from_millis(latest_ms(&alarms) as u64), Duration::from_secs(1)),
        "{alarms:?}"
    );
    assert_eq!(call(&app, "/awake-0/alarmTime").await, Value::Null);
}

#[tokio::test]
async fn run_after_the_whole_cluster_restarts_with_no_request() {
    let (cluster, app) = start(3, things(1)).await;
    for object in 0..OBJECTS {
        // They run for longer than the cluster has left, so none can have finished.
        call(&app, format!("/{object}/arm/2000/0/4000")).await;
    }
    let cluster = cluster.restart().await;
    let all_done = async || (names(&events_of(&cluster, "done").await).len() == OBJECTS).then_some(());
    eventually("every alarm has run", all_done).await;
}

#[tokio::test]
async fn a_failing_one_is_retried_with_backoff_and_then_cleared() {
    let (cluster, app) = start(1, things(1)).await;
    call(&app, "/restored/arm/4000/3").await;
    cluster.deploy(things(2).again()).await;
    call(&app, "/resident/arm/1/3").await;

    at_least(&cluster, 2, "done").await;
    let alarms = events_of(&cluster, "alarm").await;
    for name in ["restored", "resident"] {
        let tries: Vec<_> = alarms.iter().filter(|alarm| alarm["name"] == name).collect();
        let counts: Vec<_> = tries.iter().map(|alarm| alarm["retryCount"].as_u64().unwrap()).collect();
        assert_eq!(counts, [0, 1, 2, 3], "{name}");
        for (alarm, earliest_ms) in tries.iter().zip([0, 2000, 6000, 14000]) {
            assert!(alarm["late"].as_i64().unwrap() >= earliest_ms, "{tries:?}");
        }
        let cleared = async || call(&app, format!("/{name}/alarmTime")).await.is_null().then_some(());
        eventually("the alarm is cleared", cleared).await;
    }
}

#[tokio::test]
async fn one_that_keeps_failing_is_given_up_after_six_retries() {
    let (cluster, app) = start(1, things(1)).await;
    call(&app, "/hopeless/arm/1/100").await;
    // The pauses add up to 126 s, and workerd may lengthen each by a quarter.
    tokio::time::sleep(Duration::from_secs(120)).await;
    at_least(&cluster, 7, "alarm").await;
    let cleared = async || call(&app, "/hopeless/alarmTime").await.is_null().then_some(());
    eventually("the alarm is cleared", cleared).await;

    // A node that still had it in its index would wake the object in its next process.
    let cluster = cluster.restart().await;
    assert_eq!(cluster.app("things").get_when_served("/hopeless/alarmTime").await.json(), Value::Null);
    let alarms = events_of(&cluster, "alarm").await;
    assert_eq!(Vec::from_iter(alarms.iter().map(|alarm| alarm["retryCount"].clone())), [0, 1, 2, 3, 4, 5, 6]);
}

#[tokio::test]
async fn one_that_ends_its_process_is_given_up_after_six_retries_and_its_neighbours_are_not() {
    let (cluster, app) = start(1, computing(0)).await;
    // These are still running when the process ends, and would be each time.
    for object in 0..20 {
        call(&app, format!("/{object}/arm/1/0/20000")).await;
    }
    call(&app, "/looping/arm/1500").await;
    call(&app, "/hoarding/arm/1500").await;
    assert_eq!(names(&at_least(&cluster, 20, "done").await).len(), 20);

    tokio::time::sleep(Duration::from_secs(120)).await;
    for name in ["looping", "hoarding"] {
        let is_cleared = async || app.get(&format!("/{name}/alarmTime")).await.text() == "null";
        let counts = async || {
            let mut alarms = events_of(&cluster, "alarm").await;
            alarms.retain(|alarm| alarm["name"] == name && alarm["retryCount"] != 0);
            Vec::from_iter(alarms.iter().map(|alarm| alarm["retryCount"].clone()))
        };
        // A call would open the object, and cut its pause short.
        eventually("it has had its last retry", async || (counts().await.len() >= 6).then_some(())).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        eventually("the alarm is cleared", async || is_cleared().await.then_some(())).await;
        assert_eq!(counts().await, [1, 2, 3, 4, 5, 6], "{name}");
    }
    let alarms = events_of(&cluster, "alarm").await;
    let mut innocent =
        alarms.iter().filter(|alarm| alarm["name"] != "looping" && alarm["name"] != "hoarding");
    assert!(innocent.all(|alarm| alarm["retryCount"] == 0), "{alarms:?}");
}

#[tokio::test]
async fn one_that_ends_its_process_uses_a_retry_and_runs_once_the_code_is_mended() {
    let (cluster, app) = start(1, computing(600_000)).await;
    call(&app, "/endless/arm/500").await;
    let alarms = at_least(&cluster, 2, "alarm").await;
    assert_eq!(alarms[1]["retryCount"], 1);

    cluster.deploy(things(2).again()).await;
    assert_eq!(at_least(&cluster, 1, "done").await[0]["version"], 2);
}

#[tokio::test]
async fn each_retry_has_a_limit_on_processor_time_of_its_own() {
    survives_three_failures(computing(450)).await;
}

#[tokio::test]
async fn each_retry_after_an_abort_has_a_limit_on_processor_time_of_its_own() {
    survives_three_failures(computing(450).var("ALARMS_ABORT", true)).await;
}

async fn survives_three_failures(things: Script) {
    let (cluster, app) = start(1, things).await;
    call(&app, "/costly/arm/1/3").await;
    let alarms = at_least(&cluster, 4, "alarm").await;
    assert_eq!(Vec::from_iter(alarms.iter().map(|alarm| alarm["retryCount"].clone())), [0, 1, 2, 3]);
    at_least(&cluster, 1, "done").await;
    assert_eq!(events_of(&cluster, "alarm").await.len(), 4);
}

#[tokio::test]
async fn never_overlap_or_fall_silent_through_deploys_and_a_move() {
    let (cluster, app) = start(3, things(0)).await;
    for object in 0..12 {
        call(&app, format!("/{object}/arm/1/0/100/100000")).await;
    }
    for version in 1..=5 {
        cluster.deploy(things(version).again()).await;
        if version == 3 {
            cluster.node(2).terminate().await;
        }
        let all_run = async || {
            let mut done = events_of(&cluster, "done").await;
            done.retain(|event| event["version"] == version);
            (names(&done).len() == 12).then_some(())
        };
        eventually("every object's alarm runs on the new version", all_run).await;
    }

    // A run may be cut short, but once the next has begun it must not be heard from.
    let mut running = std::collections::HashMap::new();
    for event in events(&cluster).await {
        let (name, run) = (event["name"].to_string(), event["run"].clone());
        if event["event"] == "alarm" {
            running.insert(name, run);
        } else {
            assert_eq!(running[&name], run, "two alarms of {name} overlapped");
        }
    }
}
