//! Watches the leader's log, and claims the next term when it stops growing.
//!
//! Timing here decides only how soon a dead leader is replaced, and how seldom a live one is.
//! Any takeover is safe: one claim wins, and the winner seals before it acts.
//!
//! A shard that is being handed over has no owner until a leader hears of its release, so then a
//! takeover can't wait. A short stillness may be the store's, and a short silence the network's.
//! The two together are the leader's, and so is a stillness during which a standby's own puts land.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{OptionFuture, join_all},
};
use leasehold_bucket::{Bucket, BucketError, Hint, after_refusal, on_answer, persist};
use leasehold_control::{
    EXPIRY,
    term::{self, Claim, Term},
    test_write,
    timing::{HEARTBEAT, LONG_POLL, QUICK_HEARTBEAT},
};
use leasehold_log::{Log, ReadError, first_answer, hedged};
use leasehold_model::{Slot, Task, Tick, flaw, record::Record};
use tokio::sync::Notify;

use super::{
    Shared,
    pinger::Pinger,
    recover::{Recovered, take_over},
    stamp::check_format,
    stored::{Entry, has_begun, log_of},
};

/// How long a leader's log may stand still.
const PATIENCE: Duration = Duration::from_millis(1300);
/// This many puts in a row show that the store is well. One may be luck.
const PROOFS: u32 = 2;
/// How many slots a look reads. An idle leader writes about one between looks.
const NEXT_SLOTS: u64 = 2;
/// A coordinator's first look makes about ten requests in turn.
const ROUND_TRIPS_OF_A_LOOK: u32 = 16;

/// What is new in the leader's log.
#[derive(Default)]
struct LogProgress {
    /// The last new slot, with its payload unless that is unreadable.
    last: Option<(Slot, Option<Bytes>)>,
    may_be_behind: bool,
    /// It lies beyond the next few slots, so those after it may have been trimmed too.
    is_far: bool,
}

/// An entry of the last leader's, and when a standby had read it. If it proves to be that leader's last, every
/// lease was asked for before then: a renewal is granted only once a later entry is saved.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub slot: Slot,
    pub at: Tick,
}

/// A first try at sealing and reading the earlier terms. Anyone may do that, so it can run while the claim is being checked.
pub(super) type HeadStart = Task<Option<Recovered>>;

pub(super) struct Standby<'a> {
    shared: &'a Shared,
    bucket: &'a Bucket,
    /// When a look last ended that the store had held up.
    pub held_up_at: Option<Tick>,
    term: Term,
    /// Whether that term was this coordinator's. If it resigned, the others get the first chance.
    was_mine: bool,
    /// While that leader is moving shards.
    pinger: Option<Pinger>,
    short_patience: Duration,
    last_slot: Option<Slot>,
    /// With what was read, which may have come from a wrong store.
    sighting: Option<(Sighting, Bytes)>,
    /// How many looks in a row may have stopped short of the last slot. Each is repeated at once.
    short_looks: u32,
    has_resigned: bool,
    /// That term's winner can't read the cluster's format, and would only keep others waiting.
    is_too_old: bool,
    /// Since when every look has shown the same.
    still_since: Option<Tick>,
    /// When this coordinator last found that the store takes its own puts.
    store_was_well: Option<Tick>,
    /// How many terms in a row have ended before their first slot was seen. On a store whose puts
    /// are slower than `PATIENCE`, candidates would otherwise depose each other for ever.
    empty_terms: u32,
}

impl<'a> Standby<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        let bucket = shared.buckets.control();
        let (term, was_mine, last_slot, has_resigned, still_since, empty_terms) = Default::default();
        Self {
            shared,
            bucket,
            held_up_at: None,
            term,
            pinger: None,
            short_patience: PATIENCE,
            was_mine,
            last_slot,
            sighting: None,
            short_looks: 0,
            has_resigned,
            is_too_old: false,
            still_since,
            store_was_well: None,
            empty_terms,
        }
    }

    /// Also gives the last that it saw of the term before.
    pub async fn win(&mut self) -> (Claim, Option<Sighting>, HeadStart) {
        let (env, mut watch) = (&self.shared.env, None);
        let (mut round_trip, mut timing) = (Duration::ZERO, None);
        loop {
            let began = env.now();
            let limit = (LONG_POLL * (1 << self.empty_terms.min(2))).max(ROUND_TRIPS_OF_A_LOOK * round_trip);
            // While calls wait, this is not left until the claim.
            let (bucket, next) = (self.bucket, self.term.next());
            let begun = OptionFuture::from(self.pinger.is_some().then(|| has_begun(env, bucket, next)));
            let looked = env.timeout(limit, futures::future::join(self.look(), begun)).await;
            if env.now() - began > EXPIRY {
                self.held_up_at = Some(env.now());
            }
            let unbegun = matches!(looked, Ok((_, Some(false)))).then_some(next);
            let timed = std::mem::replace(&mut timing, looked.is_err().then(|| self.time_the_store()));
            round_trip = round_trip
                .max(timed.and_then(FutureExt::now_or_never).unwrap_or_default())
                .min(env.now() - began);
            if !matches!(looked, Ok((Ok(()), _))) {
                // A leader can't be blamed for standing still while the store is down.
                self.still_since = None;
            } else if self.short_looks > 0 && !self.has_resigned {
                continue;
            } else if self.is_time(began, env.now() - began)
                && !self.shared.is_warming.load(Relaxed)
                && self.trusts_bucket(began)
                && let (sighting, Some((claim, head_start))) =
                    futures::join!(self.checked_sighting(), self.claim(unbegun))
            {
                return (claim, sighting, head_start);
            }
            if self.shared.buckets.trusts_control() {
                watch = None;
            } else if watch.is_none() && self.term != Term::default() {
                let (own_env, bucket) = (env.clone(), self.bucket.clone());
                watch = Some(env.task(async move { persist(&own_env, || bucket.trusted()).await }));
            }
            let pause = if self.pinger.is_some() { QUICK_HEARTBEAT / 5 } else { HEARTBEAT };
            futures::join!(env.sleep(env.jitter(pause) + pause / 4), self.try_store());
        }
    }

    /// Tells a store that is slow, on which no look would end within the usual limit, from one that is silent.
    fn time_the_store(&self) -> Task<Duration> {
        let (env, bucket, key) = (self.shared.env.clone(), self.bucket.clone(), self.term.claim_key());
        self.shared.env.task(async move {
            let sent = env.now();
            _ = Hint::AnyAnswer.of(bucket.get(&key)).await;
            env.now() - sent
        })
    }

    /// A leader confirms nothing without that, and its log would stand still. A bucket with no term at `looked_at` had no cluster.
    fn trusts_bucket(&self, looked_at: Tick) -> bool {
        if self.term == Term::default() {
            self.shared.buckets.regain_trust(looked_at);
        }
        self.term == Term::default() || self.shared.buckets.trusts_control()
    }

    fn checked_sighting(&self) -> impl Future<Output = Option<Sighting>> + use<> {
        let (log, sighting) = (log_of(&self.shared.env, self.bucket, self.term), self.sighting.clone());
        async move {
            let (sighting, payload) = sighting?;
            (log.payload(sighting.slot).await == Ok(payload)).then_some(sighting)
        }
    }

    /// Once a quick heartbeat is overdue, finds out whether the store is to blame.
    async fn try_store(&mut self) {
        let env = &self.shared.env;
        let is_overdue = self.still_since.is_some_and(|since| env.now() - since > QUICK_HEARTBEAT);
        if self.pinger.is_none() || !is_overdue || self.store_was_well > self.still_since {
            return;
        }
        for _ in 0..PROOFS {
            let Ok(Ok(())) = env.timeout(QUICK_HEARTBEAT, test_write(env, self.bucket)).await else { return };
        }
        self.store_was_well = Some(env.now());
    }

    async fn look(&mut self) -> Result<(), BucketError> {
        let Shared { env, transport, config, .. } = self.shared;
        let log = log_of(env, self.bucket, self.term);
        let (newer, next) = futures::join!(
            first_answer(env, 0, || term::newer_than(self.bucket, self.term)),
            Hint::AnyAnswer.of(self.next_entry(&log))
        );
        if let Some((term, claim)) = newer? {
            let older = claim.as_ref().map(|claim| claim.reads).filter(|reads| *reads < config.reads);
            self.enter(term, false);
            self.shared.latest.lock().1 = claim.map(|claim| claim.address);
            if let Some(reads) = older {
                self.is_too_old = check_format(env, self.bucket, reads).await.is_err();
            }
            return Box::pin(self.look()).await;
        }
        let LogProgress { last, may_be_behind, is_far } = next;
        self.short_looks = if may_be_behind { self.short_looks + 1 + u32::from(is_far) } else { 0 };
        if let Some((slot, payload)) = last {
            let entry = payload.as_ref().and_then(|payload| Entry::decode(payload).ok());
            (self.last_slot, self.still_since, self.empty_terms) = (Some(slot), None, 0);
            // What can't be read may be a seal, which says nothing of when the slots before it were written.
            self.sighting =
                payload.filter(|_| entry.is_some()).map(|it| (Sighting { slot, at: env.now() }, it));
            let Entry { resigned, patience, .. } = entry.unwrap_or_default();
            (self.has_resigned, self.short_patience) = (resigned, patience.unwrap_or(PATIENCE));
            let leader = self.shared.latest.lock().1.clone().filter(|_| patience.is_some());
            self.pinger = leader.map(|leader| Pinger::keep(self.pinger.take(), env, transport, vec![leader]));
        }
        Ok(())
    }

    /// Reads the next few slots, since a listing may be blank or slow. Only a standby that is behind,
    /// or sees a log stand still, looks farther: those slots may have been trimmed.
    async fn next_entry(&self, log: &Log) -> LogProgress {
        if self.term == Term::default() {
            return LogProgress::default();
        }
        let read = async |slot| match log.payload(slot).await {
            Err(ReadError::Missing { .. }) => None,
            payload => Some((slot, payload.ok())),
        };
        let next = self.last_slot.map_or(0, |last| last.0 + 1);
        let is_still = self.still_since.is_some_and(|since| self.shared.env.now() - since > 2 * HEARTBEAT);
        let looks_far = self.short_looks > 1 || is_still || self.last_slot.is_none();
        let far = OptionFuture::from(looks_far.then(|| log.later_than(self.last_slot.unwrap_or_default())));
        let (near, far) = futures::join!(join_all((next..next + NEXT_SLOTS).map(Slot).map(read)), far);
        let last = match far.flatten().filter(|far| far.0 >= next + NEXT_SLOTS) {
            Some(far) => read(far).await,
            None => None,
        };
        let is_far = last.is_some();
        let last = last.or(near.into_iter().flatten().last());
        LogProgress {
            may_be_behind: last.as_ref().is_some_and(|(slot, _)| slot.0 + 1 >= next + NEXT_SLOTS),
            is_far,
            last,
        }
    }

    /// `latency` is how long the look took, which is what the leader's puts may take too.
    fn is_time(&mut self, now: Tick, latency: Duration) -> bool {
        let still = now - *self.still_since.get_or_insert(now);
        let is_to_blame = |pinger: &Pinger| {
            pinger.read().silence >= self.short_patience || self.store_was_well > self.still_since
        };
        self.term == Term::default()
            || self.is_too_old
            || (still >= self.short_patience && self.pinger.as_ref().is_some_and(is_to_blame))
            || (self.has_resigned && !self.was_mine)
            || still >= PATIENCE * (1 << self.empty_terms.min(5)) + 2 * latency
    }

    /// `unbegun` is a term that has just been seen to have no log.
    async fn claim(&mut self, unbegun: Option<Term>) -> Option<(Claim, HeadStart)> {
        let Shared { env, config, .. } = self.shared;
        let claim = Claim {
            term: self.term.next(),
            id: env.random(),
            address: config.address.clone(),
            reads: config.reads,
        };
        let (key, bytes) = (claim.term.claim_key(), claim.encode());
        // A term whose claim is lost must not be won again: two leaders would share its log.
        if unbegun != Some(claim.term) && has_begun(env, self.bucket, claim.term).await {
            if hedged(env, 0, || self.bucket.get(&key)).await.is_err() {
                tracing::error!(key, "a control file is missing; going by its term's log");
                self.enter(claim.term, false);
            }
            return None;
        }
        // A refusal is no answer: it may be of this claim's own first copy, or a 409 that left the
        // term unclaimed. Moving on from an unclaimed term would leave a gap that nodes can't cross.
        let attempt = async || match self.bucket.create(&key, bytes.clone()).await {
            Err(BucketError::Exists) => match after_refusal(self.bucket.get(&key)).await {
                Err(BucketError::NotFound) => {
                    Err(BucketError::Unavailable("a conflict with no winner".into()))
                }
                winner => Ok(winner? == bytes),
            },
            created => created.map(|()| true),
        };
        let (head_start, start) = self.head_start(claim.term);
        // Only while calls wait, since a seal that lands in a young copy hides what that lacks.
        let early = self.pinger.is_some().then(|| start.clone());
        let start_early = move || early.iter().for_each(|start| start());
        let won = on_answer(start_early, hedged(env, 0, attempt)).await == Ok(true) || flaw("two-leaders");
        // A loser enters the term at its next look, which tells it who won.
        won.then(|| {
            start();
            self.enter(claim.term, true);
            (claim, head_start)
        })
    }

    /// Also gives what starts it.
    fn head_start(&self, term: Term) -> (HeadStart, impl Fn() + Clone + use<>) {
        let (env, bucket, warm) =
            (self.shared.env.clone(), self.bucket.clone(), self.shared.warm.lock().clone());
        let (seen, start) = (self.last_slot, Arc::new(Notify::new()));
        let started = start.clone();
        let task = self.shared.env.task(async move {
            started.notified().await;
            take_over(&env, &bucket, term, seen, warm.as_ref()).await.ok()
        });
        (task, move || start.notify_one())
    }

    fn enter(&mut self, term: Term, is_mine: bool) {
        let was_empty = self.last_slot.is_none() && self.term != Term::default();
        self.empty_terms = if was_empty && !self.was_mine { self.empty_terms + 1 } else { self.empty_terms };
        (self.term, self.was_mine, self.pinger, self.is_too_old) = (term, is_mine, None, false);
        *self.shared.latest.lock() = (term, None);
        (self.last_slot, self.sighting, self.has_resigned, self.still_since) = (None, None, false, None);
    }
}
