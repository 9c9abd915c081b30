//! Picks a function's spans out of what its process exports. workerd traces the glue too, whose URLs hold secrets.

use std::collections::HashSet;

use leasehold_model::json::from_javascript;
use leasehold_runtime::config::{FUNCTION, STUB_PROXY};
use serde::Deserialize;
use serde_json::Value;

const OWN_HOSTS: [&str; 2] = ["glue", "nowhere"];
const OWN_DOMAIN: &str = ".leasehold.invalid";
const OWN_ENTRYPOINTS: [&str; 2] = ["__leasehold_orders", "__leasehold_afterwork"];
const METHOD: &str = "jsrpc.method";
/// The kind of an invocation's span.
const SERVER: u8 = 2;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Export {
    resource_spans: Vec<Resource>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Resource {
    resource: Value,
    scope_spans: Vec<Scope>,
}

#[derive(Deserialize)]
struct Scope {
    spans: Vec<Value>,
}

/// Each as JSON.
pub fn read(export: &[u8]) -> serde_json::Result<Vec<String>> {
    let export: Export = from_javascript(String::from_utf8_lossy(export).as_bytes())?;
    let is_function = |it: &Resource| attribute(&it.resource, "service.name") == Some(FUNCTION);
    let scopes =
        export.resource_spans.into_iter().filter(is_function).flat_map(|resource| resource.scope_spans);
    let mut spans = Vec::from_iter(scopes.flat_map(|scope| scope.spans));
    // The glue is shown a batch of its own before a process's first, in the same trace.
    spans.retain(|span| {
        !(is_of_an_order(span) && attribute(span, "cloudflare.handler_type") == Some("queue"))
    });
    let own: HashSet<_> =
        spans.iter().filter(|it| is_of_an_order(it)).map(|it| it["traceId"].clone()).collect();
    spans.retain(|span| !has_own_host(span) && !own.contains(&span["traceId"]));
    let empty: HashSet<_> = (spans.iter().filter(|it| is_empty_call(it)))
        .flat_map(|call| [call["spanId"].clone(), call["parentSpanId"].clone()])
        .collect();
    spans.retain(|span| !empty.contains(&span["spanId"]));
    spans.iter_mut().for_each(hide_route);
    // That is how workerd writes a number that is not finite. In a string, the quotes would be escaped.
    let mended =
        |span: &Value| span.to_string().replace(r#"{"doubleValue":null}"#, r#"{"doubleValue":"NaN"}"#);
    Ok(spans.iter().map(mended).collect())
}

fn attribute<'a>(span: &'a Value, key: &str) -> Option<&'a str> {
    span["attributes"].as_array()?.iter().find(|pair| pair["key"] == key)?["value"]["stringValue"].as_str()
}

/// The glue and the node make these for their own ends, each in a session of its own.
fn is_empty_call(span: &Value) -> bool {
    let method = attribute(span, METHOD).unwrap_or_default();
    method.ends_with(" nowhere.nothing")
        || method == "ping" && attribute(span, "cloudflare.entrypoint") == Some(STUB_PROXY)
}

/// A batch or a cron run has the dispatcher for a parent, and a relayed call's method follows its address.
fn hide_route(span: &mut Value) {
    let is_dispatched = matches!(attribute(span, "cloudflare.handler_type"), Some("queue" | "scheduled"));
    let Some(span) = span.as_object_mut() else { return };
    if is_dispatched {
        span.remove("parentSpanId");
    }
    let mut pairs = span.get_mut("attributes").and_then(Value::as_array_mut).into_iter().flatten();
    if let Some(pair) = pairs.find(|pair| pair["key"] == METHOD)
        && let Some(Value::String(path)) = pair.pointer_mut("/value/stringValue")
        && let Some((address, method)) = path.rsplit_once('.').filter(|(address, _)| address.contains(' '))
    {
        *path = if is_packed(address) { "fetch" } else { method }.to_owned();
    }
}

/// The word comes before the target, which may have a tenant's text.
fn is_packed(address: &str) -> bool {
    address.split(' ').take_while(|word| !["true", "false"].contains(word)).any(|word| word == "packed")
}

fn has_own_host(span: &Value) -> bool {
    attribute(span, "server.address").is_some_and(|it| OWN_HOSTS.contains(&it) || it.ends_with(OWN_DOMAIN))
}

/// Whether the node began its trace.
fn is_of_an_order(span: &Value) -> bool {
    span["kind"] == SERVER && has_own_host(span)
        || attribute(span, "cloudflare.entrypoint").is_some_and(|name| OWN_ENTRYPOINTS.contains(&name))
}
