//! What is in memory of a pack's index. That is enough to tell which objects the pack has, so opening a
//! new object reads nothing.

use std::{ops::Range, sync::Arc};

use leasehold_model::Jurisdiction;

use super::{AlarmSpan, Entry, Place, Run, Summary};

#[derive(Debug, PartialEq)]
pub struct Block {
    /// Which of the pack's spans it is.
    pub number: usize,
    pub summary: Summary,
    /// `None` if a sheet stands for it. Its entries are then read when they are needed.
    pub entries: Option<Arc<[Entry]>>,
}

impl Block {
    /// `None` if there are no entries.
    pub fn resident(number: usize, entries: Vec<Entry>) -> Option<Self> {
        Some(Self { number, summary: Summary::of(&entries)?, entries: Some(entries.into()) })
    }
}

/// The blocks that a sheet stands for, and where their alarms are.
#[derive(Clone, Debug, PartialEq)]
pub struct Cover {
    pub blocks: Range<usize>,
    pub alarms: Vec<AlarmSpan>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Index {
    /// In order. Those that have none of the reader's shards are left out.
    pub blocks: Vec<Block>,
    pub sheets: Vec<Cover>,
    /// Each stretch of the pack in which these blocks' patches are of one jurisdiction, or of none.
    pub zones: Vec<Range<u64>>,
    pub entries: usize,
}

impl Index {
    pub fn new(blocks: Vec<Block>, sheets: Vec<Cover>) -> Self {
        let runs = Vec::from_iter(blocks.iter().flat_map(|block| &block.summary.runs));
        // Between two runs on either side of a jurisdiction may lie its patches, whose blocks are left out.
        let sides = |run: &Run| Jurisdiction::ALL.map(|it| run.shard.group().cmp(&it.group()));
        let zones = runs.chunk_by(|a, b| sides(a) == sides(b));
        let zones = zones.map(|zone| zone[0].bytes.start..zone[zone.len() - 1].bytes.end).collect();
        let entries = runs.iter().map(|run| run.objects.len()).sum();
        Self { blocks, sheets, zones, entries }
    }

    /// The blocks in which an object's entries would be. That is one, unless they run over its end.
    pub fn blocks_of(&self, place: &Place) -> &[Block] {
        let rest = &self.blocks[self.blocks.partition_point(|block| block.summary.last < *place)..];
        let ending_with_it = rest.iter().take_while(|block| block.summary.last == *place).count();
        &rest[..rest.len().min(ending_with_it + 1)]
    }

    pub fn has(&self, place: &Place) -> bool {
        self.blocks_of(place).iter().any(|block| block.summary.find(place).is_some())
    }
}
