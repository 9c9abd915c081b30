//! Keeps a node that has missed a confirmed change from serving as if it had not.
//!
//! A change can't wait for a node whose lease is over, since that node may be dead. Nor should the node
//! stop serving when its lease ends, since the coordinators or the store may be what is dead. So a node with
//! no lease runs a request once a [`Witness`] has spoken, who was asked after that request arrived. Silence
//! is no evidence: nodes that hear no witness can't tell an outage from a cut with a working cluster beyond it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::BucketError;
use leasehold_control::{
    LEASE, settlement::notice_key, state::StateVersion, timing::LONG_POLL, voucher::Validity, watch::until,
};
use leasehold_model::{Incarnation, TenantId, Tick, record::Record};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Member, Shared, marks};

/// With every coordinator dead, the whole fleet looks. Requests that arrive meanwhile share the next look.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Once a look has taken this long, the next begins beside it.
const SLOW_LOOK: Duration = Duration::from_millis(500);
/// A look is given up when this many later ones have begun.
const MOST_LOOKS: usize = 20;
/// How long a request waits for a change that this node lacks, and half of its wait for a witness.
const CATCH_UP: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum OutOfDate {
    #[error("this node is cut off from its cluster, and has missed a change")]
    Behind,
    #[error("this node is cut off from its cluster, and may have missed a change")]
    NoWitness,
}

#[derive(Clone, Copy, PartialEq)]
enum Witness {
    /// It speaks by a [voucher](leasehold_control::voucher) that is still good.
    ControlBucket,
    /// It speaks if it can show that it has no successor. It is asked only while the control bucket is
    /// silent, since it can't know of a successor that never stood by.
    Leader,
    /// A log that is unsealed speaks for the tenants whose changes wait for this node.
    OwnLog,
}

#[derive(Default)]
pub(super) struct Looks {
    /// The last incarnation whose [notice](notice_key) is known to have been made.
    has_notice: Mutex<Option<Incarnation>>,
    wanted: watch::Sender<Wanted>,
    /// Thousands of requests may be watching this, so only a witness's answer may wake them. If each arrival
    /// did, the node would have no time left to regain its lease.
    seen: watch::Sender<Seen>,
}

#[derive(Default)]
struct Wanted {
    /// How many requests have asked for a look. That gives each its turn.
    asked: u64,
    store_is_silent: bool,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    /// The last turn that each witness has spoken for.
    turns: [u64; 3],
    /// The last turn for which this node's voucher was void.
    void_turn: u64,
    newest: StateVersion,
    /// When a witness that speaks for all tenants last answered, however late.
    answered_at: Option<Tick>,
    /// No witness has spoken since a request last gave up waiting for one.
    has_no_witness: bool,
}

impl Seen {
    fn answers(&self, turn: u64, witness: Witness) -> bool {
        self.turns[witness as usize] >= turn
    }

    fn answers_for_all(&self, turn: u64) -> bool {
        self.answers(turn, Witness::ControlBucket) || self.answers(turn, Witness::Leader)
    }
}

impl Wanted {
    fn needs(&self, witness: Witness, seen: &Seen) -> bool {
        !seen.answers(self.asked, witness)
            && !seen.answers(self.asked, Witness::ControlBucket)
            && (witness != Witness::Leader || self.store_is_silent)
    }
}

impl Member {
    /// Whether a request that has just arrived may run on [`Self::catalog`]. While the lease holds, it costs
    /// nothing, and `tenant` is not called.
    pub async fn check_up_to_date(&self, tenant: impl FnOnce() -> Option<TenantId>) -> Result<(), OutOfDate> {
        if self.is_caught_up() {
            return Ok(());
        }
        // Boxed, since this future is part of every request's.
        Box::pin(self.hear_a_witness(self.take_turn(), tenant())).await
    }

    /// Says for each tenant whether work that is already running should end too.
    pub async fn left_behind(&self) -> Option<impl Fn(TenantId) -> bool> {
        let Shared { env, link, looks, applied, .. } = &*self.shared;
        let turn = (!self.is_caught_up()).then(|| self.take_turn())?;
        let lost_for = match self.hear_a_witness(turn, None).await.err()? {
            // A node that hears its leader is only slow.
            OutOfDate::Behind => link.unheard_for(),
            // So is a witness that answers too late for a request, and names no change that this node lacks.
            OutOfDate::NoWitness => {
                let Seen { answered_at, newest, .. } = *looks.seen.borrow();
                let answered_at = answered_at.filter(|_| *applied.borrow() >= newest);
                link.unanswered_for().min(answered_at.map_or(Duration::MAX, |at| env.now() - at))
            }
        };
        let is_unsealed = looks.seen.borrow().answers(turn, Witness::OwnLog);
        (lost_for >= LONG_POLL + LEASE).then_some(move |tenant| !is_unsealed || !self.is_awaited_by(tenant))
    }

    /// Whether requests are being refused for want of a witness.
    pub(super) fn has_no_witness(&self) -> bool {
        self.shared.looks.seen.borrow().has_no_witness && !self.is_caught_up()
    }

    /// Whether no change to the tenant is confirmed without this node, while its log is unsealed.
    fn is_awaited_by(&self, tenant: TenantId) -> bool {
        let view = self.shared.view.borrow().clone();
        let Some((me, _)) = view.local else { return false };
        self.catalog().groups_of(tenant).into_iter().any(|group| view.map.awaits(group, me))
    }

    fn take_turn(&self) -> u64 {
        let Shared { env, looks, config, .. } = &*self.shared;
        let mut turn = 0;
        looks.wanted.send_modify(|wanted| (wanted.asked, turn) = (wanted.asked + 1, wanted.asked + 1));
        if turn == 1 {
            let own_log = config.log_bucket.is_some().then_some(Witness::OwnLog);
            let witnesses = [Witness::ControlBucket, Witness::Leader].into_iter().chain(own_log);
            self.tasks.lock().extend(witnesses.map(|it| env.task(look_when_needed(self.shared.clone(), it))));
        }
        turn
    }

    async fn hear_a_witness(&self, turn: u64, tenant: Option<TenantId>) -> Result<(), OutOfDate> {
        let Shared { env, looks, applied, .. } = &*self.shared;
        let mut seen = looks.seen.subscribe();
        let has_spoken = async {
            loop {
                let now = *seen.borrow_and_update();
                if now.answers_for_all(turn) {
                    return now.newest;
                }
                if now.answers(turn, Witness::OwnLog) && tenant.is_some_and(|it| self.is_awaited_by(it)) {
                    return StateVersion::default();
                }
                _ = seen.changed().await;
            }
        };
        // In two steps, so that witnesses have time to speak after a pause of this process.
        let patience = async {
            env.sleep(CATCH_UP).await;
            let Seen { void_turn, newest, .. } = *looks.seen.borrow();
            if void_turn >= turn && *applied.borrow() < newest {
                return OutOfDate::Behind;
            }
            env.sleep(CATCH_UP).await;
            looks.seen.send_if_modified(|seen| {
                seen.has_no_witness = seen.turns.iter().all(|last| *last < turn);
                false
            });
            OutOfDate::NoWitness
        };
        let newest = tokio::select! {
            biased;
            Ok(()) = self.catch_up() => return Ok(()),
            newest = has_spoken => newest,
            refusal = patience => return Err(refusal),
        };
        let caught_up = until(applied, |applied| *applied >= newest);
        env.timeout(CATCH_UP, caught_up).await.map_err(|_| OutOfDate::Behind)
    }
}

async fn look_when_needed(shared: Arc<Shared>, witness: Witness) {
    let Shared { env, looks: Looks { wanted, seen, .. }, .. } = &*shared;
    let mut slow_looks = VecDeque::new();
    loop {
        until(wanted, |wanted| wanted.needs(witness, &seen.borrow())).await;
        let start = env.now();
        let mut look = env.task(look(shared.clone(), witness, wanted.borrow().asked));
        let outcome = env.timeout(SLOW_LOOK, &mut look).await;
        if outcome.is_err() {
            slow_looks.push_front(look);
            slow_looks.truncate(MOST_LOOKS);
        }
        if witness == Witness::ControlBucket {
            wanted.send_modify(|wanted| wanted.store_is_silent = !matches!(outcome, Ok(Some(()))));
        }
        env.sleep_until(start + LOOK_EVERY).await;
    }
}

async fn look(shared: Arc<Shared>, witness: Witness, turn: u64) -> Option<()> {
    let Shared { env, config, link, looks, view, .. } = &*shared;
    let ask = async {
        match witness {
            Witness::ControlBucket => read_voucher(&shared, turn).await,
            Witness::Leader => {
                let me = view.borrow().local.as_ref().map(|(me, _)| *me);
                link.last_change(me).await
            }
            Witness::OwnLog => {
                let (me, storage) = view.borrow().local.clone()?;
                // Before the put, since the notice is deleted once the log is sealed.
                if !config.jurisdictions.is_empty() && !is_without_notice(&shared, me).await.ok()? {
                    return None;
                }
                storage.gate().pass().await.ok().map(|()| StateVersion::default())
            }
        }
    };
    // A bucket's answer takes two requests, since it must be known to be the right store's.
    let patience = if witness == Witness::Leader { LONG_POLL } else { 2 * LONG_POLL };
    let newest = env.timeout(patience, ask).await.ok()??;
    looks.seen.send_modify(|seen| {
        seen.turns[witness as usize] = turn.max(seen.turns[witness as usize]);
        (seen.newest, seen.has_no_witness) = (newest.max(seen.newest), false);
        if witness != Witness::OwnLog {
            seen.answered_at = Some(env.now());
        }
    });
    Some(())
}

/// The version that this node needs, if the bucket shows that.
async fn read_voucher(shared: &Shared, turn: u64) -> Option<StateVersion> {
    let bucket = shared.buckets.control();
    let Some(key) = shared.voucher.lock().clone() else { return marks::newest(bucket).await };
    match Validity::decode(&bucket.get(&key).await.ok()?).ok()? {
        Validity::Good => Some(StateVersion::default()),
        // Reaching that version won't do, as the next may be void too.
        Validity::Void(next) => {
            shared.looks.seen.send_if_modified(|seen| {
                (seen.void_turn, seen.newest) = (turn.max(seen.void_turn), next.max(seen.newest));
                false
            });
            None
        }
    }
}

async fn is_without_notice(shared: &Shared, me: Incarnation) -> Result<bool, BucketError> {
    let Ok(bucket) = shared.buckets.named(shared.config.log_bucket.as_ref()) else { return Ok(false) };
    let key = notice_key(me);
    if *shared.looks.has_notice.lock() != Some(me) {
        match bucket.create(&key, Bytes::from_static(b"not yet")).await {
            Ok(()) | Err(BucketError::Exists) => *shared.looks.has_notice.lock() = Some(me),
            Err(error) => return Err(error),
        }
    }
    Ok(!bucket.get(&key).await?.is_empty())
}
