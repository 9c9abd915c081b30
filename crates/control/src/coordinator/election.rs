//! Watches the leader's log, and claims the next term when it stops growing.
//!
//! Timing here decides only how soon a dead leader is replaced, and how seldom a live one is.
//! Any takeover is safe: one claim wins, and the winner seals before it acts.
//!
//! A shard that is being handed over has no owner until a leader hears of its release, so then a
//! takeover can't wait. A short stillness may be the store's, and a short silence the network's.
//! The two together are the leader's.

use std::{sync::Arc, time::Duration};

use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_model::{Address, Env, Slot, Task, Tick, Transport, flaw, record::Record};
use parking_lot::Mutex;

use super::{
    Shared,
    stored::{Entry, log_of},
};
use crate::{
    term::{self, Claim, Term},
    timing::{HEARTBEAT, LEASE, LONG_POLL, QUICK_HEARTBEAT},
    wire::Request,
};

/// How long a leader's log may stand still.
const PATIENCE: Duration = Duration::from_millis(1300);

/// Calls the leader again and again, until it is dropped.
struct Pulse {
    last_answer: Arc<Mutex<Tick>>,
    _task: Task<()>,
}

impl Pulse {
    fn take(env: Env, transport: Arc<dyn Transport>, leader: Address) -> Self {
        let last_answer = Arc::new(Mutex::new(env.now()));
        let noted = last_answer.clone();
        let _task = env.clone().task(async move {
            loop {
                if let Ok(Ok(_)) = env.timeout(LEASE, transport.call(&leader, Request::Hello.encode())).await
                {
                    *noted.lock() = env.now();
                }
                env.sleep(QUICK_HEARTBEAT / 2).await;
            }
        });
        Self { last_answer, _task }
    }
}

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
            env.sleep(env.jitter(pause) + pause / 4).await;
        }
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
            self.pulse = self.leader.clone().filter(|_| patience.is_some()).map(|leader| {
                self.pulse.take().unwrap_or_else(|| Pulse::take(env.clone(), transport.clone(), leader))
            });
            (self.last_slot, self.still_since, self.stillborn) = (last_slot, None, 0);
        }
        Ok(())
    }

    /// `latency` is how long the look took, which is what the leader's puts may take too.
    fn is_time(&mut self, now: Tick, latency: Duration) -> bool {
        let still = now - *self.still_since.get_or_insert(now);
        let silence = self.pulse.as_ref().map(|pulse| now - *pulse.last_answer.lock());
        self.term == Term::default()
            || silence.is_some_and(|silence| still.min(silence) >= self.short_patience)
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
