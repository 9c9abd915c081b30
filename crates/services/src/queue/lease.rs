//! Leases on the batches that a queue has handed out.
//!
//! The queue's database says what is out, and its memory says until when. Whoever runs a batch
//! renews through the ordinary call path, so the batch outlives a move of the queue and is not
//! run twice for one. A batch whose node has died or stalled is handed out again after [`LEASE_MS`].

use std::{collections::BTreeMap, time::Duration};

use leasehold_native::{Call, Native, Place, Result, Turn};
use serde::{Deserialize, Serialize};

use super::{backlog::Backlog, calls::Settle};

pub(super) const LEASE_MS: u64 = 10_000;
const RENEW_EVERY: Duration = Duration::from_secs(2);

/// Random, so that a late answer can't be taken for that of a later lease.
pub(super) type LeaseId = i64;

pub(super) struct Deadlines(BTreeMap<LeaseId, u64>);

impl Deadlines {
    /// Gives each saved lease a full term in which to be heard of.
    pub fn load(turn: &Turn) -> Result<Self> {
        let leases =
            turn.rows("SELECT id FROM leases", [], |row| Ok((row.get(0)?, turn.now_ms + LEASE_MS)))?;
        Ok(Self(leases.into_iter().collect()))
    }

    pub fn grant(&mut self, turn: &Turn) -> LeaseId {
        let id = turn.env.random() as LeaseId;
        self.0.insert(id, turn.now_ms + LEASE_MS);
        id
    }

    pub fn end(&mut self, id: LeaseId) {
        self.0.remove(&id);
    }

    pub fn take_expired(&mut self, now_ms: u64) -> Vec<LeaseId> {
        self.0.extract_if(.., |_, until_ms| *until_ms <= now_ms).map(|(id, _)| id).collect()
    }

    pub fn next_ms(&self) -> Option<u64> {
        self.0.values().min().copied()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

/// The second field is empty, but nodes of 0.2.1 send and expect it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Renew(pub LeaseId, pub ());

impl Call for Renew {
    type Object = Backlog;
    type Reply = ();
    const NAME: &'static str = "queue.renew";
    const REPEATABLE: bool = true;

    fn run(self, backlog: &mut Backlog, turn: &Turn) -> Result<()> {
        backlog.deadlines.0.entry(self.0).and_modify(|until_ms| *until_ms = turn.now_ms + LEASE_MS);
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
