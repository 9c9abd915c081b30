//! Large files that arrive while their object is in use, against a copy in memory and a plain restore.

use std::{
    collections::BTreeMap,
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, Buckets, Listed, Store};
use leasehold_model::Format;
use leasehold_storage::{Change, CommitError, ON_DEMAND_BYTES, OpenError, OpenObject, PAGE_BYTES, Sighting};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

use crate::{damage::flip, world::*};

const LEAST_PAGES: u32 = (ON_DEMAND_BYTES / PAGE_BYTES as u64) as u32;
/// Its name sorts between the others'.
const LARGE: &str = ".2.sqlite";
const SUFFIXES: [&str; 3] = [".1.sqlite", LARGE, ".sqlite"];

type Model = BTreeMap<String, Vec<u8>>;

fn bytes(pages: Range<u32>) -> Range<usize> {
    pages.start as usize * PAGE_BYTES..pages.end as usize * PAGE_BYTES
}

/// Delays the long reads by which a file streams in, and not the short ones that bring a single page.
struct SlowStream {
    store: Arc<Weather>,
    ms: AtomicU64,
    /// No pack can be read, as when they lie in another bucket than the log.
    are_packs_down: AtomicBool,
    /// A part whose long reads fail.
    withheld: Mutex<Option<String>>,
}

#[async_trait::async_trait]
impl Store for SlowStream {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if key.starts_with("state/") && self.are_packs_down.load(Relaxed) {
            return Err(BucketError::Unavailable("it is down".into()));
        }
        if range.as_ref().is_some_and(|range| range.end - range.start > 1 << 20) {
            if self.withheld.lock().as_deref() == Some(key) {
                return Err(BucketError::Unavailable("it is withheld".into()));
            }
            sleep(Duration::from_millis(self.ms.load(Relaxed))).await;
        }
        self.store.get(key, range).await
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.store.put(key, content).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.store.create(key, content).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.store.list(prefix).await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.store.delete(keys).await
    }
}

fn slowed(seed: u64) -> (World, Arc<SlowStream>) {
    let mut world = World::seeded(seed);
    let (ms, are_packs_down, withheld) = Default::default();
    let slow = Arc::new(SlowStream { store: world.store.clone(), ms, are_packs_down, withheld });
    world.buckets = Buckets::new(Bucket::new(world.buckets.control().url().clone(), slow.clone()));
    (world, slow)
}

/// A holder that treats its files as the capture library does, and keeps a model of them.
struct Holder {
    object: OpenObject,
    folder: TempDir,
    model: Model,
}

impl Holder {
    async fn open(node: &TestNode, model: Model) -> Result<Self, OpenError> {
        let ((shard, key), folder) = (place(0, 0), TempDir::new().unwrap());
        let object = node.storage.open(shard, key).await?;
        object.restore_on_demand(folder.path()).await?;
        assert_eq!(object.files(), Vec::from_iter(model.keys().cloned()));
        Ok(Self { object, folder, model })
    }

    fn path(&self, suffix: &str) -> std::path::PathBuf {
        self.folder.path().join(format!("{}{suffix}", self.object.key().id))
    }

    fn file(&self, suffix: &str) -> File {
        File::options().read(true).write(true).create(true).truncate(false).open(self.path(suffix)).unwrap()
    }

    fn count(&self, suffix: &str) -> u32 {
        (self.model.get(suffix).map_or(0, Vec::len) / PAGE_BYTES) as u32
    }

    async fn check(&self, suffix: &str, pages: Range<u32>) -> Result<(), OpenError> {
        self.object.fetch(suffix, pages.clone()).await?;
        let expected = &self.model[suffix][bytes(pages.clone())];
        let mut read = vec![0; expected.len()];
        self.file(suffix).read_exact_at(&mut read, bytes(pages.clone()).start as u64).unwrap();
        assert!(read == expected, "pages {pages:?} of {suffix} are wrong");
        let mut pages = pages.zip(read.as_chunks().0);
        assert!(pages.all(|(index, page)| self.object.matches(suffix, Sighting::page(index, page))));
        Ok(())
    }

    async fn check_all(&self) -> Result<(), OpenError> {
        for suffix in self.model.keys() {
            self.check(suffix, 0..self.count(suffix)).await?;
            assert_eq!(self.file(suffix).metadata().unwrap().len(), self.model[suffix].len() as u64);
        }
        assert!(self.object.is_whole());
        Ok(())
    }

    async fn commit(&self, change: Change) {
        self.object.commit(change).unwrap();
        self.object.gate().pass().await.unwrap();
    }

    async fn write(&mut self, suffix: &str, pages: Vec<u32>, mut edit: impl FnMut(&mut [u8])) {
        let (mut change, file) = (Change::new(), self.file(suffix));
        for index in pages {
            self.object.fetch(suffix, index..self.count(suffix).min(index + 1)).await.unwrap();
            let (content, at) = (self.model.entry(suffix.into()).or_default(), bytes(index..index + 1));
            content.resize(content.len().max(at.end), 0);
            let (old, page) = (content[at.clone()].to_vec(), &mut content[at.clone()]);
            edit(page);
            file.write_all_at(page, at.start as u64).unwrap();
            change.write_page(suffix, index, &old, page);
        }
        self.commit(change).await;
    }

    async fn fill(&mut self, world: &World, pages: Range<u32>) {
        let mut state = world.env.random() | 1;
        let noise = |page: &mut [u8]| {
            for word in page.as_chunks_mut().0 {
                state = state.wrapping_mul(0xd134_2543_de82_ef95);
                *word = (state ^ state >> 32).to_le_bytes();
            }
        };
        self.write(LARGE, pages.collect(), noise).await;
    }

    async fn resize(&mut self, suffix: &str, count: u32) {
        self.object.fetch(suffix, count..self.count(suffix)).await.unwrap();
        self.model.entry(suffix.into()).or_default().resize(bytes(0..count).end, 0);
        self.file(suffix).set_len(bytes(0..count).end as u64).unwrap();
        let mut change = Change::new();
        change.set_pages(suffix, count);
        self.commit(change).await;
    }

    async fn remove(&mut self, suffix: &str) {
        if self.model.remove(suffix).is_some() {
            std::fs::remove_file(self.path(suffix)).unwrap();
            let mut change = Change::new();
            change.remove_file(suffix);
            self.commit(change).await;
        }
    }

    async fn do_something(&mut self, world: &World) {
        let roll = |sides: u32| world.roll(sides as usize) as u32;
        if self.count(LARGE) < LEAST_PAGES {
            self.resize(LARGE, LEAST_PAGES + roll(5000)).await;
        }
        let (count, other) = (self.count(LARGE), SUFFIXES[2 * world.roll(2)]);
        let first = roll(count);
        let stretch = first..first + 1 + roll(1500);
        let nick = |page: &mut [u8]| page[world.roll(PAGE_BYTES)] ^= 1;
        match roll(40) {
            0 => self.remove(LARGE).await,
            1 => self.remove(other).await,
            2..4 => self.resize(LARGE, count - roll(3000)).await,
            4..6 => self.resize(other, roll(1200)).await,
            6..9 => self.write(other, (0..roll(300)).collect(), |page| page.fill(roll(256) as u8)).await,
            9..14 => self.fill(world, stretch).await,
            14..16 => self.fill(world, count..count + 1 + roll(30)).await,
            16..18 => self.write(LARGE, stretch.collect(), |page| page.fill(roll(3) as u8)).await,
            18..20 => self.write(LARGE, (first..count).step_by(3).collect(), nick).await,
            20..28 => self.write(LARGE, (0..=roll(5)).map(|_| roll(count)).collect(), nick).await,
            28..30 => sleep(Duration::from_millis(roll(6000).into())).await,
            _ => self.check(LARGE, first..count.min(first + 1 + roll(40))).await.unwrap(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writes_cuts_removals_and_moves_in_mid_restore_leave_what_a_plain_restore_gives() {
    let mut cut_short = 0;
    for seed in 0..std::env::var("SEEDS").map_or(12, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let (world, slow) = slowed(seed);
        let (mut node, mut model) = (world.owner_of(1), Model::new());
        for _ in 0..8 {
            slow.ms.store([0, 300, 3000][world.roll(3)], Relaxed);
            let mut holder = Holder::open(&node, model).await.unwrap();
            for _ in 0..world.roll(10) {
                holder.do_something(&world).await;
            }
            if world.roll(4) == 0 {
                holder.check_all().await.unwrap();
                // Whatever was on its way has now landed, or been dropped.
                sleep(seconds(4)).await;
                holder.check_all().await.unwrap();
            }
            cut_short += u32::from(!holder.object.is_whole());
            model = std::mem::take(&mut holder.model);
            match world.roll(3) {
                0 => drop(holder),
                1 => node = world.fail_over(&node).await,
                _ => {
                    drop(holder);
                    let heir = world.join();
                    world.hand_over(&std::mem::replace(&mut node, heir), &node, &shards(0..1)).await;
                }
            }
            world.sweep().await.unwrap();
        }
        let (shard, key) = place(0, 0);
        assert!(node.storage.open(shard, key).await.unwrap().read_files().await.unwrap() == model);
        Holder::open(&node, model).await.unwrap().check_all().await.unwrap();
        world.live().iter().for_each(|node| node.storage.stop());
    }
    assert!(cut_short > 12, "only {cut_short} holders left in mid-restore");
}

/// The bytes that an heir reads to restore an object with a file for each of many facets, and that object's size.
async fn read_for_many_facets(format: Format) -> (u64, u64) {
    let mut world = World::new();
    world.format = format;
    let (node, mut model, mut change) = (world.owner_of(1), Model::new(), Change::new());
    for facet in 1..=6000 {
        let (suffix, content) = (format!(".{facet}.sqlite"), world.noise(2 * PAGE_BYTES));
        for (index, page) in (0..).zip(content.chunks(PAGE_BYTES)) {
            change.write_page(&suffix, index, &[0; PAGE_BYTES], page);
        }
        model.insert(suffix, content);
    }
    node.save(place(0, 0), change).await;
    // These cut and remove files whose pages lie far from a patch's first frame.
    let mut holder = Holder::open(&node, model).await.unwrap();
    holder.resize(".5000.sqlite", 1).await;
    holder.resize(".5000.sqlite", 2).await;
    holder.remove(".900.sqlite").await;
    let (heir, model) = (world.join(), std::mem::take(&mut holder.model));
    drop(holder);
    world.hand_over(&node, &heir, &shards(0..1)).await;
    sleep(seconds(600)).await;
    let heir = world.fail_over(&heir).await;
    let bytes = model.values().map(|content| content.len() as u64).sum();
    let (shard, key) = place(0, 0);
    *world.store.tap.lock() = Some(Vec::new());
    assert!(heir.storage.open(shard, key).await.unwrap().read_files().await.unwrap() == model);
    let read = world.store.tap.lock().take().unwrap().iter().map(|it| it.len() as u64).sum();
    Holder::open(&heir, model).await.unwrap().check_all().await.unwrap();
    (read, bytes)
}

#[tokio::test(start_paused = true)]
async fn a_patch_lists_its_files_once_from_format_4_and_in_each_frame_before() {
    let (read, bytes) = read_for_many_facets(Format::V0_5).await;
    assert!(read < bytes / 100 * 103, "{read} bytes for {bytes}");
    let (read, bytes) = read_for_many_facets(Format::V0_4).await;
    assert!(read > bytes / 100 * 105, "{read} bytes for {bytes}");
}

/// An heir, and the content of a dense file that it has in its packs.
async fn inherit(world: &World) -> (TestNode, Model) {
    let node = world.owner_of(1);
    let mut holder = Holder::open(&node, Model::new()).await.unwrap();
    holder.fill(world, 0..LEAST_PAGES + 2000).await;
    sleep(seconds(5)).await;
    (world.fail_over(&node).await, holder.model)
}

/// The keys of the parts that are full.
async fn whole_parts(world: &World) -> Vec<String> {
    let files = world.store.files.list("state/").await.unwrap();
    files.into_iter().filter(|file| file.size == 8 << 20).map(|file| file.key).collect()
}

#[tokio::test(start_paused = true)]
async fn a_page_takes_a_few_round_trips_however_unevenly_the_pages_lie() {
    let (world, slow) = slowed(0);
    let node = world.owner_of(1);
    let mut holder = Holder::open(&node, Model::new()).await.unwrap();
    holder.resize(LARGE, 8 * LEAST_PAGES).await;
    holder.fill(&world, 1000..11_000).await;
    sleep(seconds(5)).await;
    let (mut node, mut model) = (node, holder.model);
    slow.ms.store(60_000, Relaxed);
    for index in [0, 1000, 4321, 10_999, 11_000, 60_000] {
        node = world.fail_over(&node).await;
        sleep(seconds(1)).await;
        let started = Instant::now();
        let holder = Holder::open(&node, model).await.unwrap();
        holder.check(LARGE, index..index + 1).await.unwrap();
        assert!(started.elapsed() <= 9 * ROUND_TRIP, "page {index} took {:?}", started.elapsed());
        model = holder.model;
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_cut_short_is_restored_without_reading_what_it_lost() {
    let world = World::new();
    let (node, model) = inherit(&world).await;
    let mut holder = Holder::open(&node, model).await.unwrap();
    holder.resize(LARGE, 10).await;
    let heir = world.fail_over(&node).await;
    *world.store.tap.lock() = Some(Vec::new());
    Holder::open(&heir, holder.model).await.unwrap().check_all().await.unwrap();
    let read: usize = world.store.tap.lock().iter().flatten().map(|bytes| bytes.len()).sum();
    assert!(read < 2 << 20, "{read} bytes were read");
}

#[tokio::test(start_paused = true)]
async fn packs_that_are_merged_away_stay_until_the_file_has_arrived() {
    let (world, slow) = slowed(0);
    let (node, model) = inherit(&world).await;
    let parts = whole_parts(&world).await;
    slow.ms.store(60_000, Relaxed);
    let holder = Holder::open(&node, model).await.unwrap();
    for _ in 0..4 {
        node.write(place(0, 1), &world.noise(20 << 20)).await;
        sleep(seconds(10)).await;
    }
    sleep(seconds(60)).await;
    world.sweep().await.unwrap();
    assert!(!holder.object.is_whole());
    slow.ms.store(0, Relaxed);
    holder.check_all().await.unwrap();

    sleep(seconds(60)).await;
    world.sweep().await.unwrap();
    assert!(!whole_parts(&world).await.contains(&parts[0]), "the pack was not merged, or is still pinned");
}

#[tokio::test(start_paused = true)]
async fn a_page_that_has_not_arrived_can_be_neither_vouched_for_nor_changed() {
    let world = World::new();
    let (node, mut model) = inherit(&world).await;
    let edits: [fn(&mut Change); 3] = [
        |change| change.write_page(LARGE, 5000, &[], b"new"),
        |change| change.put_page(LARGE, 5000, b"new"),
        |change| change.set_pages(LARGE, 5000),
    ];
    for edit in edits {
        let (holder, mut change) = (Holder::open(&node, model).await.unwrap(), Change::new());
        assert!(!holder.object.matches(LARGE, Sighting::page(5000, &[0; PAGE_BYTES])));
        edit(&mut change);
        assert!(matches!(holder.object.commit(change), Err(CommitError::Diverged(_))));
        model = holder.model;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_waits_out_an_outage_and_fails_on_a_deposed_node() {
    let (world, slow) = slowed(0);
    let (node, model) = inherit(&world).await;
    let holder = Holder::open(&node, model).await.unwrap();
    world.store.down.store(true, Relaxed);
    let mend = async {
        sleep(seconds(30)).await;
        slow.ms.store(60_000, Relaxed);
        world.store.down.store(false, Relaxed);
    };
    tokio::join!(holder.check(LARGE, 7000..7001), mend).0.unwrap();
    node.storage.stop();
    sleep(seconds(1)).await;
    assert_eq!(holder.check(LARGE, 3000..3001).await, Err(OpenError::Deposed));
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_waits_for_a_store_that_is_down_does_not_keep_its_shard_from_moving() {
    let (world, slow) = slowed(0);
    let (node, model) = inherit(&world).await;
    let mut holder = Holder::open(&node, model).await.unwrap();
    slow.ms.store(60_000, Relaxed);
    holder.write(LARGE, vec![0], |page| page.fill(7)).await;
    slow.are_packs_down.store(true, Relaxed);
    let (heir, shards) = (world.join(), [place(0, 0).0]);
    // Like a thread that is blocked in a read, it can't see that it is wanted back.
    let blocked = async move {
        let holder = holder;
        assert_eq!(holder.check(LARGE, 7000..7001).await, Err(OpenError::NotHere));
        holder.model
    };
    let moving = async { tokio::join!(blocked, world.hand_over(&node, &heir, &shards)).0 };
    let model = timeout(seconds(6), moving).await.expect("the move waits for the store");

    slow.ms.store(0, Relaxed);
    slow.are_packs_down.store(false, Relaxed);
    Holder::open(&heir, model).await.unwrap().check_all().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_damaged_missing_or_misplaced_part_is_an_error_until_it_is_put_back() {
    for seed in 0..12 {
        let world = World::seeded(seed);
        let (node, model) = inherit(&world).await;
        let (parts, files) = (whole_parts(&world).await, &world.store.files);
        let key = &parts[1 + world.roll(parts.len() - 1)];
        let sound = flip(&world, key, |length| world.roll(length)).await;
        match seed % 4 {
            0 => {}
            1 => files.delete(vec![key.clone()]).await.unwrap(),
            2 => files.put(key, sound.slice(..1 << 20)).await.unwrap(),
            _ => files.put(key, files.get(&parts[0], None).await.unwrap()).await.unwrap(),
        }
        let mut holder = Holder::open(&node, model).await.unwrap();
        holder.write(LARGE, vec![0], |page| page.fill(7)).await;
        // Whatever is served before the damage is met is right.
        for index in (0..10_000).step_by(100) {
            drop(holder.check(LARGE, index..index + 1).await);
        }
        holder.object.wanted_back().await;
        let model = { holder }.model;
        let Err(OpenError::Corrupt(damage)) = Holder::open(&node, model.clone()).await else {
            panic!("seed {seed}: it was served again");
        };
        assert!(damage.cause.contains(key.rsplit_once('.').unwrap().0), "{damage}");

        files.put(key, sound).await.unwrap();
        sleep(seconds(60)).await;
        Holder::open(&node, model).await.unwrap().check_all().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn accepting_a_loss_waits_for_the_rest_of_a_file_whose_lost_pages_have_arrived() {
    let (world, slow) = slowed(0);
    let (node, model) = inherit(&world).await;
    let parts = whole_parts(&world).await;
    *slow.withheld.lock() = Some(parts[3].clone());
    let holder = Holder::open(&node, model).await.unwrap();
    sleep(seconds(60)).await;
    world.store.files.delete(vec![parts[0].clone()]).await.unwrap();
    let hold = async move {
        holder.object.wanted_back().await;
        assert!(!holder.object.is_whole());
        *slow.withheld.lock() = None;
        let (path, Holder { object, model, folder: _folder }) = (holder.path(LARGE), holder);
        object.rescue(move |_| File::open(&path)).await;
        model
    };
    let (hit, model) = tokio::join!(node.accept_losses(), hold);
    assert_eq!(hit, Ok(1));
    Holder::open(&world.fail_over(&node).await, model).await.unwrap().check_all().await.unwrap();
}
