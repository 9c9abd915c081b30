//! What one machine keeps of a whole run, for its [table](super::Table).

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use leasehold_timing::Trace;
use serde::{Deserialize, Serialize};

use super::Role;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub host: String,
    pub roles: Vec<Role>,
    pub plan: Plan,
    /// The least time that a connection to another machine took to open.
    pub round_trip_ms: Option<f64>,
    /// By the Unix time at which each began.
    pub seconds: BTreeMap<u64, Second>,
    pub traces: Vec<Trace>,
    pub steps: Vec<Step>,
    /// How often its servers logged each warning and error.
    pub warnings: BTreeMap<String, u64>,
    /// Its node's at the end, without tenants' and histograms' buckets.
    pub metrics: String,
}

/// Every machine has the same.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    pub start_unix: u64,
    /// How many there are, so that a missing file is noticed.
    pub machines: usize,
    pub clients: usize,
    /// The seconds at which the load changes.
    pub changes: Vec<usize>,
    pub faults: Vec<Fault>,
}

/// Where the time of a machine's cores went, in hundredths of a core.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Second {
    pub computing: u32,
    /// In interrupts, where the kernel does most of its work for the network.
    pub sending: u32,
    pub stolen: u32,
    pub disk: u32,
    pub idle: u32,
    /// How long work waited for a core, by its node's own signal.
    pub core_wait_micros: Option<u32>,
}

/// One of [`leasehold_timing::steps`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Step {
    pub unix_ms: u64,
    pub name: String,
    pub group: u16,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Fault {
    pub second: usize,
    pub action: Action,
    pub host: String,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
pub enum Action {
    /// With its children, as when the machine is lost.
    Kill,
    /// Its own process alone, so that a node's herald tells the leader.
    Crash,
    Pause,
    Resume,
    Drain,
    /// Drains it if it runs, and then starts it.
    Start,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let words = <[&str; 3]>::try_from(Vec::from_iter(text.splitn(3, ':')));
        let [second, action, host] = words.ok().context("it must be SECOND:ACTION:HOST")?;
        let unknown = |_| anyhow!("the action must be kill, crash, pause, resume, drain or start");
        Ok(Self {
            second: second.parse()?,
            action: Action::from_str(action, true).map_err(unknown)?,
            host: host.into(),
        })
    }
}

impl Record {
    /// Keeps each trace by chance, and raises its weight to match.
    pub fn thin(&mut self, chance: f64) {
        self.traces.retain(|_| rand::random_bool(chance));
        self.traces.iter_mut().for_each(|trace| trace.weight /= chance);
    }
}
