//! The handle on one incarnation's storage.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{Stream, stream};
use leasehold_bucket::{Bucket, BucketError, Buckets, Hint};
use leasehold_model::{
    Env, Epoch, Format, GroupId, Incarnation, Kind, NamespaceId, ObjectKey, ShardId, Slot, Tick,
};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{
    DueAlarm, Gate, HistoryOptions, OpenObject, ShardLoad, StorageNode, apply, compact, fold,
    grants::{Hold, Phase},
    pins::Pins,
    scribes::{courier, roster, scribe},
    ship,
};
use crate::{
    Assignment, Deposed, Estate, Fault, OpenError,
    format::{Head, Place},
    packs::{Chain, Files, IndexLimits},
    recovery::{BACKUP_ESTATE, Home},
    times::LONGEST_CRAWL,
};

#[derive(Clone, Debug)]
pub struct Options {
    /// Segments in flight at once.
    pub window: usize,
    /// The steady rate of segments, and of the shared slots of a pair of scribes. A lower one costs less at the store and adds latency under load.
    pub puts_per_second: u32,
    /// How many segments a node that has been quiet may send ahead of that rate.
    pub put_burst: u32,
    /// Writers wait for room once this much is queued or in flight.
    pub unsaved_bytes: u64,
    /// The tail is folded after this long, or this many slots or bytes, whichever comes first.
    pub fold_interval: Duration,
    pub fold_slots: u64,
    pub fold_bytes: u64,
    /// Scribes are used among this many nodes that share a region and a bucket.
    pub scribes_from: usize,
    /// An owner with fewer batches a second than this keeps to its own log.
    pub scribes_from_rate: u32,
    pub index: IndexLimits,
    /// An alarm that a sheet lists is read between this and twice this long before it is due.
    pub alarm_lead: Duration,
    /// With none, commits have no stamps, and history is neither recorded nor tended.
    pub history: Option<HistoryOptions>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            window: 16,
            puts_per_second: 200,
            put_burst: 100,
            unsaved_bytes: 16 << 20,
            fold_interval: Duration::from_secs(4),
            fold_slots: 512,
            fold_bytes: 16 << 20,
            scribes_from: 12,
            scribes_from_rate: 10,
            index: IndexLimits::default(),
            alarm_lead: Duration::from_secs(30),
            history: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// The age of the oldest unsaved segment, if its put has failed or is overdue. Or else, with `is_crawling`, by how
    /// much a narrow link has held up every write for longer than is allowed.
    pub failing_for: Option<Duration>,
    pub is_crawling: bool,
    /// It grows while any read is slow.
    pub slow_reads: u64,
    pub unsaved_bytes: u64,
    /// What an heir would have to replay.
    pub tail_slots: u64,
    pub tail_bytes: u64,
    pub packs: usize,
    /// The shards that a recorded loss bars, in whole or in part.
    pub barred_shards: usize,
}

/// An object as of its last saved commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    pub shard: ShardId,
    pub key: ObjectKey,
    pub epoch: Epoch,
    pub size: u64,
    pub alarm_ms: Option<u64>,
    pub name: Option<Arc<str>>,
}

impl ObjectInfo {
    pub(crate) fn new((shard, key): Place, epoch: Epoch, head: &Head) -> Option<Self> {
        let Head { size, alarm_ms, name, .. } = head.clone();
        head.exists().then_some(Self { shard, key, epoch, size, alarm_ms, name })
    }
}

/// One incarnation's durable state. It stops when it is deposed or its last clone is dropped.
#[derive(Clone)]
pub struct Storage {
    pub(super) node: Arc<StorageNode>,
    _running: Arc<Running>,
}

struct Running(Arc<StorageNode>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.stop();
    }
}

impl Storage {
    /// Starts with no shards and no lease. The coordinator must have saved
    /// the incarnation, or a sweep would take its files for a dead node's.
    pub fn start(
        env: Env,
        buckets: Buckets,
        bucket: Bucket,
        incarnation: Incarnation,
        options: Options,
    ) -> Self {
        let mut files = Files::new(env.clone(), buckets).doubting_not_found();
        files.limits = options.index;
        let home = Home::new(&files, &bucket, incarnation);
        let node = Arc::new(StorageNode {
            writer: home.log.writer(options.window),
            pins: Mutex::new(Pins::new(home.file(BACKUP_ESTATE + 1))),
            files: home.files,
            format: Mutex::new(Format::FIRST),
            env,
            incarnation,
            options,
            bucket,
            descent: Default::default(),
            saved_descent: Default::default(),
            opening: Default::default(),
            standing: Default::default(),
            stopped: Default::default(),
            backlog: Default::default(),
            outbox: Default::default(),
            saved: Default::default(),
            scribes: Default::default(),
            scribe: Default::default(),
            holdings: Default::default(),
            freeze_wanted: Default::default(),
            folding: Default::default(),
            expected: Default::default(),
            grants: Default::default(),
            stragglers: Default::default(),
            alarms: Default::default(),
            compaction: Default::default(),
            recorder: Default::default(),
            debts: Default::default(),
            fold_now: Default::default(),
            accepting: Default::default(),
            wind_backs: Default::default(),
            slow_reads: Default::default(),
            inherited: Default::default(),
        });
        let (sent, to_apply) = mpsc::unbounded_channel();
        let (errands, to_carry) = mpsc::unbounded_channel();
        node.spawn(ship::ship(node.clone(), sent, errands.clone()));
        node.spawn(roster::keep(node.clone(), errands));
        node.spawn(courier::carry(node.clone(), to_carry));
        node.spawn(scribe::serve(node.clone()));
        node.spawn(apply::apply(node.clone(), to_apply));
        node.spawn(super::open_mark::keep(node.clone()));
        node.spawn(super::stragglers::carry::carry(node.clone()));
        node.spawn(node.clone().watch_away());
        node.spawn(fold::fold(node.clone()));
        node.spawn(compact::compact(node.clone(), compact::SMALL_MERGE_BYTES));
        node.spawn(compact::compact(node.clone(), u64::MAX));
        Self { _running: Arc::new(Running(node.clone())), node }
    }

    /// For tests of what runs on storage: it owns the first groups, empty, on a lease without end.
    pub async fn standalone(env: Env, buckets: Buckets) -> Self {
        let (bucket, incarnation) = (buckets.control().clone(), Incarnation::random(&env));
        let storage = Self::start(env, buckets, bucket, incarnation, Options::default());
        storage.extend_lease(Tick(Duration::MAX));
        let assign = |shard| Assignment { shard: ShardId(shard), epoch: Epoch(1), source: None };
        storage.adopt((0..u32::from(GroupId::FIRST) * GroupId::SHARDS).map(assign).collect());
        storage.node.backlog_until(|backlog| backlog.applied_through.0 > 0).await;
        storage
    }

    /// Until it is told the cluster's format, it writes only what every release reads.
    pub fn allow_format(&self, format: Format) {
        *self.node.format.lock() = format;
        self.node.allow_history(format);
    }

    /// Lets output go without a store request until then, by [`Env::lease_now`]. A lease never gets shorter.
    pub fn extend_lease(&self, until: Tick) {
        self.node.standing.send_if_modified(|standing| {
            let had_lapsed = standing.lease_until <= self.node.env.lease_now();
            if !standing.lease_ended {
                standing.lease_until = standing.lease_until.max(until);
            }
            had_lapsed
        });
    }

    /// Whether the lease alone shows that the log has not been sealed.
    pub fn is_leased(&self) -> bool {
        let now = *self.node.standing.borrow();
        !now.deposed && self.node.is_leased(&now)
    }

    /// Ends the lease for good, so that the coordinator need not wait for it to run out.
    pub fn end_lease(&self) {
        self.node.standing.send_modify(|standing| {
            (standing.lease_until, standing.lease_ended) = (Tick::default(), true);
        });
    }

    /// Acts as if the log had been sealed: closes every gate and asks every object back.
    pub fn stop(&self) {
        self.node.stop();
    }

    pub async fn deposed(&self) {
        self.node.deposed().await;
    }

    pub fn is_deposed(&self) -> bool {
        self.node.is_deposed()
    }

    pub fn health(&self) -> Health {
        let node = &self.node;
        let backlog = *node.backlog.borrow();
        let (packs, barred_shards) = {
            let manifest = &node.holdings.read().manifest;
            let hit = manifest.losses.iter().map(|loss| loss.shard);
            let barred = BTreeSet::from_iter(hit.filter(|shard| manifest.epochs.contains_key(shard)));
            (manifest.layers.len(), barred.len())
        };
        let crawled_for = node.writer.crawling_since().map(|since| node.env.now() - since);
        let (failing_for, excess) =
            (self.failing_for(), crawled_for.and_then(|it| it.checked_sub(LONGEST_CRAWL)));
        Health {
            failing_for: failing_for.or(excess),
            is_crawling: failing_for.is_none() && excess.is_some(),
            slow_reads: node.slow_reads.load(Relaxed),
            unsaved_bytes: node.outbox.total_bytes() - backlog.applied_bytes,
            tail_slots: backlog.applied_slots.0 - backlog.folded_slots.0,
            tail_bytes: backlog.applied_bytes - backlog.folded_bytes,
            packs,
            barred_shards,
        }
    }

    /// How long the log's bucket takes over one request, if it answers.
    pub async fn time_a_read(&self) -> Option<Duration> {
        let (sent, key) = (self.node.env.now(), self.node.writer.log().key(Slot(0)));
        let answer = Hint::AnyAnswer.of(self.node.bucket.get_start(&key, 1)).await;
        matches!(answer, Ok(_) | Err(BucketError::NotFound)).then(|| self.node.env.now() - sent)
    }

    /// For how long the log's puts have been failing. It reads only what the log's writer last noted.
    fn failing_for(&self) -> Option<Duration> {
        let since = self.node.writer.progress().borrow().failing_since?;
        Some(self.node.env.now() - since)
    }

    /// The shards that have open objects or were used since the last call.
    pub fn take_load(&self) -> Vec<(ShardId, ShardLoad)> {
        self.node.grants.take_load()
    }

    /// A gate that waits for every object's commits so far.
    pub fn gate(&self) -> Gate {
        Gate { node: self.node.clone(), grant: None }
    }

    /// Like [`OpenObject::room`], for one who commits for many objects.
    pub fn room(&self) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.node.clone().room(false)
    }

    pub fn has_room(&self) -> bool {
        self.node.has_room(false)
    }

    /// Says which line of history the next adoptions belong to.
    pub fn descend(&self, descent: crate::Descent) {
        *self.node.descent.lock() = descent;
    }

    /// Starts taking shards over. Those already held at the same or a later epoch are left alone.
    pub fn adopt(&self, assignments: Vec<Assignment>) {
        self.node.adopt(assignments);
    }

    /// Asks the shards' objects back, waits until they are dropped, and saves the release. It may
    /// be repeated. A shard that the estate doesn't name was never adopted, and keeps its source.
    pub async fn release(&self, shards: &[ShardId]) -> Result<Estate, Deposed> {
        self.node.unless_deposed(self.node.release(shards, false)).await
    }

    /// The same, but objects that [may straggle](OpenObject::allow_straggling) are not waited for. It needs format 5.
    pub async fn release_at_once(&self, shards: &[ShardId]) -> Result<Estate, Deposed> {
        self.node.unless_deposed(self.node.release(shards, true)).await
    }

    /// Folds the log's tail now, so that a release that comes soon has little to write.
    pub fn prepare_release(&self) {
        self.node.fold_now.notify_one();
    }

    /// Lets go of shards, once the coordinator has saved that they have left these epochs.
    pub fn discard(&self, shards: &[(ShardId, Epoch)]) {
        self.node.discard(shards);
    }

    /// Becomes the object's one holder, which for a new object needs no store request. It waits while the
    /// shard is arriving or leaving, and while an earlier holder closes.
    pub async fn open(&self, shard: ShardId, key: ObjectKey) -> Result<OpenObject, OpenError> {
        let open = async {
            loop {
                let hold = Hold::take(&self.node, (shard, key), false).await?;
                // A slow read of the index must not hold up a move.
                let chain = tokio::select! {
                    biased;
                    chain = self.node.chain_to_open((shard, key)) => chain?,
                    () = hold.grant.wanted_back() => continue,
                };
                return OpenObject::new(hold, &chain);
            }
        };
        self.node.gate_damage(self.node.testing_the_log(open).await).await
    }

    /// Takes the object from its holder and opens it as if it were new, even if it is damaged. Its
    /// stored state stays until [`OpenObject::commit_replacement`] gives it files.
    pub async fn open_to_replace(&self, shard: ShardId, key: ObjectKey) -> Result<OpenObject, OpenError> {
        OpenObject::new(Hold::take(&self.node, (shard, key), true).await?, &Chain::default())
    }

    /// Like [`open_to_replace`](Self::open_to_replace), but only if that loses nothing that this node can read. An object
    /// that it can is saved whole again, by way of the empty folder `dir`, and then the result is `None`.
    pub async fn open_if_lost(
        &self,
        shard: ShardId,
        key: ObjectKey,
        dir: &Path,
    ) -> Result<Option<OpenObject>, OpenError> {
        self.node.grants.read(|grants| grants.note_only_copy(&(shard, key)));
        OpenObject::unless_mended(Hold::take(&self.node, (shard, key), true).await?, dir).await
    }

    /// It rises when an accepted loss may have made an object forget something that it was told.
    pub fn wind_backs(&self) -> u64 {
        self.node.wind_backs.load(Relaxed)
    }

    /// The alarms of one kind of object as they fall due, for one consumer. Each is offered again,
    /// after 2 s and then less often, until a commit changes it. It ends when the node is deposed.
    pub fn due_alarms(&self, kind: Kind) -> impl Stream<Item = DueAlarm> + Send + Unpin + use<> {
        self.due_alarms_by(self.node.env.clone(), kind)
    }

    /// The same, for objects that go by the wall clock of `env`.
    pub fn due_alarms_by(&self, env: Env, kind: Kind) -> impl Stream<Item = DueAlarm> + Send + Unpin + use<> {
        Box::pin(stream::unfold((self.node.clone(), env), move |(node, env)| async move {
            let alarm = node.unless_deposed(node.alarms.next_due(&env, kind)).await.ok()?;
            Some((alarm, (node, env)))
        }))
    }

    /// Drops a deleted namespace's alarms now, and its objects as the packs that hold them are
    /// rewritten.
    pub fn forget(&self, namespace: NamespaceId) {
        self.node.compaction.forgotten.lock().insert(namespace);
        self.node.alarms.remove(|(_, key)| key.namespace == namespace);
    }

    /// Waits for adoptions, and gives the namespaces whose objects they brought, for one consumer.
    /// That is how a new owner learns what to [`forget`](Self::forget), which is not saved.
    pub async fn inherited(&self) -> Result<BTreeSet<(Kind, NamespaceId)>, Deposed> {
        let mut inherited = self.node.inherited.subscribe();
        self.node.unless_deposed(async { drop(inherited.wait_for(|new| !new.is_empty()).await) }).await?;
        Ok(self.node.inherited.send_replace(BTreeSet::new()))
    }

    /// A namespace's objects on this node, but for those whose entries are lost. It reads every index.
    pub async fn objects(&self, namespace: NamespaceId) -> Result<Vec<ObjectInfo>, Fault> {
        let mut objects = Vec::new();
        let describe = |place: Place, chain: Option<Chain>| {
            let epoch = self.serving_epoch(place.0).filter(|_| place.1.namespace == namespace)?;
            ObjectInfo::new(place, epoch, chain?.head())
        };
        self.node.visit_objects(|_| true, |place, chain| objects.extend(describe(place, chain))).await?;
        Ok(objects)
    }

    /// `None` unless the shard is served here.
    pub fn serving_epoch(&self, shard: ShardId) -> Option<Epoch> {
        self.node.grants.read(|grants| grants.served_at(shard))
    }

    /// Whether a shard that was held here may have another owner by now, though this log is unsealed.
    pub fn has_released(&self, shard: ShardId) -> bool {
        self.node.grants.read(|grants| {
            grants
                .shards
                .get(&shard)
                .is_some_and(|held| matches!(held.phase, Phase::Released(_) | Phase::Discarded))
        })
    }

    /// `None` if it has neither files nor an alarm, or its shard isn't served here.
    pub async fn describe(&self, shard: ShardId, key: ObjectKey) -> Result<Option<ObjectInfo>, OpenError> {
        let Some(epoch) = self.serving_epoch(shard) else { return Ok(None) };
        let chain = self.node.chain((shard, key)).await.map_err(|fault| fault.opening(key))?;
        Ok(ObjectInfo::new((shard, key), epoch, chain.head()))
    }
}
