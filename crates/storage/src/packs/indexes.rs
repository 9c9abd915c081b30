//! Reads packs' indexes: a small pack's whole, and of a large one only its sheets.
//!
//! A sheet that can't be read is never taken to mean anything. The blocks that it stands for are read instead.

use std::{ops::Range, sync::Arc};

use futures::{StreamExt, future::join_all, stream};
use leasehold_model::flaw;

use super::Files;
use crate::{
    Fault,
    format::{
        Alarm, AlarmBlock, Block, Cover, Entry, Framed, Index, IndexBlock, Layer, Malformed, Pack, ShardSet,
        Sheet, ensure,
    },
};

pub const BLOCKS_AT_ONCE: usize = 128;
/// Each is about half a megabyte.
const SHEETS_AT_ONCE: usize = 32;

pub type Entries = Result<Vec<Entry>, Fault>;
/// The shards that each fault hits.
type Unreadable = Vec<(ShardSet, Fault)>;

/// Tests lower these, so that a few objects make a large pack.
#[derive(Clone, Copy, Debug)]
pub struct IndexLimits {
    pub block_entries: usize,
    /// A pack with more index blocks than this is large, and gets sheets.
    pub resident_blocks: usize,
}

impl Default for IndexLimits {
    fn default() -> Self {
        Self { block_entries: 512, resident_blocks: 128 }
    }
}

impl Files {
    /// Loads the index for a layer's shards. Those whose index can't be read are returned apart,
    /// and the layer is of no use for them.
    pub async fn load(&self, layer: &Layer) -> (Layer, Unreadable) {
        let Layer { pack, shards } = layer;
        let loads = Sheet::ranges(&pack.spans).into_iter().map(|sheet| self.load_range(layer, sheet));
        let mut loads = stream::iter(Vec::from_iter(loads)).buffered(SHEETS_AT_ONCE);
        let (mut blocks, mut sheets, mut faults) = (Vec::new(), Vec::new(), Vec::new());
        while let Some((loaded, sheet, unreadable)) = loads.next().await {
            blocks.extend(loaded);
            sheets.extend(sheet);
            faults.extend(unreadable);
        }
        let index = Arc::new(Index::new(blocks, sheets));
        let pack = Arc::new(Pack { id: pack.id.clone(), spans: pack.spans.clone(), index });
        (Layer { pack, shards: shards.clone() }, faults)
    }

    async fn load_range(
        &self,
        layer: &Layer,
        range: Range<usize>,
    ) -> (Vec<Block>, Option<Cover>, Unreadable) {
        let Layer { pack, shards } = layer;
        let wanted = Vec::from_iter(range.clone().filter(|number| layer.needs_block(*number)));
        if wanted.is_empty() {
            return Default::default();
        }
        if self.is_large(pack) {
            match self.read_sheet(pack, &range).await {
                Ok(Sheet { summaries, alarms, .. }) => {
                    let blocks =
                        range.clone().zip(summaries).filter(|(number, _)| layer.needs_block(*number));
                    let blocks = blocks.map(|(number, summary)| Block { number, summary, entries: None });
                    return (blocks.collect(), Some(Cover { blocks: range, alarms }), Vec::new());
                }
                Err(Fault::Damaged(_)) if flaw("missing-sheet-is-empty") => return Default::default(),
                Err(cause) => tracing::debug!(%cause, "reading index blocks in place of their sheet"),
            }
        }
        let (mut blocks, mut faults) = (Vec::new(), Vec::new());
        for (&number, entries) in wanted.iter().zip(self.read_blocks_of(pack, &wanted).await) {
            match entries {
                Ok(mut entries) => {
                    entries.retain(|entry| shards.contains(entry.place.0));
                    blocks.extend(Block::resident(number, entries));
                }
                Err(fault) => {
                    let span = &pack.spans[number];
                    faults.push((shards.filter(|shard| (span.first..=span.last).contains(&shard)), fault));
                }
            }
        }
        (blocks, None, faults)
    }

    pub fn is_large(&self, pack: &Pack) -> bool {
        pack.spans.len() > self.limits.resident_blocks
    }

    async fn read_sheet(&self, pack: &Pack, blocks: &Range<usize>) -> Result<Sheet, Fault> {
        let part = Sheet::part(blocks.start);
        let frame = self.read_dispensable(&pack.id, &part, None).await?;
        let expected = ((pack.id.incarnation, pack.id.number), blocks.start, blocks.len());
        let sheet = self.env.offload(move || Sheet::from_frame(&frame)).await.and_then(|sheet| {
            let found = (sheet.pack, sheet.first_block, sheet.summaries.len());
            ensure(found == expected, "it is another sheet").map(|()| sheet)
        });
        sheet.map_err(|cause| Fault::undecodable(&pack.id.key(part), cause))
    }

    /// Reads index blocks from the store or its cache, in one round trip.
    pub async fn read_blocks(&self, blocks: &[(&Pack, usize)]) -> Vec<Entries> {
        if blocks.is_empty() {
            return Vec::new();
        }
        metrics::counter!("leasehold_storage_index_blocks_total").increment(blocks.len() as u64);
        let reads = blocks.iter().map(|&(pack, number)| self.read(pack, pack.spans[number].bytes.clone()));
        let frames = join_all(reads).await;
        let decode =
            move || Vec::from_iter(frames.into_iter().map(|it| it.map(|it| IndexBlock::from_frame(&it))));
        let decoded = self.env.offload(decode).await.into_iter().zip(blocks);
        Vec::from_iter(decoded.map(|(block, &(pack, number))| {
            let damaged = |cause| self.damaged(&pack.id, pack.spans[number].bytes.start, cause);
            block?.map(|IndexBlock(entries)| entries).map_err(damaged)
        }))
    }

    pub async fn read_blocks_of(&self, pack: &Pack, numbers: &[usize]) -> Vec<Entries> {
        let blocks = Vec::from_iter(numbers.iter().map(|number| (pack, *number)));
        self.read_blocks(&blocks).await
    }

    /// A sheet's alarms from `from_ms` through `through_ms`, with some on either side.
    pub async fn read_alarms(
        &self,
        pack: &Pack,
        sheet: &Cover,
        from_ms: u64,
        through_ms: u64,
    ) -> Result<Vec<Alarm>, Fault> {
        let later = &sheet.alarms[sheet.alarms.partition_point(|span| span.last_ms < from_ms)..];
        let spans = &later[..later.partition_point(|span| span.first_ms <= through_ms)];
        let whole = spans.iter().map(|span| span.bytes.clone());
        let Some(whole) = whole.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else {
            return Ok(Vec::new());
        };
        let (part, mut alarms) = (Sheet::alarms_part(sheet.blocks.start), Vec::new());
        let bytes = self.read_dispensable(&pack.id, &part, Some(whole.clone())).await?;
        for span in spans {
            let [start, end] = [span.bytes.start, span.bytes.end].map(|at| (at - whole.start) as usize);
            let block =
                bytes.get(start..end).ok_or(Malformed("it ends early")).and_then(AlarmBlock::from_frame);
            alarms.extend(block.map_err(|cause| Fault::undecodable(&pack.id.key(&part), cause))?.0);
        }
        Ok(alarms)
    }
}
