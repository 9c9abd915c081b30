//! Lets an operator put a KV namespace's or R2 bucket's keys back as a backup has them.
//!
//! A body is uploaded afresh, under a new name: the partition may already have begun to delete the
//! files that it had under its old one.

use std::fmt::Display;

use bytes::Bytes;
use futures::Stream;
use leasehold_model::{Kind, NamespaceId};

use crate::{
    Services,
    table::{self, Entry, Query, Refusal, Revert, Sink, Table, Write},
};

const PAGE_KEYS: usize = 1000;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RevertError(String);

fn failed(cause: impl Display) -> RevertError {
    RevertError(cause.to_string())
}

impl Services {
    fn table_of(&self, id: NamespaceId) -> Result<Table, RevertError> {
        let catalog = self.0.node.member.catalog();
        let namespace = catalog.namespace(id).filter(|it| matches!(it.detail.kind(), Kind::Kv | Kind::R2));
        let found = namespace.and_then(|it| Some(crate::table(catalog.tenant(it.tenant)?, it)));
        found.ok_or_else(|| failed("there is no such KV namespace or R2 bucket"))
    }

    /// Some of the keys that follow `after`, in order. None means that there are no more.
    pub async fn keys_after(&self, id: NamespaceId, after: Option<&str>) -> Result<Vec<String>, RevertError> {
        let query =
            Query { from: after.map(table::after).unwrap_or_default(), limit: PAGE_KEYS, ..Query::default() };
        let page = self.0.tables.list(&self.table_of(id)?, query).await.map_err(failed)?;
        Ok(page.items.into_iter().map(|item| item.name).collect())
    }

    /// Gives the ticket for a revert's writes, to all keys or to one. Those of earlier reverts are then refused.
    pub async fn begin_revert(&self, id: NamespaceId, only: Option<&str>) -> Result<u64, RevertError> {
        self.0.tables.begin_revert(&self.table_of(id)?, only).await.map_err(failed)
    }

    /// Sets a key, with the head that it was stored with. The body must have exactly `size` bytes.
    pub async fn put_back<E>(
        &self,
        id: NamespaceId,
        ticket: u64,
        key: String,
        (head, expires_ms, size): (Bytes, Option<u64>, u64),
        mut body: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<(), RevertError> {
        let table = self.table_of(id)?;
        let sink = Sink { table: &table, key: &key, limit: size, may_inline: true };
        let (upload, ()) = self.0.tables.upload(sink, &mut body, ()).await.map_err(failed)?;
        if upload.content.size() != size {
            return Err(failed("the body was cut short"));
        }
        let entry = Entry { head, expires_ms, content: upload.content.clone() };
        let change = vec![(key.clone(), Some(entry))];
        if table.kind == Kind::Kv {
            self.write_keys(&table, ticket, change).await?;
        } else {
            let closed_at = |reply: &Result<(), Refusal>| match reply {
                Err(Refusal::Closed { revision }) => Some(*revision),
                _ => None,
            };
            let call = Revert { ticket, write: Write(change) };
            let reply = self.0.tables.call_reopening(&table, &key, call, closed_at).await;
            reply.map_err(failed)?.map_err(failed)?;
        }
        upload.claimed();
        Ok(())
    }

    pub async fn remove_keys(
        &self,
        id: NamespaceId,
        ticket: u64,
        keys: Vec<String>,
    ) -> Result<(), RevertError> {
        self.write_keys(&self.table_of(id)?, ticket, keys.into_iter().map(|key| (key, None)).collect()).await
    }

    async fn write_keys(
        &self,
        table: &Table,
        ticket: u64,
        changes: Vec<(String, Option<Entry>)>,
    ) -> Result<(), RevertError> {
        let write = |changes| self.0.tables.revert(table, ticket, changes);
        match table.kind {
            Kind::Kv => {
                self.0.kv.write_by(table, changes, write).await.map_err(|error| failed(error.message))
            }
            _ => write(changes).await.map_err(failed),
        }
    }
}
