//! Composes a chain of patches a few pages at a time, so that no object is ever whole in memory.

use std::{
    collections::{BTreeSet, VecDeque},
    mem::take,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use futures::future::try_join_all;
use leasehold_model::Task;

use super::{Body, Files, Link};
use crate::{
    Fault,
    format::{Framed, Malformed, Pack, Patch, frame},
};

/// A patch up to this size is read whole, through the cache.
pub const SMALL_BYTES: u64 = 512 << 10;
/// A larger one is read in aligned spans, some ahead of need, and leaves the cache alone.
const SPAN_BYTES: u64 = 1 << 20;
const SPANS_AHEAD: u64 = 4;
/// The inputs of one merge share this many by their sizes, but each has at least one.
const SPANS_OF_A_MERGE: u64 = 8;

/// The frames of one stored patch.
pub struct Frames {
    files: Files,
    pack: Arc<Pack>,
    /// The range of the frames not yet returned. `buffer` holds its start.
    left: Range<u64>,
    buffer: Bytes,
    ahead: VecDeque<Task<Result<Bytes, Fault>>>,
    most_ahead: usize,
    requested: u64,
}

impl Frames {
    pub fn new(files: &Files, pack: &Arc<Pack>, range: &Range<u64>) -> Self {
        Self {
            files: files.clone(),
            pack: pack.clone(),
            left: range.clone(),
            buffer: Bytes::new(),
            ahead: VecDeque::new(),
            most_ahead: SPANS_AHEAD as usize,
            requested: range.start,
        }
    }

    /// The next frame, as `decode` reads it.
    pub async fn next<T>(&mut self, decode: fn(Bytes) -> Result<T, Malformed>) -> Result<Option<T>, Fault> {
        if self.left.is_empty() {
            return Ok(None);
        }
        self.fill(frame::HEADER_BYTES).await?;
        let length = frame::length(&self.buffer).map_err(|cause| self.damaged(cause))?;
        self.fill(length).await?;
        let value = decode(self.buffer.split_to(length)).map_err(|cause| self.damaged(cause))?;
        self.left.start += length as u64;
        Ok(Some(value))
    }

    async fn fill(&mut self, length: usize) -> Result<(), Fault> {
        if length as u64 > (self.left.end - self.left.start).min(4 * SPAN_BYTES) {
            return Err(self.damaged(Malformed("a frame's length is wrong")));
        }
        while self.buffer.len() < length {
            let more = self.read_more().await?;
            self.buffer =
                if self.buffer.is_empty() { more } else { [&self.buffer[..], &more].concat().into() };
        }
        Ok(())
    }

    async fn read_more(&mut self) -> Result<Bytes, Fault> {
        let end = self.left.end;
        if self.requested == self.left.start && end - self.requested <= SMALL_BYTES {
            self.requested = end;
            return self.files.read(&self.pack, self.left.clone()).await;
        }
        while self.ahead.len() < self.most_ahead && self.requested < end {
            let span = self.requested..(self.requested + 1).next_multiple_of(SPAN_BYTES).min(end);
            self.requested = span.end;
            let (files, id) = (self.files.clone(), self.pack.id.clone());
            self.ahead.push_back(self.files.env.task(async move { files.read_uncached(&id, span).await }));
        }
        self.ahead.pop_front().expect("the frame ends within the range").await
    }

    fn damaged(&self, cause: Malformed) -> Fault {
        self.files.damaged(&self.pack.id, self.left.start, cause)
    }
}

struct Source {
    /// Every file's cut and length, which the first frame has.
    outline: Option<Patch>,
    /// The pages that have been read but not yet merged.
    patch: Patch,
    frames: Option<Frames>,
}

impl Source {
    fn wants_frame(&self) -> bool {
        self.frames.is_some() && self.patch.last_position().is_none()
    }

    async fn read_frame(&mut self) -> Result<(), Fault> {
        while self.wants_frame()
            && let Some(frames) = &mut self.frames
        {
            let (outline, patch) =
                frames.next(|frame| Patch::from_frame(&frame)).await?.unwrap_or_default().split();
            self.outline.get_or_insert(outline);
            self.patch = patch;
            self.frames.take_if(|frames| frames.left.is_empty());
        }
        Ok(())
    }
}

/// Yields the composition of some links as patches whose pages follow on from one another. The first names
/// every file, and the others only those that they touch, so the cost is that of files and pages, and not their product.
pub struct Merge {
    sources: Vec<Source>,
    is_new: bool,
}

impl Merge {
    pub fn new(files: &Files, links: &[Link]) -> Self {
        let total = links.iter().map(Link::stored_bytes).sum::<u64>().max(1);
        let source = |link: &Link| match &link.body {
            Body::Memory(patch) => {
                let (outline, patch) = Patch::clone(patch).split();
                Source { outline: Some(outline), patch, frames: None }
            }
            Body::Stored(pack, range) => {
                let most_ahead =
                    (SPANS_OF_A_MERGE * link.stored_bytes() / total).clamp(1, SPANS_AHEAD) as usize;
                let frames = Frames { most_ahead, ..Frames::new(files, pack, range) };
                Source { outline: None, patch: Patch::default(), frames: Some(frames) }
            }
        };
        Self { sources: links.iter().map(source).collect(), is_new: true }
    }

    pub async fn next(&mut self) -> Result<Option<Patch>, Fault> {
        let Self { sources, is_new } = self;
        try_join_all(sources.iter_mut().filter(|source| source.wants_frame()).map(Source::read_frame))
            .await?;
        // Up to here, every source has shown all the pages that it has.
        let unread = sources.iter().filter(|source| source.frames.is_some());
        let last = unread.filter_map(|source| source.patch.last_position()).min();
        let pieces = Vec::from_iter(sources.iter_mut().map(|source| match &last {
            Some(last) => source.patch.take_through(last),
            None => take(&mut source.patch),
        }));
        let outlines = sources.iter().map(|source| source.outline.as_ref().expect("a frame has been read"));
        let named: BTreeSet<_> = match take(is_new) {
            true => outlines.clone().flat_map(|it| it.files.keys().cloned()).collect(),
            false => pieces.iter().flat_map(|it| it.files.keys().cloned()).collect(),
        };
        // A source may cut a file in which it has no page.
        let pieces = pieces.into_iter().zip(outlines).map(|(piece, outline)| piece.outlined(outline, &named));
        let patch = (!sources.is_empty()).then(|| Patch::composed(pieces));
        if last.is_none() {
            sources.clear();
        }
        Ok(patch)
    }
}
