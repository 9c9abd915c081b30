//! The operator's endpoints with which `leasehold revert` sets and removes the keys of KV and R2.

use axum::{
    Json, Router,
    body::Body,
    extract::{Path, Query, State},
    routing::post,
};
use leasehold_model::NamespaceId;
use serde::{Deserialize, Serialize};

use crate::{Api, ApiError, Reply, ok};

/// What goes with a value.
#[derive(Serialize, Deserialize)]
pub struct PutBack {
    /// What `begin` gave.
    pub ticket: u64,
    pub key: String,
    /// As it is stored, in hexadecimal.
    pub head: String,
    pub expires_ms: Option<u64>,
    pub size: u64,
}

#[derive(Deserialize)]
struct PutQuery {
    /// A [`PutBack`] as JSON.
    put: String,
}

pub fn router() -> Router<Api> {
    Router::new()
        .route("/data/keys/{namespace}/begin", post(begin))
        .route("/data/keys/{namespace}/list", post(list))
        .route("/data/keys/{namespace}/put", post(put))
        .route("/data/keys/{namespace}/remove", post(remove))
}

/// The body is an array that has the only key, or is empty for all.
async fn begin(State(api): State<Api>, Path(id): Path<NamespaceId>, Json(only): Json<Vec<String>>) -> Reply {
    ok(api
        .services
        .begin_revert(id, only.first().map(String::as_str))
        .await
        .map_err(ApiError::unavailable)?)
}

/// The body is the key to list after, in an array that is empty at first.
async fn list(State(api): State<Api>, Path(id): Path<NamespaceId>, Json(after): Json<Vec<String>>) -> Reply {
    ok(api.services.keys_after(id, after.first().map(String::as_str)).await.map_err(ApiError::unavailable)?)
}

async fn put(
    State(api): State<Api>,
    Path(id): Path<NamespaceId>,
    Query(query): Query<PutQuery>,
    body: Body,
) -> Reply {
    let PutBack { ticket, key, head, expires_ms, size } =
        serde_json::from_str(&query.put).map_err(ApiError::invalid)?;
    let head = hex::decode(head).map_err(ApiError::invalid)?.into();
    api.services
        .put_back(id, ticket, key, (head, expires_ms, size), body.into_data_stream())
        .await
        .map_err(ApiError::unavailable)?;
    ok(())
}

async fn remove(
    State(api): State<Api>,
    Path(id): Path<NamespaceId>,
    Json((ticket, keys)): Json<(u64, Vec<String>)>,
) -> Reply {
    ok(api.services.remove_keys(id, ticket, keys).await.map_err(ApiError::unavailable)?)
}
