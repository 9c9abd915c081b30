//! What one event adds to a summary, and its figures for some seconds of a run.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Summary, Tallies, Tally};

/// Buyers' requests count as writes, and polls as reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventTallies {
    /// How old polls' answers were.
    pub ages: Tally,
    /// From a person's arrival until they had a place.
    pub joins: Tally,
    /// From when an update was due until a person had it or a later one, for each person.
    pub updates: Tally,
}

impl EventTallies {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.ages.merge(&other.ages);
        self.joins.merge(&other.joins);
        self.updates.merge(&other.updates);
    }
}

/// Empty for any other workload. Shown as a table in Markdown.
pub struct EventFigures(pub Vec<(&'static str, f64)>);

impl EventFigures {
    pub fn of(summary: &Summary, seconds: Range<usize>) -> Self {
        let EventTallies { ages, joins, .. } = summary.during(..).event;
        if ages.requests() + joins.requests() == 0 {
            return Self(Vec::new());
        }
        let Tallies { reads: polls, writes, event, client, .. } = summary.during(seconds.clone());
        let (length, joins) = (seconds.len() as f64, summary.during(..seconds.end).event.joins);
        let updates =
            summary.seconds.iter().take(seconds.end).skip(seconds.start).map(|it| &it.event.updates);
        let mut last = Vec::from_iter(updates.filter(|it| it.requests() > 0).map(|it| it.quantile_ms(1.0)));
        last.sort_by(f64::total_cmp);
        let measured =
            |tally: &Tally, share| if tally.requests() > 0 { tally.quantile_ms(share) } else { f64::NAN };
        let figures = [
            ("saved writes/s", writes.accepted as f64 / length),
            ("write p50 ms", measured(&writes, 0.5)),
            ("write p99 ms", measured(&writes, 0.99)),
            ("writes that failed", writes.failed as f64),
            ("polls answered/s", polls.accepted as f64 / length),
            ("polls that failed/s", polls.failed as f64 / length),
            ("poll p50 ms", measured(&polls, 0.5)),
            ("poll p99 ms", measured(&polls, 0.99)),
            ("poll's age p50 ms", measured(&event.ages, 0.5)),
            ("oldest poll ms", measured(&event.ages, 1.0)),
            ("people with a place", joins.accepted as f64),
            ("people with none", joins.failed as f64),
            ("joining p99 ms", measured(&joins, 0.99)),
            ("update p50 ms", measured(&event.updates, 0.5)),
            ("update p99 ms", measured(&event.updates, 0.99)),
            ("last receiver, median update ms", last.get(last.len() / 2).copied().unwrap_or(f64::NAN)),
            ("last receiver, worst update ms", last.last().copied().unwrap_or(f64::NAN)),
            ("updates never heard", event.updates.failed as f64),
            ("% sent late by the clients", client.late_percent()),
            ("attempts with no connection", client.unsent as f64),
        ];
        Self(figures.into_iter().filter(|(_, value)| !value.is_nan()).collect())
    }
}

impl fmt::Display for EventFigures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        writeln!(f, "| {:<31} | {:>9} |\n| {:-<31} | {:->9} |", "One event", "", "", ":")?;
        for (name, value) in &self.0 {
            let decimals = usize::from(*value < 100.0 && value.fract() > 0.0);
            let cell = if value.is_finite() { format!("{value:.decimals$}") } else { "Never".into() };
            writeln!(f, "| {name:<31} | {cell:>9} |")?;
        }
        writeln!(f)
    }
}
