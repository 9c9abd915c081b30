//! The terms that a cluster's state has come through.
//!
//! A copy of the control bucket that goes on forks the cluster's history, and both lines then count epochs from the same
//! number. Only their terms tell them apart:
//!
//! ```text
//!                 ┌── term 2, id a7: epochs 2, 3, 4    abandoned
//! term 1: epoch 1 ┤
//!                 └── term 2, id 3c: epoch 2           the copy, which has confirmed writes
//! ```

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Framed, wire_struct};

/// A term's number, and the random id of the claim that won it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermId(pub u64, pub u64);

wire_struct!(TermId { 0, 1 });

/// The latest terms in which shards were assigned. A node saves it before it adopts any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Descent {
    /// It says nothing of the terms below this number.
    since: u64,
    /// The last is the line's own latest. The others are in order.
    terms: Arc<Vec<TermId>>,
}

wire_struct!(Descent { since, terms });

impl Framed for Descent {
    const MAGIC: [u8; 3] = *b"LHG";
}

impl Descent {
    pub(crate) const PART: &str = "descent";
    const MOST_TERMS: usize = 256;

    /// One that has forgotten all terms below this number.
    pub fn since(since: u64) -> Self {
        Self { since, terms: Arc::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    pub fn last(&self) -> Option<TermId> {
        self.terms.last().copied()
    }

    pub fn followed_by(mut self, term: TermId) -> Self {
        let terms = Arc::make_mut(&mut self.terms);
        terms.retain(|earlier| *earlier != term);
        terms.sort();
        terms.dedup();
        let forgotten = terms.drain(..(terms.len() + 1).saturating_sub(Self::MOST_TERMS));
        self.since = forgotten.map(|term| term.0 + 1).fold(self.since, u64::max);
        terms.push(term);
        self
    }

    /// This line, once it has taken over what another has left. A damaged descent has no terms, and adds nothing.
    pub fn joined_by(mut self, other: &Self) -> Self {
        let Some(last) = self.last().filter(|_| !other.is_empty()) else { return self };
        self.since = self.since.max(other.since);
        Arc::make_mut(&mut self.terms).extend(other.terms.iter());
        self.followed_by(last)
    }

    /// Whether this line is known not to have come through a term.
    pub fn excludes(&self, term: TermId) -> bool {
        term.0 >= self.since && !self.terms.contains(&term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_is_joined_keeps_its_last_term_and_excludes_none_of_the_others() {
        let line =
            |id, terms| (1..=terms).fold(Descent::default(), |it, term| it.followed_by(TermId(term, id)));
        for terms in [2, 5, 300] {
            let joined = line(0, 3).joined_by(&line(1, terms)).joined_by(&Descent::since(u64::MAX));
            assert_eq!(joined.last(), Some(TermId(3, 0)));
            assert!((1..=3).all(|term| !joined.excludes(TermId(term, 0))));
            assert!((1..=terms).all(|term| !joined.excludes(TermId(term, 1))));
            assert!(joined.excludes(TermId(terms, 2)) && joined.terms.len() <= Descent::MOST_TERMS);
            assert_eq!(joined.clone().joined_by(&line(1, terms)), joined);
        }
    }

    #[test]
    fn a_term_that_is_forgotten_is_not_excluded() {
        let descent = (1..=300).fold(Descent::default(), |it, term| it.followed_by(TermId(2 * term, term)));
        assert_eq!(descent.terms.len(), Descent::MOST_TERMS);
        assert!((1..=300).all(|term| !descent.excludes(TermId(2 * term, term))));
        assert!(!descent.excludes(TermId(2, 0)));
        assert!([TermId(599, 0), TermId(600, 0), TermId(601, 0)].into_iter().all(|it| descent.excludes(it)));
    }
}
