//! The URLs through which Wrangler moves D1's SQL files. It sends no token there, so each URL
//! carries a ticket, and ends with the credential that asked for it.

use std::time::Duration;

use axum::{
    Router,
    extract::{Path, Request, State},
    response::Response,
    routing::any,
};
use http::request::Parts;
use leasehold_api::{
    Api,
    service::{self, ApiError, Call, Caller, Ticket, ensure},
};
use leasehold_model::{NamespaceId, TenantId};
use serde::{Deserialize, Serialize};

use super::D1;
use crate::wire::{self, Error, Result};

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

/// Where a file is, at the address that this request came to.
pub fn url(call: &Call, request: &Parts, database: NamespaceId, file: &str) -> Result<String> {
    let header = |name| wire::header(&request.headers, name);
    let host = header("host").or(request.uri.authority().map(|authority| authority.as_str()));
    let host = host.ok_or_else(|| Error::bad("The request has no Host header."))?;
    let is_secure = header("x-forwarded-proto").or(request.uri.scheme_str()) == Some("https");
    let scheme = if is_secure { "https" } else { "http" };
    let ticket = call.hand_out(&Transfer { caller: call.caller, tenant: call.tenant.id, database });
    Ok(format!("{scheme}://{host}/transfer/{database}/{file}?{PARAMETER}{ticket}"))
}

impl D1 {
    pub(super) fn transfer_routes(&self) -> Router<Api> {
        let d1 = self.clone();
        let transfer = move |api, path, request| d1.transfer_by_ticket(api, path, request);
        Router::new().route("/transfer/{database}/{file}", any(transfer))
    }

    async fn transfer_by_ticket(
        self,
        State(api): State<Api>,
        Path((asked, file)): Path<(String, String)>,
        request: Request,
    ) -> service::Result<Response> {
        let ticket = request.uri().query().and_then(|query| query.strip_prefix(PARAMETER));
        let (Transfer { caller, tenant, database }, _) = api.redeem(ticket.unwrap_or_default())?;
        ensure(asked == database.to_string(), || ApiError::forbidden("this ticket is for another database"))?;
        caller.check_still_acts_for(&api.member.catalog(), tenant)?;
        Ok(self.transfer(database, &file, request).await.unwrap_or_else(|error| error.in_envelope()))
    }
}
