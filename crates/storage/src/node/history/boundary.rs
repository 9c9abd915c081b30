//! Brings objects to a state that history will always lead back to: the end of a fold that a saved checkpoint has.
//!
//! A bookmark's state is always such a one. A dead node's last commits become one step, so a state among those could
//! never be reached again.

use leasehold_model::{Epoch, ShardId, flaw};

use super::{History, HistoryError, Result};
use crate::{
    format::{Head, Place},
    packs::Trail,
    times::BETWEEN_FORCED_FOLDS,
};

/// The first and last of some places of one shard.
pub(super) fn span(places: &[Place]) -> Option<(Place, Place)> {
    Some((*places.iter().min()?, *places.iter().max()?))
}

impl History {
    /// Waits until an object's shard is served here, and the holdings have every commit so far.
    pub(super) async fn catch_up(&self, place: Place) -> Result<Epoch> {
        let node = &self.node;
        let epoch = node.grants.wait_for(|grants| grants.readiness(place)).await?;
        if let Some(batch) = node.outbox.last_commit() {
            node.outbox.want(batch);
            node.backlog_until(|backlog| backlog.applied_through > batch).await;
        }
        Ok(epoch)
    }

    /// A shard that has been released may have newer commits elsewhere.
    pub(super) fn require_served(&self, shard: ShardId, epoch: Epoch) -> Result<()> {
        let is_served = self.node.grants.read(|grants| grants.served_at(shard)) == Some(epoch);
        is_served.then_some(()).ok_or(HistoryError::NotHere)
    }

    pub(super) async fn fold(&self) {
        let (node, through) = (&self.node, self.node.backlog.borrow().applied_through);
        loop {
            {
                let (mut forced, now) = (node.recorder.last_forced_fold.lock(), node.env.now());
                if forced.is_none_or(|at| now - at >= BETWEEN_FORCED_FOLDS) {
                    *forced = Some(now);
                    node.fold_now.notify_one();
                }
            }
            let folded = node.backlog_until(|backlog| backlog.folded_through >= through);
            if node.env.timeout(BETWEEN_FORCED_FOLDS / 5, folded).await.is_ok() {
                return;
            }
        }
    }

    /// The heads of some objects of one shard, at such a state that has every commit so far.
    pub(super) async fn boundary(&self, places: &[Place]) -> Result<Vec<Head>> {
        let node = &self.node;
        self.require_kept()?;
        let (first, last) = span(places).ok_or(HistoryError::NotHere)?;
        let epoch = self.catch_up(first).await?;
        if node.holdings.read().has_unfolded(first..=last) && !flaw("bookmark-in-tail") {
            self.fold().await;
        }
        let (trails, folds) = {
            let holdings = node.holdings.read();
            places.iter().try_for_each(|place| holdings.check_loss(place))?;
            let trail = |place: &Place| match flaw("bookmark-in-tail") {
                true => holdings.trail(*place),
                false => Trail::through(&holdings.manifest.layers, *place),
            };
            (Vec::from_iter(places.iter().map(trail)), node.recorder.folds().begun)
        };
        self.require_served(first.0, epoch)?;
        node.recorder.until_secured(folds).await;
        let chains = Trail::follow_all(&node.files, &trails).await.into_iter();
        Ok(chains.map(|chain| chain.map(|it| it.head().clone())).collect::<std::result::Result<_, _>>()?)
    }
}
