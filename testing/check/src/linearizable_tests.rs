use proptest::prelude::*;

use crate::history::Breach::*;
use crate::history::Outcome::*;
use crate::history::{Breach, Call, Entry, History, Key, Outcome, Seen};

/// A register whose value is the key of its last write.
fn seen(version: u64, value: Key) -> Seen {
    Seen { version, part: 0, value }
}

fn history(ledger: &[Key], calls: &[(u64, u64, Outcome)]) -> History {
    History {
        object: "register".into(),
        calls: calls.iter().map(|&(start, end, outcome)| Call { start, end, outcome, timed: true }).collect(),
        ledger: ledger.iter().map(|&key| Entry { key: Some(key), sets: vec![(0, key)] }).collect(),
    }
}

fn breaches(ledger: &[Key], calls: &[(u64, u64, Outcome)]) -> Vec<Breach> {
    let mut breaches: Vec<_> = history(ledger, calls).violations().iter().map(|found| found.breach).collect();
    breaches.sort();
    breaches.dedup();
    breaches
}

#[test]
fn a_read_during_a_write_may_see_either_state() {
    let calls = [(0, 9, Wrote(7, seen(1, 7))), (1, 5, Read(seen(1, 7))), (4, 6, Read(seen(0, 0)))];
    assert_eq!(breaches(&[7], &calls), []);
}

#[test]
fn a_write_in_doubt_may_take_effect_late_or_never() {
    let calls = [(0, 1, InDoubt(7)), (0, 1, InDoubt(8)), (2, 3, Read(seen(0, 0))), (4, 5, Read(seen(1, 7)))];
    assert_eq!(breaches(&[7], &calls), []);
    assert_eq!(breaches(&[7], &[(0, 1, RefusedInDoubt(7, seen(0, 0)))]), []);
}

#[test]
fn a_confirmed_write_must_be_in_the_ledger() {
    assert!(breaches(&[], &[(0, 1, Wrote(7, seen(1, 7)))]).contains(&LostWrite));
    let overwritten = [(0, 1, Wrote(7, seen(1, 7))), (2, 3, Wrote(8, seen(1, 8)))];
    assert!(breaches(&[8], &overwritten).contains(&LostWrite));
}

#[test]
fn a_read_must_see_what_was_confirmed_or_read_before_it() {
    assert_eq!(breaches(&[7], &[(0, 1, Wrote(7, seen(1, 7))), (2, 3, Read(seen(0, 0)))]), [StaleAnswer]);
    let flicker = [(0, 1, InDoubt(7)), (2, 3, Read(seen(1, 7))), (4, 5, Refused(seen(0, 0)))];
    assert_eq!(breaches(&[7], &flicker), [StaleAnswer]);
}

#[test]
fn an_unconfirmed_write_that_was_seen_must_last() {
    let calls = [(0, 1, InDoubt(7)), (0, 2, Read(seen(1, 7))), (2, 3, Wrote(8, seen(1, 8)))];
    assert_eq!(breaches(&[8], &calls), [ForkedState]);
}

#[test]
fn a_write_takes_effect_at_most_once_and_only_if_sent() {
    assert_eq!(breaches(&[7, 7], &[(0, 1, InDoubt(7))]), [RepeatedWrite]);
    assert_eq!(breaches(&[7], &[(0, 1, Refused(seen(0, 0)))]), [PhantomWrite]);
    assert_eq!(breaches(&[7], &[(0, 1, Read(seen(1, 7))), (2, 3, InDoubt(7))]), [StaleAnswer]);
}

/// The definition, by search: some order of the calls respects real time, gives every answer and ends in
/// the ledger.
fn search(ledger: &[Key], applied: &[Key], left: &[(u64, u64, Outcome)]) -> bool {
    if left.iter().all(|(_, _, outcome)| matches!(outcome, InDoubt(_))) && applied == ledger {
        return true;
    }
    (0..left.len()).any(|index| {
        let mut rest = left.to_vec();
        let (start, _, outcome) = rest.remove(index);
        let mut applied = applied.to_vec();
        if let Wrote(key, _) | InDoubt(key) = outcome {
            applied.push(key);
        }
        let state = seen(applied.len() as u64, applied.last().copied().unwrap_or(0));
        rest.iter().all(|&(_, end, other)| matches!(other, InDoubt(_)) || end >= start)
            && outcome.seen().is_none_or(|claim| claim == state)
            && search(ledger, &applied, &rest)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// Answers mostly agree with the ledger, so that real time decides, and both verdicts are common.
    #[test]
    fn the_verdict_is_that_of_an_exhaustive_search(
        ledger in prop::sample::subsequence(vec![1, 2, 3], 0..=3).prop_shuffle(),
        shapes in prop::collection::vec((0..8u64, 0..8u64, any::<bool>(), 0..=3u64, prop::bool::weighted(0.05)), 3..7),
    ) {
        let calls: Vec<_> = (1..).zip(shapes).map(|(key, (start, length, doubt, version, wrong))| {
            let position = ledger.iter().position(|&entry| entry == key).map(|index| index as u64 + 1);
            let outcome = match position {
                _ if key > 3 => {
                    let version = version.min(ledger.len() as u64);
                    let value = ledger[..version as usize].last().copied().unwrap_or(0);
                    Read(seen(version, value + u64::from(wrong)))
                }
                _ if wrong => Wrote(key, seen(version, key)),
                Some(position) if !doubt => Wrote(key, seen(position, key)),
                _ => InDoubt(key),
            };
            (start, start + length, outcome)
        }).collect();
        prop_assert_eq!(breaches(&ledger, &calls).is_empty(), search(&ledger, &[], &calls));
    }
}
