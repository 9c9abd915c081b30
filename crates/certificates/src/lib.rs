//! The certificates that clients are served. The operator's own come from a folder, and the rest
//! are ordered by [`Acme`]. The operator's come first, for as long as they are in date.

mod acme;
mod certificate;
mod folder;
mod times;

use std::{collections::BTreeSet, net::IpAddr, path::Path, sync::Arc};

pub use acme::{Acme, Authority, Parts};
use arc_swap::ArcSwap;
pub use folder::CertificateError;
use rustls::{
    ServerConfig,
    server::{ClientHello, ResolvesServerCert, ResolvesServerCertUsingSni},
    sign::CertifiedKey,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    acme::Shelf,
    certificate::{Certificate, now_s},
    folder::Served,
};

/// What a listener needs to serve HTTPS.
#[derive(Clone)]
pub struct Tls {
    config: Arc<ServerConfig>,
    own: Arc<ArcSwap<Served>>,
    issued: Arc<Shelf>,
}

/// A host whose clients are, or soon will be, refused.
#[derive(Debug, PartialEq)]
pub struct Trouble {
    pub host: String,
    /// Of a host that a tenant has. The folder may hold pairs for hosts that are gone.
    pub has_expired: bool,
    pub what: String,
}

impl Tls {
    /// Loads the folder, whose own pairs must be sound to begin with, and keeps following it.
    pub fn new(folder: Option<&Path>) -> Result<Self, CertificateError> {
        let mut config = ServerConfig::builder_with_provider(leasehold_peer::crypto())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new()));
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let own = folder.map(folder::follow).transpose()?.unwrap_or_default();
        Ok(Self { config: config.into(), own, issued: Arc::default() })
    }

    /// For a client that has connected to this address.
    pub fn acceptor_at(&self, local: IpAddr) -> TlsAcceptor {
        let mut config = ServerConfig::clone(&self.config);
        config.cert_resolver = Arc::new(Resolver(self.clone(), local));
        Arc::new(config).into()
    }

    fn for_host(&self, host: &str) -> Option<Arc<Certificate>> {
        match self.own.load().for_host(host) {
            Some(own) if own.is_in_date(now_s()) => Some(own),
            own => self.issued.get(host).map(|it| it.certificate.clone()).or(own),
        }
    }

    /// What is amiss with the certificates of `wanted` hosts, and with those in the folder.
    fn troubles(&self, wanted: BTreeSet<String>) -> Vec<Trouble> {
        let (own, now_s) = (self.own.load(), now_s());
        let hosts = BTreeSet::from_iter(wanted.iter().chain(own.names()).cloned());
        let examine = |host: String| {
            let both = [own.for_host(&host), self.issued.get(&host).map(|it| it.certificate.clone())];
            let (has_expired, what) = match both.into_iter().flatten().max_by_key(|it| it.until_s) {
                None => (false, "has no certificate".into()),
                Some(best) if !best.is_in_date(now_s) => {
                    (wanted.contains(&host), "has no certificate that is in date".into())
                }
                Some(best) if best.is_running_out(now_s) => {
                    (false, format!("has {:.1} days left", (best.until_s - now_s) as f64 / 86_400.0))
                }
                Some(_) => return None,
            };
            Some(Trouble { host, has_expired, what })
        };
        hosts.into_iter().filter_map(examine).collect()
    }
}

/// Watches a node's certificates, for `doctor` and for alerts.
#[derive(Clone)]
pub struct Watch {
    tls: Tls,
    acme: Option<Acme>,
}

impl Watch {
    pub fn start(tls: Tls, acme: Option<Acme>) -> Self {
        let watch = Self { tls, acme };
        let own = watch.clone();
        tokio::spawn(async move {
            loop {
                let own = own.clone();
                let gauge = metrics::gauge!("leasehold_certificate_troubles");
                tokio::task::spawn_blocking(move || gauge.set(own.troubles().len() as f64));
                tokio::time::sleep(times::COUNT_TROUBLES_EVERY).await;
            }
        });
        watch
    }

    pub fn troubles(&self) -> Vec<Trouble> {
        self.acme.as_ref().map_or_else(|| self.tls.troubles(BTreeSet::new()), Acme::troubles)
    }
}

struct Resolver(Tls, IpAddr);

impl ResolvesServerCert for Resolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.choose(hello.server_name())
    }
}

impl Resolver {
    fn choose(&self, name: Option<&str>) -> Option<Arc<CertifiedKey>> {
        let Self(tls, address) = self;
        let chosen = match name {
            Some(host) => tls.for_host(host),
            None => tls.own.load().for_address(*address),
        };
        Some(chosen?.key.clone())
    }
}

impl std::fmt::Debug for Resolver {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_tuple("Resolver").field(&self.1).finish()
    }
}
