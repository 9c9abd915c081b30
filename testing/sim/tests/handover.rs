//! The hand-over of objects, against a modelled process.

mod common;

use leasehold_sim::run_hand_over;

const SEEDS: u64 = 10_000;

#[test]
fn every_hand_over_keeps_its_promises() {
    let left = common::with_each_seed(SEEDS, |seed| {
        run_hand_over(seed, true)
            .unwrap_or_else(|violation| panic!("seed {seed}, hibernating: {violation:?}"));
        run_hand_over(seed, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"))
    });
    let total = |which: usize| left.iter().map(|counts| counts[which] as u64).sum::<u64>();
    assert!(
        total(0) > SEEDS / 2 && total(1) > SEEDS / 2,
        "{} left with files, {} without",
        total(0),
        total(1)
    );
}

#[cfg(feature = "flaws")]
#[test]
fn every_broken_hand_over_is_caught() {
    for (flaw, _) in leasehold_sim::HAND_OVER_FLAWS {
        leasehold_model::set_flaw(Some(flaw));
        let caught =
            (0..SEEDS).find_map(|seed| Some((seed, run_hand_over(seed, flaw == "aborts-unlisted").err()?)));
        let (seed, violation) = caught.unwrap_or_else(|| panic!("{flaw} is not caught"));
        println!("{flaw}: seed {seed}: {}", violation.what);
    }
}
