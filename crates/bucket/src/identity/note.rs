//! Carries a process's anchors over its restart, so that a bucket which went back in time meanwhile is noticed.
//!
//! A note can only make its reader refuse a bucket. Anchors are never deleted, so an old note or none is harmless.
//! The operator voids every earlier note by adding a line to a file in the copy, which reaches absent nodes too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_model::{Env, flaw, record::Record};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    enter,
    series::{Anchor, BucketId, Known},
};
use crate::{Bucket, BucketError, Buckets, first_answer, read_named};

const ACCEPTED: &str = "anchors/accepted";
const BETWEEN_TRIES: Duration = Duration::from_millis(250);

/// What a process knew to be in each of its cluster's buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    anchors: BTreeMap<BucketId, Vec<Anchor>>,
    /// The lines that are older than the note.
    accepted: BTreeSet<String>,
}

impl Record for Note {
    const MAGIC: [u8; 4] = *b"LHin";
}

impl Buckets {
    /// It differs between clusters, and between copies at different addresses, so that a visit to another leaves this one's note as it is.
    pub fn note_name(&self) -> String {
        let (url, id) =
            (self.control().url(), self.control().entrance().map_or(0, |entrance| entrance.control));
        format!("anchors-{:016x}", xxh3_64_with_seed(url.on_store_of(url).to_string().as_bytes(), id))
    }

    /// `None` while there is nothing to lose.
    pub fn note(&self) -> Option<Note> {
        let knowledge = &self.control().entrance()?.knowledge;
        let all = |(bucket, known): (&BucketId, &Known)| (*bucket, known.all().collect());
        let anchors = knowledge.buckets.lock().as_ref()?.iter().map(all).collect();
        Some(Note { anchors, accepted: knowledge.accepted.lock().clone() })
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
        *knowledge.accepted.lock() = note.accepted;
        *knowledge.buckets.lock() =
            (!note.anchors.is_empty()).then(|| note.anchors.into_iter().map(known).collect());
        loop {
            // If the file is there, this asks for no anchor.
            let mut answer = first_answer(env, 0, || control.get_named(ACCEPTED)).await;
            if let Ok(lines) = &answer {
                for line in String::from_utf8_lossy(lines).lines() {
                    if knowledge.accepted.lock().insert(line.into()) {
                        *knowledge.buckets.lock() = None;
                    }
                }
                answer = first_answer(env, 0, || control.get(ACCEPTED)).await;
            }
            if !matches!(answer, Err(BucketError::Unavailable(_))) {
                return;
            }
            env.sleep(BETWEEN_TRIES).await;
        }
    }
}

/// Lets processes start on a control bucket whatever they have noted so far.
pub async fn accept_copy(env: &Env, control: &Bucket) -> Result<(), BucketError> {
    let control = enter(env, control).await?;
    let earlier = match read_named(env, 0, || control.get(ACCEPTED)).await {
        Err(BucketError::NotFound) => Default::default(),
        found => found?,
    };
    let lines = bytes::Bytes::from([&earlier[..], format!("{:016x}\n", env.random()).as_bytes()].concat());
    first_answer(env, 0, || control.put(ACCEPTED, lines.clone())).await
}
