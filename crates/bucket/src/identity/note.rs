//! Carries a process's anchors and landmarks over its restart, so that a bucket which went back in time meanwhile is noticed.
//!
//! A note can only make its reader refuse a bucket. Anchors are never deleted, so an old note or none is harmless.
//! The operator voids every earlier note by adding a line to a file in the copy, which reaches absent nodes too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_model::{Env, flaw, record::Record};
use serde::{Deserialize, Serialize};

use super::{
    ANCHORS, Landmark, enter,
    series::{Anchor, BucketId, Known},
};
use crate::{Bucket, BucketError, Buckets, first_answer, read_named};

const ACCEPTED: &str = "anchors/accepted";
const BETWEEN_TRIES: Duration = Duration::from_millis(250);

/// What a process knew to be in each of its cluster's buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    anchors: BTreeMap<BucketId, Vec<Anchor>>,
    landmarks: BTreeMap<BucketId, Landmark>,
    /// The lines that its process found as it started.
    accepted: BTreeSet<String>,
    /// A running process reads no line, so dates tell whether any other is older than the note.
    pub made_ms: u64,
}

impl Note {
    pub fn is_news_after(&self, earlier: &Self) -> bool {
        *earlier != Self { made_ms: earlier.made_ms, ..self.clone() }
    }
}

fn date_of(line: &str) -> Option<u64> {
    line.split_once(' ')?.0.parse().ok()
}

impl Record for Note {
    const MAGIC: [u8; 4] = *b"LHin";
}

impl Buckets {
    /// It differs between clusters, so that a visit to another leaves this one's note as it is.
    pub fn note_name(&self) -> String {
        format!("anchors-{:016x}", self.control().entrance().map_or(0, |entrance| entrance.control))
    }

    /// `None` while there is nothing to lose.
    pub fn note(&self) -> Option<Note> {
        let entrance = self.control().entrance()?;
        let (knowledge, made_ms) = (&entrance.knowledge, entrance.env.wall_ms());
        let all = |(bucket, known): (&BucketId, &Known)| (*bucket, known.all().collect());
        let anchors = knowledge.buckets.lock().as_ref()?.iter().map(all).collect();
        let landmarks = knowledge.landmarks.borrow().clone();
        Some(Note { anchors, landmarks, accepted: knowledge.accepted.lock().clone(), made_ms })
    }

    /// Waits until a slot is saved after this call.
    pub fn next_landmark(&self) -> impl Future<Output = ()> + use<> {
        let all = self.control().entrance().map(|entrance| entrance.knowledge.landmarks.subscribe());
        async move {
            let Some(mut all) = all else { return std::future::pending().await };
            _ = all.changed().await;
        }
    }

    /// For a process that starts. It waits, and objects, for as long as the control bucket is older than its last note.
    pub async fn recall(&self, note: Note) {
        let Some(entrance) = self.control().entrance().filter(|_| !flaw("no-note")) else { return };
        let (env, knowledge, control) = (&entrance.env, &entrance.knowledge, self.control());
        let known = |(bucket, anchors): (BucketId, Vec<Anchor>)| {
            let mut known = Known::default();
            known.since = env.now();
            anchors.into_iter().for_each(|anchor| known.hear(env.now(), anchor));
            (bucket, known)
        };
        *knowledge.accepted.lock() = note.accepted;
        *knowledge.buckets.lock() =
            (!note.anchors.is_empty()).then(|| note.anchors.into_iter().map(known).collect());
        knowledge.landmarks.send_replace(note.landmarks.clone());
        *knowledge.recalled.lock() = note.landmarks;
        // A line that is added during the wait is later than the note, whatever the clocks say.
        let mut made_ms = note.made_ms;
        loop {
            // If the file is there, this asks for no anchor.
            let mut answer = first_answer(env, 0, || control.get_named(ACCEPTED)).await;
            if let Ok(lines) = &answer {
                for line in String::from_utf8_lossy(lines).lines() {
                    if knowledge.accepted.lock().insert(line.into())
                        && date_of(line).is_none_or(|at| at >= made_ms)
                    {
                        *knowledge.buckets.lock() = None;
                        knowledge.recalled.lock().clear();
                        knowledge.landmarks.send_modify(BTreeMap::clear);
                    }
                }
                made_ms = 0;
                answer = first_answer(env, 0, || control.get(ACCEPTED)).await;
            }
            if !matches!(answer, Err(BucketError::Unavailable(_))) {
                return;
            }
            let listed =
                first_answer(env, 0, || control.glance(ANCHORS, &ACCEPTED[..ACCEPTED.len() - 1])).await;
            if listed.is_ok_and(|files| files.iter().all(|file| file.key != ACCEPTED)) {
                made_ms = 0;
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
    let lines = bytes::Bytes::from(
        [&earlier[..], format!("{} {:016x}\n", env.wall_ms(), env.random()).as_bytes()].concat(),
    );
    first_answer(env, 0, || control.put(ACCEPTED, lines.clone())).await
}
