//! A store that keeps what it acknowledged, and promises nothing else. It may also lie (see `lies`).

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{BucketError, Listed, MemoryStore, Store, identity::SECRET_CHECK};
use parking_lot::Mutex;

use crate::{
    ProcessId, Sim,
    dice::Dice,
    executor::WORLD,
    lies::{Lie, Lies},
    network::Network,
};

/// When the store's client gives up on a request, which may land all the same.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
/// A seal is a slot's header alone.
const SEAL_BYTES: usize = 40;
/// What tells the simulated cluster's buckets from others.
pub const IDENTITY: &str = "ours";

/// How the store behaves for everyone.
#[derive(Clone, Debug)]
pub struct Weather {
    pub latency_ms: Range<u64>,
    /// How many requests in a thousand meet each [`Mishap`].
    pub mishaps: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    /// A 500 or 503, with no effect.
    Rejected,
    /// A 409, with no effect.
    Conflict,
    /// It lands, and the reply is an error.
    ReplyLost,
    /// The reply is an error, and it lands later.
    LandsLate,
    /// It lands twice, and the second reply is the one that arrives.
    Repeated,
    SlowRequest,
    SlowReply,
}

/// A kind of request, for aiming a fault at a step that chance would seldom hit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Seal,
    Segment,
    Claim,
    CoordinatorEntry,
    WriteState,
    ReadState,
    List,
    Delete,
}

#[derive(Clone, Copy, Debug)]
pub enum Sting {
    /// The process dies with its request on the way.
    Kill,
    Pause(Duration),
    /// That request, and all that the process sends to the same folder, wait.
    Stall(Duration),
}

#[derive(Default)]
pub struct Traps {
    /// Each springs after letting so many such requests pass.
    pub set: Vec<(Step, u64, Sting)>,
    /// What a process sends to a folder waits until then.
    pub stalls: Vec<(ProcessId, String, Duration)>,
    /// Every seal in this folder is held for so long.
    pub slow_seals: Option<(String, Duration)>,
}

pub struct SimStore {
    pub process: ProcessId,
    pub files: MemoryStore,
    /// While there is one, it gets every request.
    pub stand_in: Mutex<Option<Arc<MemoryStore>>>,
    pub weather: Mutex<Weather>,
    pub traps: Mutex<Traps>,
    pub lies: Mutex<Lies>,
    pub requests: Mutex<u64>,
}

impl SimStore {
    pub fn new(process: ProcessId, weather: Weather) -> Self {
        let (stand_in, traps, lies, requests) = Default::default();
        Self { process, files: bucket_of(IDENTITY), stand_in, weather: weather.into(), traps, lies, requests }
    }

    /// The bucket that the store's address leads to now.
    fn with_bucket<T>(&self, work: impl FnOnce(&MemoryStore) -> T) -> T {
        let stand_in = self.stand_in.lock().clone();
        work(stand_in.as_deref().unwrap_or(&self.files))
    }
}

/// A new cluster's bucket.
pub fn bucket_of(identity: &'static str) -> MemoryStore {
    let files = MemoryStore::default();
    at_once(files.put(SECRET_CHECK, identity.into())).expect("memory doesn't fail");
    files
}

/// One process's connection to a store.
#[derive(Clone)]
pub struct StoreClient {
    pub sim: Sim,
    pub dice: Arc<Dice>,
    pub network: Arc<Network>,
    pub store: Arc<SimStore>,
    pub process: ProcessId,
}

fn unavailable<T>() -> Result<T, BucketError> {
    Err(BucketError::Unavailable("simulated".into()))
}

impl StoreClient {
    async fn request<T: Send + 'static>(
        &self,
        step: Option<Step>,
        key: &str,
        apply: impl Fn(&MemoryStore) -> Result<T, BucketError> + Send + Sync + 'static,
    ) -> Result<T, BucketError> {
        *self.store.requests.lock() += 1;
        tracing::trace!(?step, key, "a request");
        let is_create =
            matches!(step, Some(Step::Seal | Step::Segment | Step::Claim | Step::CoordinatorEntry));
        let journey = self.clone().journey(self.spring_traps(step, key), is_create, apply);
        let answer = self.sim.timeout(CLIENT_TIMEOUT, self.sim.within(WORLD, journey)).await;
        answer.flatten().unwrap_or_else(unavailable)
    }

    async fn journey<T>(
        self,
        held_until: Duration,
        is_create: bool,
        apply: impl Fn(&MemoryStore) -> Result<T, BucketError> + Send + Sync + 'static,
    ) -> Result<T, BucketError> {
        use Mishap::*;
        let Self { sim, dice, network, store, process } = self;
        let Weather { latency_ms, mishaps } = store.weather.lock().clone();
        let all = [Rejected, Conflict, ReplyLost, LandsLate, Repeated, SlowRequest, SlowReply];
        let mishap = dice.per_mille(mishaps * all.len() as u64).then(|| dice.pick(&all));
        let delay = |slow| dice.millis(if mishap == Some(slow) { 100..6000 } else { latency_ms.clone() }) / 2;
        sim.sleep_until(held_until.max(sim.now()) + delay(SlowRequest)).await;
        if network.carry(process, store.process).await.is_err() {
            return unavailable();
        }
        let answer = match mishap {
            Some(Conflict) if is_create => Err(BucketError::Exists),
            Some(Rejected | Conflict) => unavailable(),
            Some(ReplyLost) => (drop(store.with_bucket(&apply)), unavailable()).1,
            Some(Repeated) => (drop(store.with_bucket(&apply)), store.with_bucket(&apply)).1,
            Some(LandsLate) => {
                let (late, store) = (sim.sleep(dice.millis(1..8000)), store.clone());
                sim.spawn(WORLD, async move {
                    late.await;
                    drop(store.with_bucket(&apply));
                });
                unavailable()
            }
            _ => store.with_bucket(&apply),
        };
        let delay = sim.sleep(delay(SlowReply));
        delay.await;
        network.carry(store.process, process).await.map_or_else(|_| unavailable(), |()| answer)
    }

    /// Returns the time until which the request is held.
    fn spring_traps(&self, step: Option<Step>, key: &str) -> Duration {
        let (now, folder) = (self.sim.now(), key.rsplit_once('/').map_or(key, |(folder, _)| folder));
        let Traps { set, stalls, slow_seals } = &mut *self.store.traps.lock();
        if let Some((_, time)) = slow_seals.as_ref().filter(|it| step == Some(Step::Seal) && it.0 == folder) {
            return now + *time;
        }
        set.retain_mut(|(trigger, to_pass, sting)| {
            if Some(*trigger) != step {
                return true;
            }
            if let Some(fewer) = to_pass.checked_sub(1) {
                *to_pass = fewer;
                return true;
            }
            tracing::info!(?trigger, ?sting, key, "a trap springs");
            match *sting {
                Sting::Kill => self.sim.kill(self.process),
                Sting::Pause(time) => self.sim.pause(self.process, 0, time),
                Sting::Stall(time) => stalls.push((self.process, folder.to_owned(), now + time)),
            }
            false
        });
        stalls.retain(|(.., until)| *until > now);
        let stall = stalls.iter().find(|(process, stalled, _)| *process == self.process && stalled == folder);
        stall.map_or(now, |(.., until)| *until)
    }
}

/// The store in memory answers at once.
pub fn at_once<T>(request: impl Future<Output = T>) -> T {
    futures::FutureExt::now_or_never(request).expect("memory doesn't wait")
}

#[async_trait::async_trait]
impl Store for StoreClient {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let (name, step) = (key.to_owned(), key.starts_with("state/").then_some(Step::ReadState));
        let Self { sim, dice, store, process, .. } = self.clone();
        let get = move |files: &MemoryStore| {
            store.lies.lock().allow_read(process, &name, &dice, sim.now())?;
            at_once(files.get(&name, range.clone()))
        };
        self.request(step, key, get).await
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let (name, step) = (key.to_owned(), key.starts_with("state/").then_some(Step::WriteState));
        self.store.lies.lock().note_write(key, self.sim.now());
        self.request(step, key, move |files| at_once(files.put(&name, content.clone()))).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let step = match key {
            _ if key.starts_with("state/") => Step::WriteState,
            _ if key.starts_with("control/terms/") => Step::Claim,
            _ if content.len() == SEAL_BYTES => Step::Seal,
            _ if key.starts_with("control/") => Step::CoordinatorEntry,
            _ => Step::Segment,
        };
        self.store.lies.lock().note_write(key, self.sim.now());
        let (name, Self { sim, store, .. }) = (key.to_owned(), self.clone());
        let create = move |files: &MemoryStore| {
            let is_told = |lie| store.lies.lock().is_told(lie, sim.now());
            let overwrites = (step == Step::Segment && is_told(Lie::IgnoresConditions))
                || (name.starts_with("logs/") && is_told(Lie::SealsOverwrite));
            at_once(if overwrites {
                files.put(&name, content.clone())
            } else {
                files.create(&name, content.clone())
            })
        };
        self.request(Some(step), key, create).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        let (name, Self { sim, store, .. }) = (prefix.to_owned(), self.clone());
        let list =
            move |files: &MemoryStore| Ok(store.lies.lock().censor(at_once(files.list(&name))?, sim.now()));
        self.request(Some(Step::List), prefix, list).await
    }

    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        let (names, Self { sim, store, .. }) = ((prefix.to_owned(), after.to_owned()), self.clone());
        let glance = move |files: &MemoryStore| {
            Ok(store.lies.lock().censor(at_once(files.glance(&names.0, &names.1))?, sim.now()))
        };
        self.request(None, prefix, glance).await
    }

    /// A batch of deletes is not atomic: its two halves go their own ways.
    async fn delete(&self, mut keys: Vec<String>) -> Result<(), BucketError> {
        let later = keys.split_off(self.dice.within(0..keys.len() as u64) as usize);
        let send = |keys: Vec<String>| async move {
            let Some(first) = keys.first().cloned() else { return Ok(()) };
            self.request(Some(Step::Delete), &first, move |files| at_once(files.delete(keys.clone()))).await
        };
        futures::try_join!(send(keys), send(later)).map(drop)
    }
}
