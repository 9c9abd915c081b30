//! Sends what a runtime process asks of its node to the part that serves it.

use std::sync::Arc;

use leasehold_annex::Held;
use leasehold_assets::Assets;
use leasehold_calls::{Calls, callee_of};
use leasehold_ingress::Ingress;
use leasehold_model::version::Binding;
use leasehold_runtime::{Backend, Request, Requester, Response, Way, config::BOOKMARKS_HOST};
use leasehold_services::{Services, is_kv_write};
use tokio::net::UnixStream;

pub struct Bindings {
    pub assets: Assets,
    pub calls: Calls,
    pub ingress: Arc<Ingress>,
    pub services: Services,
}

#[async_trait::async_trait]
impl Backend for Bindings {
    async fn binding(&self, requester: &Requester, binding: &Binding, mut request: Request) -> Response {
        if let Some(function) = callee_of(binding, &mut request) {
            return self.calls.fetch_service(requester, &function, request).await;
        }
        match binding {
            Binding::Assets => self.assets.fetch(&requester.version, request).await,
            _ if is_kv_write(binding, request.method()) => {
                let response = self.services.binding(requester, binding, request).await;
                self.ingress.announce_kv_write(requester.tenant).await;
                response
            }
            _ => self.services.binding(requester, binding, request).await,
        }
    }

    async fn cache(&self, requester: &Requester, request: Request) -> Response {
        self.services.cache(requester, request).await
    }

    fn database(&self, requester: &Requester, request: Request) -> Response {
        self.services.database(requester, request)
    }

    async fn stub(&self, requester: Requester, stream: Held<UnixStream>) {
        self.calls.serve_stub(requester, stream).await;
    }

    async fn way(&self, sender: &Requester, request: Request) -> Way {
        if request.uri().host() == Some(&BOOKMARKS_HOST) {
            return Way::Answered(Box::pin(self.services.bookmarks(sender, request)).await);
        }
        self.ingress.way(sender, request).await
    }
}
