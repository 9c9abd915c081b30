//! What many traces add up to: the phases of the typical request and of the slowest, and the nodes that kept the slowest waiting.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Outcome, Phase, Trace};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Breakdown {
    pub traces: usize,
    pub typical: Band,
    pub slowest: Band,
    /// Worst first.
    pub culprits: Vec<Culprit>,
}

/// Means over the requests between two quantiles of their time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Band {
    pub phases_ms: BTreeMap<Phase, f64>,
    /// Those that were abandoned, or got an error.
    pub failed_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Culprit {
    pub node: Arc<str>,
    /// Its part of all the time that the slowest requests took.
    pub share: f64,
    /// Where most of that went.
    pub phase: Phase,
}

impl Band {
    pub fn ms(&self) -> f64 {
        self.phases_ms.values().sum()
    }

    fn of(members: &[(&Trace, f64)]) -> Self {
        let mut band = Self::default();
        for (trace, share) in members {
            band.failed_share += if trace.outcome == Outcome::Ok { 0.0 } else { *share };
            for part in &trace.parts {
                *band.phases_ms.entry(part.phase).or_default() += share * f64::from(part.micros) / 1e3;
            }
        }
        band
    }
}

impl Breakdown {
    pub const TYPICAL: Range<f64> = 0.4..0.6;
    pub const SLOWEST: Range<f64> = 0.99..1.0;

    /// Requests that were shed are left out, since they would make an overload look quick.
    pub fn of<'a>(traces: impl IntoIterator<Item = &'a Trace>) -> Self {
        let mut traces = Vec::from_iter(traces.into_iter().filter(|trace| trace.outcome != Outcome::Shed));
        traces.sort_by_cached_key(|trace| trace.micros());
        let slowest = between(&traces, Self::SLOWEST);
        Self {
            traces: traces.len(),
            typical: Band::of(&between(&traces, Self::TYPICAL)),
            slowest: Band::of(&slowest),
            culprits: culprits(&slowest),
        }
    }
}

/// Each comes with its share of the band. One at its edge counts for the part of its weight that is inside.
fn between<'a>(sorted: &[&'a Trace], quantiles: Range<f64>) -> Vec<(&'a Trace, f64)> {
    let (all, mut below) = (sorted.iter().map(|trace| trace.weight).sum::<f64>(), 0.0);
    let members = sorted.iter().filter_map(|trace| {
        let from = f64::max(below / all, quantiles.start);
        below += trace.weight;
        let inside = f64::min(below / all, quantiles.end) - from;
        (inside > 0.0).then_some((*trace, inside / (quantiles.end - quantiles.start)))
    });
    members.collect()
}

fn culprits(members: &[(&Trace, f64)]) -> Vec<Culprit> {
    let mut nodes = BTreeMap::<&Arc<str>, BTreeMap<Phase, f64>>::new();
    for (trace, share) in members {
        for part in &trace.parts {
            *nodes.entry(&part.node).or_default().entry(part.phase).or_default() +=
                share * f64::from(part.micros);
        }
    }
    let all: f64 = nodes.values().flat_map(BTreeMap::values).sum();
    let culprits = nodes.into_iter().filter_map(|(node, phases)| {
        let (phase, _) = phases.iter().max_by(|(_, a), (_, b)| a.total_cmp(b))?;
        Some(Culprit { node: node.clone(), share: phases.values().sum::<f64>() / all, phase: *phase })
    });
    let mut culprits = Vec::from_iter(culprits);
    culprits.sort_by(|a, b| b.share.total_cmp(&a.share));
    culprits
}
