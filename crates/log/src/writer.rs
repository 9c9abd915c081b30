//! Appends to a log, with a few puts in flight, and confirms only the contiguous prefix.
//!
//! A timeout, 409 or 412 is not an answer: the put may have landed. So a slot is never given up or
//! given other bytes. It is sent again, or read back, until it is known to be ours or someone
//! else's. An outage therefore leaves no gap.

mod pace;
mod sight;

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, try_join_all},
    stream::{self, FuturesUnordered},
};
use leasehold_bucket::{
    BYTES_PER_SECOND, Backoff, BucketError, LandedSlot, after_refusal, on_answer, with_proof,
};
use leasehold_model::{Slot, Tick, flaw};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use self::{
    pace::Pace,
    sight::{Neighbour, Sight},
};
use crate::{
    Entry, Log, first_answer,
    search::{SIGNPOST, SIGNPOSTS, is_trimmed, signposts_between, trimmed_between},
};

/// No slot is sent this far past the saved prefix. A sealer's stride outgrows it.
pub const MAX_WINDOW: usize = 64;
/// How long a put may go unanswered before it counts as failing, and the same bytes are sent beside
/// it whatever the [`Pace`] allows.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// How many of those times each further attempt waits. A node is dismissed once its log has stalled
/// for 2 s, and a few lost answers must not be enough for that.
const HEDGE_WAITS: &[f64] = &[1.0, 1.0, 1.0, 4.0, 8.0];
/// A store that has just been quick can bear two more attempts in that time.
const QUICK_HEDGE_WAITS: &[f64] = &[1.0, 1.0, 1.0, 0.3, 0.3, 4.0, 8.0];

/// A crawl ends with a slot that is confirmed in less than this, or with as long a rest.
const SLOW_SLOT: Duration = Duration::from_secs(2);
/// How long a log that has crawled for that long may seem to stand still. A narrow link has seconds of bytes queued.
const LONGEST_LULL: Duration = Duration::from_secs(3);

/// A copy of a put is taken to have landed by then, if it ever does. A later one leaves its slot until the log ends.
const LATEST_LANDING: Duration = Duration::from_secs(60);
const MOST_REPEATED: usize = 4096;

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
    /// When the slot `saved_through` was first sent or the log was last seen to move, if an attempt has failed or is overdue.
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
    first_sent: Tick,
    /// When it last landed or was read back. The wait for the look that follows is a new one.
    answered_at: Option<Tick>,
    /// When the attempt that saved it was answered.
    landed_at: Tick,
    /// It waits only for its look.
    has_landed: bool,
    bytes: usize,
    puts: u32,
    /// A listing has shown it, so it waits for no look.
    is_seen: bool,
    saved_through: Slot,
    outcome: Outcome,
    /// `None` once the store has taken its bytes and refused them. To send it is then no sign that it will be saved.
    movement: Option<leasehold_bucket::Progress>,
}

impl Sent {
    /// When its checks are overdue, if it has landed.
    fn checked_by(&self, patience: Duration) -> Option<Tick> {
        let at = self.answered_at.filter(|_| self.has_landed && self.puts <= 2)?;
        Some(at + (at - self.first_sent).mul_f64(2.5).clamp(patience, 3 * patience))
    }
}

#[derive(Default)]
struct State {
    saved_through: Slot,
    /// The slots from `saved_through` on.
    sent: VecDeque<Sent>,
    /// The highest `saved_through` in a saved segment. A sealer can tell that slots below it
    /// were trimmed rather than never written.
    trimmable: Slot,
    /// `None` until the log is marked as one with signposts.
    trimmed: Option<Slot>,
    /// Saved slots that were put more than once, and when. A late copy brings such a slot back after its trim.
    repeated: VecDeque<(Slot, Tick)>,
    pace: Pace,
    sight: Sight,
    crawling_since: Option<Tick>,
    moved_at: Tick,
    last_saved: Tick,
    /// For each of the last slots to be saved, newest first, a time by which it and all before it had landed.
    landings: VecDeque<Tick>,
    is_abandoned: bool,
}

impl State {
    /// When any of the puts last moved. They share a link unevenly, so one that stands still may be waiting its turn.
    fn moved_at(&mut self) -> Tick {
        let times = self.sent.iter().flat_map(|sent| &sent.movement).map(|movement| movement.moved_at());
        self.moved_at = times.fold(self.moved_at, Tick::max);
        self.moved_at
    }

    /// How long a put may stand still, if `usual` is the time on a wide link.
    fn patience(&self, usual: Duration) -> Duration {
        let is_narrow = self.crawling_since.is_some_and(|since| self.moved_at >= since + SLOW_SLOT);
        if is_narrow { usual.max(LONGEST_LULL) } else { usual }
    }

    /// Whether a later slot is saved that was sent well after this one last moved. Then this one is not waiting its turn.
    fn is_overtaken(&self, slot: &Sent) -> bool {
        let still_since = slot.movement.iter().map(|it| it.moved_at()).fold(slot.first_sent, Tick::max);
        self.sent
            .iter()
            .any(|later| later.outcome == Outcome::Ours && later.first_sent >= still_since + HEDGE_AFTER)
    }

    /// Slots that wait only for their looks don't count, up to another window of them.
    fn is_hindered(&self, window: usize) -> bool {
        let landed = self.sent.iter().take_while(|sent| sent.has_landed).count();
        self.sent.get(landed).is_some_and(|oldest| oldest.outcome == Outcome::Failing)
            || self.sent.len() >= (window + landed.min(window)).min(MAX_WINDOW)
    }

    fn sent_mut(&mut self, slot: Slot) -> Option<&mut Sent> {
        self.sent.get_mut(slot.0.checked_sub(self.saved_through.0)? as usize)
    }
}

struct Shared {
    log: Log,
    window: usize,
    state: Mutex<State>,
    progress: watch::Sender<Progress>,
    /// A slot has landed, or has an outcome.
    news: Notify,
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
        LogWriter(Arc::new(Shared {
            log: self.clone(),
            window,
            state: Mutex::default(),
            progress,
            news: Notify::new(),
        }))
    }
}

impl LogWriter {
    pub fn log(&self) -> &Log {
        &self.0.log
    }

    /// Sends no early copy of a put within `delay`, for a log whose content is being saved elsewhere too.
    #[must_use]
    pub fn tolerating(self, delay: Duration) -> Self {
        self.0.state.lock().pace.harmless_delay = delay;
        self
    }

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

    /// Like [`Self::room`], and also waits while the oldest slot is failing. A later one could not be
    /// confirmed before it, and would only compete with it for a store that is short of capacity.
    pub async fn unhindered(&self) -> Result<(), Deposed> {
        loop {
            let news = self.0.news.notified();
            if self.0.progress.borrow().deposed {
                return Err(Deposed);
            }
            if !self.0.state.lock().is_hindered(self.0.window) {
                return Ok(());
            }
            news.await;
        }
    }

    /// The least time that should pass between appends. It grows as the store slows or refuses puts.
    pub fn gap(&self) -> Duration {
        self.0.state.lock().pace.gap()
    }

    /// Since when every slot has been slow, if one is being sent and a narrow link began that.
    pub fn crawling_since(&self) -> Option<Tick> {
        let state = self.0.state.lock();
        state.crawling_since.filter(|_| !state.sent.is_empty())
    }

    /// Breaks off puts that take long to send, for a writer that will confirm nothing more. A store may make a
    /// seal wait for them.
    pub fn abandon_uploads(&self) {
        self.0.state.lock().is_abandoned = true;
    }

    /// The median time of the latest puts.
    pub fn typical_put(&self) -> Duration {
        self.0.state.lock().pace.median()
    }

    /// If `slot` has lately been saved, a time by which the right store had it and every slot before it.
    pub fn landed_by(&self, slot: Slot) -> Option<Tick> {
        let state = self.0.state.lock();
        state.landings.get(state.saved_through.0.checked_sub(slot.next().0)? as usize).copied()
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
        let at = log.env.now();
        if state.sent.is_empty() && at - state.last_saved >= SLOW_SLOT {
            state.crawling_since = None;
        }
        state.sent.push_back(Sent {
            first_sent: at,
            answered_at: None,
            landed_at: at,
            has_landed: false,
            bytes: 0,
            puts: 0,
            is_seen: false,
            saved_through,
            outcome: Outcome::Pending,
            movement: None,
        });
        drop(state);
        let bytes = Entry::Segment { saved_through, payload }.encode(slot);
        log.env.spawn(resolve(log.clone(), Arc::downgrade(&self.0), slot, bytes).map(drop));
        slot
    }

    /// Deletes the slots below `below`, but for signposts, as far as that is safe yet. Slot 0 is kept
    /// for good, so that no rival can start the same log again. After an error, call it again later.
    pub async fn trim(&self, below: Slot) -> Result<(), BucketError> {
        let (trimmed, below, again) = {
            let (state, now) = (self.0.state.lock(), self.0.log.env.now());
            let before = state.trimmed.unwrap_or_default();
            let due =
                state.repeated.iter().take_while(|(slot, at)| *slot < before && now - *at > LATEST_LANDING);
            (state.trimmed, below.min(state.trimmable), Vec::from_iter(due.map(|(slot, _)| *slot)))
        };
        if trimmed.is_none() {
            self.0.log.put_mark(SIGNPOSTS).await;
        }
        let (log, before) = (&self.0.log, trimmed.unwrap_or_default());
        let post = |slot| async move {
            let signpost = Entry::Segment { saved_through: slot, payload: SIGNPOST.into() }.encode(slot);
            let key = log.key(slot);
            first_answer(&log.env, 0, || log.bucket.put(&key, signpost.clone())).await
        };
        futures::try_join!(
            log.delete(
                trimmed_between(before, below)
                    .chain(again.iter().copied().filter(|slot| is_trimmed(*slot, before)))
            ),
            try_join_all(signposts_between(before, below).map(post))
        )?;
        let mut state = self.0.state.lock();
        state.trimmed = state.trimmed.max(Some(below));
        state.repeated.retain(|(slot, _)| Some(slot) > again.last());
        Ok(())
    }
}

impl Shared {
    /// A put that is on its way over a narrow link is not failing. Returns until when it need not be sent again.
    fn excuse(&self, slot: Slot, patience: Duration) -> Option<Tick> {
        let mut state = self.state.lock();
        let at = state.moved_at();
        let sent = state.sent.get(slot.0.checked_sub(state.saved_through.0)? as usize)?;
        let first_sent = (sent.movement.is_some() && !state.is_overtaken(sent)).then_some(sent.first_sent)?;
        if at > first_sent {
            state.crawling_since.get_or_insert(first_sent);
        }
        let until = at + state.patience(patience);
        if state.crawling_since.is_none() || until <= self.log.env.now() {
            return None;
        }
        drop(state);
        self.record(slot, Outcome::Pending);
        Some(until)
    }

    /// Returns whether no other slot is on its way.
    fn note_put(&self, slot: Slot, bytes: usize) -> bool {
        let mut state = self.state.lock();
        if let Some(sent) = state.sent_mut(slot) {
            (sent.bytes, sent.puts) = (bytes, sent.puts.saturating_add(1));
        }
        state.sent.len() == 1
    }

    fn note_answer(&self, slot: Slot) -> Option<Tick> {
        let mut state = self.state.lock();
        let sent = state.sent_mut(slot)?;
        (sent.answered_at, sent.has_landed) = (Some(self.log.env.now()), true);
        let is_failing = sent.outcome == Outcome::Failing;
        drop(state);
        self.news.notify_waiters();
        // Only this slot's own task changes its outcome, and that is the caller.
        if is_failing {
            self.record(slot, Outcome::Failing);
        }
        Some(self.log.env.now())
    }

    fn record(&self, slot: Slot, outcome: Outcome) {
        let mut state = self.state.lock();
        let Some(index) = slot.0.checked_sub(state.saved_through.0) else { return };
        state.sent[index as usize].outcome = outcome;
        // After a lull, a copy gets as long to be answered as it does on a wide link.
        let moved_at = state.moved_at() + state.patience(HEDGE_AFTER).saturating_sub(HEDGE_AFTER);
        if outcome == Outcome::Ours {
            state.pace.saved();
            let Sent { first_sent, answered_at, bytes, is_seen, .. } = state.sent[index as usize];
            state.sight.highest =
                state.sight.highest.max(Some(Neighbour::new(slot, bytes, first_sent, self.log.env.now())));
            if let Some(answered_at) = answered_at.filter(|_| !is_seen) {
                // The look, and the reading back.
                state.sight.looked((self.log.env.now() - answered_at) / 2);
            }
        }
        if outcome == Outcome::Ours && flaw("confirm-out-of-order") {
            state.sent.iter_mut().take(index as usize).for_each(|sent| sent.outcome = Outcome::Ours);
        }
        while let Some(saved) = state.sent.pop_front_if(|sent| sent.outcome == Outcome::Ours) {
            if saved.puts > 1 && state.repeated.len() < MOST_REPEATED {
                let repeated = (state.saved_through, self.log.env.now());
                state.repeated.push_back(repeated);
            }
            state.saved_through = state.saved_through.next();
            state.trimmable = saved.saved_through;
            state.last_saved = self.log.env.now();
            let landing = state.landings.front().map_or(saved.landed_at, |last| saved.landed_at.max(*last));
            state.landings.push_front(landing);
            state.landings.truncate(MAX_WINDOW);
            if state.last_saved - saved.first_sent < SLOW_SLOT {
                state.crawling_since = None;
            }
        }
        let oldest = state.sent.front();
        let now = Progress {
            saved_through: state.saved_through,
            deposed: oldest.is_some_and(|sent| sent.outcome == Outcome::Taken),
            failing_since: oldest
                .filter(|sent| sent.outcome == Outcome::Failing)
                .map(|sent| sent.answered_at.unwrap_or(sent.first_sent).max(moved_at)),
        };
        self.progress.send_if_modified(|before| std::mem::replace(before, now) != now);
        self.news.notify_waiters();
    }
}

/// Finds out whose the slot is, however long that takes.
async fn resolve(log: Log, writer: Weak<Shared>, slot: Slot, bytes: Bytes) -> Option<()> {
    let (env, key, first_sent) = (&log.env, log.key(slot), log.env.now());
    let transfer = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND);
    let patience = HEDGE_AFTER + transfer;
    let movement = leasehold_bucket::Progress::new(env);
    writer.upgrade()?.state.lock().sent_mut(slot)?.movement = Some(movement.clone());
    // A put that was refused has left the slot in no store.
    let unrefused = watch::Sender::new(0_u32);
    let is_shown = watch::Sender::new(false);
    let send = || {
        unrefused.send_modify(|puts| *puts += 1);
        let is_alone = writer.upgrade().is_some_and(|shared| shared.note_put(slot, bytes.len()));
        let proof = sight::watch_for(&writer, slot, bytes.len(), &is_shown);
        let (log, key, bytes, writer, unrefused) = (&log, &key, &bytes, &writer, &unrefused);
        movement.watch(async move {
            let (began, own) = (env.now(), leasehold_bucket::Progress::new(env));
            let (told, answered_at) = (writer.clone(), Arc::new(Mutex::new(None)));
            let noted = answered_at.clone();
            let tell = move || *noted.lock() = told.upgrade().and_then(|shared| shared.note_answer(slot));
            let attempt = attempt(log, key, bytes, proof.map(FutureExt::boxed), unrefused);
            let answer = own.watch(on_answer(tell, attempt)).await;
            if let Some(shared) = writer.upgrade() {
                let mut state = shared.state.lock();
                if let Some(sent) = state.sent_mut(slot).filter(|sent| sent.outcome != Outcome::Ours) {
                    (sent.has_landed, sent.landed_at) =
                        (answer.is_ok(), answered_at.lock().unwrap_or(env.now()));
                }
                if answer.is_ok() {
                    state.pace.answered((env.now() - began).saturating_sub(transfer), is_alone);
                } else if own.moved_at() != Tick::default() {
                    state.sent_mut(slot).into_iter().for_each(|sent| sent.movement = None);
                }
            }
            answer
        })
    };
    let mut attempts = FuturesUnordered::from_iter([send()]);
    // On a very slow store, an attempt that has been given up may yet be the first to end.
    let mut given_up = FuturesUnordered::new();
    let late_after = writer.upgrade()?.state.lock().pace.late_after();
    let waits = if writer.upgrade()?.state.lock().pace.is_quick() { QUICK_HEDGE_WAITS } else { HEDGE_WAITS };
    let early =
        late_after.into_iter().flat_map(|late| [(late + transfer, false), (2 * late + transfer, true)]);
    let mut early = early.filter(|(after, _)| *after < patience).peekable();
    let (mut overdue_at, mut resends) = (first_sent + patience, 0);
    let (mut backoff, mut reported) = (Backoff::default(), false);
    let outcome = loop {
        let due = early.peek().map_or(overdue_at, |(after, _)| first_sent + *after);
        let answer = {
            let late = given_up.by_ref().filter(|answer: &Result<_, _>| std::future::ready(answer.is_ok()));
            env.timeout(due - env.now(), stream::select(&mut attempts, late).select_next_some()).await
        };
        let answer = match answer {
            Ok(Ok(Outcome::Ours)) => {
                let was_sent_once = *unrefused.borrow() == 1;
                let (landmark, content) = (log.landmark(slot, &bytes), bytes.clone());
                let landed = LandedSlot { landmark, content, first_sent, was_sent_once };
                let mut confirmed = pin!(log.bucket.confirm(landed));
                Ok(match confirmed.as_mut().now_or_never() {
                    Some(confirmed) => confirmed,
                    None => {
                        // The store has the slot, so the wait must not pass for a failing log.
                        writer.upgrade()?.record(slot, Outcome::Pending);
                        confirmed.await
                    }
                }
                .map(|()| Outcome::Ours))
            }
            answer => answer,
        };
        let shared = writer.upgrade()?;
        match answer {
            Ok(Ok(outcome)) => {
                shared.record(slot, outcome);
                break outcome;
            }
            // The store may turn a copy away because the first is still being written.
            Ok(Err(_)) if resends == 0 && !attempts.is_empty() => continue,
            Ok(Err(cause)) => {
                shared.state.lock().pace.refused(first_sent, env.now());
                shared.record(slot, Outcome::Failing);
                drop(shared);
                if !std::mem::replace(&mut reported, true) {
                    tracing::warn!(key, %cause, "a log put failed; sending it again");
                }
                backoff.wait(env).await;
            }
            Err(_) => {
                if let Some(until) = shared.excuse(slot, patience) {
                    if shared.state.lock().is_abandoned {
                        return None;
                    }
                    early.by_ref().for_each(drop);
                    overdue_at = until.min(env.now() + patience);
                    continue;
                }
                if let Some((_, is_very_late)) = early.next() {
                    if attempts.len() == 1 && shared.state.lock().pace.allows_copy(is_very_late) {
                        metrics::counter!("leasehold_log_early_copies_total").increment(1);
                        attempts.push(send());
                    }
                    continue;
                }
                // The look and the reading back take twice as long as a put.
                let checked_by =
                    shared.state.lock().sent_mut(slot).and_then(|sent| sent.checked_by(patience));
                if let Some(until) = checked_by.filter(|until| *until > env.now()) {
                    shared.record(slot, Outcome::Pending);
                    overdue_at = until;
                    continue;
                }
                shared.record(slot, Outcome::Failing);
                // Attempts on dead connections must not keep a fresh one from being made.
                if attempts.len() >= waits.len() {
                    given_up = std::mem::take(&mut attempts);
                }
            }
        }
        early.by_ref().for_each(drop);
        resends += 1;
        attempts.push(send());
        overdue_at = env.now() + patience.mul_f64(waits[attempts.len().min(waits.len()) - 1]);
    };
    // On a slow store every put gets a copy, and there would be no landmark.
    let once_refused = async {
        if outcome == Outcome::Ours && unrefused.subscribe().wait_for(|puts| *puts == 1).await.is_ok() {
            let shared = writer.upgrade()?;
            let landmark = &mut shared.state.lock().sight.landmark;
            *landmark = Some(Neighbour::new(slot, bytes.len(), first_sent, env.now())).max(*landmark);
        }
        Some(())
    };
    // To cancel a request closes its connection, and would hide how slow the store can be.
    let rest = futures::future::join(stream::select(attempts, given_up).count(), once_refused);
    env.timeout(patience + (env.now() - first_sent).min(LONGEST_LULL), rest).await.ok().map(drop)
}

async fn attempt(
    log: &Log,
    key: &str,
    bytes: &Bytes,
    proof: Option<BoxFuture<'static, bool>>,
    unrefused: &watch::Sender<u32>,
) -> Result<Outcome, BucketError> {
    if flaw("plain-puts") {
        return log.bucket.put(key, bytes.clone()).await.map(|()| Outcome::Ours);
    }
    match with_proof(proof, log.bucket.create(key, bytes.clone())).await {
        Ok(()) => Ok(Outcome::Ours),
        Err(BucketError::Exists) if flaw("412-as-success") => Ok(Outcome::Ours),
        Err(BucketError::Exists) => {
            unrefused.send_modify(|puts| *puts -= 1);
            let stored = after_refusal(log.bucket.get(key)).await?;
            Ok(if stored == bytes { Outcome::Ours } else { Outcome::Taken })
        }
        Err(error) => Err(error),
    }
}
