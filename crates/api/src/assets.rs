//! Wrangler's upload of static assets: it declares its files, sends those that are missing, and
//! then names the upload in a new version.

use std::{collections::BTreeMap, time::Duration};

use axum::{
    Router,
    extract::{DefaultBodyLimit, Request, State},
    routing::post,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use leasehold_assets::{Declared, Part, Upload};
use leasehold_model::catalog::Tenant;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    Api,
    auth::{Call, Caller, Ticket, bearer},
    envelope::{ApiError, Field, Form, Json, Reply, Result, ok},
};

/// Room for 100,000 paths, or for the largest file in base64.
const MAX_BODY_BYTES: usize = 48 << 20;

#[derive(Serialize, Deserialize)]
pub struct Uploading {
    #[serde(flatten)]
    upload: Upload,
    caller: Caller,
}

impl Api {
    pub(crate) fn asset_upload(&self, ticket: &str) -> Result<Upload> {
        let (Uploading { upload, caller }, _) = self.redeem(ticket)?;
        caller.check_still_acts_for(&self.member.catalog(), upload.tenant)?;
        Ok(upload)
    }
}

impl Ticket for Uploading {
    const PURPOSE: &str = "asset upload";
    const LIFETIME: Duration = Duration::from_secs(3600);
}

pub fn router() -> Router<Api> {
    Router::new()
        .route("/workers/scripts/{function}/assets-upload-session", post(begin))
        .route("/workers/assets/upload", post(receive))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

#[derive(Deserialize)]
pub struct Session {
    manifest: BTreeMap<String, Declared>,
}

/// A node whose clock was ahead may have put the sweep's fence in the future. An upload that began before it could never be deployed.
fn stamp(tenant: &Tenant, now_ms: u64) -> u64 {
    now_ms.max(tenant.uploads_from_ms)
}

pub async fn begin(call: Call, Json(session): Json<Session>) -> Reply {
    let name = call.param("function");
    call.check_function_name()?;
    let base = match call.catalog.function_named(call.tenant.id, name) {
        Some(function) => call.history(function).await?.versions.iter().find_map(|kept| kept.assets.clone()),
        None => None,
    };
    let started_ms = stamp(&call.tenant, call.env.wall_ms());
    let (upload, batches) =
        call.assets.begin(call.tenant.id, name, started_ms, base, session.manifest).await?;
    if call.tenant.is_over_quota && !batches.is_empty() {
        return Err(ApiError::invalid(format!("No new assets can be uploaded. {}", Tenant::OVER_QUOTA)));
    }
    ok(json!({ "jwt": call.hand_out(&Uploading { upload, caller: call.caller }), "buckets": batches }))
}

/// The upload's ticket is the only credential that comes with the files.
async fn receive(State(api): State<Api>, request: Request) -> Reply {
    let ticket = bearer(request.headers()).to_owned();
    let upload = api.asset_upload(&ticket)?;
    let _turn = api.upload_turn(upload.tenant).await?;
    let Form(fields) = Form::read(request).await?;
    let parts = api.env.offload(|| fields.into_iter().map(decode).collect::<Result<_>>()).await?;
    let complete = api.assets.receive(&upload, parts).await?;
    ok(json!({ "jwt": complete.then_some(ticket) }))
}

fn decode(Field { name, content_type, content, .. }: Field) -> Result<Part> {
    let content = BASE64_STANDARD.decode(content);
    Ok(Part {
        content: content.map_err(|_| ApiError::invalid(format!("the asset {name:?} is not base64")))?.into(),
        content_type: content_type.filter(|text| text != "application/null" && text.len() <= 256),
        hash: name,
    })
}

#[cfg(test)]
mod tests {
    use leasehold_model::{GroupId, TenantId};

    use super::*;

    #[test]
    fn an_upload_never_begins_behind_the_fence() {
        let tenant = Tenant { uploads_from_ms: 500, ..Tenant::new(TenantId([1; 16]), "acme", GroupId(0)) };
        assert_eq!([100, 900].map(|now_ms| stamp(&tenant, now_ms)), [500, 900]);
    }
}
