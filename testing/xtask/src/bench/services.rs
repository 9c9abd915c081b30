//! KV, R2, Queues, D1, the cache, one object and a service binding, flat out.
//!
//! The function checks each answer that it gets. Every confirmed write is then read back, every
//! delete is seen to have happened, and a queue's clock stops when its last message has arrived.
//! Each message is then accounted for by its id.

mod large;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use leasehold_check::Script;
use leasehold_testbed::{App, Reply, reqwest::Method};
use serde_json::json;
use tokio::task::JoinSet;

use super::rig::{Contender, Rig};
use super::table::{Figure, median};

pub const NAMES: [&str; 9] =
    ["kv", "r2", "queue", "d1", "cache", "object", "binding", "large-kv", "large-queue"];
const MIB: usize = 1 << 20;
const HOT_KEYS: usize = 100;
const ARRIVAL_TIME: Duration = Duration::from_secs(180);

/// One sort of item: how large each is, and how many clients keep a system busy with them.
#[derive(Clone, Copy)]
struct Items {
    tag: &'static str,
    bytes: usize,
    /// For a list, or a batch.
    count: usize,
    clients: usize,
    /// How many operations one request does at once.
    together: usize,
}

impl Items {
    fn new(tag: &'static str, bytes: usize, count: usize, clients: usize) -> Self {
        Self { tag, bytes, count, clients, together: 1 }
    }

    /// With as many operations in flight, but a sixteenth of the requests, and so of their cost.
    fn by_16(self, tag: &'static str) -> Self {
        Self { tag, together: 16, clients: self.clients / 16, ..self }
    }
}

/// Which ids a run uses.
#[derive(Clone)]
enum Ids {
    New,
    Repeating(Arc<[usize]>),
    /// Each once, for as long as time lasts.
    Once(Arc<[usize]>),
    /// Each once, however long it takes.
    All(Arc<[usize]>),
}

#[derive(Default)]
struct Done {
    ids: Vec<usize>,
    latencies_ms: Vec<f64>,
    errors: BTreeMap<String, usize>,
}

struct Session {
    rig: Rig,
    apps: Vec<App>,
    length: Duration,
    figures: Vec<Figure>,
}

async fn ask(app: &App, operation: &str, id: usize, items: Items) -> Result<bool, String> {
    let Items { tag, bytes, count, together, .. } = items;
    let request = app.request(
        Method::GET,
        &format!("/{operation}?id={id}&bytes={bytes}&count={count}&tag={tag}&together={together}"),
    );
    let reply = Reply::try_to(request).await.map_err(|error| error.without_url().to_string())?;
    if reply.status.is_success() { Ok(reply.body == b"true") } else { Err(reply.text()) }
}

impl Session {
    async fn run(&self, operation: &'static str, items: Items, ids: Ids, length: Duration) -> Result<Done> {
        let (next, end) = (Arc::new(AtomicUsize::new(0)), Instant::now() + length);
        let client = |app: App, ids: Ids, next: Arc<AtomicUsize>| async move {
            let mut done = Done::default();
            loop {
                let (turn, start) = (next.fetch_add(1, Relaxed), Instant::now());
                let id = match &ids {
                    Ids::All(ids) => ids.get(turn).copied(),
                    _ if start >= end => None,
                    Ids::New => Some(turn),
                    Ids::Repeating(ids) => Some(ids[turn % ids.len()]),
                    Ids::Once(ids) => ids.get(turn).copied(),
                };
                let Some(id) = id else { return Ok(done) };
                match ask(&app, operation, id, items).await {
                    Ok(true) => done.ids.push(id),
                    Ok(false) => bail!("{operation} of {}/{id} was wrong, so no figures", items.tag),
                    Err(error) => *done.errors.entry(error).or_default() += 1,
                }
                done.latencies_ms.push(start.elapsed().as_secs_f64() * 1000.0);
            }
        };
        let apps = self.apps.iter().cycle().take(items.clients);
        let clients: JoinSet<_> = apps.map(|app| client(app.clone(), ids.clone(), next.clone())).collect();
        let mut all = Done::default();
        for done in clients.join_all().await {
            let done = done?;
            all.ids.extend(done.ids);
            all.latencies_ms.extend(done.latencies_ms);
            done.errors.into_iter().for_each(|(error, count)| *all.errors.entry(error).or_default() += count);
        }
        all.errors.iter().take(3).for_each(|(error, count)| eprintln!("    {operation}: {count} x {error}"));
        // A cache may miss every time.
        ensure!(!all.ids.is_empty() || operation == "cacheMatch", "no {operation} succeeded");
        Ok(all)
    }

    fn now(&self) -> (Instant, f64) {
        (Instant::now(), self.rig.cpu_seconds())
    }

    fn record(&mut self, row: &str, count: usize, (start, cpu_seconds): (Instant, f64)) {
        self.figures.push((format!("{row}/s"), count as f64 / start.elapsed().as_secs_f64()));
        self.figures.push((format!("{row} CPU us each"), (self.now().1 - cpu_seconds) * 1e6 / count as f64));
    }

    /// Returns the ids that succeeded. A failure takes time and counts for nothing.
    async fn time(
        &mut self,
        row: &str,
        operation: &'static str,
        items: Items,
        ids: Ids,
    ) -> Result<Arc<[usize]>> {
        let start = self.now();
        let done = self.run(operation, items, ids, self.length).await?;
        self.record(row, done.ids.len() * items.together, start);
        self.figures.push((format!("{row} p50 ms"), median(&done.latencies_ms).unwrap_or(f64::NAN)));
        Ok(done.ids.into())
    }

    async fn check(&self, operation: &'static str, items: Items, ids: Arc<[usize]>) -> Result<()> {
        let done = self.run(operation, items, Ids::All(ids), Duration::ZERO).await?;
        ensure!(done.errors.is_empty(), "{operation} could not check every item");
        Ok(())
    }

    /// Starts processes and opens objects, so that no timed run does.
    async fn warm(&self, operation: &'static str, tag: &'static str) -> Result<Done> {
        self.run(operation, Items::new(tag, 100, 1, 64), Ids::New, Duration::from_secs(2)).await
    }

    /// Times a write of new items and then the first read of each, which checks the write.
    async fn write_and_read(
        &mut self,
        rows: [&str; 2],
        operations: [&'static str; 2],
        items: Items,
    ) -> Result<Arc<[usize]>> {
        let written =
            self.time(&format!("{} {}", rows[0], items.tag), operations[0], items, Ids::New).await?;
        let read = self
            .time(&format!("{} {}", rows[1], items.tag), operations[1], items, Ids::All(written.clone()))
            .await?;
        ensure!(read.len() == written.len(), "some items could not be read back");
        Ok(written)
    }

    async fn kv(&mut self) -> Result<()> {
        self.warm("kvPut", "warm").await?;
        let small = Items::new("100B", 100, 100, 256);
        self.time("no operation", "health", small, Ids::New).await?;
        let ids = self.write_and_read(["kv put", "kv first get"], ["kvPut", "kvGet"], small).await?;
        self.time("kv cached get 100B", "kvGet", small, hot(&ids)).await?;
        self.time("kv list 100", "kvList", Items { clients: 64, ..small }, Ids::New).await?;
        let deleted = self.time("kv delete", "kvDelete", small, Ids::Once(ids)).await?;
        self.check("kvGone", small, deleted).await?;
        let many = small.by_16("100B-by-16");
        let ids = self.write_and_read(["kv put", "kv first get"], ["kvPut", "kvGet"], many).await?;
        self.time("kv cached get 100B-by-16", "kvGet", many, hot(&ids[..ids.len().min(HOT_KEYS / 16)]))
            .await?;
        let large = Items::new("1MiB", MIB, 1, 24);
        let ids = self.write_and_read(["kv put", "kv first get"], ["kvPut", "kvGet"], large).await?;
        self.time("kv cached get 1MiB", "kvGet", large, hot(&ids[..ids.len().min(20)])).await.map(drop)
    }

    async fn r2(&mut self) -> Result<()> {
        self.warm("r2Put", "warm").await?;
        let small = Items::new("1KiB", 1024, 100, 256);
        let ids = self.write_and_read(["r2 put", "r2 get"], ["r2Put", "r2Get"], small).await?;
        self.time("r2 head", "r2Head", small, Ids::Repeating(ids.clone())).await?;
        self.time("r2 list 100", "r2List", Items { clients: 64, ..small }, Ids::New).await?;
        let deleted = self.time("r2 delete", "r2Delete", small, Ids::Once(ids)).await?;
        self.check("r2Gone", small, deleted).await?;
        self.write_and_read(["r2 put", "r2 get"], ["r2Put", "r2Get"], small.by_16("1KiB-by-16")).await?;
        for (tag, bytes, clients) in [("100KiB", 100 << 10, 64), ("8MiB", 8 * MIB, 9)] {
            let items = Items::new(tag, bytes, 1, clients);
            let ids = self.write_and_read(["r2 put", "r2 get"], ["r2Put", "r2Get"], items).await?;
            self.time(&format!("r2 hot get {tag}"), "r2Get", items, hot(&ids)).await?;
        }
        Ok(())
    }

    async fn queue(&mut self) -> Result<()> {
        for (tag, bytes, count, clients) in [
            ("warm", 100, 1, 16),
            ("100B", 100, 1, 256),
            ("100B-by-100", 100, 100, 24),
            ("50KB", 50_000, 1, 24),
        ] {
            let (items, start) = (Items::new(tag, bytes, count, clients), self.now());
            let done = self.run("queueSend", items, Ids::New, self.length).await?;
            let sent: Vec<_> = done.ids.iter().flat_map(|id| id * count..(id + 1) * count).collect();
            let all = Items { count: sent.len(), ..items };
            while ask(&self.apps[0], "queueHas", 0, all).await != Ok(true) && start.0.elapsed() < ARRIVAL_TIME
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            if tag != "warm" {
                self.record(&format!("queue end to end {tag}"), sent.len(), start);
            }
            self.account_for(tag, sent, start.0).await?;
        }
        Ok(())
    }

    /// Finds each confirmed message, by its id, among those that the consumers saved.
    async fn account_for(&self, tag: &str, mut missing: Vec<usize>, start: Instant) -> Result<()> {
        loop {
            let saved = self.apps[0].get_when_served(&format!("/arrivals?tag={tag}")).await.json();
            let ids: Vec<usize> = serde_json::from_value(saved["ids"].clone())?;
            let distinct: HashSet<_> = ids.iter().collect();
            missing.retain(|id| !distinct.contains(id));
            let (repeated, retried, restored) =
                (ids.len() - distinct.len(), &saved["retried"], &saved["restored"]);
            let story = format!(
                "{} arrived, {repeated} again, {retried} after a retry, {restored} before their tally restarted",
                distinct.len()
            );
            if missing.is_empty() {
                eprintln!("    {tag}: {story}");
                return Ok(());
            }
            let some = &missing[..missing.len().min(10)];
            ensure!(
                start.elapsed() < ARRIVAL_TIME,
                "{} of {tag} are missing, such as {some:?}; {story}",
                missing.len()
            );
            // A send that failed may have arrived, and been counted in place of one that is yet to.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn d1(&mut self) -> Result<()> {
        let small = Items::new("100B", 100, 100, 64);
        self.check("d1Create", small, [0].into()).await?;
        self.warm("d1Insert", "warm").await?;
        self.write_and_read(["d1 insert", "d1 select"], ["d1Insert", "d1Select"], small).await?;
        self.time("d1 select 100 rows", "d1Scan", small, Ids::New).await?;
        let large = Items::new("100KB", 100_000, 1, 24);
        self.write_and_read(["d1 insert", "d1 select"], ["d1Insert", "d1Select"], large).await.map(drop)
    }

    async fn calls(&mut self, callee: &str, [fetch, rpc]: [&'static str; 2]) -> Result<()> {
        let items = Items::new("call", 0, 1, 256);
        for (row, operation) in [("fetch", fetch), ("rpc", rpc)] {
            self.warm(operation, "warm").await?;
            self.time(&format!("{callee} {row}"), operation, items, Ids::New).await?;
        }
        Ok(())
    }

    async fn cache(&mut self) -> Result<()> {
        for (tag, bytes, clients) in [("1KiB", 1024, 256), ("1MiB", MIB, 24)] {
            let items = Items::new(tag, bytes, 1, clients);
            let ids = Ids::Repeating((0..HOT_KEYS).collect());
            self.time(&format!("cache put {tag}"), "cachePut", items, ids.clone()).await?;
            self.time(&format!("cache match {tag}"), "cacheMatch", items, ids).await?;
        }
        Ok(())
    }
}

fn hot(ids: &[usize]) -> Ids {
    Ids::Repeating(ids.iter().copied().take(HOT_KEYS).collect())
}

/// Each service gets a new cluster, so that none pays for another's clean-up.
pub async fn each_operation(contender: &Contender, only: Option<&str>) -> Result<Vec<Figure>> {
    let mut resources = json!({
        "kv_namespaces": [{"binding": "KV", "id": "0".repeat(32)}],
        "r2_buckets": [{"binding": "R2", "bucket_name": "bench"}],
        "d1_databases": [{"binding": "DB", "database_name": "bench", "database_id": "00000000-0000-4000-8000-000000000001"}],
        "queues": {
            "producers": [{"binding": "QUEUE", "queue": "bench"}],
            "consumers": [{"queue": "bench", "max_batch_size": 100, "max_batch_timeout": 1}],
        },
    });
    if only == Some("large-queue") {
        resources["queues"]["consumers"] = json!([]);
    }
    let resources = resources.as_object().context("an object")?;
    let mut figures = Vec::new();
    for service in
        NAMES.into_iter().filter(|name| only.map_or(!name.starts_with("large-"), |only| only == *name))
    {
        let script =
            Script::new("services", include_str!("../../workloads/services.js")).object("TALLIES", "Tally");
        let rig = match service {
            "binding" => contender.start_bound(script).await?,
            _ => contender.start_with(script, resources.clone(), None).await?,
        };
        let apps = rig.addresses.iter().map(|address| App::new("services.dev.localhost", vec![*address]));
        let length =
            Duration::from_secs(contender.window(0, if service == "queue" { 8 } else { 3 }).len() as u64);
        let mut session = Session { apps: apps.collect(), rig, length, figures };
        match service {
            "kv" => session.kv().await?,
            "r2" => session.r2().await?,
            "queue" => session.queue().await?,
            "d1" => session.d1().await?,
            "object" => session.calls(service, ["objectFetch", "objectRpc"]).await?,
            "binding" => session.calls(service, ["bindingFetch", "bindingRpc"]).await?,
            "large-kv" => session.large_kv().await?,
            "large-queue" => session.large_queue().await?,
            _ => session.cache().await?,
        }
        figures = session.figures;
    }
    Ok(figures)
}
