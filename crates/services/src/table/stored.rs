//! Reads a partition's database where no node runs it, for checks, exports and backups.

use std::path::Path;

use bytes::Bytes;
use leasehold_bucket::BucketTag;
use leasehold_model::NamespaceId;
use leasehold_native::Cbor;
use rusqlite::{Connection, OpenFlags, Result};

use super::{
    Files,
    chunk::{CHUNK_BYTES, Read},
};

/// One file of a large KV value or R2 body.
pub struct BodyFile {
    pub key: String,
    read: Read,
}

impl BodyFile {
    fn all(namespace: NamespaceId, parts: Vec<Files>) -> Vec<Self> {
        let reads = parts.into_iter().flat_map(|files| files.reads(0..files.size, CHUNK_BYTES));
        reads.map(|read| Self { key: read.files.name(namespace, read.wanted.start), read }).collect()
    }

    pub fn bucket(&self) -> Option<BucketTag> {
        self.read.files.bucket
    }

    /// The data in the file, unless it is damaged.
    pub fn decode(&self, file: Bytes) -> Option<Vec<Bytes>> {
        self.read.decode(file).ok()
    }
}

/// A KV key or an R2 object. Its value is `inline` and then the `files`.
pub struct StoredKey {
    pub key: String,
    /// For KV the key's metadata, as JSON or empty. For R2 the object's description, as CBOR.
    pub head: Vec<u8>,
    pub expires_ms: Option<u64>,
    pub inline: Bytes,
    pub files: Vec<BodyFile>,
}

impl StoredKey {
    pub fn size(&self) -> u64 {
        let stored = self.files.iter().map(|file| file.read.wanted.end - file.read.wanted.start);
        self.inline.len() as u64 + stored.sum::<u64>()
    }
}

pub struct StoredPartition {
    database: Connection,
    namespace: NamespaceId,
}

impl StoredPartition {
    pub fn open(path: &Path, namespace: NamespaceId) -> Result<Self> {
        let database = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        database.execute_batch("PRAGMA query_only = ON")?;
        Ok(Self { database, namespace })
    }

    /// Every file that a key or an unfinished multipart upload needs.
    pub fn body_files(&self) -> Result<Vec<BodyFile>> {
        let mut entries = self.database.prepare("SELECT files FROM entries WHERE files IS NOT NULL")?;
        let mut parts = self.database.prepare("SELECT files FROM parts")?;
        let entries = entries.query_map([], |row| row.get(0).map(|Cbor(parts)| parts))?;
        let parts = parts.query_map([], |row| row.get(0).map(|Cbor(files)| vec![files]))?;
        let all: Vec<Vec<Files>> = entries.chain(parts).collect::<Result<_>>()?;
        Ok(BodyFile::all(self.namespace, all.concat()))
    }

    /// At most `limit` of the keys that follow `after`, in order.
    pub fn keys(&self, after: Option<&str>, limit: u32) -> Result<Vec<StoredKey>> {
        let mut select = self.database.prepare_cached(
            "SELECT CAST(key AS TEXT), head, expires_ms, value, files FROM entries
             WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
        )?;
        let from = after.map(super::after).unwrap_or_default();
        let rows = select.query_map((&from[..], [super::listing::PAST_TEXT], limit), |row| {
            let parts = row.get::<_, Option<_>>(4)?.map_or(Vec::new(), |Cbor(parts)| parts);
            Ok(StoredKey {
                key: row.get(0)?,
                head: row.get(1)?,
                expires_ms: row.get(2)?,
                inline: row.get::<_, Option<Vec<u8>>>(3)?.unwrap_or_default().into(),
                files: BodyFile::all(self.namespace, parts),
            })
        })?;
        rows.collect()
    }
}
