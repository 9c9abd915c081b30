//! A wall clock that is checked against a witness's, when it starts and whenever it jumps.
//!
//! What is done by the time of day can't be undone: an expired key is deleted, and a due time is saved. So
//! after a jump this clock runs on by the steady one, until the jump is taken back or shown to be a correction.
//! Where the two still differ, nothing says which is right, and each use takes the safer of the [`Readings`].

mod peers;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub(super) use self::peers::Peers;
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
    awaits_peers: watch::Sender<bool>,
    witness_jumped: Notify,
}

/// What the time may be.
pub(super) struct Readings {
    /// The earliest that any clock says.
    pub now_ms: u64,
    /// These two also count what the witness would say, had its clock not jumped lately.
    pub earliest_ms: u64,
    pub latest_ms: u64,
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
    /// The least and the most that the witness's can be, if it differs.
    witness: Option<[Dated; 2]>,
    /// The witness's just before it jumped.
    former: Option<Dated>,
    is_asking: bool,
    /// That of most peers, if it differs.
    peers: Option<Dated>,
    /// The time before the witness jumped, until the peers have been asked about that.
    held: Option<Dated>,
    has_peers: bool,
}

impl State {
    fn readings(&mut self, now: Tick) -> Readings {
        for dated in [&mut self.former, &mut self.peers] {
            dated.take_if(|dated| now - dated.0 >= PROBATION);
        }
        let clocks = self.witness.into_iter().flatten().chain(self.peers).map(|dated| dated.at(now));
        let own_ms = self.own.at(now);
        let now_ms = clocks.clone().chain(self.held.map(|held| held.at(now))).fold(own_ms, u64::min);
        let former_ms = self.former.map_or(own_ms, |former| former.at(now));
        Readings {
            now_ms,
            earliest_ms: now_ms.min(former_ms),
            latest_ms: clocks.fold(own_ms.max(former_ms), u64::max),
        }
    }
}

impl Witnessed {
    pub fn start(machine: Env, witness: Witness) -> Arc<Self> {
        let own = Dated(machine.now(), machine.wall_ms());
        let state = State {
            own,
            witness: None,
            former: None,
            is_asking: true,
            peers: None,
            held: None,
            has_peers: false,
        };
        let (state, (has_heard, awaits_peers, witness_jumped)) = (Mutex::new(state), Default::default());
        let clock = Arc::new(Self { machine, witness, state, has_heard, awaits_peers, witness_jumped });
        clock.machine.spawn(clock.clone().ask());
        clock
    }

    pub async fn until_heard(&self) {
        _ = self.has_heard.subscribe().wait_for(|has_heard| *has_heard).await;
        _ = self.awaits_peers.subscribe().wait_for(|awaits| !*awaits).await;
    }

    pub fn read(self: &Arc<Self>) -> Readings {
        let (mut state, now) = (self.state.lock(), self.machine.now());
        if !self.follow_machine(&mut state, now, None) && !std::mem::replace(&mut state.is_asking, true) {
            self.machine.spawn(self.clone().ask());
        }
        state.readings(now)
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
        let expected_ms = state.witness.map_or(state.own, |[least, _]| least).at(now);
        let witness_ms = expected_ms.clamp(said_ms, most_ms);
        if self.has_heard.send_replace(true) && witness_ms.abs_diff(expected_ms) >= SMALLEST_JUMP_MS {
            if state.has_peers {
                state.held = Some(Dated(now, state.readings(now).now_ms));
                self.witness_jumped.notify_one();
            }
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
        // What earlier answers showed still holds, if it fits this one.
        let narrowed = |end: usize, bound_ms| {
            let known_ms = state.witness.map(|bounds| bounds[end].at(now));
            Dated(now, known_ms.filter(|ms| (said_ms..=most_ms).contains(ms)).unwrap_or(bound_ms))
        };
        state.witness =
            (apart_ms >= SMALLEST_JUMP_MS).then_some([narrowed(0, said_ms), narrowed(1, most_ms)]);
        // A slow answer fits many times, and so shows little.
        state.is_asking = !is_believed || state.witness.is_some() || now - asked > ASK_EVERY;
        !state.is_asking
    }
}
