//! The stragglers of one shard, on the node where they run: their deeds, and the outputs that wait behind those.
//!
//! A deed is kept until an owner's gate has shown it saved, so a round may be sent again, or to the next owner. An output
//! is let go only by a round that was made up after it, since the owner may have dropped the party just after an earlier one.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use leasehold_model::{Epoch, ObjectKey, Slot, Tick, flaw};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::message::{Deed, Report};
use crate::{
    format::PartyId,
    node::{StorageNode, grants::Grant, outbox::BATCH_BYTES},
    times::{HEIR_SILENCE, PARTY_WITHOUT_OWNER},
};

/// A party may add this much to a round that is full, so that no bulk writer keeps it out.
const SHARE_BYTES: u64 = 64 << 10;

/// One output's question to the gates of some parties. It fails if any of them drops it.
pub struct Ask {
    unanswered: AtomicUsize,
    passed: Mutex<Option<oneshot::Sender<()>>>,
}

pub type Asked = oneshot::Receiver<()>;

impl Ask {
    pub fn of<'a>(node: &StorageNode, parties: impl Iterator<Item = &'a Arc<Party>>) -> Asked {
        let (passed, asked) = oneshot::channel();
        let ask = Arc::new(Self { unanswered: 1.into(), passed: Mutex::new(Some(passed)) });
        for party in parties {
            ask.unanswered.fetch_add(1, SeqCst);
            party.ask(node, ask.clone());
        }
        ask.answer();
        asked
    }

    fn answer(&self) {
        if self.unanswered.fetch_sub(1, SeqCst) == 1
            && let Some(passed) = self.passed.lock().take()
        {
            _ = passed.send(());
        }
    }
}

/// How many of a party's deeds and asks something covers.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Extent {
    deeds: u64,
    asks: u64,
}

/// What the reports in a round add up to.
#[derive(Default)]
pub struct Load {
    pub bytes: u64,
    /// How many are more than a heartbeat.
    pub with_news: u32,
    /// The batch of this node's own log that the round must wait for.
    pub follows: Option<Slot>,
}

#[derive(Default)]
struct Queue {
    members: BTreeMap<ObjectKey, Weak<Grant>>,
    /// Both begin where `passed` ends. Each ask has the number of deeds before it.
    deeds: VecDeque<Arc<Deed>>,
    asks: VecDeque<(u64, Arc<Ask>)>,
    passed: Extent,
    /// The last owner that has taken the party, and how many deeds it has.
    owner: Epoch,
    taken: u64,
    /// The shard is known to have left this epoch.
    moved_from: Epoch,
    /// A batch of this node's own log, which its process has heard of.
    follows: Option<Slot>,
    last_taken: Tick,
    unanswered_since: Option<(Epoch, Tick)>,
    is_due: bool,
    is_lost: bool,
}

impl Queue {
    fn end(&self) -> u64 {
        self.passed.deeds + self.deeds.len() as u64
    }

    fn is_over(&self) -> bool {
        self.members.is_empty() && self.deeds.is_empty()
    }

    fn asks_within(&self, deeds: u64) -> u64 {
        self.passed.asks + self.asks.partition_point(|(before, _)| *before <= deeds) as u64
    }
}

pub struct Party {
    pub id: PartyId,
    queue: Mutex<Queue>,
}

impl Party {
    pub fn start(node: &StorageNode, id: PartyId, members: &[Arc<Grant>]) -> Arc<Self> {
        let members = members.iter().map(|grant| (grant.place.1, Arc::downgrade(grant))).collect();
        let queue = Queue { members, moved_from: id.since, last_taken: node.env.now(), ..Queue::default() };
        let party = Arc::new(Self { id, queue: Mutex::new(queue) });
        node.stragglers.parties.lock().insert(id, party.clone());
        party.remind(node);
        party
    }

    pub fn is_lost(&self) -> bool {
        self.queue.lock().is_lost
    }

    pub fn saved(&self) -> u64 {
        self.queue.lock().passed.deeds
    }

    /// Returns how many deeds there then are.
    pub fn push(self: &Arc<Self>, node: &StorageNode, deed: Deed) -> u64 {
        let mut queue = self.queue.lock();
        if queue.is_lost {
            return u64::MAX;
        }
        if let Deed::Back { key } = &deed {
            queue.members.remove(key);
        }
        node.stragglers.unsaved_bytes.fetch_add(deed.bytes(), SeqCst);
        queue.deeds.push_back(Arc::new(deed));
        self.make_due(node, &mut queue);
        queue.end()
    }

    fn ask(self: &Arc<Self>, node: &StorageNode, ask: Arc<Ask>) {
        let mut queue = self.queue.lock();
        if queue.is_lost {
            return;
        }
        // An owner's gate has passed the end of every instance, and their output was made before that.
        if queue.is_over() || queue.deeds.is_empty() && flaw("reads-on-own-lease") {
            return ask.answer();
        }
        let before = queue.end();
        queue.asks.push_back((before, ask));
        self.make_due(node, &mut queue);
    }

    /// Keeps later deeds here until a batch of this node's own log is saved.
    pub fn follow(&self, batch: Option<Slot>) {
        let mut queue = self.queue.lock();
        queue.follows = queue.follows.max(batch);
    }

    pub(super) fn remind(self: &Arc<Self>, node: &StorageNode) {
        self.make_due(node, &mut self.queue.lock());
    }

    fn make_due(self: &Arc<Self>, node: &StorageNode, queue: &mut Queue) {
        if !std::mem::replace(&mut queue.is_due, true) {
            node.stragglers.due.lock().push(self.clone());
            node.stragglers.filled.notify_one();
        }
    }

    /// Whether the owner at `epoch` has taken it before, or `None` if that owner is not to be sent anything.
    pub(super) fn is_known_at(&self, epoch: Epoch) -> Option<bool> {
        let queue = self.queue.lock();
        (epoch > queue.moved_from).then_some(epoch == queue.owner)
    }

    /// Whether it has something to send, now that its shard's owner is at `epoch`.
    pub(super) fn is_due_under(&self, epoch: Option<Epoch>) -> bool {
        let mut queue = self.queue.lock();
        queue.is_due |= epoch != Some(queue.owner);
        queue.is_due
    }

    /// Its part of a round, and what that covers.
    pub(super) fn report(&self, epoch: Epoch, load: &mut Load) -> (Report, Extent) {
        let mut queue = self.queue.lock();
        queue.is_due = false;
        let first = queue.passed.deeds.max(if epoch == queue.owner { queue.taken } else { 0 });
        load.with_news += u32::from(!queue.deeds.is_empty() || !queue.asks.is_empty());
        load.follows = load.follows.max(queue.follows);
        let (before, bytes) = (load.bytes, &mut load.bytes);
        let fits = |deed: &&Arc<Deed>| {
            let fits = *bytes < BATCH_BYTES || *bytes - before + deed.bytes() <= SHARE_BYTES;
            *bytes += if fits { deed.bytes() } else { 0 };
            fits
        };
        let unsent = queue.deeds.iter().skip((first - queue.passed.deeds) as usize);
        let deeds = Vec::from_iter(unsent.take_while(fits).cloned());
        let through = first + deeds.len() as u64;
        let extent = Extent { deeds: through, asks: queue.asks_within(through) };
        (Report { party: self.id, epoch, first, deeds }, extent)
    }

    /// The owner at `epoch` has `count` deeds, after a round that covered `sent`. Gives what its gate is to be watched for.
    pub(super) fn taken(
        self: &Arc<Self>,
        node: &StorageNode,
        epoch: Epoch,
        (count, sent): (u64, Extent),
        wanted: &[ObjectKey],
    ) -> Option<Extent> {
        let mut queue = self.queue.lock();
        if queue.is_lost || epoch < queue.owner {
            return None;
        }
        if epoch > queue.owner && !(queue.passed.deeds..=queue.end()).contains(&count) {
            drop(queue);
            self.lose(node, "its shard's owner has another history");
            return None;
        }
        queue.taken = if epoch == queue.owner { queue.taken.max(count) } else { count };
        (queue.owner, queue.last_taken, queue.unanswered_since) = (epoch, node.env.now(), None);
        wanted.iter().filter_map(|key| queue.members.get(key)?.upgrade()).for_each(|grant| grant.ask_back());
        if queue.taken < queue.end() || count > sent.deeds {
            self.make_due(node, &mut queue);
        }
        let deeds = count.min(sent.deeds);
        let covered = Extent { deeds, asks: sent.asks.min(queue.asks_within(deeds)) };
        (covered.deeds > queue.passed.deeds || covered.asks > queue.passed.asks).then_some(covered)
    }

    pub(super) fn not_yet(self: &Arc<Self>, node: &StorageNode) {
        self.queue.lock().unanswered_since = None;
        self.remind(node);
    }

    pub(super) fn moved(&self, from: Epoch) {
        let mut queue = self.queue.lock();
        (queue.moved_from, queue.unanswered_since) = (queue.moved_from.max(from), None);
    }

    pub(super) fn unanswered(&self, epoch: Epoch, sent: Tick) {
        let mut queue = self.queue.lock();
        if epoch >= queue.owner && sent >= queue.last_taken {
            queue.unanswered_since.take_if(|(earlier, _)| *earlier < epoch);
            queue.unanswered_since.get_or_insert((epoch, sent));
        }
    }

    /// An owner's gate has passed so much.
    pub(super) fn pass(&self, node: &StorageNode, covered: Extent) {
        let mut queue = self.queue.lock();
        let Queue { deeds, passed, .. } = &mut *queue;
        let mut bytes = 0;
        while passed.deeds < covered.deeds
            && let Some(deed) = deeds.pop_front()
        {
            (passed.deeds, bytes) = (passed.deeds + 1, bytes + deed.bytes());
        }
        let is_over = queue.is_over() && !queue.is_lost;
        let Queue { asks, passed, .. } = &mut *queue;
        while (passed.asks < covered.asks || is_over)
            && let Some((_, ask)) = asks.pop_front()
        {
            passed.asks += 1;
            ask.answer();
        }
        drop(queue);
        node.free_diverted(bytes);
        if is_over {
            node.stragglers.parties.lock().remove(&self.id);
        }
    }

    /// Gives it up if its time has run out, and otherwise says that it is still wanted. Its shard's owner is at `epoch`.
    pub(super) fn endures(&self, node: &StorageNode, epoch: Option<Epoch>, now: Tick) -> bool {
        let mut queue = self.queue.lock();
        queue.is_due = true;
        let cause = match queue.unanswered_since {
            Some((silent, since)) if Some(silent) == epoch && now - since >= HEIR_SILENCE => {
                "its shard's owner does not answer"
            }
            _ if now - queue.last_taken >= PARTY_WITHOUT_OWNER => "no node has taken its shard",
            _ => return true,
        };
        drop(queue);
        self.lose(node, cause);
        false
    }

    /// Shuts its gate for good, and asks its members back.
    pub(super) fn lose(&self, node: &StorageNode, cause: &str) {
        let mut queue = self.queue.lock();
        if queue.is_over() || std::mem::replace(&mut queue.is_lost, true) {
            return;
        }
        let (members, deeds) = (std::mem::take(&mut queue.members), std::mem::take(&mut queue.deeds));
        queue.asks.clear();
        drop(queue);
        tracing::warn!(
            shard = self.id.shard.0,
            objects = members.len(),
            cause,
            "resetting objects that a move left here"
        );
        metrics::counter!("leasehold_stragglers_lost_total").increment(members.len() as u64);
        members.values().filter_map(Weak::upgrade).for_each(|grant| grant.ask_back());
        node.free_diverted(deeds.iter().map(|deed| deed.bytes()).sum());
        node.stragglers.parties.lock().remove(&self.id);
        node.stragglers.lost.notify_waiters();
    }
}

impl StorageNode {
    fn free_diverted(&self, bytes: u64) {
        if bytes > 0 {
            self.stragglers.unsaved_bytes.fetch_sub(bytes, SeqCst);
            // Those who wait for room watch this.
            self.backlog.send_modify(|_| {});
        }
    }
}
