//! What an earlier backup has checked, so that the next rebuilds only the objects that have changed.

use std::collections::BTreeMap;

use leasehold_model::{Incarnation, ShardId};

use crate::format::{Layer, Manifest, ShardSet};

/// Each shard's packs, oldest first.
#[derive(Default)]
pub struct Checked(BTreeMap<ShardId, Vec<(Incarnation, u64)>>);

/// A pack keeps this in any bucket.
fn name(layer: &Layer) -> (Incarnation, u64) {
    (layer.pack.id.incarnation, layer.pack.id.number)
}

impl Checked {
    pub(super) fn add(&mut self, layers: &[Layer]) {
        for layer in layers {
            layer.shards.iter().for_each(|shard| self.0.entry(shard).or_default().push(name(layer)));
        }
    }

    /// For each layer, the shards whose packs up to that one are as they were. A later pack doesn't count even if it is
    /// the same, since what came before it may have been given up for lost. Nor does any in a shard with a loss.
    pub(super) fn within(&self, manifest: &Manifest) -> Vec<ShardSet> {
        let mut left = BTreeMap::from_iter(manifest.losses.iter().map(|loss| (loss.shard, &[][..])));
        let mut is_next = |layer: &Layer, shard| {
            let packs =
                left.entry(shard).or_insert_with(|| self.0.get(&shard).map_or(&[][..], Vec::as_slice));
            let rest = packs.strip_prefix(&[name(layer)]);
            *packs = rest.unwrap_or_default();
            rest.is_some()
        };
        manifest.layers.iter().map(|layer| layer.shards.filter(|shard| is_next(layer, shard))).collect()
    }
}
