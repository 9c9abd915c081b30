//! Wrangler's `code_update_strategy`, which comes with an upload or a deployment.

use leasehold_model::{Format, catalog::CodeUpdate};
use serde::Deserialize;

use crate::{
    auth::Call,
    envelope::{ApiError, Result, ensure},
    warnings,
};

/// Wrangler sends this for a config that says nothing, so it can't stand for a user's wish.
const DEFAULT_DELAY_SECONDS: f64 = 300.0;
const LONGEST_DELAY_SECONDS: f64 = 86_400.0;

#[derive(Clone, Copy, Deserialize)]
pub struct Strategy {
    mode: Mode,
    max_delay: Option<f64>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Mode {
    Immediate,
    Deferred,
}

pub fn read(call: &Call, strategy: Option<Strategy>) -> Result<Option<CodeUpdate>> {
    let Some(Strategy { mode, max_delay }) = strategy else { return Ok(None) };
    let seconds = max_delay.unwrap_or(DEFAULT_DELAY_SECONDS);
    ensure((0.0..=LONGEST_DELAY_SECONDS).contains(&seconds), || {
        ApiError::invalid(format!(
            "code_update_strategy.max_delay must be from 0 to {LONGEST_DELAY_SECONDS} seconds"
        ))
    })?;
    let mut update = match mode {
        Mode::Immediate => Some(CodeUpdate::Immediate),
        Mode::Deferred if seconds == DEFAULT_DELAY_SECONDS => None,
        Mode::Deferred => Some(CodeUpdate::Deferred { most_ms: (seconds * 1e3).round() as u32 }),
    };
    if update.take_if(|_| call.member.format() < Format::V0_6).is_some() {
        warnings::has_no_effect("code_update_strategy");
    }
    Ok(update)
}
