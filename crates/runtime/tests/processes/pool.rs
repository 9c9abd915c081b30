//! A process for objects that has none is retired, but not while something else waits on it.

use std::{fs, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use leasehold_model::{
    NamespaceId,
    version::{Class, Version},
};
use leasehold_runtime::{Closed, Gate, HostStart, ObjectHost, Process};

use crate::bench::Bench;

struct Open;

impl Gate for Open {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        async { Ok(()) }.boxed()
    }
}

/// Has the pool decide on a process. Keep the last of the three for as long as it needs a seat.
fn decide(bench: &Bench) -> (Arc<Version>, HostStart, impl Sized + use<>) {
    let mut version = bench.script("export class Room {} export default { fetch: () => new Response() }");
    version.classes.insert("Room".into(), Class { namespace: NamespaceId([1; 16]), sql: true });
    let mut start = None;
    let host = |decided| {
        start = Some(decided);
        Ok(Arc::new(()))
    };
    let seat = bench.runtimes.seat(&bench.tenant, version.id, None, host).unwrap();
    (version.into(), start.unwrap(), seat)
}

async fn run(bench: &Bench, version: Arc<Version>, start: HostStart) -> Process {
    let dir = bench.dir.path().join(version.id.to_string());
    let preload = dir.with_extension("so");
    fs::create_dir(&dir).unwrap();
    // The loader passes over it, and no object is opened.
    fs::write(&preload, "").unwrap();
    let host = ObjectHost { dir, preload, fds: Vec::new(), env: Vec::new(), gate: Arc::new(Open) };
    start.run(&bench.tenant, version, host).await.unwrap()
}

/// Returns once the pool has looked at every process, and retired those that are idle.
async fn a_round(bench: &Bench) {
    // The first may be retired by a round that has yet to reach the others.
    for _ in 0..2 {
        let (version, start, _) = decide(bench);
        let runner = start.runner.clone();
        run(bench, version, start).await;
        runner.retired().await;
    }
}

#[tokio::test]
async fn one_that_is_starting_or_has_an_object_is_not_idle() {
    let bench = Bench::with(|options| options.idle_time = Duration::ZERO).await;
    let (_, starting, _) = decide(&bench);
    let (version, start, seat) = decide(&bench);
    let answering = start.runner.clone();
    let _process = run(&bench, version, start).await;

    a_round(&bench).await;
    assert!(!starting.runner.is_retired() && !answering.is_retired());
    drop(seat);
    answering.retired().await;
}
