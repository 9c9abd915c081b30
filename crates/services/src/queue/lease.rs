//! Leases on the batches that a queue has handed out.
//!
//! The queue's database says what is out, and its memory says until when. Whoever runs a batch
//! renews through the ordinary call path, so the batch outlives a move of the queue and is not
//! run twice for one. A batch whose node has died or stalled is handed out again after [`LEASE_MS`].

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_native::{Call, Native, Place, Result, Turn};
use serde::{Deserialize, Serialize};

use super::{backlog::Backlog, calls::Settle};

pub(super) const LEASE_MS: u64 = 10_000;
const RENEW_EVERY: Duration = Duration::from_secs(2);
/// How often a queue with batches out takes a turn at the least.
const LOOK_EVERY_MS: u64 = 2000;

/// Random, so that a late answer can't be taken for that of a later lease.
pub(super) type LeaseId = i64;

/// Kept by a batch's job for as long as it is on the queue's node.
pub(super) type Presence = Arc<()>;

/// Leases run by the time that the queue has spent listening for renewals. That leaves out a pause of its
/// node, and a jump of its clock.
pub(super) struct Deadlines {
    leases: BTreeMap<LeaseId, (u64, Weak<()>)>,
    listened_ms: u64,
    last_turn_ms: u64,
}

impl Deadlines {
    /// Gives each saved lease a full term in which to be heard of.
    pub fn load(turn: &Turn) -> Result<Self> {
        let leases =
            turn.rows("SELECT id FROM leases", [], |row| Ok((row.get(0)?, (LEASE_MS, Weak::new()))))?;
        Ok(Self { leases: leases.into_iter().collect(), listened_ms: 0, last_turn_ms: turn.now_ms })
    }

    fn now_ms(&mut self, turn: &Turn) -> u64 {
        let gap_ms = turn.now_ms.saturating_sub(std::mem::replace(&mut self.last_turn_ms, turn.now_ms));
        self.listened_ms += gap_ms.min(LOOK_EVERY_MS * 3 / 2);
        self.listened_ms
    }

    pub fn grant(&mut self, turn: &Turn) -> (LeaseId, Presence) {
        let (id, presence, now_ms) = (turn.env.random() as LeaseId, Presence::default(), self.now_ms(turn));
        self.leases.insert(id, (now_ms + LEASE_MS, Arc::downgrade(&presence)));
        (id, presence)
    }

    /// False if the lease has ended.
    fn renew(&mut self, turn: &Turn, id: LeaseId) -> bool {
        let now_ms = self.now_ms(turn);
        self.leases.get_mut(&id).map(|(until_ms, _)| *until_ms = now_ms + LEASE_MS).is_some()
    }

    pub fn end(&mut self, id: LeaseId) {
        self.leases.remove(&id);
    }

    /// A job that is still on this node isn't lost, though it can't renew while it waits at the gate.
    pub fn take_expired(&mut self, turn: &Turn) -> Vec<LeaseId> {
        let now_ms = self.now_ms(turn);
        for (until_ms, _) in self.leases.values_mut().filter(|(_, job)| job.strong_count() > 0) {
            *until_ms = now_ms + LEASE_MS;
        }
        self.leases.extract_if(.., |_, (until_ms, _)| *until_ms <= now_ms).map(|(id, _)| id).collect()
    }

    /// When the next turn is wanted, by the node's clock.
    pub fn next_ms(&self) -> Option<u64> {
        let left_ms =
            self.leases.values().map(|(until_ms, _)| until_ms.saturating_sub(self.listened_ms)).min()?;
        Some((self.last_turn_ms + left_ms).min((self.last_turn_ms + 1).next_multiple_of(LOOK_EVERY_MS)))
    }

    pub fn count(&self) -> usize {
        self.leases.len()
    }
}

/// The second field is empty, but nodes of 0.3.0 send and expect it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Renew(pub LeaseId, pub ());

impl Call for Renew {
    type Object = Backlog;
    type Reply = ();
    const NAME: &'static str = "queue.renew";
    const REPEATABLE: bool = true;
    const URGENT: bool = true;

    fn run(self, backlog: &mut Backlog, turn: &Turn) -> Result<()> {
        if backlog.deadlines.renew(turn, self.0) {
            backlog.reopen_window();
        }
        Ok(())
    }
}

/// Delivers a batch and then settles it, renewing all the while.
pub(super) async fn work(
    native: &Native<Backlog>,
    place: Place,
    lease: LeaseId,
    work: impl Future<Output = Settle>,
) {
    let env = &native.node().env;
    let renewing = async {
        env.sleep(RENEW_EVERY).await;
        loop {
            // A renewal counts when it runs, so one that is held at the gate needn't be waited for.
            let renewal = env.timeout(RENEW_EVERY, native.call(place, Renew(lease, ())));
            let _ = futures::join!(renewal, env.sleep(RENEW_EVERY));
        }
    };
    tokio::select! {
        biased;
        // If the result is lost, the lease runs out.
        _ = async { native.call(place, work.await).await } => {}
        () = renewing => {}
    }
}
