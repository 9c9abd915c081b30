//! The main job for one hot tenant, open loop.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use leasehold_check::workload::OnSale;
use leasehold_check::{Load, Options, Pace, Summary, apps};

use super::peak::{self, LIMIT_MS, SECONDS, WARM_UP_SECONDS};
use super::rig::{Contender, Cost, Rig, checked, longest_stall_seconds};
use super::table::Figure;

/// The tail is measured at this share of the peak.
const TAIL_LOAD: f64 = 0.75;

/// Clients give up soon, so that a rate that is too high doesn't take long to fail.
fn impatient(rig: &Rig, rate: f64) -> Options {
    Options { patience: Duration::from_secs(3), auditors: 64, ..rig.options(Pace::Rate(rate)) }
}

/// One run on a new cluster.
async fn run(
    contender: &Contender,
    rate: f64,
    delay: Option<Duration>,
    window: &Range<usize>,
) -> Result<(Summary, Cost)> {
    let rig = contender.start(apps::tickets("tickets"), delay).await?;
    let (summary, cost) =
        rig.run(Load::start(impatient(&rig, rate), OnSale::default()).await?, window).await?;
    contender.show(&summary);
    Ok((summary, cost))
}

/// The figures of one run, and whether it kept within the limit.
async fn attempt(
    contender: &Contender,
    rate: f64,
    delay: Option<Duration>,
    name: &str,
) -> Result<(Vec<Figure>, bool)> {
    let window = contender.window(WARM_UP_SECONDS, SECONDS);
    let (summary, cost) = run(contender, rate, delay, &window).await?;
    let tallies = summary.during(window.clone());
    let (writes, reads) = (tallies.writes, tallies.reads);
    let (saved, p99) = (writes.accepted as f64 / window.len() as f64, writes.quantile_ms(0.99));
    eprintln!("    at {rate:.0} requests/s: {saved:.0} saved writes/s, write p99 {p99:.1} ms");
    let figures = [
        ("saved writes/s", saved),
        ("write p50 ms", writes.quantile_ms(0.5)),
        ("write p99 ms", p99),
        ("write p99.9 ms", writes.quantile_ms(0.999)),
        ("read p50 ms", reads.quantile_ms(0.5)),
        ("read p99 ms", reads.quantile_ms(0.99)),
        ("CPU us/request", cost.cpu_micros),
        ("store requests/s", cost.store_requests * cost.answers_per_second),
    ];
    Ok((figures.map(|(row, value)| (format!("{name} {row}"), value)).into(), p99 <= LIMIT_MS))
}

/// Climbs until writes are slow twice running. It only chooses where the search begins.
async fn estimate(contender: &Contender) -> Result<f64> {
    const STEP_SECONDS: usize = 2;
    let rig = contender.start(apps::tickets("tickets"), None).await?;
    let (mut rate, mut best, mut misses, mut second) = (200.0, 200.0, 0, 0);
    let load = Load::start(impatient(&rig, rate), OnSale::default()).await?;
    while misses < 2 {
        load.set_rate(rate);
        second += STEP_SECONDS;
        load.run_until(Duration::from_secs(second as u64)).await;
        let answered = load.summary().during(second - STEP_SECONDS..second).writes;
        let kept_up = answered.requests() as f64 > 0.8 * rate * STEP_SECONDS as f64 / 6.0;
        (best, misses) =
            if kept_up && answered.quantile_ms(0.98) <= LIMIT_MS { (rate, 0) } else { (best, misses + 1) };
        rate *= 1.4;
    }
    checked(load).await.map(|_| best)
}

/// The figures of the highest rate that passed.
pub async fn peak(contender: &mut Contender, fixed_rate: Option<f64>) -> Result<Vec<Figure>> {
    if let Some(rate) = fixed_rate {
        return Ok(attempt(contender, rate, None, "on-sale").await?.0);
    }
    let guess = match contender.peak_rate {
        Some(rate) => (rate, 1),
        None => (estimate(contender).await?, 4),
    };
    let found = peak::search(guess, async |rate| attempt(contender, rate, None, "on-sale").await).await?;
    contender.peak_rate = found.as_ref().map(|(rate, _)| *rate);
    Ok(found.map_or(vec![("on-sale saved writes/s".into(), 0.0)], |(_, figures)| figures))
}

pub async fn with_slow_store(contender: &Contender, rate: Option<f64>) -> Result<Vec<Figure>> {
    let (mut figures, _) =
        attempt(contender, rate.unwrap_or(600.0), Some(Duration::from_millis(20)), "slow store").await?;
    figures.retain(|(row, _)| row.contains("p50") || row.contains("p99 "));
    Ok(figures)
}

/// A long run below the peak, where the slowest requests come from the system's chores.
pub async fn tail(contender: &Contender, rate: Option<f64>) -> Result<Vec<Figure>> {
    let rate = rate.or(contender.peak_rate.map(|peak| peak * TAIL_LOAD)).unwrap_or(300.0);
    let window = contender.window(WARM_UP_SECONDS, SECONDS);
    let tallies = run(contender, rate, None, &window).await?.0.during(window);
    Ok(vec![
        ("tail requests/s".into(), rate),
        ("tail write p50 ms".into(), tallies.writes.quantile_ms(0.5)),
        ("tail write p99 ms".into(), tallies.writes.quantile_ms(0.99)),
        ("tail write p99.9 ms".into(), tallies.writes.quantile_ms(0.999)),
        ("tail read p99.9 ms".into(), tallies.reads.quantile_ms(0.999)),
    ])
}

/// At the peak, if that has been found.
pub async fn failover(contender: &Contender, rate: Option<f64>) -> Result<Vec<Figure>> {
    let rig = contender.start(apps::tickets("tickets"), None).await?;
    let rate = rate.or(contender.peak_rate).unwrap_or(300.0);
    let options = Options { patience: Duration::from_secs(90), ..rig.options(Pace::Rate(rate)) };
    let mut load = Load::start(options, OnSale::default()).await?;
    load.run_until(Duration::from_secs(8)).await;
    load.end_warm_up();
    rig.nodes.iter().max_by_key(|node| node.descriptors()).expect("a node").kill();
    load.run_until(Duration::from_secs(14)).await;
    let summary = checked(load).await?;
    contender.show(&summary);
    let (stall, after) = (longest_stall_seconds(&summary, 0), summary.during(8..).writes);
    Ok(vec![
        ("failover requests/s".into(), rate),
        ("failover longest stall s".into(), stall),
        ("failover write p50 ms".into(), after.quantile_ms(0.5)),
        ("failover write p99.9 ms".into(), after.quantile_ms(0.999)),
    ])
}
