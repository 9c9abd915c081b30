//! KV: a [table](crate::table) whose heads are the keys' metadata, read through a cache.

mod api;
mod binding;
mod bulk;
mod cache;
mod news;
mod rules;
mod service;

use std::{io, sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use bytes::Bytes;
use futures::{Stream, stream::BoxStream};
use leasehold_model::Shares;

pub(crate) use self::cache::ReadCache;
pub use self::{
    api::fuzz,
    news::{KvNews, KvWrites, Running},
    service::{KIND, is_kv_write},
};
use self::{
    bulk::BULK_BYTES,
    cache::Found,
    news::CacheKey,
    rules::{BulkGet, Put, VALUE_BYTES, check_key, metadata},
};
use crate::{
    table::{self, Entry, Item, Keep, Query, Sink, Table, Tables, Upload, UploadError},
    wire::{self, Error, Result},
};

#[derive(Clone)]
pub(crate) struct Kv {
    bulk_gets: Shares,
    tables: Tables,
    cache: Arc<ReadCache<CacheKey>>,
    pub writes: KvWrites,
}

impl Kv {
    /// Reads through the cache if `stale` allows any staleness at all.
    async fn get(&self, table: &Table, key: &str, stale: Option<Duration>) -> Result<Found> {
        check_key(key)?;
        let Some(stale) = stale else {
            return Ok(Found { entry: self.tables.get(table, key).await?.map(Arc::new), hit: false });
        };
        let load = || {
            let (tables, table, key) = (self.tables.clone(), *table, key.to_owned());
            async move { tables.get(&table, &key).await }
        };
        Ok(self.cache.get(self.writes.cache_key(table, key), stale, self.tables.now_ms(), load).await?)
    }

    fn value(&self, table: &Table, key: &str, entry: &Entry) -> BoxStream<'static, io::Result<Bytes>> {
        self.tables.download(table, key, &entry.content, 0..entry.content.size(), Keep::InCache)
    }

    /// Checks a write and puts its value in place.
    async fn prepare<E>(
        &self,
        table: &Table,
        put: Put<'_>,
        value: &mut (impl Stream<Item = std::result::Result<Bytes, E>> + Unpin),
    ) -> Result<(Entry, Upload)> {
        let latest_ms = self.tables.latest_ms().await?;
        let now_ms = self.tables.now_ms();
        let (head, expires_ms) = put.check(now_ms, latest_ms)?;
        let is_counted = put.expiration_ttl.is_some() && crate::countdowns::is_in_doubt(now_ms, latest_ms);
        let ttl_ms = expires_ms.filter(|_| is_counted).map(|expires_ms| expires_ms - latest_ms);
        let sink = Sink { table, key: put.key, limit: put.length.unwrap_or(VALUE_BYTES), may_inline: true };
        let (upload, ()) = self.tables.upload(sink, value, ()).await.map_err(|error| match error {
            UploadError::TooLarge(length) => rules::value_too_large(length),
            error => error.into(),
        })?;
        Ok((Entry { head, expires_ms, ttl_ms, content: upload.content.clone() }, upload))
    }

    async fn put<E>(
        &self,
        table: &Table,
        put: Put<'_>,
        value: &mut (impl Stream<Item = std::result::Result<Bytes, E>> + Unpin),
    ) -> Result<()> {
        let key = put.key.to_owned();
        let (entry, upload) = self.prepare(table, put, value).await?;
        self.write(table, vec![(key, Some(entry))]).await?;
        upload.claimed();
        Ok(())
    }

    async fn delete(&self, table: &Table, keys: Vec<String>) -> Result<()> {
        keys.iter().try_for_each(|key| check_key(key))?;
        self.write(table, keys.into_iter().map(|key| (key, None)).collect()).await
    }

    /// A read that follows through this node sees the change.
    async fn write(&self, table: &Table, changes: Vec<(String, Option<Entry>)>) -> Result<()> {
        let keys: Vec<_> = changes.iter().map(|(key, _)| news::digest(table.namespace, key)).collect();
        let written = self.tables.write(table, changes).await;
        self.writes.wrote(table, keys);
        Ok(written?)
    }

    /// A page of keys, and the cursor to the next if there is one.
    async fn list(
        &self,
        table: &Table,
        uri: &http::Uri,
        limit_name: &str,
    ) -> Result<(Vec<Item>, Option<String>)> {
        let limit = rules::list_limit(limit_name, wire::param(uri, limit_name).as_deref())?;
        let prefix = wire::param(uri, "prefix").unwrap_or_default().into_owned();
        rules::check_length(&prefix)?;
        let cursor = wire::param(uri, "cursor").unwrap_or_default();
        let from = BASE64.decode(&*cursor).map_err(|_| Error::bad("Invalid cursor."))?.into();
        let page = self.tables.list(table, Query { prefix, from, limit, ..Query::default() }).await?;
        let last = page.items.last().filter(|_| page.truncated);
        let cursor = last.map(|item| BASE64.encode(table::after(&item.name)));
        Ok((page.items, cursor))
    }
}
