//! Takes a request to the node and the process that will run it.
//!
//! A request shares the fate of the node that it is sent to, so it is first [offered](crate::offer).

use std::{pin::pin, sync::Arc};

use axum::{body::Body, response::IntoResponse};
use http::{Request, Response, header::UPGRADE};
use leasehold_assets::Routed;
use leasehold_control::Node;

use crate::{
    Ingress,
    admission::Lane,
    homes::{Rate, detours},
    listener::Place,
    refusal::Refusal,
    resolve::Target,
};

impl Ingress {
    pub(crate) async fn dispatch(
        &self,
        target: Target,
        rate: Rate,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        Place::claim(&mut request, target.tenant.id)?;
        // A socket stays where it came in: it would gain nothing from a second hop but a second
        // node whose loss closes it. A depth is not passed between nodes.
        if !request.headers().contains_key(UPGRADE) && target.depth == 0 {
            // Rare steps are boxed, here and below, since every request's future is copied several times.
            if !self.member.is_ready()
                && let Some(node) = Box::pin(self.find_detour(&target)).await
            {
                return Box::pin(self.forwarder.send(&self.member, &node, &target, request)).await;
            }
            if !self.runtimes.is_warm(target.version)
                && let Some(home) = Box::pin(self.find_process(&target, rate)).await?
            {
                return Box::pin(self.forwarder.send(&self.member, &home, &target, request)).await;
            }
        }
        self.run_here(&target, request).await
    }

    /// Another node for a request, if this one shouldn't start its function.
    async fn find_process(&self, target: &Target, rate: Rate) -> Result<Option<Arc<Node>>, Refusal> {
        let nodes = self.homes.elsewhere(&self.member, target, rate, &self.runtimes);
        if !nodes.is_empty() {
            self.admission.before_forwarding(target.function).await?;
        }
        let tried = nodes.len();
        for (at, node) in nodes.into_iter().enumerate() {
            if let Some(taken) = self.forwarder.offer(&self.member, &node.address, target).await {
                if at > 0 { metrics::counter!("leasehold_trace_total", "why" => "second").increment(1); }
                self.homes.note_home(target.function, &node);
                if taken.has_room && self.runtimes.is_locked_out() {
                    self.member.defer_to_peers();
                }
                return Ok(Some(node));
            }
        }
        if tried > 0 && !self.runtimes.is_warm(target.version) && !self.runtimes.is_starting(target.version) { metrics::counter!("leasehold_trace_total", "why" => "start:none-took").increment(1); }
        Ok(None)
    }

    /// Another node for a request, if this one has lost a cut and that one can still reach every owner.
    async fn find_detour(&self, target: &Target) -> Option<Arc<Node>> {
        for node in detours(&self.member, target) {
            // Waiting for silence also has the node pinged, so that later requests know not to ask it.
            let takes_it = tokio::select! {
                taken = self.forwarder.offer(&self.member, &node.address, target) => taken.is_some(),
                () = self.member.until_silent(&node.address) => false,
            };
            if takes_it {
                return Some(node);
            }
        }
        None
    }

    pub(crate) async fn run_here(
        &self,
        &Target { ref tenant, function, version, depth }: &Target,
        request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        let lane = Lane::of(function, request.uri().path());
        let run = pin!(async {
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
                Routed::Function(request) => match self.runtimes.book_at(depth, tenant, version).await {
                    Ok(booking) => booking.fetch(request).await.into_response(),
                    Err(error) => error.into_response(),
                },
            })
        });
        if let Some(start) = self.runtimes.replacement(function, version).filter(|_| depth == 0) {
            Box::pin(self.admission.wait_for(start)).await;
        }
        self.admission.admit(tenant, lane, run).await
    }
}
