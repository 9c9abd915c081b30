//! Picks the tests that a change is most likely to break. It is a quick answer, and proves nothing of the others.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Result, ensure};
use leasehold_testbed::tools::repository;

use super::TIMED;

const CLUSTER_TESTS: &str = "crates/leasehold/tests/cluster/";
/// The whole product, briefly.
const ALWAYS: &str = "tickets|deploys";
const SIMULATED: [&str; 9] = [
    "crates/bucket/",
    "crates/control/",
    "crates/coordinator/",
    "crates/log/",
    "crates/member/",
    "crates/model/",
    "crates/objects/",
    "crates/storage/",
    "testing/sim/",
];
const SOME_SEEDS: &str =
    "package(leasehold-sim) and test(/^(hundreds_of_seeds|every_scene|every_hand_over)/)";

/// How the names of a folder's tests on a cluster begin. The first row that matches holds.
const MODULES: &[(&str, &str)] = &[
    ("crates/annex/", "services::d1|isolation"),
    ("crates/api/", "tenants|wrangler|bad_input|services::secrets"),
    ("crates/assets/", "apps|wrangler|tenants::uploads"),
    ("crates/backup/", "data"),
    ("crates/bucket/", "identity|express|data::(copies|swaps|strays)"),
    ("crates/calls/", "calls"),
    ("crates/capture/", "objects::(gate|turns|undone|sizes|large)"),
    ("crates/certificates/", "ingress::acme"),
    ("crates/console/", "monitoring"),
    ("crates/control/", "placement|reports|objects::moves"),
    ("crates/coordinator/", "placement|reports|location|objects::moves|data::copies"),
    ("crates/images/", "services::images"),
    ("crates/ingress/", "ingress|objects::overload"),
    ("crates/leasehold/src/data/", "data"),
    ("crates/leasehold/src/", "settings|surroundings|bad_input|identity|monitoring|reports"),
    ("crates/leasehold/tests/apps/", "apps"),
    ("crates/leasehold/tests/differential/", "differential"),
    ("crates/log/", "objects::gate|data::(damaged|golden|swaps)|faults::damage"),
    ("crates/logbook/", "tenants::logs|traces"),
    ("crates/member/", "placement|objects::(moves|deploys)"),
    ("crates/native/", "conformance|services::(kv|r2|queues|cache)"),
    ("crates/objects/", "objects|calls::guests"),
    ("crates/outbound/", "isolation|tenants::networks"),
    ("crates/peer/", "calls::stubs|objects::moves"),
    ("crates/runtime/", "isolation|code|objects::(deploys|overload|processes)"),
    ("crates/sandbox/", "isolation"),
    ("crates/services/src/ai/", "services::ai"),
    ("crates/services/src/cache/", "services::cache"),
    ("crates/services/src/cron/", "services::cron"),
    ("crates/services/src/d1/", "services::d1"),
    ("crates/services/src/email/", "services::email"),
    ("crates/services/src/hyperdrive/", "services::hyperdrive"),
    ("crates/services/src/images/", "services::images"),
    ("crates/services/src/kv/", "services::(kv|clock|odd_values)"),
    ("crates/services/src/queue/", "services::queue"),
    ("crates/services/src/r2/", "services::r2"),
    ("crates/services/src/workflow/", "services::workflows"),
    ("crates/services/", "conformance|bindings|services::(kv|r2::|queues|clock)"),
    ("crates/storage/", "objects::(gate|alarms|moves|large)|data::(damaged|golden)|faults::damage"),
    ("crates/usage/", "tenants::usage|placement::sales"),
    ("crates/workerd/glue/mail/", "services::email"),
    ("crates/workerd/glue/workflows/", "services::workflows"),
    ("crates/workerd", "differential|calls"),
    ("testing/testbed/", "objects::gate|faults::damage"),
];

/// For nextest: the tests of the files that differ from where this branch left `branch`.
pub fn filterset(branch: &str) -> Result<String> {
    let changed = git(&["diff", "--name-only", "--no-renames", "--merge-base", branch])?
        + &git(&["ls-files", "--others", "--exclude-standard"])?;
    let sets = BTreeSet::from_iter(changed.lines().flat_map(tests_of));
    Ok(sets.into_iter().fold("none()".to_owned(), |all, set| format!("{all} or ({set})")))
}

fn git(arguments: &[&str]) -> Result<String> {
    let output = Command::new("git").args(arguments).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn tests_of(path: &str) -> Vec<String> {
    let on_clusters = |modules: &str| format!("binary_id(leasehold::cluster) and test(/^({modules})/)");
    let untimed = |modules: &str| format!("{} and not {TIMED}", on_clusters(modules));
    if path.ends_with(".md") {
        return Vec::new();
    }
    if let Some(file) = path.strip_prefix(CLUSTER_TESTS) {
        // A test that was itself changed runs even if it is timed. A folder's shared helpers have too many for that.
        let module = file.split('.').next().unwrap_or(file).replace('/', "::");
        return vec![module.strip_suffix("mod").map_or_else(|| on_clusters(&format!("{module}::")), untimed)];
    }
    if let Some(test) = path.strip_prefix("testing/sim/tests/").filter(|test| !test.contains('/')) {
        // nextest refuses the name of a program that is gone.
        let set = format!("binary_id(leasehold-sim::{})", test.trim_end_matches(".rs"));
        return Vec::from_iter(repository(path).exists().then_some(set));
    }
    let mut sets = vec![untimed(ALWAYS)];
    sets.extend(
        MODULES.iter().find(|(folder, _)| path.starts_with(folder)).map(|(_, modules)| untimed(modules)),
    );
    sets.extend(SIMULATED.iter().any(|folder| path.starts_with(folder)).then(|| SOME_SEEDS.to_owned()));
    sets.extend(own_tests(path));
    sets
}

/// The tests in a file's own package, unless that has all those on clusters, or the whole simulation.
fn own_tests(path: &str) -> Option<String> {
    let [top, folder, _] = *Vec::from_iter(path.splitn(3, '/')) else { return None };
    let is_package = repository(&format!("{top}/{folder}/Cargo.toml")).exists();
    let which = if matches!(folder, "leasehold" | "sim") { "not kind(test)" } else { "all()" };
    is_package.then(|| format!("package(/^(leasehold-)?{folder}$/) and {which} and not {TIMED}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_service_gets_its_own_tests_and_no_simulation() {
        let sets = tests_of("crates/services/src/r2/calls.rs").join("\n");
        assert!(sets.contains("^(services::r2)") && sets.contains("?services$"), "{sets}");
        assert!(!sets.contains("conformance") && !sets.contains(SOME_SEEDS), "{sets}");
    }

    #[test]
    fn the_log_gets_some_seeds() {
        assert!(tests_of("crates/log/src/writer.rs").contains(&SOME_SEEDS.to_owned()));
    }

    #[test]
    fn a_changed_test_runs_though_it_is_timed() {
        let sets = tests_of("crates/leasehold/tests/cluster/faults/cuts.rs");
        assert_eq!(sets, ["binary_id(leasehold::cluster) and test(/^(faults::cuts::)/)"]);
    }

    #[test]
    fn prose_gets_none() {
        assert!(tests_of("crates/leasehold/tests/apps/README.md").is_empty());
    }
}
