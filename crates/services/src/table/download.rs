//! Streams a range of an entry's content, checked, in memory that doesn't grow with its size.

use std::{io, ops::Range};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use leasehold_bucket::read_named;
use leasehold_model::NamespaceId;

use super::{
    Content, Table, Tables,
    chunk::{CHUNK_BYTES, Read},
};

const GETS_IN_FLIGHT: usize = 3;
const SMALL_READ_BYTES: u64 = 256 << 10;

/// Whether this node should keep what it reads for the next reader.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Keep {
    InCache,
    Nothing,
}

impl Tables {
    /// `range` must lie within the content. A reader keeps the version that it began with, however
    /// long it takes and whatever happens to the key meanwhile.
    pub fn download(
        &self,
        table: &Table,
        key: &str,
        content: &Content,
        range: Range<u64>,
        keep: Keep,
    ) -> BoxStream<'static, io::Result<Bytes>> {
        let parts = match content {
            Content::Inline(bytes) => {
                return stream::iter([Ok(bytes.slice(range.start as usize..range.end as usize))]).boxed();
            }
            Content::Stored(parts) => parts.clone(),
        };
        let hold = parts.first().map(|files| self.hold(table.place_of(key), files.id));
        let ahead = self.budgets.read_ahead(
            table.tenant,
            (range.end - range.start).min((GETS_IN_FLIGHT as u64 + 1) * CHUNK_BYTES),
        );
        let (step, in_flight) =
            if ahead.is_some() { (CHUNK_BYTES, GETS_IN_FLIGHT) } else { (SMALL_READ_BYTES, 1) };
        let mut start = 0;
        let reads = parts.into_iter().flat_map(move |files| {
            let within = |offset: u64| offset.saturating_sub(start).min(files.size);
            let reads = files.reads(within(range.start)..within(range.end), step);
            start += files.size;
            reads
        });
        let (tables, namespace) = (self.clone(), table.namespace);
        stream::iter(reads)
            .map(move |read| {
                let _held = (&hold, &ahead);
                tables.node.env.task(tables.clone().fetch(namespace, read, keep))
            })
            .buffered(in_flight)
            .map_ok(|pieces| stream::iter(pieces).map(Ok))
            .try_flatten()
            .boxed()
    }

    async fn fetch(self, namespace: NamespaceId, read: Read, keep: Keep) -> io::Result<Vec<Bytes>> {
        let name = read.files.name(namespace, read.wanted.start);
        let cache_key = (keep == Keep::InCache).then(|| format!("{name}@{:?}", read.wanted));
        if let Some(pieces) = cache_key.as_ref().and_then(|key| self.chunks.get(key)) {
            return Ok(pieces);
        }
        let fail = |error: &dyn std::error::Error| {
            tracing::error!(file = name, %error, "could not read a body");
            io::Error::other(error.to_string())
        };
        let bucket = self.bucket(read.files.bucket);
        let (range, get) = (read.stored(), || bucket.get_range(&name, read.stored()));
        let fetched = self.with_store(|| read_named(&self.node.env, range.end - range.start, get)).await;
        let fetched = fetched.map_err(|error| fail(&error))?;
        let weight = fetched.len();
        let pieces = read.decode(fetched).map_err(|error| fail(&error))?;
        if let Some(key) = cache_key {
            self.chunks.insert(key, pieces.clone(), weight);
        }
        Ok(pieces)
    }
}
