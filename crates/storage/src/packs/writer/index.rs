//! Writes a pack's index. A small pack's is kept back, and follows all its patches.
//!
//! Once a pack turns out to be large, each block follows its own patches, and sheets are written beside the pack. So
//! a merge never holds the whole index, and a lost part takes few entries of the objects in other parts with it.

use std::{mem, sync::Arc};

use leasehold_model::{Format, Jurisdiction, ShardId};

use super::PackWriter;
use crate::format::{
    Alarm, AlarmBlock, AlarmSpan, Block, Cover, Entry, Framed, Index, IndexBlock, IndexSpan, Pack, Place,
    SHEET_BLOCKS, Sheet, alarms_of,
};

#[derive(Default)]
pub struct GrowingIndex {
    /// The entries of the next block.
    pub open: Vec<Entry>,
    blocks: Vec<Block>,
    /// One for each block that has been written.
    spans: Vec<IndexSpan>,
    sheets: Vec<Cover>,
    /// Those of the written blocks that no sheet has yet.
    alarms: Vec<Alarm>,
}

fn jurisdiction(shard: ShardId) -> Option<Jurisdiction> {
    shard.group().jurisdiction()
}

impl PackWriter {
    fn has_sheets(&self) -> bool {
        self.format >= Format::V0_4 && self.index.blocks.len() > self.files.limits.resident_blocks
    }

    /// Ends the open block, unless so many entries of this object fit. A block has objects' names, so it must not
    /// span jurisdictions.
    pub(super) async fn make_room(&mut self, (shard, _): Place, entries: usize) {
        let open = &self.index.open;
        if open.len() + entries > self.files.limits.block_entries
            || open.last().is_some_and(|last| jurisdiction(last.place.0) != jurisdiction(shard))
        {
            self.end_block().await;
        }
    }

    async fn end_block(&mut self) {
        let GrowingIndex { open, blocks, .. } = &mut self.index;
        blocks.extend(Block::resident(blocks.len(), mem::take(open)));
        if self.has_sheets() {
            self.write_blocks().await;
        }
    }

    async fn write_blocks(&mut self) {
        for number in self.index.spans.len()..self.index.blocks.len() {
            let entries = self.index.blocks[number].entries.clone().expect("it has not been written");
            let (first, last) = (entries[0].place.0, entries[entries.len() - 1].place.0);
            if self.has_sheets() {
                let before = &self.index.spans[self.covered_blocks()..];
                if before.len() == SHEET_BLOCKS
                    || before.last().is_some_and(|span| jurisdiction(span.first) != jurisdiction(first))
                {
                    self.write_sheet().await;
                }
                self.index.alarms.extend(alarms_of(&entries));
                self.index.blocks[number].entries = None;
            }
            let start = self.written;
            self.append(&IndexBlock(entries.to_vec()).to_frame()).await;
            self.index.spans.push(IndexSpan { first, last, bytes: start..self.written });
        }
    }

    fn covered_blocks(&self) -> usize {
        self.index.sheets.last().map_or(0, |sheet| sheet.blocks.end)
    }

    async fn write_sheet(&mut self) {
        let blocks = self.covered_blocks()..self.index.spans.len();
        let summaries = self.index.blocks[blocks.clone()].iter().map(|block| block.summary.clone()).collect();
        let (pack, first_block) = ((self.id.incarnation, self.id.number), blocks.start);
        let (mut by_time, block_entries) =
            (mem::take(&mut self.index.alarms), self.files.limits.block_entries);
        let encode = move || {
            by_time.sort_unstable();
            let mut file = Vec::new();
            let alarms = Vec::from_iter(by_time.chunks(block_entries).map(|block| {
                let start = file.len() as u64;
                file.extend_from_slice(&AlarmBlock(block.to_vec()).to_frame());
                let (first_ms, last_ms) = (block[0].0, block[block.len() - 1].0);
                AlarmSpan { first_ms, last_ms, bytes: start..file.len() as u64 }
            }));
            let sheet = Sheet { pack, first_block, summaries, alarms };
            let mut parts = vec![(Sheet::part(first_block), sheet.to_frame())];
            parts.extend((!file.is_empty()).then(|| (Sheet::alarms_part(first_block), file.into())));
            (parts, sheet.alarms)
        };
        let (parts, alarms) = self.files.env.offload(encode).await;
        for (part, content) in parts {
            self.upload(self.id.key(part), content).await;
        }
        self.index.sheets.push(Cover { blocks, alarms });
    }

    /// `None` if the pack has no entries.
    pub(super) async fn end_index(&mut self) -> Option<Pack> {
        self.end_block().await;
        self.write_blocks().await;
        if self.has_sheets() {
            self.write_sheet().await;
        }
        let GrowingIndex { blocks, spans, sheets, .. } = mem::take(&mut self.index);
        let index = Arc::new(Index::new(blocks, sheets));
        (!spans.is_empty()).then(|| Pack { id: self.id.clone(), spans, index })
    }
}
