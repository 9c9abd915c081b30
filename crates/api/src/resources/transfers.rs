//! The URLs through which Wrangler moves D1's SQL files. It sends no token there, so each URL
//! carries a ticket, and ends with the credential that asked for it.

use std::time::Duration;

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use http::Uri;
use leasehold_model::{NamespaceId, TenantId};
use serde::{Deserialize, Serialize};

use crate::{
    Api,
    auth::{Call, Caller, Ticket},
    envelope::{ApiError, Result, ensure},
};

const PARAMETER: &str = "ticket=";

#[derive(Serialize, Deserialize)]
struct Transfer {
    caller: Caller,
    tenant: TenantId,
    database: NamespaceId,
}

impl Ticket for Transfer {
    const PURPOSE: &str = "D1 transfer";
    const LIFETIME: Duration = Duration::from_secs(3600);
}

/// Makes a ticket the request's query, which D1 copies into any URL that it answers with.
pub fn add_ticket(call: &Call, database: NamespaceId, uri: &mut Uri) -> Result<()> {
    let ticket = call.hand_out(&Transfer { caller: call.caller, tenant: call.tenant.id, database });
    let mut parts = uri.clone().into_parts();
    parts.path_and_query =
        Some(format!("{}?{PARAMETER}{ticket}", uri.path()).parse().map_err(ApiError::invalid)?);
    *uri = Uri::from_parts(parts).map_err(ApiError::invalid)?;
    Ok(())
}

/// For `/transfer/<database>/<file>`.
pub async fn require_ticket(State(api): State<Api>, request: Request, next: Next) -> Result<Response> {
    let ticket = request.uri().query().and_then(|query| query.strip_prefix(PARAMETER));
    let (Transfer { caller, tenant, database }, _) = api.redeem(ticket.unwrap_or_default())?;
    ensure(request.uri().path().starts_with(&format!("/transfer/{database}/")), || {
        ApiError::forbidden("this ticket is for another database")
    })?;
    caller.check_still_acts_for(&api.member.catalog(), tenant)?;
    Ok(next.run(request).await)
}
