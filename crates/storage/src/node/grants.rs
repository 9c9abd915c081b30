//! Who may use what: each shard's phase on this node, and each object's one holder.
//!
//! A grant outlives its holder until the holder's commits have been applied. The next holder, or
//! a release, therefore sees every one of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering},
    },
};

use leasehold_model::{Epoch, ObjectKey, ShardId, Slot, flaw};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};

use super::{
    StorageNode,
    joint::Ties,
    object::LargeRestores,
    stragglers::{away::Away, message::Deed, party::Party},
};
use crate::{
    Fault, OpenError,
    format::{Checksum, FileId, ListedParty, Place},
};

#[derive(Clone)]
pub enum Phase {
    Adopting,
    /// Its state could not be read. Adoption is still being tried.
    Unreadable(Arc<Fault>),
    /// As above, but an operator has allowed adopting it without what is damaged. A backup may have it so far.
    /// Last comes the outage that has stopped that since, if any.
    Forgiven(Arc<str>, Option<crate::BackedUp>, Option<Arc<Fault>>),
    Serving,
    /// Its objects have been asked back.
    Leaving,
    /// It pins the files of its estates until the coordinator has recorded an heir.
    Released(Vec<Arc<[Arc<FileId>]>>),
    /// It is remembered so that a stale assignment can't bring it back at this epoch.
    Discarded,
}

pub struct Shard {
    pub epoch: Epoch,
    pub phase: Phase,
    /// The stragglers as of its release, for every estate that it is then given.
    pub bequeathed: Option<Vec<ListedParty>>,
}

/// What a shard's holders share. A shard gets one when its first object is opened.
#[derive(Default)]
pub struct ShardUse {
    pub ended: AtomicBool,
    pub commits: AtomicU32,
    pub passes: AtomicU32,
    opens: AtomicU32,
}

/// A shard's use since it was last asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardLoad {
    pub commits: u32,
    /// Outputs that went through its objects' gates.
    pub passes: u32,
    pub opens: u32,
    /// Objects that are open now.
    pub open: u32,
}

/// Where a grant's commits go. They are made under this lock, so each is in the log before a release, or in the party after it.
#[derive(Default)]
pub struct Course {
    /// The checksum that its next step follows, if it may straggle.
    pub checksum: Option<Checksum>,
    /// Once it does, with how many deeds the party had after its latest.
    pub party: Option<(Arc<Party>, u64)>,
    /// Of the process that it has entered.
    pub ties: Option<Arc<Ties>>,
    /// Its holder has gone, and its commits have their places in the log.
    pub is_closing: bool,
}

pub struct Grant {
    pub place: Place,
    pub epoch: Epoch,
    pub shard_use: Arc<ShardUse>,
    /// One more than the slot of the latest commit, or zero.
    committed: AtomicU64,
    diverged: AtomicBool,
    only_copy: AtomicBool,
    wanted: watch::Sender<bool>,
    course: Mutex<Course>,
    is_left_behind: watch::Sender<bool>,
}

impl Grant {
    fn new(place: Place, epoch: Epoch, shard_use: Arc<ShardUse>) -> Arc<Self> {
        let (committed, diverged, only_copy, wanted, course, is_left_behind) = Default::default();
        Arc::new(Self {
            place,
            epoch,
            shard_use,
            committed,
            diverged,
            only_copy,
            wanted,
            course,
            is_left_behind,
        })
    }

    pub fn course(&self) -> MutexGuard<'_, Course> {
        self.course.lock()
    }

    pub async fn left_behind(&self) {
        drop(self.is_left_behind.subscribe().wait_for(|is_left| *is_left).await);
    }

    /// Whether a release can go ahead without its holder.
    fn may_stay(&self) -> bool {
        let course = self.course();
        course.is_closing || course.checksum.is_some() && !self.is_only_copy()
    }

    pub async fn wanted_back(&self) {
        drop(self.wanted.subscribe().wait_for(|wanted| *wanted).await);
    }

    pub fn ask_back(&self) {
        self.wanted.send_replace(true);
    }

    pub fn last_commit(&self) -> Option<Slot> {
        self.committed.load(Ordering::SeqCst).checked_sub(1).map(Slot)
    }

    pub fn committed(&self, slot: Slot) {
        self.committed.store(slot.0 + 1, Ordering::SeqCst);
        self.shard_use.commits.fetch_add(1, Ordering::Relaxed);
    }

    /// A commit was refused, so whatever the holder says from now on may rest on it.
    pub fn diverge(&self) {
        self.diverged.store(true, Ordering::SeqCst);
    }

    pub fn is_only_copy(&self) -> bool {
        self.only_copy.load(Ordering::SeqCst)
    }

    pub fn is_void(&self, course: &Course) -> bool {
        let has_ended = match &course.party {
            Some((party, _)) => party.is_lost(),
            None => self.shard_use.ended.load(Ordering::SeqCst),
        };
        has_ended || self.diverged.load(Ordering::SeqCst)
    }
}

#[derive(Default)]
pub struct GrantTable {
    pub shards: BTreeMap<ShardId, Shard>,
    pub away: Away,
    uses: BTreeMap<ShardId, Arc<ShardUse>>,
    granted: BTreeMap<ShardId, BTreeMap<ObjectKey, Arc<Grant>>>,
    /// Objects that go to a replacement before any other holder.
    reserved: BTreeSet<Place>,
    /// Grants that end when this slot has been applied.
    closing: BTreeMap<Slot, Vec<Arc<Grant>>>,
    applied_through: Slot,
}

impl GrantTable {
    pub fn phase(&mut self, shard: ShardId, epoch: Epoch) -> Option<&mut Phase> {
        let held = self.shards.get_mut(&shard).filter(|held| held.epoch == epoch)?;
        (!matches!(held.phase, Phase::Discarded)).then_some(&mut held.phase)
    }

    /// The epoch at which an object's shard is served here. `None` means wait.
    pub fn readiness(&self, (shard, key): Place) -> Option<Result<Epoch, OpenError>> {
        match self.shards.get(&shard).map(|held| (&held.phase, held.epoch)) {
            None | Some((Phase::Released(_) | Phase::Discarded, _)) => Some(Err(OpenError::NotHere)),
            Some((Phase::Unreadable(fault), _)) => Some(Err(Fault::clone(fault).opening(key))),
            Some((Phase::Adopting | Phase::Forgiven(..) | Phase::Leaving, _)) => None,
            Some((Phase::Serving, epoch)) => Some(Ok(epoch)),
        }
    }

    pub fn served_at(&self, shard: ShardId) -> Option<Epoch> {
        self.shards.get(&shard).filter(|held| matches!(held.phase, Phase::Serving)).map(|held| held.epoch)
    }

    pub fn has_holders(&self, shard: ShardId) -> bool {
        self.granted.contains_key(&shard)
    }

    /// Asks back those of a shard's holders that can't straggle, and says whether there are any.
    pub fn ask_back_all_but_stragglers(&self, shard: ShardId) -> bool {
        let holders = self.granted.get(&shard).into_iter().flat_map(BTreeMap::values);
        holders.filter(|grant| !grant.may_stay()).inspect(|grant| grant.ask_back()).count() > 0
    }

    /// Makes a party of the shard's holders that may straggle, if it has any.
    pub(super) fn leave_behind(
        &mut self,
        node: &StorageNode,
        id: crate::format::PartyId,
    ) -> Option<ListedParty> {
        let holders = self.granted.get(&id.shard).into_iter().flat_map(BTreeMap::values);
        let stays = |course: MutexGuard<Course>| course.checksum.is_some() && !course.is_closing;
        let grants = Vec::from_iter(holders.filter(|grant| stays(grant.course())).cloned());
        let party = (!grants.is_empty()).then(|| Party::start(node, id, &grants))?;
        metrics::counter!("leasehold_stragglers_total").increment(grants.len() as u64);
        let divert = |grant: &Arc<Grant>| {
            self.end_grant(grant);
            let mut course = grant.course();
            course.party = Some((party.clone(), 0));
            course.ties.iter().for_each(|ties| ties.enter(&party));
            grant.is_left_behind.send_replace(true);
            (grant.place.1, course.checksum.expect("it may straggle"))
        };
        Some(ListedParty {
            id,
            node: node.incarnation,
            taken: 0,
            members: grants.iter().map(divert).collect(),
        })
    }

    pub fn reserved(&self) -> impl Iterator<Item = &Place> {
        self.reserved.iter()
    }

    pub fn use_of(&mut self, shard: ShardId) -> &Arc<ShardUse> {
        self.uses.entry(shard).or_default()
    }

    /// Keeps an object that has no holder here from getting one until a batch has been applied.
    pub fn close_after(&mut self, place @ (shard, key): Place, batch: Option<Slot>) {
        if let Some(batch) = batch.filter(|batch| *batch >= self.applied_through) {
            let grant = Grant::new(place, self.shards[&shard].epoch, Arc::default());
            grant.course().is_closing = true;
            self.granted.entry(shard).or_default().insert(key, grant.clone());
            self.closing.entry(batch).or_default().push(grant);
        }
    }

    /// Every object that has a holder.
    pub fn held(&self) -> Vec<Place> {
        self.granted.values().flat_map(BTreeMap::values).map(|grant| grant.place).collect()
    }

    pub fn ask_back(&self, shard: ShardId) {
        for grant in self.granted.get(&shard).into_iter().flat_map(BTreeMap::values) {
            grant.ask_back();
        }
    }

    /// The grant of an object whose holder has yet to save the only copy.
    pub fn only_copy(&self, (shard, key): &Place) -> Option<&Grant> {
        self.granted.get(shard)?.get(key).map(|grant| &**grant).filter(|grant| grant.is_only_copy())
    }

    /// Tells the object's holder, if it has one, that the bucket can no longer restore it.
    pub fn note_only_copy(&self, (shard, key): &Place) {
        if let Some(grant) = self.granted.get(shard).and_then(|holders| holders.get(key)) {
            grant.only_copy.store(true, Ordering::SeqCst);
        }
    }

    /// Closes the gates of the shard's objects for good.
    pub fn end_shard_use(&mut self, shard: ShardId) {
        if !flaw("takes-after-release") {
            self.away.forget(shard);
        }
        if let Some(shard_use) = self.uses.remove(&shard) {
            shard_use.ended.store(true, Ordering::SeqCst);
            self.ask_back(shard);
        }
    }

    /// `None` means wait.
    fn grant(&mut self, place @ (shard, key): Place, insist: bool) -> Option<Result<Arc<Grant>, OpenError>> {
        if let Some(node) = self.away.node_of(&place) {
            return (!insist).then_some(Err(OpenError::At(node)));
        }
        let epoch = match self.readiness(place)? {
            Ok(_) if !insist && self.reserved.contains(&place) => return None,
            Ok(epoch) => epoch,
            Err(error) => return Some(Err(error)),
        };
        let holders = self.granted.entry(shard).or_default();
        if let Some(holder) = holders.get(&key) {
            if insist {
                holder.ask_back();
            }
            return None;
        }
        let shard_use = self.uses.entry(shard).or_default().clone();
        shard_use.opens.fetch_add(1, Ordering::Relaxed);
        let grant = Grant::new(place, epoch, shard_use);
        holders.insert(key, grant.clone());
        Some(Ok(grant))
    }

    fn end_grant(&mut self, Grant { place: (shard, key), .. }: &Grant) {
        let holders = self.granted.entry(*shard).or_default();
        holders.remove(key);
        if holders.is_empty() {
            self.granted.remove(shard);
        }
    }
}

#[derive(Default)]
pub struct Grants {
    grants: Mutex<GrantTable>,
    changed: Notify,
    pub away_listed: Notify,
    pub large: LargeRestores,
}

impl Grants {
    pub fn read<T>(&self, read: impl FnOnce(&GrantTable) -> T) -> T {
        read(&self.grants.lock())
    }

    pub fn update<T>(&self, update: impl FnOnce(&mut GrantTable) -> T) -> T {
        let result = update(&mut self.grants.lock());
        self.changed.notify_waiters();
        result
    }

    /// For a change that nobody waits for.
    pub fn quietly<T>(&self, change: impl FnOnce(&mut GrantTable) -> T) -> T {
        change(&mut self.grants.lock())
    }

    /// Tries `attempt` again after every update until it has an answer.
    pub async fn wait_for<T>(&self, mut attempt: impl FnMut(&mut GrantTable) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(answer) = attempt(&mut self.grants.lock()) {
                return answer;
            }
            changed.await;
        }
    }

    pub fn applied(&self, slot: Slot) {
        let mut grants = self.grants.lock();
        grants.applied_through = slot.next();
        if let Some(closed) = grants.closing.remove(&slot) {
            closed.iter().for_each(|grant| grants.end_grant(grant));
            drop(grants);
            self.changed.notify_waiters();
        }
    }

    pub fn take_load(&self) -> Vec<(ShardId, ShardLoad)> {
        let take = |counter: &AtomicU32| counter.swap(0, Ordering::Relaxed);
        let grants = self.grants.lock();
        let load = |shard, shard_use: &ShardUse| ShardLoad {
            commits: take(&shard_use.commits),
            passes: take(&shard_use.passes),
            opens: take(&shard_use.opens),
            open: grants.granted.get(shard).map_or(0, |holders| holders.len() as u32),
        };
        let loads = grants.uses.iter().map(|(shard, shard_use)| (*shard, load(shard, shard_use)));
        loads.filter(|(_, load)| *load != ShardLoad::default()).collect()
    }
}

/// A grant in use. Dropping it gives the object back.
pub struct Hold {
    pub(super) node: Arc<StorageNode>,
    pub grant: Arc<Grant>,
}

impl Hold {
    /// With `insist`, the present holder is asked to let go, and nobody else gets in first.
    pub(super) async fn take(node: &Arc<StorageNode>, place: Place, insist: bool) -> Result<Self, OpenError> {
        let _reservation = insist.then(|| Reservation::new(&node.grants, place));
        let grant = node.unless_deposed(node.grants.wait_for(|grants| grants.grant(place, insist))).await??;
        Ok(Self { node: node.clone(), grant })
    }
}

struct Reservation<'a>(&'a Grants, Place);

impl<'a> Reservation<'a> {
    fn new(grants: &'a Grants, place: Place) -> Self {
        grants.update(|grants| grants.reserved.insert(place));
        Self(grants, place)
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.update(|grants| grants.reserved.remove(&self.1));
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let Self { node, grant } = &*self;
        node.grants.update(|grants| {
            let mut course = grant.course();
            course.is_closing = true;
            match (course.ties.take(), &course.party, grant.last_commit()) {
                (ties, Some((party, _)), _) => {
                    let through = party.push(node, Deed::Back { key: grant.place.1 });
                    ties.iter().for_each(|ties| ties.leave(party, through));
                }
                (_, None, Some(slot)) if slot >= grants.applied_through => {
                    grants.closing.entry(slot).or_default().push(grant.clone());
                }
                _ => grants.end_grant(grant),
            }
        });
    }
}
