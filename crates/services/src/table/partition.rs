//! One partition of a table: its rows, and their expiry.

use bytes::Bytes;
use leasehold_model::Kind;
use leasehold_native::{Cbor, Object, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{Content, Entry, Files, ledger};
use crate::{Layout, countdowns::Countdowns, r2};

/// How many rows one turn expires, so that a mass expiry doesn't hold up calls.
const EXPIRE_AT_ONCE: u32 = 1000;

/// Why a write changed nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the namespace is full")]
    Full,
    #[error("the upload stalled for too long and was discarded")]
    Lapsed,
    #[error("the bucket is being deleted; try again")]
    Closed { revision: u64 },
    #[error("The bound resource has been deleted.")]
    Deleted,
    #[error("another revert has begun since this one")]
    Overtaken,
    #[error("{}", leasehold_model::catalog::Tenant::OVER_QUOTA)]
    OverQuota,
}

pub(crate) enum Job {
    Sweep(ledger::Sweep),
    Notify(r2::Batch),
}

pub(crate) struct Partition {
    /// Nothing is due before this.
    wake_ms: Option<u64>,
    countdowns: Countdowns,
    pub(super) sweep: ledger::Sweeping,
    /// The latest revision of its tenant for which it was [closed](super::closing).
    pub(super) closed_at: Option<u64>,
    pub duties: r2::Duties,
}

impl Object for Partition {
    // Keys are blobs, so they sort by their UTF-8 bytes and may hold NUL. `value` comes last so
    // that a list never reads it.
    const SCHEMA: &'static [&'static str] = &["
        CREATE TABLE entries (key BLOB NOT NULL UNIQUE, expires_ms INTEGER, head BLOB NOT NULL,
                              files BLOB, value BLOB);
        CREATE INDEX expiring ON entries (expires_ms) WHERE expires_ms IS NOT NULL;
        CREATE TABLE loose (id BLOB NOT NULL UNIQUE, due_ms INTEGER NOT NULL, claimable INTEGER NOT NULL,
                            sweeps INTEGER NOT NULL, files BLOB NOT NULL);
        CREATE INDEX loose_due ON loose (due_ms);
        CREATE TABLE uploads (id TEXT PRIMARY KEY, key TEXT NOT NULL, expires_ms INTEGER NOT NULL,
                              head BLOB NOT NULL);
        CREATE INDEX uploads_expiring ON uploads (expires_ms);
        CREATE TABLE parts (upload TEXT, number INTEGER, etag TEXT NOT NULL, files BLOB NOT NULL,
                            PRIMARY KEY (upload, number)) WITHOUT ROWID;
    "];

    type Job = Job;

    fn kinds() -> Vec<Kind> {
        crate::kinds().filter(|kind| Layout::is_table(*kind)).collect()
    }

    fn open(turn: &Turn) -> Result<Self> {
        let (closed_at, countdowns) = (Self::load_closed_at(turn)?, Countdowns::load(turn)?);
        let (sweep, duties) = (ledger::Sweeping::default(), r2::Duties::load(turn)?);
        Ok(Self { wake_ms: Some(0), countdowns, sweep, closed_at, duties })
    }

    fn advance(&mut self, turn: &Turn, jobs: &mut Vec<Self::Job>) -> Result<Option<u64>> {
        for (key, saved_ms) in self.countdowns.take_ended::<Vec<u8>>(turn)? {
            if turn.value("SELECT expires_ms FROM entries WHERE key = ?", [&key])? == Some(saved_ms) {
                self.remove(turn, &key)?;
            }
        }
        let duties_ms = r2::Duties::advance(self, turn, jobs)?;
        if self.wake_ms.is_some_and(|wake_ms| wake_ms <= turn.now_ms) {
            self.expire(turn)?;
            jobs.extend(self.start_sweep(turn)?.map(Job::Sweep));
            let due = [
                turn.value("SELECT min(expires_ms) FROM entries WHERE expires_ms IS NOT NULL", [])?,
                turn.value("SELECT min(expires_ms) FROM uploads", [])?,
                self.next_sweep(turn)?,
            ];
            self.wake_ms = due.into_iter().flatten().map(|due_ms| turn.deletion_ms(due_ms)).min();
        }
        Ok(self.wake_ms.into_iter().chain(self.countdowns.wake_ms(turn)).chain(duties_ms).min())
    }
}

impl Partition {
    pub fn wake_at(&mut self, time_ms: u64) {
        self.wake_ms = Some(self.wake_ms.map_or(time_ms, |wake_ms| wake_ms.min(time_ms)));
    }

    /// The live entry of a key. Without `content` it has an empty one.
    pub fn get(&self, turn: &Turn, key: &str, content: bool) -> Result<Option<Entry>> {
        let sql = "SELECT head, expires_ms, iif(?3, files, NULL), iif(?3, value, NULL) FROM entries
                   WHERE key = ?1 AND (expires_ms IS NULL OR expires_ms > ?2)";
        turn.row(sql, params![key.as_bytes(), turn.now_ms, content], |row| {
            let content = match row.get(2)? {
                Some(Cbor(parts)) => Content::Stored(parts),
                None => Content::Inline(row.get::<_, Option<Vec<u8>>>(3)?.map_or(Bytes::new(), Bytes::from)),
            };
            Ok(Entry {
                head: row.get::<_, Vec<u8>>(0)?.into(),
                expires_ms: row.get(1)?,
                ttl_ms: None,
                content,
            })
        })
    }

    /// Sets a key to a new upload, taking over its files from the ledger.
    pub fn put(&mut self, turn: &Turn, key: &str, entry: &Entry) -> Result<std::result::Result<(), Refusal>> {
        if crate::capacity::is_over_quota(turn) {
            return Ok(Err(Refusal::OverQuota));
        }
        if crate::capacity::is_full(turn)? {
            return Ok(Err(Refusal::Full));
        }
        if let Content::Stored(parts) = &entry.content {
            for files in parts {
                if !self.claim(turn, files)? {
                    return Ok(Err(Refusal::Lapsed));
                }
            }
        }
        self.set(turn, key, entry).map(Ok)
    }

    /// Sets a key to an entry whose files this partition has already claimed.
    pub fn set(&mut self, turn: &Turn, key: &str, entry: &Entry) -> Result<()> {
        self.release_files_of(turn, key.as_bytes())?;
        self.duties.has_grown = true;
        let (files, value) = match &entry.content {
            Content::Inline(bytes) => (None, Some(&bytes[..])),
            Content::Stored(parts) => (Some(Cbor(parts)), None),
        };
        turn.execute(
            "INSERT INTO entries VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (key) DO UPDATE SET expires_ms = ?2, head = ?3, files = ?4, value = ?5",
            params![key.as_bytes(), entry.expires_ms, &entry.head[..], files, value],
        )?;
        if let Some(expires_ms) = entry.expires_ms {
            self.wake_at(expires_ms);
            self.countdowns.set(turn, key.as_bytes(), expires_ms, entry.ttl_ms)?;
        }
        Ok(())
    }

    /// Says whether the key was there.
    pub fn remove(&mut self, turn: &Turn, key: &[u8]) -> Result<bool> {
        self.release_files_of(turn, key)?;
        turn.execute("DELETE FROM entries WHERE key = ?", [key]).map(|rows| rows > 0)
    }

    /// Ends a multipart upload and lets go of the parts that it still has.
    pub fn drop_upload(&mut self, turn: &Turn, id: &str) -> Result<()> {
        turn.execute("DELETE FROM uploads WHERE id = ?", [id])?;
        let parts = turn.rows("DELETE FROM parts WHERE upload = ? RETURNING files", [id], |row| {
            row.get(0).map(|Cbor::<Files>(files)| files)
        })?;
        self.release(turn, &parts)
    }

    fn release_files_of(&mut self, turn: &Turn, key: &[u8]) -> Result<()> {
        let parts: Option<Cbor<Vec<Files>>> = turn.value("SELECT files FROM entries WHERE key = ?", [key])?;
        parts.map_or(Ok(()), |Cbor(parts)| self.release(turn, &parts))
    }

    fn expire(&mut self, turn: &Turn) -> Result<()> {
        let due = params![turn.earliest_ms(), EXPIRE_AT_ONCE];
        let keys = "SELECT key FROM entries WHERE expires_ms <= ? LIMIT ?";
        for key in turn.rows(keys, due, |row| row.get::<_, Vec<u8>>(0))? {
            self.remove(turn, &key)?;
        }
        let uploads = "SELECT id FROM uploads WHERE expires_ms <= ? LIMIT ?";
        for id in turn.rows(uploads, due, |row| row.get::<_, String>(0))? {
            self.drop_upload(turn, &id)?;
        }
        Ok(())
    }
}
