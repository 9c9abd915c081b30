//! Reads and writes the files under `state/`. Writes wait out an outage; reads give up, because
//! somebody is waiting for an answer.

use std::{fmt, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use leasehold_bucket::{Bucket, BucketError, Buckets, persist};
use leasehold_model::Env;
use tokio::sync::Semaphore;

use super::cache::{BLOCK_BYTES, Cache};
use crate::{
    Fault,
    format::{FileId, Framed, IndexBlock, IndexSpan, Layer, PART_BYTES, Pack, ShardSet},
};

const READS_IN_FLIGHT: usize = 128;
const READ_PATIENCE: Duration = Duration::from_secs(10);
/// A manifest is small and speaks for many objects, so one bad file must not lose it.
pub const MANIFEST_COPIES: u64 = 2;

#[derive(Clone)]
pub struct Files {
    pub env: Env,
    pub buckets: Buckets,
    cache: Arc<Cache>,
    reads: Arc<Semaphore>,
}

impl Files {
    pub fn new(env: Env, buckets: Buckets) -> Self {
        Self { env, buckets, cache: Arc::default(), reads: Arc::new(Semaphore::new(READS_IN_FLIGHT)) }
    }

    /// Lets the cache empty itself while nothing is read.
    pub fn age_cache(&self) {
        self.cache.age();
    }

    /// Drops a file's blocks from the cache.
    pub fn forget(&self, file: &FileId) {
        self.cache.evict(file);
    }

    /// Reports bad bytes at `offset`, and forgets them in case the file is put right.
    pub fn damaged(&self, file: &FileId, offset: u64, cause: impl fmt::Display) -> Fault {
        self.forget(file);
        Fault::damaged(&file.key(offset / PART_BYTES), cause)
    }

    async fn get(&self, file: &FileId, part: u64, range: Option<Range<u64>>) -> Result<Bytes, Fault> {
        let (bucket, key) = (self.buckets.named(file.bucket.as_ref())?, file.key(part));
        let request = || async {
            let _turn = self.reads.acquire().await;
            match range.clone() {
                Some(range) => bucket.get_range(&key, range).await,
                None => bucket.get(&key).await,
            }
        };
        match self.env.timeout(READ_PATIENCE, persist(&self.env, request)).await {
            Ok(answer) => answer.map_err(|error| Fault::damaged(&key, error)),
            Err(_) => Err(Fault::Unavailable(format!("the store did not answer a read of {key}"))),
        }
    }

    /// Reads a range of a pack that lies within one part.
    pub async fn read_uncached(&self, file: &FileId, range: Range<u64>) -> Result<Bytes, Fault> {
        let (start, length) = (range.start % PART_BYTES, range.end - range.start);
        let bytes = self.get(file, range.start / PART_BYTES, Some(start..start + length)).await?;
        if bytes.len() as u64 != length {
            return Err(self.damaged(file, range.start, "it ends early"));
        }
        Ok(bytes)
    }

    /// Reads a range of a pack through the cache.
    pub async fn read(&self, pack: &Pack, range: Range<u64>) -> Result<Bytes, Fault> {
        if range.end > pack.total_bytes() || range.end - range.start > PART_BYTES {
            return Err(self.damaged(&pack.id, range.start, "a range is impossible"));
        }
        let mut pieces = try_join_all(Self::blocks(&range).map(async |number| {
            let (block, start) = (self.block(pack, number).await?, number * BLOCK_BYTES);
            let within = |offset: u64| (offset.saturating_sub(start) as usize).min(block.len());
            Ok::<_, Fault>(block.slice(within(range.start)..within(range.end)))
        }))
        .await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// The numbers of the cache's blocks that hold a range.
    pub fn blocks(range: &Range<u64>) -> Range<u64> {
        range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)
    }

    pub async fn block(&self, pack: &Pack, number: u64) -> Result<Bytes, Fault> {
        let start = number * BLOCK_BYTES;
        let end = (start + BLOCK_BYTES).min(pack.total_bytes()).max(start);
        let cell = self.cache.block(&pack.id, number);
        cell.get_or_try_init(|| self.read_uncached(&pack.id, start..end)).await.cloned()
    }

    /// Caches a pack that was just written whole, since its objects are the likeliest to be reopened.
    pub fn remember(&self, file: &FileId, pack: &[u8]) {
        for (number, block) in (0..).zip(pack.chunks(BLOCK_BYTES as usize)) {
            drop(self.cache.block(file, number).set(Bytes::copy_from_slice(block)));
        }
    }

    /// Loads the index for a layer's shards. Those whose index can't be read are returned apart,
    /// and the layer is of no use for them.
    pub async fn load(&self, layer: &Layer) -> (Layer, Vec<(ShardSet, Fault)>) {
        let Layer { pack, shards } = layer;
        let spans = Vec::from_iter(pack.spans.iter().filter(|span| shards.meets(span.first, span.last)));
        let (mut entries, mut faults) = (Vec::new(), Vec::new());
        for spans in spans.chunks(READS_IN_FLIGHT) {
            let blocks = join_all(spans.iter().map(|span| self.index_block(pack, span))).await;
            for (span, block) in spans.iter().zip(blocks) {
                match block {
                    Ok(block) => entries.extend(block.0.into_iter().filter(|e| shards.contains(e.place.0))),
                    Err(fault) => {
                        faults
                            .push((shards.filter(|shard| (span.first..=span.last).contains(&shard)), fault));
                    }
                }
            }
        }
        entries.shrink_to_fit();
        let pack = Arc::new(Pack { id: pack.id.clone(), spans: pack.spans.clone(), entries });
        (Layer { pack, shards: shards.clone() }, faults)
    }

    async fn index_block(&self, pack: &Pack, span: &IndexSpan) -> Result<IndexBlock, Fault> {
        let frame = self.read(pack, span.bytes.clone()).await?;
        IndexBlock::from_frame(&frame).map_err(|cause| self.damaged(&pack.id, span.bytes.start, cause))
    }

    pub async fn read_manifest<T: Framed>(&self, file: &FileId) -> Result<T, Fault> {
        match self.read_copy(file, 0).await {
            Err(Fault::Damaged(cause)) => {
                let second = self.read_copy(file, 1).await?;
                tracing::warn!(%cause, "used the second copy of a manifest");
                Ok(second)
            }
            first => first,
        }
    }

    pub async fn read_copy<T: Framed>(&self, file: &FileId, copy: u64) -> Result<T, Fault> {
        let frame = self.get(file, copy, None).await?;
        T::from_frame(&frame).map_err(|cause| Fault::damaged(&file.key(copy), cause))
    }

    pub async fn write_manifest(&self, bucket: &Bucket, file: &FileId, frame: Bytes) {
        join_all((0..MANIFEST_COPIES).map(|copy| self.write(bucket, file.key(copy), frame.clone()))).await;
    }

    /// A key is only ever given one content, so a put that lands twice or late does no harm.
    pub async fn write(&self, bucket: &Bucket, key: String, content: Bytes) {
        let unanswered = |error: BucketError| BucketError::Unavailable(error.to_string());
        let put = || async { bucket.put(&key, content.clone()).await.map_err(unanswered) };
        persist(&self.env, put).await.expect("every failure is retried");
    }
}
