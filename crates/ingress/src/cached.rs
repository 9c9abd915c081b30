//! Puts Workers Cache before a function whose version has it on. A hit takes no turn at the door, and no process.

use std::sync::Arc;

use axum::body::Body;
use http::{Request, Response};
use leasehold_model::catalog::Cached;
use leasehold_services::{CacheScope, WorkersCache};

use crate::{Ingress, refusal::Refusal, resolve::Target, routing::Rate};

impl Ingress {
    pub(crate) fn cached(&self, target: &Target) -> Option<Cached> {
        self.member
            .catalog()
            .function(target.function)?
            .cached
            .iter()
            .copied()
            .find(|it| it.version == target.version)
    }

    pub(crate) async fn dispatch_cached(
        self: &Arc<Self>,
        cached: Cached,
        target: Target,
        rate: Rate,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        let cache = self.services.workers_cache();
        // A function that fetches its own URL would wait for itself.
        if !WorkersCache::may_answer(&request) || target.depth > 0 {
            return Ok(cache.bypassed(Box::pin(self.dispatch_uncached(target, rate, request)).await?));
        }
        if cached.has_assets {
            let code =
                self.runtimes.versions().get(target.version).await.or(Err(Refusal::CodeUnavailable))?;
            let (head, body) = request.into_parts();
            let is_for_code = self.assets.leaves_to_code(&code, &head).await;
            request = Request::from_parts(head, body);
            if !is_for_code {
                return Box::pin(self.dispatch_uncached(target, rate, request)).await;
            }
        }
        let scope = CacheScope {
            tenant: target.tenant.id,
            group: target.tenant.group,
            function: target.function,
            version: (!cached.is_across_versions).then_some(target.version),
        };
        let ingress = self.clone();
        cache
            .serve(scope, request, async move |request| {
                ingress.dispatch_uncached(target, rate, request).await
            })
            .await
    }
}
