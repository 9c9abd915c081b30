//! What a request asked for and won't get. No field is ignored in silence: one that the type which
//! reads the body has no place for is a warning, at any depth, unless it is listed here as harmless.
//!
//! A request's warnings are in its answer's `messages` and the node's log. Wrangler shows neither, so
//! [`ignored`](crate::functions::ignored) also keeps those that are about a function.

use std::{collections::BTreeSet, fmt::Display};

use axum::{
    extract::{FromRequestParts, Request, State},
    middleware::Next,
    response::Response,
};
use leasehold_model::json::from_javascript;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_ignored::Path;
use serde_json::Value;

use crate::{Api, auth::Call, functions::ignored};

const MOST_NAMED: usize = 16;
const LONGEST_NAME_BYTES: usize = 100;

tokio::task_local! {
    static NO_EFFECT: Mutex<BTreeSet<String>>;
}

/// Whether a field asks for nothing, or for what happens anyway.
fn is_harmless(path: &str, value: &Value) -> bool {
    match path {
        // Hosts are granted by the operator, so there are no zones, DNS records or scopes.
        "zone_id" | "zone_name" | "origins.zone_id" | "origins.zone_name" => true,
        "override_scope" | "override_existing_dns_record" => true,
        // Wrangler sends them unasked, for Cloudflare's dashboard.
        "package_dependencies" => true,
        "operationName" => true,
        "strategy" => value == "percentage",
        _ => match value {
            Value::Null | Value::Bool(false) => true,
            Value::Array(items) => items.is_empty(),
            Value::Object(fields) => fields.is_empty() || value["enabled"] == false || value["mode"] == "off",
            _ => false,
        },
    }
}

/// Its name, which leaves out places in lists, and its JSON pointer.
fn locate(path: &Path) -> (String, String) {
    match path {
        Path::Root => Default::default(),
        Path::Map { parent, key } => {
            let (name, pointer) = locate(parent);
            let name = if name.is_empty() { key.clone() } else { format!("{name}.{key}") };
            (name, format!("{pointer}/{}", key.replace('~', "~0").replace('/', "~1")))
        }
        Path::Seq { parent, index } => {
            let (name, pointer) = locate(parent);
            (name, format!("{pointer}/{index}"))
        }
        Path::Some { parent } | Path::NewtypeStruct { parent } | Path::NewtypeVariant { parent } => {
            locate(parent)
        }
    }
}

/// A body, and the fields of it that were not read and ask for something.
pub fn read<T: DeserializeOwned>(text: &[u8]) -> serde_json::Result<(T, BTreeSet<String>)> {
    let (mut whole, mut unread) = (None, BTreeSet::new());
    let mut reader = serde_json::Deserializer::from_slice(text);
    let read = serde_ignored::deserialize(&mut reader, |path| {
        if unread.len() > MOST_NAMED {
            return;
        }
        let (name, pointer) = locate(&path);
        let whole: &Value = whole.get_or_insert_with(|| from_javascript(text).unwrap_or_default());
        if !whole.pointer(&pointer).is_some_and(|value| is_harmless(&name, value)) {
            unread.insert(name);
        }
    })?;
    reader.end()?;
    Ok((read, unread))
}

/// Notes a setting that the current request has, and that does nothing.
pub fn has_no_effect(setting: &str) {
    let name = setting[..setting.floor_char_boundary(LONGEST_NAME_BYTES)].escape_debug().to_string();
    // A fuzz target has no request.
    _ = NO_EFFECT.try_with(|names| names.lock().insert(name));
}

/// The current request's settings that do nothing.
pub fn settings() -> BTreeSet<String> {
    NO_EFFECT.try_with(|names| names.lock().clone()).unwrap_or_default()
}

pub fn clear() {
    _ = NO_EFFECT.try_with(|names| names.lock().clear());
}

pub fn about_settings(names: impl IntoIterator<Item = String>) -> Option<String> {
    listing("These settings have no effect on Leasehold", names)
}

/// A sentence that names the first few of some things, if there are any.
pub fn listing(what: impl Display, names: impl IntoIterator<Item = String>) -> Option<String> {
    let mut names = names.into_iter();
    let named = Vec::from_iter(names.by_ref().take(MOST_NAMED));
    let more = if names.next().is_some() { " and more" } else { "" };
    (!named.is_empty()).then(|| format!("{what}: {}{more}.", named.join(", ")))
}

/// Wraps every endpoint.
pub async fn gather(State(api): State<Api>, request: Request, next: Next) -> Response {
    let (mut parts, body) = request.into_parts();
    let answering = async { (next.run(Request::from_parts(parts.clone(), body)).await, settings()) };
    let (response, names) = NO_EFFECT.scope(Mutex::default(), answering).await;
    if let Some(warning) = about_settings(names.clone()).filter(|_| response.status().is_success()) {
        let call = Call::from_request_parts(&mut parts, &api).await.ok();
        tracing::info!(
            tenant = call.as_ref().map(|call| &call.tenant.name),
            path = parts.uri.path(),
            warning
        );
        if let Some(call) = call.filter(|call| !call.param("function").is_empty())
            && let Err(error) = ignored::keep_later(&call, names).await
        {
            tracing::warn!(%error, "a warning was not kept with its function");
        }
    }
    response
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use serde_json::json;

    use super::*;

    #[test]
    fn a_field_that_is_not_read_is_named_at_any_depth_if_it_asks_for_something() {
        #[derive(Deserialize)]
        struct Outer {
            list: Vec<Option<Outer>>,
        }
        let body = json!({
            "list": [{ "list": [], "a/b": false }, { "list": [{ "list": [], "deep": 0 }], "a/b": "x" }],
            "on": { "enabled": true },
            "off": { "enabled": false, "rate": 1 },
            "none": [],
            "strategy": "percentage",
        });
        let (outer, unread) = read::<Outer>(body.to_string().as_bytes()).unwrap();
        assert_eq!(outer.list.len(), 2);
        assert_eq!(Vec::from_iter(unread), ["list.a/b", "list.list.deep", "on"]);
    }
}
