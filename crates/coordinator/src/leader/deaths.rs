//! Ends a lease at once when the node's process is proved to have ended.
//!
//! A lease is waited out only because its holder may still answer reads. The node's *herald* speaks only after the kernel
//! has closed that process's files, and all output leaves through that process. So its word is as good as a surrender.
//!
//! A copy of a running machine has a herald too, which speaks for the wrong process:
//!
//! 1. The machine is copied with its memory, and the original goes on renewing.
//! 2. The copy is resumed, and its node is killed.
//!
//! So renewals are numbered. The herald must know of the latest, and no lease may be running whose number came twice.

use std::collections::BTreeSet;

use leasehold_control::EXPIRY;
use leasehold_model::{Incarnation, Tick, flaw};

use super::Leader;

/// Renewals overlap, so one may be overtaken. One that is this far behind counts as a repeat.
const REMEMBERED: usize = 16;

/// One incarnation's renewals in this term.
#[derive(Default)]
pub(super) struct Renewals {
    latest: BTreeSet<u64>,
    /// When a number last came again, as it would from a second process.
    repeated_at: Option<Tick>,
}

impl Renewals {
    pub fn hear(&mut self, now: Tick, number: u64) {
        let is_new = self.latest.insert(number);
        let forgotten = if self.latest.len() > REMEMBERED { self.latest.pop_first() } else { None };
        if !is_new || forgotten == Some(number) {
            self.repeated_at = Some(now);
        }
    }

    fn end_with(&self, now: Tick, last: u64) -> bool {
        self.latest.last().is_some_and(|highest| *highest <= last || flaw("any-herald-counts"))
            && self.repeated_at.is_none_or(|at| now - at >= EXPIRY)
    }
}

impl Leader {
    /// A word that doesn't count is dropped, and the lease runs out as usual.
    pub fn died(&mut self, now: Tick, node: Incarnation, last_renewal: u64) {
        if self.leases.get(&node).is_some_and(|lease| lease.renewals.end_with(now, last_renewal)) {
            self.expire(now, node, "its process has ended");
        }
    }
}
