//! Takes the heir's reads out of a move's gap. The old owner tells each heir what its estate will say, and the heir loads
//! those indexes while the estate and the leader's decision are being saved.
//!
//! A notice gives the heir nothing. It is used only if the map then names that very estate, whose name never gets other data.

use std::{collections::BTreeMap, sync::Arc};

use leasehold_model::{Address, Incarnation, Task};
use parking_lot::Mutex;

use super::{
    StorageNode,
    stragglers::{carry::send, message::Errand},
};
use crate::{
    format::{Bequest, Epochs, FileId, ShardSet},
    recovery::load_indexes,
    times::PARTY_SILENCE,
};

/// More notices than this are ignored.
const MOST_EXPECTED: usize = 64;

/// An estate's shards that are meant for this node, and their state, unless anything is wrong with that.
type Loading = (Epochs, Task<Option<Bequest>>);

#[derive(Default)]
pub struct Expected(Mutex<BTreeMap<FileId, Loading>>);

impl StorageNode {
    pub(super) fn give_notice(self: &Arc<Self>, estate: &FileId, bequest: &Bequest) -> Option<()> {
        let directions = self.stragglers.directions.borrow().clone()?;
        let mut by_heir = BTreeMap::<(Incarnation, Address), Epochs>::new();
        for (shard, epoch) in &bequest.manifest.epochs {
            if let Some(heir) = directions.owners.next_of(*shard) {
                by_heir.entry(heir).or_default().insert(*shard, *epoch);
            }
        }
        for ((to, address), shards) in by_heir {
            let notice = Errand::Notice { to, estate: estate.clone(), bequest: bequest.narrowed(shards) };
            let sending = send(self.clone(), directions.clone(), address, notice, u64::MAX, None);
            self.spawn(async move { drop(sending.await) });
        }
        Some(())
    }

    pub(super) fn expect(self: &Arc<Self>, estate: FileId, Bequest { manifest, parties }: Bequest) {
        let (node, shards) = (self.clone(), manifest.epochs.clone());
        let mut expected = self.expected.0.lock();
        if expected.len() >= MOST_EXPECTED || !manifest.losses.is_empty() {
            return;
        }
        let files = self.files.clone();
        let loading = self.env.task(async move {
            let (manifest, faults) =
                load_indexes(&files, manifest, BTreeMap::new(), &ShardSet::default()).await;
            faults.is_empty().then_some(Bequest { manifest, parties })
        });
        expected.insert(estate.clone(), (shards, loading));
        self.spawn(async move {
            node.env.sleep(PARTY_SILENCE).await;
            node.expected.0.lock().remove(&estate);
        });
    }

    /// The state of these shards, if a notice has told of them all.
    pub(super) async fn foreseen(&self, estate: &FileId, shards: &Epochs) -> Option<Bequest> {
        let (told, loading) = self.expected.0.lock().remove(estate)?;
        shards.keys().all(|shard| told.contains_key(shard)).then_some(())?;
        Some(loading.await?.narrowed(shards.clone()))
    }
}
