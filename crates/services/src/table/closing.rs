//! Keeps a table empty from the check that it is until its deletion.
//!
//! A deletion commits only at the revision of its tenant at which it was drafted. It first closes
//! each partition for that revision, by the same call that finds the partition empty. A writer that
//! meets a closed partition commits an empty transaction at that revision. Only one of the two can
//! commit, so nobody waits for a deleter that may have died:
//!
//! ```text
//! deleter   closes at 7 ── paused or dead ·························· commit at 7 is stale
//! writer                    refused ── commits at 7 ── writes
//! ```

use std::time::Duration;

use leasehold_bucket::Backoff;
use leasehold_member::CommitError;
use leasehold_model::catalog::Transaction;
use leasehold_native::{Call, Cbor, Failure, Result, Turn};
use rusqlite::params;

use super::{Partition, Query, Refusal, Table, Tables};

/// The key of the row that holds the revision. It isn't UTF-8, so no read or list finds it.
const KEY: &[u8] = &[super::listing::PAST_TEXT];
/// How long a writer waits for a partition's owner to hear that a deletion is off.
const PATIENCE: Duration = Duration::from_secs(15);

impl Partition {
    pub(super) fn load_closed_at(turn: &Turn) -> Result<Option<u64>> {
        Ok(turn.value("SELECT head FROM entries WHERE key = ?", [KEY])?.map(|Cbor(revision)| revision))
    }

    pub(super) fn close(&mut self, turn: &Turn, revision: u64) -> Result<()> {
        if self.closed_at < Some(revision) {
            self.closed_at = Some(revision);
            turn.execute("REPLACE INTO entries (key, head) VALUES (?, ?)", params![KEY, Cbor(revision)])?;
        }
        Ok(())
    }

    /// Whether a key that is set now is safe from a deletion that found the table empty.
    pub fn check_open(&self, turn: &Turn) -> std::result::Result<(), Refusal> {
        let namespace = turn.catalog.namespace(turn.key.namespace).ok_or(Refusal::Deleted)?;
        match self.closed_at {
            Some(revision) if turn.catalog.revision(namespace.tenant) <= revision => {
                Err(Refusal::Closed { revision })
            }
            _ => Ok(()),
        }
    }
}

impl Tables {
    /// With `close_at`, an empty table stays so for as long as its tenant is at that revision.
    pub async fn is_empty(&self, table: &Table, close_at: Option<u64>) -> std::result::Result<bool, Failure> {
        Ok(self.list(table, Query { limit: 1, close_at, ..Query::default() }).await?.items.is_empty())
    }

    /// Makes a call that checks its partition is open, and calls off any deletion that has closed it.
    /// `closed_at` reads that refusal's revision from a reply.
    pub async fn call_reopening<C: Call<Object = Partition>>(
        &self,
        table: &Table,
        key: &str,
        call: C,
        closed_at: fn(&C::Reply) -> Option<u64>,
    ) -> std::result::Result<C::Reply, Failure> {
        let (env, member) = (&self.node.env, &self.node.member);
        let (mut backoff, mut deadline) = (Backoff::default(), None);
        loop {
            let reply = self.call(table, key, call.clone()).await?;
            let Some(closed_at) = closed_at(&reply) else { return Ok(reply) };
            if env.now() > *deadline.get_or_insert(env.now() + PATIENCE) {
                return Ok(reply);
            }
            // If the control bucket has gone back to a copy, the tenant has yet to reach that revision again.
            let revision = closed_at.min(member.catalog().revision(table.tenant));
            match member.commit(Transaction { tenant: table.tenant, revision, edits: Vec::new() }).await {
                Ok(_) if revision < closed_at => {}
                // After a conflict, the tenant has passed the revision all the same.
                Ok(_) | Err(CommitError::Conflict(_)) => backoff.wait(env).await,
                Err(_) => return Ok(reply),
            }
        }
    }
}
