//! The run's only source of chance: SplitMix64, written out so that no upgrade changes a seed.
//!
//! Whoever rolls has dice of their own. With one sequence for all, a single request that the product gained would
//! give every seed other faults and other calls.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use crate::ProcessId;

/// Those who roll beside the plot, which is the cluster's shape and its faults.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Schedule,
    Clients,
    /// The nodes that deploys enter at.
    Deploys,
    /// How long messages take, from one process to another.
    Link(ProcessId, ProcessId),
    /// What befalls one process's requests to one store.
    Store(ProcessId, ProcessId),
    /// A process's clock, and the numbers that the product asks for.
    Product(ProcessId),
    /// What a node's objects do.
    Objects(ProcessId),
    Disk(ProcessId),
}

impl Stream {
    pub(crate) fn dice(self, seed: u64) -> Dice {
        let name = match self {
            Self::Schedule => [0, 0, 0],
            Self::Clients => [1, 0, 0],
            Self::Deploys => [2, 0, 0],
            Self::Link(from, to) => [3, from.0, to.0],
            Self::Store(process, store) => [4, process.0, store.0],
            Self::Product(process) => [5, process.0, 0],
            Self::Objects(node) => [6, node.0, 0],
            Self::Disk(node) => [7, node.0, 0],
        };
        name.into_iter().fold(Dice::new(seed), |dice, part| Dice::new(dice.next() ^ part as u64))
    }
}

pub struct Dice(AtomicU64);

impl Dice {
    const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

    pub fn new(seed: u64) -> Self {
        // Mixed first, or two seeds could give one sequence at an offset.
        Self(Self(seed.into()).next().into())
    }

    /// Dice for work whose number of rolls depends on what the product does. It costs these one roll.
    pub fn fork(&self) -> Self {
        Self::new(self.next())
    }

    pub fn next(&self) -> u64 {
        let mut mixed = self.0.fetch_add(Self::STEP, Ordering::Relaxed).wrapping_add(Self::STEP);
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub fn within(&self, range: Range<u64>) -> u64 {
        range.start + self.next() % (range.end - range.start)
    }

    pub fn per_mille(&self, chance: u64) -> bool {
        self.within(0..1000) < chance
    }

    pub fn pick<T: Clone>(&self, items: &[T]) -> T {
        items[self.within(0..items.len() as u64) as usize].clone()
    }

    /// One roll, even if there is nothing to pick.
    pub fn any<T: Clone>(&self, items: &[T]) -> Option<T> {
        Some(items[self.next().checked_rem(items.len() as u64)? as usize].clone())
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.within(range.start * 1000..range.end * 1000))
    }
}
