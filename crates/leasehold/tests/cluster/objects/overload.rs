//! More objects than fit in memory, and more calls than an object can serve.

mod afterwork;
mod reclaiming;
mod swamped;

use std::time::{Duration, Instant, SystemTime};

use futures::{future::join_all, stream};
use leasehold_testbed::{Dev, Launch, Process, Reply};
use reqwest::Method;
use tokio::time::sleep;

use super::*;

const BUDGET_MB: u64 = 400;
/// All at once, they would take about twice the budget.
const OBJECTS: usize = 3000;

fn carts(name: &str) -> Script {
    Script::new(name, include_str!("overload.js")).object("CARTS", "Cart")
}

async fn call_all(app: &App, method: &str, argument: u128) -> Vec<Value> {
    let calls = (0..OBJECTS).step_by(20).map(|first| call(app, format!("/{method}/{first}/20/{argument}")));
    let answers: Vec<Value> = stream::iter(calls).buffered(4).collect().await;
    answers.iter().flat_map(|answers| answers.as_array().unwrap().clone()).collect()
}

/// Nothing, for a process that has just ended.
fn anonymous_bytes(process: Process) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.pid)).unwrap_or_default();
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next());
    kilobytes.map_or(0, |text| text.parse::<u64>().unwrap() << 10)
}

/// Meanwhile memory must stay within the budget, and another function must be served.
async fn within_budget(work: impl AsyncFnOnce(App)) {
    let cluster = Dev::nodes(1).env("LEASEHOLD_MEMORY_BUDGET_MB", &BUDGET_MB.to_string()).start().await;
    let (app, other) = (cluster.deploy(carts("carts")).await, cluster.deploy(carts("other")).await);
    let watch = async {
        for count in 1.. {
            let bytes: u64 = cluster.process().runtimes().into_iter().map(anonymous_bytes).sum();
            assert!(bytes >> 20 <= BUDGET_MB * 5 / 4, "processes use {} MB", bytes >> 20);
            assert_eq!(call(&other, "/add/0/1").await, json!([count]));
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = work(app) => {}
        () = watch => {}
    }
    call(&cluster.deploy(carts("cold")).await, "/add/0/1").await;
}

#[tokio::test]
async fn a_stream_of_new_objects_is_served_within_the_memory_budget() {
    within_budget(async |app| {
        assert_eq!(call_all(&app, "add", 0).await, vec![json!(1); OBJECTS]);
        assert_eq!(call_all(&app, "add", 0).await, vec![json!(2); OBJECTS]);
    })
    .await;
}

#[tokio::test]
async fn alarms_that_fall_due_together_all_run_within_the_memory_budget() {
    within_budget(async |app| {
        let due = SystemTime::now() + Duration::from_secs(35);
        call_all(&app, "arm", due.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis()).await;
        sleep(due.duration_since(SystemTime::now()).unwrap_or_default()).await;
        let runs = async || call(&app, "/count/-1/1").await[0].as_u64().unwrap() as usize;
        eventually("every alarm has run", async || (runs().await >= OBJECTS).then_some(())).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_whose_callers_have_left_are_not_started() {
    let launch = Launch::default();
    let fleet = Fleet::start_with(1, vec![launch; 2]).await;
    let app = fleet.deploy(carts("carts")).await;
    // One node is the object's own, and the other relays its calls.
    for (node, method) in [(0, "compute"), (1, "compute"), (0, "fetch"), (1, "fetch")] {
        let (app, path) = (app.via(node), format!("/{method}/0/1/500000"));
        app.get_when_served("/add/0/1").await;
        let began = Instant::now();
        let before = call(&app, &path).await[0].as_u64().unwrap();
        let patience = (began.elapsed() * 10).max(Duration::from_secs(1));
        let impatient = |_| Reply::try_to(app.request(Method::GET, &path).timeout(patience));
        let answered = join_all((0..200).map(impatient)).await.iter().flatten().count() as u64;
        let started = app.get_when_served("/count/0/1").await.json()[0].as_u64().unwrap() - before;
        assert!(answered < 100 && started <= answered + 40, "{method} via {node}: {answered} of {started}");
    }
}
