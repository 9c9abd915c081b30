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

use std::collections::BTreeMap;

use bytes::Bytes;
use leasehold_model::{Env, Tick, flaw};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ANCHORS;

/// A look takes a second request once its anchor's file has been overwritten. With two, late news was enough for that.
const FILES: u64 = 4;

/// A series, and a number in it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Anchor(u64, u64);

impl Anchor {
    pub fn first(env: &Env) -> Self {
        Self(env.random(), 0)
    }

    pub fn next(self) -> Self {
        Self(self.0, self.1.saturating_add(1))
    }

    pub fn key(self) -> String {
        format!("{ANCHORS}{:016x}-{}", self.0, self.1 % FILES)
    }

    pub fn content(self) -> Bytes {
        format!("{}\n", self.1).into()
    }

    /// How many numbers its file has moved on by. `None` if the file is from before it.
    pub fn lead_of(self, file: &[u8]) -> Option<u64> {
        str::from_utf8(file).ok()?.trim().parse::<u64>().ok()?.checked_sub(self.1)
    }
}

/// A hash of the files that say whose a bucket is. One that is given up and claimed again has another.
pub(super) type BucketId = u64;

/// The newest anchor in each of a cluster's buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Anchors(pub(super) BTreeMap<BucketId, Anchor>);

/// What a process knows to be in one bucket.
#[derive(Clone, Copy, Default)]
pub(super) struct Known {
    pub seen: Option<Anchor>,
    /// It takes the place of the last once both are seen, since a leader may itself be in a copy.
    pub unseen: Option<Anchor>,
    last_heard: Option<Anchor>,
    /// When the newest was put or heard of.
    pub since: Tick,
}

/// The same for all of them. It is blank until the process's cluster has something to lose.
#[derive(Default)]
pub(super) struct Knowledge(Mutex<Option<BTreeMap<BucketId, Known>>>);

impl Knowledge {
    pub fn is_blank(&self) -> bool {
        self.0.lock().is_none()
    }

    pub fn of<T>(&self, bucket: BucketId, now: Tick, edit: impl FnOnce(&mut Known) -> T) -> Option<T> {
        Some(edit(self.0.lock().as_mut()?.entry(bucket).or_insert(Known { since: now, ..Known::default() })))
    }

    pub fn newest(&self) -> Anchors {
        let newest = |(bucket, known): (&BucketId, &Known)| Some((*bucket, known.unseen.or(known.seen)?));
        Anchors(self.0.lock().get_or_insert_default().iter().filter_map(newest).collect())
    }

    pub fn hear(&self, now: Tick, anchors: Anchors) {
        let mut all = self.0.lock();
        let all = all.get_or_insert_default();
        for (bucket, anchor) in anchors.0.into_iter().filter(|_| !flaw("anchors-untold")) {
            let known = all.entry(bucket).or_default();
            if known.last_heard.is_none_or(|last| last.0 != anchor.0 || last.1 < anchor.1) {
                (known.unseen, known.last_heard, known.since) = (Some(anchor), Some(anchor), now);
            }
        }
    }
}
