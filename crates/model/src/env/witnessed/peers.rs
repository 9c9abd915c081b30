//! A witness on this machine shares its mistakes, so other machines are asked too: at the start, and when the
//! witness's clock jumps.
//!
//! Their time is one more reading, and never takes the place of the machine's or the witness's. So peers that
//! are wrong can make things late, but not early. So even one counts, if no other answers.

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, join_all};

use super::{ASK_EVERY, Dated, SMALLEST_JUMP_MS, Witnessed};

const PATIENCE: Duration = Duration::from_secs(3);
/// The clock's users wait for the first answers, so a dead peer must not hold those up for long.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// S3 refuses a machine that is further out. This also bounds how late peers can make anything.
const FURTHEST_MS: u64 = 15 * 60_000;

/// A peer's milliseconds since 1970. It is asked when this is first polled.
type Answer = BoxFuture<'static, Option<u64>>;
pub(in crate::env) type Peers = Box<dyn Fn() -> BoxFuture<'static, Vec<Answer>> + Send + Sync>;

impl Witnessed {
    pub fn compare_with(self: Arc<Self>, peers: Peers) {
        self.state.lock().has_peers = true;
        self.awaits_peers.send_replace(true);
        self.machine.spawn(self.clone().follow_peers(peers));
    }

    async fn follow_peers(self: Arc<Self>, peers: Peers) {
        loop {
            let asks = peers().await;
            let patience = if *self.awaits_peers.borrow() { FIRST_PATIENCE } else { PATIENCE };
            // With nobody to ask, looking again costs no message.
            let pause = if asks.is_empty() { ASK_EVERY / 10 } else { ASK_EVERY };
            let answers = join_all(asks.into_iter().map(|ask| self.ask_peer(ask, patience))).await;
            let do_agree = self.hear_peers(answers.into_iter().flatten());
            self.awaits_peers.send_replace(false);
            if do_agree {
                self.witness_jumped.notified().await;
            } else {
                _ = self.machine.timeout(pause, self.witness_jumped.notified()).await;
            }
        }
    }

    /// The least and the most that its clock can be, since the answer may be as old as the question.
    async fn ask_peer(&self, ask: Answer, patience: Duration) -> Option<[Dated; 2]> {
        let asked = self.machine.now();
        let said_ms = self.machine.timeout(patience, ask).await.ok()??;
        Some([Dated(self.machine.now(), said_ms), Dated(asked, said_ms)])
    }

    /// Says whether they agree with this machine. If none has answered, what they last said stands.
    fn hear_peers(&self, answers: impl Iterator<Item = [Dated; 2]>) -> bool {
        let (mut state, now) = (self.state.lock(), self.machine.now());
        state.held = None;
        let own_ms = state.own.at(now);
        let known = state.witness.into_iter().flatten().chain(state.former).chain([state.own]);
        let is_near = |ms: &u64| known.clone().any(|clock| clock.at(now).abs_diff(*ms) <= FURTHEST_MS);
        let nearest = answers.map(|[least, most]| own_ms.clamp(least.at(now), most.at(now)));
        let mut times = Vec::from_iter(nearest.filter(is_near));
        if times.is_empty() {
            return false;
        }
        // The time nearest to this machine's that no majority is before, or after.
        times.sort_unstable();
        let peers_ms = own_ms.clamp(times[(times.len() - 1) / 2], times[times.len() / 2]);
        let apart_ms = peers_ms.abs_diff(own_ms);
        if apart_ms >= SMALLEST_JUMP_MS && state.peers.is_none() {
            tracing::warn!(
                apart_ms,
                "this machine's clock differs from most other nodes', so expiry and crons may be late"
            );
        }
        state.peers = (apart_ms >= SMALLEST_JUMP_MS).then_some(Dated(now, peers_ms));
        state.peers.is_none()
    }
}
