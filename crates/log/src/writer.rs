//! Appends to a log, with a few puts in flight, and confirms only the contiguous prefix.
//!
//! A timeout, 409 or 412 is not an answer: the put may have landed. So a slot is never given up or
//! given other bytes. It is sent again, or read back, until it is known to be ours or someone
//! else's. An outage therefore leaves no gap.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_bucket::{Backoff, BucketError};
use leasehold_model::{Slot, Tick, flaw};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{Entry, Log};

/// No slot is sent this far past the saved prefix. A sealer's stride outgrows it.
pub const MAX_WINDOW: usize = 64;
/// How long a put may go unanswered before the same bytes are sent beside it.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// Large segments get longer, as if the store took this many bytes a second.
const HEDGE_BYTES_PER_SECOND: f64 = 8e6;
/// How many of those times each further attempt waits. A node is dismissed once its log has stalled
/// for 2 s, and a few lost answers must not be enough for that.
const HEDGE_WAITS: [u32; 5] = [1, 1, 1, 4, 8];

/// The log was sealed, or another writer took the slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the log is sealed")]
pub struct Deposed;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Every slot below this one is saved.
    pub saved_through: Slot,
    /// The slot `saved_through` is not ours, so nothing more will be saved.
    pub deposed: bool,
    /// When the slot `saved_through` was first sent, if an attempt has failed or is overdue.
    pub failing_since: Option<Tick>,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Pending,
    Failing,
    Ours,
    Taken,
}

struct Sent {
    at: Tick,
    saved_through: Slot,
    outcome: Outcome,
}

#[derive(Default)]
struct State {
    saved_through: Slot,
    /// The slots from `saved_through` on.
    sent: VecDeque<Sent>,
    /// The highest `saved_through` in a saved segment. A sealer can tell that slots below it
    /// were trimmed rather than never written.
    trimmable: Slot,
    trimmed: Slot,
}

struct Shared {
    log: Log,
    window: usize,
    state: Mutex<State>,
    progress: watch::Sender<Progress>,
}

/// A log's one writer. Puts stop being sent again once every clone is dropped.
#[derive(Clone)]
pub struct LogWriter(Arc<Shared>);

impl Log {
    /// Starts writing at slot 0, with up to `window` slots unconfirmed.
    ///
    /// Rivals may race for slot 0 if their payloads differ, and if each waits for that slot to be
    /// saved before it appends another. The losers are deposed.
    pub fn writer(&self, window: usize) -> LogWriter {
        assert!((1..=MAX_WINDOW).contains(&window));
        let progress = watch::Sender::default();
        LogWriter(Arc::new(Shared { log: self.clone(), window, state: Mutex::default(), progress }))
    }
}

impl LogWriter {
    /// The slot that the next append will take. Nothing has been sent for it yet.
    pub fn next_slot(&self) -> Slot {
        let state = self.0.state.lock();
        Slot(state.saved_through.0 + state.sent.len() as u64)
    }

    /// How many slots are sent and not yet confirmed.
    pub fn in_flight(&self) -> usize {
        self.0.state.lock().sent.len()
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.0.progress.subscribe()
    }

    /// Waits until the window has room for an append.
    pub async fn room(&self) -> Result<(), Deposed> {
        match self.next_slot().0.checked_sub(self.0.window as u64) {
            Some(oldest) => self.saved(Slot(oldest)).await,
            None if self.0.progress.borrow().deposed => Err(Deposed),
            None => Ok(()),
        }
    }

    /// Waits until `slot` and every slot before it are saved.
    pub async fn saved(&self, slot: Slot) -> Result<(), Deposed> {
        let mut progress = self.progress();
        let settled = progress.wait_for(|now| now.saved_through > slot || now.deposed).await;
        settled.is_ok_and(|now| now.saved_through > slot).then_some(()).ok_or(Deposed)
    }

    /// Sends a segment. The caller has waited for [`Self::room`].
    pub fn append(&self, payload: Bytes) -> Slot {
        let log = &self.0.log;
        let mut state = self.0.state.lock();
        assert!(state.sent.len() < MAX_WINDOW, "appended to a log without waiting for room");
        let saved_through = state.saved_through;
        let slot = Slot(saved_through.0 + state.sent.len() as u64);
        state.sent.push_back(Sent { at: log.env.now(), saved_through, outcome: Outcome::Pending });
        drop(state);
        let bytes = Entry::Segment { saved_through, payload }.encode(slot);
        log.env.spawn(resolve(log.clone(), Arc::downgrade(&self.0), slot, bytes));
        slot
    }

    /// Deletes the slots below `below`, as far as that is safe yet. Slot 0 is kept for good, so
    /// that no rival can start the same log again. After an error, call it again later.
    pub async fn trim(&self, below: Slot) -> Result<(), BucketError> {
        let slots = {
            let state = self.0.state.lock();
            state.trimmed.0.max(1)..below.min(state.trimmable).0
        };
        self.0.log.delete(slots.clone().map(Slot)).await?;
        let mut state = self.0.state.lock();
        state.trimmed = state.trimmed.max(Slot(slots.end));
        Ok(())
    }
}

impl Shared {
    fn record(&self, slot: Slot, outcome: Outcome) {
        let mut state = self.state.lock();
        let Some(index) = slot.0.checked_sub(state.saved_through.0) else { return };
        state.sent[index as usize].outcome = outcome;
        if outcome == Outcome::Ours && flaw("confirm-out-of-order") {
            state.sent.iter_mut().take(index as usize).for_each(|sent| sent.outcome = Outcome::Ours);
        }
        while let Some(saved) = state.sent.pop_front_if(|sent| sent.outcome == Outcome::Ours) {
            state.saved_through = state.saved_through.next();
            state.trimmable = saved.saved_through;
        }
        let oldest = state.sent.front();
        let now = Progress {
            saved_through: state.saved_through,
            deposed: oldest.is_some_and(|sent| sent.outcome == Outcome::Taken),
            failing_since: oldest.filter(|sent| sent.outcome == Outcome::Failing).map(|sent| sent.at),
        };
        self.progress.send_if_modified(|before| std::mem::replace(before, now) != now);
    }
}

/// Finds out whose the slot is, however long that takes.
async fn resolve(log: Log, writer: Weak<Shared>, slot: Slot, bytes: Bytes) {
    let key = log.key(slot);
    let patience = HEDGE_AFTER + Duration::from_secs_f64(bytes.len() as f64 / HEDGE_BYTES_PER_SECOND);
    let mut attempts = FuturesUnordered::new();
    let mut backoff = Backoff::default();
    let mut reported = false;
    loop {
        if attempts.len() < HEDGE_WAITS.len() {
            attempts.push(attempt(&log, &key, &bytes));
        }
        let wait = patience * HEDGE_WAITS[attempts.len() - 1];
        let answer = log.env.timeout(wait, attempts.select_next_some()).await;
        let Some(shared) = writer.upgrade() else { return };
        shared.record(slot, if let Ok(Ok(outcome)) = answer { outcome } else { Outcome::Failing });
        drop(shared);
        match answer {
            Ok(Ok(_)) => return,
            Ok(Err(cause)) => {
                if !std::mem::replace(&mut reported, true) {
                    tracing::warn!(key, %cause, "a log put failed; sending it again");
                }
                backoff.wait(&log.env).await;
            }
            // Attempts on dead connections must not keep a fresh one from being made.
            Err(_) if attempts.len() == HEDGE_WAITS.len() => attempts.clear(),
            Err(_) => {}
        }
    }
}

async fn attempt(log: &Log, key: &str, bytes: &Bytes) -> Result<Outcome, BucketError> {
    if flaw("plain-puts") {
        return log.bucket.put(key, bytes.clone()).await.map(|()| Outcome::Ours);
    }
    match log.bucket.create(key, bytes.clone()).await {
        Ok(()) => Ok(Outcome::Ours),
        Err(BucketError::Exists) if flaw("412-as-success") => Ok(Outcome::Ours),
        Err(BucketError::Exists) => {
            Ok(if log.bucket.get(key).await? == bytes { Outcome::Ours } else { Outcome::Taken })
        }
        Err(error) => Err(error),
    }
}
