//! When half of the machines, 90% and the last had finished each step of the moves, and of each failover.
//!
//! A step belongs to the leader's latest order or expiry for its group, and counts from that, or from the fault behind it.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use leasehold_timing::steps::{EXPIRED, FIRST_CALL, ORDERED};

use super::{Window, cell, quantile, write_table};
use crate::fleet::{Action, Fault, Step};

/// Machines' clocks may differ by this much, so a step can seem to come before its order.
const SKEW_MS: u64 = 50;
/// The leader's lines for one decision are written within this long.
const DECISION_MS: u64 = 20;
/// An expiry is put down to a fault within this long before it.
const LONGEST_LEASE_MS: u64 = 10_000;
/// A quiet group's first call may come at any time, and then says nothing about its move.
const LONGEST_STALL_MS: u64 = 15_000;

/// When the leader decided, and whether that was a failover.
type Decision = (u64, bool);
/// For each step, when each machine had finished it for each decision, in seconds.
type Finished<'a> = BTreeMap<&'a str, BTreeMap<(Decision, &'a str), f64>>;

impl Window<'_> {
    pub(super) fn write_steps(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let plan = self.table.plan();
        let is_decision = |step: &Step| [ORDERED, EXPIRED].contains(&&*step.name);
        let mut steps = Vec::from_iter(
            self.table.records.iter().flat_map(|it| it.steps.iter().map(|step| (&*it.host, step))),
        );
        steps.sort_by_key(|(_, step)| step.unix_ms + if is_decision(step) { 0 } else { SKEW_MS });

        let fault_ms = |fault: &Fault| (plan.start_unix + fault.second as u64) * 1000;
        let fault_behind = |expired_ms: u64| {
            let silenced = plan
                .faults
                .iter()
                .filter(|fault| matches!(fault.action, Action::Kill | Action::Crash | Action::Pause));
            let near = silenced
                .filter(|fault| (fault_ms(fault)..fault_ms(fault) + LONGEST_LEASE_MS).contains(&expired_ms));
            near.max_by_key(|fault| fault.second)
        };
        // A failover has a table to itself, and all moves share one.
        let mut tables = BTreeMap::<Option<u64>, Finished>::new();
        let (mut decisions, mut last) = (HashMap::<u16, Decision>::new(), (0, false));
        for (host, step) in steps {
            if is_decision(step) {
                let is_failover = step.name == EXPIRED;
                if step.unix_ms > last.0 + DECISION_MS || is_failover != last.1 {
                    last = (step.unix_ms, is_failover);
                }
                decisions.insert(step.group, last);
            }
            let Some(&decision @ (decided_ms, is_failover)) = decisions.get(&step.group) else { continue };
            let from_ms = fault_behind(decided_ms).filter(|_| is_failover).map_or(decided_ms, fault_ms);
            let (after_ms, is_first_call) = (step.unix_ms.saturating_sub(from_ms), step.name == FIRST_CALL);
            if self.unix.contains(&(from_ms / 1000)) && !(is_first_call && after_ms > LONGEST_STALL_MS) {
                let machines = tables
                    .entry(is_failover.then_some(decided_ms))
                    .or_default()
                    .entry(&step.name)
                    .or_default();
                let seconds = machines.entry((decision, host)).or_insert(after_ms as f64 / 1e3);
                // A machine has finished a step with its last group, but serves from its first call.
                if !is_first_call {
                    *seconds = after_ms as f64 / 1e3;
                }
            }
        }
        tables.iter().try_for_each(|(expired_ms, finished)| {
            let title = match expired_ms.map(|ms| (ms, fault_behind(ms))) {
                None => "Moves: seconds from the leader's order".into(),
                Some((_, Some(fault))) => format!("A failover: seconds from the fault on {}", fault.host),
                Some((ms, None)) => {
                    format!("A failover: seconds from the expiry at {}", ms / 1000 - plan.start_unix)
                }
            };
            write_table(
                f,
                &format!("{title} | Machines | Half done | 90% | Last | The last was"),
                rows(finished),
            )
        })
    }
}

fn rows(finished: &Finished) -> impl Iterator<Item = String> {
    let rows = finished.iter().map(|(step, machines)| {
        let times = [0.5, 0.9, 1.0].map(|share| quantile(machines.values().copied(), share));
        let last = machines.iter().max_by(|(_, a), (_, b)| a.total_cmp(b)).map_or("", |((_, host), _)| host);
        (
            times[0],
            format!("{step} | {} | {} | {last}", machines.len(), times.map(|it| cell(it, 2)).join(" | ")),
        )
    });
    let mut rows = Vec::from_iter(rows);
    rows.sort_by(|(a, _), (b, _)| a.total_cmp(b));
    rows.into_iter().map(|(_, row)| row)
}
