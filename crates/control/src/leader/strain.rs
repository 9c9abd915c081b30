//! Tells a few nodes' faults from a fleet that is merely slow.
//!
//! Machines fail one at a time, and overload comes to all at once. Acting on overload feeds it:
//!
//! 1. Saturated nodes are late, and the latest of them are expired.
//! 2. Their heirs, as saturated, start processes and restore objects, and are later still.
//!
//! So while more than a few nodes have lately been in trouble, every verdict waits for [`PATIENCE`].
//! A slow node gets a word in by then, and a dead rack or region does not. Safety needs none of
//! this, since waiting longer is always safe.

use std::{collections::BTreeMap, time::Duration};

use leasehold_model::{Incarnation, Tick};

use super::Leader;
use crate::timing::SUSPICION;

/// How long a fault must last in a strained fleet. It leaves time to move a region in 15 s.
pub(super) const PATIENCE: Duration = Duration::from_secs(7);
/// How long trouble counts, from when it began or ended. It outlasts [`PATIENCE`].
const MEMORY: Duration = Duration::from_secs(10);
/// This many nodes in trouble, and one more for each hundred, can be coincidence.
const COINCIDENCE: usize = 3;

/// One kind of trouble, across the fleet.
#[derive(Default)]
pub(super) struct Strain {
    cases: BTreeMap<Incarnation, Case>,
    is_high: bool,
}

struct Case {
    changed: Tick,
    is_open: bool,
    /// The node has come through once, which shows that trouble here need not mean death.
    has_recovered: bool,
}

impl Strain {
    pub fn is_high(&self) -> bool {
        self.is_high
    }

    /// How long to wait before acting on what would usually take `usual`.
    pub fn patience(&self, usual: Duration) -> Duration {
        if self.is_high { PATIENCE } else { usual }
    }

    /// `nodes` says of every live node whether it is in trouble now.
    fn observe(&mut self, now: Tick, nodes: impl ExactSizeIterator<Item = (Incarnation, bool)>) {
        let limit = COINCIDENCE + nodes.len() / 100;
        let mut before = std::mem::take(&mut self.cases);
        for (node, is_open) in nodes {
            let case = match before.remove(&node) {
                Some(case) if case.is_open == is_open => case,
                Some(_) => Case { changed: now, is_open, has_recovered: true },
                None if is_open => Case { changed: now, is_open, has_recovered: false },
                None => continue,
            };
            self.cases.insert(node, case);
        }
        self.cases.extend(before.into_iter().map(|(node, case)| (node, Case { is_open: false, ..case })));
        // A node that stays in trouble, as behind a bucket that is down, must not slow verdicts for good.
        let is_recent = |case: &Case| now - case.changed < MEMORY;
        self.cases.retain(|_, case| case.is_open || is_recent(case));
        let recent = self.cases.values().filter(|case| is_recent(case));
        self.is_high = recent.map(|case| 1 + usize::from(case.has_recovered)).sum::<usize>() > limit;
    }
}

impl Leader {
    pub(super) fn measure_strain(&mut self, now: Tick) {
        let was_high = self.silences.is_high;
        self.silences.observe(now, self.leases.iter().map(|(node, lease)| (*node, lease.is_suspect(now))));
        let ailing = self.leases.iter().map(|(node, lease)| {
            (*node, lease.is_suspect(now) || lease.log_lag >= SUSPICION || lease.is_impugned())
        });
        self.ailments.observe(now, ailing);
        if self.silences.is_high != was_high {
            let expiry = self.silences.patience(crate::EXPIRY);
            tracing::warn!(?expiry, "the number of late nodes has changed how long a silent one is given");
            metrics::gauge!("leasehold_coordinator_strained").set(u8::from(!was_high));
        }
    }
}
