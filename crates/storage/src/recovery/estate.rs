//! How a shard's state passes from one owner to the next: by pointer, never by listing or copying.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use futures::future::join_all;
use leasehold_model::{Epoch, ShardId};
use serde::{Deserialize, Serialize};

use crate::{
    Fault,
    format::{Bequest, Epochs, FileId, ListedParty, Loss, Manifest, ShardSet},
    packs::Files,
};

/// Names the file that says where some shards' state was when they left an owner.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EstateId(pub(crate) FileId);

impl fmt::Display for EstateId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.stem())
    }
}

/// What an owner leaves behind, by release or by death.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estate {
    pub id: EstateId,
    /// The shards for which it is now the source, in order, with the epochs that ended.
    pub shards: Vec<(ShardId, Epoch)>,
}

impl Estate {
    pub(crate) fn new(id: &FileId, manifest: &Manifest) -> Self {
        Self { id: EstateId(id.clone()), shards: manifest.epochs.clone().into_iter().collect() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// The latest estate that named the shard. With none, it is empty.
    pub source: Option<EstateId>,
}

pub type Faults = BTreeMap<ShardId, Arc<Fault>>;

/// The state of `shards`, with its indexes loaded, and apart those whose state can't be read.
/// For the `forgiven` shards, what is damaged is left out instead. Last come the estate's stragglers.
pub async fn inherit(
    files: &Files,
    source: Option<&EstateId>,
    shards: &Epochs,
    forgiven: &ShardSet,
) -> (Manifest, Faults, Vec<ListedParty>) {
    let Some(source) = source else {
        return (Manifest { epochs: shards.clone(), ..Manifest::default() }, Faults::new(), Vec::new());
    };
    let (Bequest { manifest: estate, mut parties }, otherwise) = match files.read_manifest(&source.0).await {
        Ok(estate) => (estate, Fault::damaged(&source.to_string(), "it does not name the shard")),
        Err(fault) => (Bequest::default(), fault),
    };
    let unnamed = shards.keys().copied().filter(|shard| !estate.epochs.contains_key(shard)).collect();
    let mut faults = Faults::new();
    blame(&mut faults, &unnamed, otherwise, forgiven);
    let (manifest, faults) = load_indexes(files, estate.narrowed(shards.clone()), faults, forgiven).await;
    // A straggler's next step follows the estate's very state.
    let lost = manifest.lost_shards();
    parties.retain(|party| !forgiven.contains(party.id.shard) && !lost.contains_key(&party.id.shard));
    (manifest, faults, parties)
}

pub async fn load_indexes(
    files: &Files,
    mut manifest: Manifest,
    mut faults: Faults,
    forgiven: &ShardSet,
) -> (Manifest, Faults) {
    let loaded = join_all(manifest.layers.iter().map(|layer| files.load(layer))).await;
    manifest.layers.clear();
    let mut left_out = BTreeSet::new();
    for (layer, unreadable) in loaded {
        manifest
            .layers
            .extend(layer.narrowed(|shard| unreadable.iter().all(|(hit, _)| !hit.contains(shard))));
        for (hit, fault) in unreadable {
            left_out.extend(hit.iter().filter(|shard| forgiven.contains(*shard)));
            blame(&mut faults, &hit, fault, forgiven);
        }
    }
    manifest.losses.extend(left_out.into_iter().map(Loss::of_index));
    manifest.losses.sort_by_key(|loss| loss.shard);
    manifest.epochs.retain(|shard, _| !faults.contains_key(shard));
    (manifest.narrowed(manifest.epochs.clone()), faults)
}

/// An outage is never forgiven, since it passes.
fn blame(faults: &mut Faults, hit: &ShardSet, fault: Fault, forgiven: &ShardSet) {
    let (is_damage, fault) = (matches!(fault, Fault::Damaged(_)), Arc::new(fault));
    let barred = hit.iter().filter(|shard| !(is_damage && forgiven.contains(*shard)));
    faults.extend(barred.map(|shard| (shard, fault.clone())));
}
