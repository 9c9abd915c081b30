//! The seeds' faults again, on clusters that keep history.

mod common;

use leasehold_sim::Scene;

#[test]
fn history_breaks_no_promise_and_every_bookmark_leads_back() {
    common::with_each_seed(120, |seed| {
        assert_eq!(Scene::History.run(seed).err(), None, "cargo xtask sim {seed} --scene history");
    });
}
