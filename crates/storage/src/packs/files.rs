//! Reads and writes the files under `state/`. Writes wait out an outage; reads give up, because
//! somebody is waiting for an answer.

use std::{collections::BTreeMap, fmt::Display, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Buckets, Progress, persist_for};
use leasehold_log::{first_answer, hedged};
use leasehold_model::{Env, TimedOut};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use super::{
    IndexLimits,
    cache::{BLOCK_BYTES, Block, Cache},
    missing::Missing,
    unreachable::Unreachable,
};
use crate::{
    Fault,
    format::{FileId, Framed, Malformed, PART_BYTES, Pack},
    times::READ_PATIENCE,
};

/// For each bucket, so that one which is down holds up no other.
const READS_IN_FLIGHT: usize = 128;
/// A manifest is small and speaks for many objects, so one bad file must not lose it.
pub const MANIFEST_COPIES: u64 = 2;

#[derive(Clone)]
pub struct Files {
    pub env: Env,
    pub buckets: Buckets,
    pub limits: IndexLimits,
    cache: Arc<Cache>,
    queues: Arc<Mutex<BTreeMap<BucketUrl, Arc<Queue>>>>,
    /// When any read last moved or was answered.
    answers: Progress,
    missing: Option<Arc<Missing>>,
    unreachable: Option<Arc<Unreachable>>,
}

/// One bucket's reads.
struct Queue {
    turns: Semaphore,
    answers: Progress,
}

impl Files {
    pub fn new(env: Env, buckets: Buckets) -> Self {
        Self {
            answers: Progress::new(&env),
            env,
            buckets,
            limits: IndexLimits::default(),
            cache: Arc::default(),
            queues: Arc::default(),
            missing: None,
            unreachable: None,
        }
    }

    /// For a node, whose callers hear of damage at once. The settler and the archive repeat their
    /// whole reading instead, and the sweep gives up its round.
    #[must_use]
    pub fn doubting_not_found(self) -> Self {
        Self { missing: Some(Arc::default()), ..self }
    }

    /// For a backup, which is better off with most of a cluster than with none. What lies in a log bucket
    /// that is down then counts as damaged, so that the copy bars it.
    #[must_use]
    pub fn leaving_out_unreachable(self) -> Self {
        Self { unreachable: Some(Arc::default()), ..self }
    }

    /// Fails as damage if the bucket is left out. The control bucket never is.
    pub async fn require_reachable(&self, bucket: &Bucket) -> Result<(), Fault> {
        match self.unreachable.as_ref().filter(|_| bucket.url() != self.buckets.control().url()) {
            Some(it) => it.cause(&self.env, bucket).await.map_or(Ok(()), |cause| Err(Fault::Damaged(cause))),
            None => Ok(()),
        }
    }

    /// Whether this cause of damage is only that a bucket is left out.
    pub fn is_left_out(&self, cause: &str) -> bool {
        self.unreachable.as_ref().is_some_and(|it| it.has_given(cause))
    }

    /// Lets the cache empty itself while nothing is read.
    pub fn age_cache(&self) {
        self.cache.age();
    }

    /// Drops a file's blocks from the cache.
    pub fn forget(&self, file: &FileId) {
        self.cache.evict(file);
    }

    /// Reports bad bytes at `offset`, and forgets them in case the file is put right. A newer format is no damage.
    pub fn damaged(&self, file: &FileId, offset: u64, cause: Malformed) -> Fault {
        self.forget(file);
        Fault::undecodable(&file.key(offset / PART_BYTES), cause)
    }

    async fn queue(&self, bucket: &Bucket) -> Arc<Queue> {
        let new =
            || Queue { turns: Semaphore::new(READS_IN_FLIGHT), answers: Progress::new(&self.env) }.into();
        self.answers
            .watch(async { self.queues.lock().entry(bucket.url().clone()).or_insert_with(new).clone() })
            .await
    }

    async fn get(
        &self,
        file: &FileId,
        part: impl Display,
        range: Option<Range<u64>>,
    ) -> Result<Bytes, Fault> {
        let (bucket, key) = (self.buckets.named(file.bucket.as_ref())?, file.key(part));
        self.require_reachable(&bucket).await?;
        let bytes = range.as_ref().map_or(0, |range| range.end - range.start);
        let request = || async {
            match range.clone() {
                Some(range) => bucket.get_range(&key, range).await,
                None => bucket.get_named(&key).await,
            }
        };
        let Queue { turns, answers } = &*self.queue(&bucket).await;
        let read = || async {
            // The queue may be long, so a read waits for as long as those before it are being answered.
            let (env, mut since) = (&self.env, self.env.now());
            let _turn = answers.wait(since + READ_PATIENCE, READ_PATIENCE, turns.acquire()).await?;
            since = since.max(answers.moved_at());
            let patience = READ_PATIENCE.saturating_sub(env.now() - since).max(READ_PATIENCE / 10);
            let answer =
                answers.watch(persist_for(env, patience, || first_answer(env, bytes, request))).await;
            if let Err(BucketError::Unavailable(_)) = answer {
                return Err(TimedOut);
            }
            answers.note();
            Ok(answer)
        };
        let mut misses = 0;
        loop {
            let Ok(answer) = read().await else {
                return Err(Fault::Unavailable(format!("the store did not answer a read of {key}")));
            };
            misses += 1;
            match (&answer, &self.missing) {
                (Err(BucketError::NotFound), Some(missing))
                    if missing.should_read_again(&self.env, &key, misses).await => {}
                _ => return answer.map_err(|error| Fault::damaged(&key, error)),
            }
        }
    }

    /// Reads a file beside a pack that its reader can do without, and so believes the first "not found".
    pub async fn read_dispensable(
        &self,
        file: &FileId,
        part: &str,
        range: Option<Range<u64>>,
    ) -> Result<Bytes, Fault> {
        Self { missing: None, ..self.clone() }.get(file, part, range).await
    }

    /// Reads a range of a pack that lies within one part.
    pub async fn read_uncached(&self, file: &FileId, range: Range<u64>) -> Result<Bytes, Fault> {
        let (start, length) = (range.start % PART_BYTES, range.end - range.start);
        let bytes = self.get(file, range.start / PART_BYTES, Some(start..start + length)).await?;
        if bytes.len() as u64 != length {
            return Err(self.damaged(file, range.start, Malformed("it ends early")));
        }
        Ok(bytes)
    }

    /// Reads a range of a pack through the cache.
    pub async fn read(&self, pack: &Pack, range: Range<u64>) -> Result<Bytes, Fault> {
        if range.end > pack.total_bytes() || range.end - range.start > PART_BYTES {
            return Err(self.damaged(&pack.id, range.start, Malformed("a range is impossible")));
        }
        let mut pieces = try_join_all(Self::blocks(pack, &range).map(async |(start, end)| {
            let block = self.block(&pack.id, (start, end)).await?;
            let within = |offset: u64| (offset.saturating_sub(start) as usize).min(block.len());
            Ok::<_, Fault>(block.slice(within(range.start)..within(range.end)))
        }))
        .await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// The cache's blocks that hold a range.
    pub fn blocks(pack: &Pack, range: &Range<u64>) -> impl Iterator<Item = Block> + use<> {
        let zone = pack.zone(range.start);
        let (start, end) = (zone.start.min(range.start), zone.end.max(range.end));
        (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES))
            .map(move |number| ((number * BLOCK_BYTES).max(start), ((number + 1) * BLOCK_BYTES).min(end)))
    }

    pub async fn block(&self, file: &FileId, (start, end): Block) -> Result<Bytes, Fault> {
        let cell = self.cache.block(file, (start, end));
        cell.get_or_try_init(|| self.read_uncached(file, start..end)).await.cloned()
    }

    /// A place in the cache for a block of a file that is no pack.
    pub fn cached(&self, name: &FileId, block: Block) -> Arc<OnceCell<Bytes>> {
        self.cache.block(name, block)
    }

    /// Caches a pack that was just written whole, since its objects are the likeliest to be reopened.
    pub fn remember(&self, file: &FileId, pack: &[u8]) {
        for (start, block) in (0..).step_by(BLOCK_BYTES as usize).zip(pack.chunks(BLOCK_BYTES as usize)) {
            let cell = self.cache.block(file, (start, start + block.len() as u64));
            drop(cell.set(Bytes::copy_from_slice(block)));
        }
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
        T::from_frame(&frame).map_err(|cause| Fault::undecodable(&file.key(copy), cause))
    }

    pub async fn write_manifest(&self, bucket: &Bucket, file: &FileId, frame: Bytes) {
        join_all((0..MANIFEST_COPIES).map(|copy| self.write(bucket, file.key(copy), frame.clone()))).await;
    }

    /// A key is only ever given one content, so a put that lands twice or late does no harm.
    pub async fn write(&self, bucket: &Bucket, key: String, content: Bytes) {
        let unanswered = |error: BucketError| BucketError::Unavailable(error.to_string());
        let put = || async { bucket.put(&key, content.clone()).await.map_err(unanswered) };
        hedged(&self.env, content.len() as u64, put).await.expect("every failure is retried");
    }
}
