//! A node's client-facing ports. They are bound before it joins, so that a port in use harms nothing.

use std::net::SocketAddr;

use anyhow::Context;
use axum::{Router, http::HeaderValue};
use leasehold_ingress::{Ingress, Listeners, Tls};
use tokio::net::TcpListener;
use tower::ServiceExt;

use super::Arguments;
use crate::process::{Announcement, listen};

pub struct Ports {
    plain: TcpListener,
    secure: Option<(TcpListener, Tls)>,
    admin: TcpListener,
    admin_tls: Option<Tls>,
}

impl Ports {
    pub fn bind(settings: &Arguments) -> anyhow::Result<Self> {
        let certificates = settings.certificates.as_deref().map(Tls::follow).transpose()?;
        let tls = || certificates.clone().context("HTTPS needs --certificates");
        let secure = |address| anyhow::Ok((listen(address, "HTTPS clients")?, tls()?));
        Ok(Self {
            plain: listen(settings.listen, "clients")?,
            secure: settings.tls_listen.map(secure).transpose()?,
            admin: listen(settings.admin_listen, "the API")?,
            admin_tls: settings.admin_tls.then(tls).transpose()?,
        })
    }

    pub fn addresses(&self, peer_listen: SocketAddr) -> std::io::Result<Announcement> {
        Ok(Announcement {
            peer_listen,
            listen: Some(self.plain.local_addr()?),
            tls_listen: self.secure.as_ref().map(|(listener, _)| listener.local_addr()).transpose()?,
            admin_listen: Some(self.admin.local_addr()?),
        })
    }

    /// Returns the listeners for functions. The admin port has its own, which a flood can't fill
    /// and which stay open to the end, to say that the node is not ready.
    pub fn serve(self, ingress: std::sync::Arc<Ingress>, admin: Router) -> Listeners {
        let clients = Listeners::default();
        let handle = move |connection, request| ingress.clone().handle(connection, request);
        clients.serve(self.plain, None, handle.clone());
        if let Some((listener, tls)) = self.secure {
            clients.serve(listener, Some(tls), handle);
        }
        let secure = self.admin_tls.is_some();
        Listeners::default().serve(self.admin, self.admin_tls, move |_, mut request| {
            // The API hands out URLs that lead back to it.
            if secure {
                request.headers_mut().insert("x-forwarded-proto", HeaderValue::from_static("https"));
            }
            let answer = admin.clone().oneshot(request);
            async move { answer.await.unwrap_or_else(|never| match never {}) }
        });
        clients
    }
}
