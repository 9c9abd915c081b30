//! Finds the leader, by its own word or through the bucket, and carries requests to it.
//!
//! While renewals are granted the bucket is left alone, so a fleet at rest costs it nothing.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::Bucket;
use leasehold_control::{
    StateVersion,
    term::{self, Claim, Term},
    timing::{LEASE, LONG_POLL, SUSPICION},
    watch::{until, update},
    wire::{Reply, Request},
};
use leasehold_model::{Address, CallError, Env, Incarnation, Tick, Transport};
use parking_lot::Mutex;
use tokio::sync::watch;

use leasehold_model::record::Record;

/// The pause between looks at the bucket grows to this, which is well within the time that a new
/// leader gives a node to find it.
const SLOWEST_SEARCH: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum NoAnswer {
    /// The request had no effect.
    NotRun,
    MayHaveRun,
}

pub(super) struct Link {
    env: Env,
    bucket: Bucket,
    transport: Arc<dyn Transport>,
    pub leader: watch::Sender<Option<Claim>>,
    /// Whether the leader has answered a renewal lately.
    pub in_touch: watch::Sender<bool>,
    /// When it last did.
    answers: watch::Sender<Tick>,
    /// When the leader last said anything, which it does even while the store is down.
    heard: Mutex<Tick>,
    /// The leader's address refused a request, so there is no need to wait for its silence.
    refusals: watch::Sender<()>,
    /// A leader has said that it leads. Its claim may have been known while it was still recovering.
    announcements: watch::Sender<()>,
    /// How many nodes will look at the bucket together when the leader goes.
    pub fleet_size: AtomicU32,
    /// The term in which this process first joined.
    pub first_term: OnceLock<Term>,
}

impl Link {
    pub fn new(env: Env, bucket: Bucket, transport: Arc<dyn Transport>) -> Self {
        let answers = watch::Sender::new(env.now());
        let (leader, in_touch, heard, refusals, announcements, fleet_size, first_term) = Default::default();
        Self {
            env,
            bucket,
            transport,
            leader,
            in_touch,
            answers,
            heard,
            refusals,
            announcements,
            fleet_size,
            first_term,
        }
    }

    pub fn term(&self) -> Term {
        self.leader.borrow().as_ref().map(|claim| claim.term).unwrap_or_default()
    }

    /// Takes a claim that has won its term, unless a later one is known.
    pub fn learn(&self, claim: Claim) {
        self.leader.send_if_modified(|known| {
            let is_news = known.as_ref().is_none_or(|known| known.term < claim.term);
            if is_news {
                tracing::info!(term = claim.term.0, address = %claim.address, "found the leader");
                *known = Some(claim);
            }
            is_news
        });
        self.announcements.send_replace(());
    }

    /// Notes an answer that only a leader who can still save its log could give.
    pub fn answered(&self) {
        self.answers.send_replace(self.env.now());
    }

    pub fn unanswered_for(&self) -> Duration {
        let answered = *self.answers.borrow();
        self.env.now() - answered
    }

    pub fn unheard_for(&self) -> Duration {
        let heard = *self.heard.lock();
        self.env.now() - heard
    }

    /// Looks for a later term whenever the leader is silent.
    pub async fn search(&self) {
        let mut answers = self.answers.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = answers.changed() => {}
                () = self.look_until_dropped() => {}
            }
            update(&self.in_touch, true);
            let mut refusals = self.refusals.subscribe();
            tokio::select! {
                biased;
                _ = refusals.changed() => {}
                () = self.lost_for(SUSPICION) => {}
            }
            answers.mark_unchanged();
            update(&self.in_touch, false);
        }
    }

    async fn look_until_dropped(&self) {
        let crowd = Duration::from_millis(self.fleet_size.load(Ordering::Relaxed).into());
        let mut pause = crowd.clamp(Duration::from_millis(50), SLOWEST_SEARCH);
        loop {
            // No leader announces itself to a node that has never joined, so that starts over, in case a claim is lost.
            let starts_over = pause == SLOWEST_SEARCH && self.first_term.get().is_none();
            let look =
                term::newer_than(&self.bucket, if starts_over { Term::default() } else { self.term() });
            // A look may outlast the pause, but one on a dead connection must not stop the next.
            if let Ok(Ok(Some((_, Some(claim))))) = self.env.timeout(LONG_POLL, look).await {
                self.learn(claim);
            }
            self.env.sleep(self.env.jitter(pause)).await;
            pause = (pause * 9 / 8).min(SLOWEST_SEARCH);
        }
    }

    /// Waits until the leader has been silent for `time` on end.
    pub async fn lost_for(&self, time: Duration) {
        let mut answers = self.answers.subscribe();
        while self.env.timeout(time, answers.changed()).await.is_ok() {}
    }

    /// Asks the leader once. It stops waiting as soon as there is a later one.
    pub async fn ask(&self, request: &Request, limit: Duration) -> Result<Reply, NoAnswer> {
        let Claim { term, address, .. } = self.leader.borrow().clone().ok_or(NoAnswer::NotRun)?;
        tokio::select! {
            biased;
            reply = self.ask_at(&address, request.encode(), limit) => reply.inspect_err(|failure| {
                self.refusals.send_if_modified(|()| *failure == NoAnswer::NotRun);
            }).inspect(|_| *self.heard.lock() = self.env.now()),
            () = self.superseded(term) => Err(NoAnswer::MayHaveRun),
        }
    }

    pub async fn ask_at(&self, to: &Address, request: Bytes, limit: Duration) -> Result<Reply, NoAnswer> {
        let bytes = match self.env.timeout(limit, self.transport.call(to, request)).await {
            Ok(Ok(bytes)) => bytes,
            Ok(Err(CallError::NotSent(_))) => return Err(NoAnswer::NotRun),
            Ok(Err(CallError::OutcomeUnknown(_))) | Err(_) => return Err(NoAnswer::MayHaveRun),
        };
        match Reply::decode(&bytes) {
            Ok(Reply::NotLeader) => Err(NoAnswer::NotRun),
            Ok(Reply::Interrupted) => Err(NoAnswer::MayHaveRun),
            Ok(Reply::Unreadable(cause)) => {
                tracing::error!(%to, cause, "a control request was refused");
                Err(NoAnswer::NotRun)
            }
            Ok(reply) => Ok(reply),
            Err(cause) => {
                tracing::error!(%to, %cause, "can't read a control reply");
                Err(NoAnswer::MayHaveRun)
            }
        }
    }

    /// The last change to the catalog, if the leader can show that it has no successor.
    pub async fn last_change(&self, me: Option<Incarnation>) -> Option<StateVersion> {
        let address = self.leader.borrow().as_ref()?.address.clone();
        match Reply::decode(&self.transport.call(&address, Request::LastChange(me).encode()).await.ok()?) {
            Ok(Reply::LastChange(version)) => Some(version),
            _ => None,
        }
    }

    /// Asks until the leader answers. Only for requests whose every answer means the same.
    pub async fn tell(&self, request: &Request) {
        let mut term = self.term();
        while self.ask(request, LEASE).await.is_err() {
            // A successor that cut the wait short has announced itself already.
            if std::mem::replace(&mut term, self.term()) == term {
                self.pause(Duration::from_millis(100)).await;
            }
        }
    }

    /// Passes a peer's long poll on to the leader.
    pub async fn relay(&self, message: Bytes) -> Option<Bytes> {
        // The last leader's address may be a node's by now, and must not start a chain of relays.
        let address = self.leader.borrow().as_ref().filter(|_| *self.in_touch.borrow())?.address.clone();
        self.env.timeout(2 * LONG_POLL, self.transport.call(&address, message)).await.ok()?.ok()
    }

    /// Waits before a request is sent again, but no longer than it takes to hear of a leader.
    pub async fn pause(&self, time: Duration) {
        let mut announcements = self.announcements.subscribe();
        let _ = self.env.timeout(self.env.jitter(time), announcements.changed()).await;
    }

    async fn superseded(&self, term: Term) {
        until(&self.leader, |leader| leader.as_ref().is_some_and(|claim| claim.term > term)).await;
    }
}
