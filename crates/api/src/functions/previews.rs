//! Which hosts a function has under its tenant's: Wrangler's `workers_dev` and `preview_urls`.

use leasehold_model::{Format, catalog::Preview};
use serde::Deserialize;
use serde_json::json;

use crate::{
    auth::Call,
    envelope::{ApiError, Json, Reply, Result, ensure, ok},
    history::{Annotations, History},
    warnings,
};

/// Among a version's annotations.
pub const ALIAS: &str = "workers/alias";

pub fn of(history: &History) -> Vec<Preview> {
    let versions = history.versions.iter();
    versions.map(|it| Preview { version: it.id, alias: it.annotations.get(ALIAS).cloned() }).collect()
}

pub fn check_alias(annotations: &Annotations, function: &str) -> Result<()> {
    let Some(alias) = annotations.get(ALIAS) else { return Ok(()) };
    let longest = 62usize.saturating_sub(function.len());
    let is_valid = alias.len() <= longest
        && alias.starts_with(|first: char| first.is_ascii_lowercase())
        && alias.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    ensure(is_valid, || {
        ApiError::invalid(format!(
            "{alias:?} can't be an alias: use up to {longest} lower-case letters, digits and dashes, \
             starting with a letter"
        ))
    })
}

pub async fn show(call: Call) -> Reply {
    let function = call.latest_function()?;
    ok(json!({ "enabled": function.subdomain, "previews_enabled": function.previews.is_some() }))
}

#[derive(Deserialize)]
pub struct Subdomain {
    enabled: bool,
    /// Wrangler leaves it out if the config does, and old code must not stay public then.
    previews_enabled: Option<bool>,
}

pub async fn set(call: Call, Json(Subdomain { enabled, mut previews_enabled }): Json<Subdomain>) -> Reply {
    if call.member.format() < Format::V0_6 && previews_enabled.take() == Some(true) {
        warnings::has_no_effect("preview_urls");
    }
    let api = &call;
    let change = call.change(call.tenant.id, |mut draft| async move {
        let mut function = draft.function(api.param("function"))?;
        function.subdomain = enabled;
        function.previews = match previews_enabled {
            Some(true) => Some(of(&*api.history(&function).await?)),
            _ => None,
        };
        draft.put_function(function);
        Ok((draft, ()))
    });
    change.await?;
    show(call).await
}
