//! Every object in some packs, in order, with only a few index blocks of each in memory.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use futures::{StreamExt, stream};
use leasehold_model::{Kind, ShardId};

use super::{Chain, Chains, Files, Link};
use crate::{
    Fault,
    format::{Block, Entry, Fingerprint, Layer, Pack, Place},
};

const BLOCKS_AHEAD: usize = 32;

/// An index block that could not be read.
pub struct LostBlock {
    pub objects: Vec<(ShardId, Fingerprint)>,
    pub fault: Fault,
}

struct Cursor {
    pack: Arc<Pack>,
    wants: Box<dyn Fn(ShardId, Kind) -> bool + Send + Sync>,
    next_block: usize,
    entries: VecDeque<Entry>,
}

impl Cursor {
    /// Whether a block that is still to come may have the next object.
    fn is_short(&self) -> bool {
        let place = |entry: &Entry| entry.place;
        self.next_block < self.pack.index.blocks.len()
            && self.entries.front().map(place) == self.entries.back().map(place)
    }

    async fn refill(&mut self, files: &Files, lost: &mut VecDeque<LostBlock>) {
        let (mut blocks, wants) = (Vec::<&Block>::new(), &self.wants);
        while blocks.len() < BLOCKS_AHEAD
            && let Some(block) = self.pack.index.blocks.get(self.next_block)
        {
            blocks.extend(block.summary.runs.iter().any(|run| wants(run.shard, run.kind)).then_some(block));
            self.next_block += 1;
        }
        let unread = Vec::from_iter(blocks.iter().filter(|it| it.entries.is_none()).map(|it| it.number));
        let mut read = files.read_blocks_of(&self.pack, &unread).await.into_iter();
        for Block { summary, entries, .. } in blocks {
            let entries = entries.as_ref().map(|entries| Ok(entries.to_vec())).or_else(|| read.next());
            match entries.expect("each block is resident or was read") {
                Ok(entries) => {
                    self.entries.extend(entries.into_iter().filter(|it| wants(it.place.0, it.place.1.kind)));
                }
                Err(fault) => {
                    let runs = summary.runs.iter().filter(|run| wants(run.shard, run.kind));
                    let objects = runs.flat_map(|run| run.objects.iter().map(|object| (run.shard, *object)));
                    lost.push_back(LostBlock { objects: objects.collect(), fault });
                }
            }
        }
    }
}

pub struct Walk {
    files: Files,
    cursors: Vec<Cursor>,
    lost: VecDeque<LostBlock>,
}

impl Walk {
    pub fn new(files: &Files, layers: &[Layer]) -> Self {
        let mut walk = Self { files: files.clone(), cursors: Vec::new(), lost: VecDeque::new() };
        layers.iter().for_each(|layer| walk.add(layer, |_, _| true));
        walk
    }

    /// Adds some of the objects of a layer that is newer than those so far.
    pub fn add(&mut self, layer: &Layer, wants: impl Fn(ShardId, Kind) -> bool + Send + Sync + 'static) {
        let Layer { pack, shards } = layer.clone();
        let wants = Box::new(move |shard, kind| shards.contains(shard) && wants(shard, kind));
        self.cursors.push(Cursor { pack, wants, next_block: 0, entries: VecDeque::new() });
    }

    /// It may be called again after an error. That comes before any of the block's objects, whose chains then lack links.
    pub async fn next(&mut self) -> Result<Option<(Place, Chain)>, LostBlock> {
        for cursor in &mut self.cursors {
            while self.lost.is_empty() && cursor.is_short() {
                cursor.refill(&self.files, &mut self.lost).await;
            }
        }
        if let Some(lost) = self.lost.pop_front() {
            return Err(lost);
        }
        let firsts = self.cursors.iter().filter_map(|cursor| Some(&cursor.entries.front()?.place));
        let Some(&place) = firsts.min() else { return Ok(None) };
        let mut chain = Chain::default();
        for Cursor { pack, entries, .. } in &mut self.cursors {
            while let Some(entry) = entries.pop_front_if(|entry| entry.place == place) {
                chain.push(Link::stored(pack, &entry));
            }
        }
        Ok(Some((place, chain)))
    }

    /// The chains that `keep` gives back, for a writer, which stops at the first error.
    pub fn chains<'a>(self, keep: impl Fn(&Place, Chain) -> Option<Chain> + Send + 'a) -> Chains<'a> {
        self.chains_past(|_| false, keep)
    }

    /// The same, but for the lost blocks that `is_known`, whose objects `keep` must leave out.
    pub fn chains_past<'a>(
        self,
        is_known: impl Fn(&LostBlock) -> bool + Send + 'a,
        keep: impl Fn(&Place, Chain) -> Option<Chain> + Send + 'a,
    ) -> Chains<'a> {
        stream::try_unfold((self, is_known, keep), |(mut walk, is_known, keep)| async move {
            loop {
                match walk.next().await {
                    Ok(None) => return Ok(None),
                    Ok(Some((place, chain))) => {
                        let Some(chain) = keep(&place, chain) else { continue };
                        return Ok(Some(((place, chain), (walk, is_known, keep))));
                    }
                    Err(lost) if is_known(&lost) => {}
                    Err(lost) => return Err(lost.fault),
                }
            }
        })
        .boxed()
    }
}

/// The places of a walk and of some tables, each once, a batch at a time. It goes on past damage.
pub struct Places {
    walk: Walk,
    recent: BTreeSet<Place>,
    /// The blocks that it has passed over.
    pub lost: Vec<LostBlock>,
}

impl Places {
    /// Each may need an index block of its own, so this bounds the memory that following a batch takes.
    const BATCH: usize = 1024;

    pub fn new(walk: Walk, recent: impl Iterator<Item = Place>) -> Self {
        Self { walk, recent: recent.collect(), lost: Vec::new() }
    }

    /// It is empty at the end. The only error is an outage.
    pub async fn next_batch(&mut self) -> Result<Vec<Place>, Fault> {
        let mut batch = Vec::new();
        while batch.len() < Self::BATCH {
            match self.walk.next().await {
                Ok(Some((place, _))) => batch.push(self.recent.take(&place).unwrap_or(place)),
                Ok(None) if self.recent.is_empty() => break,
                Ok(None) => batch.extend(self.recent.pop_first()),
                Err(lost @ LostBlock { fault: Fault::Damaged(_), .. }) => self.lost.push(lost),
                Err(outage) => return Err(outage.fault),
            }
        }
        Ok(batch)
    }
}
