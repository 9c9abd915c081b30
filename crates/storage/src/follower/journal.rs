//! A follower's streams on its disk. Each entry is synced before the next is written, so a loss of power can tear only
//! the last, for which nobody was answered. A file is removed only once a later one has every stream whole.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use leasehold_bucket::{Backoff, BucketUrl};
use leasehold_model::{Slot, flaw};

use super::{
    Follower,
    format::{Entry, Stream},
    streams::Unwritten,
};
use crate::{
    format::{Framed, frame},
    node::INLINE_BYTES,
};

/// A new file is started once this much has been added to the last.
const FILE_BYTES: u64 = 8 << 20;

/// A folder of numbered files. A change that has returned survives a loss of power.
#[async_trait::async_trait]
pub trait Disk: Send + Sync + 'static {
    async fn files(&self) -> io::Result<Vec<u64>>;
    /// Zeros may follow what was written.
    async fn read(&self, file: u64) -> io::Result<Bytes>;
    /// `at` is the end of the last write. At 0 it makes the file.
    async fn append(&self, file: u64, at: u64, bytes: Bytes) -> io::Result<()>;
    /// A file that is not there is no error.
    async fn remove(&self, file: u64) -> io::Result<()>;
}

#[derive(Clone, Copy)]
struct File {
    number: u64,
    length: u64,
    full_at: u64,
}

/// What an earlier process's files have of one stream.
pub struct Found {
    pub bucket: Option<BucketUrl>,
    pub stream: Stream,
    pub reach: Slot,
    is_damaged: bool,
}

impl Follower {
    pub(super) async fn on_disk<T, F: Future<Output = io::Result<T>>>(&self, work: impl Fn() -> F) -> T {
        let (mut backoff, mut has_told) = (Backoff::default(), false);
        loop {
            match work().await {
                Ok(done) => return done,
                Err(_) if std::mem::replace(&mut has_told, true) => {}
                Err(cause) => tracing::error!(%cause, "can't use a follower's journal; still trying"),
            }
            backoff.wait(&self.env).await;
        }
    }

    /// After a sync has failed nothing is known of its file, so a new one is written from memory.
    pub(super) async fn write_journal(&self) {
        let (mut present, mut failures) = (None::<File>, None::<Backoff>);
        loop {
            let is_full = present.is_none_or(|file| file.length >= file.full_at);
            let next = self.streams.lock().next_entry(is_full, failures.is_some());
            let Some(Unwritten { reach, parts, is_whole }) = next else {
                self.unwritten.notified().await;
                continue;
            };
            let new = || File { number: self.env.random(), length: 0, full_at: 0 };
            let file = present.filter(|_| !is_whole).unwrap_or_else(new);
            let written = match parts.is_empty() {
                true => Ok(None),
                false => self.append(file, reach, parts).await.map(Some),
            };
            let unneeded = match written {
                Ok(written) => {
                    self.synced.send_replace(reach);
                    failures = None;
                    std::mem::replace(&mut present, written).filter(|_| is_whole)
                }
                Err(cause) => {
                    if failures.is_none() {
                        tracing::error!(%cause, "can't write a follower's journal; still trying");
                    }
                    failures.get_or_insert_default().wait(&self.env).await;
                    is_whole.then_some(file)
                }
            };
            // One that stays only costs the next process a look at the bucket.
            if let Some(File { number, .. }) = unneeded {
                let disk = self.disk.clone();
                self.env.spawn(async move { drop(disk.remove(number).await) });
            }
        }
    }

    async fn append(&self, file: File, reach: Slot, parts: Vec<Stream>) -> io::Result<File> {
        let is_large = parts.iter().map(Stream::bytes).sum::<usize>() as u64 > INLINE_BYTES;
        let entry = Entry { file: file.number, reach, bucket: self.bucket.clone(), parts };
        let frame =
            if is_large { self.env.offload(move || entry.to_frame()).await } else { entry.to_frame() };
        let (length, began) = (file.length + frame.len() as u64, self.env.now());
        self.disk.append(file.number, file.length, frame).await?;
        metrics::histogram!("leasehold_follower_sync_seconds").record(self.env.now() - began);
        Ok(File {
            length,
            full_at: if file.length == 0 { length + FILE_BYTES } else { file.full_at },
            ..file
        })
    }

    /// A stream may be in two files, so all are read before any of it counts.
    pub(super) async fn read_left(&self, files: &[u64]) -> Vec<Found> {
        let mut found = BTreeMap::new();
        for file in files.iter().copied() {
            let read = || async { entries_of(file, &self.disk.read(file).await?) };
            let (entries, is_damaged) = self.on_disk(read).await;
            if is_damaged {
                tracing::error!(file = format!("{file:016x}"), "a follower's journal is damaged");
            }
            let reach = entries.last().map_or(Slot(0), |entry| entry.reach);
            for Entry { bucket, parts, .. } in entries {
                for part in parts {
                    let new = || Found { bucket: bucket.clone(), stream: part.clone(), reach, is_damaged };
                    let known = found.entry(part.number).or_insert_with(new);
                    (known.reach, known.is_damaged) =
                        (known.reach.max(reach), known.is_damaged || is_damaged);
                    known.stream.add(part);
                }
            }
        }
        let judge = |found: Found| match found.is_damaged && !flaw("damaged-journal-votes") {
            true => Found { reach: Slot(0), ..found },
            false => found,
        };
        found.into_values().map(judge).collect()
    }
}

/// A file's entries, and whether one is missing that is not its last.
pub fn entries_of(file: u64, bytes: &[u8]) -> io::Result<(Vec<Entry>, bool)> {
    let (mut entries, mut at, mut end, mut is_damaged) = (Vec::new(), 0, 0, false);
    while let Some(skipped) = bytes[at..].windows(3).position(|start| start == Entry::MAGIC) {
        at += skipped;
        let frame = frame::length(&bytes[at..]).ok().and_then(|length| bytes[at..].get(..length));
        match frame.map(|frame| (Entry::from_frame(frame), frame.len())) {
            Some((Ok(entry), length)) if entry.file == file => {
                is_damaged |= at != end;
                entries.push(entry);
                at += length;
                end = at;
            }
            Some((Err(frame::NEWER), _)) if at == 0 => return Err(io::Error::other(frame::NEWER)),
            _ => at += 1,
        }
    }
    Ok((entries, is_damaged))
}
