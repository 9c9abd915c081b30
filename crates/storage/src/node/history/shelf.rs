//! The files of history. Each node adds them to its own log bucket, and any of them may be rewritten at any time.
//!
//! | Key under `history/` | Has undos of |
//! | --- | --- |
//! | `recent/<incarnation>/<name>-<groups>` | One fold, for many groups. The last word is a Bloom filter of those |
//! | `<group>/<name>` | One group |
//!
//! A name is `<time>-<size>-<length of contents>-<random>`, and no undo in the file is later than its time.
//! Undos only travel from the first kind to the second, so a reader lists them in that order.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use leasehold_bucket::{
    Bucket, BucketError, BucketUrl, Listed, first_answer, identity::entry_key, persist_for,
};
use leasehold_model::{GroupId, Incarnation};
use xxhash_rust::xxh3::xxh3_64;

use super::History;
use crate::{
    Fault,
    format::{Contents, FileId, Framed, Place, Undo, UndoBlock, UndoSpan},
    node::StorageNode,
    times::READ_PATIENCE,
};

/// Merges stop at this many bytes before compression, since they are made in memory.
pub const FILE_BYTES: u64 = 16 << 20;
/// A group with this much in one fold is worth a put of its own, and is spared the sorting.
const OWN_FILE_BYTES: u64 = 256 << 10;
const BLOCK_BYTES: u64 = 64 << 10;
pub const REQUESTS_AT_ONCE: usize = 8;
pub const HISTORY_PREFIX: &str = "history/";
pub const RECENT: &str = "history/recent/";

#[derive(Clone)]
pub struct File {
    pub bucket: Bucket,
    pub key: String,
    pub last_ms: u64,
    /// Before compression.
    pub size: u64,
    contents_bytes: u64,
    random: u64,
    groups: u128,
}

impl File {
    fn named(bucket: &Bucket, key: &str) -> Option<Self> {
        let words = key.rsplit('/').next()?.split('-').map(|word| u128::from_str_radix(word, 16).ok());
        let [last_ms, size, contents_bytes, random, ref rest @ ..] = Option::<Vec<_>>::from_iter(words)?[..]
        else {
            return None;
        };
        let [last_ms, size, contents_bytes, random] =
            [last_ms, size, contents_bytes, random].map(|it| it as u64);
        let groups = rest.first().copied().unwrap_or(u128::MAX);
        Some(Self { bucket: bucket.clone(), key: key.into(), last_ms, size, contents_bytes, random, groups })
    }

    /// Of a recent file.
    pub fn writer(&self) -> Option<Incarnation> {
        self.key.strip_prefix(RECENT)?.split('/').next()?.parse().ok()
    }
}

fn bits_of(group: GroupId) -> u128 {
    let hash = xxh3_64(&group.0.to_le_bytes());
    1 << (hash & 127) | 1 << (hash >> 7 & 127)
}

#[derive(Default)]
pub struct Shelf {
    /// Newest first.
    pub files: Vec<File>,
    /// Readers' probes, each with its bucket.
    pub probes: Vec<(Bucket, String)>,
    /// The buckets that could not be listed.
    silent: Vec<BucketUrl>,
    stored_bytes: u64,
}

pub fn folder(group: GroupId) -> String {
    format!("{HISTORY_PREFIX}{}/", group.0)
}

pub fn by_group(undos: impl Iterator<Item = Undo>) -> BTreeMap<GroupId, Vec<Undo>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    undos.for_each(|undo| groups.entry(undo.place.0.group()).or_default().push(undo));
    groups
}

impl StorageNode {
    /// Writes new undos. A jurisdiction's share no file with others, since those may be read anywhere.
    pub(super) async fn shelve(&self, undos: Vec<Undo>) {
        let forgotten = self.compaction.forgotten.lock().clone();
        let mut groups = by_group(undos.into_iter().filter(|it| !forgotten.contains(&it.place.1.namespace)));
        let is_apart = |group: &GroupId, undos: &mut Vec<Undo>| {
            group.jurisdiction().is_some() || undos.iter().map(Undo::size).sum::<u64>() >= OWN_FILE_BYTES
        };
        let mut files =
            Vec::from_iter(groups.extract_if(.., is_apart).map(|(group, undos)| (Some(group), undos)));
        files.push((None, groups.into_values().flatten().collect()));
        let put = |(group, undos)| async move { drop(self.put_undos(&self.bucket, group, undos).await) };
        stream::iter(files).for_each_concurrent(REQUESTS_AT_ONCE, put).await;
    }

    /// Writes a group's file, or else a recent one, unless there are no undos. It waits out an outage.
    pub(super) async fn put_undos(
        &self,
        bucket: &Bucket,
        group: Option<GroupId>,
        undos: Vec<Undo>,
    ) -> Option<File> {
        let last_ms = undos.iter().map(|undo| undo.after.0.ms()).max()?;
        let groups = undos.iter().fold(0, |bits, undo| bits | bits_of(undo.place.0.group()));
        let (size, contents_bytes, content) = self.env.offload(move || lay_out(undos)).await;
        let name = format!("{last_ms:012x}-{size:x}-{contents_bytes:x}-{:016x}", self.env.random());
        let key = match group {
            Some(group) => folder(group) + &name,
            None => format!("{RECENT}{}/{name}-{groups:x}", self.incarnation),
        };
        metrics::counter!("leasehold_history_written_bytes_total").increment(content.len() as u64);
        self.files.write(bucket, key.clone(), content).await;
        self.debts.written.lock().insert(group);
        File::named(bucket, &key)
    }

    /// Gives up on an outage. An answer that the file is absent or taken is an inner error.
    pub(super) async fn ask<T, F>(&self, request: impl Fn() -> F) -> Result<Result<T, BucketError>, Fault>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        match persist_for(&self.env, READ_PATIENCE, || first_answer(&self.env, 0, &request)).await {
            Err(BucketError::Unavailable(cause)) => Err(Fault::Unavailable(cause)),
            answer => Ok(answer),
        }
    }
}

fn lay_out(mut undos: Vec<Undo>) -> (u64, u64, Bytes) {
    undos.sort_by_key(Undo::position);
    undos.dedup_by_key(|undo| undo.position());
    let namespaces = BTreeSet::from_iter(undos.iter().map(Undo::namespace));
    let mut contents = Contents { namespaces: namespaces.into_iter().collect(), blocks: Vec::new() };
    let (size, mut undos, mut frames) = (undos.iter().map(Undo::size).sum(), undos.into_iter(), Vec::new());
    while undos.len() > 0 {
        let (mut block, mut bytes) = (Vec::new(), 0);
        while bytes < BLOCK_BYTES
            && let Some(undo) = undos.next()
        {
            bytes += undo.size();
            block.push(undo);
        }
        let (first, last, start) = (block[0].place, block[block.len() - 1].place, frames.len() as u64);
        frames.extend_from_slice(&UndoBlock(block).to_frame());
        contents.blocks.push(UndoSpan { first, last, bytes: start..frames.len() as u64 });
    }
    let contents = contents.to_frame();
    (size, contents.len() as u64, [&contents[..], &frames].concat().into())
}

impl History {
    /// One folder of every bucket. It may leave out files, as when they are rewritten meanwhile.
    pub(super) async fn glance(&self, folder: &str) -> Result<Shelf, Fault> {
        let StorageNode { env, bucket: own, files, .. } = &*self.node;
        let others = self.other_buckets.iter().map(|url| async move {
            let bucket = files.buckets.open(url).ok()?;
            // One that has been retired may never answer.
            let listing = env.timeout(READ_PATIENCE / 2, bucket.list(folder)).await.ok()?.ok()?;
            Some((bucket, listing))
        });
        let listing = persist_for(env, READ_PATIENCE, || own.list(folder));
        let (listing, others) = futures::join!(listing, join_all(others));
        let own = (own.clone(), listing.map_err(|cause| Fault::Unavailable(cause.to_string()))?);
        let silent = self.other_buckets.iter().zip(&others).filter(|(_, listing)| listing.is_none());
        let mut shelf = Shelf { silent: silent.map(|(url, _)| url.clone()).collect(), ..Shelf::default() };
        for (bucket, listing) in others.into_iter().flatten().chain([own]) {
            for Listed { key, size, .. } in listing {
                shelf.stored_bytes += size;
                shelf.files.extend(File::named(&bucket, &key));
                shelf.probes.extend(key.ends_with("-probe").then(|| (bucket.clone(), key)));
            }
        }
        shelf.files.sort_by(|a, b| (b.last_ms, &b.key).cmp(&(a.last_ms, &a.key)));
        Ok(shelf)
    }

    /// What a group's sorted files take, in the buckets that answer.
    pub async fn stored_bytes(&self, group: GroupId) -> Result<u64, Fault> {
        Ok(self.glance(&folder(group)).await?.stored_bytes)
    }

    /// The files that may have a group's undos. With `is_tested`, a listing that is blank or late is an error, so that
    /// it isn't taken for a gap.
    pub(super) async fn list(&self, group: GroupId, is_tested: bool) -> Result<Shelf, Fault> {
        let (node, bits) = (&self.node, bits_of(group));
        let probe = is_tested.then(|| format!("{}{:016x}-probe", folder(group), node.env.random()));
        if let Some(probe) = &probe {
            _ = node.ask(|| node.bucket.put(probe, Bytes::new())).await?;
        }
        let recent =
            if group.jurisdiction().is_some() { Shelf::default() } else { self.glance(RECENT).await? };
        let mut shelf = self.glance(&folder(group)).await?;
        shelf.silent.extend(recent.silent);
        shelf.files.extend(recent.files.into_iter().filter(|file| file.groups & bits == bits));
        shelf.files.sort_by_key(|file| std::cmp::Reverse(file.last_ms));
        if probe.is_some_and(|probe| shelf.probes.iter().all(|(_, key)| *key != probe)) {
            return Err(Fault::Unavailable("the store's listings are out of date".into()));
        }
        Ok(shelf)
    }

    /// A bucket that doesn't answer may have undos, unless the operator has given it up.
    pub(super) async fn require_whole(&self, shelf: &Shelf) -> Result<(), Fault> {
        let control = self.node.files.buckets.control();
        for url in &shelf.silent {
            let claim = entry_key(url);
            if url == control.url() || self.node.ask(|| control.get(&claim)).await?.is_ok() {
                return Err(Fault::Unavailable(format!(
                    "a log bucket does not answer. If it is gone for good, the operator must delete `{claim}`"
                )));
            }
        }
        Ok(())
    }

    async fn get(&self, file: &File, range: Range<u64>) -> Result<Bytes, Fault> {
        let bytes = self.node.ask(|| file.bucket.get_range(&file.key, range.clone())).await?;
        bytes.map_err(|_| Fault::Unavailable(format!("{} was rewritten as it was read", file.key)))
    }

    /// Neighbouring shards share blocks, and a revert reads each of them.
    async fn frame<T: Framed + Send + 'static>(&self, file: &File, range: Range<u64>) -> Result<T, Fault> {
        if range.end - range.start > 4 * FILE_BYTES {
            return Err(Fault::damaged(&file.key, "a range is impossible"));
        }
        let name = FileId {
            incarnation: Incarnation(file.random.to_le_bytes()),
            number: file.last_ms,
            bucket: None,
        };
        let cell = self.node.files.cached(&name, (range.start, range.end));
        let frame = cell.get_or_try_init(|| self.get(file, range)).await?.clone();
        self.node.env.offload(move || T::from_frame(&frame)).await.map_err(|cause| {
            self.node.files.forget(&name);
            Fault::undecodable(&file.key, cause)
        })
    }

    pub(super) async fn contents(&self, file: &File) -> Result<Contents, Fault> {
        self.frame(file, 0..file.contents_bytes).await
    }

    /// A file's undos for the objects from `first` to `last`.
    pub(super) async fn undos(&self, file: &File, first: Place, last: Place) -> Result<Vec<Undo>, Fault> {
        let spans =
            self.contents(file).await?.blocks.into_iter().filter(|it| it.first <= last && first <= it.last);
        let blocks = spans.map(|UndoSpan { bytes, .. }| {
            self.frame::<UndoBlock>(file, file.contents_bytes + bytes.start..file.contents_bytes + bytes.end)
        });
        let undos = try_join_all(blocks).await?.into_iter().flat_map(|UndoBlock(undos)| undos);
        Ok(undos.filter(|undo| (first..=last).contains(&undo.place)).collect())
    }

    async fn read_whole(&self, file: &File) -> Result<Vec<Undo>, Fault> {
        let bytes = self.node.ask(|| file.bucket.get_named(&file.key)).await?;
        let bytes = bytes.map_err(|cause| Fault::Unavailable(format!("{}: {cause}", file.key)))?;
        let contents_bytes = file.contents_bytes as usize;
        let decode = move || {
            let (contents, frames) = bytes.split_at(contents_bytes.min(bytes.len()));
            let mut undos = Vec::new();
            for UndoSpan { bytes, .. } in Contents::from_frame(contents)?.blocks {
                let frame = frames.get(bytes.start as usize..bytes.end as usize).unwrap_or_default();
                undos.extend(UndoBlock::from_frame(frame)?.0);
            }
            Ok(undos)
        };
        self.node.env.offload(decode).await.map_err(|cause| Fault::undecodable(&file.key, cause))
    }

    /// All the undos of some files, with a request for each. It takes those that are damaged out of `files`, and gives their keys.
    pub(super) async fn read_all(&self, files: &mut Vec<File>) -> Result<(Vec<Undo>, Vec<String>), Fault> {
        let read = |file| async move { (self.read_whole(&file).await, file) };
        let reads = stream::iter(std::mem::take(files)).map(read).buffered(REQUESTS_AT_ONCE);
        let (mut undos, mut damaged) = (Vec::new(), Vec::new());
        for (outcome, file) in reads.collect::<Vec<_>>().await {
            match unless_damaged(outcome)? {
                Some(more) => {
                    undos.extend(more);
                    files.push(file);
                }
                None => damaged.push(file.key),
            }
        }
        Ok((undos, damaged))
    }

    pub(super) async fn delete(&self, files: Vec<File>) -> Result<(), Fault> {
        self.delete_keys(files.into_iter().map(|file| (file.bucket, file.key)).collect()).await
    }

    pub(super) async fn delete_keys(&self, files: Vec<(Bucket, String)>) -> Result<(), Fault> {
        let mut by_bucket = BTreeMap::new();
        for (bucket, key) in files {
            by_bucket.entry(bucket.url().clone()).or_insert((bucket, Vec::new())).1.push(key);
        }
        for (bucket, keys) in by_bucket.into_values() {
            _ = self.node.ask(|| bucket.delete(keys.clone())).await?;
        }
        Ok(())
    }
}

/// An outage stays an error.
pub fn unless_damaged<T>(read: Result<T, Fault>) -> Result<Option<T>, Fault> {
    let report = |cause| tracing::error!(%cause, "a file of history is damaged");
    read.map(Some).or_else(|fault| fault.damage().map(report).map(|()| None))
}
