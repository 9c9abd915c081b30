//! Runs one test on the cores that its group in `.config/nextest.toml` asks for.
//!
//! nextest counts the threads that tests require, but doesn't keep tests apart, so one test's burst could make
//! another miss its limit. A test in the group `timed-N` gets N cores that no other timed test has: its lane.
//! Its store, its nodes and its load all stay there.

use std::fs::{self, File};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{self, Command};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_setaffinity};

pub fn run(test: &[String]) -> Result<()> {
    let (program, arguments) = test.split_first().context("no test to run")?;
    let mut command = Command::new(program);
    command.args(arguments);
    let group = env::var("NEXTEST_TEST_GROUP").unwrap_or_default();
    let Some(width) = group.strip_prefix("timed-") else {
        if group == "computing" {
            yield_to_tests()?;
        }
        return Err(command.exec().into());
    };

    let (cores, _locks): (Vec<_>, Vec<_>) = take_cores(width.parse()?)?.into_iter().unzip();
    let mut lane = CpuSet::new();
    cores.iter().for_each(|core| lane.set(*core));
    sched_setaffinity(None, &lane)?;
    thread::spawn(canary);
    let status = command.status()?;
    let delay_ms = LONGEST_DELAY_MS.load(Ordering::Relaxed);
    eprintln!("The lane had the cores {cores:?}. An idle thread there waited up to {delay_ms} ms for one.");
    process::exit(status.code().unwrap_or(128 + status.signal().unwrap_or_default()));
}

/// Gives this thread, and what it starts, only the processor time that nothing else wants.
pub fn yield_to_tests() -> Result<()> {
    Ok(rustix::process::setpriority_process(None, 19)?)
}

/// Each core is held by a lock on a file, which ends with this process.
fn take_cores(width: usize) -> Result<Vec<(usize, File)>> {
    let folder = env::current_exe()?.with_file_name("lanes");
    fs::create_dir_all(&folder)?;
    let all = leasehold_testbed::cores();
    // Only one test gathers at a time, so that two can't each wait for the other's cores.
    let turn = File::create(folder.join("turn"))?;
    turn.lock()?;
    let (mut taken, mut busy) = (Vec::new(), Vec::new());
    for core in all {
        let file = File::create(folder.join(core.to_string()))?;
        match taken.len() < width && file.try_lock().is_ok() {
            true => taken.push((core, file)),
            false => busy.push((core, file)),
        }
    }
    // nextest leaves enough cores free, unless it was told to run more threads than there are.
    for (core, file) in busy.into_iter().take(width - taken.len()) {
        file.lock()?;
        taken.push((core, file));
    }
    Ok(taken)
}

static LONGEST_DELAY_MS: AtomicU64 = AtomicU64::new(0);

/// Tells a starved lane from a slow product.
fn canary() {
    let nap = Duration::from_millis(20);
    loop {
        let start = Instant::now();
        thread::sleep(nap);
        LONGEST_DELAY_MS.fetch_max(start.elapsed().saturating_sub(nap).as_millis() as u64, Ordering::Relaxed);
    }
}
