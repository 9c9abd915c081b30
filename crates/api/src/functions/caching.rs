//! Wrangler's `cache` setting, at the top of a config and for each of its `exports`.

use leasehold_model::{
    Format,
    version::{Caching, Code},
};
use serde::Deserialize;

use super::classes::Exports;
use crate::{auth::Call, warnings};

#[derive(Clone, Copy, Deserialize)]
pub struct Options {
    enabled: bool,
    #[serde(default)]
    cross_version_cache: bool,
}

/// Leaves out what the cluster can't do, with a warning.
pub fn read(call: &Call, top: Option<Options>, exports: &Exports, code: &Code) -> Option<Caching> {
    let named =
        exports.iter().filter(|(name, it)| *name != "default" && it.cache.is_some_and(|it| it.enabled));
    named.for_each(|(name, _)| warnings::has_no_effect(&format!("exports.{name}.cache")));
    let default = exports.get("default").and_then(|it| it.cache);
    // Wherever it is named, the code may call `ctx.cache`.
    let is_named = top.is_some() || exports.values().any(|it| it.cache.is_some());
    let is_on = default.or(top).is_some_and(|it| it.enabled) && !matches!(code, Code::None);
    if call.member.format() < Format::V0_6 {
        if is_on {
            warnings::has_no_effect("cache");
        }
        return None;
    }
    is_named.then(|| Caching { is_on, is_across_versions: top.is_some_and(|it| it.cross_version_cache) })
}
