//! A node's client-facing ports. They are bound before it joins, so that a port in use harms nothing.
//!
//! Those for functions refuse connections until it serves, so a balancer tries another node at once.

use std::net::SocketAddr;

use anyhow::Context;
use axum::{Router, http::HeaderValue};
use leasehold_api::ApiError;
use leasehold_certificates::Tls;
use leasehold_ingress::{Ingress, Listeners};
use tokio::sync::watch;
use tower::ServiceExt;

use super::Arguments;
use crate::process::{Announcement, Reserved, listen};

pub struct Ports {
    pub certificates: Option<Tls>,
    plain: Reserved,
    secure: Option<(Reserved, Tls)>,
    admin_address: SocketAddr,
    admin: watch::Sender<Router>,
    admin_listeners: Listeners,
}

impl Ports {
    /// The admin port answers from now on. It has listeners of its own, which a flood can't fill and which stay
    /// open to the end, to say that the node is not ready.
    pub fn bind(settings: &Arguments) -> anyhow::Result<Self> {
        let certificates = (settings.certificates.is_some() || settings.acme.is_some())
            .then(|| Tls::new(settings.certificates.as_deref()))
            .transpose()?;
        let tls = || certificates.clone().context("HTTPS needs --certificates or --acme");
        let secure = |address| anyhow::Ok((Reserved::new(address, "HTTPS clients")?, tls()?));
        let has_own = !settings.admin_tls || settings.certificates.is_some();
        anyhow::ensure!(has_own, "--admin-tls needs --certificates, since ACME covers only tenants' hosts");
        let (plain, secure) =
            (Reserved::new(settings.listen, "clients")?, settings.tls_listen.map(secure).transpose()?);
        let listener = listen(settings.admin_listen, "the API")?;
        let (admin_address, is_secure) = (listener.local_addr()?, settings.admin_tls);
        let (admin, routes) = watch::channel(waiting_for("its bucket", Router::new()));
        let admin_listeners = Listeners::default();
        admin_listeners.serve(listener, is_secure.then(tls).transpose()?, move |_, mut request| {
            // The API hands out URLs that lead back to it.
            if is_secure {
                request.headers_mut().insert("x-forwarded-proto", HeaderValue::from_static("https"));
            }
            let answer = routes.borrow().clone().oneshot(request);
            async move { answer.await.unwrap_or_else(|never| match never {}) }
        });
        Ok(Self { certificates, plain, secure, admin_address, admin, admin_listeners })
    }

    pub fn addresses(&self, peer_listen: SocketAddr) -> Announcement {
        Announcement {
            peer_listen,
            listen: Some(self.plain.address),
            tls_listen: self.secure.as_ref().map(|(port, _)| port.address),
            admin_listen: Some(self.admin_address),
        }
    }

    /// Has the admin port name the step that the node's start has reached.
    pub fn wait_for(&self, what: &'static str) {
        _ = self.admin.send_replace(waiting_for(what, Router::new()));
    }

    pub fn serve_while_joining(&self, admin: Router) {
        _ = self.admin.send_replace(waiting_for("a coordinator", admin));
    }

    /// Returns the listeners for functions, and those of the admin port.
    pub fn serve(
        self,
        ingress: std::sync::Arc<Ingress>,
        admin: Router,
    ) -> anyhow::Result<(Listeners, Listeners)> {
        let clients = Listeners::default();
        let handle = move |connection, request| ingress.clone().handle(connection, request);
        clients.serve(self.plain.listen()?, None, handle.clone());
        if let Some((port, tls)) = self.secure {
            clients.serve(port.listen()?, Some(tls), handle);
        }
        _ = self.admin.send_replace(admin);
        Ok((clients, self.admin_listeners))
    }
}

fn waiting_for(what: &'static str, routes: Router) -> Router {
    routes.fallback(async move || {
        ApiError::unavailable(format!("this node is starting, and is waiting for {what}"))
    })
}
