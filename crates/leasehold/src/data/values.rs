//! The keys and values in an export of a KV namespace or R2 bucket.
//!
//! `keys.jsonl` has a line for each key. Its value is the file `values/<SHA-256 of the key>`, since
//! a key may be anything.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, HashMap, HashSet},
    fs::{self, File},
    io::{self, BufWriter, Read, Write},
    path::Path,
    pin::pin,
};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_backup::Source;
use leasehold_model::{Digest, NamespaceId, ObjectId};
use leasehold_services::{Layout, StoredKey, StoredPartition};
use leasehold_storage::Fault;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sha2::{Digest as _, Sha256};

use super::Resolved;

pub const KEYS_FILE: &str = "keys.jsonl";
const PAGE_KEYS: u32 = 256;
const KEYS_AT_ONCE: usize = 4;

/// Calls `each` for the keys of a partition's database, a few at a time.
pub async fn for_each_key(
    partition: &Path,
    namespace: NamespaceId,
    each: impl AsyncFn(StoredKey) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let unreadable = |error| Fault::Damaged(format!("its keys: {error}").into());
    let (partition, mut after) = (StoredPartition::open(partition, namespace).map_err(unreadable)?, None);
    loop {
        let keys = partition.keys(after.as_deref(), PAGE_KEYS).map_err(unreadable)?;
        let Some(last) = keys.last() else { return Ok(()) };
        after = Some(last.key.clone());
        stream::iter(keys).map(|key| each(key)).buffer_unordered(KEYS_AT_ONCE).try_collect::<()>().await?;
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    pub key: String,
    pub file: String,
    pub expires_ms: Option<u64>,
    pub metadata: Option<Box<RawValue>>,
    /// Of its file. An import checks it if it is there.
    pub sha256: Option<Digest>,
}

pub fn sha256_of(file: &Path) -> io::Result<Digest> {
    let (mut file, mut hash, mut piece) = (File::open(file)?, Sha256::new(), [0; 16 << 10]);
    while let length @ 1.. = file.read(&mut piece)? {
        hash.update(&piece[..length]);
    }
    Ok(Digest(hash.finalize().into()))
}

pub struct Values<'a> {
    source: &'a Source,
    namespace: Resolved,
    folder: &'a Path,
    /// By partition.
    lines: RefCell<BTreeMap<ObjectId, Vec<Line>>>,
    /// Every file that was begun, with the stored body that it is a whole copy of, if any, and that one's hash.
    files: RefCell<HashMap<String, Option<(String, Digest)>>>,
    bytes: Cell<u64>,
}

fn unwritten(error: io::Error) -> Fault {
    Fault::Unavailable(format!("cannot write a value: {error}"))
}

impl<'a> Values<'a> {
    pub(super) fn new(source: &'a Source, namespace: Resolved, folder: &'a Path) -> Self {
        let (lines, files, bytes) = Default::default();
        Self { source, namespace, folder, lines, files, bytes }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.get()
    }

    /// Writes those of a partition's values that are sound. Repeated for a later state of it, it reads only the new bodies.
    pub async fn write(&self, id: ObjectId, partition: &Path) -> Result<(), Fault> {
        fs::create_dir_all(self.folder.join("values")).map_err(unwritten)?;
        let (lines, damaged) = (RefCell::new(Vec::new()), RefCell::new(BTreeMap::new()));
        let each = async |stored: StoredKey| {
            let file = format!("values/{}", Digest(Sha256::digest(&stored.key).into()));
            let (key, expires_ms, metadata) =
                (stored.key.clone(), stored.expires_ms, self.metadata(&stored.head));
            match self.write_value(&file, stored).await {
                Ok(sha256) => {
                    lines.borrow_mut().push(Line { key, file, expires_ms, metadata, sha256: Some(sha256) })
                }
                Err(fault) => drop(damaged.borrow_mut().insert(key, fault.damage()?)),
            }
            Ok(())
        };
        for_each_key(partition, self.namespace.id, each).await?;
        self.lines.borrow_mut().insert(id, lines.take());
        let damaged = damaged.take();
        let keys = Vec::from_iter(damaged.keys());
        damaged.values().next().map_or(Ok(()), |first| {
            Err(Fault::Damaged(format!("{first}; the keys {keys:?} are left out").into()))
        })
    }

    fn metadata(&self, head: &[u8]) -> Option<Box<RawValue>> {
        let Layout::Table { head_as_json, .. } = Layout::of(self.namespace.kind)? else { return None };
        head_as_json(head)
    }

    /// Gives the hash of what was read from the bucket.
    async fn write_value(&self, name: &str, stored: StoredKey) -> Result<Digest, Fault> {
        let body = stored.files.first().map(|file| file.key.clone());
        let earlier = self.files.borrow_mut().insert(name.to_owned(), None).flatten();
        let sha256 = match earlier {
            Some((earlier, sha256)) if body.as_ref() == Some(&earlier) => sha256,
            _ => {
                let mut file = File::create(self.folder.join(name)).map_err(unwritten)?;
                let (mut pieces, mut hash) = (pin!(self.source.value(stored)), Sha256::new());
                while let Some(piece) = pieces.try_next().await? {
                    file.write_all(&piece).map_err(unwritten)?;
                    hash.update(&piece);
                    self.bytes.update(|bytes| bytes + piece.len() as u64);
                }
                Digest(hash.finalize().into())
            }
        };
        self.files.borrow_mut().insert(name.to_owned(), body.map(|body| (body, sha256)));
        Ok(sha256)
    }

    /// Writes the list, and returns how many keys it has.
    pub fn finish(&self) -> anyhow::Result<usize> {
        let mut lines = Vec::from_iter(self.lines.take().into_values().flatten());
        lines.sort_by(|a, b| a.key.cmp(&b.key));
        let listed = HashSet::<&String>::from_iter(lines.iter().map(|line| &line.file));
        for unlisted in self.files.borrow().keys().filter(|file| !listed.contains(file)) {
            fs::remove_file(self.folder.join(unlisted))?;
        }
        let mut list = BufWriter::new(File::create(self.folder.join(KEYS_FILE))?);
        for line in &lines {
            writeln!(list, "{}", serde_json::to_string(line)?)?;
        }
        list.flush()?;
        Ok(lines.len())
    }
}
