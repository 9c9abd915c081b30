//! How the kernel is told that a thread should give way to others, or wait for its turn. None of it
//! takes privilege, to do or to undo.
#![allow(unsafe_code)]

use std::fs;

use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// What a thread does when it wakes while others are running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Manner {
    /// It may take a core at once.
    #[default]
    Prompt,
    /// It waits for a running thread's turn to end.
    Patient,
    /// It stays off a quarter of the node's cores.
    GivesWay,
}

impl Manner {
    /// Gives it to every thread of a process, as far as the host allows.
    pub fn set(self, pid: u32) {
        let Ok(mut cores) = sched_getaffinity(None) else { return };
        if self == Self::GivesWay && cores.count() > 1 {
            let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
            all[..all.len().div_ceil(4)].iter().for_each(|core| cores.unset(*core));
        }
        let policy = if self == Self::Patient { libc::SCHED_BATCH } else { libc::SCHED_OTHER };
        let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        for thread in tasks.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)) {
            let _ = sched_setaffinity(Some(thread), &cores);
            // SAFETY: the kernel only reads the parameters.
            unsafe {
                libc::sched_setscheduler(
                    thread.as_raw_pid(),
                    policy,
                    &libc::sched_param { sched_priority: 0 },
                )
            };
        }
    }
}
