//! The heir's side: the objects of its shards that run elsewhere.
//!
//! The list changes, and deeds are logged, only under the lock of the grants. So each deed is in the log before its shard's
//! release or not at all, the release's list counts just those, and an object is opened here only after all that it did.
//! The log follows the list, so that this node's death costs a straggler only the time of a failover.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::future::{BoxFuture, Shared, join_all};
use leasehold_model::{Epoch, Incarnation, ObjectKey, ShardId, Slot, Tick, flaw};

use super::message::{Answer, Deed, Errand, Report, Verdict};
use crate::{
    format::{Checksum, Commit, ListedParty, Listing, PartyId, Place, Record},
    node::{
        StorageNode,
        grants::{GrantTable, Phase},
    },
    times::{PARTY_HEARTBEAT, PARTY_SILENCE},
};

/// Completes once the note of a shard's adoption is saved. Nothing of the shard may be confirmed before that.
pub type Noted = Shared<BoxFuture<'static, ()>>;

struct Member {
    checksum: Checksum,
    last_commit: Option<Slot>,
}

pub struct AwayParty {
    pub node: Incarnation,
    /// One that is empty is kept until it falls silent, since its last round may be repeated.
    members: BTreeMap<ObjectKey, Member>,
    taken: u64,
    /// Of its last deed, or else of its shard's adoption.
    last_batch: Slot,
    heard: Tick,
    noted: Noted,
    /// Only a flaw sets it.
    is_dropped: bool,
}

impl AwayParty {
    fn listed(&self, id: PartyId) -> ListedParty {
        let members = self.members.iter().map(|(key, member)| (*key, member.checksum)).collect();
        ListedParty { id, node: self.node, taken: self.taken, members }
    }
}

#[derive(Default)]
pub struct Away(BTreeMap<PartyId, AwayParty>);

fn parties_of(shard: ShardId) -> RangeInclusive<PartyId> {
    PartyId { shard, since: Epoch(0) }..=PartyId { shard, since: Epoch(u64::MAX) }
}

impl Away {
    pub fn node_of(&self, (shard, key): &Place) -> Option<Incarnation> {
        let mut parties = self.0.range(parties_of(*shard)).map(|(_, party)| party);
        parties.find(|party| party.members.contains_key(key) && !party.is_dropped).map(|party| party.node)
    }

    pub fn nodes(&self, is_wanted: impl Fn(ShardId) -> bool) -> BTreeSet<Incarnation> {
        let parties = self.0.iter().filter(|(id, party)| is_wanted(id.shard) && !party.members.is_empty());
        parties.map(|(_, party)| party.node).collect()
    }

    /// `adopted` is the batch with the shard's adoption.
    pub fn insert(
        &mut self,
        ListedParty { id, node, taken, members }: ListedParty,
        (adopted, noted): (Slot, Noted),
        now: Tick,
    ) {
        let members =
            members.into_iter().map(|(key, checksum)| (key, Member { checksum, last_commit: None }));
        let members = members.collect();
        self.0.insert(
            id,
            AwayParty { node, members, taken, last_batch: adopted, heard: now, noted, is_dropped: false },
        );
    }

    pub fn list(&self, shard: ShardId) -> impl Iterator<Item = ListedParty> {
        self.0.range(parties_of(shard)).map(|(id, party)| party.listed(*id))
    }

    pub fn forget(&mut self, shard: ShardId) {
        self.0.extract_if(parties_of(shard), |_, _| true).for_each(drop);
    }
}

impl Errand {
    pub(super) fn to(&self) -> Incarnation {
        let (Self::Round { to, .. } | Self::Watch { to, .. } | Self::Notice { to, .. }) = self;
        *to
    }
}

impl GrantTable {
    /// `None` if the party is listed here.
    fn refusal(&self, from: Incarnation, report: &Report) -> Option<Verdict> {
        let Some(held) = self.shards.get(&report.party.shard).filter(|held| held.epoch >= report.epoch)
        else {
            return Some(Verdict::NotYet {});
        };
        match held.phase {
            _ if held.epoch > report.epoch => Some(Verdict::Moved {}),
            _ if self.away.0.get(&report.party).is_some_and(|party| party.node == from) => None,
            Phase::Serving => Some(Verdict::Dropped {}),
            ref phase if phase.is_pending() => Some(Verdict::NotYet {}),
            _ => Some(Verdict::Moved {}),
        }
    }
}

impl StorageNode {
    pub(super) async fn answer_errand(self: &Arc<Self>, errand: Errand) -> Option<Answer> {
        if errand.to() != self.incarnation {
            return None;
        }
        let (from, reports) = match errand {
            Errand::Round { from, reports, .. } => (from, reports),
            Errand::Notice { estate, bequest, .. } => {
                self.expect(estate, bequest);
                return None;
            }
            Errand::Watch { batch, .. } => {
                self.clone().pass(Ok(Some(batch))).await.ok()?;
                return Some(Answer::Passed { through: self.standing.borrow().saved_through });
            }
        };
        let has_commits = reports.iter().flat_map(|report| &report.deeds).any(|deed| deed.bytes() > 0);
        let is_ready = async {
            let is_pending =
                |grants: &GrantTable, report| grants.refusal(from, report) == Some(Verdict::NotYet {});
            self.grants
                .wait_for(|grants| (!reports.iter().all(|it| is_pending(grants, it))).then_some(()))
                .await;
            self.backlog_until(|backlog| !has_commits || self.log_has_room(backlog, 0, false)).await;
        };
        let has_room = self.env.timeout(PARTY_HEARTBEAT, is_ready).await.is_ok();
        let (mut back, mut notes) = (Vec::new(), Vec::new());
        let mut verdicts = self.grants.quietly(|grants| {
            let take = |mut report: Report| {
                report.deeds.retain(|_| has_room);
                notes.push(grants.away.0.get(&report.party).map(|party| party.noted.clone()));
                grants.refusal(from, &report).unwrap_or_else(|| self.take(grants, report, &mut back))
            };
            Vec::from_iter(reports.into_iter().map(take))
        });
        self.welcome(&back);
        let is_unnoted = |noted: &&Noted| noted.peek().is_none();
        _ = self
            .env
            .timeout(PARTY_HEARTBEAT, join_all(notes.iter().flatten().filter(is_unnoted).cloned()))
            .await;
        for (verdict, _) in
            verdicts.iter_mut().zip(&notes).filter(|(_, it)| it.iter().any(|it| is_unnoted(&it)))
        {
            *verdict = Verdict::NotYet {};
        }
        (!self.is_deposed()).then_some(Answer::Verdicts { verdicts })
    }

    fn take(&self, grants: &mut GrantTable, report: Report, back: &mut Vec<Place>) -> Verdict {
        let Report { party: id @ PartyId { shard, .. }, epoch, first, deeds } = report;
        let mut party = grants.away.0.remove(&id).expect("it was not refused");
        party.heard = self.env.now();
        let known = party.taken.checked_sub(first).map_or(deeds.len(), |known| known as usize);
        let (mut records, mut changed, mut all_bytes) = (Vec::new(), BTreeMap::new(), 0);
        let all_fit = deeds.into_iter().skip(known).all(|deed| {
            let (key, checksum) = match &*deed {
                Deed::Commit { key, step, .. } => (*key, Some((step.before, step.after.checksum))),
                Deed::Back { key } => (*key, None),
            };
            let now =
                changed.get(&key).copied().unwrap_or_else(|| party.members.get(&key).map(|it| it.checksum));
            if now.is_none() || checksum.is_some_and(|(before, _)| Some(before) != now) {
                return false;
            }
            changed.insert(key, checksum.map(|(_, after)| after));
            party.taken += 1;
            if let Deed::Commit { key, step, patch, bytes } = Arc::unwrap_or_clone(deed) {
                records.push(Record::Commit(Commit {
                    place: (shard, key),
                    epoch,
                    step,
                    patch,
                    reversal: None,
                }));
                all_bytes += bytes;
            }
            true
        });
        if !changed.is_empty() {
            grants.use_of(shard).commits.fetch_add(records.len() as u32, Relaxed);
            let committed = BTreeSet::from_iter(records.iter().filter_map(|record| match record {
                Record::Commit(commit) => Some(commit.place.1),
                _ => None,
            }));
            let members = Vec::from_iter(changed.clone());
            records.push(Record::Stragglers(Listing::Taken { id, count: party.taken, members }));
            party.last_batch = self.outbox.push_together(true, records, all_bytes);
            for (key, checksum) in changed {
                let earlier = party.members.remove(&key).and_then(|member| member.last_commit);
                let last_commit = earlier.max(committed.contains(&key).then_some(party.last_batch));
                // The end of an instance need not be saved first: if that record is lost, it is sent again.
                match checksum {
                    Some(checksum) => drop(party.members.insert(key, Member { checksum, last_commit })),
                    None => {
                        grants.close_after((shard, key), last_commit);
                        back.push((shard, key));
                    }
                }
            }
        }
        if !all_fit {
            tracing::error!(shard = shard.0, "a commit from an earlier owner does not fit its object");
            self.take_back(grants, id, party, back);
            return Verdict::Dropped {};
        }
        let (count, batch) = (party.taken, party.last_batch);
        let wanted = grants.reserved().filter(|it| it.0 == shard && party.members.contains_key(&it.1));
        let wanted = wanted.map(|place| place.1).collect();
        grants.away.0.insert(id, party);
        self.outbox.want(batch);
        Verdict::Taken { count, batch: (!self.is_open(Some(batch))).then_some(batch), wanted }
    }

    /// Wakes whatever has waited for these objects.
    fn welcome(&self, back: &[Place]) {
        if !back.is_empty() {
            self.grants.update(|_| {});
            back.iter().for_each(|place| self.alarms.offer_again(*place));
        }
    }

    pub(super) fn drop_away(&self, cause: &str, is_unwanted: impl Fn(&AwayParty) -> bool) {
        let mut back = Vec::new();
        self.grants.quietly(|grants| {
            for (id, party) in Vec::from_iter(grants.away.0.extract_if(.., |_, party| is_unwanted(party))) {
                self.take_back(grants, id, party, &mut back);
            }
        });
        if !back.is_empty() {
            tracing::warn!(objects = back.len(), cause, "taking objects back from an earlier owner");
            metrics::counter!("leasehold_stragglers_dropped_total").increment(back.len() as u64);
        }
        self.welcome(&back);
    }

    /// Drops the parties of nodes that have died or fallen silent.
    pub(in crate::node) async fn watch_away(self: Arc<Self>) {
        loop {
            self.grants.away_listed.notified().await;
            while self.grants.read(|grants| !grants.away.0.is_empty()) {
                let (now, directions) = (self.env.now(), self.stragglers.directions.borrow().clone());
                if let Some(directions) = directions {
                    self.drop_away("it has left the cluster", |party| !directions.owners.is_live(party.node));
                }
                self.drop_away("it is silent", |party| now - party.heard >= PARTY_SILENCE);
                self.env.sleep(PARTY_HEARTBEAT).await;
            }
        }
    }

    /// The instances may still run. If this node died with the drop unsaved, its heir would list them again.
    fn take_back(&self, grants: &mut GrantTable, id: PartyId, party: AwayParty, back: &mut Vec<Place>) {
        if party.is_dropped {
            return;
        }
        let dropped = Record::Stragglers(Listing::Dropped { id });
        let batch = if flaw("list-outlives-seal") { party.last_batch } else { self.outbox.push(dropped, 0) };
        for key in party.members.keys() {
            grants.close_after((id.shard, *key), Some(batch));
            back.push((id.shard, *key));
        }
        if flaw("takes-after-dropping") {
            grants.away.0.insert(id, AwayParty { is_dropped: true, ..party });
        }
    }

    /// Logs the whole list, for a replay that will start after the records which made it.
    pub(in crate::node) fn restate_away(&self) {
        self.grants.read(|grants| {
            let parties = Vec::from_iter(grants.away.0.iter().map(|(id, party)| party.listed(*id)));
            if !parties.is_empty() && !flaw("checkpoint-forgets-list") {
                let bytes = listed_bytes(&parties);
                let list = |party: ListedParty| Listing::Whole {
                    epoch: grants.shards[&party.id.shard].epoch,
                    party,
                };
                self.outbox.push_together(
                    false,
                    parties.into_iter().map(list).map(Record::Stragglers),
                    bytes,
                );
            }
        });
    }
}

pub fn listed_bytes(parties: &[ListedParty]) -> u64 {
    parties.iter().map(|party| size_of_val(&party.members[..]) as u64).sum()
}
