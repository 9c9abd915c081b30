//! Carries a process's anchors and its last slot over its restart, so that a bucket which went back in time meanwhile is noticed.
//!
//! A note can only make its reader refuse a bucket. Anchors are never deleted, so an old note or none is harmless.
//! The operator voids every earlier note by adding a line to a file in the copy, which reaches absent nodes too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_model::{Env, Tick, flaw, record::Record};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Hint, Landmark, SECRET_CHECK,
    age::unless_rotten,
    anchor::ANCHORS_DELAY,
    claims::{Claims, leaders_progress},
    enter,
    series::{Anchor, BucketId, Known},
};
use crate::{Bucket, BucketError, Buckets, first_answer, persist, read_named};

/// A line for each acceptance: a random number, and how far the leaders had got.
const ACCEPTED: &str = "anchors/accepted";
/// A leader that is running saves several slots in this time, so a node that waits for the line sees that it has gone on.
const LEADERS_STEP: Duration = Duration::from_secs(2);
const BETWEEN_TRIES: Duration = Duration::from_millis(250);
const BETWEEN_TESTS: Duration = Duration::from_secs(2);

/// What a process knew to be in each of its cluster's buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    anchors: BTreeMap<BucketId, Vec<Anchor>>,
    /// The lines that are older than the note.
    accepted: BTreeSet<String>,
    #[serde(default)]
    claims: Claims,
}

impl Record for Note {
    const MAGIC: [u8; 4] = *b"LHin";
}

/// The part of a note that changes with each write: a slot in the control bucket, while no anchor is later.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastSlot {
    pub(super) slot: Option<Landmark>,
    accepted: BTreeSet<String>,
}

impl Record for LastSlot {
    const MAGIC: [u8; 4] = *b"LHis";
}

/// Tells of the slots that this process saves, in any bucket.
pub struct Saves(Option<watch::Receiver<Option<(Landmark, Tick)>>>);

impl Saves {
    /// Waits until there has been one since the last call.
    pub async fn next(&mut self) {
        let Some(saves) = &mut self.0 else { return std::future::pending().await };
        if saves.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

fn lines_of(file: &[u8]) -> BTreeSet<String> {
    String::from_utf8_lossy(file).lines().map(Into::into).collect()
}

impl Buckets {
    /// It differs between clusters, even a restored one and its original, and not between a bucket's addresses.
    pub fn cluster_number(&self) -> u64 {
        self.control().entrance().map_or(0, |entrance| entrance.control)
    }

    /// It differs between clusters, and between copies at different addresses, so that a visit to another leaves this one's note as it is.
    pub fn note_name(&self) -> String {
        let (url, id) = (self.control().url(), self.cluster_number());
        format!("anchors-{:016x}", xxh3_64_with_seed(url.on_store_of(url).to_string().as_bytes(), id))
    }

    /// `None` while there is nothing to lose.
    pub fn note(&self) -> Option<Note> {
        let knowledge = &self.control().entrance()?.knowledge;
        let all = |(bucket, known): (&BucketId, &Known)| (*bucket, known.all().collect());
        let anchors = knowledge.buckets.lock().as_ref().map(|known| known.iter().map(all).collect());
        let (accepted, claims) = (knowledge.accepted.lock().clone(), knowledge.claims.lock().clone());
        let is_blank = anchors.is_none() && accepted.is_empty();
        (!is_blank).then(|| Note { anchors: anchors.unwrap_or_default(), accepted, claims })
    }

    pub fn last_slot(&self) -> LastSlot {
        let Some(entrance) = self.control().entrance() else { return LastSlot::default() };
        let knowledge = &entrance.knowledge;
        let anchored_at = knowledge.of(entrance.control, entrance.env.now(), |known| known.since);
        let last = knowledge.last_slot.borrow().clone();
        let last = last.filter(|(_, saved_at)| anchored_at.is_none_or(|at| at <= *saved_at + ANCHORS_DELAY));
        LastSlot { slot: last.map(|(slot, _)| slot), accepted: knowledge.accepted.lock().clone() }
    }

    pub fn saves(&self) -> Saves {
        Saves(self.control().entrance().map(|entrance| entrance.knowledge.last_slot.subscribe()))
    }

    /// For a process that runs. It reads no line in a copy that it refuses, so its note stays void there.
    pub async fn read_acceptances(&self) {
        let Some(entrance) = self.control().entrance() else { return };
        let read = || first_answer(&entrance.env, 0, || Hint::NotFound.of(self.control().get(ACCEPTED)));
        let answer = persist(&entrance.env, read).await;
        entrance.knowledge.accepted.lock().extend(answer.iter().flat_map(|file| lines_of(file)));
    }

    /// Returns if [`Self::recall`] need not wait: the bucket fits the note, and only the lines can't be read.
    pub async fn until_acceptances_prove_rotten(&self) {
        let Some(entrance) = self.control().entrance() else { return std::future::pending().await };
        let (env, control) = (&entrance.env, self.control());
        let fits = || first_answer(env, 0, || control.get(SECRET_CHECK));
        loop {
            env.sleep(BETWEEN_TESTS).await;
            if unless_rotten(env, || accepted_in(env, control), fits).await == Ok(None)
                && fits().await.is_ok()
            {
                return tracing::error!(key = control.full_key(ACCEPTED), "a file can't be read; delete it");
            }
        }
    }

    /// Comes before [`Self::recall`], which then waits for this slot too.
    pub fn recall_slot(&self, last: LastSlot) {
        let Some(entrance) = self.control().entrance() else { return };
        entrance.knowledge.last_slot.send_replace(last.slot.clone().map(|slot| (slot, entrance.env.now())));
        *entrance.knowledge.recalled.lock() = last;
    }

    /// For a process that starts. It waits, and objects, for as long as the control bucket is older than its last note.
    pub async fn recall(&self, note: Note) {
        let Some(entrance) = self.control().entrance().filter(|_| !flaw("no-note")) else { return };
        let (env, knowledge, control) = (&entrance.env, &entrance.knowledge, self.control());
        let known = |(bucket, anchors): (BucketId, Vec<Anchor>)| {
            let mut known = Known::default();
            (known.since, known.is_noted) = (env.now(), true);
            anchors.into_iter().for_each(|anchor| known.hear(env.now(), anchor));
            (bucket, known)
        };
        *knowledge.accepted.lock() = note.accepted.clone();
        let has_anchors = !note.anchors.is_empty();
        *knowledge.buckets.lock() = has_anchors.then(|| note.anchors.into_iter().map(known).collect());
        let mut is_void = false;
        loop {
            // If the file is there, this asks for no anchor.
            let mut answer = first_answer(env, 0, || control.get_named(ACCEPTED)).await;
            if let Ok(lines) = answer.as_deref().map(lines_of) {
                if !lines.is_subset(&knowledge.recalled.lock().accepted) {
                    knowledge.recalled.lock().slot = None;
                    knowledge.last_slot.send_replace(None);
                }
                if !lines.is_subset(&knowledge.accepted.lock()) {
                    (*knowledge.buckets.lock(), is_void) = (None, true);
                }
                knowledge.accepted.lock().extend(lines);
                answer = first_answer(env, 0, || control.get(ACCEPTED)).await;
            }
            if !matches!(answer, Err(BucketError::Unavailable(_))) {
                break;
            }
            env.sleep(BETWEEN_TRIES).await;
        }
        if is_void && has_anchors {
            let new_lines = &*knowledge.accepted.lock() - &note.accepted;
            let accepted_at = new_lines.iter().filter_map(|line| Some(line.split_once(' ')?.1)).min();
            _ = persist(env, || note.claims.put_back(env, control, accepted_at)).await;
            tracing::info!(bucket = %control.url(), "going on with an accepted copy");
        } else {
            *knowledge.claims.lock() = note.claims;
        }
    }
}

pub(super) async fn accepted_in(env: &Env, bucket: &Bucket) -> Result<BTreeSet<String>, BucketError> {
    match first_answer(env, 0, || bucket.get(ACCEPTED)).await {
        Err(BucketError::NotFound) => Ok(BTreeSet::new()),
        found => found.map(|file| lines_of(&file)),
    }
}

/// Lets processes start on a control bucket whatever they have noted so far.
pub async fn accept_copy(env: &Env, control: &Bucket) -> Result<(), BucketError> {
    let control = enter(env, control).await?;
    let earlier = match read_named(env, 0, || control.get(ACCEPTED)).await {
        Err(BucketError::NotFound) => Default::default(),
        found => found?,
    };
    let progress = leaders_progress(env, &control).await?.map(|key| format!(" {key}")).unwrap_or_default();
    env.sleep(LEADERS_STEP).await;
    let line = format!("{:016x}{progress}\n", env.random());
    let lines = bytes::Bytes::from([&earlier[..], line.as_bytes()].concat());
    first_answer(env, 0, || control.put(ACCEPTED, lines.clone())).await
}
