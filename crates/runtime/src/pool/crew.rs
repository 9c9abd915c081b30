//! The processes that do one version's work in one role.
//!
//! Work is given to a process, and an idle process is retired, only under its crew's lock. So none is
//! stopped under a request, and a deploy drops nothing: the old version's processes simply get no more.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use leasehold_model::catalog::Tenant;

use super::{
    reception::{Booking, Reception},
    runner::Runner,
    scale::{Load, SETTLING_TIME, SPARE_IDLE_TIME},
};
use crate::Gate;

pub(super) struct Crew {
    /// As of the last start, for starts that no request asked for.
    pub tenant: Arc<Tenant>,
    /// What its stateless processes run behind.
    pub gate: Option<Arc<dyn Gate>>,
    /// Whether its new processes get a larger heap, for a crowd's afterwork.
    pub is_roomy: bool,
    /// The oldest first.
    pub runners: Vec<Arc<Runner>>,
}

impl Crew {
    pub fn is_warm(&self) -> bool {
        self.serving().next().is_some()
    }

    pub fn starting(&self) -> Option<&Arc<Runner>> {
        self.runners.iter().find(|runner| runner.is_starting())
    }

    /// Whether the newest process is sound, and has all the requests that it may.
    pub fn is_full(&self) -> bool {
        self.receptions().last().is_some_and(|newest| newest.life().is_alive() && newest.is_full())
    }

    /// Books the serving process with the fewest requests in flight.
    pub fn book(&self) -> Option<Booking> {
        book_among(self.serving())
    }

    /// Books a stalled process, for when all have stalled and no more may be started.
    pub fn book_any(&self) -> Option<Booking> {
        book_among(self.receptions().filter(|reception| reception.life().is_alive()))
    }

    /// The stateless processes beyond the first that may be computing. A full one is taken to be waiting.
    pub fn extras(&self) -> usize {
        let is_answering = |it: &Arc<Reception>| it.life().in_flight.load(Relaxed) > 0 && !it.is_full();
        let is_busy = |it: &&Arc<Runner>| {
            it.is_starting() || it.serving().is_some() || it.reception.get().is_some_and(is_answering)
        };
        self.stateless().filter(is_busy).count().saturating_sub(1)
    }

    pub fn count_with_afterwork(&self) -> usize {
        self.receptions().filter(|reception| reception.may_have_afterwork()).count()
    }

    /// Retires the processes that are no longer needed. Says whether the stateless ones are behind.
    pub fn tend(&mut self, idle_time: Duration) -> bool {
        self.receptions().for_each(|reception| reception.process().connections().close_idle());
        for (index, runner) in self.runners.iter().enumerate() {
            let most_idle = match runner.hosts_objects() || runner.serving().is_some() {
                true if index == 0 && runner.takes(None) => idle_time,
                true => idle_time.min(SPARE_IDLE_TIME),
                false => Duration::ZERO,
            };
            retire_if_idle(runner, most_idle);
        }
        self.drop_retired();

        let mut load = Load::default();
        for life in self.serving().map(|reception| reception.life()) {
            load.processes += 1;
            load.percent += life.load_percent.load(Relaxed);
            load.in_flight += life.in_flight.load(Relaxed);
        }
        if let Some(newest) = self.stateless().filter(|runner| runner.serving().is_some()).last()
            && load.needs_fewer()
            && newest.added.elapsed() > SETTLING_TIME
        {
            newest.wind_down();
        }
        load.is_behind() && self.starting().is_none()
    }

    /// A stateless process ends with this. One with objects is ended by their host, once they have left.
    pub fn drop_retired(&mut self) {
        self.runners.retain(|runner| !runner.is_retired() && !runner.is_dead());
    }

    fn stateless(&self) -> impl Iterator<Item = &Arc<Runner>> {
        self.runners.iter().filter(|runner| !runner.hosts_objects())
    }

    pub fn receptions(&self) -> impl Iterator<Item = &Arc<Reception>> {
        self.stateless().filter_map(|runner| runner.reception.get())
    }

    pub fn serving(&self) -> impl Iterator<Item = &Arc<Reception>> {
        self.stateless().filter_map(|runner| runner.serving())
    }
}

/// Says whether it retired the runner. The caller holds the crew's lock.
pub(super) fn retire_if_idle(runner: &Runner, least_idle: Duration) -> bool {
    // A host lets its process's requests finish by itself.
    let has_afterwork =
        || !runner.hosts_objects() && runner.reception.get().is_some_and(|it| it.may_have_afterwork());
    let goes = runner.idle_time() >= Some(least_idle) && !has_afterwork();
    if goes {
        runner.retire();
    }
    goes
}

fn book_among<'a>(receptions: impl Iterator<Item = &'a Arc<Reception>>) -> Option<Booking> {
    receptions.min_by_key(|reception| reception.life().in_flight.load(Relaxed)).map(Reception::book)
}
