//! A node with 6,000 objects dies with its disk, and every object's client keeps asking for it.
//!
//! The node is alone in its tenants' home region, which is how it comes to own them all. Its heirs have
//! thus run none of their objects before. Two tenants give it two groups, or 512 shards: the least that
//! it can own in this way and still have 400.
//!
//! Each heir has cores of its own, as on a machine of its own. So do the 6,000 clients, or the store's proxy
//! and the other objects' clients would queue behind them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future, stream};
use leasehold_check::workload::Counters;
use leasehold_check::{Load, Options, Pace, apps};
use leasehold_testbed::{App, Treatment, client, own_ip};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde_json::json;
use tokio::runtime::{Builder, Runtime};

use super::rig::{Contender, Cores, System, checked};
use super::table::Figure;

const OBJECTS: usize = 6_000;
const FUNCTIONS_A_TENANT: usize = 50;
/// Dealt out evenly among the heirs.
const HEIRS_CORES: usize = 16;

/// Nine in ten are small, and one in a hundred has a megabyte.
fn padding(object: usize) -> usize {
    match object / 7 % 100 {
        0 => 1_000_000,
        1..10 => 50_000,
        _ => 1_000,
    }
}

fn runtime_on(cores: &[usize]) -> Result<Runtime> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    let pin = move || sched_setaffinity(None, &set).expect("the cores are this program's");
    Ok(Builder::new_multi_thread().enable_all().worker_threads(cores.len()).on_thread_start(pin).build()?)
}

pub async fn drill(contender: &Contender, functions: usize, heirs: usize) -> Result<Vec<Figure>> {
    if let System::Peer = contender.system {
        return Ok(Vec::new());
    }
    let cores = &contender.cores.clients;
    let (ours, theirs) = cores.split_at(cores.len() / 2);
    tokio::task::block_in_place(|| {
        let crowd = runtime_on(theirs)?;
        runtime_on(ours)?.block_on(fail_over(contender, functions, heirs, &crowd))
    })
}

async fn fail_over(
    contender: &Contender,
    functions: usize,
    heirs: usize,
    crowd: &Runtime,
) -> Result<Vec<Figure>> {
    let mut fleet = contender.empty_fleet().await;
    let (endpoint, _serving) = fleet.store.endpoint(own_ip()).await;
    let launch = |cores| Contender::launch(cores).env("AWS_ENDPOINT_URL", &endpoint);
    let Cores { wide, .. } = &contender.cores;
    let (inherited, rest) = wide.split_at(wide.len().min(HEIRS_CORES));
    // Killing hundreds of processes takes processor time too, which a dead machine wouldn't cost its heirs.
    let rest = if rest.is_empty() { &contender.cores.store } else { rest };
    fleet.add_coordinator(launch(rest)).await;
    fleet.add_node(launch(rest).env("LEASEHOLD_REGION", "doomed")).await;
    for own in inherited.chunks(inherited.len().div_ceil(heirs)).cycle().take(heirs) {
        fleet.add_node(launch(own).env("LEASEHOLD_REGION", "heirs")).await;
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

    // On the crowd's threads, which go on to serve the connections that these leave open.
    let write = |object| {
        let app = app(object);
        crowd.spawn(async move {
            let write = json!({"key": 1, "register": object, "padding": padding(object), "ticks": 0});
            app.get_when_served(&format!("/registers/{object}/read")).await;
            app.post(&format!("/registers/{object}/write"), write.to_string()).await.ok().json()
        })
    };
    let saved: Vec<_> = stream::iter(0..OBJECTS).map(write).buffered(64).try_collect().await?;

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
        crowd.spawn(async move {
            (app.get_when_served(&format!("/registers/{object}/read")).await.json(), death.elapsed())
        })
    };
    let (states, mut times): (Vec<_>, Vec<_>) =
        future::try_join_all((0..OBJECTS).map(read)).await?.into_iter().unzip();
    let requests = fleet.minio.requests().await - requests;
    let after = usage();
    ensure!(states == saved, "an object came back with another state");
    let others = checked(others).await?;

    contender.show(&others);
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
