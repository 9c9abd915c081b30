//! A store with latency and faults, and just enough of a coordinator to move shards about.

#[path = "ordered.rs"]
mod ordered;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Buckets, Listed, MemoryStore, Progress, Store};
use leasehold_model::{
    Env, Epoch, Format, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, Slot, Tick,
};
use leasehold_storage::{
    Archive, Assignment, BackedUp, Barred, Change, Deposed, Estate, Finding, Known, OpenError, OpenObject,
    Options, Portion, Prepared, Roots, Storage, SweepError, Swept, prepare, settle, sweep,
};
use parking_lot::Mutex;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

pub const ROUND_TRIP: Duration = Duration::from_millis(20);
pub const PACKET_BYTES: usize = 4 << 10;
const SEAL_BYTES: usize = 40;
pub const NAMESPACE: NamespaceId = NamespaceId([1; 16]);

pub type Place = (ShardId, ObjectKey);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct Weather {
    env: Env,
    pub files: MemoryStore,
    pub down: AtomicBool,
    /// Requests are delayed at random, and some fail before or after they take effect.
    pub stormy: AtomicBool,
    /// Added to the way back of creates that start while it is set.
    pub slow_answers_ms: AtomicU64,
    /// A node whose segments, but not whose seals, fail to reach the store.
    pub cut_off: Mutex<Option<Incarnation>>,
    /// Every listing is empty.
    pub blank: AtomicBool,
    /// Reads of keys that start with this are answered "not found".
    pub hidden: Mutex<Option<&'static str>>,
    /// Creates replace what is there.
    pub unconditional: AtomicBool,
    /// This key is denied and left out of listings, and a create replaces it.
    pub overlooked: Mutex<Option<String>>,
    /// Deletes are never answered.
    pub loses_deletes: AtomicBool,
    /// While this is set, it collects all that is read.
    pub tap: Mutex<Option<Vec<Bytes>>>,
    /// The time that all transfers share for each [`PACKET_BYTES`], with zero for no limit.
    pub packet_time: tokio::sync::Mutex<Duration>,
    pub gets: AtomicU64,
    pub writes: AtomicU64,
    pub written_bytes: AtomicU64,
}

impl Weather {
    async fn leg(&self) -> Result<(), BucketError> {
        let storm = if self.stormy.load(Relaxed) { self.env.random() % 40 } else { 10 };
        sleep(Duration::from_millis(if storm == 39 { self.env.random() % 1500 } else { storm })).await;
        if storm == 0 || self.down.load(Relaxed) {
            Err(BucketError::Unavailable("weather".into()))
        } else {
            Ok(())
        }
    }

    async fn pass<T>(&self, request: impl Future<Output = Result<T, BucketError>>) -> Result<T, BucketError> {
        self.leg().await?;
        let answer = request.await;
        self.leg().await.and(answer)
    }

    async fn carry(&self, content: &Bytes) {
        for _ in 0..content.len() / PACKET_BYTES {
            let link = self.packet_time.lock().await;
            if link.is_zero() {
                return;
            }
            sleep(*link).await;
            Progress::current().iter().for_each(Progress::note);
        }
    }

    fn overlooks(&self, key: &str) -> bool {
        self.overlooked.lock().as_deref() == Some(key)
    }

    fn count(&self, content: &Bytes) {
        self.writes.fetch_add(1, Relaxed);
        self.written_bytes.fetch_add(content.len() as u64, Relaxed);
    }
}

#[async_trait::async_trait]
impl Store for Weather {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.gets.fetch_add(1, Relaxed);
        if self.hidden.lock().is_some_and(|prefix| key.starts_with(prefix)) || self.overlooks(key) {
            return self.pass(async { Err(BucketError::NotFound) }).await;
        }
        let bytes = self.pass(self.files.get(key, range)).await?;
        self.carry(&bytes).await;
        self.tap.lock().iter_mut().for_each(|tap| tap.push(bytes.clone()));
        Ok(bytes)
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.count(&content);
        self.carry(&content).await;
        self.pass(self.files.put(key, content)).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.count(&content);
        self.carry(&content).await;
        if content.len() > SEAL_BYTES
            && self.cut_off.lock().is_some_and(|node| key.contains(&node.to_string()))
        {
            return Err(BucketError::Unavailable("cut off".into()));
        }
        if self.unconditional.load(Relaxed) || self.overlooked.lock().take_if(|it| it == key).is_some() {
            return self.pass(self.files.put(key, content)).await;
        }
        let delay = Duration::from_millis(self.slow_answers_ms.load(Relaxed));
        let answer = self.pass(self.files.create(key, content)).await;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        answer
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        let mut listed = self.pass(self.files.list(prefix)).await?;
        listed.retain(|file| !self.overlooks(&file.key));
        Ok(if self.blank.load(Relaxed) { Vec::new() } else { listed })
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        if self.loses_deletes.load(Relaxed) {
            return std::future::pending().await;
        }
        self.pass(self.files.delete(keys)).await
    }
}

#[derive(Clone)]
pub struct TestNode {
    pub id: Incarnation,
    pub storage: Storage,
}

#[derive(Default)]
struct Map {
    live: Vec<TestNode>,
    shards: BTreeMap<ShardId, (Option<Incarnation>, Assignment)>,
}

pub struct World {
    pub env: Env,
    pub store: Arc<Weather>,
    pub buckets: Buckets,
    pub options: Options,
    pub format: Format,
    map: Mutex<Map>,
}

impl World {
    pub fn new() -> Self {
        Self::seeded(0)
    }

    pub fn seeded(seed: u64) -> Self {
        let env = ordered::env(seed);
        let (files, down, stormy, slow_answers_ms, cut_off, gets, writes, written_bytes) = Default::default();
        let store = Arc::new(Weather {
            env: env.clone(),
            files,
            down,
            stormy,
            slow_answers_ms,
            cut_off,
            blank: false.into(),
            hidden: None.into(),
            unconditional: false.into(),
            overlooked: Mutex::default(),
            loses_deletes: false.into(),
            tap: Mutex::default(),
            packet_time: Default::default(),
            gets,
            writes,
            written_bytes,
        });
        let buckets = Buckets::new(Bucket::new(BucketUrl::memory("world"), store.clone()));
        Self {
            env,
            store,
            buckets,
            options: Options::default(),
            format: Format::NEWEST,
            map: Mutex::default(),
        }
    }

    pub fn roll(&self, sides: usize) -> usize {
        self.env.random() as usize % sides
    }

    pub fn noise(&self, length: usize) -> Vec<u8> {
        std::iter::repeat_with(|| self.env.random().to_le_bytes()).flatten().take(length).collect()
    }

    pub fn join_unleased(&self) -> TestNode {
        self.join_logging_to(self.buckets.control().clone())
    }

    /// It has no lease, and [`Self::roots`] places it in the control bucket.
    pub fn join_logging_to(&self, bucket: Bucket) -> TestNode {
        let node = self.start(bucket);
        node.storage.note_grant(Tick(Duration::MAX));
        node
    }

    fn start(&self, bucket: Bucket) -> TestNode {
        let id = Incarnation::random(&self.env);
        let storage =
            Storage::start(self.env.clone(), self.buckets.clone(), bucket, id, self.options.clone());
        storage.allow_format(self.format);
        self.map.lock().live.push(TestNode { id, storage: storage.clone() });
        TestNode { id, storage }
    }

    pub fn join(&self) -> TestNode {
        let node = self.start(self.buckets.control().clone());
        node.storage.extend_lease(Tick(Duration::MAX));
        node
    }

    /// A node that owns shards `0..count`.
    pub fn owner_of(&self, count: u32) -> TestNode {
        let node = self.join();
        self.assign(&node, &shards(0..count));
        node
    }

    pub fn live(&self) -> Vec<TestNode> {
        self.map.lock().live.clone()
    }

    pub fn owner(&self, shard: ShardId) -> Option<TestNode> {
        let map = self.map.lock();
        let owner = map.shards.get(&shard)?.0?;
        map.live.iter().find(|node| node.id == owner).cloned()
    }

    pub fn owned_by(&self, node: &TestNode) -> Vec<(ShardId, Epoch)> {
        let map = self.map.lock();
        let owned = map.shards.values().filter(|(owner, _)| *owner == Some(node.id));
        owned.map(|(_, assignment)| (assignment.shard, assignment.epoch)).collect()
    }

    pub fn assign(&self, node: &TestNode, shards: &[ShardId]) {
        let mut map = self.map.lock();
        let assign = |&shard: &ShardId| {
            let empty = (None, Assignment { shard, epoch: Epoch(0), source: None });
            let (owner, assignment) = map.shards.entry(shard).or_insert(empty);
            (*owner, assignment.epoch) = (Some(node.id), assignment.epoch.next());
            assignment.clone()
        };
        node.storage.adopt(shards.iter().map(assign).collect());
    }

    /// Makes an estate from another world the source of its shards, as a restore does.
    pub fn plant(&self, estate: &Estate) {
        let vacant = |shard| Assignment { shard, epoch: Epoch(0), source: Some(estate.id.clone()) };
        self.map
            .lock()
            .shards
            .extend(estate.shards.iter().map(|(shard, _)| (*shard, (None, vacant(*shard)))));
    }

    pub fn record(&self, estate: &Estate) {
        let mut map = self.map.lock();
        for (shard, epoch) in &estate.shards {
            let (_, assignment) = map.shards.get_mut(shard).unwrap();
            assert_eq!(assignment.epoch, *epoch);
            assignment.source = Some(estate.id.clone());
        }
    }

    pub async fn hand_over(&self, from: &TestNode, to: &TestNode, shards: &[ShardId]) {
        let mut old = self.owned_by(from);
        old.retain(|(shard, _)| shards.contains(shard));
        self.record(&from.storage.release(shards).await.unwrap());
        self.assign(to, shards);
        from.storage.discard(&old);
    }

    /// Settles a node, which may still be running, and returns the shards that it owned.
    pub async fn bury(&self, node: &TestNode) -> Vec<ShardId> {
        self.bury_as_reported(node, node.storage.needed_slots()).await
    }

    /// `reported` is how long its last renewal said that its log was.
    pub async fn bury_as_reported(&self, node: &TestNode, reported: Slot) -> Vec<ShardId> {
        self.bury_with(node, reported, None).await
    }

    pub async fn prepare(&self, node: &TestNode) -> Option<Prepared> {
        let (Self { env, buckets, .. }, owned) = (self, self.owned_by(node));
        prepare(env, buckets, buckets.control(), node.id, &owned, Slot(0), Known::default()).await
    }

    pub async fn bury_with(
        &self,
        node: &TestNode,
        reported: Slot,
        prepared: Option<Prepared>,
    ) -> Vec<ShardId> {
        let (owned, map) = (self.owned_by(node), self.map.lock().shards.clone());
        let sources = owned.iter().map(|(shard, _)| (*shard, map[shard].1.source.clone()));
        self.record(
            &settle(
                &self.env,
                &self.buckets,
                self.buckets.control(),
                node.id,
                &owned,
                reported,
                Known { sources: sources.collect(), prepared, ..Known::default() },
            )
            .await,
        );
        let mut map = self.map.lock();
        map.live.retain(|other| other.id != node.id);
        owned.iter().for_each(|(shard, _)| map.shards.get_mut(shard).unwrap().0 = None);
        owned.into_iter().map(|(shard, _)| shard).collect()
    }

    /// Kills a node and gives all its shards to a new one.
    pub async fn fail_over(&self, node: &TestNode) -> TestNode {
        node.storage.stop();
        let (shards, heir) = (self.bury(node).await, self.join());
        self.assign(&heir, &shards);
        heir
    }

    pub fn roots(&self) -> Roots {
        let map = self.map.lock();
        let incarnations =
            map.live.iter().map(|node| (node.id, self.buckets.control().url().clone())).collect();
        let needed_slots = map.live.iter().map(|node| (node.id, node.storage.needed_slots())).collect();
        Roots {
            incarnations,
            shards: map.shards.values().cloned().collect(),
            needed_slots,
            ..Roots::default()
        }
    }

    pub async fn sweep(&self) -> Result<Swept, SweepError> {
        sweep(&self.env, &self.buckets, || async { Some(self.roots()) }).await
    }

    pub fn archive(&self) -> Archive {
        Archive::new(self.env.clone(), self.buckets.clone(), self.roots())
    }

    pub async fn findings(&self) -> Vec<Finding> {
        let visited = Mutex::new(BTreeSet::new());
        let visit = async |portion: Portion| {
            visited.lock().extend(portion.shards());
            portion.rebuild(|_| true, |_| None, async |_, _| Ok(())).await
        };
        let findings = self.archive().checking_copies().read_confirmed(|_| true, visit).await.unwrap();
        let visited = visited.into_inner();
        for (owner, Assignment { shard, source, .. }) in self.roots().shards {
            // A shard with no source has nothing to read until an owner's log has adopted it.
            let may_be_empty = source.is_none() && owner.is_none();
            assert!(visited.contains(&shard) || may_be_empty, "shard {shard} was not read");
        }
        findings
    }

    /// Without the notes of assignments, which hold no state.
    pub async fn keys(&self, prefix: &str) -> Vec<String> {
        let keys = self.store.files.list(prefix).await.unwrap().into_iter().map(|file| file.key);
        keys.filter(|key| !key.ends_with(".assigned")).collect()
    }

    pub async fn stored_bytes(&self) -> u64 {
        self.store.files.list("").await.unwrap().iter().map(|file| file.size).sum()
    }
}

pub fn shards(numbers: Range<u32>) -> Vec<ShardId> {
    numbers.map(ShardId).collect()
}

/// Object number `number`, in `shard`.
pub fn place(shard: u32, number: u32) -> Place {
    let hash = |salt: u32| xxh3_64(&[shard, number, salt].map(u32::to_le_bytes).concat()).to_le_bytes();
    let id = ObjectId([0, 1, 2, 3].map(hash).concat().try_into().unwrap());
    (ShardId(shard), ObjectKey { kind: Kind::Durable, namespace: NAMESPACE, id })
}

pub fn put(content: &[u8]) -> Change {
    let mut change = Change::new();
    change.put_file(".sqlite", content);
    change
}

impl TestNode {
    pub async fn restored(&self, (shard, key): Place) -> OpenObject {
        let object = self.storage.open(shard, key).await.unwrap();
        object.read_files().await.unwrap();
        object
    }

    pub async fn save(&self, place: Place, change: Change) {
        let object = self.restored(place).await;
        object.commit(change).unwrap();
        object.gate().pass().await.unwrap();
    }

    pub async fn write(&self, place: Place, content: &[u8]) {
        self.save(place, put(content)).await;
    }

    pub async fn try_read(&self, (shard, key): Place) -> Result<Vec<u8>, OpenError> {
        let mut files = self.storage.open(shard, key).await?.read_files().await?;
        Ok(files.remove(".sqlite").unwrap_or_default())
    }

    /// As an operator who has no backup. It returns how many shards were hit.
    pub async fn accept_losses(&self) -> Result<usize, Deposed> {
        let shards = self.isolate_losses(&BTreeMap::new()).await?.shards;
        self.storage.accept_losses(shards.clone()).await.map(|()| shards.len())
    }

    pub async fn isolate_losses(&self, backed_up: &BTreeMap<ShardId, BackedUp>) -> Result<Barred, Deposed> {
        let surveyed = self.storage.barred().await?.shards.into_keys();
        self.storage
            .isolate_losses(surveyed.map(|shard| (shard, backed_up.get(&shard).cloned())).collect())
            .await
    }

    pub async fn read(&self, place: Place) -> Vec<u8> {
        self.try_read(place).await.unwrap()
    }
}
