//! The routes of [scripts in a dispatch namespace](leasehold_model::dispatch). Most lead to a function's handlers.

use axum::{
    Router,
    extract::DefaultBodyLimit,
    routing::{delete, get, patch, post, put},
};
use leasehold_model::{TenantId, catalog::Catalog, dispatch};
use serde_json::json;

use super::{MAX_UPLOAD_BYTES, describe, remove, settings, upload};
use crate::{
    Api, assets,
    auth::Call,
    envelope::{ApiError, Reply, Result, check_name, ok, time},
};

const SCRIPTS: &str = "/workers/dispatch/namespaces/{resource}/scripts";

pub fn routes() -> Router<Api> {
    let large = DefaultBodyLimit::max(MAX_UPLOAD_BYTES);
    let script = Router::new()
        .route("/", put(upload::deploy).layer(large).get(show).delete(remove::delete))
        .route("/assets-upload-session", post(assets::begin).layer(large))
        .route("/content", get(describe::content))
        .route("/settings", get(describe::settings).patch(settings::patch_bindings))
        .route("/secrets", get(settings::secrets).put(settings::put_secret))
        .route("/secrets/{secret}", delete(settings::delete_secret))
        .route("/secrets-bulk", patch(settings::patch_secrets));
    Router::new().route(SCRIPTS, get(list)).nest(&format!("{SCRIPTS}/{{script}}"), script)
}

impl Api {
    /// The name of the tenant's dispatch namespace that has this name or id.
    pub(crate) fn dispatch_namespace(
        &self,
        catalog: &Catalog,
        tenant: TenantId,
        reference: &str,
    ) -> Result<String> {
        let (_, of) = self.offers.resource(dispatch::KIND).expect("a listed service has this kind");
        Ok(of.find(catalog, tenant, reference)?.name.clone())
    }
}

impl Call {
    /// For a request that may create the function. Only a namespace's own path can put a colon in its name.
    pub(crate) fn check_function_name(&self) -> Result<()> {
        check_name("Worker", self.param(if self.param("script").is_empty() { "function" } else { "script" }))
    }
}

async fn list(call: Call) -> Reply {
    let namespace = call.dispatch_namespace(&call.catalog, call.tenant.id, call.param("resource"))?;
    describe::scripts(&call, Some(&namespace)).await
}

async fn show(call: Call) -> Reply {
    // After any other code, Wrangler doesn't go on to upload it.
    let function = call.function().map_err(|error| ApiError::missing(10092, error.message))?;
    ok(json!({
        "dispatch_namespace": dispatch::namespace_of(&function.name),
        "created_on": time(function.created_ms),
        "modified_on": time(function.modified_ms),
        "script": describe::script(function, &*call.history(function).await?),
    }))
}
