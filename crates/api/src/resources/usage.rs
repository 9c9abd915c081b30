//! The queries of Cloudflare's GraphQL API that we answer: those of `wrangler r2 bucket info` and `d1 info`.

use axum::{
    body::to_bytes,
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use http::header::CONTENT_TYPE;
use leasehold_model::Kind;
use serde::Deserialize;
use serde_json::{Value, json};

use super::find;
use crate::{
    Api,
    auth::Caller,
    envelope::{ApiError, Json, Result, ensure},
};

/// D1's queries and rows are not counted. Wrangler takes a refusal for no rows, and prints their sum as 0.
/// These two rows add up to no number, which it prints as NaN, or as `null` in JSON.
const D1_NOT_COUNTED: &str = r#"{"errors": [{"message": "Leasehold does not count D1's queries or rows"}],
    "data": {"viewer": {"accounts": [{"d1AnalyticsAdaptiveGroups": [
        {"sum": {"readQueries": 1e999, "writeQueries": 1e999, "rowsRead": 1e999, "rowsWritten": 1e999}},
        {"sum": {"readQueries": -1e999, "writeQueries": -1e999, "rowsRead": -1e999, "rowsWritten": -1e999}}]}]}}}"#;

#[derive(Deserialize)]
pub struct Query {
    query: String,
    #[serde(default)]
    variables: Value,
}

pub async fn graphql(State(api): State<Api>, caller: Caller, Json(asked): Json<Query>) -> Result<Response> {
    if asked.query.contains("getD1MetricsOverviewQuery") {
        return Ok(([(CONTENT_TYPE, "application/json")], D1_NOT_COUNTED).into_response());
    }
    ensure(asked.query.contains("r2StorageAdaptiveGroups"), || ApiError::unsupported("analytics"))?;
    let text = |path| asked.variables.pointer(path).and_then(Value::as_str).unwrap_or_default();
    let catalog = api.member.catalog();
    let tenant = caller.tenant(&catalog, text("/accountTag"))?;
    let bucket = find(&catalog, tenant.id, Kind::R2, text("/filter/bucketName"))?;
    let answer = api.services.data_api(bucket, "usage", Request::default()).await;
    if !answer.status().is_success() {
        return Ok(answer);
    }
    let usage = to_bytes(answer.into_body(), usize::MAX).await.map_err(ApiError::unavailable)?;
    let usage: Value = serde_json::from_slice(&usage).map_err(ApiError::unavailable)?;
    let account = json!({ "r2StorageAdaptiveGroups": [{ "max": usage["result"] }] });
    Ok(axum::Json(json!({ "data": { "viewer": { "accounts": [account] } } })).into_response())
}
