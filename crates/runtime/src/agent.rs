//! Tells the calls that a hand-over waits for from those that it may hold.
//!
//! A hand-over holds an object's calls until its work has ended. That work may need one of them:
//!
//! ```text
//! the cart, leaving ──▶ a service binding ──▶ the seat map ──▶ the cart
//! ```
//!
//! So a leaving object is *awaited*, until the time at which its work would be cut. Whoever answers a call of an awaited
//! agent is awaited too, while that call is open. workerd doesn't say which call led to which, and one may wait for
//! another's lock, so this goes for all of an agent's calls, those that it has already made included.
//!
//! An agent that also forwards new orders would then keep the hand-over busy up to its cut. So once a hand-over has let in
//! a call of its, that agent is *reserved*: it takes no socket message, and only awaited calls, until the hand-over is done.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::{Notify, futures::Notified};
use tokio_util::sync::CancellationToken;

/// An object, or a process whose code runs on behalf of objects.
#[derive(Debug, Default)]
pub struct Agent {
    /// Until when each waits for it.
    waiters: Times,
    hastened: Notify,
    is_presumed: AtomicBool,
    /// When each began.
    open_calls: Times,
    /// Each is cancelled when its hand-over is done.
    reservations: Mutex<Vec<CancellationToken>>,
    /// An object's process, which stands for it in calls that don't name it.
    process: Option<Arc<Agent>>,
}

/// An agent is awaited while this is kept.
#[derive(Debug)]
pub struct Awaiting(Arc<Agent>, Instant);

/// A call that an agent has made.
pub struct Calling(Arc<Agent>, Instant);

/// How many there are of each.
#[derive(Debug, Default)]
struct Times(Mutex<BTreeMap<Instant, u32>>);

impl Times {
    /// Returns whether it is the first of its value.
    fn add(&self, time: Instant) -> bool {
        *self.0.lock().entry(time).and_modify(|count| *count += 1).or_insert(1) == 1
    }

    fn remove(&self, time: Instant) {
        let mut times = self.0.lock();
        let others = times.remove(&time).filter(|count| *count > 1);
        times.extend(others.map(|count| (time, count - 1)));
    }

    fn first(&self, is_wanted: impl FnMut(&Instant) -> bool) -> Option<Instant> {
        self.0.lock().keys().copied().find(is_wanted)
    }
}

impl Agent {
    pub fn within(process: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self { process: Some(process.clone()), ..Self::default() })
    }

    /// When the first of those who wait for it gives up, if it is awaited.
    pub fn due(&self) -> Option<Instant> {
        self.waiters.first(|due| *due > Instant::now())
    }

    /// Resolves when it has become due sooner.
    pub fn hastened(&self) -> Notified<'_> {
        self.hastened.notified()
    }

    pub async fn until_awaited(agent: Option<&Self>) {
        let Some(agent) = agent else { return std::future::pending().await };
        loop {
            let hastened = agent.hastened();
            if agent.due().is_some() {
                return;
            }
            hastened.await;
        }
    }

    pub fn await_until(self: &Arc<Self>, due: Instant) -> Awaiting {
        for agent in self.and_process() {
            if agent.waiters.add(due) && agent.due() == Some(due) {
                agent.hastened.notify_waiters();
            }
        }
        Awaiting(self.clone(), due)
    }

    /// The same as a guess, for a caller whose node can't say.
    pub fn presume_awaited_until(self: &Arc<Self>, due: Instant) -> Awaiting {
        self.is_presumed.store(true, SeqCst);
        self.await_until(due)
    }

    pub fn is_presumed(&self) -> bool {
        self.is_presumed.load(SeqCst)
    }

    /// For the length of one of its calls: tells the callee whenever it has become due sooner, and keeps the result.
    pub async fn pass_on<T>(&self, mut tell: impl FnMut(Instant) -> T) -> Infallible {
        let mut told: Option<(Instant, T)> = None;
        loop {
            let hastened = self.hastened();
            if let Some(due) = self.due()
                && told.as_ref().is_none_or(|(before, _)| due < *before || *before <= Instant::now())
            {
                told = Some((due, tell(due)));
            }
            hastened.await;
        }
    }

    pub fn begin_call(self: &Arc<Self>) -> Calling {
        let now = Instant::now();
        self.open_calls.add(now);
        Calling(self.clone(), now)
    }

    /// Whether it may have had a call open this long, to an object or a service binding.
    pub fn is_calling_for(&self, time: Duration) -> bool {
        let mut oldest = self.and_process().filter_map(|agent| agent.open_calls.first(|_| true));
        oldest.any(|began| began.elapsed() >= time)
    }

    /// When the oldest of its own open calls began.
    pub fn calling_since(&self) -> Option<Instant> {
        self.open_calls.first(|_| true)
    }

    /// Says that a hand-over, which lasts until `done`, has let in a call of its.
    pub fn reserve(&self, done: &CancellationToken) {
        let mut reservations = self.reservations.lock();
        reservations.retain(|other| !other.is_cancelled() && other != done);
        reservations.push(done.clone());
    }

    pub fn reservation(&self) -> Option<CancellationToken> {
        let mut reservations = self.reservations.lock();
        while reservations.pop_if(|done| done.is_cancelled()).is_some() {}
        reservations.last().cloned()
    }

    /// Takes a call, or gives the reservation that it must wait for unless its caller comes to be awaited.
    pub fn admit(&self, caller: Option<&Self>) -> Result<(), CancellationToken> {
        let Some(done) = self.reservation() else { return Ok(()) };
        caller.filter(|caller| caller.due().is_some()).map(|caller| caller.reserve(&done)).ok_or(done)
    }

    pub async fn until_admitted(&self, caller: Option<&Self>) {
        while let Err(done) = self.admit(caller) {
            done.run_until_cancelled(Self::until_awaited(caller)).await;
        }
    }

    fn and_process(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.process.as_deref())
    }
}

impl Drop for Awaiting {
    fn drop(&mut self) {
        self.0.and_process().for_each(|agent| agent.waiters.remove(self.1));
    }
}

impl Drop for Calling {
    fn drop(&mut self) {
        self.0.open_calls.remove(self.1);
    }
}
