//! Functions and their versions as Cloudflare's newer routes show them, which `cf` reads.

use axum::{
    Router,
    response::{IntoResponse, Response},
    routing::get,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use leasehold_model::{
    catalog::Function,
    dispatch,
    version::{Code, Module},
};
use serde_json::{Value, json};

use super::{
    bindings,
    describe::{SOURCE, content_type, runtime},
    remove, settings,
};
use crate::{
    Api,
    auth::Call,
    envelope::{Reply, Result, With, ok, ok_as_written, ok_but, time, uuid},
    history::Uploaded,
};

pub fn routes() -> Router<Api> {
    let one = Router::new()
        .route("/", get(async |call: Call| ok(worker(&call, call.function()?))).delete(remove::delete))
        .route("/versions", get(versions))
        .route("/versions/latest", get(version).patch(settings::patch_latest))
        .route("/versions/{version}", get(version));
    Router::new().route("/workers/workers", get(workers)).nest("/workers/workers/{function}", one)
}

fn host(call: &Call, function: &Function) -> String {
    format!("{}.{}.{}", function.name, call.tenant.name, call.base_domain)
}

fn worker(call: &Call, function: &Function) -> Value {
    let host = host(call, function);
    json!({
        "id": function.id,
        "name": function.name,
        "created_on": time(function.created_ms),
        "updated_on": time(function.modified_ms),
        "subdomain": {
            "enabled": function.subdomain,
            "url": format!("https://{host}"),
            "previews_enabled": function.previews.is_some(),
            "preview_url_suffix": format!("-{host}"),
        },
    })
}

async fn workers(call: Call) -> Reply {
    let all = call.catalog.functions_of(call.tenant.id);
    let mut all = Vec::from_iter(all.filter(|it| dispatch::namespace_of(&it.name).is_none()));
    match call.query("order_by") {
        Some("name") => all.sort_by_key(|it| &it.name),
        Some("created_on") => all.sort_by_key(|it| it.created_ms),
        _ => all.sort_by_key(|it| it.modified_ms),
    }
    if call.query("order") != Some("asc") {
        all.reverse();
    }
    call.page_of(all, |function| worker(&call, function))
}

fn in_brief(call: &Call, function: &Function, uploaded: &Uploaded) -> Value {
    let id = uuid(uploaded.id.0);
    let has_preview = function.previews.iter().flatten().any(|it| it.version == uploaded.id)
        && call.catalog.may_have_previews(function.id);
    json!({
        "urls": Vec::from_iter(has_preview.then(|| format!("https://{}-{}", &id[..8], host(call, function)))),
        "id": id,
        "number": uploaded.number,
        "created_on": time(uploaded.created_ms),
        "annotations": uploaded.annotations,
        "source": SOURCE,
    })
}

async fn versions(call: Call) -> Reply {
    let function = call.function()?;
    let history = call.history(function).await?;
    call.page_of(&history.versions, |uploaded| in_brief(&call, function, uploaded))
}

async fn version(call: Call) -> Result<Response> {
    let function = call.function()?;
    let history = call.history(function).await?;
    let uploaded = match call.param("version") {
        "" => history.latest(),
        id => history.version(id),
    }?;
    let mut shown = in_brief(&call, function, uploaded);
    let Some(version) = call.version_if_sound(uploaded.id).await? else {
        let why = "This version's code and bindings can't be read.".into();
        return ok_but(shown, Some(&why)).map(IntoResponse::into_response);
    };
    for (name, value) in runtime(&version).as_object().into_iter().flatten() {
        shown[name] = value.clone();
    }
    if let Code::Modules(modules) = &version.code {
        shown["main_module"] = json!(modules.first().map(|main| &main.name));
        let module = |it: &Module| json!({ "name": it.name, "content_type": content_type(it), "content_base64": BASE64_STANDARD.encode(&it.content) });
        if call.query("include") == Some("modules") {
            shown["modules"] = modules.iter().map(module).collect();
        }
    }
    ok_as_written(With(shown, Some(("bindings", bindings::describe(call.offers, &call.catalog, &version)))))
}
