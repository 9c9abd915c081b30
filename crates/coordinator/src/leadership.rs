//! One term as leader: puts the core's changes into the term's log, and publishes them once saved.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{Anchors, Buckets, persist};
use leasehold_control::{
    EXPIRY,
    state::{State, StateVersion},
    term::{Claim, Term},
    timing::{HEARTBEAT, QUICK_HEARTBEAT},
    watch::{until, update},
};
use leasehold_log::{Deposed, LogWriter};
use leasehold_model::{Env, Format, Slot, Tick, flaw, record::Record};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::{
    Shared, ancestors, duties,
    election::{HeadStart, Sighting},
    feed::Feed,
    lengths::Lengths,
    reached,
    recover::{self, Recovered},
    settling::Settlers,
    snapshots::{self, Opening},
    standbys::Standbys,
    stored::{Base, Entry, log_of},
    uploads::Uploads,
    vouching::Vouching,
};
use crate::leader::{Ancestors, LONGEST_MOVE, Leader};

/// Slots in flight. A slow store then delays each answer, but not the heartbeats.
const WINDOW: usize = 32;

pub(super) struct Leadership {
    pub env: Env,
    pub buckets: Buckets,
    pub claim: Claim,
    pub writer: LogWriter,
    pub core: Mutex<Core>,
    pub feed: watch::Sender<Feed>,
    /// The newest version that every node has applied. It stays at nothing while there is a rival.
    pub everywhere: watch::Sender<StateVersion>,
    pub vouching: Vouching,
    pub uploads: Uploads,
    pub settlers: Settlers,
    pub is_over: watch::Sender<bool>,
    /// A version that a node has applied and this leader doesn't have.
    pub missed: watch::Sender<Option<StateVersion>>,
    /// Asks for a slot sooner than the next heartbeat.
    pub wanted: Notify,
}

/// Slots are appended under the same lock as decisions are made, so that a decision is always in
/// the slot that was next when it was made.
pub(super) struct Core {
    pub leader: Leader,
    pub base: Base,
    pub lengths: Lengths,
    pub standbys: Standbys,
    /// Asks the standbys to take over. With none, this leader goes on.
    pub wants_successor: bool,
    /// Batches that are sent and not yet saved: their echo's slot, the versions round them, their bytes.
    unsaved: VecDeque<(Slot, StateVersion, StateVersion, Bytes)>,
    /// The state as of the last slot sent, and the slot after.
    pub logged: (State, Slot),
}

/// Leads a term that was won, until it is sealed or the leader resigns.
pub(super) async fn lead(
    shared: &Shared,
    claim: &Claim,
    sighting: Option<Sighting>,
    head_start: HeadStart,
    held_up_at: Option<Tick>,
) {
    let won_at = shared.env.now();
    let (env, bucket, term) = (&shared.env, shared.buckets.control(), claim.term);
    // With this flaw, a standby that lost the claim leads too, from a log of its own.
    let log_term = if flaw("two-leaders") && !is_winner(shared, claim).await { Term(claim.id) } else { term };
    let writer = log_of(env, bucket, log_term).writer(WINDOW);
    let (
        Recovered {
            state,
            resignations,
            silences,
            quorum,
            rivals,
            lengths,
            feed,
            sealed,
            anchors,
            inheritance,
        },
        ancestors,
    ) = tokio::select! {
        biased;
        Deposed = show_life(env, &writer) => return,
        () = until(&shared.stopping, |stopping| *stopping) => return,
        recovered = prepare(shared, term, head_start) => match recovered {
            Some(recovered) => recovered,
            None => return,
        },
    };
    shared.buckets.read_of(anchors);
    tracing::info!(term = term.0, version = state.version.0, nodes = state.map.nodes.len(), "leading");
    let opening = Opening::log(&writer, state.clone(), inheritance);
    // A term that doesn't count may not have sealed the one before it, whose leader could then go on granting.
    let last_entry = sighting.filter(|seen| matches!(&sealed[..], [log] if log.end() <= seen.slot.next()));
    let mut leader = Leader::new(env.now(), term, state.clone(), resignations, &silences)
        .doubting()
        .descending(claim.id, ancestors)
        .after_slow_store(Some(env.now()).filter(|now| *now - won_at > EXPIRY).or(held_up_at))
        .with_no_renewal_since(last_entry.map(|seen| seen.at))
        .with_rivals(rivals, quorum)
        .with_format(shared.config.reads, shared.config.upgrade_wait)
        .with_shared_cores(shared.config.shares_cores)
        .with_group_width(shared.config.group_width);
    leader.note_coordinator(&claim.address);
    let leadership = Arc::new(Leadership {
        env: env.clone(),
        buckets: shared.buckets.clone(),
        claim: claim.clone(),
        writer,
        core: Mutex::new(Core {
            leader,
            base: opening.base,
            lengths,
            standbys: Standbys::default(),
            wants_successor: false,
            unsaved: VecDeque::new(),
            logged: (state, opening.slot),
        }),
        feed: watch::Sender::new(feed),
        everywhere: watch::Sender::default(),
        vouching: Vouching::default(),
        uploads: Uploads::default(),
        settlers: Settlers::new(env.clone(), shared.buckets.clone()),
        is_over: watch::Sender::default(),
        missed: watch::Sender::default(),
        wanted: Notify::new(),
    });
    shared.leadership.send_replace(Some(leadership.clone()));
    metrics::gauge!("leasehold_coordinator_leading").set(1);
    let resigns = tokio::select! {
        biased;
        Deposed = leadership.publish_saved() => false,
        () = until(&leadership.missed, Option::is_some) => false,
        Deposed = leadership.write_slots() => false,
        () = leadership.wind_down(shared) => true,
        () = duties::run(&leadership, shared, opening, sealed) => true,
    };
    shared.leadership.send_replace(None);
    metrics::gauge!("leasehold_coordinator_leading").set(0);
    tracing::info!(term = term.0, resigns, "no longer leading");
    let last_slot = resigns.then(|| leadership.append(true).0);
    if let Some(slot) = last_slot {
        let _ = env.timeout(Duration::from_secs(1), leadership.writer.saved(slot)).await;
    }
    leadership.is_over.send_replace(true);
    let missed = *leadership.missed.borrow();
    if let Some(missed) = missed {
        reached::write(env, bucket, missed).await;
    }
}

/// An unreadable state keeps the term for a while, in case the file is put back. Giving it up at
/// once would have the coordinators use up a term a second.
async fn prepare(shared: &Shared, term: Term, head_start: HeadStart) -> Option<(Recovered, Ancestors)> {
    let Shared { env, buckets, .. } = shared;
    let mut early = head_start.await;
    for attempt in 0..120 {
        let warm = shared.warm.lock().clone();
        let recovered = match early.take() {
            Some(recovered) => Ok(recovered),
            None => recover::take_over(env, buckets.control(), term, None, warm.as_ref()).await,
        };
        match recovered {
            Ok(mut recovered) => {
                // A coordinator of 0.3.0 looks only for the last term's own snapshot.
                recovered.inheritance.take_if(|_| recovered.state.format() < Format::V0_4);
                if recovered.inheritance.is_none() {
                    let snapshot = snapshots::save(env, buckets, term, &recovered.state).await;
                    recovered.feed.set_snapshot(recovered.state.version, snapshot);
                }
                shared.warm.lock().take();
                let ancestors = match recovered.state.format() < Format::V0_6 {
                    true => ancestors::read(env, buckets.control(), term).await,
                    false => Ancestors::default(),
                };
                return Some((recovered, ancestors));
            }
            Err(error) if attempt % 10 == 0 => tracing::error!(term = term.0, %error, "can't lead"),
            Err(_) => {}
        }
        env.sleep(Duration::from_millis(500)).await;
    }
    None
}

async fn is_winner(shared: &Shared, claim: &Claim) -> bool {
    let key = claim.term.claim_key();
    persist(&shared.env, || shared.buckets.control().get(&key)).await.is_ok_and(|won| won == claim.encode())
}

/// Keeps standbys from taking over while the state is being recovered.
async fn show_life(env: &Env, writer: &LogWriter) -> Deposed {
    while writer.room().await.is_ok() {
        writer.append(Entry::before_base().encode());
        env.sleep(HEARTBEAT).await;
    }
    Deposed
}

impl Leadership {
    /// Runs a decision, and returns the slot that must be saved before its outcome is acted on.
    pub fn decide<T>(&self, decision: impl FnOnce(&mut Leader, Tick) -> T) -> (T, Slot) {
        let mut core = self.core.lock();
        let outcome = decision(&mut core.leader, self.env.now());
        if core.leader.unlogged() == 0 {
            return (outcome, self.writer.next_slot());
        }
        self.wanted.notify_one();
        let echo = self.writer.next_slot().next();
        (outcome, echo)
    }

    pub async fn saved(&self, slot: Slot) -> Result<(), Deposed> {
        tokio::select! {
            biased;
            saved = self.writer.saved(slot) => saved,
            () = until(&self.is_over, |over| *over) => Err(Deposed),
        }
    }

    /// Once the coordinator is told to stop, lets the moves that are under way end. There may be no
    /// standby, and shards that were released would have no owner until this process is back.
    async fn wind_down(&self, shared: &Shared) {
        until(&shared.stopping, |stopping| *stopping).await;
        self.core.lock().leader.stop_moving();
        let moved = async {
            while self.core.lock().leader.is_moving(self.env.now()) {
                self.env.sleep(QUICK_HEARTBEAT / 4).await;
            }
        };
        let _ = self.env.timeout(LONGEST_MOVE, moved).await;
    }

    /// Whether a node is ahead of this leader, which then stops: it has a successor, or the store has lost entries.
    pub fn is_behind(&self, applied: StateVersion) -> bool {
        if applied > self.core.lock().leader.state().version {
            update(&self.missed, Some(applied));
        }
        self.missed.borrow().is_some()
    }

    /// What other processes know the buckets by. A cluster that has never had a tenant has nothing to lose.
    pub fn anchors(&self, core: &Core) -> Option<Anchors> {
        (core.leader.state().catalog_version > StateVersion::default()).then(|| self.buckets.newest_anchors())
    }

    pub fn note_applied(&self) {
        let leader = &self.core.lock().leader;
        if leader.rivals().is_empty() {
            update(&self.everywhere, leader.applied_everywhere(self.env.now()));
        }
    }

    async fn write_slots(&self) -> Deposed {
        while self.writer.room().await.is_ok() {
            let (_, is_moving) = self.append(false);
            // Every batch goes to every node, so a larger fleet gets fewer and larger ones.
            let nodes = self.core.lock().leader.state().map.nodes.len() as u32;
            let gap = (Duration::from_micros(200) * nodes).clamp(Duration::from_millis(5), HEARTBEAT / 2);
            self.env.sleep(gap).await;
            let heartbeat = if is_moving { QUICK_HEARTBEAT } else { HEARTBEAT };
            let _ = self.env.timeout(heartbeat.saturating_sub(gap), self.wanted.notified()).await;
        }
        Deposed
    }

    /// Returns the last slot sent, and whether shards are moving.
    fn append(&self, resigned: bool) -> (Slot, bool) {
        let mut core = self.core.lock();
        let (version, patience) = (core.leader.state().version, core.leader.short_patience());
        let (base, resignations) = (Some(core.base), core.leader.resignations());
        let silences = core.leader.silences(self.env.now());
        let anchors = self.anchors(&core);
        let Core { leader, lengths, standbys, .. } = &mut *core;
        let quorum =
            leader.quorum(standbys.recent(self.env.now()).chain([self.claim.address.clone()]).collect());
        standbys.promise(self.writer.next_slot(), quorum.clone());
        let own_lengths = lengths.for_entry(self.writer.next_slot(), &leader.state().map);
        let mut entry = Entry {
            base,
            resignations,
            version: Some(version),
            patience,
            silences,
            lengths: own_lengths,
            shared_lengths: lengths.shared.clone(),
            quorum: (!resigned).then_some(quorum),
            rivals: leader.rivals().to_vec(),
            anchors,
            ..Entry::default()
        };
        if let Some(batch) = core.leader.take_batch() {
            let bytes = batch.encode();
            let slot = self.writer.append(Entry { batch: Some(bytes.clone()), ..entry.clone() }.encode());
            entry.echo = Some(bytes.clone());
            core.unsaved.push_back((slot.next(), batch.after, version, bytes));
        }
        let slot = self.writer.append(Entry { resigned: resigned || core.wants_successor, ..entry }.encode());
        core.logged = (core.leader.state().clone(), slot.next());
        (slot, patience.is_some())
    }

    async fn publish_saved(&self) -> Deposed {
        let mut next = Slot(0);
        while self.writer.saved(next).await.is_ok() {
            next = next.next();
            self.publish_below(next);
            let (mut core, now) = (self.core.lock(), self.env.now());
            core.standbys.saved_below(next);
            core.leader.saved_a_slot(now);
        }
        Deposed
    }

    /// Every slot below `end` is saved.
    pub fn publish_below(&self, end: Slot) {
        let mut core = self.core.lock();
        while let Some((_, after, version, batch)) = core.unsaved.pop_front_if(|(slot, ..)| *slot < end) {
            self.feed.send_modify(|feed| feed.push(after, version, batch));
        }
    }
}
