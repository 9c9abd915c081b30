//! The GraphQL query of `wrangler r2 bucket info`.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use leasehold_api::{
    Api,
    service::{ApiError, Caller, Resolver, Result},
};
use serde_json::{Value, json};

use super::{R2, service::BUCKETS};
use crate::service::Resource;

impl R2 {
    pub(super) fn usage_query(&self) -> (&'static str, Resolver) {
        let r2 = self.clone();
        let resolve: Resolver =
            Arc::new(move |api, caller, asked| Box::pin(r2.clone().resolve(api, caller, asked)));
        ("r2StorageAdaptiveGroups", resolve)
    }

    async fn resolve(self, api: Api, caller: Caller, variables: Value) -> Result<Response> {
        let text = |path| variables.pointer(path).and_then(Value::as_str).unwrap_or_default();
        let catalog = api.member.catalog();
        let tenant = caller.tenant(&catalog, text("/accountTag"))?;
        let namespace = BUCKETS.find(&catalog, tenant.id, text("/filter/bucketName"))?;
        let usage = self.usage(&Resource { tenant, namespace }.table()).await;
        let usage = usage.map_err(|error| ApiError::new(error.status, error.code, error.message))?;
        let account = json!({ "r2StorageAdaptiveGroups": [{ "max": usage }] });
        Ok(axum::Json(json!({ "data": { "viewer": { "accounts": [account] } } })).into_response())
    }
}
