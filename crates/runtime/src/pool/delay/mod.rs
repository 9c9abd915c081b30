//! Measures the node's [`Delay`], by sending probes along the ways that work takes.
//!
//! Use of CPU hides queues: a machine whose host takes its cores looks half idle, and one full process is a quarter of
//! a node. A probe meets whatever work meets, and never touches the store. journal/the-signal-of-delay.md has the reasons.

mod cores;
mod latch;
mod processes;

use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use leasehold_model::{Delay, VersionId};
use metrics::gauge;
use parking_lot::RwLock;
use tokio::{runtime::Handle, sync::watch};

use self::{
    cores::Cores,
    processes::{Processes, Waits, is_stirring},
};
use crate::{ProcessId, Runtimes, config::Role, launcher::Launcher};

/// Between two probes of the cores, and two looks at the probes that processes have yet to answer.
const BEAT: Duration = Duration::from_millis(10);
/// Between two looks at what each process has been doing. A node with no work beats only this often.
const ROUND: Duration = BEAT.saturating_mul(5);

#[derive(Default)]
pub(super) struct Delays {
    cores: Arc<Cores>,
    waits: RwLock<Waits>,
    /// What objects wait at their most delayed process, or nothing while that is within the target.
    longest: watch::Sender<Duration>,
}

impl Delays {
    pub fn start(launcher: &Arc<Launcher>) -> Arc<Self> {
        let delays = Arc::<Self>::default();
        let (measured, launcher, runtime) = (delays.clone(), Arc::downgrade(launcher), Handle::current());
        // tokio's timers are rounded to a millisecond, which is all of the target for one wake-up.
        std::thread::spawn(move || {
            let _entered = runtime.enter();
            measured.measure(&launcher);
        });
        delays
    }

    /// What work waits at this process.
    pub fn at(&self, process: ProcessId) -> Duration {
        self.cores.delay().wait() + self.beyond_cores(process)
    }

    fn beyond_cores(&self, process: ProcessId) -> Duration {
        self.waits.read().delayed.get(&process).copied().unwrap_or_default().wait()
    }

    fn measure(&self, launcher: &Weak<Launcher>) {
        let (mut processes, mut last_round) = (Processes::default(), Instant::now());
        loop {
            let is_calm = processes.are_idle() && self.cores.delay().wait() < Delay::TARGET / 2;
            self.cores.probe_after(if is_calm { ROUND } else { BEAT });
            let now = Instant::now();
            processes.look_at_probes(now);
            if now - last_round >= ROUND {
                let Some(lives) = launcher.upgrade().map(|it| it.lives_where(is_stirring)) else { return };
                let waits = processes.round(&lives, now - std::mem::replace(&mut last_round, now), now);
                let (cores, all) = (self.cores.delay(), self.cores.delay() + waits.mean);
                let hosts =
                    lives.iter().filter(|it| waits.delayed.contains_key(&it.id) && it.hosts_objects());
                let longest = hosts.map(|it| waits.delayed[&it.id].wait()).max().unwrap_or_default();
                let longest =
                    Some(cores.wait() + longest).filter(|it| *it > Delay::TARGET).unwrap_or_default();
                *self.waits.write() = waits;
                self.longest.send_if_modified(|known| std::mem::replace(known, longest) != longest);
                gauge!("leasehold_delay_seconds").set(all.wait());
                gauge!("leasehold_core_delay_seconds").set(cores.wait());
                gauge!("leasehold_node_delayed").set(u8::from(all.is_high));
            }
        }
    }
}

impl Runtimes {
    /// What any work waits here: for cores, and in the node's own queue of tasks.
    pub fn core_delay(&self) -> Delay {
        self.pool.delays.cores.delay()
    }

    /// That, and the mean wait for a process of all the requests and calls that are arriving.
    pub fn delay(&self) -> Delay {
        self.core_delay() + self.pool.delays.waits.read().mean
    }

    pub(crate) fn wait_beyond_cores(&self, process: ProcessId) -> Duration {
        self.pool.delays.beyond_cores(process)
    }

    /// Ends when some process's objects wait longer than this, and than the target.
    pub async fn until_objects_wait(&self, over: Duration) {
        _ = self.pool.delays.longest.subscribe().wait_for(|longest| *longest > over).await;
    }

    /// What a visitor's request would wait at the version's least delayed process. A start is not counted.
    pub fn delay_of(&self, version: VersionId) -> Delay {
        let waits = self.pool.delays.waits.read();
        let least = || {
            let crew = self.pool.known_crew((version, Role::VISITORS))?;
            let crew = crew.lock();
            let each = crew.serving().map(|it| waits.delayed.get(&it.life().id).copied().unwrap_or_default());
            each.min_by_key(|delay| delay.micros)
        };
        self.core_delay() + (!waits.delayed.is_empty()).then(least).flatten().unwrap_or_default()
    }
}
