//! One report for a whole fleet's run: each phase's figures, each lost node's stall, and the clients' health.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use super::{LongStall, Loss, Watched};
use crate::{Summary, Tallies};

/// A stall of a lost node's object is put down to that loss if it begins within this long of it.
const LOSS_SECONDS: f64 = 30.0;
/// A call may have begun this long before the last renewal that was seen.
const LEAD_SECONDS: f64 = 1.0;
const FAILOVER_SECONDS: f64 = 4.0;

pub struct Phases<'a> {
    pub summary: &'a Summary,
    pub watched: &'a Watched,
    /// The seconds at which phases after the first begin.
    pub starts: &'a [usize],
}

impl Phases<'_> {
    fn second_of(&self, loss: &Loss) -> f64 {
        loss.time - self.summary.began_unix
    }

    fn is_caused_by(&self, long: &LongStall, loss: &Loss) -> bool {
        let owned = |shard: &u32| loss.shards.iter().any(|(start, end)| (start..end).contains(&shard));
        (-LEAD_SECONDS..LOSS_SECONDS).contains(&(long.stall.from.as_secs_f64() - self.second_of(loss)))
            && long.shards.iter().any(owned)
    }

    fn stalls_of(&self, loss: &Loss) -> impl Iterator<Item = &LongStall> {
        self.summary.long_stalls.iter().filter(move |long| self.is_caused_by(long, loss))
    }

    /// From a loss until the first moment after the failover at which none of its objects is stalled.
    fn outage(&self, loss: &Loss) -> Range<usize> {
        let mut stalls: Vec<_> = self.stalls_of(loss).map(|long| &long.stall).collect();
        stalls.sort_by_key(|stall| stall.from);
        let end = stalls.iter().fold(self.second_of(loss) + FAILOVER_SECONDS, |end, stall| {
            if stall.from.as_secs_f64() > end {
                end
            } else {
                end.max((stall.from + stall.length).as_secs_f64())
            }
        });
        (self.second_of(loss) - LEAD_SECONDS) as usize..end.ceil() as usize
    }

    /// How fast a running total grew.
    fn growth(&self, totals: &BTreeMap<u64, u64>, seconds: &Range<usize>) -> f64 {
        let unix = |second: usize| self.summary.began_unix as u64 + second as u64;
        let looks: Vec<_> = totals.range(unix(seconds.start)..=unix(seconds.end)).collect();
        let (grown, time) = looks.windows(2).fold((0, 0), |(grown, time), pair| {
            (grown + pair[1].1.saturating_sub(*pair[0].1), time + pair[1].0 - pair[0].0)
        });
        grown as f64 / time as f64
    }

    fn write_phase(&self, f: &mut fmt::Formatter, seconds: Range<usize>) -> fmt::Result {
        let outages: Vec<_> = self.watched.losses.iter().map(|loss| self.outage(loss)).collect();
        let mut calm = Tallies::default();
        for second in seconds.clone().filter(|second| !outages.iter().any(|outage| outage.contains(second))) {
            calm.merge(&self.summary.during(second..=second));
        }
        let (tallies, length) = (self.summary.during(seconds.clone()), seconds.len() as f64);
        let (all, Tallies { writes, client, .. }) = (tallies.all(), &tallies);
        writeln!(
            f,
            "{:>9} {:>10.0} {:>8.0} {:>7.1} {:>8.1} {:>8.1} {:>8} {:>7} {:>7.0} {:>7.1} | {:>6.2} {:>6.0} {:>7}",
            format!("{}-{}", seconds.start, seconds.end),
            (all.requests() - all.failed) as f64 / length,
            writes.accepted as f64 / length,
            writes.quantile_ms(0.5),
            writes.quantile_ms(0.99),
            if calm.writes.requests() > 0 { calm.writes.quantile_ms(0.99) } else { f64::NAN },
            all.failed_attempts,
            all.failed,
            self.growth(&self.watched.puts, &seconds),
            self.growth(&self.watched.shards_moved, &seconds),
            client.late_percent(),
            client.busiest * 100.0,
            client.unsent,
        )
    }
}

impl fmt::Display for Phases<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:30}write ms{:55}| {} clients", "", "", self.summary.processes)?;
        writeln!(
            f,
            "  seconds  answers/s  saved/s     p50      p99 calm p99  retried  failed  puts/s moves/s | late %  CPU %  unsent"
        )?;
        let end = self.summary.length_seconds as usize;
        let mut bounds: Vec<_> =
            self.starts.iter().copied().filter(|start| *start < end).chain([0, end]).collect();
        bounds.sort_unstable();
        bounds.dedup();
        bounds.windows(2).try_for_each(|pair| self.write_phase(f, pair[0]..pair[1]))?;

        let describe = |stalls: Vec<&LongStall>| match stalls.iter().max_by_key(|long| long.stall.length) {
            Some(longest) => format!("{} stalls of 1 s or more, the longest {}", stalls.len(), longest.stall),
            None => "no stall of 1 s or more".into(),
        };
        writeln!(f, "Nodes expired: {}", self.watched.losses.len())?;
        for loss in &self.watched.losses {
            let shards: u32 = loss.shards.iter().map(|(start, end)| end - start).sum();
            let stalls = describe(self.stalls_of(loss).collect());
            writeln!(f, "  {} at {:.0} s, with {shards} shards: {stalls}", loss.node, self.second_of(loss))?;
        }
        let is_other =
            |long: &&LongStall| !self.watched.losses.iter().any(|loss| self.is_caused_by(long, loss));
        let (unknown, others) = self
            .summary
            .long_stalls
            .iter()
            .filter(is_other)
            .partition::<Vec<_>, _>(|long| long.shards.is_empty());
        if !unknown.is_empty() {
            writeln!(f, "Objects that were not located: {}", describe(unknown))?;
        }
        writeln!(f, "Other objects: {}", describe(others))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Stall;

    #[test]
    fn a_stall_is_a_lost_nodes_only_on_its_shards_and_near_its_loss() {
        let long = |from, length, shard| {
            let [from, length] = [from, length].map(Duration::from_secs);
            LongStall {
                stall: Stall { object: "cart".into(), from, length, writes: true },
                shards: vec![shard],
            }
        };
        let long_stalls = vec![long(50, 4, 7), long(50, 9, 8), long(10, 6, 7), long(90, 7, 7)];
        let summary = Summary { began_unix: 1000.0, long_stalls, ..Summary::default() };
        let losses = vec![Loss { node: "n1".into(), time: 1049.0, shards: vec![(0, 8)] }];
        let report =
            Phases { summary: &summary, watched: &Watched { losses, ..Watched::default() }, starts: &[] }
                .to_string();
        assert!(
            report.contains("n1 at 49 s, with 8 shards: 1 stalls of 1 s or more, the longest 4.00s"),
            "{report}"
        );
        assert!(report.contains("Other objects: 3 stalls of 1 s or more, the longest 9.00s"), "{report}");
    }
}
