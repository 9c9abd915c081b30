//! The writer's safety, with no clock and no store: which slots count as saved, and which may be trimmed.
//!
//! Each slot gets one verdict, in any order. Only the unbroken run of slots that are ours is saved, so nothing after a
//! seal ever is. Hedging and listings decide only how soon a verdict comes.

use std::collections::VecDeque;

use leasehold_model::{Slot, flaw};

/// No slot is sent this far past the saved prefix. A sealer's stride outgrows it.
pub const MAX_WINDOW: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    /// The right store has our bytes in the slot.
    Ours,
    /// It has a seal there, or another writer's bytes.
    Taken,
}

struct Open<T> {
    verdict: Option<Verdict>,
    /// What the slot's header says.
    saved_through: Slot,
    details: T,
}

/// `T` is what the writer keeps about a slot until it is saved.
pub(super) struct Prefix<T> {
    saved_through: Slot,
    trimmable: Slot,
    /// The slots from `saved_through` on.
    open: VecDeque<Open<T>>,
}

impl<T> Default for Prefix<T> {
    fn default() -> Self {
        Self { saved_through: Slot(0), trimmable: Slot(0), open: VecDeque::new() }
    }
}

impl<T> Prefix<T> {
    /// Every slot below this one is saved.
    pub fn saved_through(&self) -> Slot {
        self.saved_through
    }

    /// The highest `saved_through` in a saved slot's header. A sealer can tell that slots below it were trimmed rather
    /// than never written.
    pub fn trimmable(&self) -> Slot {
        self.trimmable
    }

    pub fn in_flight(&self) -> usize {
        self.open.len()
    }

    pub fn next_slot(&self) -> Slot {
        Slot(self.saved_through.0 + self.open.len() as u64)
    }

    pub fn is_deposed(&self) -> bool {
        self.open.front().is_some_and(|oldest| oldest.verdict == Some(Verdict::Taken))
    }

    /// Takes the next slot. Its header must have the present [`Self::saved_through`].
    pub fn append(&mut self, details: T) -> Slot {
        assert!(self.open.len() < MAX_WINDOW, "appended to a log without waiting for room");
        let slot = self.next_slot();
        self.open.push_back(Open { verdict: None, saved_through: self.saved_through, details });
        slot
    }

    /// Returns the slots that this saves, in order.
    pub fn decide(&mut self, slot: Slot, verdict: Verdict) -> Vec<(Slot, T)> {
        let Some(index) = self.index_of(slot) else { return Vec::new() };
        let earlier = self.open[index].verdict.replace(verdict);
        assert!(earlier.is_none(), "a slot has one verdict");
        if verdict == Verdict::Ours && flaw("confirm-out-of-order") {
            self.open.iter_mut().take(index).for_each(|open| open.verdict = Some(verdict));
        }
        let mut saved = Vec::new();
        while let Some(open) = self.open.pop_front_if(|open| open.verdict == Some(Verdict::Ours)) {
            saved.push((self.saved_through, open.details));
            (self.saved_through, self.trimmable) = (self.saved_through.next(), open.saved_through);
        }
        saved
    }

    /// The slots that are not yet saved, in order.
    pub fn unsaved(&self) -> impl Iterator<Item = &T> {
        self.open.iter().map(|open| &open.details)
    }

    /// Those of them that wait only for an earlier one.
    pub fn ours(&self) -> impl Iterator<Item = &T> {
        self.open.iter().filter(|open| open.verdict == Some(Verdict::Ours)).map(|open| &open.details)
    }

    pub fn get(&self, slot: Slot) -> Option<&T> {
        Some(&self.open[self.index_of(slot)?].details)
    }

    /// `None` once the slot has its verdict.
    pub fn undecided(&mut self, slot: Slot) -> Option<&mut T> {
        let open = self.index_of(slot).map(|index| &mut self.open[index])?;
        open.verdict.is_none().then_some(&mut open.details)
    }

    fn index_of(&self, slot: Slot) -> Option<usize> {
        Some(slot.0.checked_sub(self.saved_through.0)? as usize).filter(|index| *index < self.open.len())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index};

    use super::*;

    proptest! {
        #[test]
        fn only_an_unbroken_run_of_our_slots_is_saved(steps: Vec<Option<(Index, u8)>>) {
            let (mut prefix, mut slots, mut saved) = (Prefix::default(), Vec::new(), Vec::new());
            for step in steps {
                let waiting = Vec::from_iter((0..slots.len()).filter(|slot| matches!(slots[*slot], (None, _))));
                match step.filter(|_| !waiting.is_empty()) {
                    Some((which, luck)) => {
                        let (slot, verdict) = (*which.get(&waiting), if luck < 8 { Verdict::Taken } else { Verdict::Ours });
                        slots[slot].0 = Some(verdict);
                        saved.extend(prefix.decide(Slot(slot as u64), verdict));
                    }
                    None if prefix.in_flight() < MAX_WINDOW => {
                        prop_assert_eq!(prefix.append(slots.len()), Slot(slots.len() as u64));
                        slots.push((None, prefix.saved_through()));
                    }
                    None => {}
                }
                let run = slots.iter().take_while(|(verdict, _)| *verdict == Some(Verdict::Ours)).count();
                prop_assert_eq!(&saved, &Vec::from_iter((0..run).map(|slot| (Slot(slot as u64), slot))));
                prop_assert_eq!(prefix.saved_through(), Slot(run as u64));
                prop_assert_eq!(prefix.is_deposed(), slots.get(run).is_some_and(|it| it.0 == Some(Verdict::Taken)));
                prop_assert_eq!(prefix.trimmable(), slots[..run].iter().map(|it| it.1).max().unwrap_or_default());
            }
        }
    }
}
