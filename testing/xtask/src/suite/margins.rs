//! Shows the timed results that came closest to their limits, so that one is mended before it fails.

use std::{fs, path::Path};

use leasehold_testbed::Margin;

const SHOWN: usize = 15;
/// A result past this share of its limit is a bug in the product.
const THIN: f64 = 0.8;

pub fn print_closest(file: &Path) {
    let margins = closest_first(&fs::read_to_string(file).unwrap_or_default());
    if margins.is_empty() {
        return;
    }
    let thin = margins.iter().filter(|margin| margin.share() > THIN).count();
    eprintln!("Of {} timed results, {thin} took over {}% of their limits:", margins.len(), THIN * 100.0);
    for margin in margins.iter().take(SHOWN.max(thin)) {
        let Margin { test, place, took, limit } = margin;
        eprintln!("{:>5.0}%  {took:>8.2?} of {limit:<6.0?} {test} ({place})", margin.share() * 100.0);
    }
}

/// A check that a test makes again and again counts once, at its closest.
fn closest_first(lines: &str) -> Vec<Margin> {
    let mut margins: Vec<Margin> = lines.lines().flat_map(serde_json::from_str).collect();
    margins.sort_by(|one, other| other.share().total_cmp(&one.share()));
    let mut seen = std::collections::HashSet::new();
    margins.retain(|margin| seen.insert((margin.test.clone(), margin.place.clone())));
    margins
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_check_is_ranked_by_its_closest_result() {
        let line = |(test, took, limit): (&str, u64, u64)| {
            let [took, limit] = [took, limit].map(Duration::from_secs);
            serde_json::to_string(&Margin { test: test.into(), place: "a.rs:1".into(), took, limit }).unwrap()
        };
        let lines = [("cut", 1, 5), ("kill", 9, 15), ("cut", 4, 5)].map(line).join("\n");
        let ranked = Vec::from_iter(closest_first(&lines).into_iter().map(|it| (it.share(), it.test)));
        assert_eq!(ranked, [(0.8, "cut".into()), (0.6, "kill".into())]);
    }
}
