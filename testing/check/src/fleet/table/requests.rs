//! The typical request and the slowest, by phase, beside the least that a write could take.

use std::fmt;

use leasehold_timing::{Breakdown, Phase};

use super::{Window, cell, quantile, write_table};

/// Stock workerd's time for a write's handler, and again for its objects: `cargo xtask bench many-tenants` has the floor.
const STOCK_MS: f64 = 1.0;

impl Window<'_> {
    /// `None` is the way from the client to the entry and back.
    fn limit_ms(&self, phase: Option<Phase>) -> f64 {
        match phase {
            None | Some(Phase::Calling) => {
                quantile(self.table.records.iter().filter_map(|it| it.round_trip_ms), 0.5)
            }
            Some(Phase::Handler | Phase::Object) => STOCK_MS,
            Some(Phase::Put) => {
                // A wait that began before its batch was sent has the whole put.
                let pairs = self.writes.iter().flat_map(|trace| trace.parts.windows(2));
                let whole = pairs.filter(|it| {
                    matches!(it[0].phase, Phase::Batching | Phase::Scribe) && it[1].phase == Phase::Put
                });
                quantile(whole.map(|pair| f64::from(pair[1].micros) / 1e3), 0.1)
            }
            _ => f64::NAN,
        }
    }

    pub(super) fn write_phases(&self, f: &mut fmt::Formatter, writes: &Breakdown) -> fmt::Result {
        if writes.traces == 0 {
            return writeln!(f, "No node traced a write.\n");
        }
        let (reads, seen) =
            (Breakdown::of(self.reads.iter().copied()), self.table.summary.during(self.seconds.clone()));
        let columns = [
            (&writes.typical, seen.writes.mean_ms(Breakdown::TYPICAL)),
            (&writes.slowest, seen.writes.mean_ms(Breakdown::SLOWEST)),
            (&reads.typical, seen.reads.mean_ms(Breakdown::TYPICAL)),
        ];
        let row = |name: &str, [write, slowest, read]: [f64; 3], limit: f64| {
            format!(
                "{name} | {} | {} | {} | {}",
                cell(write, 1),
                cell(slowest, 1),
                cell(limit, 1),
                cell(read, 1)
            )
        };
        let mut rows = Vec::new();
        for &phase in Phase::ALL {
            let times = columns.map(|(band, _)| band.phases_ms.get(&phase).copied().unwrap_or_default());
            if times.iter().any(|ms| *ms >= 0.05) || !self.limit_ms(Some(phase)).is_nan() {
                rows.push(row(phase.meaning(), times, self.limit_ms(Some(phase))));
            }
        }
        let limits = Phase::ALL.iter().copied().map(Some).chain([None]).map(|phase| self.limit_ms(phase));
        rows.extend([
            row("One attempt, at its entry", columns.map(|(band, _)| band.ms()), f64::NAN),
            row(
                "The rest: client to entry, and retries",
                columns.map(|(band, all)| all - band.ms()),
                self.limit_ms(None),
            ),
            row(
                "**In all, at the client**",
                columns.map(|(_, all)| all),
                limits.filter(|ms| !ms.is_nan()).sum(),
            ),
        ]);
        write_table(
            f,
            "Phase, mean ms | The typical write | The slowest 1% | The limit | The typical read",
            rows,
        )?;
        let (traces, failed) = (writes.traces, writes.slowest.failed_share * 100.0);
        writeln!(
            f,
            "From {traces} traces of writes. Of the slowest, {failed:.0}% were abandoned or got an error.\n"
        )
    }
}
