//! Decides whether a history is linearizable in the order of its ledger.
//!
//! It is, exactly when each answer matches the ledger replayed to the answer's version, each write is in
//! the ledger as often as its outcome allows, and no call is ordered before one that ended before it began.

use std::collections::HashMap;

use crate::history::{Breach, Call, History, Key, Micros, Outcome, Violation};

/// A call's place in the order. The write that made a version comes before the reads of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    version: u64,
    read: bool,
}

struct Placed<'a> {
    place: Place,
    /// A write in doubt never ends.
    end: Micros,
    call: &'a Call,
}

impl History {
    pub fn violations(&self) -> Vec<Violation> {
        let mut found = Vec::new();
        let mut report =
            |breach, evidence| found.push(Violation { breach, object: self.object.clone(), evidence });
        let mut order = self.place_writes(&mut report);
        for call in self.calls.iter().filter(|call| !matches!(call.outcome, Outcome::Wrote(..))) {
            let place = call.outcome.seen().map(|seen| Place { version: seen.version, read: true });
            order.extend(place.map(|place| Placed { place, end: call.end, call }));
        }
        order.sort_by_key(|placed| placed.place);
        self.replay(&mut report);
        check_real_time(&order, &mut report);
        found
    }

    fn place_writes(&self, report: &mut impl FnMut(Breach, String)) -> Vec<Placed<'_>> {
        let mut unclaimed: HashMap<Key, u64> = HashMap::new();
        for (version, entry) in (1..).zip(&self.ledger) {
            let Some(key) = entry.key else { continue };
            if let Some(first) = unclaimed.insert(key, version) {
                report(Breach::RepeatedWrite, format!("write {key} made versions {first} and {version}"));
            }
        }
        let mut order = Vec::with_capacity(self.calls.len());
        for call in &self.calls {
            let (version, end) = match call.outcome {
                Outcome::Wrote(key, seen) => {
                    unclaimed.remove(&key);
                    let entry = seen.version.checked_sub(1).and_then(|index| self.ledger.get(index as usize));
                    if entry.is_none_or(|entry| entry.key != Some(key)) {
                        report(Breach::LostWrite, format!("{call:?}, but there the ledger has {entry:?}"));
                    }
                    (Some(seen.version), call.end)
                }
                Outcome::InDoubt(key) | Outcome::RefusedInDoubt(key, _) => {
                    (unclaimed.remove(&key), Micros::MAX)
                }
                _ => continue,
            };
            order.extend(version.map(|version| Placed { place: Place { version, read: false }, end, call }));
        }
        for (key, version) in unclaimed {
            report(Breach::PhantomWrite, format!("write {key} made version {version}"));
        }
        order
    }

    fn replay(&self, report: &mut impl FnMut(Breach, String)) {
        let mut claims: Vec<_> =
            self.calls.iter().filter_map(|call| Some((call.outcome.seen()?, call))).collect();
        claims.sort_by_key(|(seen, _)| seen.version);
        let (mut state, mut version) = (HashMap::new(), 0);
        for (seen, call) in claims {
            let Some(entries) = self.ledger.get(version..seen.version as usize) else {
                report(
                    Breach::ForkedState,
                    format!("{call:?}, but the ledger ends at {}", self.ledger.len()),
                );
                continue;
            };
            state.extend(entries.iter().flat_map(|entry| entry.sets.iter().copied()));
            version = seen.version as usize;
            let value = state.get(&seen.part).copied().unwrap_or(0);
            if value != seen.value {
                report(Breach::ForkedState, format!("{call:?}, but by the ledger the value was {value}"));
            }
        }
    }
}

fn check_real_time(order: &[Placed], report: &mut impl FnMut(Breach, String)) {
    // Of the calls at later places, the one that ended first.
    let mut first_end: Option<&Placed> = None;
    for peers in order.chunk_by(|a, b| a.place == b.place).rev() {
        for Placed { call, .. } in peers {
            if let Some(later) = first_end.filter(|later| later.end < call.start) {
                report(Breach::StaleAnswer, format!("{call:?} began after the end of {:?}", later.call));
            }
        }
        first_end = first_end.into_iter().chain(peers).min_by_key(|placed| placed.end);
    }
}

#[cfg(test)]
#[path = "linearizable_tests.rs"]
mod tests;
