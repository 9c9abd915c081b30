//! Lists a table in the order of its keys' bytes, by merging its partitions.
//!
//! A page holds every key that was written before it was asked for and not removed since. Each
//! partition is first asked for a little more than its share, and again only if it runs short.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use leasehold_native::{Call, Failure, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{PARTITIONS, Partition, Table, Tables};

/// Sorts after every byte of UTF-8.
pub(super) const PAST_TEXT: u8 = 0xff;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Query {
    pub prefix: String,
    /// If not empty, keys that hold this after the prefix are rolled up into one item.
    pub delimiter: String,
    /// The least name to list.
    pub from: Bytes,
    pub limit: usize,
    /// [Closes](super::closing) each partition that has no item, for this revision of its tenant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub close_at: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Item {
    pub name: String,
    /// None for a rolled-up prefix.
    pub head: Option<Bytes>,
    pub expires_ms: Option<u64>,
}

/// The `from` that continues a list after `name`.
pub(crate) fn after(name: &str) -> Bytes {
    [name.as_bytes(), &[0]].concat().into()
}

/// Sorts after every name that starts with `prefix`, and before every later one.
pub(crate) fn past(prefix: &str) -> Vec<u8> {
    [prefix.as_bytes(), &[PAST_TEXT]].concat()
}

pub(crate) struct Page {
    pub items: Vec<Item>,
    pub truncated: bool,
}

impl Tables {
    pub async fn list(&self, table: &Table, query: Query) -> std::result::Result<Page, Failure> {
        merge(query, |index, query| self.partitions.call(table.partition(index), Scan(query))).await
    }
}

pub(super) async fn merge<E, F>(query: Query, scan: impl Fn(u8, Query) -> F) -> std::result::Result<Page, E>
where
    F: Future<Output = std::result::Result<Vec<Item>, E>>,
{
    let wanted = query.limit + 1;
    let mut found = BTreeMap::new();
    let mut unfinished: Vec<_> = (0..PARTITIONS).map(|index| (index, query.from.clone())).collect();
    let mut limit = wanted.min(wanted * 3 / 2 / usize::from(PARTITIONS) + 8);
    while !unfinished.is_empty() {
        let scans = unfinished
            .iter()
            .map(|(index, from)| scan(*index, Query { from: from.clone(), limit, ..query.clone() }));
        let answers = try_join_all(scans).await?;
        let mut next = Vec::new();
        for ((index, _), items) in unfinished.into_iter().zip(answers) {
            if let Some(last) = items.get(limit - 1) {
                next.push((index, after(&last.name)));
            }
            found.extend(items.into_iter().map(|item| (item.name.clone(), item)));
        }
        // A partition matters only while it could still have a name that belongs on the page.
        let end = found.keys().nth(wanted - 1);
        next.retain(|(_, from)| end.is_none_or(|end| **from < *end.as_bytes()));
        (unfinished, limit) = (next, wanted);
    }
    Ok(Page { truncated: found.len() > query.limit, items: found.into_values().take(query.limit).collect() })
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Scan(pub Query);

impl Call for Scan {
    type Object = Partition;
    type Reply = Vec<Item>;
    const NAME: &'static str = "table.scan";
    const REPEATABLE: bool = true;

    fn weight(&self) -> usize {
        self.0.limit * 512
    }

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Vec<Item>> {
        let Query { prefix, delimiter, from, limit, close_at } = self.0;
        let (mut start, end) = ((&from[..]).max(prefix.as_bytes()).to_vec(), past(&prefix));
        let mut statement = turn.db.prepare_cached(
            "SELECT CAST(key AS TEXT), head, expires_ms FROM entries
             WHERE key >= ? AND key < ? AND (expires_ms IS NULL OR expires_ms > ?) ORDER BY key",
        )?;
        let mut items = Vec::new();
        'seek: loop {
            let mut rows = statement.query(params![start, end, turn.now_ms])?;
            while items.len() < limit {
                let Some(row) = rows.next()? else { break };
                let mut name: String = row.get(0)?;
                let Some(at) = name[prefix.len()..].find(&delimiter).filter(|_| !delimiter.is_empty()) else {
                    let head = Some(row.get::<_, Vec<u8>>(1)?.into());
                    items.push(Item { name, head, expires_ms: row.get(2)? });
                    continue;
                };
                name.truncate(prefix.len() + at + delimiter.len());
                start = past(&name);
                if name.as_bytes() >= &from[..] {
                    items.push(Item { name, head: None, expires_ms: None });
                }
                continue 'seek;
            }
            drop(rows);
            if let Some(revision) = close_at.filter(|_| items.is_empty()) {
                partition.close(turn, revision)?;
            }
            return Ok(items);
        }
    }
}
