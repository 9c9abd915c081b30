//! One of the audit's faults, and what the rules may expect of the cluster during it.

use futures::future::LocalBoxFuture;

use super::steps::Scene;

pub struct Fault {
    pub name: &'static str,
    pub run: Run,
    pub harms: Harms,
    /// It fails the store's requests at random, so any object may wait.
    pub hinders_all: bool,
    /// It breaks what the promise of 15 s assumes.
    pub is_unbounded: bool,
    /// It stops no function's process by force, so `waitUntil` work must finish.
    pub is_gentle: bool,
}

type Run = for<'a> fn(&'a Scene<'a>) -> LocalBoxFuture<'a, ()>;

/// How many of its scene's nodes, from the first. The others must go on serving.
#[derive(Clone, Copy)]
pub enum Harms {
    Two,
    Three,
    All,
}

impl Fault {
    pub const fn new(name: &'static str, run: Run) -> Self {
        Self { name, run, harms: Harms::Two, hinders_all: false, is_unbounded: false, is_gentle: false }
    }

    pub const fn harming(self, harms: Harms) -> Self {
        Self { harms, ..self }
    }

    pub const fn hindering_all(self) -> Self {
        Self { hinders_all: true, ..self }
    }

    pub const fn unbounded(self) -> Self {
        Self { is_unbounded: true, ..self }
    }

    pub const fn gentle(self) -> Self {
        Self { is_gentle: true, ..self }
    }
}
