//! More objects than fit in memory, and more calls than an object can serve.

mod reclaiming;

use std::time::{Duration, Instant, SystemTime};

use futures::{future::join_all, stream};
use leasehold_testbed::{Dev, Launch, Process, Reply, expected_failure};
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

/// Each request leaves 20 calls to `waitUntil`, and is answered far sooner than they can be made.
async fn leave_calls(app: &App, requests: usize, method: &str, rows: u32) {
    call(app, "/count/0/20").await;
    let path = format!("/{method}/0/20/{rows}");
    let requests = stream::iter(0..requests).map(|_| app.get(&path)).buffer_unordered(8);
    let statuses: Vec<u16> = requests.map(|reply| reply.status.as_u16()).collect().await;
    assert!(statuses.iter().all(|status| [200, 503].contains(status)), "{statuses:?}");
}

#[tokio::test]
async fn a_crowd_whose_work_follows_its_answers_is_kept_at_the_door() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    leave_calls(&app, 250, "computeLater", 20_000).await;
    let most_owed = call(&app, "/mostOwed").await.as_u64().unwrap();
    let is_bounded = async { assert!(most_owed < 1500, "{most_owed} calls were owed at once") };
    expected_failure("calls were owed at once", is_bounded).await;
}

/// They are more than may wait for one object.
#[tokio::test]
async fn every_call_behind_a_crowds_answers_is_made() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    leave_calls(&app, 600, "pileLater", 50_000).await;
    let are_made = eventually("every call is made", async || {
        let lost = call(&app, "/lost").await;
        assert!(lost == 0, "{lost} calls behind a 200 have failed");
        (call(&app, "/owed").await == 0).then_some(())
    });
    expected_failure("calls behind a 200 have failed", are_made).await;
}

#[tokio::test]
async fn one_request_that_leaves_thousands_of_calls_keeps_nobody_out() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(carts("carts")).await;
    call(&app, "/pileLater/0/2500/50000").await;
    let owed = async || call(&app, "/owed").await.as_u64().unwrap();
    eventually("the object is at work", async || (owed().await < 2450).then_some(())).await;
    for _ in 0..20 {
        assert!(owed().await > 1000, "a request waited for the pile to shrink");
    }
}

/// Each request's work holds 1 MB while it waits.
#[tokio::test]
async fn a_crowd_whose_work_only_waits_is_kept_at_the_door() {
    let code = "let waiting = 0;
    async function wait(bytes) {
        waiting++;
        await scheduler.wait(25000);
        return bytes.length;
    }
    export default { fetch(request, env, ctx) {
        ctx.waitUntil(wait(new Uint8Array(1 << 20).fill(1)));
        return Response.json(waiting);
    } }";
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(Script::new("waits", code)).await;
    let crowd = async {
        let mut most = 0;
        for _ in 0..5000 {
            let reply = app.get("/").await;
            if reply.status == 503 {
                return;
            }
            let waiting = if reply.status == 200 { reply.json().as_u64().unwrap() } else { 0 };
            assert!(waiting > most, "the work of {most} requests was lost with its process");
            most = waiting;
        }
    };
    expected_failure("was lost with its process", crowd).await;
}
