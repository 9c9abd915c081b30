//! Where machines' time went, and why the machines that kept the slowest writes waiting were slow.

use std::collections::BTreeMap;
use std::fmt;

use leasehold_timing::{Breakdown, Culprit, Phase};

use super::{Window, cell, mean, quantile, write_table};
use crate::fleet::{Action, Record, Role, Second};

const CULPRITS: usize = 5;
/// A machine is slower than the rest if its host takes this much of it.
const STOLEN_SHARE: f64 = 0.1;
/// A machine has more work if it is this busy, or this many times as busy as the median.
const BUSY_SHARE: f64 = 0.8;
const BUSIER: f64 = 1.5;
/// For how long after a fault its machine is blamed.
const FAULT_SECONDS: usize = 15;

type Reading = fn(&Second) -> Option<f64>;

fn cores(hundredths: u32) -> Option<f64> {
    Some(f64::from(hundredths) / 100.0)
}

fn share(part: u32, of: &Second) -> Option<f64> {
    Some(f64::from(part) / f64::from((of.computing + of.sending + of.stolen + of.disk + of.idle).max(1)))
}

const BUSY: Reading = |it| share(it.computing + it.sending, it);
const STOLEN: Reading = |it| share(it.stolen, it);
const CORE_WAIT_MS: Reading = |it| it.core_wait_micros.map(|micros| f64::from(micros) / 1e3);

impl Window<'_> {
    fn read(&self, record: &Record, reading: Reading) -> f64 {
        mean(record.seconds.range(self.unix.clone()).filter_map(|(_, second)| reading(second)))
    }

    /// One figure for each machine that has it.
    fn across(&self, roles: &[Role], reading: Reading) -> Vec<f64> {
        let records = self.table.records.iter().filter(|it| it.roles.iter().any(|role| roles.contains(role)));
        records.map(|record| self.read(record, reading)).filter(|value| !value.is_nan()).collect()
    }

    pub(super) fn write_machines(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const NODES: &[Role] = &[Role::Node, Role::Spare];
        let rows: [(&str, &[Role], Reading); _] = [
            ("A node: computing", NODES, |it| cores(it.computing)),
            ("Sending and receiving, in interrupts", NODES, |it| cores(it.sending)),
            ("Taken by its host", NODES, |it| cores(it.stolen)),
            ("Waiting for its disk", NODES, |it| cores(it.disk)),
            ("Idle", NODES, |it| cores(it.idle)),
            ("Its work's wait for a core, in ms", NODES, CORE_WAIT_MS),
            ("A store: idle", &[Role::Control, Role::Store], |it| cores(it.idle)),
            ("A coordinator: idle", &[Role::Coordinator], |it| cores(it.idle)),
            ("A client: idle", &[Role::Client], |it| cores(it.idle)),
        ];
        let rows = rows.map(|(name, roles, reading)| {
            let values = self.across(roles, reading);
            let spread = [0.0, 0.5, 0.9, 1.0].map(|share| cell(quantile(values.clone(), share), 2));
            format!("{name} | {} | {}", cell(mean(values), 2), spread.join(" | "))
        });
        write_table(f, "Machines' time, in cores | Mean | Least | Median | 90% | Most", rows)
    }

    fn why(&self, Culprit { node, phase, .. }: &Culprit, median_busy: f64) -> &'static str {
        let is_struck = self.table.plan().faults.iter().any(|fault| {
            let is_near =
                fault.second < self.seconds.end && self.seconds.start < fault.second + FAULT_SECONDS;
            *fault.host == **node && fault.action != Action::Start && is_near
        });
        let [busy, stolen] = [BUSY, STOLEN].map(|reading| self.read_of(node, reading));
        match phase {
            _ if is_struck => "a fault",
            Phase::Unseen => "it didn't tell",
            _ if stolen >= STOLEN_SHARE => "a slower machine",
            Phase::Held => "waiting for a move or a failover",
            _ if busy >= BUSY_SHARE || busy >= BUSIER * median_busy => "more work",
            Phase::Batching | Phase::Put | Phase::Gate => "waiting for the store",
            _ => "one process, or none of these",
        }
    }

    fn read_of(&self, host: &str, reading: Reading) -> f64 {
        let record = self.table.records.iter().find(|record| record.host == host);
        record.map_or(f64::NAN, |record| self.read(record, reading))
    }

    pub(super) fn write_last(&self, f: &mut fmt::Formatter, writes: &Breakdown) -> fmt::Result {
        let median_busy = quantile(self.across(&[Role::Node], BUSY), 0.5);
        let rows = writes.culprits.iter().take(CULPRITS).map(|culprit| {
            let Culprit { node, share, phase } = culprit;
            let [busy, stolen] = [BUSY, STOLEN].map(|reading| cell(100.0 * self.read_of(node, reading), 0));
            let (wait, why) = (cell(self.read_of(node, CORE_WAIT_MS), 1), self.why(culprit, median_busy));
            format!(
                "{node} | {:.0} | {} | {busy} | {stolen} | {wait} | {why}",
                100.0 * share,
                phase.meaning()
            )
        });
        let heading = "The slowest 1% waited on | % of their time | Most of it | % busy | % taken by its host | Wait for a core, ms | Why";
        write_table(f, heading, rows)?;
        let mut causes = BTreeMap::<&str, (f64, usize)>::new();
        for culprit in &writes.culprits {
            let (share, machines) = causes.entry(self.why(culprit, median_busy)).or_default();
            (*share, *machines) = (*share + culprit.share, *machines + 1);
        }
        let rows = causes
            .iter()
            .map(|(why, (share, machines))| format!("{why} | {:.0} | {machines}", 100.0 * share));
        write_table(f, "Why the last were last | % of their time | Machines", rows)
    }
}
