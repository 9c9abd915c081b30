//! A node with 6,000 objects dies with its disk, and every object's client keeps asking for it.
//!
//! The node is alone in its tenants' home region, which is how it comes to own them all. Its heirs have
//! thus run none of their objects before. Two tenants give it two groups, or 512 shards: the least that
//! it can own in this way and still have 400.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, future, stream};
use leasehold_check::workload::Counters;
use leasehold_check::{Load, Options, Pace, apps};
use leasehold_testbed::{App, Treatment, client, own_ip};
use serde_json::json;

use super::rig::{Contender, System, checked};
use super::table::Figure;

const OBJECTS: usize = 6_000;
const FUNCTIONS_A_TENANT: usize = 50;

/// Nine in ten are small, and one in a hundred has a megabyte.
fn padding(object: usize) -> usize {
    match object / 7 % 100 {
        0 => 1_000_000,
        1..10 => 50_000,
        _ => 1_000,
    }
}

pub async fn drill(contender: &Contender, functions: usize, heirs: usize) -> Result<Vec<Figure>> {
    if let System::Peer = contender.system {
        return Ok(Vec::new());
    }
    let mut fleet = contender.empty_fleet().await;
    let (endpoint, _serving) = fleet.store.endpoint(own_ip()).await;
    let launch = Contender::launch(&contender.cores.wide).env("AWS_ENDPOINT_URL", endpoint);
    fleet.add_coordinator(launch.clone()).await;
    for node in 0..=heirs {
        fleet
            .add_node(launch.clone().env("LEASEHOLD_REGION", if node == 0 { "doomed" } else { "heirs" }))
            .await;
    }
    fleet.ready().await;

    let (operator, client, doors) = (fleet.operator(), client(), fleet.addresses().split_off(1));
    let mut apps = Vec::new();
    for function in 0..functions {
        let (tenant, name) =
            (format!("tenant{}", function / FUNCTIONS_A_TENANT), format!("probes{function}"));
        operator
            .tenant(&client, &tenant, Some("doomed"))
            .await?
            .upload(&client, &apps::probes(&name))
            .await?;
        apps.push(App::new(&format!("{name}.{tenant}.localhost"), doors.clone()));
    }
    operator.tenant(&client, "others", Some("heirs")).await?.upload(&client, &apps::probes("probes")).await?;
    let app = |object: usize| apps[object % functions].via(object / functions % heirs);

    let writes = stream::iter(0..OBJECTS).map(async |object| {
        let write = json!({"key": 1, "register": object, "padding": padding(object), "ticks": 0});
        app(object).get_when_served(&format!("/registers/{object}/read")).await;
        app(object).post(&format!("/registers/{object}/write"), write.to_string()).await.ok().json()
    });
    let saved: Vec<_> = writes.buffered(64).collect().await;

    fleet.store.treat(|_| Treatment::Delay(Duration::from_millis(20)));
    let options = Options::new(doors.clone(), vec!["probes.others.localhost".into()], Pace::Rate(400.0));
    let others = Load::start(options, Counters::zipf(100, 0.0, 1.0 / 6.0)).await?;
    others.run_until(Duration::from_secs(6)).await;

    let usage = || {
        let heirs = &fleet.nodes[1..];
        let processes: usize = heirs.iter().map(|heir| heir.runtimes().len()).sum();
        (heirs.iter().map(|heir| heir.cpu_seconds()).sum::<f64>(), processes as f64)
    };
    let before = usage();
    eprintln!("  killing the node");
    let (requests, death) = (fleet.minio.requests().await, Instant::now());
    fleet.nodes[0].kill();
    let read = |object| {
        let app = app(object);
        tokio::spawn(async move {
            (app.get_when_served(&format!("/registers/{object}/read")).await.json(), death.elapsed())
        })
    };
    let (states, mut times): (Vec<_>, Vec<_>) =
        future::try_join_all((0..OBJECTS).map(read)).await?.into_iter().unzip();
    let requests = fleet.minio.requests().await - requests;
    let after = usage();
    ensure!(states == saved, "an object came back with another state");
    let others = checked(others).await?;

    times.sort();
    let figures = [
        ("first answer s", times[0].as_secs_f64()),
        ("median answer s", times[OBJECTS / 2].as_secs_f64()),
        ("last answer s", times[OBJECTS - 1].as_secs_f64()),
        ("store requests/object", requests as f64 / OBJECTS as f64),
        ("heirs' CPU s", after.0 - before.0),
        ("processes started", after.1 - before.1),
        ("others' p99 before ms", others.during(2..6).all().quantile_ms(0.99)),
        ("others' p99 during ms", others.during(6..).all().quantile_ms(0.99)),
    ];
    Ok(figures.map(|(row, value)| (format!("{heirs} heirs: {row}"), value)).into())
}
