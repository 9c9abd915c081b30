//! Runs one test on the cores that its group in `.config/nextest.toml` asks for.
//!
//! nextest counts the threads that tests require, but doesn't keep tests apart, so one test's burst could make
//! another miss its limit. A test in the group `timed-N` gets N cores that no other timed test has, from any
//! checkout on the machine: its lane. Its store, its nodes and its load all stay there.

use std::fs::{self, File};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{self, Command};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use leasehold_testbed::tools;
use rustix::process::setpriority_process;
use rustix::thread::{CpuSet, sched_setaffinity};

/// Far behind other tests, but ahead of the builds beside them, which can't time out.
const COMPUTING_NICENESS: i32 = 14;

pub fn run(test: &[String]) -> Result<()> {
    let (program, arguments) = test.split_first().context("no test to run")?;
    let mut command = Command::new(program);
    command.args(arguments);
    let group = env::var("NEXTEST_TEST_GROUP").unwrap_or_default();
    let Some(width) = group.strip_prefix("timed-") else {
        if group == "computing" {
            setpriority_process(None, COMPUTING_NICENESS)?;
        }
        return Err(command.exec().into());
    };

    let taken = take_cores(&tools::cache().join("lanes"), &leasehold_testbed::cores(), width.parse()?)?;
    let (cores, _locks): (Vec<_>, Vec<_>) = taken.into_iter().unzip();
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
    Ok(setpriority_process(None, 19)?)
}

/// Each core is held by a lock on a file in `folder`, which ends with this process.
fn take_cores(folder: &Path, allowed: &[usize], width: usize) -> Result<Vec<(usize, File)>> {
    fs::create_dir_all(folder)?;
    let open = |core: &usize| Ok((*core, File::create(folder.join(core.to_string()))?));
    // Tests that looked at the same moment would take each other's looks for lanes.
    let turn = File::create(folder.join("turn"))?;
    turn.lock()?;
    let (mut lane, mut busy) = (Vec::new(), Vec::new());
    for (core, file) in allowed.iter().map(open).collect::<Result<Vec<_>>>()? {
        match lane.len() < width && file.try_lock().is_ok() {
            true => lane.push((core, file)),
            false => busy.push((core, file)),
        }
    }
    let lacking = width.min(allowed.len()) - lane.len();
    if lacking > 0 {
        // Another run has some. This holds up no test on other cores, and takes its own in order, so that two can't
        // each wait for the other's.
        lane.iter().try_for_each(|(_, file)| file.unlock())?;
        drop(turn);
        lane.extend(busy.into_iter().take(lacking));
        lane.sort_by_key(|(core, _)| *core);
        eprintln!("Waiting for cores that another timed test has.");
        lane.iter().try_for_each(|(_, file)| file.lock())?;
    }
    Ok(lane)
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

#[cfg(test)]
mod tests {
    use leasehold_testbed::Scratch;

    use super::*;

    fn numbers(lane: &[(usize, File)]) -> Vec<usize> {
        lane.iter().map(|(core, _)| *core).collect()
    }

    #[test]
    fn a_lane_is_made_of_the_free_cores_that_it_may_use() {
        let folder = Scratch::default();
        let take = |allowed: &[usize], width| take_cores(folder.path(), allowed, width).unwrap();
        let held = take(&[1, 2], 4);
        assert_eq!(numbers(&held), [1, 2]);
        assert_eq!(numbers(&take(&[0, 1, 2, 3, 4], 2)), [0, 3]);
    }

    #[test]
    fn lanes_that_overlap_take_turns() {
        let (folder, users) = (Scratch::default(), [const { AtomicU64::new(0) }; 6]);
        thread::scope(|scope| {
            for allowed in [&[0, 1, 2][..], &[1, 2, 3], &[2, 3, 4, 5], &[0, 1, 2, 3, 4, 5]] {
                scope.spawn(|| {
                    for _ in 0..200 {
                        let lane = take_cores(folder.path(), allowed, 3).unwrap();
                        assert_eq!(lane.len(), 3);
                        for (core, _) in &lane {
                            assert_eq!(
                                users[*core].fetch_add(1, Ordering::SeqCst),
                                0,
                                "core {core} is shared"
                            );
                        }
                        thread::yield_now();
                        lane.iter().for_each(|(core, _)| users[*core].store(0, Ordering::SeqCst));
                    }
                });
            }
        });
    }
}
