//! Ends an incarnation and turns what it leaves into an estate. The tail is folded once, here, so
//! that each heir reads only its own ranges of packs and none reads the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::OptionFuture;
use leasehold_bucket::{Backoff, Bucket, Buckets, persist};
use leasehold_log::SealedLog;
use leasehold_model::{Env, Epoch, Incarnation, ShardId, Slot, flaw};

use super::{Estate, EstateId, Home, Prepared, replay::prepared::Basis};
use crate::{
    format::{Bequest, EarlierSources, Epochs, FileId, Framed, LogEnd, Loss, Manifest, Passed, Reach},
    holdings::Holdings,
    packs::{Files, PackWriter},
    times::{BETWEEN_LOOKS, BETWEEN_READINGS},
};

/// Settlers take random numbers from here up, so that they can't collide with the incarnation or
/// with each other.
pub const SETTLER_NUMBERS: u64 = 1 << 63;
/// A recorded loss bars its objects until an operator acts, so damage must first be found by this
/// many readings in a row. Sound objects wait meanwhile.
const READINGS: u32 = 2;
/// The same where every shard is lost, so that waiting costs nothing.
const READINGS_OF_ALL_LOST: u32 = 60;

type Sources = BTreeMap<ShardId, Option<EstateId>>;

/// What else is known of a dead node. The leader's part helps when some of its files are lost.
#[derive(Default)]
pub struct Known {
    /// Each scribe's last [`Storage::shared_lengths`](crate::Storage::shared_lengths).
    pub shared_lengths: BTreeMap<Incarnation, BTreeMap<u64, Slot>>,
    /// The source with which each of the node's shards was assigned to it.
    pub sources: Sources,
    /// What was read while the node's lease ran out.
    pub prepared: Option<Prepared>,
}

/// Seals the incarnation's log and writes its estate. `assigned` is what the map says it owns, and
/// the estate names those of them that it had adopted. The others keep their earlier source.
/// `reported` is the last [`Storage::needed_slots`](crate::Storage::needed_slots) that was heard from it
/// or its scribes.
///
/// It waits out an outage and a newer format, and is safe to cancel, to repeat and to run twice at once.
pub async fn settle(
    env: &Env,
    buckets: &Buckets,
    bucket: &Bucket,
    incarnation: Incarnation,
    assigned: &[(ShardId, Epoch)],
    reported: Slot,
    Known { shared_lengths, mut sources, prepared }: Known,
) -> Estate {
    let files = Files::new(env.clone(), buckets.clone());
    let mut home = Home { shared_lengths, ..Home::new(&files, bucket, incarnation) };
    let assigned = Epochs::from_iter(assigned.iter().copied());
    let prepared = prepared.filter(|it| it.basis.assigned == assigned);
    let (basis, holdings) = prepared.map(|it| (it.basis, it.holdings)).unzip();
    let seal = async {
        let last_slot = basis.as_ref().and_then(Basis::last_slot);
        let log = home.log.clone().reaching(reported).seen_at(last_slot).seal().await;
        let holds = OptionFuture::from(basis.as_ref().map(|it| it.holds(&home, bucket, &log))).await;
        (log, holds == Some(true))
    };
    // A pack counts only once an estate names it.
    let early = OptionFuture::from(holdings.map(|holdings| home.bequeath(bucket, holdings)));
    let ((log, holds), early) = futures::join!(seal, early);
    let (Bequest { manifest, parties }, reached, passed) = match early.filter(|_| holds) {
        Some(folded) => {
            metrics::counter!("leasehold_settlements_prepared_total").increment(1);
            folded
        }
        None => {
            let holdings = replay_until_sure(&mut home, &log, &assigned, &sources).await;
            home.bequeath(bucket, holdings).await
        }
    };
    let id = home.new_file();
    let lost = manifest.lost_shards();
    if !lost.is_empty() || manifest.losses.iter().any(|loss| loss.log() == Some(incarnation)) {
        sources.retain(|shard, _| lost.contains_key(shard) && !manifest.has_packs_of(*shard));
        let earlier = sources.into_iter().map(|(shard, source)| (shard, source.map(|EstateId(id)| id)));
        home.files
            .write(bucket, id.key(EarlierSources::PART), EarlierSources(earlier.collect()).to_frame())
            .await;
        home.files.write(bucket, id.key(LogEnd::PART), LogEnd(log.end()).to_frame()).await;
        home.files.write(bucket, id.key(Reach::PART), reached.to_frame()).await;
        if let Some(passed) = passed {
            home.files.write(bucket, id.key(Passed::PART), passed.to_frame()).await;
        }
        home.save_kept(bucket, &id, &log).await;
    }
    let estate = Estate::new(&id, &manifest);
    home.files.write_manifest(bucket, &id, Bequest { manifest, parties }.to_frame()).await;
    estate
}

impl Home {
    fn new_file(&self) -> FileId {
        self.file(SETTLER_NUMBERS | self.files.env.random())
    }

    /// The lost shards whose source is an estate of this very epoch, and so has all of them. A leader
    /// gives such a source if it finds one that its state has missed.
    async fn already_left(&self, manifest: &Manifest, sources: &Sources) -> Epochs {
        let (lost, mut left) = (manifest.lost_shards(), Epochs::new());
        let source = |shard: &ShardId| sources.get(shard)?.as_ref().filter(|_| lost.contains_key(shard));
        let own = lost.keys().filter_map(source).filter(|id| id.0.incarnation == self.incarnation);
        for id in BTreeSet::from_iter(own) {
            let mut ended = self.files.read_manifest::<Manifest>(&id.0).await.unwrap_or_default().epochs;
            ended.retain(|shard, epoch| {
                source(shard) == Some(id) && manifest.epochs.get(shard) == Some(epoch)
            });
            left.extend(ended);
        }
        left
    }

    async fn bequeath(&self, bucket: &Bucket, mut holdings: Holdings) -> (Bequest, Reach, Option<Passed>) {
        let (reached, passed) = (holdings.reached, holdings.passed.take());
        let mut parties = std::mem::take(&mut holdings.parties).into_list();
        parties.retain(|_| !flaw("settlement-forgets-list"));
        (Bequest { manifest: self.fold(bucket, holdings).await, parties }, reached, passed)
    }

    /// Writes a replayed tail as a pack.
    pub(super) async fn fold(&self, bucket: &Bucket, mut holdings: Holdings) -> Manifest {
        let writer = PackWriter::new(&self.files, bucket, Arc::new(self.new_file()));
        let folded = writer.write(holdings.freeze().chains()).await;
        holdings.thaw(folded.expect("a fold reads only memory"));
        holdings.manifest
    }
}

async fn replay_until_sure(
    home: &mut Home,
    log: &SealedLog,
    assigned: &Epochs,
    sources: &Sources,
) -> Holdings {
    let (incarnation, mut assigned) = (home.incarnation, assigned.clone());
    let (mut suspected, mut readings) = (Vec::new(), 0);
    while !assigned.is_empty() {
        let (holdings, losses) = replay_when_readable(home, log, &assigned).await;
        let left = home.already_left(&holdings.manifest, sources).await;
        if !left.is_empty() {
            assigned.retain(|shard, _| !left.contains_key(shard));
            continue;
        }
        let Some(Loss { cause, .. }) = losses.first() else { return holdings };
        readings = if losses == suspected { readings + 1 } else { 1 };
        let are_all_lost = losses.iter().filter(|loss| loss.object.is_none()).count() == assigned.len();
        if readings >= if are_all_lost { READINGS_OF_ALL_LOST } else { READINGS } || flaw("trusts-404") {
            tracing::error!(%cause, losses = losses.len(), "saved commits are lost; their objects will not be served");
            // Only now, since finding what is left takes many reads.
            if are_all_lost {
                home.keeps_remains = true;
                return replay_when_readable(home, log, &assigned).await.0;
            }
            return holdings;
        }
        if readings == 1 {
            tracing::warn!(%incarnation, %cause, "a dead node's files look damaged; reading them again");
        }
        suspected = losses;
        home.files.env.sleep(BETWEEN_READINGS).await;
    }
    Holdings::default()
}

async fn replay_when_readable(home: &Home, log: &SealedLog, assigned: &Epochs) -> (Holdings, Vec<Loss>) {
    let (mut backoff, mut last) = (Backoff::default(), None);
    loop {
        match home.replay_sealed(log, assigned).await {
            Ok(replayed) => return replayed,
            Err(cause) if last.as_ref() == Some(&cause) => {}
            Err(cause) => {
                tracing::warn!(incarnation = %home.incarnation, %cause, "can't read a dead node's files; still trying");
                last = Some(cause);
            }
        }
        backoff.wait(&home.files.env).await;
    }
}

/// Deletes an incarnation's log, seals and all. Only the process that was that incarnation may, once
/// it has stopped its storage and the settlement is saved.
///
/// If it `held_shards` to the end, its segments may be what a loss is mended from. They are left to the
/// sweep, which reads the saved records, and the seals wait for that.
pub async fn erase_log(env: &Env, bucket: &Bucket, incarnation: Incarnation, held_shards: bool) {
    let files = Files::new(env.clone(), Buckets::new(bucket.clone()));
    let log = Home::new(&files, bucket, incarnation).log;
    if !held_shards {
        return drop(persist(env, || log.erase()).await);
    }
    while matches!(persist(env, || log.erase_if_emptied()).await, Ok(false)) {
        env.sleep(BETWEEN_LOOKS).await;
    }
}
