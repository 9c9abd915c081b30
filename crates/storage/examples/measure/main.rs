//! Measures storage alone, with the pages that SQLite writes during an on-sale.
//!
//! `cargo run --release -p leasehold-storage --example measure -- --help`

mod store;
mod traffic;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use clap::Parser;
use futures::future::join_all;
use leasehold_bucket::{Bucket, BucketUrl, Buckets};
use leasehold_model::{
    Env, Epoch, Format, GroupId, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, Tick,
};
use leasehold_storage::{Assignment, EstateId, HistoryOptions, OpenObject, Options, Storage, settle};

use crate::{store::Counted, traffic::Sale};

/// What each of three nodes owns.
const SHARDS: u32 = GroupId::FIRST as u32 * GroupId::SHARDS / 3;

#[derive(Parser)]
struct Arguments {
    /// A real bucket; the default is one in memory
    #[arg(long)]
    bucket: Option<BucketUrl>,
    /// Each request takes between this and twice this much longer
    #[arg(long, default_value_t = 0)]
    latency_ms: u64,
    /// Writes a second, at random times
    #[arg(long, default_value_t = 2000)]
    rate: u64,
    #[arg(long, default_value_t = 9)]
    seconds: u64,
    #[arg(long, default_value_t = Options::default().window)]
    window: usize,
    #[arg(long, default_value_t = Options::default().puts_per_second)]
    puts_per_second: u32,
    #[arg(long, default_value_t = Options::default().put_burst)]
    put_burst: u32,
    /// Then kill the node, and restore this many objects to disk on an heir
    #[arg(long, default_value_t = 0)]
    restore: usize,
    /// Keep history, as a node does
    #[arg(long)]
    history: bool,
}

fn key(number: usize) -> ObjectKey {
    let hash = |salt| xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), salt).to_le_bytes();
    let id = [0, 1, 2, 3].map(hash).concat().try_into().expect("four times eight bytes");
    ObjectKey { kind: Kind::Durable, namespace: NamespaceId([1; 16]), id: ObjectId(id) }
}

async fn open(storage: &Storage, number: usize) -> OpenObject {
    storage.open(key(number).shard(GroupId(0)), key(number)).await.expect("opening an object")
}

fn start(
    buckets: &Buckets,
    options: &Options,
    epoch: u64,
    source: Option<EstateId>,
) -> (Incarnation, Storage) {
    let (env, incarnation) = (Env::system(), Incarnation::random(&Env::system()));
    let storage =
        Storage::start(env, buckets.clone(), buckets.control().clone(), incarnation, options.clone());
    storage.allow_format(Format::NEWEST);
    storage.extend_lease(Tick(Duration::MAX));
    let assign = |shard| Assignment { shard: ShardId(shard), epoch: Epoch(epoch), source: source.clone() };
    storage.adopt((0..SHARDS).map(assign).collect());
    (incarnation, storage)
}

fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let Arguments { bucket, latency_ms, rate, seconds, window, puts_per_second, put_burst, restore, history } =
        Parser::parse();
    let env = Env::system();
    let store = Arc::new(Counted::new(bucket.map(|url| url.open().expect("opening the bucket")), latency_ms));
    let buckets = Buckets::new(Bucket::new(BucketUrl::memory("measured"), store.clone()));
    let history = history.then_some(HistoryOptions { retention: Duration::MAX, kinds: |_| true });
    let options = Options { window, puts_per_second, put_burst, history, ..Options::default() };
    let (incarnation, storage) = start(&buckets, &options, 1, None);

    let sale = Sale::record(&env, (rate * seconds) as usize);
    let mut objects = Vec::new();
    for number in 0..sale.objects {
        objects.push(open(&storage, number).await);
    }
    sale.setup.iter().for_each(|write| objects[write.object].commit(write.change()).expect("committing"));
    tokio::time::sleep(options.fold_interval + Duration::from_secs(1)).await;
    store.reset();

    let (runtime, cpu, mut due) = (tokio::runtime::Handle::current(), cpu_seconds(), Instant::now());
    let send = |write: &traffic::Write| {
        let uniform = (env.random() >> 11) as f64 / (1_u64 << 53) as f64;
        due += Duration::from_secs_f64(-(1.0 - uniform).ln() / rate as f64);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        objects[write.object].commit(write.change()).expect("committing");
        let (saved, due) = (objects[write.object].gate().pass(), due);
        runtime.spawn(async move { saved.await.map(|()| due.elapsed().as_secs_f64() * 1e3) })
    };
    let waits = join_all(sale.writes.iter().map(send)).await;
    let mut waits = Vec::from_iter(waits.into_iter().map(|wait| wait.expect("no panic").expect("no seal")));
    waits.sort_by(f64::total_cmp);
    let count = waits.len() as f64;
    let at = |share: f64| waits[(count * share) as usize];
    println!(
        "p50 {:.1} ms, p99 {:.1} ms, p99.9 {:.1} ms; a write: {:.3} requests, {:.0} B logged, {:.0} B in packs and history, {:.1} µs CPU",
        at(0.5),
        at(0.99),
        at(0.999),
        store.requests.load(Relaxed) as f64 / count,
        store.logged_bytes.load(Relaxed) as f64 / count,
        store.packed_bytes.load(Relaxed) as f64 / count,
        (cpu_seconds() - cpu) * 1e6 / count,
    );

    if restore > 0 {
        storage.stop();
        fail_over(&buckets, &store, &options, incarnation, restore.min(sale.objects)).await;
    }
}

async fn fail_over(buckets: &Buckets, store: &Counted, options: &Options, dead: Incarnation, count: usize) {
    let dir: Arc<_> = tempfile::tempdir().expect("making a folder").into();
    let owned = Vec::from_iter((0..SHARDS).map(|shard| (ShardId(shard), Epoch(1))));
    store.reset();
    let began = Instant::now();
    let estate = settle(
        &Env::system(),
        buckets,
        buckets.control(),
        dead,
        &owned,
        Default::default(),
        Default::default(),
    )
    .await;
    let (settled, settle_requests) = (began.elapsed(), store.requests.load(Relaxed));
    let (_, heir) = start(buckets, options, 2, Some(estate.id));
    let restore = |number| {
        let (heir, dir): (_, Arc<tempfile::TempDir>) = (heir.clone(), Arc::clone(&dir));
        tokio::spawn(async move { open(&heir, number).await.restore_into(dir.path()).await })
    };
    for outcome in join_all((0..count).map(restore)).await {
        outcome.expect("no panic").expect("restoring");
    }
    println!(
        "settled in {settled:.2?} with {settle_requests} requests; {count} objects restored {:.2?} later with {} more",
        began.elapsed() - settled,
        store.requests.load(Relaxed) - settle_requests,
    );
}
