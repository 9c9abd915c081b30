//! The streams of one process, with no disk and no store.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use leasehold_model::{Env, Incarnation, Slot, Tick, flaw};

use super::format::{STREAM_NUMBERS, Stream};
use crate::node::scribes::format::Delivery;

/// Past either, the follower refuses, and its owners go on without it. Nothing is ever evicted.
const MOST_BYTES: usize = 64 << 20;
const MOST_STREAMS: usize = 256;

struct Held {
    stream: Stream,
    heard_at: Tick,
    is_closed: bool,
}

#[derive(Default)]
pub struct Streams {
    held: BTreeMap<u64, Held>,
    /// No less than the batches held, and made exact only at the limit.
    bytes: usize,
    /// The journal's next entry, and what it will hold.
    next_entry: Slot,
    unwritten: Vec<Stream>,
    /// The journal has a stream that is no longer needed.
    has_removed: bool,
    pub expired: BTreeSet<Incarnation>,
    pub is_leaving: bool,
}

/// What the journal is to write next.
pub struct Unwritten {
    pub reach: Slot,
    pub parts: Vec<Stream>,
    /// The parts are all the streams, so they start a new file.
    pub is_whole: bool,
}

impl Streams {
    /// Returns the stream's number, which is 0 if it is not open, and the entry that the answer must wait for.
    pub fn take(&mut self, env: &Env, delivery: Delivery) -> Option<(u64, Option<Slot>)> {
        let Delivery { log, owner, logged, batch, .. } = delivery;
        if self.bytes > MOST_BYTES {
            self.bytes = self.held.values().map(|held| held.stream.bytes()).sum();
        }
        let (is_new, heard_at) = (log.number == 0, env.now());
        // The follower picks the number, so a late copy of a request can't open a stream that has ended.
        let number = if is_new { STREAM_NUMBERS | env.random() } else { log.number };
        let mut part = Stream { owner, number, logged, batches: BTreeMap::new() };
        if is_new {
            let is_welcome = !self.is_leaving && !self.expired.contains(&owner);
            (is_welcome && self.held.len() < MOST_STREAMS && self.bytes <= MOST_BYTES).then_some(())?;
            self.held.entry(number).or_insert(Held { stream: part.clone(), heard_at, is_closed: false });
        }
        let is_open = |held: &&mut Held| held.stream.owner == owner && !held.is_closed;
        let Some(held) = self.held.get_mut(&number).filter(is_open) else {
            return Some((if flaw("ended-stream-answers") { number } else { 0 }, None));
        };
        held.heard_at = heard_at;
        held.stream.add(part.clone());
        if let Some(batch) = batch {
            (self.bytes <= MOST_BYTES).then_some(())?;
            self.bytes += batch.frame.len();
            part.batches.insert(batch.number, batch.frame);
            held.stream.add(part.clone());
        } else if !is_new {
            return Some((number, None));
        }
        self.unwritten.push(part);
        Some((number, Some(self.next_entry)))
    }

    /// Closes the streams that have ended, and returns all that each holds.
    pub fn close_ended(&mut self, now: Tick, silence: Duration) -> Vec<Stream> {
        let has_ended = |held: &&mut Held| {
            self.is_leaving || self.expired.contains(&held.stream.owner) || now - held.heard_at >= silence
        };
        let close = |held: &mut Held| (!mem::replace(&mut held.is_closed, true)).then(|| held.stream.clone());
        self.held.values_mut().filter(has_ended).filter_map(close).collect()
    }

    pub fn remove(&mut self, number: u64) {
        self.held.remove(&number);
        self.has_removed = true;
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// `None` if the journal is up to date.
    pub fn next_entry(&mut self, wants_whole: bool, has_failed: bool) -> Option<Unwritten> {
        let (mut parts, has_removed) = (mem::take(&mut self.unwritten), mem::take(&mut self.has_removed));
        if parts.is_empty() && !has_removed && !has_failed {
            return None;
        }
        let is_whole = wants_whole || has_removed || has_failed;
        if is_whole {
            parts = self.held.values().map(|held| held.stream.clone()).collect();
        }
        self.next_entry = self.next_entry.next();
        Some(Unwritten { reach: self.next_entry, parts, is_whole })
    }
}
