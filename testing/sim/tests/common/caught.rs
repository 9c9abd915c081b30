use leasehold_model::set_flaw;
use leasehold_sim::Violation;

/// Seeds are searched, since any change to the code changes what a seed does.
pub fn assert_is_caught(flaw: &'static str, run: impl Fn(u64) -> Result<(), Violation>) {
    let run_with = |flaw, seed| (set_flaw(flaw), run(seed)).1;
    let caught = (0..500).find_map(|seed| Some((seed, run_with(Some(flaw), seed).err()?)));
    let (seed, violation) = caught.unwrap_or_else(|| panic!("{flaw} is not caught"));
    println!("{flaw}: seed {seed}: {}", violation.what);
    assert_eq!(run_with(None, seed), Ok(()), "seed {seed} fails without {flaw} too");
}
