//! Which process a newly opened object goes to.

use std::{
    any::Any,
    io,
    mem::discriminant,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use leasehold_model::{VersionId, catalog::Tenant};

use super::{budget::Mark, runner::Runner, start::HostStart};
use crate::{ProcessId, Runtimes, config::Role};

/// The most processes for one version's objects. Each kind of [`Purpose`] may have as many again.
const MAX_PROCESSES: usize = 32;

/// Why a process takes only some objects, and no requests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Objects that may have ended a process: which one, and which share of its suspects they are.
    Suspects((ProcessId, usize)),
    /// One large object, whose transactions and page reads hold up the whole process. While there is no
    /// room for another process, large objects share those that there are.
    Large,
}

/// An object's place in a process, held for the length of its stay.
pub struct Seat<Host> {
    pub host: Arc<Host>,
    runner: Arc<Runner>,
    version: VersionId,
}

impl<Host> Drop for Seat<Host> {
    fn drop(&mut self) {
        self.runner.seats.fetch_sub(1, Relaxed);
    }
}

impl Runner {
    pub(super) fn host<Host: Any + Send + Sync>(&self) -> Option<Arc<Host>> {
        self.host.get()?.upgrade()?.downcast().ok()
    }
}

impl Runtimes {
    /// An object gets a process for its `purpose` if there is room for that. For a new process,
    /// `new_host` makes what will look after its objects, which must end it once it is retired.
    pub fn seat<Host: Any + Send + Sync>(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
        purpose: Option<Purpose>,
        new_host: impl FnOnce(HostStart) -> io::Result<Arc<Host>>,
    ) -> io::Result<Seat<Host>> {
        let (pool, now) = (&self.pool, Instant::now());
        let crew = pool.crew(tenant, (version, Role::Objects));
        let mut crew = crew.lock();
        crew.drop_retired();
        let is_short = pool.is_past(Mark::Tight);
        let kind = |purpose: Option<Purpose>| purpose.as_ref().map(discriminant);
        let alike = crew.runners.iter().filter(|runner| kind(runner.purpose()) == kind(purpose));
        let can_grow = !is_short && alike.count() < MAX_PROCESSES;
        let purpose =
            purpose.filter(|it| can_grow || crew.runners.iter().any(|runner| runner.takes(Some(*it))));

        let company = |runner: &Runner| if purpose == Some(Purpose::Large) { runner.seats() } else { 0 };
        let will_do = |runner: &Runner| match purpose {
            Some(_) => company(runner) == 0,
            None => runner.crowding() == 0 && !(runner.backlog.is_behind(now) && pool.has_spare_core()),
        };
        let best = (crew.runners.iter().filter(|runner| runner.takes(purpose)))
            .min_by_key(|it| (company(it), is_short && it.must_grow(), it.crowding(), it.backlog.wait(now)))
            .filter(|best| !can_grow || will_do(best));
        let (runner, host) = match best.and_then(|best| Some((best.clone(), best.host()?))) {
            Some(chosen) => chosen,
            None => {
                let runner = Runner::new(Role::Objects);
                purpose.inspect(|purpose| _ = runner.purpose.set(*purpose));
                let host = new_host(pool.prepare_for_objects(runner.clone()))?;
                _ = runner.host.set(Arc::<Host>::downgrade(&host));
                pool.enlist(&mut crew, runner.clone());
                (runner, host)
            }
        };
        runner.backlog.add_opening();
        runner.seats.fetch_add(1, Relaxed);
        runner.seats_ever.fetch_add(1, Relaxed);
        Ok(Seat { host, runner, version })
    }

    /// Whether the seat is in a process for large objects. One that has no other object becomes one.
    pub fn reserve_for_large<Host>(&self, seat: &Seat<Host>) -> bool {
        self.with_runners(seat.version, |_no_new_seat| {
            if seat.runner.seats() == 1 {
                _ = seat.runner.purpose.set(Purpose::Large);
            }
        });
        seat.runner.purpose() == Some(Purpose::Large)
    }

    /// The host of the version's oldest process that takes objects with this purpose.
    pub fn first_host<Host: Any + Send + Sync>(
        &self,
        version: VersionId,
        purpose: Option<Purpose>,
    ) -> Option<Arc<Host>> {
        self.with_runners(version, |runners| runners.iter().find(|runner| runner.takes(purpose))?.host())
    }

    /// How many instances the version's processes have, and how many more fit in their memory.
    pub fn instances_of(&self, version: VersionId) -> (usize, usize) {
        self.with_runners(version, |runners| {
            let used = runners.iter().filter(|it| !it.is_retired()).map(|it| it.instances());
            let vacant = runners.iter().filter(|it| !it.is_winding_down()).map(|it| it.vacancies());
            (used.sum(), vacant.sum())
        })
    }

    /// The hosts of all processes that are not retired.
    pub fn hosts<Host: Any + Send + Sync>(&self) -> Vec<Arc<Host>> {
        self.pool
            .runners()
            .iter()
            .filter(|runner| !runner.is_retired())
            .filter_map(|runner| runner.host())
            .collect()
    }

    /// No seat is taken while `look` runs.
    fn with_runners<T>(&self, version: VersionId, look: impl FnOnce(&[Arc<Runner>]) -> T) -> T {
        match self.pool.known_crew((version, Role::Objects)) {
            Some(crew) => look(&crew.lock().runners),
            None => look(&[]),
        }
    }
}
