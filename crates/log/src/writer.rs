//! Appends to a log, with a few puts in flight, and confirms only the contiguous prefix.
//!
//! | Module | Job |
//! | --- | --- |
//! | `prefix` | Which slots are saved, given their verdicts |
//! | `sight` | What a listing proves about the store that has them |
//! | `resolve` | Sends a slot, and copies of it, until it has a verdict |
//! | `pace`, `lookout` | When to send puts, and listings |
//!
//! The first two are all that safety rests on here, besides never giving a slot other bytes.

mod lookout;
mod pace;
mod prefix;
mod resolve;
mod samples;
mod sight;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{OptionFuture, try_join_all},
};
use leasehold_bucket::BucketError;
use leasehold_model::{Slot, Tick};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub use self::prefix::MAX_WINDOW;
use self::{
    lookout::Lookout,
    pace::Pace,
    prefix::{Prefix, Verdict},
    resolve::resolve,
    sight::{Neighbour, Sight},
};
use crate::{
    Entry, Log,
    entry::HEADER_BYTES,
    first_answer,
    search::{SIGNPOST, SIGNPOSTS, is_trimmed, signposts_between, trimmed_between},
};

/// How long a put may go unanswered before it counts as failing, and the same bytes are sent beside
/// it whatever the [`Pace`] allows.
const HEDGE_AFTER: Duration = Duration::from_millis(500);

/// A crawl ends with a slot that is confirmed in less than this, or with as long a rest.
const SLOW_SLOT: Duration = Duration::from_secs(2);
/// How long a log that has crawled for that long may seem to stand still. A narrow link has seconds of bytes queued.
const LONGEST_LULL: Duration = Duration::from_secs(3);

/// A copy of a put is taken to have landed by then, if it ever does. A later one leaves its slot until the log ends.
const LATEST_LANDING: Duration = Duration::from_secs(60);
const MOST_REPEATED: usize = 4096;
/// A gradual trim deletes this many slots at a time, or more if it would otherwise take over [`MOST_STEPS`].
const SLOTS_A_STEP: usize = 16;
const MOST_STEPS: usize = 64;
const TRIM_STEP: Duration = Duration::from_millis(50);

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

#[derive(Default)]
struct Sent {
    first_sent: Tick,
    /// When it last landed or was read back. The wait for the look that follows is a new one.
    answered_at: Option<Tick>,
    /// When the attempt that saved it was answered.
    landed_at: Tick,
    /// It waits only for its look.
    has_landed: bool,
    bytes: u64,
    puts: u32,
    is_failing: bool,
    /// When the listing that it wanted ahead of its put's answer was sent.
    listed_at: Option<Tick>,
    /// When the last listing that failed to show it was sent.
    unlisted_at: Option<Tick>,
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
    prefix: Prefix<Sent>,
    /// `None` until the log is marked as one with signposts.
    trimmed: Option<Slot>,
    /// Saved slots that were put more than once, and when. A late copy brings such a slot back after its trim.
    repeated: VecDeque<(Slot, Tick)>,
    pace: Pace,
    sight: Sight,
    lookout: Lookout,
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
        let times = self.prefix.unsaved().flat_map(|sent| &sent.movement).map(|movement| movement.moved_at());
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
        self.prefix.ours().any(|later| later.first_sent >= still_since + HEDGE_AFTER)
    }

    /// Slots that wait only for their looks don't count, up to another window of them.
    fn is_hindered(&self, window: usize) -> bool {
        let landed = self.prefix.unsaved().take_while(|sent| sent.has_landed).count();
        self.prefix.unsaved().nth(landed).is_some_and(|oldest| oldest.is_failing)
            || self.prefix.in_flight() >= (window + landed.min(window)).min(MAX_WINDOW)
    }
}

struct Shared {
    log: Log,
    window: usize,
    state: Mutex<State>,
    progress: watch::Sender<Progress>,
    /// A slot has landed, or has a verdict.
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
        self.0.state.lock().prefix.next_slot()
    }

    /// How many slots are sent and not yet confirmed.
    pub fn in_flight(&self) -> usize {
        self.0.state.lock().prefix.in_flight()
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
        state.crawling_since.filter(|_| state.prefix.in_flight() > 0)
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
        state.landings.get(state.prefix.saved_through().0.checked_sub(slot.next().0)? as usize).copied()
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
        let (saved_through, at) = (state.prefix.saved_through(), log.env.now());
        if state.prefix.in_flight() == 0 && at - state.last_saved >= SLOW_SLOT {
            state.crawling_since = None;
        }
        let bytes = (HEADER_BYTES + payload.len()) as u64;
        let slot = state.prefix.append(Sent { first_sent: at, landed_at: at, bytes, ..Sent::default() });
        drop(state);
        let bytes = Entry::Segment { saved_through, payload }.encode(slot);
        log.env.spawn(resolve(log.clone(), Arc::downgrade(&self.0), slot, bytes).map(drop));
        slot
    }

    /// Deletes the slots below `below`, but for signposts, as far as that is safe yet. Slot 0 is kept
    /// for good, so that no rival can start the same log again. After an error, call it again later.
    pub async fn trim(&self, below: Slot) -> Result<(), BucketError> {
        self.trim_in_steps(below, 1).await
    }

    /// The same, over about 3 s at most. A store that deletes hundreds of files at once is slow with puts meanwhile.
    pub async fn trim_gradually(&self, below: Slot) -> Result<(), BucketError> {
        self.trim_in_steps(below, if leasehold_model::knob!("BULK", 0) == 1 { 1 } else { MOST_STEPS }).await
    }

    async fn trim_in_steps(&self, below: Slot, most_steps: usize) -> Result<(), BucketError> {
        let (trimmed, below, again) = {
            let (state, now) = (self.0.state.lock(), self.0.log.env.now());
            let before = state.trimmed.unwrap_or_default();
            let due =
                state.repeated.iter().take_while(|(slot, at)| *slot < before && now - *at > LATEST_LANDING);
            (state.trimmed, below.min(state.prefix.trimmable()), Vec::from_iter(due.map(|(slot, _)| *slot)))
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
        let late = again.iter().copied().filter(|slot| is_trimmed(*slot, before));
        let slots = Vec::from_iter(trimmed_between(before, below).chain(late));
        let delete = async {
            let (mut left, mut outcome, mut due) = (Vec::new(), Ok(()), None);
            for step in slots.chunks(slots.len().div_ceil(most_steps).max(SLOTS_A_STEP)) {
                OptionFuture::from(due.map(|due| log.env.sleep_until(due))).await;
                due = Some(log.env.now() + TRIM_STEP);
                // Those of a step that failed go with the next, or a flaky store would fail every long trim.
                left.extend(step);
                outcome = log.delete(left.iter().copied()).await.inspect(|()| left.clear());
            }
            outcome
        };
        futures::try_join!(delete, try_join_all(signposts_between(before, below).map(post)))?;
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
        let sent = state.prefix.get(slot)?;
        let first_sent = (sent.movement.is_some() && !state.is_overtaken(sent)).then_some(sent.first_sent)?;
        if at > first_sent {
            state.crawling_since.get_or_insert(first_sent);
        }
        let until = at + state.patience(patience);
        if state.crawling_since.is_none() || until <= self.log.env.now() {
            return None;
        }
        drop(state);
        self.note_failing(slot, false);
        Some(until)
    }

    /// Returns whether no other slot is on its way.
    fn note_put(&self, slot: Slot) -> bool {
        let mut state = self.state.lock();
        if let Some(sent) = state.prefix.undecided(slot) {
            sent.puts = sent.puts.saturating_add(1);
        }
        state.prefix.in_flight() == 1
    }

    fn note_answer(&self, slot: Slot) -> Option<Tick> {
        let (mut state, now) = (self.state.lock(), self.log.env.now());
        let sent = state.prefix.undecided(slot)?;
        (sent.answered_at, sent.has_landed) = (Some(now), true);
        self.publish(&mut state);
        Some(now)
    }

    fn note_failing(&self, slot: Slot, is_failing: bool) {
        let mut state = self.state.lock();
        if let Some(sent) = state.prefix.undecided(slot) {
            sent.is_failing = is_failing;
        }
        self.publish(&mut state);
    }

    fn decide(&self, slot: Slot, verdict: Verdict) {
        let (state, now) = (&mut *self.state.lock(), self.log.env.now());
        // The slots that this saves take their movements with them.
        state.moved_at();
        let Some(sent) = state.prefix.undecided(slot) else { return };
        sent.is_failing = false;
        if verdict == Verdict::Ours {
            state.sight.note_ours(Neighbour::new((slot, sent.bytes), sent.first_sent, now));
            state.pace.saved();
        }
        for (slot, saved) in state.prefix.decide(slot, verdict) {
            if saved.puts > 1 && state.repeated.len() < MOST_REPEATED {
                state.repeated.push_back((slot, now));
            }
            state.last_saved = now;
            let landing = state.landings.front().map_or(saved.landed_at, |last| saved.landed_at.max(*last));
            state.landings.push_front(landing);
            state.landings.truncate(MAX_WINDOW);
            if now - saved.first_sent < SLOW_SLOT {
                state.crawling_since = None;
            }
        }
        self.publish(state);
    }

    fn publish(&self, state: &mut State) {
        // After a lull, a copy gets as long to be answered as it does on a wide link.
        let moved_at = state.moved_at() + state.patience(HEDGE_AFTER).saturating_sub(HEDGE_AFTER);
        let failing = state.prefix.unsaved().next().filter(|oldest| oldest.is_failing);
        let now = Progress {
            saved_through: state.prefix.saved_through(),
            deposed: state.prefix.is_deposed(),
            failing_since: failing.map(|sent| sent.answered_at.unwrap_or(sent.first_sent).max(moved_at)),
        };
        self.progress.send_if_modified(|before| std::mem::replace(before, now) != now);
        self.news.notify_waiters();
    }
}
