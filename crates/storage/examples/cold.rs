//! Measures what cold objects cost their owner and its heir, on a store in memory.
//!
//! `cargo run --release -p leasehold-storage --example cold -- 10000000`

#[allow(dead_code)]
#[path = "measure/store.rs"]
mod store;

use std::{
    alloc::System,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use cap::Cap;
use clap::Parser;
use leasehold_bucket::{Bucket, BucketUrl, Buckets};
use leasehold_model::{
    Env, Epoch, Format, GroupId, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, Tick,
};
use leasehold_storage::{Assignment, Change, EstateId, OpenObject, Options, Roots, Storage, settle, sweep};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::store::Counted;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

const GROUP: GroupId = GroupId(0);

#[derive(Parser)]
struct Arguments {
    objects: u64,
    /// Each request takes between this and twice this much longer
    #[arg(long, default_value_t = 17)]
    latency_ms: u64,
    /// The cluster's format. In format 2 every index is in memory
    #[arg(long, default_value_t = Format::NEWEST.0)]
    format: u16,
}

fn key(number: u64) -> ObjectKey {
    let halves = [0, 1].map(|seed| xxh3_128_with_seed(&number.to_le_bytes(), seed).to_le_bytes());
    let id = ObjectId(halves.concat().try_into().expect("twice sixteen bytes"));
    ObjectKey { kind: Kind::Durable, namespace: NamespaceId([1; 16]), id }
}

struct Owner {
    incarnation: Incarnation,
    storage: Storage,
    shards: Vec<Assignment>,
}

impl Owner {
    fn start(buckets: &Buckets, format: u16, epoch: u64, source: Option<EstateId>) -> Self {
        let (env, incarnation) = (Env::system(), Incarnation::random(&Env::system()));
        let storage =
            Storage::start(env, buckets.clone(), buckets.control().clone(), incarnation, Options::default());
        storage.extend_lease(Tick(Duration::MAX));
        storage.allow_format(Format(format));
        let assign = |shard| Assignment { shard, epoch: Epoch(epoch), source: source.clone() };
        let shards = Vec::from_iter(GROUP.shards().map(assign));
        storage.adopt(shards.clone());
        Self { incarnation, storage, shards }
    }

    async fn open(&self, number: u64) -> OpenObject {
        self.storage.open(key(number).shard(GROUP), key(number)).await.expect("opening an object")
    }

    /// Each has a name, and three in ten an alarm a day ahead.
    async fn fill(&self, buckets: &Buckets, objects: u64) {
        for number in 0..objects {
            let (object, mut change) = (self.open(number).await, Change::new());
            assert!(object.is_new());
            change.put_file(".sqlite", &key(number).id.0);
            change.set_name(&format!("finals-2027/cart-{number:012}"));
            change.set_alarm((number % 10 < 3).then(|| Env::system().wall_ms() + 86_400_000));
            object.room().await.expect("no seal");
            object.commit(change).expect("committing");
            if number % 500_000 == 499_999 {
                eprintln!("{} objects", number + 1);
                self.sweep(buckets).await;
            }
            // No real node makes objects faster than it merges them.
            while number % 10_000 == 0 && self.storage.health().packs > 20 {
                sleep(Duration::from_millis(100)).await;
            }
        }
    }

    async fn sweep(&self, buckets: &Buckets) {
        let roots = Roots {
            incarnations: vec![(self.incarnation, buckets.control().url().clone())],
            shards: self.shards.iter().map(|shard| (Some(self.incarnation), shard.clone())).collect(),
            ..Roots::default()
        };
        drop(sweep(&Env::system(), buckets, || async { Some(roots.clone()) }).await);
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let Arguments { objects, latency_ms, format } = Parser::parse();
    let store = Arc::new(Counted::new(None, latency_ms));
    let buckets = Buckets::new(Bucket::new(BucketUrl::memory("measured"), store.clone()));
    let (began, mut owner) = (Instant::now(), Owner::start(&buckets, format, 1, None));
    owner.fill(&buckets, objects).await;
    println!("filled in {:.0?}", began.elapsed());
    while store.requests.swap(0, Relaxed) > 0 {
        sleep(Duration::from_secs(10)).await;
    }
    owner.sweep(&buckets).await;

    for epoch in 2..5 {
        let (Owner { incarnation, storage, shards }, alive) = (owner, ALLOCATOR.allocated());
        let packs = storage.health().packs;
        drop(storage);
        sleep(Duration::from_secs(10)).await;
        println!("the owner of {packs} packs held {} MB", (alive - ALLOCATOR.allocated()) / 1_000_000);

        let (began, owned) = (Instant::now(), Vec::from_iter(shards.iter().map(|it| (it.shard, it.epoch))));
        let (env, (reported, known)) = (Env::system(), Default::default());
        let estate = settle(&env, &buckets, buckets.control(), incarnation, &owned, reported, known).await;
        owner = Owner::start(&buckets, format, epoch, Some(estate.id));
        assert!(owner.open(objects).await.is_new());
        let (served, mut waits) = (began.elapsed(), Vec::new());
        for number in (0..100).map(|_| env.random() % objects) {
            let began = Instant::now();
            let files = owner.open(number).await.read_files().await.expect("restoring");
            assert_eq!(files[".sqlite"], key(number).id.0);
            waits.push(began.elapsed());
        }
        waits.sort();
        println!(
            "its heir served after {served:.2?}; a cold object: p50 {:.0?}, p95 {:.0?}",
            waits[50], waits[95]
        );
    }
}
