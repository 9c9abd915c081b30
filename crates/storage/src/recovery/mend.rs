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
    fall_back::{BackedUpShards, Left, from_earlier_owners, may_read_log},
    settle::SETTLER_NUMBERS,
};
use crate::{
    Fault,
    format::{EarlierSources, Epochs, FileId, ListedParty, LogEnd, Manifest, ShardSet},
    holdings::Holdings,
    packs::Files,
};

/// As [`inherit`], with the state in several parts. Shards that are still lost are among the faults,
/// unless they are `forgiven`. `backed_up` says how far a backup has some of those.
pub async fn inherit_or_mend(
    files: &Files,
    source: Option<&EstateId>,
    shards: &Epochs,
    forgiven: &ShardSet,
    backed_up: &BackedUpShards,
) -> (Vec<Manifest>, Faults, Vec<ListedParty>) {
    let (mut parts, mut faults, mut rest) = (Vec::new(), Faults::new(), shards.clone());
    if let Some(EstateId(id)) = source.filter(|_| shards.keys().any(|shard| forgiven.contains(*shard))) {
        let mut wanted = shards.clone();
        wanted.retain(|shard, _| forgiven.contains(*shard));
        let older = without_source(files, id, &wanted, backed_up).await.map_err(Arc::new);
        let older =
            older.inspect_err(|fault| faults.extend(wanted.keys().map(|shard| (*shard, fault.clone()))));
        for mut part in older.unwrap_or_default() {
            rest.retain(|shard, _| !part.epochs.contains_key(shard));
            (part, faults) = load_indexes(files, part, faults, forgiven).await;
            parts.push(part);
        }
        rest.retain(|shard, _| !faults.contains_key(shard));
    }
    let (estate, failed, parties) = inherit(files, source, &rest, forgiven).await;
    let (inherited, failed) = mend_lost(files, source, (estate, failed), forgiven, backed_up).await;
    parts.extend(inherited);
    faults.extend(failed);
    (parts, faults, parties)
}

async fn mend_lost(
    files: &Files,
    source: Option<&EstateId>,
    (estate, mut faults): (Manifest, Faults),
    forgiven: &ShardSet,
    backed_up: &BackedUpShards,
) -> (Vec<Manifest>, Faults) {
    let causes = estate.lost_shards();
    let Some(EstateId(id)) = source.filter(|_| !causes.is_empty()) else { return (vec![estate], faults) };
    let epochs_where = |keep: &dyn Fn(ShardId) -> bool| {
        Epochs::from_iter(estate.epochs.clone().into_iter().filter(|(shard, _)| keep(*shard)))
    };
    let (earlier, overtaken) = match compare_with_backup(files, id, backed_up).await {
        Ok(compared) => compared,
        Err(Fault::Damaged(_)) => Default::default(),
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
        match mend_shards(files, id, &lost).await {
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
    let mut as_settled = estate.narrowed(as_settled);
    let is_kept = |shard| !(overtaken.contains(shard) && causes.contains_key(&shard));
    as_settled.layers = as_settled.layers.iter().filter_map(|layer| layer.narrowed(is_kept)).collect();
    let mut parts = vec![as_settled, mended];
    for (source, shards) in by_source {
        let (older, failed, _) = inherit_earlier(files, source.as_ref(), &shards, forgiven, backed_up).await;
        parts.extend(older);
        faults.extend(failed);
    }
    (parts, faults)
}

/// The earlier sources that no backup has overtaken, and the shards of which a backup has more than the estate.
async fn compare_with_backup(
    files: &Files,
    id: &FileId,
    backed_up: &BackedUpShards,
) -> Result<(BTreeMap<ShardId, Option<FileId>>, ShardSet), Fault> {
    let EarlierSources(mut earlier) = files.read_copy(id, EarlierSources::PART).await?;
    let mut ended = Epochs::new();
    if !backed_up.is_empty() {
        let estate = files.read_manifest(id).await?;
        let left = Left::of(files, id, &estate).await?;
        ended = estate.epochs;
        earlier.retain(|(shard, _)| backed_up.get(shard).map(|it| &it.epoch) < ended.get(shard));
        ended.retain(|shard, epoch| backed_up.get(shard).is_some_and(|it| it.is_after(*epoch, &left)));
    }
    Ok((BTreeMap::from_iter(earlier), ended.into_keys().collect()))
}

/// What earlier owners have left of the `forgiven` shards, if their source is gone.
async fn without_source(
    files: &Files,
    source: &FileId,
    forgiven: &Epochs,
    backed_up: &BackedUpShards,
) -> Result<Vec<Manifest>, Fault> {
    let Err(fault) = files.read_manifest::<Manifest>(source).await else { return Ok(Vec::new()) };
    fault.damage()?;
    let parts =
        from_earlier_owners(files, &files.buckets.named(source.bucket.as_ref())?, forgiven, backed_up)
            .await?;
    Ok(parts.into_iter().map(|(part, _)| part).collect())
}

/// That estate may be a settler's too.
fn inherit_earlier<'a>(
    files: &'a Files,
    source: Option<&'a EstateId>,
    shards: &'a Epochs,
    forgiven: &'a ShardSet,
    backed_up: &'a BackedUpShards,
) -> BoxFuture<'a, (Vec<Manifest>, Faults, Vec<ListedParty>)> {
    Box::pin(inherit_or_mend(files, source, shards, forgiven, backed_up))
}

/// The epochs at which a settler's estate has these shards, and what its log now has of them.
pub(super) async fn replay_again(
    files: &Files,
    id: &FileId,
    lost: &Epochs,
) -> Result<(Epochs, Holdings), Fault> {
    let LogEnd(end) = files.read_copy(id, LogEnd::PART).await?;
    let mut ended = files.read_manifest::<Manifest>(id).await?.epochs;
    if !may_read_log(&ended, lost) {
        return Ok(Default::default());
    }
    ended.retain(|shard, _| lost.contains_key(shard));
    let home = Home::new(files, &files.buckets.named(id.bucket.as_ref())?, id.incarnation);
    home.replay_settled(id, end, &ended).await.map(|holdings| (ended, holdings))
}

/// Those of the `lost` shards that the log now accounts for, and apart those that it shows were never adopted.
async fn mend_shards(files: &Files, id: &FileId, lost: &Epochs) -> Result<(Manifest, ShardSet), Fault> {
    let (mut ended, mut holdings) = replay_again(files, id, lost).await?;
    let bucket = files.buckets.named(id.bucket.as_ref())?;
    let home = Home::new(files, &bucket, id.incarnation);
    let still_lost = holdings.manifest.lost_shards();
    let unadopted = ended.iter().filter(|(shard, epoch)| !holdings.holds(**shard, **epoch));
    let unadopted = unadopted.map(|(shard, _)| *shard).collect();
    ended.retain(|shard, _| still_lost.contains_key(shard));
    holdings.remove(&ended);
    let found = home.fold(&bucket, holdings).await;
    let epochs = lost.iter().filter(|(shard, _)| found.epochs.contains_key(shard));
    Ok((found.narrowed(epochs.map(|(shard, epoch)| (*shard, *epoch)).collect()), unadopted))
}
