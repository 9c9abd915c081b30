//! The record of who changed what through the API.
//!
//! A request is in the bucket before it runs, and is refused if it can't be. Its outcome follows before its answer.
//! So a node's death may leave a request whose outcome is unknown, and never a change that is not recorded.

mod notes;
mod open;
mod pages;
mod search;

use axum::response::Response;
use http::Method;
use leasehold_model::{Format, TenantId, catalog::Token};
use serde::{Deserialize, Serialize};

use self::open::OpenEntry;
pub(crate) use self::open::carried;
pub use self::{
    notes::{note_edits, note_sql},
    open::{Failed, note, save_entry},
    pages::OpenPages,
    search::{AuditQuery, AuditTrail, account_router, operator_router},
};
use crate::{Api, auth::Caller, envelope::Result, tokens::is_token};

/// Room for the longest key of KV, unless much of it is escaped.
const MAX_PATH_BYTES: usize = 700;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub id: String,
    pub at_ms: u64,
    /// The tenant's name. `None` is the cluster itself.
    pub tenant: Option<String>,
    pub by_operator: bool,
    /// The token's id. The token that comes from the cluster's secret has none.
    pub token: Option<String>,
    pub token_name: Option<String>,
    pub method: String,
    pub path: String,
    /// `None` while it runs, or if its node or its client went away first. It may have taken effect.
    pub status: Option<u16>,
    /// What the path doesn't say.
    pub notes: Vec<String>,
}

/// A request that may change something.
pub struct Act<'a> {
    /// Whose record it goes in.
    pub tenant: TenantId,
    pub caller: Caller,
    pub token: Option<&'a Token>,
    pub method: &'a Method,
    pub path: &'a str,
}

/// Leaves out the account, and a token that was given in place of its id.
fn shortened(path: &str) -> String {
    let path = path.strip_prefix("/client/v4").unwrap_or(path);
    let within = path.strip_prefix("/accounts/").and_then(|rest| rest.find('/').map(|at| &rest[at..]));
    let segments = within.unwrap_or(path).split('/').map(|it| if is_token(it) { "…" } else { it });
    notes::cut(&Vec::from_iter(segments).join("/"), MAX_PATH_BYTES)
}

impl Api {
    /// Runs `answer` once its request is in the record.
    pub async fn record(&self, act: Act<'_>, answer: impl Future<Output = Response>) -> Result<Response> {
        self.record_any_change(act, async {
            save_entry().await?;
            Ok(answer.await)
        })
        .await
    }

    /// Records the request only if it comes to [`save_entry`], as every change to the catalog does.
    pub(crate) async fn record_any_change(
        &self,
        act: Act<'_>,
        answer: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        // Nodes before 0.6.0 would leave gaps, and would not erase a deleted tenant's record.
        if self.member.format() < Format::V0_6 {
            return answer.await;
        }
        let entry = AuditEntry {
            id: hex::encode(self.env.random_bytes::<8>()),
            at_ms: self.env.wall_ms(),
            tenant: self.member.catalog().tenant(act.tenant).map(|tenant| tenant.name.clone()),
            by_operator: !matches!(act.caller, Caller::Token(_)),
            token: act.token.map(Token::id),
            token_name: act.token.and_then(Token::name).map(str::to_owned),
            method: notes::cut(act.method.as_str(), 16),
            path: shortened(act.path),
            status: None,
            notes: Vec::new(),
        };
        OpenEntry::new(self, act.tenant, entry).run(answer).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_keeps_its_key_and_no_token() {
        assert_eq!(shortened("/client/v4/accounts/1f/r2/buckets/a/objects/b/c"), "/r2/buckets/a/objects/b/c");
        assert_eq!(shortened("/client/v4/operator/tenants/a/tokens/lh_123"), "/operator/tenants/a/tokens/…");
        assert_eq!(shortened("/client/v4/accounts"), "/accounts");
    }
}
