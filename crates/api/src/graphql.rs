//! Cloudflare's GraphQL API. There is no schema: a service answers the query that it knows by a word in it.

use std::sync::Arc;

use axum::{extract::State, response::Response};
use futures::future::BoxFuture;
use serde::Deserialize;
use serde_json::Value;

use crate::{
    Api,
    auth::Caller,
    envelope::{ApiError, Json, Result},
};

/// Takes a query's variables.
pub type Resolver = Arc<dyn Fn(Api, Caller, Value) -> BoxFuture<'static, Result<Response>> + Send + Sync>;

#[derive(Deserialize)]
pub struct Query {
    query: String,
    #[serde(default)]
    variables: Value,
}

pub async fn answer(State(api): State<Api>, caller: Caller, Json(asked): Json<Query>) -> Result<Response> {
    let known = api.routes.graphql.iter().find(|(word, _)| asked.query.contains(word));
    let (_, resolve) = known.ok_or_else(|| ApiError::unsupported("analytics"))?;
    resolve(api.clone(), caller, asked.variables).await
}
