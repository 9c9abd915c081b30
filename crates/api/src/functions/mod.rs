//! Functions, which Cloudflare's API calls scripts, services or Workers by turns.

pub mod bindings;
mod caching;
pub mod classes;
mod code_update;
mod deployments;
mod describe;
mod dispatched;
pub mod ignored;
mod lacking;
mod masking;
mod predecessor;
pub mod previews;
mod release;
mod remove;
mod settings;
mod upload;
mod workers;

use axum::{
    Router,
    extract::DefaultBodyLimit,
    routing::{delete, get, patch, put},
};

pub use self::remove::{remove, users_of};
use crate::{Api, auth::Call, envelope::ok};

/// A script of 64 MiB, and its metadata.
const MAX_UPLOAD_BYTES: usize = 65 << 20;

pub fn router() -> Router<Api> {
    let large = DefaultBodyLimit::max(MAX_UPLOAD_BYTES);
    let script = Router::new()
        .route("/", put(upload::deploy).layer(large).get(describe::content).delete(remove::delete))
        .route("/versions", get(describe::versions).post(upload::version).layer(large))
        .route("/versions/{version}", get(describe::version))
        .route("/content/v2", get(describe::content))
        .route("/deployments", get(deployments::list).post(deployments::create))
        .route("/references", get(remove::references))
        .route("/settings", get(describe::settings).patch(settings::patch_bindings))
        .route("/script-settings", get(settings::unversioned).patch(settings::patch_unversioned))
        .route("/secrets", get(settings::secrets).put(settings::put_secret))
        .route("/secrets/{secret}", delete(settings::delete_secret))
        .route("/secrets-bulk", patch(settings::patch_secrets))
        .route("/subdomain", get(previews::show).post(previews::set));
    Router::new()
        .nest("/workers/scripts/{function}", script)
        .route("/workers/scripts", get(async |call: Call| describe::scripts(&call, None).await))
        .route("/workers/services/{function}", get(describe::service).delete(remove::delete))
        .route("/workers/subdomain", get(describe::account_subdomain))
        .route("/workers/durable_objects/namespaces", get(describe::classes))
        .merge(dispatched::routes())
        .merge(lacking::routes())
        .merge(workers::routes())
        .route("/workers/tails/by-consumer/{function}", get(async |_: Call| ok([(); 0])))
}
