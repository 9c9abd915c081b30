//! R2: a [table](crate::table) whose heads describe objects. No head is cached, so every read
//! sees every write that was confirmed before it.

mod aging;
mod api;
mod binding;
mod buckets;
mod calls;
mod cors;
mod digest;
mod duties;
#[cfg(test)]
mod duties_tests;
mod fault;
mod head;
mod lifecycle;
mod notifications;
mod outbox;
mod public;
mod s3;
mod service;
mod settings;
mod sites;
#[cfg(test)]
mod tests;
mod times;
mod uploads;
mod usage;
mod web;

use std::ops::Range;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use bytes::Bytes;
use futures::{Stream, stream::BoxStream};
use leasehold_model::Shares;
use leasehold_native::Call;
use serde::Deserialize;

pub use self::{
    binding::fuzz,
    s3::{fuzz as fuzz_s3, fuzz_chunks},
};
pub(crate) use self::{digest::Digests, duties::Duties, outbox::Batch, service::head_from_json};
use self::{
    digest::Expected,
    fault::Fault,
    head::{Condition, Head, Metadata},
};
use crate::{
    table::{self, Content, Get, Keep, Partition, Query, Refusal, Sink, Table, Tables, Upload, UploadError},
    wire::Result,
};

const KEY_BYTES: usize = 1024;
/// The largest body of one put, or one part.
const BODY_BYTES: u64 = 5 << 30;
const PARTS: u32 = 10_000;
/// The most keys in one list, or one delete.
const KEYS_AT_ONCE: usize = 1000;
/// Bodies up to this size are kept by the node that read them. Which body a key has is always asked.
const CACHED_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) struct R2 {
    tables: Tables,
    /// The bytes of uploads that the S3 API has read and not yet passed on.
    buffered: Shares,
}

struct Body<'a> {
    stream: &'a mut (dyn Stream<Item = std::result::Result<Bytes, axum::Error>> + Send + Unpin),
    length: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct PutOptions {
    only_if: Option<Condition>,
    #[serde(flatten)]
    metadata: Metadata,
    #[serde(flatten)]
    checksums: Expected,
    /// What it is a copy of.
    #[serde(skip)]
    source: Option<outbox::CopySource>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase", default)]
struct ListOptions {
    limit: Option<u32>,
    prefix: String,
    delimiter: String,
    cursor: String,
    start_after: String,
}

/// Objects and rolled-up prefixes in one order. A prefix has no head.
struct Listing {
    items: Vec<(String, Option<Head>)>,
    truncated: bool,
}

impl Listing {
    fn cursor(&self) -> Option<String> {
        self.items.last().filter(|_| self.truncated).map(|(name, _)| BASE64.encode(table::after(name)))
    }
}

impl R2 {
    /// Makes one of the calls that set a key.
    async fn set<C>(&self, table: &Table, key: &str, call: C) -> Result<Head>
    where
        C: Call<Object = Partition, Reply = calls::Reply<Head>>,
    {
        let closed_at = |reply: &C::Reply| match reply {
            Err(Fault::Refused(Refusal::Closed { revision })) => Some(*revision),
            _ => None,
        };
        Ok(self.tables.call_reopening(table, key, call, closed_at).await??)
    }

    async fn get(&self, table: &Table, key: &str, content: bool) -> Result<(Head, Content)> {
        check_key(key)?;
        let entry = self.tables.call(table, key, Get { key: key.to_owned(), content }).await?;
        let entry = entry.ok_or(Fault::NoSuchKey)?;
        Ok((Head::decode(&entry.head)?, entry.content))
    }

    fn download(
        &self,
        table: &Table,
        key: &str,
        content: &Content,
        range: Range<u64>,
    ) -> BoxStream<'static, std::io::Result<Bytes>> {
        let keep = if content.size() <= CACHED_BYTES { Keep::InCache } else { Keep::Nothing };
        self.tables.download(table, key, content, range, keep)
    }

    async fn put(&self, table: &Table, key: &str, options: PutOptions, body: Body<'_>) -> Result<Head> {
        let metadata = options.metadata.accept()?;
        let (upload, digests) = self.upload(table, key, body, Digests::new(options.checksums), true).await?;
        let checksums = digests.finish()?;
        let etag = checksums.values().next().cloned().unwrap_or_default();
        let head = Head { size: upload.content.size(), etag, checksums, metadata, ..Head::default() };
        let put = calls::Put {
            key: key.to_owned(),
            head,
            content: upload.content.clone(),
            only_if: options.only_if,
            source: options.source,
        };
        let head = self.set(table, key, put).await?;
        upload.claimed();
        Ok(head)
    }

    /// Returns the upload's id.
    async fn begin(&self, table: &Table, key: &str, metadata: Metadata) -> Result<String> {
        let begin = calls::Begin { key: key.to_owned(), metadata: metadata.accept()? };
        Ok(self.tables.call(table, key, begin).await??)
    }

    /// Returns the part's etag.
    async fn put_part(
        &self,
        table: &Table,
        to: calls::UploadKey,
        part: u32,
        checksums: Expected,
        body: Body<'_>,
    ) -> Result<String> {
        if !(1..=PARTS).contains(&part) {
            return Err(Fault::InvalidPart.into());
        }
        let (upload, digests) = self.upload(table, &to.key, body, Digests::new(checksums), false).await?;
        let Content::Stored(files) = &upload.content else { unreachable!("parts are never inline") };
        let (key, etag) = (to.key.clone(), digests.finish()?.into_values().next().unwrap_or_default());
        let add =
            calls::AddPart { upload: to, part: calls::Part { part, etag: etag.clone() }, files: files[0] };
        self.tables.call(table, &key, add).await??;
        upload.claimed();
        Ok(etag)
    }

    async fn upload(
        &self,
        table: &Table,
        key: &str,
        mut body: Body<'_>,
        digests: Digests,
        may_inline: bool,
    ) -> Result<(Upload, Digests)> {
        check_key(key)?;
        let limit = body.length.unwrap_or(BODY_BYTES);
        if limit > BODY_BYTES {
            return Err(Fault::TooLarge.into());
        }
        let uploaded =
            self.tables.upload(Sink { table, key, limit, may_inline }, &mut body.stream, digests).await;
        uploaded.map_err(|error| match error {
            UploadError::TooLarge(_) => Fault::TooLarge.into(),
            error => error.into(),
        })
    }

    async fn delete(&self, table: &Table, keys: Vec<String>) -> Result<()> {
        if keys.len() > KEYS_AT_ONCE {
            return Err(Fault::InvalidLimit.into());
        }
        keys.iter().try_for_each(|key| check_key(key))?;
        Ok(self.tables.write(table, keys.into_iter().map(|key| (key, None)).collect()).await?)
    }

    async fn list(&self, table: &Table, options: ListOptions) -> Result<Listing> {
        let limit =
            options.limit.filter(|limit| *limit != u32::MAX).map_or(KEYS_AT_ONCE, |limit| limit as usize);
        if !(1..=KEYS_AT_ONCE).contains(&limit) {
            return Err(Fault::InvalidLimit.into());
        }
        let mut from: Bytes = BASE64.decode(&options.cursor).map_err(|_| Fault::InvalidRequest)?.into();
        if !options.start_after.is_empty() {
            from = table::after(&options.start_after).max(from);
        }
        // Every partition gets a copy of these, and searches each key for the delimiter. What is
        // longer than any key means the same when it is cut to just longer.
        let cut = |text: &str| text[..text.ceil_char_boundary(KEY_BYTES + 1)].to_owned();
        from.truncate(KEY_BYTES + 1);
        let query = Query {
            prefix: cut(&options.prefix),
            delimiter: cut(&options.delimiter),
            from,
            limit,
            close_at: None,
        };
        let page = self.tables.list(table, query).await?;
        let items = page
            .items
            .into_iter()
            .map(|item| Ok((item.name, item.head.map(|head| Head::decode(&head)).transpose()?)));
        Ok(Listing { items: items.collect::<Result<_>>()?, truncated: page.truncated })
    }
}

fn check_key(key: &str) -> std::result::Result<(), Fault> {
    if key.len() > KEY_BYTES { Err(Fault::InvalidName) } else { Ok(()) }
}
