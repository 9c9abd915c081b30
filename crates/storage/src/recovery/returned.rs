//! Finds the objects that a segment of a dead node's tail took with it, once that segment has been put back.
//!
//! Their shards serve on and move meanwhile, so only the cause of each loss still leads to that node. The sweep keeps
//! its files for as long as a loss does.

use std::collections::BTreeSet;

use leasehold_bucket::{Bucket, Listed, hedged};
use leasehold_model::Incarnation;

use super::{
    Home,
    estate::{Faults, load_indexes},
    mend::replay_again,
    settle::SETTLER_NUMBERS,
};
use crate::{
    Fault,
    format::{Epochs, FileId, LogEnd, PART_BYTES, STATE_PREFIX, ShardSet},
    holdings::Holdings,
    packs::Files,
};

/// The numbers of the estates in which settlers have recorded a loss. A pack with as many parts has full ones.
pub(super) fn estates_with_losses(listing: &[Listed], node: Incarnation) -> BTreeSet<u64> {
    let numbers = |is: &dyn Fn(&Listed) -> bool| {
        let names = listing.iter().filter(|file| is(file)).filter_map(|file| FileId::parse_key(&file.key));
        BTreeSet::from_iter(
            names.filter(|name| name.0 == node && name.1 >= SETTLER_NUMBERS).map(|name| name.1),
        )
    };
    let suffix = format!(".{}", LogEnd::PART);
    &numbers(&|file| file.key.ends_with(&suffix)) - &numbers(&|file| file.size == PART_BYTES)
}

/// What a settled node's log now has of `shards`, if it is in this bucket. The only error is an outage.
pub async fn read_settled_log(
    files: &Files,
    bucket: &Bucket,
    node: Incarnation,
    shards: &Epochs,
) -> Result<Option<Holdings>, Fault> {
    let folder = format!("{STATE_PREFIX}{node}/");
    let listing = hedged(&files.env, 0, || bucket.list(&folder)).await.unwrap_or_default();
    for number in estates_with_losses(&listing, node) {
        match replay_again(files, &Home::new(files, bucket, node).file(number), shards).await {
            Ok((_, mut holdings)) => {
                (holdings.manifest, _) =
                    load_indexes(files, holdings.manifest, Faults::new(), &ShardSet::default()).await;
                return Ok(Some(holdings));
            }
            Err(fault) => drop(fault.damage()?),
        }
    }
    Ok(None)
}
