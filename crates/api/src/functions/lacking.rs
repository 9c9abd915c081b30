//! What Wrangler asks about the resources behind bindings that Leasehold lacks. Each answer lets the
//! deploy go on, whose upload warns that the binding throws.

use axum::{Router, routing::get};
use serde_json::json;

use crate::{
    Api,
    auth::Call,
    envelope::{Reply, ok_but},
};

pub fn routes() -> Router<Api> {
    Router::new()
        .route("/ai-search/namespaces/{namespace}", get(stand_in))
        .route("/agent-memory/namespaces/{namespace}", get(stand_in))
}

/// Wrangler would try to create one that is not found.
async fn stand_in(call: Call) -> Reply {
    ok_but(
        json!({ "name": call.param("namespace") }),
        Some(&"Leasehold keeps nothing in such a namespace".into()),
    )
}
