//! A function's `fetch` within its own zone. As on Cloudflare it goes past the zone's routes, to the
//! custom domain, public bucket or origin behind them. Through DNS it would come back to the same function.
//! The tenant's own S3 endpoint and public buckets are reached without DNS too.

use axum::response::IntoResponse;
use leasehold_model::{
    catalog::{Catalog, Hosts, MAX_HOST_BYTES},
    version::Version,
};
use leasehold_runtime::{Hop, MOST_FUNCTIONS, Request, Requester, Way, count_hop, hops_left, mark_depth};
use leasehold_services::{Site, site};

use crate::{
    Ingress,
    refusal::Refusal,
    resolve::{Destination, Target, host_of, origin_of, resolve},
};

impl Ingress {
    /// Where a function's outbound request goes.
    pub async fn way(&self, sender: &Requester, mut request: Request) -> Way {
        let mut catalog = self.member.catalog();
        let mut found = self.inside(&catalog, &sender.version, &request);
        // It passes no front door, and its sender may have been running since before a deploy that this node has missed.
        if found.is_some() {
            if self.member.check_up_to_date(|| Some(sender.tenant)).await.is_err() {
                return Way::Answered(Refusal::OutOfDate.into_response());
            }
            catalog = self.member.catalog();
            found = self.inside(&catalog, &sender.version, &request);
        }
        let depth = |target: &Target| self.runtimes.depth_of(sender, target.function, Hop::Fetch);
        let mut target = match found {
            None => {
                // Only DNS can tell whether it comes back, so it goes out with its depth.
                let found =
                    resolve(&catalog, &self.base_domain, self.is_dev, request.uri(), request.headers());
                if let Ok(Destination::Function(target)) = found {
                    mark_depth(request.headers_mut(), target.function, depth(&target));
                }
                return Way::Network(request);
            }
            Some(Ok(Destination::Origin(_, origin))) => return Way::Origin(origin, request),
            Some(Ok(Destination::Site(site))) => {
                return Way::Answered(Box::pin(self.services.visit(&self.api, site, request)).await);
            }
            Some(Ok(Destination::Function(target))) => target,
            Some(Err(refusal)) => return Way::Answered(refusal.into_response()),
        };
        count_hop(request.headers_mut());
        target.depth = depth(&target);
        if hops_left(request.headers()) == Some(0) || target.depth >= MOST_FUNCTIONS {
            return Way::Answered(Refusal::Loop.into_response());
        }
        request.extensions_mut().insert(crate::admission::FromFunction);
        let response = self.run_here(&target, request).await.into_response();
        Way::Answered(match self.cached(&target) {
            Some(_) => self.services.workers_cache().bypassed(response),
            None => response,
        })
    }

    /// Where a request goes that need not leave the node.
    fn inside(
        &self,
        catalog: &Catalog,
        sender: &Version,
        request: &Request,
    ) -> Option<Result<Destination, Refusal>> {
        let own = site(catalog, &self.base_domain, &host_of(request.uri()))
            .filter(|it| it.tenant.id == sender.tenant);
        let is_own = own.is_some();
        behind_routes(catalog, own, sender, request).or_else(|| {
            let found = is_own
                .then(|| resolve(catalog, &self.base_domain, self.is_dev, request.uri(), request.headers()));
            found.filter(|found| matches!(found, Ok(Destination::Site(_))))
        })
    }
}

fn behind_routes(
    catalog: &Catalog,
    site: Option<Site>,
    sender: &Version,
    request: &Request,
) -> Option<Result<Destination, Refusal>> {
    let host = host_of(request.uri());
    if host.len() > MAX_HOST_BYTES
        || sender.compatibility_flags.iter().any(|it| it == "global_fetch_strictly_public")
    {
        return None;
    }
    let function = catalog.custom_domain(&host).filter(|function| function.tenant == sender.tenant);
    let tenant = catalog.tenant(sender.tenant)?;
    let origin = origin_of(tenant, &host);
    if function.is_none() && site.is_none() && origin.is_none() {
        return None;
    }
    let zone = format!("*{}", psl::domain_str(&host)?);
    catalog.routes_of(sender.function).find(|route| Hosts(&zone).covers(route.hosts().domain()))?;
    // A custom domain's own function can mean only what lies behind it.
    match (function.filter(|function| function.id != sender.function), origin) {
        (Some(function), _) => {
            Some(Target::of(catalog, function, request.headers()).map(Destination::Function))
        }
        (None, origin) => {
            site.map(Destination::of_site).or_else(|| Some(Ok(Destination::Origin(sender.tenant, origin?))))
        }
    }
}
