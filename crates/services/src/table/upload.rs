//! Turns a stream of bytes into an entry's [`Content`], in memory that doesn't grow with its size.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, Stream, StreamExt, stream::FuturesUnordered};
use leasehold_bucket::BucketError;
use leasehold_model::Task;
use leasehold_native::{Failure, Place};

use super::{
    Content, Files, Table, Tables,
    chunk::{BodyId, CHUNK_BYTES},
    ledger::{Abandon, Hold, KEEP_MS, Reserve},
};

/// Bodies up to this size lie in their row.
const INLINE_BYTES: u64 = 32 << 10;
/// Uploads that are known to be no larger than this don't count against their tenant's budget.
const FREE_BYTES: u64 = 256 << 10;
const PUTS_IN_FLIGHT: usize = 4;
/// How long one file waits for the store to come back.
const STORE_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub(crate) enum UploadError {
    /// Holds how much had come when the limit was passed.
    #[error("the body is too large")]
    TooLarge(u64),
    #[error("the body was cut short")]
    Cut,
    #[error("the store is unavailable")]
    Store,
    #[error("{}", leasehold_model::catalog::Tenant::OVER_QUOTA)]
    OverQuota,
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// Where a body goes.
pub(crate) struct Sink<'a> {
    pub table: &'a Table,
    pub key: &'a str,
    /// The body is refused past this size.
    pub limit: u64,
    pub may_inline: bool,
}

/// A body that is in place, but that no key points at yet. Dropping it gives its files up.
pub(crate) struct Upload {
    pub content: Content,
    reservation: Option<Reservation>,
}

impl Upload {
    /// Says that the partition has taken the files over, which spares a call.
    pub fn claimed(self) {
        if let Some(mut reservation) = self.reservation {
            reservation.open = false;
        }
    }
}

struct Reservation {
    tables: Tables,
    place: Place,
    files: Files,
    open: bool,
    _renewal: Task<()>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.open {
            let (partitions, place, id) = (self.tables.partitions.clone(), self.place, self.files.id);
            // If this is lost, the reservation lapses.
            self.tables.node.env.spawn(async move { drop(partitions.call(place, Abandon(id)).await) });
        }
    }
}

impl Tables {
    /// Reads `body` to its end. `inspect` sees every byte once, in order, and is handed back.
    pub async fn upload<I, E>(
        &self,
        sink: Sink<'_>,
        body: &mut (impl Stream<Item = Result<Bytes, E>> + Unpin),
        mut inspect: I,
    ) -> Result<(Upload, I), UploadError>
    where
        I: Inspect,
    {
        // Not left to the partition, since a refused upload's files would count until they are swept.
        if self.node.member.catalog().refuses_growth(sink.table.kind, sink.table.namespace) {
            return Err(UploadError::OverQuota);
        }
        let _place =
            if sink.limit > FREE_BYTES { Some(self.budgets.upload(sink.table.tenant).await?) } else { None };
        let mut chunks = Chunks { body, rest: Bytes::new(), size: 0, limit: sink.limit };
        let mut chunk = chunks.next().await?;
        if sink.may_inline && chunks.size <= INLINE_BYTES {
            inspect.update(&chunk);
            return Ok((Upload { content: Content::Inline(chunk), reservation: None }, inspect));
        }

        let most = if (chunk.len() as u64) < CHUNK_BYTES { chunks.size } else { sink.limit };
        let reservation = self.reserve(&sink, most).await?;
        let mut files = Files { size: 0, ..reservation.files };
        let mut puts = FuturesUnordered::new();
        let env = &self.node.env;
        while !chunk.is_empty() {
            if puts.len() == PUTS_IN_FLIGHT {
                puts.next().await.transpose()?;
            }
            let (budget, put) = (
                self.budgets.put(sink.table.tenant).await,
                self.clone().put_chunk(*sink.table, files, chunk.clone()),
            );
            puts.push(env.task(put.inspect(move |_| drop(budget))));
            files.size += chunk.len() as u64;
            // Hashing is the slowest step, so it runs beside both the put and the next read.
            let inspecting = env.offload(move || {
                inspect.update(&chunk);
                inspect
            });
            let (inspected, next) = futures::join!(inspecting, chunks.next());
            (inspect, chunk) = (inspected, next?);
        }
        while puts.next().await.transpose()?.is_some() {}
        Ok((Upload { content: Content::Stored(vec![files]), reservation: Some(reservation) }, inspect))
    }

    async fn reserve(&self, sink: &Sink<'_>, size: u64) -> Result<Reservation, Failure> {
        let place = sink.table.place_of(sink.key);
        let files = match self.take_spare(sink.table, place, size) {
            Some(files) => files,
            None => self.reserve_now(sink.table, place, size).await?,
        };
        Ok(Reservation {
            tables: self.clone(),
            place,
            files,
            open: true,
            _renewal: self.hold(place, files.id),
        })
    }

    pub(super) async fn reserve_now(&self, table: &Table, place: Place, size: u64) -> Result<Files, Failure> {
        let files = Files { id: BodyId::random(&self.node.env), size, bucket: self.bucket_for_new(place) };
        futures::try_join!(
            self.janitor.register(table, files.bucket),
            self.partitions.call(place, Reserve(files))
        )?;
        Ok(files)
    }

    /// Keeps files from being deleted for as long as the task lives.
    pub(super) fn hold(&self, place: Place, id: BodyId) -> Task<()> {
        let (env, partitions) = (self.node.env.clone(), self.partitions.clone());
        self.node.env.task(async move {
            loop {
                env.sleep(Duration::from_millis(KEEP_MS / 6)).await;
                // A failure shows later, as a refused claim or a missing file.
                let _ = partitions.call(place, Hold(id)).await;
            }
        })
    }

    /// Writes the chunk that follows the `written.size` bytes so far.
    async fn put_chunk(self, table: Table, written: Files, data: Bytes) -> Result<(), UploadError> {
        let name = written.name(table.namespace, written.size);
        let file = written.encode(written.size, &data);
        drop(data);
        let bucket = self.bucket(written.bucket);
        self.with_store(|| bucket.put_hedged(&self.node.env, &name, &file))
            .await
            .map_err(|_| UploadError::Store)
    }

    pub(super) async fn with_store<T, F>(&self, request: impl FnMut() -> F) -> Result<T, BucketError>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        leasehold_bucket::persist_for(&self.node.env, STORE_PATIENCE, request).await
    }
}

/// Something that watches a body go by, such as a hash.
pub(crate) trait Inspect: Send + 'static {
    fn update(&mut self, bytes: &[u8]);
}

impl Inspect for () {
    fn update(&mut self, _: &[u8]) {}
}

/// Regroups a stream into chunks of the stored size.
struct Chunks<'a, S> {
    body: &'a mut S,
    rest: Bytes,
    size: u64,
    limit: u64,
}

impl<E, S: Stream<Item = Result<Bytes, E>> + Unpin> Chunks<'_, S> {
    /// Short at the end of the body, and empty after it.
    async fn next(&mut self) -> Result<Bytes, UploadError> {
        let mut chunk = BytesMut::new();
        while (chunk.len() as u64) < CHUNK_BYTES {
            if self.rest.is_empty() {
                let Some(piece) = self.body.next().await else { break };
                self.rest = piece.map_err(|_| UploadError::Cut)?;
                self.size += self.rest.len() as u64;
                if self.size > self.limit {
                    return Err(UploadError::TooLarge(self.size));
                }
            }
            if chunk.len() as u64 > INLINE_BYTES {
                chunk.reserve(CHUNK_BYTES.min(self.limit) as usize - chunk.len());
            }
            let count = self.rest.len().min(CHUNK_BYTES as usize - chunk.len());
            chunk.extend_from_slice(&self.rest.split_to(count));
        }
        Ok(chunk.freeze())
    }
}
