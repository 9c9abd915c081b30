//! Where handlers run when nodes are slow.

use std::{
    collections::HashSet,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use futures::future::join_all;
use leasehold_testbed::{App, Fleet, Launch, Member, Script, eventually};

/// It answers with a name for its process.
const WHERE: &str = "let id; export default { fetch: () => new Response(id ??= crypto.randomUUID()) }";
const FORWARDED: &str = "leasehold_requests_forwarded_total";
const DIVERTED: &str = "leasehold_requests_diverted_total";
const STARTS: &str = "leasehold_runtime_start_seconds_count";

/// Takes two thirds of a node's time, as a busy host does, until it is dropped.
pub struct Thief(mpsc::Sender<()>, Option<JoinHandle<()>>);

impl Thief {
    pub fn of(node: &Member) -> Self {
        let (process, (stop, stopped)) = (node.process, mpsc::channel());
        let steal = move || {
            while stopped.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout) {
                process.pause();
                thread::sleep(Duration::from_millis(20));
                process.resume();
            }
        };
        Self(stop, Some(thread::spawn(steal)))
    }
}

impl Drop for Thief {
    fn drop(&mut self) {
        _ = self.0.send(());
        _ = self.1.take().map(JoinHandle::join);
    }
}

async fn process_behind(app: &App, node: usize) -> String {
    app.via(node).get("/").await.ok().text()
}

async fn until_delayed(fleet: &Fleet, node: &Member) {
    let is_delayed = async || (fleet.metric(node, "leasehold_core_delay_seconds").await > 0.02).then_some(());
    eventually("the node is delayed", is_delayed).await;
}

async fn owner(fleet: &Fleet) -> usize {
    let shards = join_all(fleet.nodes.iter().map(|node| fleet.shards_of(node))).await;
    shards.iter().position(|shards| *shards > Some(0)).unwrap()
}

/// A function that is warm on its owner, and an entry that keeps too many others to start it. Gives those two nodes too.
async fn forwarded_function(fleet: &Fleet) -> (App, usize, usize) {
    fleet.deploy(Script::new("first", WHERE)).await;
    let owner = owner(fleet).await;
    let entry = (owner + 1) % fleet.nodes.len();
    for number in 0..64 {
        let app = fleet.deploy(Script::new(&format!("shop-{number}"), WHERE)).await;
        let process = process_behind(&app, entry).await;
        if number >= 32 && process == process_behind(&app, owner).await {
            return (app, owner, entry);
        }
    }
    panic!("no function was forwarded to its owner");
}

async fn starts(fleet: &Fleet) -> Vec<f64> {
    join_all(fleet.nodes.iter().map(|node| fleet.metric(node, STARTS))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_is_late_in_a_slow_region_has_its_function_started_nowhere_else() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 8]).await;
    let (app, owner, entry) = forwarded_function(&fleet).await;
    let mut thieves = Vec::from_iter(fleet.nodes.iter().map(Thief::of));
    join_all(fleet.nodes.iter().map(|node| until_delayed(&fleet, node))).await;
    // By now the entry has heard its witnesses.
    tokio::time::sleep(Duration::from_secs(1)).await;

    let before = starts(&fleet).await;
    thieves.remove(owner);
    let process = fleet.nodes[owner].process;
    process.pause();
    let stall = thread::spawn(move || {
        thread::sleep(Duration::from_millis(850));
        process.resume();
    });
    process_behind(&app, entry).await;
    stall.join().unwrap();
    assert_eq!(starts(&fleet).await, before);
    for node in &fleet.nodes {
        assert!(node.is_ready().await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_lags_gives_its_handlers_to_another_node() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 4]).await;
    let (app, owner, entry) = forwarded_function(&fleet).await;
    let home = process_behind(&app, owner).await;
    let _thief = Thief::of(&fleet.nodes[owner]);
    let is_avoided = async || {
        // Slowly enough not to earn a process at the entry.
        tokio::time::sleep(Duration::from_millis(150)).await;
        (process_behind(&app, entry).await != home).then_some(())
    };
    eventually("another node runs it", is_avoided).await;
    assert!(fleet.metric(&fleet.nodes[entry], DIVERTED).await > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_goes_to_the_first_warm_node_that_accepts() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 3]).await;
    let (app, owner, entry) = forwarded_function(&fleet).await;
    let spare = process_behind(&app, 3 - owner - entry).await;
    fleet.network.set_round_trip(fleet.nodes[entry].ip, fleet.nodes[owner].ip, Duration::from_millis(300));
    let is_quicker = async || (process_behind(&app, entry).await == spare).then_some(());
    eventually("the spare takes a request", is_quicker).await;
    assert!(fleet.metric(&fleet.nodes[entry], DIVERTED).await > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_lags_passes_warm_functions_on_and_tells_its_balancer() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 8]).await;
    let app = fleet.deploy(Script::new("shop", WHERE)).await;
    let entry = (owner(&fleet).await + 1) % 8;
    let node = &fleet.nodes[entry];
    let runs_here = async || {
        let (before, process) = (fleet.metric(node, FORWARDED).await, process_behind(&app, entry).await);
        (fleet.metric(node, FORWARDED).await == before).then_some(process)
    };
    let own = eventually("it runs the function", runs_here).await;
    let thief = Thief::of(node);
    eventually("it is not ready", async || (!node.is_ready().await).then_some(())).await;
    eventually("it forwards", async || (process_behind(&app, entry).await != own).then_some(())).await;
    drop(thief);
    eventually("it runs its own", async || (process_behind(&app, entry).await == own).then_some(())).await;
    eventually("it is ready", async || node.is_ready().await.then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_small_region_a_slow_node_keeps_its_functions_and_stays_ready() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 4]).await;
    let app = fleet.deploy(Script::new("shop", WHERE)).await;
    let entry = (owner(&fleet).await + 1) % 4;
    let node = &fleet.nodes[entry];
    join_all((0..4).map(|node| process_behind(&app, node))).await;
    let _thief = Thief::of(node);
    until_delayed(&fleet, node).await;
    let start = std::time::Instant::now();
    while start.elapsed() < Duration::from_secs(4) {
        process_behind(&app, entry).await;
        assert!(node.is_ready().await);
    }
    assert_eq!(fleet.metric(node, FORWARDED).await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowded_home_has_its_entries_use_more() {
    let mut fleet = Fleet::start(1, 3).await;
    fleet.deploy(Script::new("shop", WHERE)).await;
    // A node outside the tenant's region starts no process of its own, however busy the function is.
    fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let app = fleet.app("shop");
    let (mut seen, before) = (HashSet::new(), starts(&fleet).await);
    for _ in 0..10 {
        seen.insert(process_behind(&app, 3).await);
    }
    assert_eq!(seen.len(), 1);
    let is_spread = async || {
        join_all((0..60).map(|_| process_behind(&app, 3))).await;
        starts(&fleet).await.iter().zip(&before).take(3).all(|(now, before)| now > before).then_some(())
    };
    eventually("every owner runs it", is_spread).await;
}
