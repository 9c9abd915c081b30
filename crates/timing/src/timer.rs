//! Times a *leg*: what one node does for one request, call or batch.
//!
//! A leg is in one phase at a time. Code on its way [enters](enter) the next through the task that it runs in, so nothing
//! is passed along, and a stamp in a task that is not timed does nothing.

use std::{
    collections::{VecDeque, hash_map::Entry},
    sync::{Arc, LazyLock},
    time::Instant,
};

use foldhash::HashMap;
use leasehold_model::{Address, ObjectKey, TenantId};
use parking_lot::Mutex;

use crate::Phase;

/// A later phase takes the place of the last.
const MOST_STAMPS: usize = 64;
/// The time of later calls, and of deeper ones on one node, counts as their caller's own.
const MOST_CALLS: usize = 32;
const DEEPEST: u8 = 8;
/// About 10 MB, and 10 s or more of a busy node. An older leg is [unseen](Phase::Unseen).
const KEPT_LEGS: usize = 32_768;

pub(crate) const NO_LEG: u64 = 0;

tokio::task_local! {
    static CURRENT: Option<Timer>;
}

/// Newest last, each with the number by which another node knows it.
static KEPT: Mutex<VecDeque<(u64, Timer)>> = Mutex::new(VecDeque::new());
static RUNNING: LazyLock<Mutex<HashMap<Caller, Runs>>> = LazyLock::new(Mutex::default);

#[derive(Clone)]
pub struct Timer(pub(crate) Arc<Leg>);

pub(crate) struct Leg {
    pub began: Instant,
    pub depth: u8,
    pub course: Mutex<Course>,
}

/// Times are in microseconds since the leg began.
#[derive(Clone)]
pub(crate) struct Course {
    pub stamps: Vec<(u32, Phase)>,
    /// The stamps at which it began to wait for another node's leg.
    pub departures: Vec<(usize, Address, u64)>,
    pub calls: Vec<Timer>,
    pub ended: Option<u32>,
}

/// Whose code is making a call. Its process says, but the node knows that process's tenant, so none can pose as another's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Caller {
    /// A handler, by its request's ray.
    Request(TenantId, u64),
    Object(TenantId, ObjectKey),
}

/// Nothing tells for which of its calls an object makes another, so that counts only while it has just one.
struct Runs {
    count: usize,
    only: Option<Timer>,
}

impl Timer {
    pub fn begin(phase: Phase) -> Self {
        Self::at_depth(0, phase)
    }

    fn at_depth(depth: u8, phase: Phase) -> Self {
        let mut stamps = Vec::with_capacity(12);
        stamps.push((0, phase));
        let course = Course { stamps, departures: Vec::new(), calls: Vec::new(), ended: None };
        Self(Arc::new(Leg { began: Instant::now(), depth, course: Mutex::new(course) }))
    }

    /// Begins a leg that another node [left for](leave_for), and may ask about.
    pub fn for_peer(number: u64, phase: Phase) -> Self {
        Self::begin(phase).keep(number)
    }

    /// Begins the leg of a call, if the leg that is [running](run_as) its caller is known.
    pub fn for_call(caller: Caller) -> Option<Self> {
        let parent = RUNNING.lock().get(&caller)?.only.clone()?;
        let mut course = parent.0.course.lock();
        let has_room = course.calls.len() < MOST_CALLS && parent.0.depth < DEEPEST;
        let call = has_room.then(|| Self::at_depth(parent.0.depth + 1, Phase::Relaying))?;
        course.calls.push(call.clone());
        drop(course);
        // Nobody asks for it, but a kept leg holds its calls, and so they must count against the limit.
        Some(call.keep(NO_LEG))
    }

    fn keep(self, number: u64) -> Self {
        let mut kept = KEPT.lock();
        let oldest = (kept.len() == KEPT_LEGS).then(|| kept.pop_front());
        kept.push_back((number, self.clone()));
        drop((kept, oldest));
        self
    }

    pub(crate) fn kept(number: u64) -> Option<Self> {
        KEPT.lock().iter().rev().find(|(kept, _)| *kept == number).map(|(_, timer)| timer.clone())
    }

    pub fn current() -> Option<Self> {
        CURRENT.try_with(Clone::clone).ok().flatten()
    }

    /// Makes it the timer of `work`. The leg ends when that does, or is dropped.
    pub fn time<F: Future>(timer: impl Into<Option<Self>>, work: F) -> impl Future<Output = F::Output> {
        struct Ending(Option<Timer>);
        impl Drop for Ending {
            fn drop(&mut self) {
                self.0.iter().for_each(Timer::end);
            }
        }
        let ending = Ending(timer.into());
        futures::FutureExt::map(CURRENT.scope(ending.0.clone(), work), move |done| (drop(ending), done).1)
    }

    /// Only the first end counts.
    pub fn end(&self) {
        self.0.course.lock().ended.get_or_insert_with(|| self.0.micros_at(Instant::now()));
    }

    fn stamp(&self, phase: Phase, departure: Option<(&Address, u64)>) {
        let course = &mut *self.0.course.lock();
        if course.ended.is_some() {
            return;
        }
        if course.stamps.len() < MOST_STAMPS {
            course.stamps.push((self.0.micros_at(Instant::now()), phase));
        } else {
            course.stamps[MOST_STAMPS - 1].1 = phase;
            course.departures.pop_if(|(stamp, ..)| *stamp == MOST_STAMPS - 1);
        }
        course.departures.extend(departure.map(|(to, number)| (course.stamps.len() - 1, to.clone(), number)));
    }
}

impl Leg {
    /// A leg of over 71 minutes seems to stand still.
    pub fn micros_at(&self, time: Instant) -> u32 {
        time.saturating_duration_since(self.began).as_micros().try_into().unwrap_or(u32::MAX)
    }
}

fn with_current(act: impl FnOnce(&Timer)) {
    _ = CURRENT.try_with(|timer| timer.as_ref().map(act));
}

/// From now on, this task's leg is in `phase`.
pub fn enter(phase: Phase) {
    with_current(|timer| timer.stamp(phase, None));
}

/// From now on, this task's leg waits for one that another node keeps under `number`. What that doesn't explain is `phase`.
pub fn leave_for(phase: Phase, node: &Address, number: u64) {
    with_current(|timer| timer.stamp(phase, Some((node, number))));
}

/// From now on, this task's leg is in `phase`, which is another node's doing, though that node has no leg for it.
pub fn wait_on(phase: Phase, node: &Address) {
    leave_for(phase, node, NO_LEG);
}

/// Ends this task's leg, though the task goes on.
pub fn end() {
    with_current(Timer::end);
}

/// Until the result is dropped, `caller`'s calls are part of this task's leg.
pub fn run_as(caller: Caller) -> Running {
    let timer = Timer::current();
    let mut running = RUNNING.lock();
    let runs = running.entry(caller).or_insert(Runs { count: 0, only: None });
    runs.count += 1;
    runs.only = timer.filter(|_| runs.count == 1);
    Running(caller)
}

#[must_use]
pub struct Running(Caller);

impl Drop for Running {
    fn drop(&mut self) {
        if let Entry::Occupied(mut runs) = RUNNING.lock().entry(self.0) {
            runs.get_mut().count -= 1;
            if runs.get().count == 0 {
                runs.remove();
            }
        }
    }
}
