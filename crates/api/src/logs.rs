//! Searches of a tenant's logbook. A function's own path is for tokens that open only that function.

use axum::{
    Router,
    extract::{self, rejection::QueryRejection},
    routing::get,
};
use leasehold_logbook::Query;
use leasehold_model::Format;

use crate::{
    Api,
    auth::Call,
    envelope::{ApiError, Reply, ok},
};

type Asked = Result<extract::Query<Query>, QueryRejection>;

pub fn router() -> Router<Api> {
    let of_function = async |call: Call, query| search(&call, Some(call.param("function")), query).await;
    Router::new()
        .route("/logs", get(async |call: Call, query| search(&call, None, query).await))
        .route("/workers/scripts/{function}/logs", get(of_function))
}

async fn search(call: &Call, function: Option<&str>, query: Asked) -> Reply {
    let extract::Query(mut query) = query.map_err(|refusal| ApiError::invalid(refusal.body_text()))?;
    call.member.format().require(Format::V0_6, "stored logs").map_err(ApiError::invalid)?;
    query.check().map_err(ApiError::invalid)?;
    query.function = function.map(str::to_owned).or(query.function);
    let mut found = call.logbook.search(call.tenant.id, query).await;
    call.map_stacks(&mut found.entries).await;
    ok(found)
}
