//! Notices that one of a machine's clocks has jumped against the other.
//!
//! A virtual machine can be frozen with its steady clock. When it thaws, that clock says that no
//! time has passed, and the only sign of the pause is that someone sets the wall clock right.

use std::time::Duration;

use crate::{Machine, Tick};

/// Less than this is rounding, or a small correction that the lease's margin covers.
const SMALLEST_JUMP: Duration = Duration::from_millis(50);

/// The wall clock, read between two readings of the steady one, so that a thread that is
/// descheduled in between sees no jump.
#[derive(Clone, Copy)]
struct Reading {
    before: Tick,
    wall: Duration,
    after: Tick,
}

#[derive(Default)]
pub(crate) struct Jumps {
    last: Option<Reading>,
    count: u32,
}

impl Jumps {
    /// The steady clock, and how many jumps there have been so far.
    pub fn read(&mut self, machine: &dyn Machine) -> (Tick, u32) {
        let (before, wall, after) = (machine.now(), Duration::from_millis(machine.wall_ms()), machine.now());
        if let Some(last) = self.last.replace(Reading { before, wall, after }) {
            let (least, most) = (before - last.after, after - last.before);
            // The two may be slewed apart, which is no jump.
            let slack = SMALLEST_JUMP + most / 10;
            let agree = last.wall + least <= wall + slack && wall <= last.wall + most + slack;
            self.count += u32::from(!agree || before < last.after);
        }
        (after, self.count)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    };

    use futures::future::BoxFuture;

    use super::*;
    use crate::Env;

    struct Clocks {
        steady_ms: AtomicU64,
        wall_ms: AtomicU64,
    }

    impl Machine for Clocks {
        fn now(&self) -> Tick {
            Tick(Duration::from_millis(self.steady_ms.load(Relaxed)))
        }
        fn wall_ms(&self) -> u64 {
            self.wall_ms.load(Relaxed)
        }
        fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
            unreachable!()
        }
        fn spawn(&self, _: BoxFuture<'static, ()>) {}
        fn offload(&self, _: Box<dyn FnOnce() + Send>) {}
        fn random(&self) -> u64 {
            unreachable!()
        }
    }

    #[test]
    fn a_jump_of_either_clock_ends_a_lease_and_a_slew_does_not() {
        let moves = [(500, 500, true), (500, 542, true), (500, 458, true), (0, 1, true)];
        let jumps = [(10, 20_000, false), (10, -300, false), (1000, 10, false), (-5000, 10, false)];
        for (steady_ms, wall_ms, holds) in moves.into_iter().chain(jumps) {
            const START_MS: u64 = 1_000_000;
            let clocks = Arc::new(Clocks { steady_ms: START_MS.into(), wall_ms: START_MS.into() });
            let env = Env::new(clocks.clone());
            let until = env.lease_now() + Duration::from_secs(2);
            clocks.steady_ms.store(START_MS.saturating_add_signed(steady_ms), Relaxed);
            clocks.wall_ms.store(START_MS.saturating_add_signed(wall_ms), Relaxed);
            assert_eq!(env.lease_now() < until, holds, "steady {steady_ms}, wall {wall_ms}");
            let renewed = env.lease_now() + Duration::from_secs(2);
            assert!(env.lease_now() < renewed && until <= renewed);
        }
    }
}
