//! Brings back shards that a settler found lost, once the missing file has been put back.
//!
//! An heir doesn't adopt such a shard. It stays pending, and at each attempt the dead node's log is
//! replayed again. Meanwhile the estate is still the shard's source, so the sweep deletes nothing.

use std::sync::Arc;

use leasehold_model::ShardId;

use super::{
    EstateId, Home,
    estate::{Faults, inherit, load_indexes},
};
use crate::{
    Fault,
    format::{Epochs, FileId, LogEnd, Manifest, ShardSet},
    packs::Files,
};

/// As [`inherit`], with the state in one part or two. Shards that are still lost are among the faults,
/// unless they are `forgiven`.
pub async fn inherit_or_mend(
    files: &Files,
    source: Option<&EstateId>,
    shards: &Epochs,
    forgiven: &ShardSet,
) -> (Vec<Manifest>, Faults) {
    let (estate, mut faults) = inherit(files, source, shards, forgiven).await;
    let mut causes = estate.lost_shards();
    causes.retain(|shard, _| !forgiven.contains(*shard));
    let Some(EstateId(id)) = source.filter(|_| !causes.is_empty()) else { return (vec![estate], faults) };
    let (lost, sound): (Epochs, Epochs) =
        estate.epochs.clone().into_iter().partition(|(shard, _)| causes.contains_key(shard));
    let mut mended = Manifest::default();
    match replay_again(files, id, &lost).await {
        Ok(None) => return (vec![estate], faults),
        Ok(Some(found)) => (mended, faults) = load_indexes(files, found, faults, forgiven).await,
        Err(cause) => tracing::debug!(%cause, "could not read a dead node's log again"),
    }
    for (shard, cause) in causes.into_iter().filter(|(shard, _)| !mended.epochs.contains_key(shard)) {
        faults.entry(shard).or_insert(Arc::new(Fault::Damaged(cause)));
    }
    (vec![estate.narrowed(sound), mended], faults)
}

/// Those of the `lost` shards that the log now accounts for. `None` if the estate is no settler's.
async fn replay_again(files: &Files, id: &FileId, lost: &Epochs) -> Result<Option<Manifest>, Fault> {
    let end = match files.read_copy(id, LogEnd::PART).await {
        Ok(LogEnd(end)) => end,
        Err(Fault::Damaged(_)) => return Ok(None),
        Err(outage) => return Err(outage),
    };
    let mut ended = files.read_manifest::<Manifest>(id).await?.epochs;
    // Only a node that is given some of a jurisdiction's shards is known to be in it.
    let is_inside = |shard: &ShardId| lost.keys().any(|own| own.group() == shard.group());
    if !ended.keys().filter(|shard| shard.group().jurisdiction().is_some()).all(is_inside) {
        return Ok(Some(Manifest::default()));
    }
    ended.retain(|shard, _| lost.contains_key(shard));
    let bucket = files.buckets.named(id.bucket.as_ref())?;
    let home = Home::new(files, &bucket, id.incarnation);
    let mut holdings = home.replay_settled(id, end, &ended).await?;
    let still_lost = holdings.manifest.lost_shards();
    ended.retain(|shard, _| still_lost.contains_key(shard));
    holdings.remove(&ended);
    let found = home.fold(&bucket, holdings).await;
    let epochs = lost.iter().filter(|(shard, _)| found.epochs.contains_key(shard));
    Ok(Some(found.narrowed(epochs.map(|(shard, epoch)| (*shard, *epoch)).collect())))
}
