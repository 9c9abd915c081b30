//! Runs one seed with its log, or many side by side.

use std::{
    fmt,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    time::Instant,
};

use clap::Parser;
use leasehold_sim::{FLAWS, Report, Scene, current_step, run_seed, run_wound_back};
use parking_lot::Mutex;
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

/// Simulate a cluster under faults. The same seed takes the same steps.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
struct Arguments {
    seed: u64,
    /// Run this many seeds from there on, and print only failures
    #[arg(long)]
    count: Option<u64>,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Turn a deliberate flaw on, to see it caught
    #[arg(long, value_parser = FLAWS.map(|(name, _)| name))]
    flaw: Option<String>,
    /// Put back an old copy of the coordinators' files after the faults
    #[arg(long)]
    wound_back: bool,
    /// Play one scene in place of the faults that the seed would draw
    #[arg(long, conflicts_with = "wound_back")]
    scene: Option<Scene>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, flaw, wound_back, scene } = Arguments::parse();
    let flaw = FLAWS.into_iter().map(|(name, _)| name).find(|name| Some(*name) == flaw.as_deref());
    if count.is_none() {
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
        let timer = stamp as fn(&mut Writer) -> fmt::Result;
        tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_timer(timer)
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    let (began, count) = (Instant::now(), count.unwrap_or(1));
    let (next, failed, total) = (AtomicU64::new(0), AtomicU64::new(0), Mutex::new(Report::default()));
    let run = |seed| match scene {
        Some(scene) => scene.run(seed),
        None if wound_back => run_wound_back(seed),
        None => run_seed(seed),
    };
    let work = || {
        leasehold_model::set_flaw(flaw);
        let offsets = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in offsets.take_while(|offset| *offset < count).map(|offset| seed.wrapping_add(offset)) {
            match run(seed) {
                Ok(report) => add(&mut total.lock(), report),
                Err(violation) => {
                    failed.fetch_add(1, Ordering::Relaxed);
                    println!("seed {seed} failed at {:.3?}: {}", violation.at, violation.what);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| _ = scope.spawn(work)));
    let failed = failed.into_inner();
    println!("{failed} of {count} seeds failed in {:.1?}. The others: {:.0?}", began.elapsed(), total.lock());
    ExitCode::from(u8::from(failed > 0))
}

fn stamp(line: &mut Writer) -> fmt::Result {
    current_step()
        .map_or(Ok(()), |(time, process)| write!(line, "{:8.3} p{:<3}", time.as_secs_f64(), process.0))
}

fn add(total: &mut Report, run: Report) {
    total.simulated += run.simulated;
    total.steps += run.steps;
    total.faults += run.faults;
    total.writes += run.writes;
    total.store_requests += run.store_requests;
    total.terms += run.terms;
}
