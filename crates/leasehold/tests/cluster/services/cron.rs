//! Cron triggers fire at whole minutes, so each test waits for one and has many things happen then.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use axum::{Router, extract::Path, routing::get};
use leasehold_testbed::{
    Cut, Fleet, STORE, Script, Signal, Treatment, api_result, client, eventually, is_within,
    reqwest::{Method, StatusCode},
};
use parking_lot::Mutex;
use serde_json::json;
use tokio::{net::TcpListener, time::sleep};

const STEPS: u32 = 40;
/// Tells a witness outside the cluster of each step, and carries on whatever happens.
const STEPPER: &str = "export default { async scheduled({ cron, scheduledTime }, env) {
    if (cron !== `${new Date(scheduledTime).getUTCMinutes()} * * * *`) throw new Error(cron);
    const run = crypto.randomUUID();
    for (let step = 0; step < env.STEPS; step++) {
        await fetch(`${env.WITNESS}/${scheduledTime}/${run}/${step}`).catch(() => {});
        await scheduler.wait(300);
    }
} }";

/// For each function, every step that was heard of, with its run, in order.
type Heard = Arc<Mutex<BTreeMap<String, Vec<(String, u32)>>>>;

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Deploys functions whose runs take these many steps, all at the time that is returned.
async fn schedule(fleet: &Fleet, functions: &[(String, u32)]) -> (u64, Heard) {
    let listener = TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let (witness, operator, mut accounts) = (listener.local_addr().unwrap(), fleet.operator(), Vec::new());
    // One tenant's objects would keep to a few nodes.
    for (name, steps) in functions {
        let script = Script::new(name, STEPPER).var("WITNESS", format!("http://{witness}/{name}"));
        let account = accounts.push_mut(operator.tenant(&client(), name, None).await.unwrap());
        account.upload(&client(), &script.var("STEPS", steps)).await.unwrap();
    }
    let minute = (now_ms() + 10_000) / 60_000 + 1;
    for ((name, _), account) in functions.iter().zip(accounts) {
        let request = account.request(&client(), Method::PUT, &format!("/workers/scripts/{name}/schedules"));
        api_result(request.json(&json!([{"cron": format!("{} * * * *", minute % 60)}]))).await.unwrap();
    }
    let heard = Heard::default();
    let ears = heard.clone();
    let hear = async move |Path((function, time_ms, run, step)): Path<(String, u64, String, u32)>| {
        assert_eq!(time_ms, minute * 60_000);
        ears.lock().entry(function).or_default().push((run, step));
    };
    tokio::spawn(
        axum::serve(listener, Router::new().route("/{function}/{time}/{run}/{step}", get(hear)))
            .into_future(),
    );
    (minute * 60_000, heard)
}

/// Waits for the last step of each, and returns how many steps each of its runs took.
async fn runs(heard: &Heard, functions: &[(String, u32)]) -> Vec<Vec<u32>> {
    for (name, steps) in functions {
        let ended = async || heard.lock().get(name)?.iter().any(|(_, step)| step + 1 == *steps).then_some(());
        eventually(&format!("{name} has finished"), ended).await;
    }
    // Time for a finished run to be offered again, twice over.
    sleep(Duration::from_secs(5)).await;
    let heard = heard.lock();
    let lengths = |(name, _): &(String, u32)| {
        let runs = heard[name].chunk_by(|(one, _), (other, _)| one == other);
        let length = |run: &[(String, u32)]| {
            assert_eq!(run[0].1, 0, "two runs of {name} overlapped: {:?}", heard[name]);
            run.len() as u32
        };
        runs.map(length).collect()
    };
    functions.iter().map(lengths).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_finishes_once_and_never_beside_another_whatever_happens_to_its_node() {
    let fleet = Fleet::start(1, 6).await;
    let long: Vec<_> = (0..30).map(|index| (format!("long{index}"), STEPS)).collect();
    let short: Vec<_> = (0..8).map(|index| (format!("short{index}"), 1)).collect();
    let (time_ms, heard) = schedule(&fleet, &[long.clone(), short.clone()].concat()).await;
    sleep(Duration::from_millis(time_ms - now_ms())).await;
    let all_began = async || (heard.lock().len() == long.len() + short.len()).then_some(());
    eventually("every run has begun", all_began).await;
    sleep(Duration::from_secs(2)).await;

    // Each run in progress has a process.
    let mut busiest: Vec<_> = fleet.nodes.iter().map(|node| (node.runtimes().len(), node)).collect();
    busiest.sort_by_key(|(runs, _)| Reverse(*runs));
    let [(_, killed), (_, paused), (_, cut_off), (1.., drained), ..] = busiest[..] else {
        panic!("the runs are on under four nodes")
    };
    let lost: usize = busiest[..3].iter().map(|(runs, _)| runs).sum();
    let others = fleet.nodes.iter().chain(&fleet.coordinators).map(|member| member.ip);
    fleet.network.cut(cut_off.ip, Cut::Both, &others.chain([STORE]).collect::<Vec<_>>());
    killed.destroy();
    paused.pause();
    drained.signal(Signal::TERM);
    // They come back while their heirs are in the middle of the same runs.
    sleep(Duration::from_secs(9)).await;
    paused.resume();
    sleep(Duration::from_secs(9)).await;
    fleet.network.heal();

    let long = runs(&heard, &long).await;
    assert!(long.iter().all(|runs| matches!(runs[..], [STEPS] | [..STEPS, STEPS])), "{long:?}");
    assert_eq!(long.iter().filter(|runs| runs.len() == 2).count(), lost, "{long:?}");
    assert_eq!(runs(&heard, &short).await, vec![[1]; short.len()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn is_not_lost_when_no_node_is_alive_at_its_time() {
    let mut fleet = Fleet::start(1, 3).await;
    let functions = [("nightly".to_owned(), 2)];
    let (time_ms, heard) = schedule(&fleet, &functions).await;
    sleep(Duration::from_millis(time_ms - 2000 - now_ms())).await;
    fleet.nodes.iter().for_each(|node| node.destroy());
    sleep(Duration::from_secs(2)).await;
    fleet.replenish(1, 3).await;
    assert_eq!(runs(&heard, &functions).await, [[2]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_whose_process_cannot_start_waits_without_using_its_retries() {
    let mut fleet = Fleet::start(1, 1).await;
    let functions = [("nightly".to_owned(), 1)];
    let (time_ms, heard) = schedule(&fleet, &functions).await;
    fleet.store.treat(|request| match request.path.contains("/versions/") {
        true => Treatment::Reject(StatusCode::NOT_FOUND),
        false => Treatment::Pass,
    });
    // A new node has no copy of the code.
    fleet.nodes[0].destroy();
    fleet.replenish(1, 1).await;
    // Retries would come 2, 6, 14 and 30 s after its time, and the last after 126 s.
    sleep(Duration::from_millis(time_ms + 16_000 - now_ms())).await;
    assert!(heard.lock().is_empty());
    fleet.store.heal();
    eventually("it runs", async || heard.lock().contains_key("nightly").then_some(())).await;
    assert!(now_ms() < time_ms + 28_000, "it backed off as if its handler had thrown");
    assert_eq!(runs(&heard, &functions).await, [[1]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_loses_its_disk_does_not_wait_for_its_runs() {
    let fleet = Fleet::start(1, 3).await;
    let (_, heard) = schedule(&fleet, &[("endless".to_owned(), 1000)]).await;
    let began = |runs: usize| {
        let firsts = heard.lock().get("endless")?.iter().filter(|(_, step)| *step == 0).count();
        (firsts == runs).then_some(())
    };
    eventually("the run has begun", async || began(1)).await;
    let runner = fleet.nodes.iter().max_by_key(|node| node.runtimes().len()).unwrap();
    std::fs::rename(&runner.data_dir, runner.data_dir.with_extension("lost")).unwrap();

    let lost_at = Instant::now();
    eventually("another node repeats the run", async || began(2)).await;
    assert!(is_within(lost_at.elapsed(), Duration::from_secs(15)), "{:?}", lost_at.elapsed());
}
