//! When to list the log's end, for the [proof](super::sight) that spares a put its look and its reading back.
//!
//! A slot wants a listing about when its put takes effect, and another once that is answered, if it is still unseen. Any
//! listing that is sent after that moment will do, and they keep a distance that grows with the time that they take. So
//! a busy log shares them, and a slow store gets fewer. If one is late, blank or fails, the look follows.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_bucket::Listed;
use leasehold_model::{Slot, Tick};
use tokio::sync::Notify;

use super::{Sent, Shared, State, pace::LONGEST_GAP, samples::Samples, sight::Question};

/// So many listings are in flight at most, while they take their usual time.
const MOST_AT_ONCE: u32 = 2;
/// The lag settles where one put in so many has a listing that came too early.
const PUTS_TO_A_WASTED_LISTING: u32 = 16;
/// A store whose listings are of no use gets one for so many slots, in case they mend.
const MOST_SKIPPED: u64 = 64;
/// An answered put waits at least this long for a listing.
const LEAST_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Lookout {
    /// Until a put has asked for a proof, the bucket may be one that needs none.
    is_needed: bool,
    puts: Samples<16>,
    listings: Samples<16>,
    last_sent: Tick,
    /// The slots below this one were in the last listing's question.
    asked_through: Slot,
    /// How long after its put a slot wants a listing.
    lag: Option<Duration>,
    /// Listings in a row that were of no use, and the first slot that may have another.
    failures: u32,
    resumes_at: Slot,
    answered: Arc<Notify>,
}

impl Lookout {
    fn adjust_lag(&mut self, was_too_early: bool) {
        let step = self.puts.median / 16;
        self.lag = self.lag.map(|lag| match was_too_early {
            true => lag + step,
            false => lag.saturating_sub(step.max(lag / 16) / (PUTS_TO_A_WASTED_LISTING - 1)),
        });
    }

    /// A look and a reading back take two puts' time at most, so a listing that takes longer has failed too.
    fn note_listing(&mut self, took: Duration, worth: Worth, next_slot: Slot) {
        self.listings.push(took);
        self.answered.notify_waiters();
        self.failures = match worth {
            Worth::TooEarly => return,
            Worth::Proof if self.listings.at_best() <= 2 * self.puts.at_worst() => 0,
            Worth::Proof | Worth::Nothing => self.failures.saturating_add(1),
        };
        let skipped = (2_u64.saturating_pow(self.failures) / 4).min(MOST_SKIPPED);
        self.resumes_at = if skipped == 0 { Slot(0) } else { Slot(next_slot.0 + skipped) };
    }
}

#[derive(Clone, Copy)]
enum Worth {
    Proof,
    TooEarly,
    /// It lacks a slot whose put had been answered.
    Nothing,
}

enum Turn {
    /// A listing has been sent, which may yet show the slot.
    Taken,
    At(Tick),
    /// No listing can help.
    Never,
}

impl Sent {
    fn was_listed_too_early(&self) -> bool {
        self.listed_at.is_some() && self.unlisted_at >= self.listed_at
    }
}

impl State {
    fn question(&self, now: Tick) -> Option<Question> {
        let waited = self.prefix.unsaved().next().map_or(Duration::ZERO, |oldest| now - oldest.first_sent);
        let files =
            (self.prefix.saved_through().0..).map(Slot).zip(self.prefix.unsaved().map(|sent| sent.bytes));
        self.sight.question(now, waited, files.collect())
    }
}

impl Shared {
    /// Has a listing sent for `slot`, unless one has been since that time.
    fn want_listing(self: &Arc<Self>, slot: Slot, since: Tick) -> Turn {
        let (mut state, now) = (self.state.lock(), self.log.env.now());
        let lookout = &state.lookout;
        if lookout.last_sent >= since && slot < lookout.asked_through {
            return Turn::Taken;
        }
        let Some(question) = state.question(now).filter(|_| slot >= lookout.resumes_at) else {
            return Turn::Never;
        };
        let turn = lookout.last_sent + (lookout.listings.at_best() / MOST_AT_ONCE).min(LONGEST_GAP);
        if turn > now {
            return Turn::At(turn);
        }
        (state.lookout.last_sent, state.lookout.asked_through) = (now, state.prefix.next_slot());
        drop(state);
        let (writer, log) = (Arc::downgrade(self), self.log.clone());
        // In a task, since to cancel a request closes its connection.
        self.log.env.spawn(async move {
            let before = question.first().0.checked_sub(1).map(Slot);
            let after = before.map_or(format!("{}0", log.prefix), |slot| log.key(slot));
            let files = log.bucket.glance(&log.prefix, &after).await.unwrap_or_default();
            writer.upgrade().inspect(|shared| shared.note_listing(now, &question, &files));
        });
        Turn::Taken
    }

    fn note_listing(&self, sent_at: Tick, question: &Question, files: &[Listed]) {
        let mut state = self.state.lock();
        let has = |&(slot, size): &_| files.contains(&Listed { key: self.log.key(slot), size });
        let missing = state.sight.answer(question, has);
        let mut worth = if missing.len() < question.unsaved.len() { Worth::Proof } else { Worth::TooEarly };
        for slot in missing {
            if let Some(sent) = state.prefix.undecided(slot) {
                sent.unlisted_at = sent.unlisted_at.max(Some(sent_at));
                if sent.has_landed && sent.answered_at <= Some(sent_at) {
                    worth = Worth::Nothing;
                }
            }
        }
        let next_slot = state.prefix.next_slot();
        state.lookout.note_listing(self.log.env.now() - sent_at, worth, next_slot);
    }
}

/// Runs beside a put until that is answered.
pub(super) async fn list_ahead(writer: &Weak<Shared>, slot: Slot) -> Option<()> {
    let shared = writer.upgrade()?;
    let env = shared.log.env.clone();
    let due = {
        let lookout = &mut shared.state.lock().lookout;
        lookout.is_needed.then(|| env.now() + *lookout.lag.get_or_insert(lookout.puts.median / 4))?
    };
    drop(shared);
    let mut turn = due;
    loop {
        env.sleep_until(turn).await;
        let shared = writer.upgrade()?;
        {
            let state = shared.state.lock();
            state.prefix.get(slot).filter(|sent| !sent.has_landed && !state.sight.has_seen(slot))?;
        }
        match shared.want_listing(slot, due) {
            Turn::At(time) => turn = time,
            Turn::Never => return None,
            Turn::Taken => {
                let state = &mut *shared.state.lock();
                state.prefix.undecided(slot)?.listed_at = Some(state.lookout.last_sent);
                return Some(());
            }
        }
    }
}

/// For a put that was sent at `began` and has just succeeded. It says whether the right store has the slot.
pub(super) async fn prove(writer: Weak<Shared>, slot: Slot, began: Tick) -> Option<bool> {
    if leasehold_model::knob!("LOOKS", 0) == 1 { return None; }
    let env = writer.upgrade()?.log.env.clone();
    let answered_at = env.now();
    let (deadline, listings) = {
        let shared = writer.upgrade()?;
        let lookout = &mut shared.state.lock().lookout;
        lookout.is_needed = true;
        lookout.puts.push(answered_at - began);
        (answered_at + LEAST_PATIENCE.max(3 * lookout.puts.at_worst()), lookout.answered.clone())
    };
    loop {
        let (listed, shared) = (listings.notified(), writer.upgrade()?);
        let hoped_for_until = {
            let state = shared.state.lock();
            let sent = state.prefix.get(slot).filter(|sent| sent.unlisted_at < Some(answered_at));
            let Some(sent) = sent.filter(|_| !state.sight.has_seen(slot) && env.now() < deadline) else {
                break;
            };
            // The listing that went ahead seldom comes too early, so it gets twice its usual time.
            sent.listed_at
                .filter(|_| !sent.was_listed_too_early())
                .map(|at| at + 2 * state.lookout.listings.median)
        };
        let turn = hoped_for_until.filter(|time| *time > env.now()).map(Turn::At);
        let until = match turn.unwrap_or_else(|| shared.want_listing(slot, answered_at)) {
            Turn::Taken => deadline,
            Turn::At(time) => time.min(deadline),
            Turn::Never => break,
        };
        drop(shared);
        _ = env.timeout(until - env.now(), listed).await;
    }
    let shared = writer.upgrade()?;
    let state = &mut *shared.state.lock();
    if let Some(sent) = state.prefix.undecided(slot) {
        sent.answered_at = Some(env.now());
        state.lookout.adjust_lag(sent.was_listed_too_early());
    }
    Some(state.sight.has_seen(slot))
}
