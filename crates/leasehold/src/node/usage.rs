//! Measures what this node's groups cost, so that the leader can place them.

use std::{
    num::NonZero,
    thread::available_parallelism,
    time::{Duration, Instant},
};

use leasehold_control::Measured;
use leasehold_model::catalog::Catalog;
use leasehold_runtime::{Meter, Runtimes};
use rustix::time::{ClockId, clock_gettime};

use super::{capacity::Capacity, processors::Processors};

const MEGABYTE: f32 = (1 << 20) as f32;

pub struct Gauge {
    capacity: Capacity,
    processors: Processors,
    processors_name: Option<u64>,
    meter: Meter,
    at: Instant,
    own: Duration,
}

impl Gauge {
    pub fn new(runtimes: Runtimes) -> Self {
        Self {
            capacity: Capacity::of(available_parallelism().map_or(1, NonZero::get) as f32),
            processors: Processors::now(),
            processors_name: Processors::name(),
            meter: Meter::new(runtimes),
            at: Instant::now(),
            own: own_cpu(),
        }
    }

    pub fn read(&mut self, catalog: &Catalog) -> Measured {
        let period = std::mem::replace(&mut self.at, Instant::now()).elapsed();
        let own_before = std::mem::replace(&mut self.own, own_cpu());
        let mut measured = Measured {
            own_cpu: self.own.saturating_sub(own_before).div_duration_f32(period),
            delay: self.meter.core_delay(),
            processors: self.processors_name,
            memory_budget_mb: self.meter.memory_budget_bytes() as f32 / MEGABYTE,
            ..Measured::default()
        };
        for process in self.meter.read() {
            let Some(tenant) = catalog.tenant(process.tenant) else { continue };
            let (group, cpu) =
                (measured.groups.entry(tenant.group).or_default(), process.cpu.div_duration_f32(period));
            group.memory_mb += process.memory_bytes as f32 / MEGABYTE;
            measured.starting_cpu += process.starting_cpu.div_duration_f32(period);
            if process.hosts_objects {
                group.wait = group.wait.max(process.wait);
                group.cpu += cpu;
                group.processes += 1;
            } else {
                measured.stateless_cpu += cpu;
            }
        }
        let before = std::mem::replace(&mut self.processors, Processors::now());
        let shares = self.processors.since(&before);
        let cores = self.capacity.after(period, shares, measured.used());
        Measured { cores, machine_busy: shares.working + shares.stolen, ..measured }
    }
}

fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
