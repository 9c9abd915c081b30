//! A ticket shop gets new code in mid-sale, or has a node drained: once by itself, and once with payments, webhooks, long alarms and streams in flight.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use leasehold_check::workload::OnSale;
use leasehold_check::{Load, Options, Pace, Script, apps};
use leasehold_testbed::{App, Fleet, Reply};
use tokio::time::sleep;

use super::rig::{Contender, checked};
use super::table::Figure;

pub const NODE_CORES: usize = 3;
/// It aims at 70% of the busiest node's cores. The figures say what it took.
const RATE: f64 = 3700.0;
/// The two nodes that are left have to bear it.
const RATE_OF_DRAIN: f64 = 2400.0;
const RAMP_SECONDS: u32 = 10;
/// Carts stay open for their alarms, and this aims at 10,000 of them.
const WARM_UP_SECONDS: u64 = 40;
const MEASURED_SECONDS: usize = 10;
const JOBS: [&str; 4] = ["payment", "webhook", "alarm", "stream"];
/// As in desks.js.
const JOB_TIME: Duration = Duration::from_secs(4);
const JOB_EVERY: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(200);

fn shop() -> Script {
    let mut script = apps::tickets("tickets");
    let main = std::mem::replace(&mut script.modules[0].1, include_str!("../../workloads/desks.js").into());
    script.module("shop.js", &main).object("DESKS", "Desk")
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Deploy,
    /// Of the node that the shop began on. No client enters there.
    Drain,
}

pub async fn in_mid_sale(contender: &Contender, change: Change, rate: Option<f64>) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    let rate = rate.unwrap_or(if change == Change::Drain { RATE_OF_DRAIN } else { RATE });
    for (suffix, jobs) in [("", 0), (" with work", 120)] {
        let title = format!("{change:?}{suffix}").to_lowercase();
        let rows = sell_through(contender, change, rate, jobs).await?;
        figures.extend(rows.into_iter().map(|(row, value)| (format!("{title}: {row}"), value)));
    }
    Ok(figures)
}

async fn sell_through(
    contender: &Contender,
    change: Change,
    rate: f64,
    jobs: u32,
) -> Result<Vec<(&'static str, f64)>> {
    let mut fleet = contender.empty_fleet().await;
    fleet.add_coordinator(Contender::launch(&contender.cores.store)).await;
    for cores in contender.cores.nodes.chunks(NODE_CORES) {
        fleet.add_node(Contender::launch(cores).env("LEASEHOLD_MEMORY_BUDGET_MB", 10_000)).await;
    }
    fleet.ready().await;
    let app = fleet.deploy(shop()).await;
    app.get_when_served("/desks/first/state").await;
    let first = open_objects(&fleet).await.iter().position(|open| *open > 0.0);
    let leaver = first.filter(|_| change == Change::Drain).map(|first| &fleet.nodes[first]);
    let mut entries = fleet.addresses();
    entries.retain(|entry| leaver.is_none_or(|leaver| leaver.address != *entry));
    let app = App::new(&app.host, entries.clone());

    let mut buyers = OnSale::default();
    (buyers.events, buyers.event_skew, buyers.audit_every, buyers.hold_seconds) = (24, 0.6, 10, 120);
    let step = rate / f64::from(RAMP_SECONDS);
    let options = Options::new(entries, vec![app.host.clone()], Pace::Rate(step));
    let load = Load::start(Options { patience: Duration::from_secs(15), ..options }, buyers).await?;
    for second in 1..RAMP_SECONDS {
        load.run_until(Duration::from_secs(second.into())).await;
        load.set_rate(step * f64::from(second + 1));
    }
    let at = Duration::from_secs(WARM_UP_SECONDS);
    load.run_until(at - JOB_TIME).await;
    let change = async {
        let (open, busy) = (open_objects(&fleet).await, busiest_share(&fleet, JOB_TIME / 2).await);
        load.run_until(at).await;
        let began = Instant::now();
        match leaver {
            Some(leaver) => leaver.terminate().await,
            None => drop(fleet.deploy(shop().again()).await),
        }
        (open, busy, began.elapsed())
    };
    let ((open, busy, took), desks) = tokio::join!(change, join_all((0..jobs).map(|job| work(&app, job))));
    let seconds = WARM_UP_SECONDS as usize..WARM_UP_SECONDS as usize + MEASURED_SECONDS;
    load.run_until(Duration::from_secs(seconds.end as u64)).await;
    let summary = checked(load).await?;
    contender.show(&summary);

    let before = summary.during(seconds.start - MEASURED_SECONDS..seconds.start - 1);
    let during = summary.during(seconds);
    let mut rows = vec![
        ("open objects", open.iter().sum()),
        ("open objects on its first node", first.map_or(0.0, |first| open[first])),
        ("busiest node, % of its cores", 100.0 * busy),
        ("it returned after s", took.as_secs_f64()),
        ("longest request before, ms", before.all().quantile_ms(1.0)),
        ("longest request, ms", during.all().quantile_ms(1.0)),
        ("write p99 before, ms", before.writes.quantile_ms(0.99)),
        ("write p99, ms", during.writes.quantile_ms(0.99)),
        ("failed attempts", during.all().failed_attempts as f64),
    ];
    if let Some(longest) = desks.iter().map(|desk| desk.longest).max() {
        rows.extend([
            ("longest call to a desk, ms", longest.as_secs_f64() * 1e3),
            ("failed calls to desks", desks.iter().map(|desk| desk.failures).sum::<u32>().into()),
            ("jobs cut, of 120", desks.iter().filter(|desk| !desk.has_finished).count() as f64),
        ]);
    }
    Ok(rows)
}

async fn open_objects(fleet: &Fleet) -> Vec<f64> {
    join_all(fleet.nodes.iter().map(|node| fleet.metric(node, "leasehold_objects_granted"))).await
}

async fn busiest_share(fleet: &Fleet, time: Duration) -> f64 {
    let used = || Vec::from_iter(fleet.nodes.iter().map(|node| node.cpu_seconds()));
    let (before, began) = (used(), Instant::now());
    sleep(time).await;
    let most = used().iter().zip(before).map(|(after, before)| after - before).fold(0.0, f64::max);
    most / began.elapsed().as_secs_f64() / NODE_CORES as f64
}

#[derive(Default)]
struct Desk {
    longest: Duration,
    failures: u32,
    has_finished: bool,
}

/// Gives a new desk a job, and asks how that is going until it should have ended.
async fn work(app: &App, job: u32) -> Desk {
    sleep(JOB_EVERY * job).await;
    let send = async |step: &str| {
        let reply = Reply::try_to(app.request(Default::default(), &format!("/desks/{job}/{step}"))).await;
        reply.ok().filter(|reply| reply.status.is_success())
    };
    let kind = JOBS[job as usize % JOBS.len()];
    let begin = async { u32::from(send(kind).await.is_none()) };
    let confirm = async {
        sleep(JOB_TIME).await;
        u32::from(send("confirm").await.is_none())
    };
    let poll = async {
        let (mut desk, began) = (Desk::default(), Instant::now());
        while !desk.has_finished && began.elapsed() < 3 * JOB_TIME {
            sleep(POLL_EVERY).await;
            let sent = Instant::now();
            let reply = send("state").await;
            desk.longest = desk.longest.max(sent.elapsed());
            desk.failures += u32::from(reply.is_none());
            desk.has_finished = reply.is_some_and(|reply| reply.text() == "true");
        }
        desk
    };
    let (at_first, at_last, desk) = tokio::join!(begin, confirm, poll);
    Desk { failures: desk.failures + at_first + at_last, ..desk }
}
