//! The node's one pool of processes. It starts each when it is first needed, adds more when they are
//! busy, and retires them when they are idle or others need their memory.
//!
//! A [`Crew`] is the processes of one version in one role, and a [`Runner`] is one of them. A request
//! holds a [`Booking`] on its runner, and an object a [`Seat`].
//!
//! | Module | Decides |
//! | --- | --- |
//! | `crew`, `seats` | Which process gets a request, or an object |
//! | `strain` | Which has no heap or no time for another object |
//! | `scale` | When there should be one more, or one fewer |
//! | `limits` | Which must be replaced, since their tenant's limits have changed |
//! | `start` | When a start has its memory and its turn |
//! | `ledger`, `budget`, `memory` | What memory is in use, and who gives way |
//! | `notice` | How a process with objects is asked to |
//! | `arrears` | Which requests wait for the work that earlier ones have left |
//! | `delay` | How long work is waiting for cores and processes |

mod afterwork;
mod arrears;
mod budget;
mod crew;
mod delay;
mod ledger;
mod limits;
mod memory;
mod notice;
mod reception;
mod runner;
mod scale;
mod seats;
mod start;
mod strain;

use std::{
    collections::HashMap,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

pub use arrears::Expected;
pub use budget::Mark;
use leasehold_model::{TenantId, VersionId, catalog::Tenant};
pub use ledger::Claim;
use parking_lot::{Mutex, RwLock};
pub use reception::Booking;
pub use runner::Runner;
pub use seats::{Purpose, Seat};
pub use start::HostStart;
pub use strain::{FILLED, Strain};
use tokio::sync::Notify;

pub(crate) use self::{afterwork::Afterwork, arrears::StorageCalls};
use self::{arrears::Entrance, crew::Crew, delay::Delays, ledger::Ledger, memory::CrowdedOut};
use crate::{Gate, RunError, Versions, config::Role, launcher::Launcher};

type Key = (VersionId, Role);
type SharedCrew = Arc<Mutex<Crew>>;

pub(crate) struct Pool {
    pub launcher: Arc<Launcher>,
    pub versions: Versions,
    /// Asks for [`Self::make_room`] before the next tick.
    pub short_of_room: Notify,
    crews: RwLock<HashMap<Key, SharedCrew>>,
    /// The runners of all crews, and the retired ones that have yet to end. It may be read under a crew's lock.
    runners: Mutex<Vec<Weak<Runner>>>,
    /// Each tenant's stateless processes beyond the first of a crew.
    extras: Mutex<HashMap<TenantId, usize>>,
    ledger: Arc<Mutex<Ledger>>,
    delays: Arc<Delays>,
    entrance: Entrance,
    made_room: Notify,
    gave_notice: Notify,
    /// Versions that are in use and have no process for lack of room, and whether it is for their objects.
    crowded_out: Mutex<HashMap<(VersionId, bool), CrowdedOut>>,
}

impl Pool {
    pub fn new(launcher: Arc<Launcher>, versions: Versions) -> Arc<Self> {
        Arc::new(Self {
            ledger: Arc::new(Mutex::new(Ledger::new(launcher.options.memory_budget_bytes))),
            delays: Delays::start(&launcher),
            entrance: Entrance::default(),
            launcher,
            versions,
            short_of_room: Notify::new(),
            crews: RwLock::default(),
            runners: Mutex::default(),
            extras: Mutex::default(),
            made_room: Notify::new(),
            gave_notice: Notify::new(),
            crowded_out: Mutex::default(),
        })
    }

    pub fn is_warm(&self, version: VersionId) -> bool {
        self.known_crew((version, Role::VISITORS)).is_some_and(|crew| crew.lock().is_warm())
    }

    /// The start that visitors' requests would wait for, if no process serves them yet.
    pub fn first_start(&self, version: VersionId) -> Option<impl Future<Output = ()> + use<>> {
        let crew = self.known_crew((version, Role::VISITORS))?;
        let crew = crew.lock();
        let runner = crew.starting().filter(|_| !crew.is_warm())?.clone();
        Some(async move { _ = runner.process.wait().await })
    }

    /// Whether visitors' requests are waiting for their first process, or for longer than `most` in any.
    pub fn has_queue(&self, version: VersionId, most: Duration) -> bool {
        self.known_crew((version, Role::VISITORS)).is_some_and(|crew| {
            let crew = crew.lock();
            let mut delays = crew.receptions().map(|it| self.delays.at(it.life().id));
            !crew.is_warm() && crew.starting().is_some() || delays.any(|delay| delay > most)
        })
    }

    /// Whether visitors' requests have no process, and its start is waiting for memory.
    pub fn awaits_room(&self, version: VersionId) -> bool {
        self.known_crew((version, Role::VISITORS)).is_some_and(|crew| {
            let crew = crew.lock();
            !crew.is_warm() && crew.starting().is_some_and(|runner| runner.awaits_room.load(Relaxed))
        })
    }

    pub fn may_have_afterwork(&self) -> bool {
        let working = |(_, crew): (Key, SharedCrew)| crew.lock().count_with_afterwork();
        // It doesn't stop at the first, so that all are asked at once.
        let for_objects = self.runners().iter().filter(|it| it.may_have_afterwork()).count();
        for_objects + self.crews().into_iter().map(working).sum::<usize>() > 0
    }

    /// Whether someone is tailing the version's function.
    pub async fn is_traced(&self, version: VersionId) -> bool {
        let tails = &self.launcher.tails;
        tails.any() && self.versions.get(version).await.is_ok_and(|version| tails.follows(version.function))
    }

    pub async fn book(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        key: Key,
        gate: Option<&Arc<dyn Gate>>,
    ) -> Result<Booking, RunError> {
        let crew = self.crew(tenant, key);
        let mut tries = 0;
        while tries < 3 {
            let starting = {
                let mut crew = crew.lock();
                // Looked for first, since one that has just started could otherwise be missed twice.
                let starting = crew.starting().cloned();
                let booking = crew.book().or_else(|| {
                    let stuck = starting.is_none() && crew.extras() > 0 && !self.allow_extra(tenant.id);
                    stuck.then(|| crew.book_any())?
                });
                match booking {
                    Some(it) if it.process().version().tenant == tenant.id => return Ok(it),
                    Some(_) => return Err(RunError::not_started("the version belongs to another tenant")),
                    None => (crew.tenant, crew.gate) = (tenant.clone(), gate.cloned()),
                }
                // A burst may fill one new process after another.
                tries += usize::from(!crew.is_full());
                starting.unwrap_or_else(|| self.grow(&mut crew, key))
            };
            starting.process.wait().await.as_ref().map_err(Clone::clone)?;
        }
        Err(RunError::not_started("its process keeps ending"))
    }

    /// A tenant's busy functions may not take every core between them.
    fn allow_extra(&self, tenant: TenantId) -> bool {
        let mut extras = self.extras.lock();
        let count = extras.entry(tenant).or_default();
        *count += 1;
        *count < self.launcher.options.busy_processes
    }

    /// Gives each version the number of processes that its load calls for.
    pub fn tend(self: &Arc<Self>) {
        let (mut extras, mut behind) = (HashMap::new(), Vec::new());
        for (key, crew) in self.crews() {
            let mut locked = crew.lock();
            if locked.tend(self.launcher.options.idle_time) {
                behind.push((key, crew.clone()));
            }
            *extras.entry(locked.tenant.id).or_default() += locked.extras();
        }
        *self.extras.lock() = extras;
        for (key, crew) in behind {
            let mut crew = crew.lock();
            if crew.starting().is_none() && self.has_spare_core() && self.allow_extra(crew.tenant.id) {
                self.grow(&mut crew, key);
            }
        }
        self.runners.lock().retain(|runner| runner.strong_count() > 0);
        // Whoever else holds a crew is about to add to it.
        self.crews.write().retain(|_, crew| Arc::strong_count(crew) > 1 || !crew.lock().runners.is_empty());
    }

    fn known_crew(&self, key: Key) -> Option<SharedCrew> {
        self.crews.read().get(&key).cloned()
    }

    fn crew(&self, tenant: &Arc<Tenant>, key: Key) -> SharedCrew {
        let new = || {
            Arc::new(Mutex::new(Crew {
                tenant: tenant.clone(),
                gate: None,
                is_roomy: false,
                runners: Vec::new(),
            }))
        };
        self.known_crew(key).unwrap_or_else(|| self.crews.write().entry(key).or_insert_with(new).clone())
    }

    fn enlist(&self, crew: &mut Crew, runner: Arc<Runner>) {
        self.runners.lock().push(Arc::downgrade(&runner));
        crew.runners.push(runner);
    }

    fn crews(&self) -> Vec<(Key, SharedCrew)> {
        self.crews.read().iter().map(|(key, crew)| (*key, crew.clone())).collect()
    }

    fn runners(&self) -> Vec<Arc<Runner>> {
        self.runners.lock().iter().filter_map(Weak::upgrade).collect()
    }
}
