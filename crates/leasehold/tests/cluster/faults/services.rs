//! KV, R2, a queue and D1 take writes through every node while each node in turn has a fault, so
//! every owner has one. Nothing confirmed may be missing afterwards, and no ticket given twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use leasehold_testbed::{App, EVERY_NODE, Fleet, Launch, Minio, Treatment, eventually, is_within};
use serde_json::json;
use tokio::{task::JoinSet, time::sleep};

use crate::services::{Shop, attempt};

const SERVICES: [&str; 4] = ["kv", "r2", "queue", "d1"];
const NODES: usize = 3;
const LONGEST_STALL: Duration = Duration::from_secs(15);

/// A write's id and its ticket.
type Confirmed = (u64, Option<u64>);

#[derive(Default)]
struct Record {
    /// Each writer keeps to one of these.
    addresses: Vec<SocketAddr>,
    last_id: u64,
    /// By service and writer.
    confirmed: BTreeMap<(&'static str, usize), Vec<Confirmed>>,
}

struct Run {
    shop: Shop,
    record: Arc<Mutex<Record>>,
    writers: JoinSet<()>,
}

/// A writer repeats a write until it is confirmed, so it stalls for as long as any one key does.
async fn write(record: Arc<Mutex<Record>>, service: &'static str, writer: usize) {
    let address = || record.lock().unwrap().addresses[writer];
    let mut app = App::new("shop.dev.localhost", vec![address()]);
    loop {
        let id = {
            let mut record = record.lock().unwrap();
            record.last_id += 1;
            record.last_id
        };
        let ticket = loop {
            sleep(Duration::from_millis(5)).await;
            match attempt(&app, &format!("{service}Write"), json!([id])).await {
                Ok(ticket) => break ticket.as_u64(),
                Err(_) if app.address() != address() => app = App::new(&app.host, vec![address()]),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        };
        record.lock().unwrap().confirmed.entry((service, writer)).or_default().push((id, ticket));
    }
}

impl Run {
    async fn start(launch: Launch) -> Self {
        // Each node in turn is struck, so each must be an owner.
        let fleet = Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE);
        let shop = Shop::on(fleet.started(3, vec![launch; NODES]).await).await;
        // With no retries, a message that a fault cost an attempt would be lost.
        shop.add_consumer(json!({"max_wait_time_ms": 100, "max_retries": 0})).await;
        shop.run(0, "sql", json!(["CREATE TABLE items (id)"])).await;
        let record = Arc::new(Mutex::new(Record { addresses: shop.fleet.addresses(), ..Record::default() }));
        let writers = SERVICES
            .iter()
            .flat_map(|service| (0..NODES).map(|writer| write(record.clone(), service, writer)))
            .collect();
        let run = Self { shop, record, writers };
        run.progress(None).await;
        run
    }

    /// Waits until every writer but `except` has made 30 more writes, and gives the longest that one stalled.
    async fn progress(&self, except: Option<usize>) -> Duration {
        let count = |key| self.record.lock().unwrap().confirmed.get(&key).map_or(0, Vec::len);
        let keys = SERVICES.iter().flat_map(|service| (0..NODES).map(move |writer| (*service, writer)));
        let watch = async |key| {
            let (goal, mut longest) = (count(key) + 30, Duration::ZERO);
            while count(key) < goal {
                let (seen, since) = (count(key), Instant::now());
                eventually(&format!("{key:?} writes"), async || (count(key) > seen).then_some(())).await;
                longest = longest.max(since.elapsed());
            }
            longest
        };
        let stalls = futures::future::join_all(keys.filter(|key| Some(key.1) != except).map(watch)).await;
        println!("longest stalls: {stalls:.1?}");
        stalls.into_iter().max().unwrap()
    }

    async fn audit(mut self) {
        self.writers.shutdown().await;
        let confirmed = std::mem::take(&mut self.record.lock().unwrap().confirmed);
        for service in SERVICES {
            let writes = confirmed.iter().filter(|(key, _)| key.0 == service).flat_map(|(_, writes)| writes);
            let tickets: Vec<_> = writes.clone().filter_map(|(_, ticket)| *ticket).collect();
            assert_eq!(
                tickets.len(),
                tickets.iter().collect::<BTreeSet<_>>().len(),
                "{service} gave a ticket twice"
            );
            let missing = async || -> Vec<u64> {
                let held = self.shop.run(0, &format!("{service}Audit"), json!([])).await;
                let held: BTreeSet<u64> = serde_json::from_value(held).unwrap();
                writes.clone().map(|(id, _)| *id).filter(|id| !held.contains(id)).collect()
            };
            if service == "queue" {
                let backlog = async || {
                    self.shop.run(0, "call", json!(["QUEUE", "metrics"])).await["backlogCount"].take()
                };
                eventually("the queue is empty", async || (backlog().await == 0).then_some(())).await;
            }
            assert_eq!(missing().await, [0; 0], "{service} lost confirmed writes");
            println!("{service}: {} confirmed, {} tickets", writes.count(), tickets.len());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_is_lost() {
    let mut run = Run::start(Launch::default()).await;
    for victim in 0..NODES {
        run.shop.fleet.nodes[victim].destroy();
        assert!(is_within(run.progress(Some(victim)).await, LONGEST_STALL));
        let heir = run.shop.fleet.add_node(Launch::default()).await;
        heir.ready().await;
        run.record.lock().unwrap().addresses[victim] = heir.address;
        run.progress(None).await;
    }
    run.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_owner_is_paused() {
    let run = Run::start(Launch::default()).await;
    for (index, victim) in run.shop.fleet.nodes.iter().enumerate() {
        victim.pause();
        let (stall, ()) = tokio::join!(run.progress(Some(index)), sleep(Duration::from_secs(8)));
        assert!(is_within(stall, LONGEST_STALL));
        victim.resume();
        run.progress(None).await;
    }
    assert_eq!(run.shop.fleet.expiries(), NODES);
    run.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_is_down_and_then_every_node_is_lost() {
    lose_the_store_and_then_the_nodes(Launch::default()).await;
}

#[cfg(feature = "flaws")]
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "kv lost confirmed writes")]
async fn without_the_gate_the_audit_finds_lost_writes() {
    lose_the_store_and_then_the_nodes(Launch::default().env("LEASEHOLD_FLAW", "no-native-gate")).await;
}

async fn lose_the_store_and_then_the_nodes(launch: Launch) {
    let mut run = Run::start(launch).await;
    let outage = async |run: &Run, seconds| {
        run.shop.fleet.store.treat(|_| Treatment::Reset);
        sleep(Duration::from_secs(seconds)).await;
    };
    outage(&run, 12).await;
    run.shop.fleet.store.heal();
    assert!(is_within(run.progress(None).await, LONGEST_STALL));
    // Whatever is confirmed during this outage exists only on nodes that are about to be lost.
    outage(&run, 2).await;
    run.shop.fleet.nodes.iter().for_each(|node| node.destroy());
    run.shop.fleet.store.heal();
    for _ in 0..NODES {
        run.shop.fleet.add_node(Launch::default()).await;
    }
    run.shop.fleet.ready().await;
    run.record.lock().unwrap().addresses = run.shop.fleet.addresses();
    run.progress(None).await;
    run.audit().await;
}
