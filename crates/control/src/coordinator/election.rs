//! Watches the leader's log, and claims the next term when it stops growing.
//!
//! Timing here decides only how soon a dead leader is replaced, and how seldom a live one is.
//! Any takeover is safe: one claim wins, and the winner seals before it acts.
//!
//! A shard that is being handed over has no owner until a leader hears of its release, so then a
//! takeover can't wait. A short stillness may be the store's, and a short silence the network's.
//! The two together are the leader's, and so is a stillness during which a standby's own puts land.

use std::time::Duration;

use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_model::{Address, Slot, Tick, flaw, record::Record};

use super::{
    Shared,
    pulse::Pulse,
    stored::{Entry, log_of},
};
use crate::{
    term::{self, Claim, Term},
    test_write,
    timing::{HEARTBEAT, LONG_POLL, QUICK_HEARTBEAT},
};

/// How long a leader's log may stand still.
const PATIENCE: Duration = Duration::from_millis(1300);
/// This many puts in a row show that the store is well. One may be luck.
const PROOFS: u32 = 2;

pub(super) struct Standby<'a> {
    shared: &'a Shared,
    bucket: &'a Bucket,
    term: Term,
    /// Whether that term was this coordinator's. If it resigned, the others get the first chance.
    was_mine: bool,
    /// Where that term's leader is, if it is another.
    leader: Option<Address>,
    /// While that leader is moving shards.
    pulse: Option<Pulse>,
    short_patience: Duration,
    last_slot: Option<Slot>,
    has_resigned: bool,
    /// Since when every look has shown the same.
    still_since: Option<Tick>,
    /// When this coordinator last found that the store takes its own puts.
    store_was_well: Option<Tick>,
    /// How many terms in a row have ended before their first slot was seen. On a store whose puts
    /// are slower than `PATIENCE`, candidates would otherwise depose each other for ever.
    stillborn: u32,
}

impl<'a> Standby<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        let bucket = shared.buckets.control();
        let (term, was_mine, last_slot, has_resigned, still_since, stillborn) = Default::default();
        Self {
            shared,
            bucket,
            term,
            leader: None,
            pulse: None,
            short_patience: PATIENCE,
            was_mine,
            last_slot,
            has_resigned,
            still_since,
            store_was_well: None,
            stillborn,
        }
    }

    pub async fn win(&mut self) -> Claim {
        let env = &self.shared.env;
        loop {
            let began = env.now();
            let limit = LONG_POLL * (1 << self.stillborn.min(2));
            if !matches!(env.timeout(limit, self.look()).await, Ok(Ok(()))) {
                // A leader can't be blamed for standing still while the store is down.
                self.still_since = None;
            } else if self.is_time(began, env.now() - began)
                && let Some(claim) = self.claim().await
            {
                return claim;
            }
            let pause = if self.pulse.is_some() { QUICK_HEARTBEAT / 2 } else { HEARTBEAT };
            futures::join!(env.sleep(env.jitter(pause) + pause / 4), self.try_store());
        }
    }

    /// Once a quick heartbeat is overdue, finds out whether the store is to blame.
    async fn try_store(&mut self) {
        let env = &self.shared.env;
        let is_overdue = self.still_since.is_some_and(|since| env.now() - since > QUICK_HEARTBEAT);
        if self.pulse.is_none() || !is_overdue || self.store_was_well > self.still_since {
            return;
        }
        for _ in 0..PROOFS {
            let Ok(Ok(())) = env.timeout(QUICK_HEARTBEAT, test_write(self.bucket)).await else { return };
        }
        self.store_was_well = Some(env.now());
    }

    async fn look(&mut self) -> Result<(), BucketError> {
        let Shared { env, transport, .. } = self.shared;
        let log = log_of(env, self.bucket, self.term);
        let (newer, slots) = futures::join!(term::newer_than(self.bucket, self.term), log.slots());
        if let Some((term, claim)) = newer? {
            self.enter(term, false);
            self.leader = claim.map(|claim| claim.address);
            return Box::pin(self.look()).await;
        }
        let last_slot = slots.last().copied();
        if let Some(slot) = last_slot.filter(|_| last_slot != self.last_slot) {
            let entry = log.payload(slot).await.ok().and_then(|payload| Entry::decode(&payload).ok());
            let Entry { resigned, patience, .. } = entry.unwrap_or_default();
            (self.has_resigned, self.short_patience) = (resigned, patience.unwrap_or(PATIENCE));
            let leader = self.leader.clone().filter(|_| patience.is_some());
            self.pulse = leader.map(|leader| Pulse::keep(self.pulse.take(), env, transport, vec![leader]));
            (self.last_slot, self.still_since, self.stillborn) = (last_slot, None, 0);
        }
        Ok(())
    }

    /// `latency` is how long the look took, which is what the leader's puts may take too.
    fn is_time(&mut self, now: Tick, latency: Duration) -> bool {
        let still = now - *self.still_since.get_or_insert(now);
        let is_to_blame = |pulse: &Pulse| {
            pulse.read().silence >= self.short_patience || self.store_was_well > self.still_since
        };
        self.term == Term::default()
            || (still >= self.short_patience && self.pulse.as_ref().is_some_and(is_to_blame))
            || (self.has_resigned && !self.was_mine)
            || still >= PATIENCE * (1 << self.stillborn.min(5)) + 2 * latency
    }

    async fn claim(&mut self) -> Option<Claim> {
        let Shared { env, config, .. } = self.shared;
        let claim = Claim { term: self.term.next(), id: env.random(), address: config.address.clone() };
        let (key, bytes) = (claim.term.claim_key(), claim.encode());
        // A refusal is no answer: it may be of this claim's own first copy, or a 409 that left the
        // term unclaimed. Moving on from an unclaimed term would leave a gap that nodes can't cross.
        let attempt = async || match self.bucket.create(&key, bytes.clone()).await {
            Err(BucketError::Exists) => match self.bucket.get(&key).await {
                Err(BucketError::NotFound) => {
                    Err(BucketError::Unavailable("a conflict with no winner".into()))
                }
                winner => Ok(winner? == bytes),
            },
            created => created.map(|()| true),
        };
        let won = persist(env, attempt).await == Ok(true) || flaw("two-leaders");
        // A loser enters the term at its next look, which tells it who won.
        won.then(|| self.enter(claim.term, true)).map(|()| claim)
    }

    fn enter(&mut self, term: Term, is_mine: bool) {
        let was_stillborn = self.last_slot.is_none() && self.term != Term::default();
        self.stillborn = if was_stillborn && !self.was_mine { self.stillborn + 1 } else { self.stillborn };
        (self.term, self.was_mine, self.leader, self.pulse) = (term, is_mine, None, None);
        (self.last_slot, self.has_resigned, self.still_since) = (None, false, None);
    }
}
