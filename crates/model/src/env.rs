//! Time, tasks and randomness. Protocol code gets them only from an [`Env`], so the simulation
//! can pause a process, skew its clock, kill it at any step, and replay all that from a seed.

mod jumps;
mod witnessed;

use std::{
    ops::{Add, Sub},
    pin::{Pin, pin},
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::{Duration, SystemTime},
};

use futures::{
    FutureExt,
    future::{BoxFuture, Either, RemoteHandle, select},
};
use rustix::time::{ClockId, clock_gettime};

use self::{
    jumps::Jumps,
    witnessed::{Peers, Witnessed},
};

/// What a jump of a clock adds to [`Env::lease_now`]. It is longer than any lease.
const LEAP: Duration = Duration::from_secs(24 * 3600);

/// A reading of one process's steady clock. It means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tick(pub Duration);

impl Add<Duration> for Tick {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0 + later)
    }
}

impl Sub for Tick {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// What a process runs on: the operating system, or a simulated machine.
pub trait Machine: Send + Sync + 'static {
    /// A steady clock that keeps running while the machine is suspended.
    fn now(&self) -> Tick;
    /// Milliseconds since 1970. It may jump, and a jump can only end a lease.
    fn wall_ms(&self) -> u64;
    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs work that blocks or takes much CPU, away from other tasks.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);
    /// Cryptographically random, except in simulation.
    fn random(&self) -> u64;
}

struct System;

impl Machine for System {
    fn now(&self) -> Tick {
        let time = clock_gettime(ClockId::Boottime);
        Tick(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    fn wall_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(time).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        leasehold_tasks::spawn_own(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

/// A running task. Await it for the result; drop it to cancel it.
#[must_use = "dropping a task cancels it"]
pub struct Task<T>(RemoteHandle<T>);

impl<T: 'static> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        self.0.poll_unpin(context)
    }
}

/// A handle on this process's [`Machine`].
#[derive(Clone)]
pub struct Env {
    machine: Arc<dyn Machine>,
    jumps: Arc<Mutex<Jumps>>,
    witnessed: Option<Arc<Witnessed>>,
}

impl Env {
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        Self { machine, jumps: Arc::default(), witnessed: None }
    }

    /// The same machine, whose [`Self::wall_ms`] follows a jump only if that brings it nearer to the witness's time.
    /// Where the two differ it is the earlier, so nothing falls due early while either is right.
    pub fn witnessed_by<F>(&self, witness: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Option<u64>> + Send + 'static,
    {
        let witnessed = Witnessed::start(self.clone(), Box::new(move || witness().boxed()));
        Self { witnessed: Some(witnessed), ..self.clone() }
    }

    /// Checks a clock that has a witness against other machines' too, whose answers `peers` gives.
    pub fn compare_with_peers<F>(&self, peers: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = Vec<BoxFuture<'static, Option<u64>>>> + Send + 'static,
    {
        let peers: Peers = Box::new(move || peers().boxed());
        self.witnessed.clone().expect("the clock has a witness").compare_with(peers);
    }

    /// Waits for the witness's first answer and the peers', if there are any. Before that, the machine's clock is unchecked.
    pub async fn until_witnessed(&self) {
        if let Some(clock) = &self.witnessed {
            clock.until_heard().await;
        }
    }

    /// The operating system and the current tokio runtime.
    pub fn system() -> Self {
        Self::new(Arc::new(System))
    }

    pub fn now(&self) -> Tick {
        self.machine.now()
    }

    /// The clock by which a node times its own lease: [`Self::now`], which leaps past every lease
    /// when any clock jumps. Whoever waits for another's lease to end must not use it.
    pub fn lease_now(&self) -> Tick {
        let (now, jumps) = self.jumps.lock().expect("reading a clock doesn't panic").read(&*self.machine);
        now + LEAP * jumps
    }

    pub fn wall_ms(&self) -> u64 {
        self.witnessed.as_ref().map_or_else(|| self.machine.wall_ms(), |clock| clock.read().now_ms)
    }

    /// The earliest that it may be, given a reading of [`Self::wall_ms`]. Delete by this.
    pub fn at_earliest_ms(&self, now_ms: u64) -> u64 {
        self.witnessed.as_ref().map_or(now_ms, |clock| clock.read().earliest_ms.min(now_ms))
    }

    /// The latest that it may be. Count a lifetime from this.
    pub fn at_latest_ms(&self, now_ms: u64) -> u64 {
        self.witnessed.as_ref().map_or(now_ms, |clock| clock.read().latest_ms.max(now_ms))
    }

    pub fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        self.machine.sleep(time)
    }

    pub fn sleep_until(&self, deadline: Tick) -> BoxFuture<'static, ()> {
        self.sleep(deadline - self.now())
    }

    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Result<T, TimedOut> {
        match select(pin!(work), self.sleep(limit)).await {
            Either::Left((value, _)) => Ok(value),
            Either::Right(_) => Err(TimedOut),
        }
    }

    /// Starts a task that runs until it ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.machine.spawn(task.boxed());
    }

    /// Starts a task that runs until it ends or its handle is dropped.
    pub fn task<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (run, handle) = task.remote_handle();
        self.spawn(run);
        Task(handle)
    }

    pub async fn offload<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = tokio::sync::oneshot::channel();
        self.machine.offload(Box::new(move || drop(done.send(work()))));
        match result.await {
            Ok(value) => value,
            // The work is dropped unfinished only when the process is going down.
            Err(_) => std::future::pending().await,
        }
    }

    pub fn random(&self) -> u64 {
        self.machine.random()
    }

    pub fn random_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&self.random().to_le_bytes()[..chunk.len()]);
        }
        bytes
    }

    /// A random time between half of `time` and all of it, so that retries don't march in step.
    pub fn jitter(&self, time: Duration) -> Duration {
        time.mul_f64(0.5 + (self.random() % 1024) as f64 / 2048.0)
    }
}
