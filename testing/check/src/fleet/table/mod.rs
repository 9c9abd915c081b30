//! Where the time went in a whole run, as Markdown: requests by phase, machines' time, why the last were last, and the steps
//! of moves and failovers.

mod machines;
mod requests;
mod steps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use leasehold_timing::{Breakdown, Trace};

use super::{Phases, Plan, Record, Watched};
use crate::Summary;
use crate::workload::EventFigures;

/// A shorter stretch between two changes has too few requests for a slowest 1%.
const SHORTEST_WINDOW: usize = 3;
const WARNINGS: usize = 5;

#[derive(Default)]
pub struct Table {
    pub summary: Summary,
    pub opening: Option<Summary>,
    pub watched: Watched,
    pub records: Vec<Record>,
    /// Seconds of the run. With none, each stretch between two changes is one.
    pub windows: Vec<Range<usize>>,
}

/// Some seconds of the run.
struct Window<'a> {
    table: &'a Table,
    seconds: Range<usize>,
    unix: Range<u64>,
    writes: Vec<&'a Trace>,
    reads: Vec<&'a Trace>,
}

impl Table {
    fn plan(&self) -> Plan {
        self.records.first().map(|record| record.plan.clone()).unwrap_or_default()
    }

    fn window(&self, seconds: Range<usize>) -> Window<'_> {
        let start = self.plan().start_unix;
        let unix = start + seconds.start as u64..start + seconds.end as u64;
        let traces = self.records.iter().flat_map(|record| &record.traces);
        let traces = traces.filter(|trace| unix.contains(&(trace.began_unix_micros / 1_000_000)));
        let (writes, reads) = traces.partition(|trace| trace.is_write);
        Window { table: self, seconds, unix, writes, reads }
    }

    fn bounds(&self) -> Vec<usize> {
        let (Plan { mut changes, faults, .. }, end) = (self.plan(), self.summary.length_seconds as usize);
        changes.extend(faults.iter().map(|fault| fault.second).chain([0, end]));
        changes.retain(|second| *second <= end);
        changes.sort_unstable();
        changes.dedup_by(|later, earlier| {
            *later < end && *later < *earlier + SHORTEST_WINDOW || later == earlier
        });
        changes
    }

    fn write_warnings(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut totals = BTreeMap::<&str, (u64, usize)>::new();
        for (warning, count) in self.records.iter().flat_map(|record| &record.warnings) {
            let (lines, machines) = totals.entry(warning).or_default();
            (*lines, *machines) = (*lines + count, *machines + 1);
        }
        let mut totals = Vec::from_iter(totals);
        totals.sort_by_key(|(_, counts)| std::cmp::Reverse(*counts));
        let rows = totals
            .iter()
            .take(WARNINGS)
            .map(|(text, (lines, machines))| format!("{text} | {lines} | {machines}"));
        write_table(f, "Commonest warnings | Lines | Machines", rows)
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let bounds = self.bounds();
        let phases = Phases { summary: &self.summary, watched: &self.watched, starts: &bounds };
        writeln!(
            f,
            "# Where the time goes\n\nFrom {} machines.\n\n```text\n{phases}```\n",
            self.records.len()
        )?;
        if let Some(opening) = &self.opening {
            let second = opening.began_unix - self.summary.began_unix;
            writeln!(f, "## The opening, from second {second:.0}\n\n```text\n{}```\n", opening.timeline(1))?;
        }
        let between = Vec::from_iter(bounds.windows(2).map(|pair| pair[0]..pair[1]));
        for seconds in if self.windows.is_empty() { &between } else { &self.windows } {
            let window = self.window(seconds.clone());
            writeln!(f, "## Seconds {} to {}\n", seconds.start, seconds.end)?;
            write!(f, "{}", EventFigures::of(&self.summary, seconds.clone()))?;
            let writes = Breakdown::of(window.writes.iter().copied());
            window.write_phases(f, &writes)?;
            window.write_machines(f)?;
            window.write_last(f, &writes)?;
            window.write_steps(f)?;
        }
        self.write_warnings(f)
    }
}

/// Cells have ` | ` between them. A table with no rows is left out.
fn write_table(f: &mut fmt::Formatter, heading: &str, rows: impl IntoIterator<Item = String>) -> fmt::Result {
    let rows = String::from_iter(rows.into_iter().map(|row| format!("| {row} |\n")));
    let rule = "| --- ".repeat(heading.split(" | ").count());
    if rows.is_empty() { Ok(()) } else { writeln!(f, "| {heading} |\n{rule}|\n{rows}") }
}

/// The least of some values that this share of them doesn't exceed. Not a number if there are none.
fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

/// Empty if nothing was measured.
fn cell(value: f64, decimals: usize) -> String {
    match value {
        _ if value.is_nan() => String::new(),
        f64::INFINITY => "Gave up".into(),
        _ => format!("{value:.decimals$}"),
    }
}
