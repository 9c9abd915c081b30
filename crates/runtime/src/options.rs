//! What an operator decides about a node's processes.

use std::{fs, num::NonZero, path::PathBuf, thread::available_parallelism, time::Duration};

use leasehold_outbound::Opening;

#[derive(Clone, Debug)]
pub struct Options {
    pub workerd: PathBuf,
    /// A folder for the processes' sockets. It is emptied at start.
    pub dir: PathBuf,
    /// Where the host can't sandbox, warn and go on without. Only for a developer's own code.
    pub allow_unsandboxed: bool,
    /// For all processes together. Near it, idle stateless ones are stopped; at it, none is started.
    pub memory_budget_bytes: u64,
    /// How long a version's only process stays with nothing to do, when memory is plentiful.
    pub idle_time: Duration,
    /// How many processes may be kept busy before no version gets a further one.
    pub cores: usize,
    /// The most stateless processes that a tenant's busy function gets. Its other busy functions share them.
    pub busy_processes: usize,
    /// Networks that code may reach although they are not public.
    pub allow_outbound: Vec<Opening>,
    /// A PEM file of authorities that outbound TLS trusts, beside the system's.
    pub outbound_authorities: Option<PathBuf>,
}

impl Options {
    pub fn new(workerd: PathBuf, dir: PathBuf) -> Self {
        let cores = available_parallelism().map_or(1, NonZero::get);
        Self {
            workerd,
            dir,
            allow_unsandboxed: false,
            memory_budget_bytes: memory_bytes() / 2,
            idle_time: Duration::from_secs(300),
            cores,
            busy_processes: (cores * 3 / 4).max(2),
            allow_outbound: Vec::new(),
            outbound_authorities: None,
        }
    }
}

/// The machine's memory, or its container's if that is less.
fn memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    let limits = limits.iter().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok());
    limits.fold(system.totalram * u64::from(system.mem_unit), u64::min)
}
