//! The order in which one function's waiters are served.
//!
//! New requests and returning ones take turns. Among the returning, whoever first came earliest goes first,
//! so an early buyer doesn't lose a whole spike to later ones. And after a spike or an outage, new requests
//! don't wait for the crowd that is still retrying.

use std::collections::{BTreeMap, VecDeque};

/// Each waiter is kept with the tick in which it arrived.
pub(super) struct Queue<Waiter> {
    new: VecDeque<(u64, Waiter)>,
    /// By first failure, and then by arrival.
    returning: BTreeMap<(u32, u64), (u64, Waiter)>,
    arrivals: u64,
    is_retries_turn: bool,
}

impl<Waiter> Default for Queue<Waiter> {
    fn default() -> Self {
        Self { new: VecDeque::new(), returning: BTreeMap::new(), arrivals: 0, is_retries_turn: false }
    }
}

impl<Waiter> Queue<Waiter> {
    pub fn len(&self) -> usize {
        self.new.len() + self.returning.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// `since` is when the request first failed.
    pub fn push(&mut self, now: u64, since: Option<u32>, waiter: Waiter) {
        self.arrivals += 1;
        match since {
            Some(since) => drop(self.returning.insert((since, self.arrivals), (now, waiter))),
            None => self.new.push_back((now, waiter)),
        }
    }

    pub fn pop(&mut self) -> Option<Waiter> {
        self.is_retries_turn = !self.returning.is_empty() && (!self.is_retries_turn || self.new.is_empty());
        let first = match self.is_retries_turn {
            true => self.returning.pop_first().map(|(_, first)| first),
            false => self.new.pop_front(),
        };
        first.map(|(_, waiter)| waiter)
    }

    /// Returns how many it dropped.
    pub fn drop_those_before(&mut self, tick: u64) -> usize {
        let before = self.len();
        self.new.drain(..self.new.partition_point(|(arrived, _)| *arrived < tick));
        self.returning.retain(|_, (arrived, _)| *arrived >= tick);
        before - self.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_and_returning_take_turns_and_the_earliest_returns_first() {
        let mut queue = Queue::default();
        queue.push(0, None, "too late");
        queue.push(0, Some(1), "too late");
        for (since, name) in [(Some(9), "late"), (Some(2), "early"), (None, "first"), (None, "second")] {
            queue.push(1, since, name);
        }
        assert_eq!(queue.drop_those_before(1), 2);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), ["early", "first", "late", "second"]);
    }
}
