//! Keeps a write of a `revert` that was given up from landing after its repeat.
//!
//! A revert first leaves a ticket with the partitions, for all keys or for one. A key takes only the
//! writes that carry its newest ticket:
//!
//! ```text
//! first    ticket 1 ── put ·············· lost in a cut ·············· arrives, and is refused
//! repeat                     ticket 2 ── put ── clients write
//! ```
//!
//! Tickets are saved, so a long revert outlasts a move. Their rows' keys aren't UTF-8, so no read or list finds them.

use futures::future::try_join_all;
use leasehold_native::{Call, Cbor, Failure, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{
    Entry, PARTITIONS, Partition, Refusal, Table, Tables, Write, WriteError, listing::PAST_TEXT, writing,
};

/// The row of the ticket for all keys. Those for one key sort after it, and are newer.
const ALL_KEYS: &[u8] = &[PAST_TEXT, 0];

fn row_of(key: &str) -> Vec<u8> {
    [&[PAST_TEXT, 1], key.as_bytes()].concat()
}

/// Not repeatable: a second copy could bring back a ticket whose writes are under way.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Begin {
    pub ticket: u64,
    pub only: Option<String>,
}

impl Call for Begin {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "table.begin-revert";

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<()> {
        if self.only.is_none() {
            turn.execute("DELETE FROM entries WHERE key > ?", [ALL_KEYS])?;
        }
        let row = self.only.as_deref().map_or(ALL_KEYS.to_vec(), row_of);
        turn.execute("REPLACE INTO entries (key, head) VALUES (?, ?)", params![row, Cbor(self.ticket)])
            .map(drop)
    }
}

/// Changes nothing unless the ticket is the newest for each of its keys.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Revert {
    pub ticket: u64,
    pub write: Write,
}

impl Call for Revert {
    type Object = Partition;
    type Reply = std::result::Result<(), Refusal>;
    const NAME: &'static str = "table.revert";

    fn weight(&self) -> usize {
        self.write.weight()
    }

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        for (key, _) in &self.write.0 {
            let sql = "SELECT head FROM entries WHERE key IN (?, ?) ORDER BY key DESC";
            let newest = turn.value(sql, params![ALL_KEYS, row_of(key)])?.map(|Cbor(ticket)| ticket);
            if newest != Some(self.ticket) {
                return Ok(Err(Refusal::Overtaken));
            }
        }
        self.write.apply(partition, turn, |_, _| Ok(()))
    }
}

impl Tables {
    /// Ends every earlier revert of the table, or of one key, and gives this one's ticket.
    pub async fn begin_revert(&self, table: &Table, only: Option<&str>) -> std::result::Result<u64, Failure> {
        let begin = Begin { ticket: self.node.env.random(), only: only.map(str::to_owned) };
        let places = match only {
            Some(key) => vec![table.place_of(key)],
            None => (0..PARTITIONS).map(|index| table.partition(index)).collect(),
        };
        try_join_all(places.into_iter().map(|place| self.partitions.call(place, begin.clone()))).await?;
        Ok(begin.ticket)
    }

    /// As [`Self::write`], for the revert that has this ticket.
    pub async fn revert(
        &self,
        table: &Table,
        ticket: u64,
        changes: Vec<(String, Option<Entry>)>,
    ) -> std::result::Result<(), WriteError> {
        let send = |index, write| self.partitions.call(table.partition(index), Revert { ticket, write });
        writing::spread(changes, send).await
    }
}
