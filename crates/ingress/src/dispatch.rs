//! Takes a request to the node that [routing](crate::routing) chooses, and there to a process.

use std::{pin::pin, sync::Arc};

use axum::{body::Body, response::IntoResponse};
use http::{Request, Response, header::UPGRADE};
use leasehold_assets::Routed;
use leasehold_timing::{Caller, Phase};

use crate::{
    Ingress,
    admission::{Lane, wait_for_arrears},
    client::ray_of,
    listener::Place,
    refusal::Refusal,
    resolve::Target,
    routing::Rate,
};

impl Ingress {
    pub(crate) async fn dispatch(
        self: &Arc<Self>,
        target: Target,
        rate: Rate,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        Place::claim(&mut request, target.tenant.id)?;
        let answer = match self.cached(&target) {
            Some(cached) => Box::pin(self.dispatch_cached(cached, target, rate, request)).await,
            None => self.dispatch_uncached(target, rate, request).await,
        };
        answer.map(leasehold_services::WorkersCache::for_client)
    }

    pub(crate) async fn dispatch_uncached(
        &self,
        target: Target,
        rate: Rate,
        request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        // A socket stays where it came in: it would gain nothing from a second hop but a second
        // node whose loss closes it. A depth is not passed between nodes.
        if !request.headers().contains_key(UPGRADE) && target.depth == 0 {
            // Rare steps are boxed, here and below, since every request's future is copied several times.
            let routing = &*self.routing;
            if !self.member.is_ready()
                && let Some(node) = Box::pin(routing.find_detour(&target)).await
            {
                return Box::pin(self.forward(&node, &target, request)).await;
            }
            if routing.may_forward(&target)
                && let lane = Lane::of(target.function, request.method(), request.uri().path())
                && let Some(node) = Box::pin(routing.choose(&target, lane, rate, &self.admission)).await?
            {
                return Box::pin(self.forward(&node, &target, request)).await;
            }
        }
        self.run_here(&target, request).await
    }

    pub(crate) async fn run_here(
        &self,
        &Target { ref tenant, function, version, depth }: &Target,
        request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        let url = request.uri().clone();
        let lane = Lane::of(function, request.method(), url.path());
        leasehold_timing::enter(Phase::Door);
        self.admission.before_calling(lane, &url).await?;
        let _expected = wait_for_arrears(&self.runtimes, version, &request).await?;
        let may_be_poll = crate::admission::may_be_poll(&request);
        let run = pin!(async {
            leasehold_timing::enter(Phase::Starting);
            let code = self.runtimes.versions().get(version).await.map_err(|error| {
                tracing::warn!(%version, %error, "could not load a function's code");
                Refusal::CodeUnavailable
            })?;
            let routed = match code.assets {
                Some(_) => Box::pin(self.assets.route(&code, request)).await,
                None => Routed::Function(request),
            };
            Ok(match routed {
                Routed::Served(response) => response,
                Routed::Function(request) => {
                    let ray = ray_of(&request);
                    let answer = match self.runtimes.book_at(depth, tenant, version).await {
                        Ok(booking) => {
                            let _running = ray
                                .map(|ray| leasehold_timing::run_as(Caller::Request(tenant.id, ray.into())));
                            leasehold_timing::enter(Phase::Handler);
                            booking.fetch(request).await
                        }
                        Err(error) => Err(error),
                    };
                    ray.inspect(|ray| self.admission.handled(lane, &url, (*ray).into()));
                    match (&answer, ray) {
                        (Ok(response), Some(ray)) if response.status().as_u16() >= 500 => {
                            self.logbook.note_failure(tenant.id, ray);
                        }
                        (Err(error), Some(ray)) => self.logbook.explain(&code, ray, error),
                        _ => {}
                    }
                    answer.into_response()
                }
            })
        });
        if let Some(start) = self.runtimes.replacement(function, version).filter(|_| depth == 0) {
            Box::pin(self.admission.wait_for(start)).await;
        }
        self.admission.admit(tenant, lane, version, may_be_poll, run).await
    }
}
