//! Sends what a runtime process asks of its node to the part that serves it.

use leasehold_annex::Held;
use leasehold_assets::Assets;
use leasehold_calls::Calls;
use leasehold_model::version::Binding;
use leasehold_runtime::{Backend, Origin, Request, Response};
use leasehold_services::Services;
use tokio::net::UnixStream;

pub struct Bindings {
    pub assets: Assets,
    pub calls: Calls,
    pub services: Services,
}

#[async_trait::async_trait]
impl Backend for Bindings {
    async fn binding(&self, origin: &Origin, binding: &Binding, request: Request) -> Response {
        match binding {
            Binding::Assets => self.assets.fetch(&origin.version, request).await,
            Binding::Service { function, .. } => self.calls.fetch_service(origin, function, request).await,
            _ => self.services.binding(origin, binding, request).await,
        }
    }

    async fn cache(&self, origin: &Origin, request: Request) -> Response {
        self.services.cache(origin, request).await
    }

    async fn stub(&self, origin: Origin, stream: Held<UnixStream>) {
        self.calls.serve_stub(origin, stream).await;
    }
}
