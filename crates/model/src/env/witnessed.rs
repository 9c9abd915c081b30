//! A wall clock that is checked against a witness's, when it starts and whenever it jumps.
//!
//! What is done by the time of day can't be undone: an expired key is deleted, and a due time is saved. So
//! after a jump this clock runs on by the steady one, until the jump is taken back or shown to be a correction.
//! Where the two still differ, nothing says which is right, and each use takes the safer of the [`Readings`].

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Env, Tick};

/// A witness gives whole seconds, so it can't judge less.
const SMALLEST_JUMP_MS: u64 = 2000;
const ASK_EVERY: Duration = Duration::from_secs(5);
const LONGEST_ASK: Duration = Duration::from_secs(30);
/// How long a jump of the witness's own clock may yet be taken back. A witness on this machine shares its mistakes.
const PROBATION: Duration = Duration::from_secs(15 * 60);

/// Another machine's milliseconds since 1970, if it answers.
pub(super) type Witness = Box<dyn Fn() -> BoxFuture<'static, Option<u64>> + Send + Sync>;

pub(super) struct Witnessed {
    machine: Env,
    witness: Witness,
    state: Mutex<State>,
    has_heard: watch::Sender<bool>,
}

/// What the time may be.
pub(super) struct Readings {
    pub own_ms: u64,
    pub witness_ms: u64,
    /// What the witness would say, had its clock not jumped lately.
    pub former_ms: u64,
}

/// A wall clock's reading, and the steady clock's at that moment.
#[derive(Clone, Copy)]
struct Dated(Tick, u64);

impl Dated {
    fn at(self, now: Tick) -> u64 {
        self.1 + (now - self.0).as_millis() as u64
    }
}

struct State {
    /// The machine's clock, when it was last believed.
    own: Dated,
    /// The witness's, if it differs.
    witness: Option<Dated>,
    /// The witness's just before it jumped.
    former: Option<Dated>,
    is_asking: bool,
}

impl Witnessed {
    pub fn start(machine: Env, witness: Witness) -> Arc<Self> {
        let own = Dated(machine.now(), machine.wall_ms());
        let state = Mutex::new(State { own, witness: None, former: None, is_asking: true });
        let clock = Arc::new(Self { machine, witness, state, has_heard: watch::Sender::new(false) });
        clock.machine.spawn(clock.clone().ask());
        clock
    }

    pub async fn until_heard(&self) {
        _ = self.has_heard.subscribe().wait_for(|has_heard| *has_heard).await;
    }

    pub fn read(self: &Arc<Self>) -> Readings {
        let (mut state, now) = (self.state.lock(), self.machine.now());
        if !self.follow_machine(&mut state, now, None) && !std::mem::replace(&mut state.is_asking, true) {
            self.machine.spawn(self.clone().ask());
        }
        let own_ms = state.own.at(now);
        let witness_ms = state.witness.map_or(own_ms, |witness| witness.at(now));
        state.former.take_if(|former| now - former.0 >= PROBATION);
        Readings { own_ms, witness_ms, former_ms: state.former.map_or(witness_ms, |former| former.at(now)) }
    }

    /// Believes the machine's clock unless it has jumped away from the witness's, and says whether it did.
    fn follow_machine(&self, state: &mut State, now: Tick, witness_ms: Option<u64>) -> bool {
        let (wall_ms, steady_ms) = (self.machine.wall_ms(), state.own.at(now));
        let is_borne_out = witness_ms.is_some_and(|ms| ms.abs_diff(wall_ms) < ms.abs_diff(steady_ms));
        let is_believed = wall_ms.abs_diff(steady_ms) < SMALLEST_JUMP_MS || is_borne_out;
        if is_believed {
            state.own = Dated(now, wall_ms);
        }
        is_believed
    }

    async fn ask(self: Arc<Self>) {
        loop {
            let asked = self.machine.now();
            if let Ok(Some(said_ms)) = self.machine.timeout(LONGEST_ASK, (self.witness)()).await
                && self.hear(asked, said_ms)
            {
                return;
            }
            let pause = if *self.has_heard.borrow() { ASK_EVERY } else { ASK_EVERY / 10 };
            self.machine.sleep(pause).await;
        }
    }

    /// Says whether all doubt is gone.
    fn hear(&self, asked: Tick, said_ms: u64) -> bool {
        let (mut state, now) = (self.state.lock(), self.machine.now());
        // The answer is rounded down, and may be as old as the question. The nearest time that fits it is taken.
        let most_ms = said_ms + 1000 + (now - asked).as_millis() as u64;
        let expected_ms = state.witness.unwrap_or(state.own).at(now);
        let witness_ms = expected_ms.clamp(said_ms, most_ms);
        if self.has_heard.send_replace(true) && witness_ms.abs_diff(expected_ms) >= SMALLEST_JUMP_MS {
            state.former.get_or_insert(Dated(now, expected_ms));
        }
        let is_believed = self.follow_machine(&mut state, now, Some(witness_ms));
        let own_ms = state.own.at(now);
        let apart_ms = own_ms.abs_diff(own_ms.clamp(said_ms, most_ms));
        if apart_ms >= SMALLEST_JUMP_MS && state.witness.is_none() {
            tracing::warn!(
                apart_ms,
                "this machine's clock differs from the store's, so expiry and crons may be late"
            );
        }
        state.witness = (apart_ms >= SMALLEST_JUMP_MS).then_some(Dated(now, witness_ms));
        // A slow answer fits many times, and so shows little.
        state.is_asking = !is_believed || state.witness.is_some() || now - asked > ASK_EVERY;
        !state.is_asking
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

    /// The earliest, usual and latest time, in hours.
    fn hours(env: &Env) -> [u64; 3] {
        let now_ms = env.wall_ms();
        [env.at_earliest_ms(now_ms), now_ms, env.at_latest_ms(now_ms)].map(|ms| (ms + HOUR_MS / 2) / HOUR_MS)
    }

    fn clock(hours: u64) -> Arc<Settable> {
        Arc::new(Settable { start: Instant::now(), began_ms: (hours * HOUR_MS).into() })
    }

    #[tokio::test(start_paused = true)]
    async fn a_clock_is_in_doubt_from_the_start_until_the_witness_agrees() {
        for (own, doubted) in [(3, [3, 3, 5]), (7, [5, 5, 7])] {
            let (own, other) = (clock(own), clock(5));
            let env = Env::new(own.clone()).witnessed_by(move || std::future::ready(Some(other.wall_ms())));
            env.until_witnessed().await;
            assert_eq!(hours(&env), doubted);
            own.began_ms.store(5 * HOUR_MS, Relaxed);
            sleep(2 * ASK_EVERY).await;
            assert_eq!(hours(&env), [5; 3]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_jump_that_the_witness_shares_is_in_doubt_until_it_has_lasted() {
        for (set_to, doubted) in [(3, [3, 3, 5]), (7, [5, 7, 7])] {
            let shared = clock(5);
            let witness = shared.clone();
            let env =
                Env::new(shared.clone()).witnessed_by(move || std::future::ready(Some(witness.wall_ms())));
            env.until_witnessed().await;
            shared.began_ms.store(set_to * HOUR_MS, Relaxed);
            env.wall_ms();
            sleep(2 * ASK_EVERY).await;
            assert_eq!(hours(&env), doubted);
            sleep(PROBATION).await;
            assert_eq!(hours(&env), [set_to; 3]);
        }
    }
}
