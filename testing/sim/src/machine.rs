//! One process's view of the simulation: its own steady clock, at its own rate, and a wall clock
//! that may jump.

use std::{
    sync::atomic::{AtomicI64, Ordering},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use leasehold_model::{Machine, Tick};
use parking_lot::Mutex;

use crate::{
    ProcessId, Sim,
    dice::{Dice, Stream},
};

const MILLION: u128 = 1_000_000;
/// Each clock is off by up to 8.3% either way, which is the most that leases allow for.
const DRIFT: u64 = 83_000;
const WALL_START_MS: u64 = 1_800_000_000_000;

pub fn true_wall_ms(sim: &Sim) -> u64 {
    WALL_START_MS + sim.now().as_millis() as u64
}

pub struct SimMachine {
    sim: Sim,
    process: ProcessId,
    dice: Dice,
    boot: Duration,
    /// Its nanoseconds for each million true ones.
    rate: u128,
    pub wall_skew_ms: AtomicI64,
    /// How long both its clocks have stood still.
    pub lost_time: Mutex<Duration>,
}

impl SimMachine {
    pub fn new(sim: &Sim, process: ProcessId, drifts: bool) -> Self {
        let dice = sim.stream(Stream::Product(process));
        let drift = if drifts { dice.pick(&[0, DRIFT, 2 * DRIFT]) } else { DRIFT };
        let rate = MILLION + u128::from(drift) - u128::from(DRIFT);
        Self {
            sim: sim.clone(),
            process,
            boot: dice.millis(0..100_000),
            dice,
            rate,
            wall_skew_ms: 0.into(),
            lost_time: Mutex::default(),
        }
    }
}

impl Machine for SimMachine {
    fn now(&self) -> Tick {
        let awake = self.sim.now().saturating_sub(*self.lost_time.lock());
        Tick(self.boot + Duration::from_nanos((awake.as_nanos() * self.rate / MILLION) as u64))
    }

    fn wall_ms(&self) -> u64 {
        (true_wall_ms(&self.sim) - self.lost_time.lock().as_millis() as u64)
            .saturating_add_signed(self.wall_skew_ms.load(Ordering::Relaxed))
    }

    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        self.sim.sleep(Duration::from_nanos((time.as_nanos() * MILLION).div_ceil(self.rate) as u64)).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.sim.spawn(self.process, task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        let busy = self.sim.sleep(self.dice.millis(0..3));
        self.sim.spawn(self.process, busy.map(|()| work()));
    }

    fn random(&self) -> u64 {
        self.dice.next()
    }
}
