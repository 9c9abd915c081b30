//! How the kernel is told that a thread should give way to others, or wait for its turn.
#![allow(unsafe_code)]

use std::{fs, time::Duration};

use rustix::{
    io::{Errno, Result},
    process::{Pid, getpriority_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// Threads that give way take long turns with each other, since every switch delays a waking one.
const LONG_SLICE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// It runs only on a core that has nothing else to do, and leaves it at once. To undo that takes
    /// `CAP_SYS_NICE`, or an `RLIMIT_NICE` that covers the thread's niceness.
    Idle,
    /// It stays off a quarter of the cores, even while they are idle. That takes no privilege.
    Cores,
}

/// What a thread does when it wakes while others are running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Manner {
    /// It may take a core at once.
    #[default]
    Prompt,
    /// It waits for a running thread's turn to end.
    Patient,
    GivesWay,
}

impl Way {
    /// Sets the manner of every thread of a process. Says whether that was allowed.
    pub fn set(self, pid: u32, manner: Manner) -> bool {
        let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let threads = tasks.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        // A thread that has ended is no refusal.
        threads.filter(|thread| self.apply(*thread, manner).is_err_and(|error| error != Errno::SRCH)).count()
            == 0
    }

    fn apply(self, thread: Pid, manner: Manner) -> Result<()> {
        if self == Self::Cores {
            let mut cores = sched_getaffinity(None)?;
            if manner == Manner::GivesWay && cores.count() > 1 {
                let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
                all[..all.len().div_ceil(4)].iter().for_each(|core| cores.unset(*core));
            }
            sched_setaffinity(Some(thread), &cores)?;
        }
        match (self, manner) {
            (_, Manner::Prompt) => schedule(thread, libc::SCHED_OTHER, Duration::ZERO),
            (Self::Idle, Manner::GivesWay) => schedule(thread, libc::SCHED_IDLE, LONG_SLICE),
            _ => schedule(thread, libc::SCHED_BATCH, Duration::ZERO),
        }
    }
}

/// A slice of zero is the kernel's own, and kernels before 6.12 know no other.
fn schedule(thread: Pid, policy: i32, slice: Duration) -> Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: getpriority_process(Some(thread))?,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the attributes, of which it is told the size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, thread.as_raw_pid(), &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
    }
}
