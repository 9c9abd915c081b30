//! Lifts the bars of single objects, once the segment that they were lost with is back.

use std::{collections::BTreeSet, error::Error, sync::Arc};

use leasehold_bucket::Bucket;
use leasehold_model::Incarnation;

use crate::{
    format::{Epochs, Loss, Place},
    holdings::Holdings,
    node::{OpenObject, StorageNode, grants::Hold},
    packs::{Chain, Walk},
    recovery::read_settled_log,
    times::LONGEST_ADOPTION_RETRY,
};

impl StorageNode {
    /// Goes on for as long as these shards are here with such a loss. `bucket` has their source.
    pub(in crate::node) async fn await_lost_segments(self: Arc<Self>, shards: Epochs, bucket: Bucket) {
        loop {
            self.env.sleep(LONGEST_ADOPTION_RETRY).await;
            let (held, logs) = {
                let holdings = self.holdings.read();
                let held = holdings.held(shards.clone());
                let losses = holdings.manifest.losses.iter().filter(|loss| held.contains_key(&loss.shard));
                let logs = BTreeSet::from_iter(losses.filter_map(Loss::log));
                (held, logs)
            };
            if logs.is_empty() {
                return;
            }
            for log in logs {
                if let Err(cause) = self.mend_from(log, &bucket, &held).await {
                    tracing::debug!(cause, "could not read a dead node's log again");
                }
            }
        }
    }

    async fn mend_from(
        self: &Arc<Self>,
        log: Incarnation,
        bucket: &Bucket,
        shards: &Epochs,
    ) -> Result<(), Box<dyn Error>> {
        let Some(found) = read_settled_log(&self.files, bucket, log, shards).await? else { return Ok(()) };
        let mut in_tail = found.places(Walk::new(&self.files, &[]));
        while let batch @ [_, ..] = &in_tail.next_batch().await?[..] {
            for place in batch {
                if found.manifest.epochs.contains_key(&place.0)
                    && found.check_loss(place).is_ok()
                    && self.waits_only_for(log, place)
                    && let Err(cause) = self.mend_object(log, *place, &found).await
                {
                    tracing::warn!(object = %place.1, cause, "an object stays barred, though its segment is back");
                }
            }
        }
        Ok(())
    }

    fn waits_only_for(&self, log: Incarnation, place: &Place) -> bool {
        let logs = BTreeSet::from_iter(self.holdings.read().losses_of(place).map(Loss::log));
        logs == [Some(log)].into() && !self.is_forgotten(place)
    }

    async fn mend_object(
        self: &Arc<Self>,
        log: Incarnation,
        place: Place,
        found: &Holdings,
    ) -> Result<(), Box<dyn Error>> {
        let change = self.state_of(&found.trail(place).follow(&self.files).await?).await?;
        let hold = Hold::take(self, place, false).await?;
        // It may have been replaced meanwhile, or its loss accepted, and then written.
        if self.waits_only_for(log, &place) {
            OpenObject::new(hold, &Chain::default())?.commit_replacement(change)?;
        }
        Ok(self.clone().room(true).await?)
    }
}
