//! How the kernel is told that a thread should give way to others.
#![allow(unsafe_code)]

use std::time::Duration;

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

impl Way {
    pub(super) fn apply(self, thread: Pid, gives_way: bool) -> Result<()> {
        match (self, gives_way) {
            (Self::Idle, true) => schedule(thread, libc::SCHED_IDLE, LONG_SLICE),
            (Self::Idle, false) => schedule(thread, libc::SCHED_OTHER, Duration::ZERO),
            (Self::Cores, _) => {
                let mut cores = sched_getaffinity(None)?;
                if gives_way && cores.count() > 1 {
                    let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
                    all[..all.len().div_ceil(4)].iter().for_each(|core| cores.unset(*core));
                }
                sched_setaffinity(Some(thread), &cores)?;
                // Nor does it take a core from a thread that is running.
                schedule(
                    thread,
                    if gives_way { libc::SCHED_BATCH } else { libc::SCHED_OTHER },
                    Duration::ZERO,
                )
            }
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
