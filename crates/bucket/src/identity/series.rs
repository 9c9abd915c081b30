//! Anchors that one process puts and others look for.
//!
//! A process that has just started, or has not used a bucket lately, knows nothing that an old copy lacks. So the leader
//! keeps putting anchors in every bucket, and hands them on. Any other process puts its own only while it hears of none.
//!
//! Whoever has heard of an anchor may look for it at any later time, so none is ever deleted. They come in *series*
//! instead, whose rising numbers overwrite a few files in turn. A series ends with the first put that is in doubt:
//!
//! - That put may land late, and must not wind a file back.
//! - It may have landed in an old copy. It is the only one that has, so the next file still shows the copy's age.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use leasehold_model::{Env, Tick, flaw};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{ANCHORS, Landmark, LastSlot, anchor::LONGEST_UNSEEN, claims::Claims, trust::Trust};

/// A look takes a second request once its anchor's file has been overwritten. With two, late news was enough for that.
const FILES: u64 = 4;
/// Each leader begins a series, and each series costs a get in the first look after a rest.
const MOST_UNSEEN: usize = 8;

/// A series, and a number in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Anchor(u64, u64);

impl Anchor {
    pub fn first(env: &Env) -> Self {
        Self(env.random(), 0)
    }

    pub fn next(self) -> Self {
        Self(self.0, self.1.saturating_add(1))
    }

    pub fn follows(self, other: Self) -> bool {
        self.0 == other.0 && self.1 > other.1
    }

    /// `None` if it is the first in its file.
    pub fn two_before(self) -> Option<[Self; 2]> {
        (self.1 >= FILES).then(|| [1, 2].map(|back| Self(self.0, self.1 - back)))
    }

    pub fn key(self) -> String {
        format!("{ANCHORS}{:016x}-{}", self.0, self.1 % FILES)
    }

    pub fn content(self) -> Bytes {
        format!("{}\n", self.1).into()
    }

    /// How many numbers its file has moved on by. `None` if the file is from before it.
    pub fn lead_of(self, file: &[u8]) -> Option<u64> {
        Self::number_in(file)?.checked_sub(self.1)
    }

    pub fn number_in(file: &[u8]) -> Option<u64> {
        str::from_utf8(file).ok()?.trim().parse().ok()
    }

    /// The folder has other files too.
    pub fn is_key(key: &str) -> bool {
        Self::series_of(key).is_some()
    }

    fn series_of(key: &str) -> Option<u64> {
        u64::from_str_radix(key.strip_prefix(ANCHORS)?.split_once('-')?.0, 16).ok()
    }

    pub fn in_file(key: &str, file: &[u8]) -> Option<Self> {
        Some(Self(Self::series_of(key)?, Self::number_in(file)?))
    }
}

/// A hash of the files that say whose a bucket is. One that is given up and claimed again has another.
pub(super) type BucketId = u64;

/// The newest anchor in each of a cluster's buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Anchors(pub(super) BTreeMap<BucketId, Anchor>);

/// What a process knows to be in one bucket.
#[derive(Clone, Default)]
pub(super) struct Known {
    pub seen: Option<Anchor>,
    /// The newest of each series, in the order heard. None is forgotten until all are seen together, since a leader may
    /// itself be in a copy.
    pub unseen: Vec<Anchor>,
    last_heard: Option<Anchor>,
    /// Some are from the last process's [note](super::Note), and this one has yet to see them.
    pub is_noted: bool,
    /// When the newest was put or heard of.
    pub since: Tick,
    /// When one last came after a long time with none.
    caught_up_at: Tick,
}

impl Known {
    /// The last time at which it may have known no anchor that an old copy lacks.
    pub fn behind_at(&self, now: Tick) -> Tick {
        let knows_none = self.seen.is_none() && self.unseen.is_empty();
        if knows_none || now - self.since > LONGEST_UNSEEN { now } else { self.caught_up_at }
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = Anchor> {
        self.seen.into_iter().chain(self.unseen.iter().copied())
    }

    pub fn has_several_series(&self) -> bool {
        self.unseen.last().is_some_and(|newest| self.all().any(|other| other.0 != newest.0))
    }

    pub fn note_own(&mut self, now: Tick, anchor: Anchor) {
        (self.caught_up_at, self.since, self.seen) = (self.behind_at(now), now, Some(anchor));
    }

    pub fn hear(&mut self, now: Tick, anchor: Anchor) {
        if self.unseen.iter().chain(&self.last_heard).any(|known| *known == anchor || known.follows(anchor)) {
            return;
        }
        (self.caught_up_at, self.since, self.last_heard) = (self.behind_at(now), now, Some(anchor));
        self.unseen.retain(|old| !anchor.follows(*old));
        if self.unseen.len() == MOST_UNSEEN {
            self.unseen.remove(0);
        }
        self.unseen.push(anchor);
    }
}

/// The same for all of them.
#[derive(Default)]
pub(super) struct Knowledge {
    /// It is blank until the process's cluster has something to lose.
    pub buckets: Mutex<Option<BTreeMap<BucketId, Known>>>,
    /// The times that the operator is known to have [gone on with a copy](super::accept_copy).
    pub accepted: Mutex<BTreeSet<String>>,
    /// The last slot that was saved in the control bucket, and when. Its readers hear of those in any bucket.
    pub last_slot: watch::Sender<Option<(Landmark, Tick)>>,
    /// The last process's, until it has been found.
    pub recalled: Mutex<LastSlot>,
    pub claims: Mutex<Claims>,
    heeds_objections: AtomicBool,
    only_reads: AtomicBool,
    /// A command has none to speak for its bucket.
    pub expects_a_leader: AtomicBool,
    pub trust: Trust,
}

impl Knowledge {
    pub fn is_blank(&self) -> bool {
        self.buckets.lock().is_none()
    }

    pub fn heed_objections(&self) {
        self.heeds_objections.store(true, Relaxed);
    }

    pub fn heeds_objections(&self) -> bool {
        self.heeds_objections.load(Relaxed)
    }

    pub fn become_reader(&self) {
        self.heed_objections();
        self.only_reads.store(true, Relaxed);
    }

    pub fn only_reads(&self) -> bool {
        self.only_reads.load(Relaxed)
    }

    /// A command that writes heeds no objection, so it has none to wait for.
    pub fn trusted_since(&self, bucket: BucketId, now: Tick) -> Option<Tick> {
        if self.heeds_objections() { self.trust.since(bucket, now) } else { Some(Tick::default()) }
    }

    pub fn of<T>(&self, bucket: BucketId, now: Tick, edit: impl FnOnce(&mut Known) -> T) -> Option<T> {
        let mut all = self.buckets.lock();
        Some(edit(all.as_mut()?.entry(bucket).or_insert(Known { since: now, ..Known::default() })))
    }

    pub fn newest(&self) -> Anchors {
        let newest = |(bucket, known): (&BucketId, &Known)| {
            Some((*bucket, known.unseen.last().copied().or(known.seen)?))
        };
        Anchors(self.buckets.lock().get_or_insert_default().iter().filter_map(newest).collect())
    }

    pub fn hear(&self, now: Tick, anchors: Anchors) {
        let mut all = self.buckets.lock();
        let all = all.get_or_insert_default();
        for (bucket, anchor) in anchors.0.into_iter().filter(|_| !flaw("anchors-untold")) {
            let known = all.entry(bucket).or_default();
            known.hear(now, anchor);
            self.trust.note_anchor(bucket, known.since);
        }
    }
}
