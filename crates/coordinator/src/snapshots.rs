//! Keeps the leader's log short, by writing the state whole and deleting what lies below that.
//!
//! A large state takes seconds to write, so a term doesn't wait for its first snapshot. It begins on the one that it
//! recovered from, and logs the changes since then again:
//!
//! ```text
//! those changes ── their echo ── leading, on the earlier snapshot ── on its own ── the earlier one is deleted
//! ```
//!
//! So it never needs an earlier term's log, and at every step any one file may be lost.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use leasehold_bucket::{BucketError, Buckets};
use leasehold_control::{
    StateVersion,
    state::{Batch, State},
    term::Term,
    timing::LONG_POLL,
};
use leasehold_log::{Deposed, LogWriter, SealedLog, hedged};
use leasehold_model::{Env, Slot, record::Record};

use super::{
    duties::mend_claim,
    leadership::Leadership,
    stored::{Base, Entry, SNAPSHOTS, snapshot_keys},
};

/// An earlier term's snapshot, and all the changes since.
pub(super) struct Inheritance {
    pub term: Term,
    pub changes: Batch,
}

/// Where a term's state begins.
pub(super) struct Opening {
    pub base: Base,
    /// The first slot that names the base, and the state before that.
    pub slot: Slot,
    state: State,
}

impl Opening {
    /// With no inheritance, the term must have saved a snapshot of `state`.
    pub fn log(writer: &LogWriter, state: State, inheritance: Option<Inheritance>) -> Self {
        let mut base = Base { version: state.version, slot: writer.next_slot(), earlier_term: None };
        if let Some(Inheritance { term, changes }) = inheritance {
            (base.version, base.earlier_term) = (changes.after, Some(term));
            if !changes.changes.is_empty() {
                let (bytes, blank) = (Some(changes.encode()), Entry::before_base());
                writer.append(Entry { batch: bytes.clone(), ..blank.clone() }.encode());
                writer.append(Entry { echo: bytes, ..blank }.encode());
            }
        }
        Self { base, slot: writer.next_slot(), state }
    }
}

pub(super) async fn save(env: &Env, buckets: &Buckets, term: Term, state: &State) -> Bytes {
    let bytes = encode(env, state.clone()).await;
    put(env, buckets, term, state.version, &bytes).await;
    bytes
}

async fn encode(env: &Env, state: State) -> Bytes {
    env.offload(move || state.encode()).await
}

async fn put(env: &Env, buckets: &Buckets, term: Term, version: StateVersion, bytes: &Bytes) {
    let put = |key| hedged(env, bytes.len() as u64, move || buckets.control().put(key, bytes.clone()));
    let keys = snapshot_keys(term, version);
    join_all(keys.iter().map(String::as_str).map(put)).await;
}

/// Moves the base up, and deletes what lies below it once two entries that say so are saved, so that
/// either may be lost.
pub(super) async fn compact(
    leadership: Arc<Leadership>,
    every_slots: u64,
    opening: Opening,
    mut earlier_terms: Vec<SealedLog>,
) -> Result<(), Deposed> {
    let (env, mut base, mut announced) = (&leadership.env, opening.base, opening.slot);
    let mut first = base.earlier_term.map(|_| env.task(first_base(leadership.clone(), opening)));
    loop {
        leadership.saved(announced.next()).await?;
        let deleting = env.timeout(4 * LONG_POLL, delete_below(&leadership, base, &mut earlier_terms));
        if let Ok(Err(cause)) = deleting.await {
            tracing::warn!(%cause, "can't trim the coordinator's log yet");
        }
        base = match first.take() {
            Some(first) => first.await,
            None => next_base(&leadership, base, every_slots).await?,
        };
        let mut core = leadership.core.lock();
        (core.base, announced) = (base, leadership.writer.next_slot());
    }
}

async fn first_base(leadership: Arc<Leadership>, Opening { slot, state, .. }: Opening) -> Base {
    let (Leadership { env, buckets, claim, feed, .. }, version) = (&*leadership, state.version);
    let bytes = encode(env, state).await;
    feed.send_modify(|feed| feed.set_snapshot(version, bytes.clone()));
    put(env, buckets, claim.term, version, &bytes).await;
    Base { version, slot, earlier_term: None }
}

async fn next_base(leadership: &Leadership, base: Base, every_slots: u64) -> Result<Base, Deposed> {
    leadership.saved(Slot(base.slot.0 + every_slots)).await?;
    let (state, slot) = leadership.core.lock().logged.clone();
    if state.version != base.version {
        let snapshot = save(&leadership.env, &leadership.buckets, leadership.claim.term, &state).await;
        leadership.saved(slot).await?;
        leadership.publish_below(slot);
        leadership.feed.send_if_modified(|feed| (feed.set_snapshot(state.version, snapshot), false).1);
    }
    Ok(Base { version: state.version, slot, earlier_term: None })
}

async fn delete_below(
    leadership: &Leadership,
    base: Base,
    earlier_terms: &mut Vec<SealedLog>,
) -> Result<(), BucketError> {
    let bucket = leadership.buckets.control();
    let [current, _] = snapshot_keys(base.earlier_term.unwrap_or(leadership.claim.term), base.version);
    mend_claim(leadership).await?;
    leadership.writer.trim(base.slot).await?;
    let snapshots = bucket.list(SNAPSHOTS).await?.into_iter().map(|file| file.key);
    bucket.delete(snapshots.filter(|key| *key < current).collect()).await?;
    while let Some(log) = earlier_terms.last() {
        log.discard().await?;
        earlier_terms.pop();
    }
    Ok(())
}
