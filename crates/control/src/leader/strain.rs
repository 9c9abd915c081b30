//! Tells a few nodes' faults from a fleet that is merely slow.
//!
//! Machines fail one at a time, and overload comes to all at once. Acting on overload feeds it:
//!
//! 1. Saturated nodes are late, and the latest of them are expired.
//! 2. Their heirs, as saturated, start processes and restore objects, and are later still.
//!
//! So while more than a few nodes have lately been in trouble, every verdict waits for [`PATIENCE`].
//! A slow node gets a word in by then, and a dead rack or region does not. If even that is
//! too short, nodes keep coming back from long silences, and then the silent get up to [`LAST_CHANCE`], or
//! a little longer than the living have lately needed.
//! Overload spreads, so trouble that stays with a few nodes is theirs, however often they come back.
//! Safety needs none of this, since waiting longer is always safe.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use leasehold_model::{Incarnation, Tick};

use super::{Leader, leases::Lease};
use crate::{EXPIRY, timing::SUSPICION};

/// How long a fault must last in a strained fleet. It leaves time to move a region in 15 s.
const PATIENCE: Duration = Duration::from_secs(7);
/// How long a node may be silent in a fleet that is swamped. It leaves time to move a node in 15 s.
const LAST_CHANCE: Duration = Duration::from_secs(11);
/// There, a node is taken for dead only if it has been silent for this much longer than any that came back.
const LEEWAY: Duration = Duration::from_secs(2);
/// The dead are buried in the end, whatever the living do.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// How long a node's return shows that. It is under [`PATIENCE`], so that a cut which has healed
/// doesn't slow the verdict on the next.
const RETURN_COUNTS_FOR: Duration = Duration::from_secs(6);
/// How long trouble counts, from when it began or ended. It outlasts [`PATIENCE`].
const MEMORY: Duration = Duration::from_secs(10);
/// This many nodes in trouble, and one more for each hundred, can be coincidence.
const COINCIDENCE: usize = 3;
/// Overload reaches more nodes than that in this time.
const SPREADS_IN: Duration = Duration::from_secs(4);

/// One kind of trouble, across the fleet.
#[derive(Default)]
pub(super) struct Strain {
    cases: BTreeMap<Incarnation, Case>,
    is_high: bool,
    /// It has long stayed with a few nodes, and at least as many have had none.
    is_confined: bool,
}

/// The silences that nodes have come back from, though they could have been expired: when each ended,
/// and how long it was.
#[derive(Default)]
pub(super) struct Returns(VecDeque<(Tick, Duration)>);

impl Returns {
    pub fn note(&mut self, now: Tick, silence: Duration) {
        self.0.extend((silence >= EXPIRY).then_some((now, silence)));
    }

    /// How long to wait for a verdict, if nodes keep coming back.
    fn last_chance(&self, fleet: usize) -> Option<Duration> {
        let longest = self.0.iter().map(|(_, silence)| *silence).max()?;
        // Two such silences may follow each other with no renewal between.
        let wait = (2 * longest).min(LAST_CHANCE).max(longest + LEEWAY).clamp(PATIENCE, LONGEST_WAIT);
        (2 * self.0.len() > coincidence(fleet)).then_some(wait)
    }
}

fn coincidence(fleet: usize) -> usize {
    COINCIDENCE + fleet / 100
}

struct Case {
    began: Tick,
    changed: Tick,
    is_open: bool,
    /// The node has come through once, which shows that trouble here need not mean death.
    has_recovered: bool,
}

impl Strain {
    pub fn is_high(&self) -> bool {
        self.is_high
    }

    pub fn is_confined(&self) -> bool {
        self.is_confined
    }

    /// How long to wait before acting on what would usually take `usual`.
    fn patience(&self, usual: Duration) -> Duration {
        if self.is_high { PATIENCE } else { usual }
    }

    /// `nodes` says of every node that counts whether it is in trouble now.
    fn observe(&mut self, now: Tick, nodes: impl ExactSizeIterator<Item = (Incarnation, bool)>) {
        let fleet = nodes.len();
        let (mut steady, mut before) = (0, std::mem::take(&mut self.cases));
        for (node, is_open) in nodes {
            let case = match before.remove(&node) {
                Some(case) if case.is_open == is_open => case,
                Some(case) => Case { changed: now, is_open, has_recovered: true, ..case },
                None if is_open => Case { began: now, changed: now, is_open, has_recovered: false },
                None => {
                    steady += 1;
                    continue;
                }
            };
            self.cases.insert(node, case);
        }
        let ended = |(node, case)| (node, Case { is_open: false, has_recovered: false, ..case });
        self.cases.extend(before.into_iter().map(ended));
        // A node that stays in trouble, as behind a bucket that is down, must not slow verdicts for good.
        let is_recent = |case: &Case| now - case.changed < MEMORY;
        self.cases.retain(|_, case| case.is_open || is_recent(case));
        let recent = || self.cases.values().filter(|case| is_recent(case));
        self.is_confined = self.cases.len() <= coincidence(fleet).min(steady)
            && recent().any(|case| case.has_recovered && now - case.began >= SPREADS_IN);
        let count: usize = recent().map(|case| 1 + usize::from(case.has_recovered)).sum();
        self.is_high = count > coincidence(fleet) && !self.is_confined;
    }
}

impl Leader {
    /// How long a node must be silent, if that is usually `usual`.
    pub(super) fn longest_silence(&self, usual: Duration) -> Duration {
        self.last_chance().unwrap_or(self.silences.patience(usual))
    }

    /// The same for a stalled log, a bad disk or peers' complaints.
    pub(super) fn longest_ailment(&self, usual: Duration) -> Duration {
        self.last_chance().unwrap_or(self.ailments.patience(usual))
    }

    fn last_chance(&self) -> Option<Duration> {
        self.returns.last_chance(self.leases.len()).filter(|_| !self.silences.is_confined)
    }

    pub(super) fn measure_strain(&mut self, now: Tick) {
        while self.returns.0.pop_front_if(|(at, _)| now - *at >= RETURN_COUNTS_FOR).is_some() {}
        let was_high = self.silences.is_high;
        let judge = |(node, lease): (&Incarnation, &Lease)| {
            let is_late = lease.is_suspect(now);
            let is_ailing = is_late || lease.log_lag >= SUSPICION || lease.is_impugned();
            ((*node, is_late), (*node, is_ailing))
        };
        let counted = self.leases.iter().filter(|(node, _)| !self.is_on_probation(now, **node));
        let (late, ailing): (Vec<_>, Vec<_>) = counted.map(judge).unzip();
        self.silences.observe(now, late.into_iter());
        self.ailments.observe(now, ailing.into_iter());
        if self.silences.is_high != was_high {
            let expiry = self.silences.patience(EXPIRY);
            tracing::warn!(?expiry, "the number of late nodes has changed how long a silent one is given");
            metrics::gauge!("leasehold_coordinator_strained").set(u8::from(!was_high));
        }
    }
}
