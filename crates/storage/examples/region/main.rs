//! Measures a region's storage alone: what its nodes put, how long a write waits, and what a scribe's
//! messages cost. Nodes talk over TLS on loopback. The store is a real one, or in memory with delays added.
//!
//! `cargo run --release -p leasehold-storage --example region -- --help`

mod store;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use clap::Parser;
use futures::future::join_all;
use leasehold_bucket::{Bucket, BucketUrl, Buckets};
use leasehold_model::{
    Address, Env, Epoch, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, Tick,
};
use leasehold_peer::{Peers, Secret, control_router, serve};
use leasehold_storage::{Assignment, Change, Options, Storage};
use rustix::time::{ClockId, clock_gettime};
use tokio::{net::TcpListener, runtime::Handle};

use self::store::{Delayed, uniform};

/// Nodes start at times spread over this long. In step they would all fold at once, on the threads that they share here.
const STARTS: Duration = Duration::from_secs(12);
const WARM_UP: Duration = Duration::from_secs(16);
const COMMIT_BYTES: usize = 400;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 30)]
    nodes: usize,
    /// Writes a second on each node, at random times. Each is two commits in series
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// Share the same total among the nodes by Zipf's law, with this exponent
    #[arg(long, default_value_t = 0.0)]
    zipf: f64,
    /// An empty bucket on a real store, to which no delay is added
    #[arg(long)]
    bucket: Option<BucketUrl>,
    /// A request's delay is lognormal, with this median
    #[arg(long, default_value_t = 26.0)]
    p50_ms: f64,
    #[arg(long, default_value_t = 100.0)]
    p99_ms: f64,
    /// Have each node use only its own log
    #[arg(long)]
    alone: bool,
    /// Stop this many of the two scribes for a second, halfway through
    #[arg(long, default_value_t = 0)]
    pause: usize,
    #[arg(long, default_value_t = 24)]
    seconds: u64,
}

fn start(id: Incarnation, buckets: &Buckets) -> Storage {
    let env = Env::system();
    let storage = Storage::start(env, buckets.clone(), buckets.control().clone(), id, Options::default());
    storage.extend_lease(Tick(Duration::MAX));
    storage
}

/// A scribe that owns nothing and has one thread, whose time is therefore its cost.
async fn start_scribe(
    buckets: Buckets,
    secret: Secret,
    messages: Arc<AtomicU64>,
) -> (Incarnation, Storage, Address, Handle) {
    let (started, scribe) = tokio::sync::oneshot::channel();
    let run = async move {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("binding loopback");
        let (address, id) =
            (listener.local_addr().expect("an address").to_string(), Incarnation::random(&Env::system()));
        let storage = start(id, &buckets);
        drop(started.send((id, storage.clone(), address.as_str().into(), Handle::current())));
        let router = control_router(move |message| {
            let (storage, _) = (storage.clone(), messages.fetch_add(1, Relaxed));
            async move { storage.act_as_scribe(message).await.unwrap_or_default() }
        });
        serve(listener, secret, router, drop).await;
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
    std::thread::spawn(move || runtime.block_on(run));
    scribe.await.expect("a scribe starts")
}

async fn thread_seconds(runtime: &Handle) -> f64 {
    let time = runtime.spawn(async { clock_gettime(ClockId::ThreadCPUTime) }).await.expect("no panic");
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn commit_to_new_object(storage: &Storage) {
    let env = Env::system();
    let key =
        ObjectKey { kind: Kind::Durable, namespace: NamespaceId([1; 16]), id: ObjectId(env.random_bytes()) };
    let (object, mut change) = (storage.open(ShardId(0), key).await.expect("opening"), Change::new());
    change.put_file(".sqlite", &env.random_bytes::<COMMIT_BYTES>());
    object.commit(change).expect("committing");
    object.gate().pass().await.expect("no seal");
}

/// Returns how long each write took that was due after `from`, in milliseconds.
async fn write_until(storage: Storage, rate: f64, from: Instant, end: Instant) -> Vec<f64> {
    let (mut due, mut writes) = (Instant::now(), Vec::new());
    while due < end {
        due += Duration::from_secs_f64(-uniform().ln() / rate);
        tokio::time::sleep_until(due.into()).await;
        let storage = storage.clone();
        writes.push(tokio::spawn(async move {
            commit_to_new_object(&storage).await;
            commit_to_new_object(&storage).await;
            (due >= from).then(|| due.elapsed().as_secs_f64() * 1e3)
        }));
    }
    join_all(writes).await.into_iter().filter_map(|wait| wait.expect("no panic")).collect()
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let Arguments { nodes, rate, zipf, bucket, p50_ms, p99_ms, alone, pause, seconds } = Parser::parse();
    let delay_ms = bucket.is_none().then_some((p50_ms, p99_ms));
    let files = bucket.map_or_else(Bucket::in_memory, |url| url.open().expect("opening the bucket"));
    let store = Arc::new(Delayed { files, delay_ms, puts: Default::default() });
    let buckets = Buckets::new(Bucket::new(BucketUrl::memory("measured"), store.clone()));
    let (secret, messages): (Secret, _) = (Secret::generate().parse().expect("a secret"), Arc::default());
    let scribes = [Arc::clone(&messages), Arc::default()]
        .map(|count| start_scribe(buckets.clone(), secret.clone(), count));
    let scribes = join_all(scribes).await;
    let owners = Vec::from_iter((0..nodes).map(|_| Incarnation::random(&Env::system())));
    let named =
        Vec::from_iter(scribes.iter().filter(|_| !alone).map(|(id, _, address, _)| (*id, address.clone())));
    let advise = |storage: &Storage| {
        storage.advise(Arc::new(Peers::new(&secret, None)), named.clone(), owners.iter().copied().collect());
    };
    scribes.iter().for_each(|scribe| advise(&scribe.1));

    let from = Instant::now() + WARM_UP;
    let end = from + Duration::from_secs(seconds);
    let weights = (1..=nodes).map(|rank| (rank as f64).powf(-zipf));
    let unit = rate * nodes as f64 / weights.clone().sum::<f64>();
    let mut loads = Vec::new();
    for (id, weight) in owners.iter().zip(weights) {
        let storage = start(*id, &buckets);
        advise(&storage);
        storage.adopt(vec![Assignment { shard: ShardId(0), epoch: Epoch(1), source: None }]);
        loads.push(tokio::spawn(write_until(storage, unit * weight, from, end)));
        tokio::time::sleep(STARTS / nodes as u32).await;
    }
    for (.., thread) in scribes.iter().take(pause) {
        thread.spawn(async move {
            tokio::time::sleep_until((from + (end - from) / 2).into()).await;
            std::thread::sleep(Duration::from_secs(1));
        });
    }
    let totals_at = async |time: Instant| {
        tokio::time::sleep_until(time.into()).await;
        let puts = std::mem::take(&mut *store.puts.lock());
        (puts, [messages.load(Relaxed) as f64, thread_seconds(&scribes[0].3).await])
    };
    let ((_, before), (kinds, after)) = (totals_at(from).await, totals_at(end).await);
    let [messages, cores] = [0, 1].map(|index| (after[index] - before[index]) / seconds as f64);
    let puts = kinds.values().sum::<u64>() / seconds;
    let kinds =
        Vec::from_iter(kinds.iter().map(|(kind, count)| format!("{kind} {}", count / seconds))).join(", ");
    let mut waits =
        Vec::from_iter(join_all(loads).await.into_iter().flat_map(|waits| waits.expect("no panic")));
    waits.sort_by(f64::total_cmp);
    let at = |share: f64| waits[(waits.len() as f64 * share) as usize];
    println!(
        "p50 {:.1}, p99 {:.1}, max {:.0} ms; {puts} puts/s ({kinds}); a scribe: {messages:.0} messages/s, {cores:.2} cores",
        at(0.5),
        at(0.99),
        waits[waits.len() - 1]
    );
}
