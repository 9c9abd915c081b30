//! Brings back shards that a settler found lost, once the missing file has been put back.
//!
//! An heir doesn't adopt such a shard. It stays pending, and at each attempt the dead node's log is
//! replayed again. Meanwhile the estate is still the shard's source, so the sweep deletes nothing.
//!
//! A shard that the dead node never adopted, or whose adoption is given up for lost, comes from its source before that.
//! That source ends where the dead node's epoch begins, so a backup from that epoch or a later one is put back in its place.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::BoxFuture;
use leasehold_model::ShardId;

use super::{
    EstateId, Home,
    estate::{Faults, inherit, load_indexes},
    settle::SETTLER_NUMBERS,
};
use crate::{
    Fault,
    format::{EarlierSources, Epochs, FileId, LogEnd, Manifest, ShardSet},
    packs::Files,
};

/// As [`inherit`], with the state in several parts. Shards that are still lost are among the faults,
/// unless they are `forgiven`. `backed_up` has the epochs as of which a backup has some of those.
pub async fn inherit_or_mend(
    files: &Files,
    source: Option<&EstateId>,
    shards: &Epochs,
    forgiven: &ShardSet,
    backed_up: &Epochs,
) -> (Vec<Manifest>, Faults) {
    let (estate, mut faults) = inherit(files, source, shards, forgiven).await;
    let causes = estate.lost_shards();
    let Some(EstateId(id)) = source.filter(|_| !causes.is_empty()) else { return (vec![estate], faults) };
    let epochs_where = |keep: &dyn Fn(ShardId) -> bool| {
        Epochs::from_iter(estate.epochs.clone().into_iter().filter(|(shard, _)| keep(*shard)))
    };
    let earlier = match earlier_sources(files, id, backed_up).await {
        Ok(earlier) => earlier,
        Err(Fault::Damaged(_)) => BTreeMap::new(),
        Err(outage) => {
            let outage = Arc::new(outage);
            faults.extend(causes.keys().map(|shard| (*shard, outage.clone())));
            return (vec![estate.narrowed(epochs_where(&|shard| !causes.contains_key(&shard)))], faults);
        }
    };
    let lost = epochs_where(&|shard| causes.contains_key(&shard) && !forgiven.contains(shard));
    let (mut mended, mut unadopted, mut barred) = (Manifest::default(), ShardSet::default(), lost.clone());
    if id.number < SETTLER_NUMBERS {
        // An owner or a backup passed the loss on, and no log can mend it. Only the estate's name may say so.
        barred.clear();
    } else if !lost.is_empty() {
        match replay_again(files, id, &lost).await {
            Ok((found, absent)) => {
                (mended, faults) = load_indexes(files, found, faults, forgiven).await;
                unadopted = absent;
            }
            Err(cause) => tracing::debug!(%cause, "could not read a dead node's log again"),
        }
    }
    let goes_back =
        |shard| earlier.contains_key(&shard) && (forgiven.contains(shard) || unadopted.contains(shard));
    for shard in barred.keys().filter(|shard| !mended.epochs.contains_key(shard) && !goes_back(**shard)) {
        faults.entry(*shard).or_insert(Arc::new(Fault::Damaged(causes[shard].clone())));
    }
    let as_settled = epochs_where(&|shard| !barred.contains_key(&shard) && !goes_back(shard));
    let mut by_source = BTreeMap::<_, Epochs>::new();
    for (shard, epoch) in epochs_where(&goes_back) {
        by_source.entry(earlier[&shard].clone().map(EstateId)).or_default().insert(shard, epoch);
    }
    let mut parts = vec![estate.narrowed(as_settled), mended];
    for (source, shards) in by_source {
        let (older, failed) = inherit_earlier(files, source.as_ref(), &shards, forgiven, backed_up).await;
        parts.extend(older);
        faults.extend(failed);
    }
    (parts, faults)
}

/// Those that no backup has overtaken.
async fn earlier_sources(
    files: &Files,
    id: &FileId,
    backed_up: &Epochs,
) -> Result<BTreeMap<ShardId, Option<FileId>>, Fault> {
    let EarlierSources(mut earlier) = files.read_copy(id, EarlierSources::PART).await?;
    if !backed_up.is_empty() {
        let ended = files.read_manifest::<Manifest>(id).await?.epochs;
        earlier.retain(|(shard, _)| backed_up.get(shard) < ended.get(shard));
    }
    Ok(BTreeMap::from_iter(earlier))
}

/// That estate may be a settler's too.
fn inherit_earlier<'a>(
    files: &'a Files,
    source: Option<&'a EstateId>,
    shards: &'a Epochs,
    forgiven: &'a ShardSet,
    backed_up: &'a Epochs,
) -> BoxFuture<'a, (Vec<Manifest>, Faults)> {
    Box::pin(inherit_or_mend(files, source, shards, forgiven, backed_up))
}

/// Those of the `lost` shards that the log now accounts for, and apart those that it shows were never adopted.
async fn replay_again(files: &Files, id: &FileId, lost: &Epochs) -> Result<(Manifest, ShardSet), Fault> {
    let LogEnd(end) = files.read_copy(id, LogEnd::PART).await?;
    let mut ended = files.read_manifest::<Manifest>(id).await?.epochs;
    // Only a node that is given some of a jurisdiction's shards is known to be in it.
    let is_inside = |shard: &ShardId| lost.keys().any(|own| own.group() == shard.group());
    if !ended.keys().filter(|shard| shard.group().jurisdiction().is_some()).all(is_inside) {
        return Ok(Default::default());
    }
    ended.retain(|shard, _| lost.contains_key(shard));
    let bucket = files.buckets.named(id.bucket.as_ref())?;
    let home = Home::new(files, &bucket, id.incarnation);
    let mut holdings = home.replay_settled(id, end, &ended).await?;
    let still_lost = holdings.manifest.lost_shards();
    let unadopted = ended.iter().filter(|(shard, epoch)| !holdings.holds(**shard, **epoch));
    let unadopted = unadopted.map(|(shard, _)| *shard).collect();
    ended.retain(|shard, _| still_lost.contains_key(shard));
    holdings.remove(&ended);
    let found = home.fold(&bucket, holdings).await;
    let epochs = lost.iter().filter(|(shard, _)| found.epochs.contains_key(shard));
    Ok((found.narrowed(epochs.map(|(shard, epoch)| (*shard, *epoch)).collect()), unadopted))
}
