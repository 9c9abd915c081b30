//! Blocks of packs, read once however many restores ask for them at the same time.
//!
//! Neighbouring objects share a block, so a failover costs a request for each block and not for
//! each object. Packs never change, so a block is never stale.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use leasehold_model::Lru;
use tokio::sync::OnceCell;

use crate::format::FileId;

pub const BLOCK_BYTES: u64 = 128 << 10;
const BUDGET_BYTES: usize = 64 << 20;

/// Its start and end. It is aligned, but cut short where a pack ends or a jurisdiction does.
pub type Block = (u64, u64);

/// A block's bytes, and the period in which it was last used.
type Entry = (Arc<OnceCell<Bytes>>, u64);

pub struct Cache {
    blocks: Lru<(FileId, Block), Entry>,
    period: AtomicU64,
}

impl Default for Cache {
    fn default() -> Self {
        Self { blocks: Lru::new(BUDGET_BYTES), period: AtomicU64::new(0) }
    }
}

impl Cache {
    pub fn block(&self, file: &FileId, block: Block) -> Arc<OnceCell<Bytes>> {
        let mut cell = Arc::default();
        self.blocks.update((file.clone(), block), |old| {
            if let Some(((known, _), _)) = old {
                cell = known;
            }
            Some(((Arc::clone(&cell), self.period.load(Relaxed)), (block.1 - block.0) as usize))
        });
        cell
    }

    /// Drops the blocks that have not been used since this was last called.
    pub fn age(&self) {
        let ended = self.period.fetch_add(1, Relaxed);
        self.blocks.retain(|_, (_, used)| *used >= ended);
    }

    pub fn evict(&self, file: &FileId) {
        self.blocks.retain(|(id, _), _| id != file);
    }
}
