//! A function that misbehaves costs only itself, and the pool keeps to its budget.

use std::{collections::HashSet, time::Duration};

use futures::future::join_all;
use leasehold_model::VersionId;
use leasehold_runtime::{Exit, RunError};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

use crate::bench::{Bench, text};

const UNRULY: &str = "let id;
    export default { async fetch(request) {
      id ??= crypto.randomUUID();
      const work = rounds => { let x = 1; while (rounds--) x = Math.imul(x, 31) + 7 | 0; return x };
      switch (new URL(request.url).pathname) {
        case '/loop': for (;;);
        case '/microtasks': for (;;) await 0;
        case '/timers': for (;;) await scheduler.wait(work(1e7) & 0);
        case '/heap': for (const all = []; ; ) all.push(new Array(1e5).fill(0.5));
        case '/buffers': for (const all = []; ; ) all.push(new Uint8Array(1e7).fill(1));
        case '/work': return new Response(id, { headers: { x: work(3e6) } });
        case '/slow': await scheduler.wait(3000);
      }
      return new Response(id);
    } }";

async fn unruly(bench: &Bench, cpu_ms: u32) -> VersionId {
    let mut version = bench.script(UNRULY);
    version.cpu_ms = Some(cpu_ms);
    bench.deploy(version).await
}

#[tokio::test]
async fn every_kind_of_endless_loop_is_stopped() {
    let bench = Bench::new().await;
    let neighbour = unruly(&bench, 100).await;
    let before = bench.get(neighbour, "/").await;
    join_all(["/loop", "/microtasks", "/timers"].map(async |path| {
        let version = unruly(&bench, 100).await;
        let exited = bench.process(version).await.exited();
        assert!(matches!(bench.try_get(version, path).await, Err(RunError::Failed(_))));
        assert_eq!(exited.await, Exit::CpuLimit);
        assert_eq!(bench.try_get(version, "/").await.unwrap().status(), 200);
    }))
    .await;
    // Waiting is not computing.
    assert_eq!(bench.get(neighbour, "/slow").await, before);
}

#[tokio::test]
async fn a_short_limit_stops_a_request_well_within_a_second_and_spares_many_small_ones() {
    let bench = Bench::with(|options| options.busy_processes = 1).await;
    let version = unruly(&bench, 50).await;
    let id = bench.get(version, "/").await;
    assert!(join_all([(); 100].map(|()| bench.get(version, "/work"))).await.iter().all(|it| *it == id));

    // The process isn't reaped while it is held, so its CPU time can still be read.
    let process = bench.process(version).await;
    let cpu_ms = || {
        let stat = std::fs::read_to_string(format!("/proc/{}/schedstat", process.pid())).unwrap();
        stat.split(' ').next().unwrap().parse::<u64>().unwrap() / 1_000_000
    };
    sleep(Duration::from_millis(400)).await;
    let before_ms = cpu_ms();
    assert!(bench.try_get(version, "/loop").await.is_err());
    assert_eq!(process.exited().await, Exit::CpuLimit);
    assert!((50..700).contains(&(cpu_ms() - before_ms)), "{} ms", cpu_ms() - before_ms);
}

#[tokio::test]
async fn other_requests_go_round_a_loop() {
    let bench = Bench::new().await;
    let version = unruly(&bench, 300_000).await;
    let stuck = bench.process(version).await;
    let another = async {
        while bench.process(version).await.id() == stuck.id() {
            sleep(Duration::from_millis(50)).await;
        }
        bench.try_get(version, "/").await.unwrap().status()
    };
    tokio::select! {
        _ = bench.try_get(version, "/loop") => panic!("the loop ended"),
        status = another => assert_eq!(status, 200),
    }
}

#[tokio::test]
async fn a_memory_hog_fails_and_the_function_goes_on() {
    let bench = Bench::new().await;
    let version = unruly(&bench, 30_000).await;
    for path in ["/heap", "/buffers"] {
        assert!(!bench.try_get(version, path).await.is_ok_and(|response| response.status() == 200));
        assert_eq!(bench.try_get(version, "/").await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_frozen_process_is_killed() {
    let bench = Bench::new().await;
    let process = bench.process(unruly(&bench, 100).await).await;
    kill_process(Pid::from_raw(process.pid() as i32).unwrap(), Signal::STOP).unwrap();
    assert_eq!(process.exited().await, Exit::Frozen);
}

#[tokio::test]
async fn a_busy_function_gets_more_processes_and_no_request_fails() {
    let bench = Bench::with(|options| options.busy_processes = 2).await;
    let version = unruly(&bench, 100).await;
    let seen = parking_lot::Mutex::new(HashSet::new());
    join_all([(); 8].map(async |()| {
        while seen.lock().len() < 2 {
            let id = bench.get(version, "/work").await;
            seen.lock().insert(id);
        }
    }))
    .await;
    assert_eq!(seen.lock().len(), 2);
}

#[tokio::test]
async fn idle_functions_make_way_but_working_ones_stay() {
    let bench = Bench::with(|options| options.memory_budget_bytes = 100 << 20).await;
    let streaming = bench.script(
        "export default { fetch: () => new Response(new ReadableStream({
           async pull(out) { await scheduler.wait(100); out.enqueue(new Uint8Array(1)) } })) }",
    );
    let afterwork = bench.script(
        "export default { fetch(_, __, ctx) { ctx.waitUntil(scheduler.wait(25000)); return new Response() } }",
    );
    let obfuscated = bench.script(
        "export default { fetch(_, __, c) { c[atob('d2FpdFVudGls')](scheduler.wait(25000)); return new Response() } }",
    );
    let obfuscated = bench.deploy(obfuscated).await;
    text(bench.try_get(obfuscated, "/").await.unwrap()).await;
    let (streaming, afterwork) = (bench.deploy(streaming).await, bench.deploy(afterwork).await);
    let _body = bench.try_get(streaming, "/").await.unwrap();
    text(bench.try_get(afterwork, "/").await.unwrap()).await;

    let mut versions = Vec::new();
    for _ in 0..20 {
        let version = unruly(&bench, 100).await;
        assert_eq!(bench.try_get(version, "/").await.unwrap().status(), 200);
        versions.push(version);
    }
    let warm = |version| bench.runtimes.is_warm(version);
    assert!(
        warm(streaming) && warm(afterwork) && warm(obfuscated) && warm(versions[19]) && !warm(versions[0])
    );
    assert!(!bench.runtimes.has_room());
    let pressure = bench.runtimes.memory_pressure(|_| true);
    assert!((1.5..3.0).contains(&pressure), "22 processes of about 9 MB want {pressure} of the budget");
}

#[tokio::test]
async fn cron_runs_that_begin_together_leave_room_for_requests() {
    let bench = Bench::with(|options| options.memory_budget_bytes = 500 << 20).await;
    let hoard = "let rows; export default { async scheduled() { rows = new Uint8Array(60e6).fill(1); await scheduler.wait(6000) } }";
    let (version, page) = (bench.deploy(bench.script(hoard)).await, unruly(&bench, 100).await);
    let runs =
        join_all((0..16).map(|_| {
            bench.runtimes.scheduled(&bench.tenant, version, "* * * * *", 0, None, || async { true })
        }));
    let request = async {
        sleep(Duration::from_secs(4)).await;
        bench.try_get(page, "/").await.unwrap().status()
    };
    let (runs, status) = tokio::join!(runs, request);
    let put_off = runs.iter().filter(|run| matches!(run, Err(RunError::NotStarted(_)))).count();
    assert_eq!((status.as_u16(), put_off + runs.iter().flatten().flatten().count()), (200, 16), "{runs:?}");
    assert!((9..16).contains(&put_off), "{put_off} were put off");
}

#[tokio::test]
async fn with_nothing_to_evict_a_cold_request_is_refused() {
    let bench = Bench::with(|options| options.memory_budget_bytes = 15 << 20).await;
    let held = bench.runtimes.book(&bench.tenant, unruly(&bench, 100).await).await.unwrap();
    let other = unruly(&bench, 100).await;
    assert!(matches!(bench.try_get(other, "/").await, Err(RunError::NotStarted(_))));
    drop(held);
    assert_eq!(bench.try_get(other, "/").await.unwrap().status(), 200);
}

#[tokio::test]
async fn long_work_that_yields_is_neither_shunned_nor_sent_requests_of_ours() {
    let bench = Bench::new().await;
    let script = "let requests = 0, x = 1;
        export default { async fetch() {
          for (const end = Date.now() + (++requests == 1 ? 3000 : 0); Date.now() < end; await scheduler.wait(0)) {
            for (let i = 0; i < 1e6; i++) x = Math.imul(x, 31) + 7 | 0;
          }
          return new Response(requests, { headers: { x } });
        } }";
    let version = bench.deploy(bench.script(script)).await;
    assert_eq!([bench.get(version, "/").await, bench.get(version, "/").await], ["1", "2"]);
}
