//! Lists a bucket's unfinished multipart uploads, and the parts of one.

use futures::future::try_join_all;
use leasehold_native::{Call, Cbor, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{
    Fault, R2,
    calls::{Part, Reply, UploadKey},
    times::UPLOAD_LIFE_MS,
};
use crate::{
    table::{Files, Partition, Table, past},
    wire,
};

/// They sort as they are listed.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Unfinished {
    pub key: String,
    pub id: String,
    pub begun_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ListUploads {
    pub prefix: String,
    /// A key and an id.
    pub after: (String, String),
    pub limit: usize,
}

impl Call for ListUploads {
    type Object = Partition;
    type Reply = Vec<Unfinished>;
    const NAME: &'static str = "r2.list-uploads";
    const REPEATABLE: bool = true;

    fn weight(&self) -> usize {
        self.limit * 512
    }

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        let Self { prefix, after: (key, id), limit } = self;
        turn.rows(
            "SELECT key, id, expires_ms FROM uploads
             WHERE key >= ? AND CAST(key AS BLOB) < ? AND (key, id) > (?, ?) AND expires_ms > ?
             ORDER BY key, id LIMIT ?",
            params![prefix, past(&prefix), key, id, turn.now_ms, limit],
            |row| {
                let begun_ms = row.get::<_, u64>(2)?.saturating_sub(UPLOAD_LIFE_MS);
                Ok(Unfinished { key: row.get(0)?, id: row.get(1)?, begun_ms })
            },
        )
    }
}

impl R2 {
    pub(super) async fn list_uploads(
        &self,
        table: &Table,
        call: ListUploads,
    ) -> wire::Result<Vec<Unfinished>> {
        let lists =
            try_join_all(table.places().map(|place| self.tables.partitions.call(place, call.clone())));
        let mut all: Vec<_> = lists.await?.into_iter().flatten().collect();
        all.sort();
        all.truncate(call.limit);
        Ok(all)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ListParts {
    pub upload: UploadKey,
    pub after: i32,
    pub limit: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Uploaded {
    pub begun_ms: u64,
    pub storage_class: String,
    /// Each with its size.
    pub parts: Vec<(Part, u64)>,
}

impl Call for ListParts {
    type Object = Partition;
    type Reply = Reply<Uploaded>;
    const NAME: &'static str = "r2.list-parts";
    const REPEATABLE: bool = true;

    fn weight(&self) -> usize {
        self.limit * 64
    }

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        let Self { upload, after, limit } = self;
        let Some(metadata) = upload.find(turn)? else { return Ok(Err(Fault::NoSuchUpload)) };
        let expires_ms: Option<u64> =
            turn.value("SELECT expires_ms FROM uploads WHERE id = ?", [&upload.id])?;
        let parts = turn.rows(
            "SELECT number, etag, files FROM parts WHERE upload = ? AND number > ? ORDER BY number LIMIT ?",
            params![upload.id, after, limit],
            |row| {
                let Cbor::<Files>(files) = row.get(2)?;
                Ok((Part { part: row.get(0)?, etag: row.get(1)? }, files.size))
            },
        )?;
        let begun_ms = expires_ms.unwrap_or_default().saturating_sub(UPLOAD_LIFE_MS);
        Ok(Ok(Uploaded { begun_ms, storage_class: metadata.storage_class, parts }))
    }
}
