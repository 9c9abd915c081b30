//! How much of the processors that this node may use is taken.

use rustix::thread::{CpuSet, sched_getaffinity};
use xxhash_rust::xxh3::xxh3_64;

/// Counters, as of one moment.
#[derive(Default)]
pub struct Processors {
    count: u32,
    idle_ticks: u64,
    stolen_ticks: u64,
    all_ticks: u64,
}

impl Processors {
    /// `/proc/stat` is a few microseconds a processor.
    pub fn now() -> Self {
        let mut now = Self::default();
        let (Ok(stat), Ok(ours)) = (std::fs::read_to_string("/proc/stat"), sched_getaffinity(None)) else {
            return now;
        };
        for ticks in stat.lines().filter_map(|line| ticks_if_ours(line, &ours)) {
            now.count += 1;
            // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
            now.idle_ticks += ticks.iter().skip(3).take(2).sum::<u64>();
            now.stolen_ticks += ticks.get(7).unwrap_or(&0);
            now.all_ticks += ticks.iter().take(8).sum::<u64>();
        }
        now
    }

    /// The same for every process that may use just these processors of this machine.
    pub fn name() -> Option<u64> {
        let (boot, ours) =
            (std::fs::read("/proc/sys/kernel/random/boot_id").ok()?, sched_getaffinity(None).ok()?);
        let ours = (0..CpuSet::MAX_CPU).map(|number| u8::from(ours.is_set(number)));
        Some(xxh3_64(&Vec::from_iter(boot.into_iter().chain(ours))))
    }

    pub fn since(&self, before: &Self) -> Shares {
        let all = self.all_ticks.saturating_sub(before.all_ticks);
        let stolen = self.stolen_ticks.saturating_sub(before.stolen_ticks);
        let working = all.saturating_sub(self.idle_ticks.saturating_sub(before.idle_ticks) + stolen);
        let share = |ticks: u64| ticks as f32 / all.max(1) as f32;
        Shares { processors: self.count as f32, working: share(working), stolen: share(stolen) }
    }
}

/// Of the processors' time.
#[derive(Clone, Copy, Default)]
pub struct Shares {
    pub processors: f32,
    /// For anyone on this machine, its kernel included.
    pub working: f32,
    /// They had work, and the machine's host ran something else.
    pub stolen: f32,
}

fn ticks_if_ours(line: &str, ours: &CpuSet) -> Option<Vec<u64>> {
    let (number, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
    let number = number.parse().ok().filter(|number| *number < CpuSet::MAX_CPU)?;
    ours.is_set(number).then(|| ticks.split(' ').filter_map(|ticks| ticks.parse().ok()).collect())
}
