//! One small RPC a request, or none: the cost of the platform with almost no application.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use leasehold_check::workload::Counters;
use leasehold_check::{Load, Options, Pace, apps};
use leasehold_testbed::eventually;
use object_store::{ObjectStore, PutMode};

use super::rig::{Contender, Rig, System, checked};
use super::table::{Figure, median};

const IDLE_PAUSE: Duration = Duration::from_millis(20);

fn clients(rig: &Rig, count: usize) -> Options {
    Options {
        timeout: Duration::from_secs(30),
        ..rig.options(Pace::Clients { count, pause: Duration::ZERO })
    }
}

pub async fn flat_out(contender: &Contender, name: &str, counters: Counters) -> Result<Vec<Figure>> {
    let rig = contender.start(apps::probes("probes"), None).await?;
    let objects = counters.objects;
    let load = Load::start(clients(&rig, 256), counters).await?;
    // The warm-up begins once every object has been made, and outlasts the split of their group.
    eventually("the objects exist", async || {
        (load.summary().during(..).writes.accepted >= objects).then_some(())
    })
    .await;
    let (made, window) = (load.elapsed().as_secs() as usize + 1, contender.window(6, 5));
    let (summary, cost) = rig.run(load, &(made + window.start..made + window.end)).await?;
    contender.show(&summary);
    let mut figures = vec![
        (format!("{name}/s"), cost.answers_per_second),
        (format!("{name} CPU us each"), cost.cpu_micros),
    ];
    let tallies = summary.during(..);
    if tallies.writes.accepted > 0 && tallies.reads.accepted == 0 {
        figures.push((format!("{name} store requests each"), cost.store_requests));
    }
    Ok(figures)
}

pub async fn idle(contender: &Contender) -> Result<Vec<Figure>> {
    let rig = contender.start(apps::probes("probes"), None).await?;
    let (bucket, mut puts) = (rig.fleet.minio.bucket(), Vec::new());
    for number in 0..50 {
        tokio::time::sleep(IDLE_PAUSE).await;
        let start = Instant::now();
        bucket
            .put_opts(&format!("timing/{number}").into(), vec![0; 1024].into(), PutMode::Create.into())
            .await?;
        puts.push(start.elapsed().as_secs_f64() * 1000.0);
    }
    let mut figures = vec![("store put p50 ms".into(), median(&puts).unwrap_or(f64::NAN))];
    let window = contender.window(1, 3);
    // A read takes the same way as a write, less the put.
    for (name, counters) in [
        ("idle read", Counters::zipf(1, 0.0, 0.0)),
        ("idle write", Counters::zipf(1, 0.0, 1.0)),
        ("new object", Counters::once_each(u64::MAX)),
    ] {
        let load = Load::start(rig.options(Pace::Clients { count: 1, pause: IDLE_PAUSE }), counters).await?;
        let (summary, _) = rig.run(load, &window).await?;
        figures.push((format!("{name} p50 ms"), summary.during(window.clone()).all().quantile_ms(0.5)));
    }
    Ok(figures)
}

/// Creates objects, and gives the load for checking once memory has been measured.
async fn create(rig: &Rig, objects: u64) -> Result<Load<Counters>> {
    let load =
        Load::start(Options { auditors: 128, ..clients(rig, 128) }, Counters::once_each(objects)).await?;
    load.run_until(Duration::from_secs(600)).await;
    ensure!(load.summary().during(..).writes.accepted == objects, "some objects could not be created");
    Ok(load)
}

pub async fn memory(contender: &Contender) -> Result<Vec<Figure>> {
    // Few enough that all are made before the first has been idle for 10 s and is evicted.
    const RESIDENT: u64 = 1_500;
    let mut rig = contender.start(apps::probes("probes"), None).await?;
    checked(create(&rig, 30).await?).await?;
    let idle = rig.memory_bytes();
    let load = create(&rig, RESIDENT).await?;
    let resident = (rig.memory_bytes() - idle) / RESIDENT as f64;
    ensure!(load.elapsed() < Duration::from_secs(10), "objects were evicted before they were measured");
    checked(load).await?;
    let mut figures =
        vec![("idle node MB".into(), idle / 3e6), ("resident object KB".into(), resident / 1e3)];

    // The peer keeps nothing for a cold object. For Leasehold, new nodes take over the objects and open none.
    if let System::Leasehold(_) = contender.system {
        let cold = if contender.short { 10_000 } else { 30_000 };
        let before = memory_of_new_nodes(contender, &mut rig).await;
        let load = create(&rig, cold).await?;
        let after = memory_of_new_nodes(contender, &mut rig).await;
        figures.push(("cold object KB".into(), (after - before) / cold as f64 / 1e3));
        load.balancer().set(&rig.addresses);
        checked(load).await?;
    }
    Ok(figures)
}

async fn memory_of_new_nodes(contender: &Contender, rig: &mut Rig) -> f64 {
    rig.nodes.iter().for_each(|node| node.kill());
    for cores in contender.cores.nodes.chunks(2) {
        rig.fleet.add_node(Contender::launch(cores)).await;
    }
    rig.fleet.ready().await;
    // Past the old nodes' leases, with time to load every index.
    tokio::time::sleep(Duration::from_secs(8)).await;
    (rig.nodes, rig.addresses) = rig.fleet.living_nodes().map(|node| (node.process, node.address)).unzip();
    rig.memory_bytes()
}
