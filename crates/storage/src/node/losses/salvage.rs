//! Replaces a pack that is not all there with what can be read of it.
//!
//! This node knows which objects each of its packs has, so it bars only those whose own patches or entries are lost.
//! An heir might have to bar whole shards.

use std::{collections::BTreeSet, sync::Arc};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use leasehold_bucket::Backoff;
use parking_lot::Mutex;

use crate::{
    Fault,
    format::{Fingerprint, Layer, PART_BYTES, Place},
    holdings::Lost,
    node::{StorageNode, compact},
    packs::{BLOCKS_AT_ONCE, Chain, LostBlock, Merge, Walk},
};

const CHECKS_AT_ONCE: usize = 32;

impl StorageNode {
    /// Returns the objects that were left out, as far as their ids are known.
    pub(super) async fn replace_lost_packs(self: &Arc<Self>) -> BTreeSet<Place> {
        let layers = self.holdings.read().manifest.layers.clone();
        let mut hit = BTreeSet::new();
        for (layer, is_lost) in layers.iter().zip(join_all(layers.iter().map(|it| self.is_lost(it))).await) {
            if is_lost {
                hit.extend(self.salvage(layer).await);
            }
        }
        // Even if none was replaced: a merge may have copied a lost pack from the cache since the last checkpoint.
        self.save_checkpoint().await;
        hit
    }

    /// Whether it lacks a part or its index. An outage is not among the causes, since it passes.
    async fn is_lost(&self, layer: &Layer) -> bool {
        self.files.forget(&layer.pack.id);
        let blocks = Vec::from_iter((0..layer.pack.spans.len()).filter(|number| layer.needs_block(*number)));
        for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
            let read = self.files.read_blocks_of(&layer.pack, blocks).await;
            if read.iter().any(|entries| matches!(entries, Err(Fault::Damaged(_)))) {
                return true;
            }
        }
        let (id, length) = (&layer.pack.id, layer.pack.total_bytes());
        let ends = (1..=length.div_ceil(PART_BYTES)).map(|count| length.min(count * PART_BYTES));
        let parts = stream::iter(ends).map(|end| self.files.read_uncached(id, end - 1..end));
        let parts: Vec<_> = parts.buffer_unordered(CHECKS_AT_ONCE).collect().await;
        parts.iter().any(|part| matches!(part, Err(Fault::Damaged(_))))
    }

    async fn salvage(self: &Arc<Self>, layer: &Layer) -> BTreeSet<Place> {
        let (layers, mut backoff) = (std::slice::from_ref(layer), Backoff::default());
        while !compact::claim(self, layers) {
            // It has been merged meanwhile, and so was not lost.
            if !self.holdings.read().has(layer) {
                return BTreeSet::new();
            }
            backoff.wait(&self.env).await;
        }
        let (copy, lost) = self.outwaiting(|| self.copy_what_is_left(layers)).await;
        let (hit, barred) = self.outwaiting(|| self.identify(layer, lost.clone())).await;
        self.holdings.write().salvage(layer, copy.clone(), &barred);
        compact::release(self, layers);
        if let Some(copy) = copy {
            self.take_alarms_of(copy.pack).await;
        }
        hit
    }

    async fn copy_what_is_left(&self, layers: &[Layer]) -> Result<(Option<Layer>, Lost), Fault> {
        let lost = Mutex::new(Lost::new());
        let name = |(shard, key): &Place| (*shard, Fingerprint::of(key));
        let note_block = |LostBlock { objects, fault }: &LostBlock| {
            let Fault::Damaged(cause) = fault else { return false };
            let mut lost = lost.lock();
            objects.iter().for_each(|object| _ = lost.entry(*object).or_insert((None, cause.clone())));
            true
        };
        let left = |place: &Place, chain: Chain| {
            (!lost.lock().contains_key(&name(place))).then(|| chain.without_needless_patches())
        };
        let chains = || Walk::new(&self.files, layers).chains_past(note_block, left);
        let noted = &lost;
        let check = |(place, chain): (Place, Chain)| async move {
            let mut merge = Merge::new(&self.files, &[chain.finished(), chain.unfinished()].concat());
            let cause = loop {
                match merge.next().await {
                    Ok(Some(_)) => {}
                    Ok(None) => return Ok(()),
                    Err(fault) => break fault.damage()?,
                }
            };
            // Its holder may be about to leave of its own accord.
            self.grants.read(|grants| grants.note_only_copy(&place));
            noted.lock().insert(name(&place), (Some(place), cause));
            Ok(())
        };
        chains().try_for_each_concurrent(CHECKS_AT_ONCE, check).await?;
        // A lost block's objects are known only by fingerprint, but for those that are open or have an alarm.
        for place in [self.grants.read(|grants| grants.held()), self.alarms.places()].concat() {
            let is_lost = lost.lock().get_mut(&name(&place)).map(|(id, _)| *id = Some(place)).is_some();
            if is_lost {
                self.grants.read(|grants| grants.note_only_copy(&place));
            }
        }
        let copy = self.pack_writer().write(chains()).await?;
        Ok((copy, lost.into_inner()))
    }

    /// Finds the ids of the lost objects that other packs have. It returns all that are known, and the lost
    /// objects without those that no longer need the layer.
    async fn identify(&self, layer: &Layer, mut lost: Lost) -> Result<(BTreeSet<Place>, Lost), Fault> {
        let mut hit = BTreeSet::from_iter(lost.values().filter_map(|(place, _)| *place));
        let judge = |place @ (shard, key): Place, chain: Option<Chain>| {
            let name = (shard, Fingerprint::of(&key));
            let Some((id, _)) = lost.get_mut(&name) else { return };
            hit.insert(*id.insert(place));
            if chain.is_some_and(|chain| !chain.needs(&layer.pack)) {
                lost.remove(&name);
            }
        };
        self.visit_objects(|_| true, judge).await?;
        Ok((hit, lost))
    }
}
