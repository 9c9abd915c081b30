//! One process of the pool, from the decision to start it until it has gone.
//!
//! ```text
//! starting ──▶ serving ──▶ winding down ──▶ retired ──▶ killed
//!                          no new work      its objects leave
//! ```

use std::{
    any::Any,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{
            AtomicBool, AtomicU8, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use super::{
    afterwork::Afterwork, notice::Notice, reception::Reception, scale::Backlog, seats::Purpose,
    strain::Strain,
};
use crate::{Process, RunError, config::Role};

pub struct Runner {
    pub(super) role: Role,
    pub(super) added: Instant,
    pub(super) process: SetOnce<Result<Process, RunError>>,
    /// A stateless process has it from its start.
    pub(super) reception: OnceLock<Arc<Reception>>,
    /// The count of what objects have left to stateless entrypoints, which they call with no request.
    afterwork: OnceLock<Afterwork>,
    /// Whatever looks after its objects.
    pub(super) host: OnceLock<Weak<dyn Any + Send + Sync>>,
    pub(super) purpose: OnceLock<Purpose>,
    pub(super) backlog: Backlog,
    pub(super) strain: OnceLock<Box<dyn Fn() -> Strain + Send + Sync>>,
    pub(super) awaits_room: AtomicBool,
    pub(super) notice: Mutex<Notice>,
    pub(super) seats: AtomicUsize,
    pub(super) seats_ever: AtomicUsize,
    calls_ever: AtomicUsize,
    /// Each object that has a seat here, and has yet to get its instance, holds it once more.
    expected: Arc<()>,
    instances: AtomicUsize,
    /// The most that it has had. workerd keeps their memory, and uses it for later ones.
    most_instances: AtomicUsize,
    /// The last [`Stage`] that it has reached. Every round and every request reads it, so it takes no lock.
    stage: AtomicU8,
    advanced: Notify,
}

/// Each implies those before it.
#[derive(Clone, Copy)]
enum Stage {
    WindingDown = 1,
    Retired,
    Killed,
}

impl Runner {
    pub(super) fn new(role: Role) -> Arc<Self> {
        Arc::new(Self {
            role,
            added: Instant::now(),
            process: SetOnce::new(),
            reception: OnceLock::new(),
            afterwork: OnceLock::new(),
            host: OnceLock::new(),
            purpose: OnceLock::new(),
            backlog: Backlog::of_new_process(),
            strain: OnceLock::new(),
            awaits_room: false.into(),
            notice: Mutex::default(),
            seats: 0.into(),
            seats_ever: 0.into(),
            calls_ever: 0.into(),
            expected: Arc::default(),
            instances: 0.into(),
            most_instances: 0.into(),
            stage: 0.into(),
            advanced: Notify::new(),
        })
    }

    fn advance_to(&self, stage: Stage) {
        if self.stage.fetch_max(stage as u8, SeqCst) < stage as u8 {
            self.advanced.notify_waiters();
        }
    }

    fn has_reached(&self, stage: Stage) -> bool {
        self.stage.load(SeqCst) >= stage as u8
    }

    async fn until(&self, stage: Stage) {
        loop {
            let advanced = self.advanced.notified();
            if self.has_reached(stage) {
                return;
            }
            advanced.await;
        }
    }

    pub(super) fn started(&self) -> Option<&Process> {
        self.process.get()?.as_ref().ok()
    }

    pub(super) fn is_starting(&self) -> bool {
        !self.process.initialized()
    }

    pub(super) fn hosts_objects(&self) -> bool {
        self.role == Role::Objects
    }

    /// Whether it did not start, or has ended.
    pub(super) fn is_dead(&self) -> bool {
        self.process.get().is_some_and(|process| !process.as_ref().is_ok_and(Process::is_alive))
    }

    /// Its reception, if it may be given another request.
    pub(super) fn serving(&self) -> Option<&Arc<Reception>> {
        self.reception.get().filter(|reception| reception.serves() && !self.is_winding_down())
    }

    pub(super) fn has_requests(&self) -> bool {
        self.started().is_some_and(|process| process.life().in_flight.load(Relaxed) > 0)
    }

    /// Call it once a process for objects has started, before it is given any.
    pub async fn count_afterwork(&self) -> Result<(), RunError> {
        if let Some(process) = self.started() {
            _ = self.afterwork.set(Afterwork::begin(process.life()).await?);
        }
        Ok(())
    }

    /// Whether an entrypoint that its objects have called may still be at work. If so it is asked, and a later call knows better.
    pub fn may_have_afterwork(&self) -> bool {
        let (Some(afterwork), Some(life)) = (self.afterwork.get(), self.started().map(Process::life)) else {
            return false;
        };
        let calls = (self.calls_ever.load(Relaxed) + self.seats_ever()) as u64;
        life.is_alive() && life.has_afterwork.load(Relaxed) && !afterwork.is_finished_after(calls, life)
    }

    /// How long it has had nothing to do.
    pub(super) fn idle_time(&self) -> Option<Duration> {
        match self.hosts_objects() {
            true if self.seats() > 0 || self.is_starting() || self.has_requests() => None,
            true => Instant::now().checked_duration_since(self.backlog.clear_at()),
            false => self.reception.get()?.idle_time(),
        }
    }

    /// The objects that it has been chosen for, and that have not left.
    pub fn seats(&self) -> usize {
        self.seats.load(Relaxed)
    }

    pub fn seats_ever(&self) -> usize {
        self.seats_ever.load(Relaxed)
    }

    /// Counts a call on one of its objects, or a request beside them, toward its load.
    pub fn count_call(&self) {
        self.backlog.add_call();
        self.calls_ever.fetch_add(1, Relaxed);
    }

    /// Keep the result until the object has its instance.
    pub fn expect_instance(&self) -> Arc<()> {
        self.expected.clone()
    }

    /// How many instances of objects and facets it has.
    pub fn instances(&self) -> usize {
        self.instances.load(Relaxed)
    }

    pub fn set_instances(&self, instances: usize) {
        if self.instances.swap(instances, Relaxed) < instances {
            self.most_instances.fetch_max(instances, Relaxed);
        }
    }

    /// How many more instances fit in the memory that it has.
    pub fn vacancies(&self) -> usize {
        self.most_instances.load(Relaxed).saturating_sub(self.instances())
    }

    /// Whether one more object would add to its memory.
    pub(super) fn must_grow(&self) -> bool {
        self.vacancies() < Arc::strong_count(&self.expected)
    }

    /// Whether it takes more objects with this purpose.
    pub fn takes(&self, purpose: Option<Purpose>) -> bool {
        self.purpose() == purpose && !self.is_winding_down()
    }

    pub fn purpose(&self) -> Option<Purpose> {
        self.purpose.get().copied()
    }

    /// Takes no more requests or objects, and retires once its requests have finished. So none of them loses a call.
    pub fn wind_down(&self) {
        self.advance_to(Stage::WindingDown);
    }

    pub fn is_winding_down(&self) -> bool {
        self.has_reached(Stage::WindingDown)
    }

    pub async fn winding_down(&self) {
        self.until(Stage::WindingDown).await;
    }

    /// Takes no more calls, and ends once those in flight have.
    pub fn retire(&self) {
        self.advance_to(Stage::Retired);
    }

    pub fn is_retired(&self) -> bool {
        self.has_reached(Stage::Retired)
    }

    pub async fn retired(&self) {
        self.until(Stage::Retired).await;
    }

    /// Ends it now, or as soon as it has started.
    pub fn kill(&self) {
        self.advance_to(Stage::Killed);
        self.started().inspect(|process| process.kill());
    }

    pub fn is_killed(&self) -> bool {
        self.has_reached(Stage::Killed)
    }

    pub async fn killed(&self) {
        self.until(Stage::Killed).await;
    }
}
