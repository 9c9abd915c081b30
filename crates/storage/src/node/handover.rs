//! How shards come and go. Neither costs a store request for each shard.
//!
//! An adoption is saved in the log before the shard serves. So whenever a node dies, either its
//! log names the shard and has all its state, or the shard is still as its source left it.
//!
//! A released shard stays in the holdings until it is discarded. Otherwise:
//!
//! 1. The owner saves a release and writes an estate.
//! 2. It dies before the coordinator hears of that estate.
//! 3. Its settlement doesn't name the shard, which falls back to its old source and loses writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{
    FutureExt,
    future::{OptionFuture, join_all},
};
use leasehold_bucket::Backoff;
use leasehold_model::{Epoch, ShardId, flaw};
use tokio::sync::oneshot;

use super::{
    StorageNode,
    grants::{GrantTable, Phase, Shard},
    stragglers::away::{Noted, listed_bytes},
};
use crate::{
    Assignment, Estate, EstateId, Fault,
    format::{
        Assigned, Bequest, Descent, Epochs, FileId, Framed, Layer, ListedParty, Listing, Loss, Manifest,
        PartyId, Record,
    },
    recovery::inherit_or_mend,
    times::{ADOPTION_RETRY_IN_OUTAGE, FIRST_ADOPTION_RETRY, LONGEST_ADOPTION_RETRY, SLOW_ADOPTION},
};

impl StorageNode {
    pub(super) fn adopt(self: &Arc<Self>, assignments: Vec<Assignment>) {
        let mut by_source = BTreeMap::<Option<EstateId>, Epochs>::new();
        let mut replaced = Epochs::new();
        self.grants.update(|grants| {
            for Assignment { shard, epoch, source } in assignments {
                if grants.shards.get(&shard).is_none_or(|held| held.epoch < epoch) {
                    let old = grants
                        .shards
                        .insert(shard, Shard { epoch, phase: Phase::Adopting, bequeathed: None });
                    replaced.extend(old.map(|old| (shard, old.epoch)));
                    grants.end_shard_use(shard);
                    by_source.entry(source).or_default().insert(shard, epoch);
                }
            }
        });
        self.let_go(replaced);
        for (source, shards) in by_source {
            self.spawn(self.clone().note_and_adopt(source, shards));
        }
    }

    /// The note is pinned until the holdings have the shards, so some file always shows that they came here.
    async fn note_and_adopt(self: Arc<Self>, source: Option<EstateId>, shards: Epochs) {
        // Under one lock, so that a later descent always has a higher number.
        let (id, descent) = {
            let mut pins = self.pins.lock();
            (pins.new_file(), self.descent.lock().clone())
        };
        let unsaved = Some(descent).filter(|it| *it != *self.saved_descent.lock());
        let note = Assigned { epochs: shards.clone(), source: source.clone().map(|EstateId(id)| id) };
        let (saved, noted) = oneshot::channel();
        // Its sender is dropped only with the node.
        let noted = async {
            if noted.await.is_err() {
                std::future::pending().await
            }
        }
        .boxed()
        .shared();
        let noting = self.save_note(&id, note, unsaved).map(|()| saved.send(()));
        let adopt = |shards| self.clone().adopt_from(source.clone(), shards, noted.clone());
        let adopting = async {
            let foreseen = OptionFuture::from(
                source.as_ref().map(|it| self.env.timeout(SLOW_ADOPTION, self.foreseen(&it.0, &shards))),
            );
            match foreseen.await {
                Some(Ok(Some(bequest))) => self.take_in(bequest, noted.clone()).await,
                _ => drop(join_all(adopt(shards.clone()).await.into_iter().map(adopt)).await),
            }
        };
        _ = futures::join!(noting, adopting);
    }

    /// A leader passes over a trace whose descent it can't find. So until that has its own file, it also follows the note,
    /// and neither put waits for the other.
    async fn save_note(&self, id: &FileId, note: Assigned, unsaved: Option<Descent>) {
        let write = |part, content| self.files.write(&self.bucket, id.key(part), content);
        let Some(descent) = unsaved else { return write(Assigned::PART, note.to_frame()).await };
        let both = [note.to_frame(), descent.to_frame()].concat().into();
        futures::join!(write(Assigned::PART, both), write(Descent::PART, descent.to_frame()));
        *self.saved_descent.lock() = descent;
    }

    /// Keeps trying shards whose state can't be read, in case the store or the file comes back.
    /// If they need different buckets it may return them in parts, none of which can be divided again.
    async fn adopt_from(
        self: Arc<Self>,
        source: Option<EstateId>,
        mut shards: Epochs,
        noted: Noted,
    ) -> Vec<Epochs> {
        let mut backoff = Backoff::new(FIRST_ADOPTION_RETRY, LONGEST_ADOPTION_RETRY);
        while !shards.is_empty() {
            let pause = backoff.next_pause();
            let causes = self.grants.read(|grants| {
                let cause = |shard: &ShardId| match &grants.shards[shard].phase {
                    Phase::Forgiven(cause, backed_up, _) => {
                        Some((*shard, (cause.clone(), backed_up.clone())))
                    }
                    _ => None,
                };
                BTreeMap::from_iter(shards.keys().filter_map(cause))
            });
            let forgiven = causes.keys().copied().collect();
            let backed_up =
                causes.iter().filter_map(|(shard, (_, it))| Some((*shard, it.clone()?))).collect();
            let inheriting = inherit_or_mend(&self.files, source.as_ref(), &shards, &forgiven, &backed_up);
            let (parts, faults, mut parties) = tokio::select! {
                biased;
                inherited = self.testing_the_log(inheriting) => inherited,
                Some(divided) = self.divide_if_slow(source.as_ref(), &shards) => return divided,
            };
            if let (Some(cause), FIRST_ADOPTION_RETRY) = (faults.values().next(), pause) {
                tracing::error!(%cause, shards = faults.len(), "could not adopt some shards; still trying");
            }
            let is_outage = faults.values().any(|fault| matches!(**fault, Fault::Unavailable(_)));
            let pending = self.grants.update(|grants| {
                let mark = |(shard, fault): (ShardId, Arc<Fault>)| {
                    let phase = grants.phase(shard, shards[&shard]).filter(|phase| phase.is_pending())?;
                    match phase {
                        Phase::Forgiven(.., outage) => *outage = causes.contains_key(&shard).then_some(fault),
                        _ => *phase = Phase::Unreadable(fault),
                    }
                    Some((shard, shards[&shard]))
                };
                faults.into_iter().filter_map(mark).collect()
            });
            noted.clone().await;
            for mut part in parts {
                // What is left of a shard serves only once the loss is accepted, so that a backup can be put back first.
                let hit = causes.iter().filter(|(shard, _)| part.epochs.contains_key(shard));
                let bars =
                    hit.map(|(shard, (cause, _))| Loss { shard: *shard, object: None, cause: cause.clone() });
                if part.losses.iter().any(|loss| loss.log().is_some())
                    && let Some(Ok(bucket)) =
                        source.as_ref().map(|it| self.files.buckets.named(it.0.bucket.as_ref()))
                {
                    self.spawn(self.clone().await_lost_segments(part.epochs.clone(), bucket));
                }
                part.losses.extend(bars);
                let parties =
                    parties.extract_if(.., |party| part.epochs.contains_key(&party.id.shard)).collect();
                self.take_in(Bequest { manifest: part, parties }, noted.clone()).await;
            }
            shards = pending;
            self.env.sleep(if is_outage { pause.min(ADOPTION_RETRY_IN_OUTAGE) } else { pause }).await;
        }
        Vec::new()
    }

    /// Sorts shards by the buckets that their packs are in, so that none waits for a bucket which it doesn't need.
    async fn divide_if_slow(&self, source: Option<&EstateId>, shards: &Epochs) -> Option<Vec<Epochs>> {
        self.env.sleep(SLOW_ADOPTION).await;
        let EstateId(source) = source?;
        let estate: Manifest = self.files.read_manifest(source).await.ok()?;
        let mut by_buckets = BTreeMap::<BTreeSet<_>, Epochs>::new();
        for (shard, epoch) in shards {
            let layers = estate.layers.iter().filter(|layer| layer.shards.contains(*shard));
            let buckets = layers.map(|layer| &layer.pack.id.bucket).chain([&source.bucket]).collect();
            by_buckets.entry(buckets).or_default().insert(*shard, *epoch);
        }
        (by_buckets.len() > 1).then(|| by_buckets.into_values().collect())
    }

    async fn take_in(self: &Arc<Self>, Bequest { manifest: estate, mut parties }: Bequest, noted: Noted) {
        estate.layers.iter().for_each(|layer| self.pins.lock().watch(&layer.pack.id));
        self.inherit_debts(&estate.layers);
        // Queued under the lock, so that it can't follow the shard's release or discard.
        let queued = self.grants.update(|grants| {
            let mut shards = estate.epochs.clone();
            shards
                .retain(|shard, epoch| grants.phase(*shard, *epoch).is_some_and(|phase| phase.is_pending()));
            let record = Record::Adopt(estate.narrowed(shards.clone()));
            parties.retain(|party| shards.contains_key(&party.id.shard) && !flaw("heir-ignores-list"));
            let list =
                |party: &ListedParty| Listing::Whole { epoch: shards[&party.id.shard], party: party.clone() };
            let records = [record].into_iter().chain(parties.iter().map(list).map(Record::Stragglers));
            let records = Vec::from_iter(records);
            let slot = (!shards.is_empty())
                .then(|| self.outbox.push_together(false, records, listed_bytes(&parties)))?;
            // Their commits need not wait for the adoption to be saved, since they follow it in the log.
            parties
                .into_iter()
                .for_each(|party| grants.away.insert(party, (slot, noted.clone()), self.env.now()));
            Some((slot, shards))
        });
        let Some((slot, shards)) = queued else { return };
        self.grants.away_listed.notify_one();
        self.backlog_until(|backlog| backlog.applied_through > slot).await;
        noted.await;
        leasehold_timing::steps::adopted(shards.keys().copied());
        self.grants.update(|grants| {
            for (shard, epoch) in shards {
                if let Some(phase) = grants.phase(shard, epoch).filter(|phase| phase.is_pending()) {
                    *phase = Phase::Serving;
                }
            }
        });
        let runs = estate.layers.iter().flat_map(Layer::runs);
        let namespaces = BTreeSet::from_iter(runs.map(|(_, run)| (run.kind, run.namespace)));
        self.inherited.send_modify(|inherited| inherited.extend(namespaces));
        join_all(estate.layers.into_iter().map(|layer| self.take_alarms_of(layer.pack))).await;
    }

    pub(super) async fn release(self: &Arc<Self>, shards: &[ShardId], at_once: bool) -> Estate {
        let leaving: Epochs = self.grants.update(|grants| {
            let leave = |shard: &ShardId| {
                let epoch = grants.shards.get(shard)?.epoch;
                let phase = grants.phase(*shard, epoch)?;
                if !matches!(phase, Phase::Released(_)) {
                    *phase = Phase::Leaving;
                }
                if !at_once {
                    grants.ask_back(*shard);
                }
                Some((*shard, epoch))
            };
            shards.iter().filter_map(leave).collect()
        });
        let mut waiting = Vec::from_iter(leaving.clone());
        let slot = self.grants.wait_for(|grants| {
            let mut is_awaited = |&(shard, epoch): &(ShardId, Epoch)| {
                grants.phase(shard, epoch).is_some()
                    && if at_once {
                        grants.ask_back_all_but_stragglers(shard)
                    } else {
                        grants.has_holders(shard)
                    }
            };
            waiting.retain(&mut is_awaited);
            if waiting.is_empty() {
                // A straggler may have become an only copy meanwhile.
                waiting.extend(leaving.clone().into_iter().filter(is_awaited));
            }
            (waiting.is_empty() || flaw("commit-after-release") || flaw("output-after-release")).then(|| {
                let parties =
                    leaving.iter().flat_map(|(shard, epoch)| self.end_epoch(grants, *shard, *epoch, at_once));
                let parties = Vec::from_iter(parties);
                (self.outbox.push(Record::Release(leaving.clone()), 0), parties)
            })
        });
        let (slot, parties) = slot.await;
        self.backlog_until(|backlog| backlog.applied_through > slot).await;
        self.fold_through(slot).await;
        let recorded = self.recorder.folds().begun;
        self.fold_now.notify_one();

        let manifest = {
            let holdings = self.holdings.read();
            holdings.manifest.narrowed(holdings.held(leaving.clone()))
        };
        let id = self.pins.lock().new_file();
        let bequest = Bequest { manifest, parties };
        if at_once {
            self.give_notice(&id, &bequest);
        }
        self.files.write_manifest(&self.bucket, &id, bequest.to_frame()).await;
        self.recorder.until_written(recorded).await;
        let manifest = bequest.manifest;
        let packs = manifest.layers.iter().map(|layer| layer.pack.id.clone());
        let pins: Arc<[_]> = packs.chain([id.clone()]).collect();
        self.grants.update(|grants| {
            for (shard, epoch) in &leaving {
                match grants.phase(*shard, *epoch) {
                    // The coordinator may have either estate.
                    Some(Phase::Released(earlier)) => earlier.push(pins.clone()),
                    Some(phase) => *phase = Phase::Released(vec![pins.clone()]),
                    None => {}
                }
            }
            let left =
                |shard| matches!(grants.shards.get(&shard), Some(Shard { phase: Phase::Released(_), .. }));
            self.alarms.remove(|place| left(place.0));
        });
        if flaw("shared-pack-deleted") {
            join_all(manifest.layers.iter().map(|layer| self.bucket.delete(vec![layer.pack.id.key(0)])))
                .await;
        }
        Estate::new(&id, &manifest)
    }

    /// Takes no more commits for the shard, and gives the stragglers that it has at that moment.
    fn end_epoch(
        &self,
        grants: &mut GrantTable,
        shard: ShardId,
        epoch: Epoch,
        at_once: bool,
    ) -> Vec<ListedParty> {
        if grants.phase(shard, epoch).is_none() {
            return Vec::new();
        }
        let parties = grants.shards[&shard].bequeathed.clone().unwrap_or_else(|| {
            let earlier = Vec::from_iter(grants.away.list(shard).filter(|_| !flaw("second-move-forgets")));
            let own = at_once.then(|| grants.leave_behind(self, PartyId { shard, since: epoch })).flatten();
            earlier.into_iter().chain(own).collect()
        });
        grants.shards.entry(shard).and_modify(|held| held.bequeathed = Some(parties.clone()));
        grants.end_shard_use(shard);
        parties
    }

    pub(super) fn discard(&self, shards: &[(ShardId, Epoch)]) {
        let gone = self.grants.update(|grants| {
            let remove = |&(shard, epoch): &(ShardId, Epoch)| {
                *grants.phase(shard, epoch)? = Phase::Discarded;
                grants.shards.get_mut(&shard)?.bequeathed = None;
                grants.end_shard_use(shard);
                Some((shard, epoch))
            };
            shards.iter().filter_map(remove).collect()
        });
        self.let_go(gone);
    }

    fn let_go(&self, shards: Epochs) {
        if !shards.is_empty() {
            self.alarms.remove(|place| shards.contains_key(&place.0));
            self.outbox.push(Record::Discard(shards), 0);
        }
    }
}

impl Phase {
    pub(super) fn is_pending(&self) -> bool {
        matches!(self, Self::Adopting | Self::Unreadable(_) | Self::Forgiven(..))
    }
}
