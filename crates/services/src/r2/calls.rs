//! R2's writes, as the key's partition runs them. A multipart upload lives in that same
//! partition, so any node can continue it and completing it is one transaction that moves no data.

use leasehold_native::{Call, Cbor, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{
    Fault,
    digest::multipart_etag,
    head::{Condition, Head, Metadata},
    notifications::Action,
    outbox::{CopySource, Event},
    times::UPLOAD_LIFE_MS,
};
use crate::table::{Content, Entry, Files, Partition, Refusal};

const LEAST_PART_BYTES: u64 = 5 << 20;

pub(super) type Reply<T> = std::result::Result<T, Fault>;

fn new_id(turn: &Turn) -> String {
    hex::encode(turn.env.random_bytes::<16>())
}

fn check(condition: Option<&Condition>, partition: &Partition, turn: &Turn, key: &str) -> Result<Reply<()>> {
    let Some(condition) = condition else { return Ok(Ok(())) };
    let current = partition.get(turn, key, false)?.map(|entry| Head::decode(&entry.head)).transpose();
    Ok(current
        .and_then(|current| condition.holds(current.as_ref()).then_some(()).ok_or(Fault::PreconditionFailed)))
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Put {
    pub key: String,
    pub head: Head,
    pub content: Content,
    pub only_if: Option<Condition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<CopySource>,
}

impl Call for Put {
    type Object = Partition;
    type Reply = Reply<Head>;
    const NAME: &'static str = "r2.put";

    fn weight(&self) -> usize {
        self.content.weight()
    }

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        if let Err(refusal) = partition.check_open(turn) {
            return Ok(Err(refusal.into()));
        }
        if let Err(fault) = check(self.only_if.as_ref(), partition, turn, &self.key)? {
            return Ok(Err(fault));
        }
        let head = partition.duties.dated(turn, Head { version: new_id(turn), ..self.head });
        let entry = Entry { head: head.encode(), expires_ms: None, ttl_ms: None, content: self.content };
        if let Err(refusal) = partition.put(turn, &self.key, &entry)? {
            return Ok(Err(refusal.into()));
        }
        let action = if self.source.is_some() { Action::CopyObject } else { Action::PutObject };
        let mut event = Event::new(action, &self.key, Some(&head));
        event.source = self.source;
        partition.duties.announce(turn, event)?;
        Ok(Ok(head))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Begin {
    pub key: String,
    pub metadata: Metadata,
}

impl Call for Begin {
    type Object = Partition;
    type Reply = Reply<String>;
    const NAME: &'static str = "r2.begin";

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        if crate::capacity::is_over_quota(turn) {
            return Ok(Err(Refusal::OverQuota.into()));
        }
        if crate::capacity::is_full(turn)? {
            return Ok(Err(Refusal::Full.into()));
        }
        let (id, expires_ms) = (new_id(turn), turn.latest_ms() + UPLOAD_LIFE_MS);
        partition.wake_at(expires_ms);
        partition.duties.has_grown = true;
        let row = params![id, self.key, expires_ms, Cbor(self.metadata)];
        turn.execute("INSERT INTO uploads VALUES (?, ?, ?, ?)", row)?;
        Ok(Ok(id))
    }
}

/// Names a multipart upload.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct UploadKey {
    pub key: String,
    pub id: String,
}

impl UploadKey {
    pub fn find(&self, turn: &Turn) -> Result<Option<Metadata>> {
        let sql = "SELECT head FROM uploads WHERE id = ? AND key = ? AND expires_ms > ?";
        Ok(turn.value(sql, params![self.id, self.key, turn.now_ms])?.map(|Cbor(metadata)| metadata))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AddPart {
    pub upload: UploadKey,
    pub part: Part,
    pub files: Files,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    #[serde(default)]
    pub part: u32,
    #[serde(default)]
    pub etag: String,
}

impl Call for AddPart {
    type Object = Partition;
    type Reply = Reply<()>;
    const NAME: &'static str = "r2.add-part";

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        let Self { upload, part: Part { part, etag }, files } = self;
        if upload.find(turn)?.is_none() {
            return Ok(Err(Fault::NoSuchUpload));
        }
        if !partition.claim(turn, &files)? {
            return Ok(Err(Refusal::Lapsed.into()));
        }
        let remove = "DELETE FROM parts WHERE upload = ? AND number = ? RETURNING files";
        if let Some(Cbor(replaced)) = turn.value(remove, params![upload.id, part])? {
            partition.release(turn, &[replaced])?;
        }
        turn.execute("INSERT INTO parts VALUES (?, ?, ?, ?)", params![upload.id, part, etag, Cbor(files)])?;
        Ok(Ok(()))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Complete {
    pub upload: UploadKey,
    pub parts: Vec<Part>,
}

impl Call for Complete {
    type Object = Partition;
    type Reply = Reply<Head>;
    const NAME: &'static str = "r2.complete";

    fn weight(&self) -> usize {
        self.parts.len() * 64
    }

    fn run(mut self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        if let Err(refusal) = partition.check_open(turn) {
            return Ok(Err(refusal.into()));
        }
        let id = &self.upload.id;
        self.parts.sort_by_key(|part| part.part);
        if self.parts.windows(2).any(|pair| pair[0].part == pair[1].part) {
            return Ok(Err(Fault::Internal));
        }
        let Some(metadata) = self.upload.find(turn)? else { return Ok(Err(Fault::NoSuchUpload)) };
        let mut chosen: Vec<Files> = Vec::new();
        for Part { part, etag } in &self.parts {
            let sql = "SELECT files FROM parts WHERE upload = ? AND number = ? AND etag = ?";
            let Some(Cbor(files)) = turn.value(sql, params![id, part, etag])? else {
                return Ok(Err(Fault::InvalidPart));
            };
            chosen.push(files);
        }
        if let [before @ .., last] = chosen.as_slice() {
            if before.iter().any(|files| files.size < LEAST_PART_BYTES) {
                return Ok(Err(Fault::TooSmall));
            }
            if before.iter().any(|files| files.size != chosen[0].size || files.size < last.size) {
                return Ok(Err(Fault::UnevenParts));
            }
        }

        for Part { part, .. } in &self.parts {
            turn.execute("DELETE FROM parts WHERE upload = ? AND number = ?", params![id, part])?;
        }
        partition.drop_upload(turn, id)?;
        let content = Content::Stored(chosen);
        let head = Head {
            version: id.clone(),
            size: content.size(),
            etag: multipart_etag(self.parts.iter().map(|part| part.etag.as_str())),
            metadata,
            ..Head::default()
        };
        let head = partition.duties.dated(turn, head);
        partition.set(
            turn,
            &self.upload.key,
            &Entry { head: head.encode(), expires_ms: None, ttl_ms: None, content },
        )?;
        partition
            .duties
            .announce(turn, Event::new(Action::CompleteMultipartUpload, &self.upload.key, Some(&head)))?;
        Ok(Ok(head))
    }
}

/// A call of its own, since release 0.5.0 would ignore a field.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CompleteIf {
    pub complete: Complete,
    pub only_if: Option<Condition>,
}

impl Call for CompleteIf {
    type Object = Partition;
    type Reply = Reply<Head>;
    const NAME: &'static str = "r2.complete-if";

    fn weight(&self) -> usize {
        self.complete.weight()
    }

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        match check(self.only_if.as_ref(), partition, turn, &self.complete.upload.key)? {
            Ok(()) => self.complete.run(partition, turn),
            Err(fault) => Ok(Err(fault)),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Abort(pub UploadKey);

impl Call for Abort {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "r2.abort";
    const REPEATABLE: bool = true;

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<()> {
        self.0.find(turn)?.map_or(Ok(()), |_| partition.drop_upload(turn, &self.0.id))
    }
}
