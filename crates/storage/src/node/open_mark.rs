//! Keeps the log [marked as open](leasehold_log::Log::mark_open), which a node with no lease needs to confirm anything.
//!
//! The put of that mark could replace a sealer's. So it counts only if the node is afterwards known not to have been expired.

use std::sync::Arc;

use leasehold_bucket::Backoff;
use leasehold_log::{Marked, OpenMark};
use leasehold_model::Tick;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::{Storage, StorageNode};
use crate::Deposed;

#[derive(Default)]
pub struct Opening {
    mark: Mutex<Option<OpenMark>>,
    /// The store has shown neither that nor a sealer's.
    doubted: Notify,
    unexpired_at: watch::Sender<Tick>,
}

impl Storage {
    /// A renewal that was sent at that time has been granted, even if too late to give a lease.
    pub fn note_grant(&self, asked_at: Tick) {
        self.node.opening.unexpired_at.send_modify(|at| *at = asked_at.max(*at));
    }
}

impl StorageNode {
    async fn until_known_unexpired(&self) {
        let now = self.env.now();
        let (mut standing, mut granted) = (self.standing.subscribe(), self.opening.unexpired_at.subscribe());
        tokio::select! {
            biased;
            _ = standing.wait_for(|standing| self.is_leased(standing)) => {}
            _ = granted.wait_for(|at| *at > now) => {}
        }
    }

    /// Waits until the store shows whether anyone has begun to seal the log.
    pub(super) async fn check_mark(self: Arc<Self>) -> Result<(), Deposed> {
        let mut backoff = Backoff::default();
        loop {
            let own = self.opening.mark.lock().clone();
            match self.writer.log().read_mark(own.as_ref()).await {
                Marked::Open => return Ok(()),
                Marked::Sealed => return Err(Deposed),
                Marked::Unknown => self.opening.doubted.notify_one(),
            }
            backoff.wait(&self.env).await;
        }
    }
}

pub async fn keep(node: Arc<StorageNode>) {
    let log = node.writer.log();
    loop {
        let mark = log.mark_open().await;
        node.until_known_unexpired().await;
        *node.opening.mark.lock() = Some(mark.clone());
        loop {
            node.opening.doubted.notified().await;
            // With no leader, a new mark could not count, and the old one may yet be found.
            node.until_known_unexpired().await;
            if log.read_mark(Some(&mark)).await == Marked::Unknown {
                break;
            }
        }
    }
}
