//! Lets a leader that has lost the store show that it has no successor.
//!
//! To the leader, an outage of the store looks just like a cut with the store and a standby on the other side.
//! That standby takes over and confirms changes, which the nodes on this side would miss. So standbys make
//! themselves known, and the leader speaks for the catalog only if none of them has seen a later term. Its log
//! names them in a [`Quorum`], so that any other successor knows whom to wait for.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use leasehold_control::{
    term::Term,
    timing::{LEASE, OWN_ANCHOR_AGE, RENEW_EVERY},
    wire::{Reply, Request},
};
use leasehold_model::{Address, Incarnation, Slot, Tick, Transport, flaw, record::Record};

use super::{Shared, leadership::Leadership};
use crate::leader::Quorum;

/// A standby that is silent for this long is left out of the quorum.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Standbys {
    heard: BTreeMap<Address, Tick>,
    /// Each quorum that a successor may find at the end of the log, with the first slot that names it.
    promised: VecDeque<(Slot, Quorum)>,
    saved_below: Slot,
}

impl Standbys {
    pub fn hear(&mut self, now: Tick, standby: Address) {
        self.heard.insert(standby, now);
    }

    pub fn recent(&mut self, now: Tick) -> impl Iterator<Item = Address> {
        self.heard.retain(|_, heard| now - *heard < MEMORY);
        self.heard.keys().cloned()
    }

    pub fn heard_within(&self, now: Tick, time: Duration) -> impl Iterator<Item = &Address> {
        self.heard.iter().filter(move |(_, heard)| now - **heard < time).map(|(standby, _)| standby)
    }

    pub fn promise(&mut self, slot: Slot, quorum: Quorum) {
        if self.promised.back().is_none_or(|(_, last)| *last != quorum) {
            self.promised.push_back((slot, quorum));
        }
    }

    /// A quorum binds until two slots name the next, since a successor passes over a last one that is damaged.
    pub fn saved_below(&mut self, end: Slot) {
        self.saved_below = end;
        while self.promised.get(1).is_some_and(|(slot, _)| slot.next() < end) {
            self.promised.pop_front();
        }
    }

    /// The coordinators and the number of nodes that meet every promise. Until one is saved, a successor may
    /// not know that this leader ever led.
    fn needed(&self) -> Option<(BTreeSet<Address>, usize)> {
        self.promised.front().filter(|(slot, _)| *slot < self.saved_below)?;
        let quorums = self.promised.iter().map(|(_, quorum)| quorum);
        let nodes = quorums.clone().map(|quorum| quorum.nodes).max()?;
        Some((quorums.flat_map(|quorum| quorum.coordinators.clone()).collect(), nodes))
    }
}

/// Tells each leader, for as long as it leads, that this coordinator stands by.
pub(super) async fn report(shared: &Shared) -> ! {
    let Shared { env, transport, config, latest, buckets, .. } = shared;
    let _anchorer = env.task(buckets.control().clone().keep_anchored(env.clone(), OWN_ANCHOR_AGE));
    let refusal = async |leader: &Address, request: Request| {
        let asked_at = env.now();
        let answer = env.timeout(LEASE, transport.call(leader, request.encode())).await.ok()?.ok()?;
        match Reply::decode(&answer).ok()? {
            Reply::Unreadable(cause) => return Some(cause),
            Reply::Anchors(anchors) => {
                buckets.hear_of(anchors);
                buckets.regain_trust(asked_at);
            }
            _ => {}
        }
        None
    };
    let mut refused_by = None;
    loop {
        let leader = latest.lock().1.clone();
        // A leader of 0.3.0 knows only the second request.
        if let Some(leader) = leader
            && let Some(cause) =
                refusal(&leader, Request::Standby(config.address.clone(), config.reads)).await
            && refusal(&leader, Request::StandsBy(config.address.clone())).await.is_some()
            && refused_by.replace(leader.clone()) != Some(leader)
        {
            tracing::error!(cause, "the leader refuses this standby");
        }
        env.sleep(RENEW_EVERY).await;
    }
}

/// Keeps a leader's trust in its buckets through an outage of the store, if everyone whom it heard when its log last grew
/// still speaks to it. Anyone else may have gone over to a successor.
#[derive(Default)]
pub(super) struct RollCall {
    saved_through: Slot,
    expected: BTreeSet<Address>,
    /// All of this term's. One that was cut off long before the outage can still take over during it.
    standbys: BTreeSet<Address>,
}

impl RollCall {
    /// Two of these must be less than the shortest absence that costs trust.
    const EVERY: Duration = Duration::from_secs(1);

    pub async fn run(mut self, leadership: Arc<Leadership>) {
        loop {
            self.take(&leadership);
            leadership.env.sleep(Self::EVERY).await;
        }
    }

    fn take(&mut self, leadership: &Leadership) {
        let (core, now) = (leadership.core.lock(), leadership.env.now());
        let heard_within = |time| {
            let all = core.leader.heard_within(now, time).chain(core.standbys.heard_within(now, time));
            BTreeSet::from_iter(all.cloned())
        };
        let saved_through = leadership.writer.progress().borrow().saved_through;
        if std::mem::replace(&mut self.saved_through, saved_through) < saved_through {
            // A cut may have begun since that slot.
            self.expected = heard_within(2 * LEASE);
            self.standbys.extend(core.standbys.heard_within(now, MEMORY).cloned());
            self.expected.extend(self.standbys.iter().filter(|_| !flaw("roll-call-forgets")).cloned());
        } else if self.expected.is_subset(&heard_within(LEASE)) || flaw("no-roll-call") {
            leadership.buckets.keep_trust(now);
        }
    }
}

impl Leadership {
    /// The last change to the catalog that can have been confirmed, if no later term can have confirmed another.
    pub async fn last_change(&self, transport: &dyn Transport, node: Option<Incarnation>) -> Reply {
        let (version, slot) = self.decide(|leader, _| leader.state().catalog_version);
        let version = version.min(self.feed.borrow().version);
        tokio::select! {
            biased;
            saved = self.saved(slot) => saved.map_or(Reply::NotLeader, |()| Reply::LastChange(version)),
            Ok(()) = self.hear_quorum(transport, node) => Reply::LastChange(version),
            () = self.env.sleep(LEASE) => Reply::NotYet,
        }
    }

    async fn hear_quorum(&self, transport: &dyn Transport, asker: Option<Incarnation>) -> Result<(), ()> {
        // A successor that has heard every node of the map waits no longer. So one of them must show now that
        // it follows this leader, by being the asker or by a renewal.
        let mut since = None;
        if !asker.is_some_and(|node| self.core.lock().leader.has_follower(node)) {
            since = Some(self.env.now());
            self.env.sleep(2 * RENEW_EVERY).await;
        }
        let (coordinators, _) = {
            let (core, now) = (self.core.lock(), self.env.now());
            core.standbys
                .needed()
                .filter(|(_, nodes)| core.leader.is_followed_by(now, since, *nodes))
                .ok_or(())?
        };
        let standbys = coordinators.iter().filter(|it| **it != self.claim.address);
        try_join_all(standbys.map(|standby| is_latest(transport, standby, self.claim.term))).await.map(drop)
    }
}

async fn is_latest(transport: &dyn Transport, standby: &Address, term: Term) -> Result<(), ()> {
    let answer = transport.call(standby, Request::IsLatest(term).encode()).await.map_err(drop)?;
    matches!(Reply::decode(&answer), Ok(Reply::Done)).then_some(()).ok_or(())
}
