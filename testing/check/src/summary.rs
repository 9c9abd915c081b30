//! A run's figures, second by second. Summaries from several processes merge with no loss of precision.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Range, RangeBounds};

use serde::{Deserialize, Serialize};

use crate::Stall;
use crate::fleet::LongStall;
use crate::history::{Breach, History, Micros, Violation};
use crate::workload::{EventFigures, EventTallies};

const KEPT_EXAMPLES: usize = 10;
const KEPT_ERRORS: usize = 40;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// How many processes took part.
    #[serde(default)]
    pub processes: u64,
    /// The Unix time of the run's start.
    #[serde(default)]
    pub began_unix: f64,
    /// For how long requests were started.
    pub length_seconds: f64,
    /// By the second of the run in which a request was meant to start.
    pub seconds: Vec<Tallies>,
    /// By the second of the run in which a request was answered.
    pub goodput: Vec<u64>,
    /// Why attempts failed, and how often.
    pub errors: BTreeMap<String, u64>,
    pub objects_checked: u64,
    pub objects_skipped: u64,
    /// Those for which the audit had no time left.
    #[serde(default)]
    pub objects_unread: u64,
    pub calls_checked: u64,
    pub breaches: BTreeMap<Breach, u64>,
    /// The first few.
    pub violations: Vec<Violation>,
    /// The longest few, longest first.
    pub stalls: Vec<Stall>,
    /// Those of a second or more, if the load had an operator to ask for their shards.
    #[serde(default)]
    pub long_stalls: Vec<LongStall>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tallies {
    pub reads: Tally,
    pub writes: Tally,
    pub stateless: Tally,
    #[serde(default)]
    pub client: ClientTally,
    #[serde(default)]
    pub event: EventTallies,
}

/// Whether the load tool itself kept up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientTally {
    pub started: u64,
    /// Started over 5 ms after they were due.
    pub late: u64,
    /// Attempts for which there was no connection to spare.
    pub unsent: u64,
    /// The share of its cores that the busiest process used in its busiest second.
    pub busiest: f64,
}

impl ClientTally {
    pub(crate) fn add_start(&mut self, late: Micros) {
        self.started += 1;
        self.late += u64::from(late > 5_000);
    }

    pub fn late_percent(&self) -> f64 {
        100.0 * self.late as f64 / self.started.max(1) as f64
    }

    fn merge(&mut self, other: &Self) {
        self.started += other.started;
        self.late += other.late;
        self.unsent += other.unsent;
        self.busiest = self.busiest.max(other.busiest);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub accepted: u64,
    /// Answered with a proper "no", such as a seat that is taken.
    pub refused: u64,
    /// Never answered, retries and all.
    pub failed: u64,
    pub failed_attempts: u64,
    /// Counts of answered requests by latency, rounded up by at most 1.6%.
    latencies: BTreeMap<Micros, u64>,
}

impl Tally {
    pub(crate) fn add_latency(&mut self, latency: Micros) {
        let step = 1 << latency.max(64).ilog2().saturating_sub(6);
        *self.latencies.entry(latency.next_multiple_of(step)).or_default() += 1;
    }

    pub(crate) fn add_accepted(&mut self, latency: Micros) {
        self.accepted += 1;
        self.add_latency(latency);
    }

    pub fn requests(&self) -> u64 {
        self.accepted + self.refused + self.failed
    }

    /// The latency that this share of requests stayed within. A failure is infinitely slow.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let wanted = (self.requests() as f64 * share).ceil() as u64;
        let mut count = 0;
        let reached = self.latencies.iter().find(|(_, more)| {
            count += **more;
            count >= wanted
        });
        reached.map_or(if wanted == 0 { 0.0 } else { f64::INFINITY }, |(latency, _)| *latency as f64 / 1000.0)
    }

    /// The mean latency of the requests between two quantiles. It is infinite if one of them failed.
    pub fn mean_ms(&self, quantiles: Range<f64>) -> f64 {
        let [from, until] = [quantiles.start, quantiles.end].map(|share| share * self.requests() as f64);
        let answered = self.latencies.iter().map(|(latency, count)| (*latency as f64 / 1e3, *count));
        let (mut below, mut sum) = (0.0, 0.0);
        for (ms, count) in answered.chain([(f64::INFINITY, self.failed)]) {
            let inside = until.min(below + count as f64) - from.max(below);
            sum += if inside > 0.0 { inside * ms } else { 0.0 };
            below += count as f64;
        }
        sum / (until - from)
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.accepted += other.accepted;
        self.refused += other.refused;
        self.failed += other.failed;
        self.failed_attempts += other.failed_attempts;
        for (latency, count) in &other.latencies {
            *self.latencies.entry(*latency).or_default() += count;
        }
    }
}

impl Tallies {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.reads.merge(&other.reads);
        self.writes.merge(&other.writes);
        self.stateless.merge(&other.stateless);
        self.client.merge(&other.client);
        self.event.merge(&other.event);
    }

    pub fn all(&self) -> Tally {
        let mut all = self.reads.clone();
        all.merge(&self.writes);
        all.merge(&self.stateless);
        all
    }
}

/// The item at `index`, which is added if need be.
pub(crate) fn grown<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    items.resize_with(items.len().max(index + 1), T::default);
    &mut items[index]
}

impl Summary {
    /// The requests that were meant to start in these seconds.
    pub fn during(&self, seconds: impl RangeBounds<usize>) -> Tallies {
        let mut total = Tallies::default();
        let chosen = self.seconds.iter().enumerate().filter(|(second, _)| seconds.contains(second));
        chosen.for_each(|(_, tallies)| total.merge(tallies));
        total
    }

    pub fn is_correct(&self) -> bool {
        self.breaches.is_empty()
    }

    pub fn merge(&mut self, other: Self) {
        self.processes += other.processes;
        self.began_unix = self.began_unix.max(other.began_unix);
        self.long_stalls.extend(other.long_stalls);
        self.length_seconds = self.length_seconds.max(other.length_seconds);
        for (second, tallies) in other.seconds.iter().enumerate() {
            grown(&mut self.seconds, second).merge(tallies);
        }
        for (second, count) in other.goodput.iter().enumerate() {
            *grown(&mut self.goodput, second) += count;
        }
        other.errors.into_iter().for_each(|(error, count)| self.add_errors(error, count));
        self.objects_checked += other.objects_checked;
        self.objects_skipped += other.objects_skipped;
        self.objects_unread += other.objects_unread;
        self.calls_checked += other.calls_checked;
        for (breach, count) in other.breaches {
            *self.breaches.entry(breach).or_default() += count;
        }
        self.violations.extend(other.violations);
        self.violations.truncate(KEPT_EXAMPLES);
        self.add_stalls(&other.stalls);
    }

    /// Checks one object.
    pub fn add_history(&mut self, history: &History) {
        self.objects_checked += 1;
        self.calls_checked += history.calls.len() as u64;
        history.violations().into_iter().for_each(|violation| self.add_violation(violation));
    }

    pub(crate) fn add_errors(&mut self, error: String, count: u64) {
        let has_room = self.errors.len() < KEPT_ERRORS || self.errors.contains_key(&error);
        *self.errors.entry(if has_room { error } else { "others".into() }).or_default() += count;
    }

    pub(crate) fn add_violation(&mut self, violation: Violation) {
        *self.breaches.entry(violation.breach).or_default() += 1;
        if self.violations.len() < KEPT_EXAMPLES {
            self.violations.push(violation);
        }
    }

    pub(crate) fn add_stalls(&mut self, stalls: &[Stall]) {
        self.stalls.extend_from_slice(stalls);
        self.stalls.sort_by_key(|stall| std::cmp::Reverse(stall.length));
        self.stalls.truncate(KEPT_EXAMPLES);
    }

    /// One line for each `step` seconds.
    pub fn timeline(&self, step: usize) -> String {
        let whole_seconds = self.length_seconds as usize;
        let line = |from: usize| {
            let tallies = self.during(from..from + step);
            let all = tallies.all();
            let span = step.min(whole_seconds - from) as u64;
            let (requests, saved) = (all.requests() / span, tallies.writes.accepted / span);
            let [read, write] = [&tallies.reads, &tallies.writes].map(|tally| tally.quantile_ms(0.99));
            format!(
                "{from:>6} {requests:>11} {saved:>8} {:>8} {:>7} {read:>12.1} {write:>13.1}\n",
                all.failed_attempts, all.failed
            )
        };
        let lines: String = (0..whole_seconds).step_by(step).map(line).collect();
        format!("second  requests/s  saved/s  retried  failed  read p99 ms  write p99 ms\n{lines}")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Tallies { reads, writes, stateless, .. } = self.during(..);
        writeln!(
            f,
            "            accepted   per s  refused  retried   failed   p50 ms   p99 ms p99.9 ms   max ms"
        )?;
        for (name, tally) in [("reads", reads), ("writes", writes), ("stateless", stateless)] {
            if tally.requests() > 0 {
                let Tally { accepted, refused, failed, failed_attempts, .. } = tally;
                let rate = (accepted as f64 / self.length_seconds).round();
                write!(
                    f,
                    "{name:<9} {accepted:>10} {rate:>7} {refused:>8} {failed_attempts:>8} {failed:>8}"
                )?;
                [0.5, 0.99, 0.999, 1.0]
                    .iter()
                    .try_for_each(|share| write!(f, " {:>8.1}", tally.quantile_ms(*share)))?;
                writeln!(f)?;
            }
        }
        write!(f, "{}", EventFigures::of(self, 0..self.length_seconds as usize))?;
        self.errors.iter().try_for_each(|(error, count)| writeln!(f, "{count:>8} x {error}"))?;
        self.stalls.iter().take(3).try_for_each(|stall| writeln!(f, "Stall: {stall}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "{violation}"))?;
        write!(f, "Checked {} calls on {} objects", self.calls_checked, self.objects_checked)?;
        if self.objects_skipped > 0 {
            write!(f, " (and left out {} objects)", self.objects_skipped)?;
        }
        if self.is_correct() {
            write!(f, ": no violation")
        } else {
            write!(f, ": VIOLATIONS {:?}", self.breaches)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn writes(latencies_ms: impl Iterator<Item = u64>, failed: u64) -> Summary {
        let mut writes = Tally { failed, ..Tally::default() };
        for latency in latencies_ms {
            writes.accepted += 1;
            writes.add_latency(latency * 1000);
        }
        Summary { seconds: vec![Tallies { writes, ..Tallies::default() }], ..Summary::default() }
    }

    #[test]
    fn a_failure_counts_as_slow() {
        assert!(writes(1..=99, 1).during(..).writes.quantile_ms(0.99).is_finite());
        assert!(writes(1..=98, 2).during(..).writes.quantile_ms(0.99).is_infinite());
    }

    #[test]
    fn merged_quantiles_are_those_of_all_requests_and_never_too_low() {
        let mut summary = writes(1..=900, 0);
        let through_a_file = serde_json::to_string(&writes(901..=1000, 0)).unwrap();
        summary.merge(serde_json::from_str(&through_a_file).unwrap());
        assert!((990.0..1006.0).contains(&summary.during(..).writes.quantile_ms(0.99)));
    }

    #[test]
    fn one_process_with_a_violation_spoils_the_whole() {
        let (mut whole, mut part) = (Summary::default(), Summary::default());
        part.add_violation(Violation {
            breach: Breach::LostWrite,
            object: "cart".into(),
            evidence: String::new(),
        });
        whole.merge(serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap());
        assert!(!whole.is_correct());
    }
}
