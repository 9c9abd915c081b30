//! What a cron run had under way when its node was paused must not arrive beside its heir's work.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{Router, extract::Path, routing::get};
use leasehold_testbed::{
    Fleet, Member, PATIENCE, Script, Signal, Treatment, api_result, client, eventually, expected_failure,
    reqwest::Method,
};
use parking_lot::Mutex;
use serde_json::json;
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpSocket, TcpStream},
    time::timeout,
};

const NIGHTLY: &str = "export default { scheduled(_, env) {
    const run = crypto.randomUUID();
    return Promise.all([fetch(`${env.SLOW}/own/${run}`), env.JOBS.bill(run)]);
} }";
const JOBS: &str = "import { WorkerEntrypoint } from 'cloudflare:workers';
export default class extends WorkerEntrypoint {
    fetch() { return new Response() }
    async bill(run) {
        for (;;) {
            await fetch(`${this.env.QUICK}/called/${run}`).catch(() => {});
            await scheduler.wait(1000);
        }
    }
}";

/// Who made each request, and in which run.
type Heard = Arc<Mutex<Vec<(String, String)>>>;

fn listen(listener: TcpListener, heard: &Heard) {
    let heard = heard.clone();
    let hear = async move |Path(request)| heard.lock().push(request);
    tokio::spawn(axum::serve(listener, Router::new().route("/{who}/{run}", get(hear))).into_future());
}

/// A server whose queue of connections is full, so that a dial waits until it is served.
async fn clogged(fleet: &Fleet) -> (TcpListener, Vec<TcpStream>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((fleet.outside, 0).into()).unwrap();
    let (listener, mut queued) = (socket.listen(1).unwrap(), Vec::new());
    let address = listener.local_addr().unwrap();
    while let Ok(connection) = timeout(Duration::from_millis(500), TcpStream::connect(address)).await {
        queued.push(connection.unwrap());
    }
    (listener, queued)
}

/// States of a socket, as `/proc/net/tcp` gives them.
const ESTABLISHED: &str = "01";
const SYN_SENT: &str = "02";

fn is_dialling(node: &Member, to: SocketAddr) -> bool {
    has_socket(node, to, SYN_SENT)
}

fn has_socket(node: &Member, to: SocketAddr, state: &str) -> bool {
    let (sockets, files) = (std::fs::read_to_string("/proc/net/tcp").unwrap(), node.open_files());
    sockets.lines().map(|line| line.split_whitespace().collect::<Vec<_>>()).any(|fields| {
        let is_such = fields[2].ends_with(&format!(":{:04X}", to.port())) && fields[3] == state;
        is_such && files.contains(&format!("socket:[{}]", fields[9]).into())
    })
}

/// Deploys `nightly` with a binding to `jobs`, to run once, in the next minute.
async fn schedule(fleet: &Fleet, nightly: Script) {
    let account = fleet.account().await;
    let nightly = nightly.binding(json!({"type": "service", "name": "JOBS", "service": "jobs"}));
    account.upload(&client(), &nightly).await.unwrap();
    let minute = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10) / 60 + 1;
    let request = account.request(&client(), Method::PUT, "/workers/scripts/nightly/schedules");
    api_result(request.json(&json!([{"cron": format!("{} * * * *", minute % 60)}]))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_run_sends_nothing_more_by_a_slow_dial_or_a_service_binding() {
    let fleet = Fleet::start(1, 2).await;
    let (slow, _queued) = clogged(&fleet).await;
    let quick = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let (heard, slow_address) = (Heard::default(), slow.local_addr().unwrap());
    fleet
        .deploy(Script::new("jobs", JOBS).var("QUICK", format!("http://{}", quick.local_addr().unwrap())))
        .await;
    listen(quick, &heard);
    let nightly = Script::new("nightly", NIGHTLY).var("SLOW", format!("http://{slow_address}"));
    schedule(&fleet, nightly).await;

    let old = eventually("the run has begun", async || Some(heard.lock().first()?.1.clone())).await;
    let dialling = async || fleet.nodes.iter().find(|node| is_dialling(node, slow_address));
    let runner = eventually("it waits for its connection", dialling).await;
    runner.pause();
    listen(slow, &heard);
    let count_new = || heard.lock().iter().filter(|(_, run)| *run != old).count();
    let is_ready = async || (count_new() > 1 && !is_dialling(runner, slow_address)).then_some(());
    eventually("the heir is at work, and the kernel has made the old run's connection", is_ready).await;

    runner.resume();
    let before = count_new();
    eventually("the heir has gone on a while", async || (count_new() > before + 3).then_some(())).await;
    let heard = heard.lock();
    let late: Vec<_> =
        heard.iter().skip_while(|(_, run)| *run == old).filter(|(_, run)| *run == old).collect();
    assert!(late.is_empty(), "the old run went on beside its heir: {late:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_lets_a_finished_runs_callee_finish_its_later_work() {
    const LATER: &str = "export default { fetch(_, env, ctx) {
        ctx.waitUntil((async () => {
            for (let step = 0; step < 8; step++) await fetch(`${env.QUICK}/later/${step}`), await scheduler.wait(1000);
        })());
        return new Response();
    } }";
    let fleet = Fleet::start(1, 2).await;
    let (quick, heard) = (TcpListener::bind((fleet.outside, 0)).await.unwrap(), Heard::default());
    fleet
        .deploy(Script::new("jobs", LATER).var("QUICK", format!("http://{}", quick.local_addr().unwrap())))
        .await;
    listen(quick, &heard);
    let nightly = "export default { scheduled: (_, env) => env.JOBS.fetch('http://jobs/') }";
    schedule(&fleet, Script::new("nightly", nightly)).await;

    eventually("the work has begun", async || heard.lock().first().map(drop)).await;
    let runner = fleet.nodes.iter().max_by_key(|node| node.runtimes().len()).unwrap();
    runner.signal(Signal::TERM);
    runner.ended().await;
    assert_eq!(heard.lock().len(), 8, "{heard:?}");
}

async fn run_with_no_coordinator() -> (Fleet, Heard) {
    let fleet = Fleet::start(1, 1).await;
    let (quick, heard) = (TcpListener::bind((fleet.outside, 0)).await.unwrap(), Heard::default());
    fleet
        .deploy(Script::new("jobs", JOBS).var("QUICK", format!("http://{}", quick.local_addr().unwrap())))
        .await;
    listen(quick, &heard);
    schedule(
        &fleet,
        Script::new("nightly", "export default { scheduled: (_, env) => env.JOBS.bill('run') }"),
    )
    .await;
    eventually("the run has begun", async || heard.lock().first().map(drop)).await;

    fleet.coordinators[0].kill();
    (fleet, heard)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_not_ended_by_a_very_slow_store_with_no_coordinator() {
    let (fleet, _) = run_with_no_coordinator().await;
    fleet.store.treat(|_| Treatment::DelayAnswer(Duration::from_secs(7)));
    let node = &fleet.nodes[0];
    let lives = async {
        for _ in 0..60 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            if node.runtimes().is_empty() {
                let refusal = fleet.app("jobs").get("/").await.text();
                assert!(refusal.contains("cut off from its cluster"), "it gives no such reason: {refusal}");
                let metrics = fleet.metrics(node).await;
                let mut exits = metrics.lines().filter(|it| it.starts_with("leasehold_runtime_exits_total"));
                assert!(exits.all(|it| it.contains(r#"outcome="canceled""#)), "one died:\n{metrics}");
                panic!("the run's processes were stopped");
            }
        }
    };
    expected_failure("the run's processes were stopped", lives).await;
}

/// Returns once the run has taken a step on a store whose answers are so late.
async fn slow_down(fleet: &Fleet, heard: &Heard, delay: Duration, patience: Duration) {
    fleet.store.treat(move |_| Treatment::DelayAnswer(delay));
    // Until the lease, and what was proven before, have run out.
    tokio::time::sleep(Duration::from_secs(7)).await;
    let steps = heard.lock().len();
    let step = eventually("the run takes a step", async || (heard.lock().len() > steps).then_some(()));
    timeout(patience, step).await.expect("the run stands still");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_goes_on_with_no_coordinator_and_a_slow_store() {
    let (fleet, heard) = run_with_no_coordinator().await;
    slow_down(&fleet, &heard, Duration::from_millis(600), PATIENCE).await;
    slow_down(&fleet, &heard, Duration::from_secs(4), Duration::from_secs(15)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_goes_on_with_no_coordinator_and_a_store_that_is_slow_all_at_once() {
    let (fleet, heard) = run_with_no_coordinator().await;
    let goes_on = slow_down(&fleet, &heard, Duration::from_secs(4), Duration::from_secs(15));
    // The stand is about as long as this limit allows.
    leasehold_testbed::expected_at_times("the run stands still", goes_on).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bytes_that_a_paused_run_had_sent_do_not_arrive_beside_its_heir() {
    let fleet = Fleet::start(1, 2).await;
    let (server, heard) = (TcpListener::bind((fleet.outside, 0)).await.unwrap(), Heard::default());
    let slow_link = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let [quick, slow] = [&server, &slow_link].map(|it| it.local_addr().unwrap());
    fleet.deploy(Script::new("jobs", JOBS).var("QUICK", format!("http://{quick}"))).await;
    listen(server, &heard);
    schedule(&fleet, Script::new("nightly", NIGHTLY).var("SLOW", format!("http://{slow}"))).await;

    let old = eventually("the run has begun", async || Some(heard.lock().first()?.1.clone())).await;
    let (mut sent, _) = slow_link.accept().await.unwrap();
    sent.readable().await.unwrap();
    // The kernel's list can skip a socket while others come and go.
    let sender = async || fleet.nodes.iter().find(|node| has_socket(node, slow, ESTABLISHED));
    eventually("its node is found", sender).await.pause();
    eventually("the heir is at work", async || heard.lock().iter().any(|it| it.1 != old).then_some(())).await;

    let late = async {
        let mut request = [0; 256];
        let length = sent.read(&mut request).await.unwrap_or(0);
        assert!(!String::from_utf8_lossy(&request[..length]).contains(&old), "the old run's request arrived");
    };
    expected_failure("the old run's request arrived", late).await;
}
