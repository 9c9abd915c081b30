//! What polls and updates showed of the blocks, turned into reads that the blocks' ledgers can judge.
//!
//! An answer may be a second old, which is to say that it may stand for a read that began a second before its request.
//! So that is the read which is recorded, and an older answer is a `StaleAnswer` like any other.

use std::collections::HashMap;

use serde::Deserialize;

use crate::Tally;
use crate::history::{Call, Micros, Outcome};
use crate::summary::grown;
use crate::workload::seat_ledger::Part;

pub const OLDEST: Micros = 1_000_000;

/// Both by block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct Availability {
    pub versions: Vec<u64>,
    pub free: Vec<u64>,
}

/// Of those who saw the same thing, the last to ask and the first to be told are all that can be wrong.
#[derive(Clone, Copy)]
struct Span {
    last_start: Micros,
    first_end: Micros,
}

impl Span {
    fn include(&mut self, other: Self) {
        self.last_start = self.last_start.max(other.last_start);
        self.first_end = self.first_end.min(other.first_end);
    }
}

struct Poll {
    start: Micros,
    second: u32,
    answer: u32,
}

#[derive(Default)]
pub struct Sightings {
    /// Each different answer, with its number.
    answers: HashMap<Availability, (u32, Span)>,
    polls: Vec<Poll>,
}

impl Sightings {
    pub fn add_poll(&mut self, answer: Availability, second: usize, start: Micros, end: Micros) {
        let answer = self.add(answer, start, end);
        self.polls.push(Poll { start, second: second as u32, answer });
    }

    pub fn add(&mut self, answer: Availability, start: Micros, end: Micros) -> u32 {
        let (next, span) = (self.answers.len() as u32, Span { last_start: start, first_end: end });
        let (number, so_far) = self.answers.entry(answer).or_insert((next, span));
        so_far.include(span);
        *number
    }

    /// Adds the reads to each block's calls, and gives the polls' ages by second.
    ///
    /// A poll's age is how long before it began this process had heard of a later version of some block.
    pub fn add_to(
        mut self,
        blocks: &mut [Vec<Call>],
        seats: u64,
        mut garbled: impl FnMut(String),
    ) -> Vec<Tally> {
        let mut outdated = vec![Micros::MAX; self.answers.len()];
        self.answers.retain(|answer, _| {
            let is_whole = [&answer.versions, &answer.free].iter().all(|all| all.len() == blocks.len());
            if !is_whole {
                garbled(format!("{answer:?} is not of {} blocks", blocks.len()));
            }
            is_whole
        });
        for (block, calls) in blocks.iter_mut().enumerate() {
            let mut reads = HashMap::new();
            for (Availability { versions, free }, (_, span)) in &self.answers {
                reads.entry((versions[block], free[block])).or_insert(*span).include(*span);
            }
            calls.extend(reads.into_iter().map(|((version, free), span)| Call {
                start: span.last_start.saturating_sub(OLDEST),
                end: span.first_end,
                outcome: Outcome::Read(Part::AllTaken.seen(version, seats.wrapping_sub(free))),
                timed: false,
            }));
            let heard = first_heard(calls);
            for (answer, (number, _)) in &self.answers {
                let later = heard.partition_point(|(version, _)| *version <= answer.versions[block]);
                let time = &mut outdated[*number as usize];
                *time = heard.get(later).map_or(*time, |(_, end)| *end.min(time));
            }
        }
        let mut ages = Vec::<Tally>::new();
        for Poll { start, second, answer } in self.polls {
            grown(&mut ages, second as usize).add_accepted(start.saturating_sub(outdated[answer as usize]));
        }
        ages
    }
}

/// The versions that were seen, in order, each with the first time that it or a later one was.
fn first_heard(calls: &[Call]) -> Vec<(u64, Micros)> {
    let mut heard =
        Vec::from_iter(calls.iter().filter_map(|call| Some((call.outcome.seen()?.version, call.end))));
    heard.sort_unstable();
    let mut first = Micros::MAX;
    for (_, end) in heard.iter_mut().rev() {
        first = first.min(*end);
        *end = first;
    }
    heard
}
