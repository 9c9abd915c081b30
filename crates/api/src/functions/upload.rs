//! Reads Wrangler's upload form. What it asks for and can't have is refused by name.

use std::collections::BTreeSet;

use axum::{
    extract::Request,
    http::header::USER_AGENT,
    response::{IntoResponse, Response},
};
use leasehold_assets::Config;
use leasehold_model::version::{Code, Module, ModuleKind};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json, value::RawValue};

use super::{
    bindings::{self, Keep},
    caching,
    classes::{Exports, Migrations},
    code_update::{self, Strategy},
    describe, ignored,
    release::{self, Files, Program, Recipe, Released},
};
use crate::{
    auth::Call,
    envelope::{ApiError, Field, Form, Result, With, ensure, parse_body, success, uuid},
    history::Annotations,
    source_maps::{self, CONTENT_TYPE as SOURCE_MAP},
    warnings,
};

/// What Cloudflare assumes of an upload that has no date.
const OLDEST_COMPATIBILITY_DATE: &str = "2021-11-02";
/// Room for the largest `_headers` and `_redirects`, and for variables.
const MAX_METADATA_BYTES: usize = 16 << 20;

pub const MODULE_TYPES: [(&str, ModuleKind); 8] = [
    ("application/javascript+module", ModuleKind::EsModule),
    ("text/javascript+module", ModuleKind::EsModule),
    ("application/javascript", ModuleKind::CommonJs),
    ("text/javascript", ModuleKind::CommonJs),
    ("application/wasm", ModuleKind::Wasm),
    ("application/json", ModuleKind::Json),
    ("application/octet-stream", ModuleKind::Data),
    ("text/plain", ModuleKind::Text),
];

#[derive(Default, Deserialize)]
#[serde(default)]
struct Metadata {
    main_module: Option<String>,
    body_part: Option<String>,
    compatibility_date: Option<String>,
    compatibility_flags: Vec<String>,
    bindings: Vec<Box<RawValue>>,
    keep_bindings: Option<BTreeSet<String>>,
    migrations: Option<Migrations>,
    exports: Exports,
    code_update_strategy: Option<Strategy>,
    assets: Option<AssetsMetadata>,
    keep_assets: bool,
    limits: Option<Limits>,
    cache_options: Option<caching::Options>,
    observability: Option<ignored::Observability>,
    annotations: Annotations,
    tail_consumers: Option<Vec<Value>>,
    streaming_tail_consumers: Option<Vec<Value>>,
    containers: Option<Vec<Value>>,
}

#[derive(Deserialize)]
struct AssetsMetadata {
    jwt: String,
    #[serde(default)]
    config: Config,
}

#[derive(Deserialize)]
struct Limits {
    cpu_ms: Option<u32>,
}

/// Uploads a version and sends all traffic to it.
pub async fn deploy(call: Call, request: Request) -> Result<Response> {
    let is_wrangler = is_from_wrangler(&request);
    let released = upload(&call, request, true).await?;
    let mut script = describe::script(&*call.latest_function()?, &released.history);
    script["deployment_id"] = json!(uuid(released.version.id.0));
    answer(With::<()>(script, None), &released, is_wrangler)
}

/// Uploads a version that serves nothing yet.
pub async fn version(call: Call, request: Request) -> Result<Response> {
    call.function()?;
    let is_wrangler = is_from_wrangler(&request);
    let released = upload(&call, request, false).await?;
    let shown =
        describe::in_full(call.offers, &call.member.catalog(), &released.version, released.history.latest()?);
    answer(shown, &released, is_wrangler)
}

fn is_from_wrangler(request: &Request) -> bool {
    request.headers().get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"wrangler/"))
}

fn answer<T: Serialize>(
    mut result: With<T>,
    Released { history, startup_ms, .. }: &Released,
    is_wrangler: bool,
) -> Result<Response> {
    let warning = ignored::warning(history);
    result.0["startup_time_ms"] = match warning.as_ref().filter(|_| is_wrangler) {
        Some(warning) => ignored::startup_time_for_wrangler(startup_ms, warning),
        None => json!(startup_ms),
    };
    Ok(axum::Json(success(result, warning.as_ref())).into_response())
}

async fn upload(call: &Call, request: Request, deploy: bool) -> Result<Released> {
    call.check_function_name()?;
    let turn = call.upload_turn(call.tenant.id).await?;
    let recipe = recipe(call, Form::read(request).await?, deploy).await?;
    // They are in the version's own warning.
    warnings::clear();
    let released = release::release(call, recipe, turn).await?;
    if let Some(warning) = ignored::warning(&released.history) {
        tracing::info!(tenant = call.tenant.name, function = released.version.function_name, warning);
        call.runtimes.warn(&released.version, warning);
    }
    Ok(released)
}

async fn recipe(call: &Call, mut form: Form, deploy: bool) -> Result<Recipe> {
    let (what, text) = ("the upload's metadata", form.take("metadata")?.content);
    ensure(text.len() <= MAX_METADATA_BYTES, || {
        ApiError::invalid(format!("{what} is over {} MiB", MAX_METADATA_BYTES >> 20))
    })?;
    let metadata: Metadata = parse_body(what, text).await?;
    let (offers, mut written) = (call.offers, metadata.bindings);
    written.extend(metadata.exports.iter().filter_map(|(class, export)| export.as_binding(class)));
    let read = move || bindings::parse_all(offers, written, &mut form).map(|bindings| (bindings, form));
    let (bindings, mut form) = call.env.offload(read).await?;
    if let Some(main) = &metadata.main_module {
        form.go_by_file_names_if_lacking(main);
    }
    let mut annotations =
        release::annotate(metadata.annotations, if deploy { "upload" } else { "version_upload" })?;
    for (name, used) in [
        ("tail_consumers", &metadata.tail_consumers),
        ("streaming_tail_consumers", &metadata.streaming_tail_consumers),
        ("containers", &metadata.containers),
    ] {
        ensure(used.as_ref().is_none_or(Vec::is_empty), || ApiError::unsupported(name))?;
    }
    // With one of these, workerd fetches an interpreter from the internet as it starts.
    if let Some(flag) = metadata.compatibility_flags.iter().find(|flag| flag.starts_with("python")) {
        return Err(ApiError::unsupported(format!("Python Workers, which the flag {flag:?} is for")));
    }
    let code = match (&metadata.main_module, &metadata.body_part) {
        (Some(main), _) => modules(form.take(main)?, &mut form)?,
        (None, Some(body)) => Code::ServiceWorker(bindings::text(form.take(body)?)?),
        (None, None) if metadata.assets.is_some() || metadata.keep_assets => Code::None,
        (None, None) => return Err(ApiError::invalid("the upload has neither a script nor assets")),
    };
    let (maps, others): (Vec<_>, Vec<_>) =
        form.0.into_iter().partition(|part| part.content_type.as_deref() == Some(SOURCE_MAP));
    let read = move || (source_maps::read(&code, maps), code);
    let ((source_maps, unused), code) = call.env.offload(read).await;
    for name in others.into_iter().map(|part| part.name).chain(unused) {
        warnings::has_no_effect(&format!("the part {name}"));
    }
    let mut of_assets = Vec::new();
    let files = match metadata.assets {
        Some(AssetsMetadata { jwt, config }) => {
            let upload = (call.asset_upload(&jwt).ok())
                .filter(|upload| upload.tenant == call.tenant.id && upload.function == call.param("function"))
                .ok_or_else(|| {
                    ApiError::invalid("the asset upload has expired, or was for another Worker")
                })?;
            let manifest;
            (manifest, of_assets) = call.assets.finish(&upload, config).await?;
            Files::New { manifest, upload }
        }
        None if metadata.keep_assets => Files::Kept,
        None => Files::None,
    };
    let observability = metadata.observability.unwrap_or_default().possible(call);
    let code_update = code_update::read(call, metadata.code_update_strategy)?;
    let cache = caching::read(call, metadata.cache_options, &metadata.exports, &code);
    let warning = ignored::upload_warning(call, &bindings, of_assets);
    annotations.extend(warning.map(|text| (ignored::ANNOTATION.into(), text)));
    Ok(Recipe {
        program: Some(Program {
            code,
            compatibility_date: metadata.compatibility_date.unwrap_or(OLDEST_COMPATIBILITY_DATE.into()),
            compatibility_flags: metadata.compatibility_flags,
            cpu_ms: metadata.limits.and_then(|limits| limits.cpu_ms),
            migrations: metadata.migrations,
            exports: metadata.exports,
            code_update,
            cache,
            observability,
            source_maps,
        }),
        bindings,
        // Secrets outlive a deploy that doesn't mention them.
        keep: Keep::Types(metadata.keep_bindings.unwrap_or_else(|| [bindings::SECRET.into()].into())),
        files,
        annotations,
        deploy,
    })
}

/// Leaves only source maps in the form.
fn modules(main: Field, Form(parts): &mut Form) -> Result<Code> {
    let others = parts.extract_if(.., |part| part.content_type.as_deref() != Some(SOURCE_MAP));
    let mut modules = Vec::new();
    for Field { name, content_type, content, .. } in std::iter::once(main).chain(others) {
        let content_type = content_type.as_deref().unwrap_or_default().split(';').next().unwrap_or_default();
        match MODULE_TYPES.iter().find(|(known, _)| *known == content_type) {
            Some(&(_, kind)) => modules.push(Module { name, kind, content }),
            None => {
                return Err(ApiError::unsupported(format!("the module {name:?}, of type {content_type:?}")));
            }
        }
    }
    Ok(Code::Modules(modules))
}
