//! In a deploy each object leaves by itself, when and to the version that its deployment says.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use leasehold_testbed::{Launch, Pauses, api_result, client, reqwest::Method};

use super::{work::cuts, *};

fn desks(version: u32) -> Script {
    let script = script("desks", include_str!("leaving.js"), version).object("DESKS", "Desk");
    if version > 1 { script.again() } else { script }
}

fn deferred(version: u32, seconds: f64) -> Script {
    desks(version).set("code_update_strategy", json!({"mode": "deferred", "max_delay": seconds}))
}

async fn start() -> (Fleet, App) {
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(witness()).await;
    let app = fleet.deploy(desks(1)).await;
    app.get_when_served("/idle/state").await;
    (fleet, app)
}

async fn until(app: &App, desk: &str, field: &str, value: u64) {
    let is_so =
        async || (call(app, format!("/{desk}/state")).await[field].as_u64() >= Some(value)).then_some(());
    eventually(&format!("{desk} has a {field} of {value}"), is_so).await;
}

/// Each lasts until its object is called, which is some seconds after a neighbour has got the new code.
#[tokio::test]
async fn a_call_and_streams_end_on_the_old_code_while_their_neighbour_runs_the_new() {
    const WAYS: [&str; 3] = ["slow", "fetch", "stream"];
    let (fleet, app) = start().await;
    let has_returned = Cell::new(false);
    let deploy = async {
        join_all(WAYS.map(|way| until(&app, way, "begun", 1))).await;
        fleet.deploy(desks(2)).await;
        has_returned.set(true);
    };
    let confirm = async {
        until(&app, "idle", "version", 2).await;
        call(&app, "/clock/ring/2500").await;
        until(&app, "clock", "rung", 1).await;
        assert!(!has_returned.get());
        assert_eq!(join_all(WAYS.map(|way| call(&app, format!("/{way}/confirm")))).await, [1; 3]);
    };
    tokio::join!(join_all(WAYS.map(|way| call(&app, format!("/{way}/{way}")))), deploy, confirm);
    for way in WAYS {
        assert_eq!(call(&app, format!("/{way}/state")).await["version"], 2);
    }
    assert_eq!(cuts(&fleet.nodes[0]), 0);
}

#[tokio::test]
async fn a_stream_in_a_result_outlasts_a_deploy_in_its_first_pause() {
    let (fleet, app) = start().await;
    let deploy = async {
        until(&app, "a", "begun", 1).await;
        fleet.deploy(desks(2)).await;
    };
    assert_eq!(tokio::join!(call(&app, "/a/pausing"), deploy).0, 2);
}

#[tokio::test]
async fn a_deferred_update_does_not_end_the_wait_of_the_deploy_before_it() {
    let (fleet, app) = start().await;
    let is_confirmed = Cell::new(false);
    let first = async {
        until(&app, "a", "begun", 1).await;
        fleet.deploy(desks(2)).await;
        assert!(is_confirmed.get(), "it returned while a call could reach the old code");
    };
    let second = async {
        until(&app, "idle", "version", 2).await;
        fleet.deploy(deferred(3, 3600.0)).await;
    };
    let confirm = async {
        let mut names = 0..;
        let is_deployed =
            async || (call(&app, format!("/{}/state", names.next()?)).await["version"] == 3).then_some(());
        eventually("the second is in force", is_deployed).await;
        call(&app, "/clock/ring/500").await;
        until(&app, "clock", "rung", 1).await;
        is_confirmed.set(true);
        call(&app, "/a/confirm").await;
    };
    tokio::join!(call(&app, "/a/slow"), first, second, confirm);
}

#[tokio::test]
async fn a_deploy_closes_old_code_though_a_deferred_one_follows_before_any_object_is_sent_off() {
    let pauses = Pauses::default();
    let fleet = Fleet::start_with(1, vec![pauses.of(Launch::default())]).await;
    fleet.deploy(witness()).await;
    let app = fleet.deploy(desks(1)).await;
    // Its alarm keeps it awake, and so on its code for as long as an update is deferred.
    app.get_when_served("/busy/state").await;
    call(&app, "/busy/ring/100").await;
    let hold = pauses.hold("sending-off");
    let first = async {
        fleet.deploy(desks(2)).await;
        assert_ne!(call(&app, "/busy/state").await["version"], 1);
    };
    let second = async {
        hold.reached().await;
        fleet.deploy(deferred(3, 3600.0)).await;
    };
    tokio::join!(first, second);
}

/// Each is longer than calls may be held.
#[tokio::test]
async fn long_alarms_that_follow_each_other_are_not_cut_while_their_object_is_called() {
    let (fleet, app) = start().await;
    call(&app, "/a/ring/11000").await;
    until(&app, "a", "begun", 1).await;
    tokio::join!(fleet.deploy(desks(2)), until(&app, "a", "version", 2));
    until(&app, "a", "begun", 1).await;
    assert_eq!(call(&app, "/a/state").await["cut"], 0);
    assert_eq!(cuts(&fleet.nodes[0]), 0);
}

#[tokio::test]
async fn a_deferred_update_reaches_an_object_once_it_has_slept_and_the_deploy_does_not_wait() {
    let (fleet, app) = start().await;
    call(&app, "/busy/ring/100").await;
    fleet.deploy(deferred(2, 3600.0)).await;
    assert_eq!(call(&app, "/new/state").await["version"], 2);
    // Any call would keep it awake.
    tokio::time::sleep(Duration::from_secs(14)).await;
    assert_eq!(call(&app, "/idle/state").await["version"], 2);
    assert_eq!(call(&app, "/busy/state").await["version"], 1);

    fleet.deploy(desks(3)).await;
    for desk in ["busy", "idle", "new"] {
        assert_eq!(call(&app, format!("/{desk}/state")).await["version"], 3);
    }
}

#[tokio::test]
async fn a_deferred_update_reaches_a_busy_object_after_its_delay() {
    let (fleet, app) = start().await;
    call(&app, "/busy/ring/100").await;
    let refused = fleet.account().await.upload(&client(), &deferred(2, 86_400.5)).await.unwrap_err();
    assert!(format!("{refused:#}").contains("max_delay must be from 0 to 86400 seconds"), "{refused:#}");
    fleet.deploy(deferred(2, 1.5)).await;
    until(&app, "busy", "version", 2).await;
}

#[tokio::test]
async fn a_version_gets_its_share_of_the_objects_and_keeps_them_as_it_grows() {
    const DESKS: usize = 300;
    let (fleet, app) = start().await;
    fleet.deploy(desks(2)).await;
    let account = fleet.account().await;
    let request =
        |method, path| account.request(&client(), method, &format!("/workers/scripts/desks/{path}"));
    let versions = api_result(request(Method::GET, "versions")).await.unwrap()["items"].take();
    let on_the_new = async || {
        let state = async |desk| (desk, call(&app, format!("/{desk}/state")).await["version"] == 2);
        let states: Vec<_> = futures::stream::iter(0..DESKS).map(state).buffered(16).collect().await;
        Vec::from_iter(states.into_iter().filter(|(_, is_new)| *is_new).map(|(desk, _)| desk))
    };
    let opens = async || fleet.metric(&fleet.nodes[0], "leasehold_object_opens_total").await as usize;
    let mut before = Vec::new();
    // Each range is over five standard deviations wide on either side.
    for (percent, expected) in [(0, 0..=0), (10, 4..=60), (60, 135..=225), (100, DESKS..=DESKS)] {
        let share = |at: usize, percent| json!({"version_id": versions[at]["id"], "percentage": percent});
        let shares = json!({"versions": [share(0, percent), share(1, 100 - percent)]});
        let opened = opens().await;
        api_result(request(Method::POST, "deployments").json(&shares)).await.unwrap();
        let now = on_the_new().await;
        assert!(expected.contains(&now.len()), "{} at {percent}%", now.len());
        assert!(before.iter().all(|desk| now.contains(desk)));
        assert_eq!(on_the_new().await, now);
        // An object that has been idle for long is opened again too.
        assert!(
            percent != 10 || opens().await - opened < DESKS / 2,
            "objects that kept their version were reset"
        );
        before = now;
    }
}
