//! A wall clock that follows a jump of the machine's only if a witness agrees.
//!
//! What is done by the time of day can't be undone: an expired key is deleted, and a due time is saved. So
//! after a jump this clock runs on by the steady one, until the jump is taken back or shown to be a correction.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Env, Tick};

/// A witness gives whole seconds, so it can't judge less.
const SMALLEST_JUMP_MS: u64 = 2000;
const ASK_EVERY: Duration = Duration::from_secs(5);

/// Another machine's milliseconds since 1970, if it answers.
pub(super) type Witness = Box<dyn Fn() -> BoxFuture<'static, Option<u64>> + Send + Sync>;

pub(super) struct Witnessed {
    machine: Env,
    witness: Witness,
    state: Mutex<State>,
}

struct State {
    /// The two clocks' readings when the wall clock was last believed.
    believed: (Tick, u64),
    is_asking: bool,
}

impl Witnessed {
    pub fn new(machine: Env, witness: Witness) -> Self {
        let state = Mutex::new(State { believed: (machine.now(), machine.wall_ms()), is_asking: false });
        Self { machine, witness, state }
    }

    pub fn wall_ms(self: &Arc<Self>) -> u64 {
        let mut state = self.state.lock();
        self.read(&mut state, None).unwrap_or_else(|steady_ms| {
            if !std::mem::replace(&mut state.is_asking, true) {
                self.machine.spawn(self.clone().ask());
            }
            steady_ms
        })
    }

    /// The machine's time if that is believed, and otherwise the time by the steady clock.
    fn read(&self, state: &mut State, witness_ms: Option<u64>) -> Result<u64, u64> {
        let (now, wall_ms) = (self.machine.now(), self.machine.wall_ms());
        let steady_ms = state.believed.1 + (now - state.believed.0).as_millis() as u64;
        let is_borne_out = witness_ms.is_some_and(|ms| ms.abs_diff(wall_ms) < ms.abs_diff(steady_ms));
        if wall_ms.abs_diff(steady_ms) >= SMALLEST_JUMP_MS && !is_borne_out {
            return Err(steady_ms);
        }
        state.believed = (now, wall_ms);
        Ok(wall_ms)
    }

    async fn ask(self: Arc<Self>) {
        loop {
            let witness_ms = self.machine.timeout(ASK_EVERY, (self.witness)()).await.ok().flatten();
            {
                let mut state = self.state.lock();
                state.is_asking = self.read(&mut state, witness_ms).is_err();
                if !state.is_asking {
                    return;
                }
            }
            self.machine.sleep(ASK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::FutureExt;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::Machine;

    const HOUR_MS: u64 = 3_600_000;

    /// Its wall clock began at `began_ms`.
    struct Settable {
        start: Instant,
        began_ms: AtomicU64,
    }

    impl Machine for Settable {
        fn now(&self) -> Tick {
            Tick(self.start.elapsed())
        }
        fn wall_ms(&self) -> u64 {
            self.began_ms.load(Relaxed) + self.start.elapsed().as_millis() as u64
        }
        fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
            sleep(time).boxed()
        }
        fn spawn(&self, task: BoxFuture<'static, ()>) {
            tokio::spawn(task);
        }
        fn offload(&self, _: Box<dyn FnOnce() + Send>) {}
        fn random(&self) -> u64 {
            0
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_jump_is_followed_only_toward_the_witness() {
        let [own, other] = [5, 7]
            .map(|hours| Arc::new(Settable { start: Instant::now(), began_ms: (hours * HOUR_MS).into() }));
        let env = Env::new(own.clone()).witnessed_by(move || std::future::ready(Some(other.wall_ms())));
        for (set_to, believed) in [(3, 5), (5, 5), (7, 7), (8, 7), (6, 7), (7, 7)] {
            own.began_ms.store(set_to * HOUR_MS, Relaxed);
            env.wall_ms();
            sleep(2 * ASK_EVERY).await;
            assert_eq!(env.wall_ms() / HOUR_MS, believed, "set to {set_to}");
        }
    }
}
