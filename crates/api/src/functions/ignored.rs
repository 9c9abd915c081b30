//! What a function has that is accepted, so that a config deploys unedited, and has no effect.
//! The answer to an upload names it, as Wrangler prints it, and so does the function's log.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
};

use leasehold_model::{Format, catalog::Function, version::Binding};
use serde::Deserialize;
use serde_json::{Value, json};

use super::bindings::Declared;
use crate::{
    auth::Call,
    envelope::Result,
    history::{History, Uploaded},
    warnings::{self, listing},
};

/// Among a version's annotations: what its upload was told.
pub const ANNOTATION: &str = "leasehold/warning";
/// The same for the requests that followed, whose answers Wrangler doesn't show.
pub const LATER_ANNOTATION: &str = "leasehold/later-warning";
const LONGEST_LATER_BYTES: usize = 4096;
/// Cloudflare calls these, and nothing here does.
pub const UNCALLED_HANDLERS: [&str; 3] = ["tail", "tailStream", "trace"];

#[derive(Default, Deserialize)]
pub struct Observability {
    enabled: Option<bool>,
    head_sampling_rate: Option<f64>,
    logs: Option<Sampling>,
    traces: Option<Sampling>,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct Sampling {
    enabled: Option<bool>,
    head_sampling_rate: Option<f64>,
}

impl Observability {
    /// Leaves out what the cluster can't do, with a warning.
    pub fn possible(mut self, call: &Call) -> Self {
        let can_trace = call.runtimes.has_collector() && call.member.format() >= Format::V0_6;
        if self.traces.take_if(|it| it.enabled == Some(true) && !can_trace).is_some() {
            warnings::has_no_effect("observability.traces");
        }
        self
    }

    pub fn apply(&self, function: &mut Function) {
        let share = |part: Option<Sampling>, is_on: Option<bool>| {
            let Sampling { enabled, head_sampling_rate } = part.unwrap_or_default();
            let share = head_sampling_rate.or(self.head_sampling_rate).unwrap_or(1.0);
            enabled.or(is_on)?.then_some(share.clamp(0.0, 1.0))
        };
        function.logged_share = share(self.logs, self.enabled);
        function.traced_share = share(self.traces, None).filter(|share| *share > 0.0);
    }
}

/// For the upload that is the current request, once all of it has been read. `of_assets` are whole sentences.
pub fn upload_warning(
    call: &Call,
    bindings: &BTreeMap<String, Declared>,
    of_assets: Vec<String>,
) -> Option<String> {
    let mut uncollected = Vec::new();
    let (mut missing, mut unset) = (Vec::new(), Vec::new());
    for (name, binding) in bindings {
        match binding {
            Declared::Ready(Binding::Missing { kind }) => missing.push(format!("{name} ({kind})")),
            Declared::Platform { wanted, .. } if wanted.needs_collector => uncollected.push(name.clone()),
            Declared::Platform { r#type, .. } if call.routes.unset.contains(&r#type.as_str()) => {
                unset.push(format!("{name} ({type})"));
            }
            _ => {}
        }
    }
    uncollected.retain(|_| !call.runtimes.has_collector());
    let sentences = [
        warnings::about_settings(warnings::settings()),
        listing("These have no effect until the operator names a collector", uncollected),
        listing("These bindings will throw until the operator names a server for them", unset),
        listing("Leasehold lacks these bindings, which will throw when they are used", missing),
    ];
    joined(sentences.into_iter().flatten().chain(of_assets))
}

fn joined(sentences: impl IntoIterator<Item = String>) -> Option<String> {
    Some(Vec::from_iter(sentences).join(" ")).filter(|text| !text.is_empty())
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

/// A version that only changes a secret keeps the settings of the one before.
fn is_upload(version: &Uploaded) -> bool {
    version.annotations.get("workers/triggered_by").is_none_or(|cause| cause != "secret")
}

/// All that there is to say of the latest upload.
pub fn warning(history: &History) -> Option<String> {
    let Uploaded { annotations, handlers, .. } = history.versions.iter().find(|it| is_upload(it))?;
    let uncalled = handlers.iter().filter(|name| UNCALLED_HANDLERS.contains(&name.as_str())).cloned();
    let kept = [ANNOTATION, LATER_ANNOTATION].into_iter().filter_map(|key| annotations.get(key).cloned());
    joined(kept.chain(listing("Leasehold never calls these handlers", uncalled)))
}

/// Adds a request's settings that have no effect to what is said of its function's latest upload.
pub async fn keep_later(call: &Call, settings: BTreeSet<String>) -> Result<()> {
    let news = |history: &History| {
        let said = warning(history).unwrap_or_default();
        let is_new = |name: &&String| !said.split([' ', ',']).any(|word| word.trim_end_matches('.') == *name);
        let is_full = said.len() > LONGEST_LATER_BYTES;
        warnings::about_settings(settings.iter().filter(is_new).cloned()).filter(|_| !is_full)
    };
    let Ok(function) = call.latest_function() else { return Ok(()) };
    let Some(sentence) = &news(&*call.history(&function).await?) else { return Ok(()) };
    let change = call.change(call.tenant.id, |mut draft| async move {
        let function = draft.function(call.param("function"))?;
        let mut history = History::clone(&*call.history(&function).await?);
        if let Some(upload) = history.versions.iter_mut().find(|it| is_upload(it)) {
            let sentences = upload.annotations.remove(LATER_ANNOTATION).into_iter().chain([sentence.clone()]);
            upload.annotations.extend(joined(sentences).map(|text| (LATER_ANNOTATION.into(), text)));
        }
        call.put_history(&mut draft, function, history).await?;
        Ok((draft, ()))
    });
    change.await?;
    call.runtimes.warn(&*call.latest_version().await?, sentence.clone());
    Ok(())
}
