//! The read-only views of functions and versions, in the shapes that Wrangler expects.

use axum::response::{IntoResponse, Response};
use http::header::CONTENT_TYPE;
use leasehold_model::{
    catalog::{Catalog, Detail, Function},
    dispatch,
    version::{Binding, Code, Module, Version},
};
use serde::Serialize;
use serde_json::{Value, json};

use super::{bindings, upload::MODULE_TYPES};
use crate::{
    auth::Call,
    envelope::{ApiError, Reply, Result, With, ok, ok_as_written, ok_but, time, uuid},
    history::{History, Uploaded},
    service::Offers,
};

/// For any other source, Wrangler asks before it overwrites a function.
pub const SOURCE: &str = "wrangler";

pub fn script(function: &Function, history: &History) -> Value {
    json!({
        "id": dispatch::script_of(&function.name),
        "tag": function.id,
        "etag": function.primary_version(),
        "tags": history.tags,
        "created_on": time(function.created_ms),
        "modified_on": time(function.modified_ms),
        "migration_tag": history.migration_tag,
        "handlers": history.deployed().next().map(|version| &version.handlers),
        "last_deployed_from": SOURCE,
    })
}

/// Those of one dispatch namespace, or of none.
pub async fn scripts(call: &Call, namespace: Option<&str>) -> Reply {
    let mut functions = call.histories_of(&call.catalog, call.tenant.id).await?;
    functions.retain(|(function, _)| dispatch::namespace_of(&function.name) == namespace);
    call.page(functions.iter().map(|(function, history)| script(function, history)))
}

pub async fn service(call: Call) -> Reply {
    let function = call.function()?;
    let environment =
        json!({ "environment": "production", "script": script(function, &*call.history(function).await?) });
    ok(json!({ "id": function.name, "default_environment": environment, "environments": [environment] }))
}

pub async fn account_subdomain(call: Call) -> Reply {
    ok(json!({ "subdomain": call.tenant.name }))
}

pub async fn classes(call: Call) -> Reply {
    call.page(call.catalog.namespaces_of(call.tenant.id).filter_map(|class| {
        let Detail::Durable { function, sql } = class.detail else { return None };
        let script = &call.catalog.function(function)?.name;
        let name = format!("{script}_{}", class.name);
        Some(
            json!({ "id": class.id, "name": name, "script": script, "class": class.name, "use_sqlite": sql }),
        )
    }))
}

fn in_brief(uploaded: &Uploaded) -> Value {
    let created = time(uploaded.created_ms);
    json!({
        "id": uuid(uploaded.id.0),
        "number": uploaded.number,
        "metadata": {
            "created_on": created,
            "modified_on": created,
            "source": SOURCE,
            "author_email": "",
        },
        "annotations": uploaded.annotations,
    })
}

pub fn runtime(version: &Version) -> Value {
    let mut runtime = json!({
        "usage_model": "standard",
        "compatibility_date": version.compatibility_date,
        "compatibility_flags": version.compatibility_flags,
    });
    if let Some(cpu_ms) = version.cpu_ms {
        runtime["limits"] = json!({ "cpu_ms": cpu_ms });
    }
    runtime
}

pub fn in_full<'a>(
    offers: Offers,
    catalog: &Catalog,
    version: &'a Version,
    uploaded: &Uploaded,
) -> With<impl Serialize + use<'a>> {
    let resources = json!({
        "script": { "etag": version.id, "handlers": uploaded.handlers, "last_deployed_from": SOURCE },
        "script_runtime": runtime(version),
    });
    let resources = With(resources, Some(("bindings", bindings::describe(offers, catalog, version))));
    let mut shown = in_brief(uploaded);
    shown["metadata"]["has_preview"] = catalog.may_have_previews(version.function).into();
    With(shown, Some(("resources", resources)))
}

pub async fn versions(call: Call) -> Reply {
    let history = call.history(call.function()?).await?;
    ok(json!({ "items": history.versions.iter().map(in_brief).collect::<Vec<_>>() }))
}

pub async fn version(call: Call) -> Result<Response> {
    let history = call.history(call.function()?).await?;
    let uploaded = history.version(call.param("version"))?;
    match call.version_if_sound(uploaded.id).await? {
        Some(version) => ok_as_written(in_full(call.offers, &call.catalog, &version, uploaded)),
        // Wrangler asks about the version that serves before it rolls back.
        None => ok_but(in_brief(uploaded), Some(&"This version's code and bindings can't be read.".into()))
            .map(IntoResponse::into_response),
    }
}

pub async fn settings(call: Call) -> Result<Response> {
    let version = call.latest_version().await?;
    // Wrangler would inherit a binding that it saw here, where it should make the resource again.
    let is_usable = |(_, binding): &(_, &Binding)| !bindings::is_dangling(&call.catalog, &version, binding);
    let shown =
        bindings::describe(call.offers, &call.catalog, &version).into_iter().zip(version.bindings.values());
    let shown = Vec::from_iter(shown.filter(is_usable).map(|(shown, _)| shown));
    ok_as_written(With(runtime(&version), Some(("bindings", shown))))
}

/// A version's code, as it was uploaded.
pub async fn content(call: Call) -> Result<Response> {
    let history = call.history(call.function()?).await?;
    let uploaded = call.query("version").map_or_else(|| history.latest(), |id| history.version(id))?;
    match &call.version(uploaded.id).await?.code {
        Code::None => Err(ApiError::missing(10007, "this version is static assets alone")),
        Code::ServiceWorker(script) => {
            Ok(([(CONTENT_TYPE, "application/javascript")], script.clone()).into_response())
        }
        Code::Modules(modules) => {
            let boundary = hex::encode(call.env.random_bytes::<16>());
            let headers = [
                ("content-type", format!("multipart/form-data; boundary={boundary}")),
                ("cf-entrypoint", modules.first().map(|main| main.name.clone()).unwrap_or_default()),
            ];
            Ok((headers, form(modules, &boundary)).into_response())
        }
    }
}

pub fn content_type(module: &Module) -> &'static str {
    MODULE_TYPES.iter().find(|(_, known)| *known == module.kind).map_or("", |(text, _)| text)
}

fn form(modules: &[Module], boundary: &str) -> Vec<u8> {
    let mut body = Vec::new();
    for module @ Module { name, content, .. } in modules {
        let name = name.replace('"', "%22").replace('\r', "%0D").replace('\n', "%0A");
        let content_type = content_type(module);
        let disposition = format!("Content-Disposition: form-data; name=\"{name}\"; filename=\"{name}\"");
        body.extend(format!("--{boundary}\r\n{disposition}\r\nContent-Type: {content_type}\r\n\r\n").bytes());
        body.extend_from_slice(content);
        body.extend(b"\r\n");
    }
    body.extend(format!("--{boundary}--\r\n").bytes());
    body
}
