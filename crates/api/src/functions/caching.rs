//! Wrangler's `cache` setting, at the top of a config and for each of its `exports`.

use std::collections::BTreeMap;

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

/// `Some` wherever the config names it, since the code may then call `ctx.cache`. Before format 5 it gives a warning.
pub fn read(call: &Call, top: Option<Options>, exports: &Exports, code: &Code) -> Option<Caching> {
    let entrypoints =
        BTreeMap::from_iter(exports.iter().filter_map(|(name, it)| Some((name.clone(), it.cache?.enabled))));
    let is_on = top.is_some_and(|it| it.enabled);
    if call.member.format() < Format::V0_6 {
        if is_on || entrypoints.values().any(|is_on| *is_on) {
            warnings::has_no_effect("cache");
        }
        return None;
    }
    let is_named = (top.is_some() || !entrypoints.is_empty()) && !matches!(code, Code::None);
    is_named.then(|| Caching {
        is_on,
        is_across_versions: top.is_some_and(|it| it.cross_version_cache),
        entrypoints,
    })
}
