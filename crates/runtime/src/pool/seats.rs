//! Which process a newly opened object goes to.

use std::{
    any::Any,
    io,
    mem::discriminant,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use leasehold_model::{TenantId, VersionId, catalog::Tenant, version::Version};

use super::{Pool, budget::Mark, runner::Runner, start::HostStart};
use crate::{ProcessId, Runtimes, config::Role};

/// The most processes for one version's objects. Each kind of [`Purpose`] may have as many again.
const MAX_PROCESSES: usize = 32;

/// Why a process takes only some objects, and no requests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Objects that may have ended a process: which one, and which share of its suspects they are.
    Suspects((ProcessId, usize)),
    /// One object whose turns, sockets or page reads hold up the whole process. While there is no
    /// room for another process, heavy objects share those that there are.
    Heavy,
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

fn are_few(runners: &[Arc<Runner>], purpose: Option<Purpose>) -> bool {
    let kind = |purpose: Option<Purpose>| purpose.as_ref().map(discriminant);
    runners.iter().filter(|runner| kind(runner.purpose()) == kind(purpose)).count() < MAX_PROCESSES
}

impl Pool {
    /// A process that only saves time needs half of the budget to be free. Without this one objects would be
    /// reset, so it needs only that its tenant has room for one more heap.
    fn can_add_heap(&self, tenant: TenantId, runners: &[Arc<Runner>], filled: &Runner) -> bool {
        are_few(runners, filled.purpose()) && self.room_for(tenant) >= filled.heap_limit_bytes().cast_signed()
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
        let can_grow = !is_short && are_few(&crew.runners, purpose);
        let purpose =
            purpose.filter(|it| can_grow || crew.runners.iter().any(|runner| runner.takes(Some(*it))));

        let company = |runner: &Runner| if purpose == Some(Purpose::Heavy) { runner.seats() } else { 0 };
        let is_behind = |runner: &Runner| {
            runner.is_in_long_turn() || runner.overwork() > 0 || runner.backlog.is_behind(now)
        };
        let will_do = |runner: &Runner| match purpose {
            _ if runner.is_filled() && pool.can_add_heap(tenant.id, &crew.runners, runner) => false,
            _ if !can_grow => true,
            Some(_) => company(runner) == 0,
            None => runner.crowding() == 0 && !(is_behind(runner) && pool.has_spare_core()),
        };
        let rank = |it: &Runner| {
            let heap_percent = if it.is_filled() { (it.heap_share() * 100.0) as u32 } else { 0 };
            let wait = (it.is_in_long_turn(), it.backlog.is_behind(now), it.overwork(), it.backlog.wait(now));
            (heap_percent, company(it), is_short && it.must_grow(), it.crowding(), wait)
        };
        let best = (crew.runners.iter().filter(|runner| runner.takes(purpose)))
            .min_by_key(|it| rank(it))
            .filter(|best| will_do(best));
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

    /// Whether the seat is in a process for heavy objects. One that has no other object becomes one.
    pub fn reserve_for_heavy<Host>(&self, seat: &Seat<Host>) -> bool {
        self.with_runners(seat.version, |_no_new_seat| {
            if seat.runner.seats() == 1 {
                _ = seat.runner.purpose.set(Purpose::Heavy);
            }
        });
        seat.runner.purpose() == Some(Purpose::Heavy)
    }

    /// Whether an object that left this process would be seated in one with heap to spare.
    pub fn has_heap_beside(&self, filled: &Runner, version: &Version) -> bool {
        self.with_runners(version.id, |runners| {
            runners.iter().any(|it| it.takes(filled.purpose()) && !it.is_filled())
                || self.pool.can_add_heap(version.tenant, runners, filled)
        })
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
