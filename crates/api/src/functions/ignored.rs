//! Settings and bindings that are accepted, so that a config deploys unedited, and have no effect.
//! The answer to an upload names them, as Wrangler prints it, and so does the function's log.

use std::{collections::BTreeMap, fmt::Display};

use leasehold_model::version::Binding;
use serde::Deserialize;
use serde_json::{Value, json};

use super::bindings::Declared;
use crate::history::History;

/// Among a version's annotations.
pub const ANNOTATION: &str = "leasehold/warning";
const MOST_BINDINGS_NAMED: usize = 16;

/// The fields of an upload's metadata that hold them.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Settings {
    cache_options: Value,
    limits: Value,
    logpush: Value,
    pub observability: Value,
    placement: Value,
}

impl Settings {
    pub fn warning(&self, bindings: &BTreeMap<String, Declared>, has_collector: bool) -> Option<String> {
        let Self { cache_options, limits, logpush, observability, placement } = self;
        let settings = [
            ("cache", cache_options["enabled"] == true),
            ("limits.subrequests", !limits["subrequests"].is_null()),
            ("logpush", *logpush == true),
            ("observability.traces", observability["traces"]["enabled"] == true),
            ("placement", placement.is_object() && placement["mode"] != "off"),
        ];
        let ignored = settings.into_iter().filter(|(_, is_set)| *is_set).map(|(name, _)| name.to_owned());
        let mut uncollected = Vec::from_iter(logged_share(observability).map(|_| "observability".to_owned()));
        let mut missing = Vec::new();
        for (name, binding) in bindings {
            match binding {
                Declared::Ready(Binding::Missing { kind }) => missing.push(format!("{name} ({kind})")),
                Declared::Ready(Binding::Analytics { .. }) => uncollected.push(name.clone()),
                _ => {}
            }
        }
        uncollected.retain(|_| !has_collector);
        let lists = [
            ("These settings have no effect on Leasehold", ignored.collect()),
            ("These have no effect until the operator names a collector", uncollected),
            ("Leasehold lacks these bindings, which will throw when they are used", missing),
        ];
        let sentences = lists.iter().filter(|(_, names)| !names.is_empty()).map(|(what, names)| {
            let (named, others) = names.split_at(names.len().min(MOST_BINDINGS_NAMED));
            format!("{what}: {}{}.", named.join(", "), if others.is_empty() { "" } else { " and more" })
        });
        Some(Vec::from_iter(sentences).join(" ")).filter(|text| !text.is_empty())
    }
}

/// The share of log lines that an `observability` setting asks for, if it is on.
pub fn logged_share(observability: &Value) -> Option<f64> {
    let field =
        |name| [&observability["logs"][name], &observability[name]].into_iter().find(|it| !it.is_null());
    let share = field("head_sampling_rate").and_then(Value::as_f64).unwrap_or(1.0);
    (*field("enabled")? == true).then_some(share.clamp(0.0, 1.0))
}

/// An upload's `startup_time_ms`, with a warning for Wrangler's user.
///
/// Wrangler ignores the `messages` of a successful answer. This is the one field that every release prints
/// after each kind of upload, between "Worker Startup Time:" and "ms".
pub fn startup_time_for_wrangler(startup_ms: impl Display, warning: &str) -> Value {
    json!(format!(
        "{startup_ms} ms\nWARNING: {warning}\nThe upload was accepted, and its code started in {startup_ms}"
    ))
}

/// What was said of the latest upload. A version that only changes a secret keeps its settings.
pub fn warning(history: &History) -> Option<&String> {
    let mut annotations = history.versions.iter().map(|version| &version.annotations);
    annotations
        .find(|it| it.get("workers/triggered_by").is_none_or(|cause| cause != "secret"))?
        .get(ANNOTATION)
}
