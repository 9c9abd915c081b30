//! Writes a pack from chains that come in order, with only a few parts in memory.

mod index;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, poll_fn},
};
use leasehold_bucket::Bucket;
use leasehold_model::{Format, Task};

use self::index::GrowingIndex;
use super::{
    Body, Chain, Chains, Files, Link, Merge,
    chain::{are_joined, since_base},
    merge::{Frames, SMALL_BYTES},
};
use crate::{
    Fault,
    format::{Entry, FileId, Framed, Layer, PART_BYTES, Patch, Place, frame},
};

/// A search for a page relies on no stored frame being much longer, so raising this changes the format.
pub const FRAME_BYTES: usize = 256 << 10;
const UPLOADS_IN_FLIGHT: usize = 2;
/// Objects are taken in batches, whose blocks are read in one round trip.
const BATCH_BLOCKS: usize = 32;
const BATCH_OBJECTS: usize = 4096;
/// Other tasks get a turn after this many frames or bytes, a few hundred microseconds of work.
const TURN_FRAMES: usize = 16;
const TURN_BYTES: usize = 128 << 10;

pub struct PackWriter {
    files: Files,
    bucket: Bucket,
    id: Arc<FileId>,
    index: GrowingIndex,
    format: Format,
    part: Vec<u8>,
    written: u64,
    uploads: VecDeque<Task<()>>,
    most_uploads: usize,
    turn_bytes: usize,
}

impl PackWriter {
    pub fn new(files: &Files, bucket: &Bucket, id: Arc<FileId>) -> Self {
        Self {
            files: files.clone(),
            bucket: bucket.clone(),
            id,
            index: GrowingIndex::default(),
            format: Format::FIRST,
            part: Vec::new(),
            written: 0,
            uploads: VecDeque::new(),
            most_uploads: UPLOADS_IN_FLIGHT,
            turn_bytes: 0,
        }
    }

    /// Holds one part fewer, for a pack that nobody waits for.
    pub fn unhurried(self) -> Self {
        Self { most_uploads: 1, ..self }
    }

    /// Otherwise it writes only what every release reads.
    pub fn in_format(self, format: Format) -> Self {
        Self { format, ..self }
    }

    /// Sums up each chain. The result is `None` if there were none, and then nothing is written.
    pub async fn write(mut self, chains: Chains<'_>) -> Result<Option<Layer>, Fault> {
        let mut chains = chains.fuse().boxed();
        loop {
            let batch = read_ahead(&self.files, &mut chains).await?;
            if batch.is_empty() {
                return Ok(self.finish().await);
            }
            for (place, chain) in batch {
                let [finished, unfinished] = [chain.finished(), chain.unfinished()].map(|links| {
                    links.chunks(if are_joined(since_base(links)) { links.len().max(1) } else { 1 })
                });
                self.make_room(place, finished.len() + unfinished.len()).await;
                for links in finished.chain(unfinished) {
                    self.add(place, links).await?;
                }
            }
        }
    }

    async fn add(&mut self, place: Place, links: &[Link]) -> Result<(), Fault> {
        let Some((first, later)) = links.split_first() else { return Ok(()) };
        let step = later.iter().fold(first.step.clone(), |sum, link| sum.then(&link.step));
        let start = self.written;
        match since_base(links) {
            [Link { body: Body::Stored(pack, range), .. }] => {
                let mut frames = Frames::new(&self.files, pack, range);
                let verified = |frame: Bytes| frame::verify(Patch::MAGIC, &frame).map(drop).map(|()| frame);
                while let Some(frame) = frames.next(verified).await? {
                    self.append(&frame).await;
                }
            }
            links => self.add_merged(links).await?,
        }
        self.index.open.push(Entry { place, step, bytes: start..self.written });
        Ok(())
    }

    async fn add_merged(&mut self, links: &[Link]) -> Result<(), Fault> {
        let (mut merge, mut whole, start) = (Merge::new(&self.files, links), None, self.written);
        while let Some(patch) = merge.next().await? {
            let (outline, pages) = patch.split();
            let (outline, mut left) = (&*whole.get_or_insert(outline), Some(pages));
            while let Some(mut frame) = left.take() {
                if let Some(last) = frame.position_after(FRAME_BYTES) {
                    frame = left.insert(frame).take_through(&last);
                }
                if self.written == start || self.format < Format::V0_5 {
                    self.append(&frame.outlined(outline, outline.files.keys()).to_frame()).await;
                } else if !frame.files.is_empty() {
                    self.append(&frame.to_frame()).await;
                }
            }
        }
        Ok(())
    }

    async fn append(&mut self, frame: &[u8]) {
        let mut rest = frame;
        while !rest.is_empty() {
            let room = PART_BYTES as usize - self.part.len();
            // A buffer that kept doubling would touch several times a part's size.
            if self.written > FRAME_BYTES as u64 {
                self.part.reserve_exact(room);
            }
            let piece;
            (piece, rest) = rest.split_at(room.min(rest.len()));
            self.part.extend_from_slice(piece);
            self.written += piece.len() as u64;
            if piece.len() == room {
                self.upload_part().await;
            }
        }
        self.turn_bytes += frame.len().max(TURN_BYTES / TURN_FRAMES);
        if self.turn_bytes >= TURN_BYTES {
            self.turn_bytes = 0;
            give_way().await;
        }
    }

    async fn upload_part(&mut self) {
        let key = self.id.key((self.written - self.part.len() as u64) / PART_BYTES);
        let part = std::mem::take(&mut self.part);
        self.upload(key, part.into()).await;
    }

    async fn upload(&mut self, key: String, content: Bytes) {
        if self.uploads.len() == self.most_uploads {
            join_all(self.uploads.pop_front()).await;
        }
        let (files, bucket) = (self.files.clone(), self.bucket.clone());
        self.uploads.push_back(self.files.env.task(async move { files.write(&bucket, key, content).await }));
    }

    async fn finish(mut self) -> Option<Layer> {
        let pack = self.end_index().await?;
        if self.written < PART_BYTES / 2 {
            self.files.remember(&self.id, &self.part);
        }
        if !self.part.is_empty() {
            self.upload_part().await;
        }
        join_all(self.uploads).await;
        metrics::counter!("leasehold_storage_packed_bytes_total").increment(self.written);
        let shards =
            pack.index.blocks.iter().flat_map(|block| &block.summary.runs).map(|run| run.shard).collect();
        Some(Layer { pack: Arc::new(pack), shards })
    }
}

/// Takes a batch of chains and brings their small patches into the cache. A failure here is met
/// again, and reported, when the patch is read.
pub async fn read_ahead(files: &Files, chains: &mut Chains<'_>) -> Result<Vec<(Place, Chain)>, Fault> {
    let (mut batch, mut blocks) = (Vec::new(), BTreeSet::new());
    while blocks.len() < BATCH_BLOCKS
        && batch.len() < BATCH_OBJECTS
        && let Some((place, chain)) = chains.try_next().await?
    {
        for link in since_base(chain.finished()).iter().filter(|link| link.stored_bytes() <= SMALL_BYTES) {
            if let Body::Stored(pack, range) = &link.body {
                blocks.extend(Files::blocks(pack, range).map(|block| (pack.id.clone(), block)));
            }
        }
        batch.push((place, chain));
    }
    join_all(blocks.iter().map(|(file, block)| files.block(file, *block))).await;
    Ok(batch)
}

/// Goes to the back of the executor's queue, whichever executor it is.
pub async fn give_way() {
    let mut waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
