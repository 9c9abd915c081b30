//! Who is next within one lane.
//!
//! Its kinds are served in proportion to what they ask. Even shares would serve a shop's writes ahead of its reads, and
//! those cost three times as much. Only a kind that asks for very little goes ahead, since that costs the others little.

use std::collections::BTreeMap;

use foldhash::HashMap;

use crate::Kind;

/// A kind is rare while so many start in its lane for each of it that comes.
const STARTS_A_RARE: u32 = 16;
/// The counts are halved at this many starts.
const REMEMBERED_STARTS: u32 = 512;

pub struct Line<Waiter> {
    /// Each by the order of arrival.
    common: BTreeMap<u64, Waiter>,
    rare: BTreeMap<u64, Waiter>,
    /// Many rare kinds must not starve the common one, so the two alternate.
    was_rare: bool,
    kinds: HashMap<Kind, Counts>,
    starts: u32,
}

#[derive(Default)]
struct Counts {
    arrivals: u32,
    parked: usize,
}

impl<Waiter> Line<Waiter> {
    pub fn new() -> Self {
        Self {
            common: BTreeMap::new(),
            rare: BTreeMap::new(),
            was_rare: false,
            kinds: HashMap::default(),
            starts: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.common.len() + self.rare.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn is_rare(&self, kind: Kind) -> bool {
        let arrivals = self.kinds.get(&kind).map_or(0, |it| it.arrivals);
        arrivals <= self.starts / STARTS_A_RARE && self.kinds.keys().any(|it| *it != kind)
    }

    pub fn count_arrival(&mut self, kind: Kind) {
        let counts = self.kinds.entry(kind).or_default();
        counts.arrivals = counts.arrivals.saturating_add(1);
    }

    pub fn parked(&mut self, kind: Kind) -> &mut usize {
        &mut self.kinds.entry(kind).or_default().parked
    }

    pub fn insert(&mut self, number: u64, is_rare: bool, waiter: Waiter) {
        if is_rare { &mut self.rare } else { &mut self.common }.insert(number, waiter);
    }

    pub fn remove(&mut self, number: u64) -> Option<Waiter> {
        self.common.remove(&number).or_else(|| self.rare.remove(&number))
    }

    /// Counts a start, which is a waiter's if there is any.
    pub fn start(&mut self, newest_first: bool) -> Option<Waiter> {
        self.starts += 1;
        if self.starts >= REMEMBERED_STARTS {
            self.starts /= 2;
            self.kinds.values_mut().for_each(|it| it.arrivals /= 2);
        }
        self.was_rare = !self.was_rare && !self.rare.is_empty() || self.common.is_empty();
        let waiters = if self.was_rare { &mut self.rare } else { &mut self.common };
        if newest_first { waiters.pop_last() } else { waiters.pop_first() }.map(|(_, waiter)| waiter)
    }
}
