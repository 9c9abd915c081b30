//! Which version of a gradual deployment takes a request.

use http::HeaderMap;
use leasehold_model::{VersionId, catalog::Function};
use sfv::{Dictionary, ListEntry, Parser};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Requests with one key get one version, on every node.
const KEY: &str = "cloudflare-workers-version-key";
/// Names a deployed version for each of some functions. Like Cloudflare, we pass over any other.
const OVERRIDES: &str = "cloudflare-workers-version-overrides";

pub const VERSION_HEADERS: [&str; 2] = [KEY, OVERRIDES];

pub fn choose_version(function: &Function, headers: &HeaderMap) -> Option<VersionId> {
    if function.deployment.len() < 2 {
        return function.primary_version();
    }
    let keyed = |key: &[u8]| xxh3_64_with_seed(key, xxh3_64(&function.id.0)) as f64 / u64::MAX as f64;
    let draw = || headers.get(KEY).map_or_else(rand::random, |key| keyed(key.as_bytes()));
    overridden(function, headers).or_else(|| function.version_at(draw()))
}

fn overridden(function: &Function, headers: &HeaderMap) -> Option<VersionId> {
    let lines: Vec<_> = headers.get_all(OVERRIDES).iter().map(|line| line.as_bytes()).collect();
    let overrides: Dictionary = Parser::new(&lines.join(&b',')).parse().ok()?;
    let (_, entry) = overrides.iter().find(|(name, _)| name.as_str() == function.name)?;
    let ListEntry::Item(item) = entry else { return None };
    let wanted = item.bare_item.as_string()?.as_str().replace('-', "").parse().ok()?;
    function.deployment.iter().map(|(version, _)| *version).find(|version| *version == wanted)
}

#[cfg(test)]
mod tests {
    use leasehold_model::{FunctionId, TenantId};

    use super::*;

    const OLD: VersionId = VersionId([0xaa; 16]);
    const NEW: VersionId = VersionId([0xbb; 16]);

    fn chosen(new_percent: f64, name: &'static str, value: &str) -> VersionId {
        let mut deployment = vec![(OLD, 100.0 - new_percent), (NEW, new_percent)];
        deployment.sort_by(|a, b| b.1.total_cmp(&a.1));
        let function =
            Function { deployment, ..Function::new(FunctionId([1; 16]), TenantId([1; 16]), "shop") };
        let mut headers = HeaderMap::new();
        headers.insert(name, value.parse().unwrap());
        choose_version(&function, &headers).unwrap()
    }

    #[test]
    fn a_key_moves_to_the_new_version_once_and_stays() {
        let mut moved = Vec::new();
        for percent in [10.0, 40.0, 60.0, 90.0] {
            let now: Vec<_> =
                (0..1000).filter(|n| chosen(percent, KEY, &format!("user-{n}")) == NEW).collect();
            assert!((now.len() as f64 / 10.0 - percent).abs() < 5.0, "{} at {percent}%", now.len());
            assert!(moved.iter().all(|user| now.contains(user)));
            moved = now;
        }
    }

    #[test]
    fn an_override_reaches_only_a_deployed_version_of_the_function_that_it_names() {
        let new = "bbbbbbbb-bbbb-bbbb-bbbb-bbbbbbbbbbbb";
        assert_eq!(chosen(0.0, OVERRIDES, &format!("cart=\"x\", shop=\"{new}\"")), NEW);
        for other in
            [format!("cart=\"{new}\""), format!("shop={new}"), format!("shop=\"{}\"", "c".repeat(32))]
        {
            assert_eq!(chosen(0.0, OVERRIDES, &other), OLD, "{other}");
        }
    }
}
