//! What each of the node's processes has used lately, for placement.

use std::{collections::HashMap, sync::atomic::Ordering::Relaxed, time::Duration};

use leasehold_model::{Delay, TenantId};

use crate::{ProcessId, Runtimes};

/// About what a start costs. It is not repeated, so it is no part of a function's load.
const START: Duration = Duration::from_millis(50);

pub struct ProcessUse {
    pub tenant: TenantId,
    pub hosts_objects: bool,
    /// Since the reading before.
    pub cpu: Duration,
    /// What its start is taken to have cost, if that was since then.
    pub starting_cpu: Duration,
    /// How long work waits for it, beyond the wait for cores.
    pub wait: Duration,
    pub memory_bytes: u64,
}

pub struct Meter {
    runtimes: Runtimes,
    read: HashMap<ProcessId, Duration>,
}

impl Meter {
    pub fn new(runtimes: Runtimes) -> Self {
        Self { runtimes, read: HashMap::new() }
    }

    pub fn memory_budget_bytes(&self) -> u64 {
        self.runtimes.pool.launcher.options.memory_budget_bytes
    }

    pub fn core_delay(&self) -> Delay {
        self.runtimes.core_delay()
    }

    /// It makes a system call for each process.
    pub fn read(&mut self) -> Vec<ProcessUse> {
        let before = std::mem::take(&mut self.read);
        let lives = self.runtimes.pool.launcher.lives();
        let uses = lives.iter().map(|life| {
            let cpu = life.child.cpu_time().max(START);
            self.read.insert(life.id, cpu);
            let is_loading = life.socket.get().is_none();
            let counted = if is_loading { cpu } else { before.get(&life.id).copied().unwrap_or(START) };
            ProcessUse {
                tenant: life.version.tenant,
                hosts_objects: life.hosts_objects(),
                cpu: cpu.saturating_sub(counted),
                starting_cpu: if before.contains_key(&life.id) { Duration::ZERO } else { START },
                wait: self.runtimes.wait_beyond_cores(life.id),
                memory_bytes: life.memory_bytes.load(Relaxed),
            }
        });
        uses.collect()
    }
}
