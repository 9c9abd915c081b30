//! Dials outside hosts for tenants' code, through the [`Guard`].

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_annex::{Purpose, afford};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, ServerName},
};
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::Semaphore,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::{cluster::Cluster, failures::lasting, guard::Guard};
use crate::Options;

const CONNECT_TIME: Duration = Duration::from_secs(30);

/// The head start that each of a name's addresses gets on the next (RFC 8305).
const STAGGER: Duration = Duration::from_millis(250);
const MOST_ADDRESSES: usize = 8;

/// A name lookup blocks a thread, for as long as the name's owner likes. The node's storage needs
/// those threads too. More lookups than these wait.
const LOOKUPS_A_NODE: usize = 128;
const LOOKUPS_A_PROCESS: usize = 8;

pub(crate) struct Network {
    pub cluster: Arc<Cluster>,
    guard: Guard,
    authorities: Vec<CertificateDer<'static>>,
    tls: OnceLock<Arc<ClientConfig>>,
    lookups: Arc<Semaphore>,
}

/// One process's use of the network.
#[derive(Clone)]
pub(super) struct Line {
    network: Arc<Network>,
    lookups: Arc<Semaphore>,
}

impl Network {
    pub fn new(options: &Options) -> io::Result<Self> {
        let authorities = match &options.outbound_authorities {
            Some(file) => leasehold_peer::read_pem::<CertificateDer>(file)
                .map_err(|error| error.to_string())
                .and_then(|found| if found.is_empty() { Err("it holds none".into()) } else { Ok(found) })
                .map_err(|why| io::Error::other(format!("cannot read certificates from {file:?}: {why}")))?,
            None => Vec::new(),
        };
        Ok(Self {
            cluster: Arc::default(),
            guard: Guard { allowed: options.allow_outbound.clone() },
            authorities,
            tls: OnceLock::new(),
            lookups: Semaphore::new(LOOKUPS_A_NODE).into(),
        })
    }
}

impl Line {
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, lookups: Semaphore::new(LOOKUPS_A_PROCESS).into() }
    }

    async fn resolve(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![SocketAddr::new(address, port)]);
        }
        let turn =
            (self.lookups.clone().acquire_owned().await, self.network.lookups.clone().acquire_owned().await);
        let name = (host.to_owned(), port);
        let look_up = move || {
            let _turn = turn;
            name.to_socket_addrs().map(Vec::from_iter).map_err(lasting)
        };
        tokio::task::spawn_blocking(look_up).await?
    }

    pub async fn dial(&self, host: &str, port: u16) -> io::Result<TcpStream> {
        let dial = async {
            let (addresses, cluster) =
                tokio::join!(self.resolve(unbracketed(host), port), self.network.cluster.machines());
            // By name too, since this lookup may have given addresses that the cluster's own did not.
            let is_named = cluster.has_name(host);
            let is_cluster = |address| is_named || cluster.addresses.contains(&address);
            let mut failure = io::Error::from(io::ErrorKind::NotFound);
            let admitted = addresses?.into_iter().filter(|address| {
                let verdict = self.network.guard.admit(address.ip(), is_cluster);
                verdict.map_err(|refusal| failure = lasting(refusal)).is_ok()
            });
            let mut attempts: FuturesUnordered<_> =
                admitted.take(MOST_ADDRESSES).zip(0..).map(attempt).collect();
            while let Some(result) = attempts.next().await {
                match result {
                    Ok(stream) => return Ok(stream),
                    Err(error) => failure = error,
                }
            }
            Err(failure)
        };
        tokio::time::timeout(CONNECT_TIME, dial).await?
    }

    pub async fn secure(&self, stream: TcpStream, host: &str) -> io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(unbracketed(host).to_owned()).map_err(io::Error::other)?;
        tokio::time::timeout(CONNECT_TIME, TlsConnector::from(self.tls()).connect(name, stream)).await?
    }

    pub fn tls(&self) -> Arc<ClientConfig> {
        let load = || {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            roots.add_parsable_certificates(self.network.authorities.iter().cloned());
            let builder = ClientConfig::builder_with_provider(leasehold_peer::crypto());
            let builder = builder.with_safe_default_protocol_versions().expect("the provider has them");
            Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
        };
        self.network.tls.get_or_init(load).clone()
    }
}

async fn attempt((address, place): (SocketAddr, u32)) -> io::Result<TcpStream> {
    if place > 0 {
        tokio::time::sleep(STAGGER * place).await;
    }
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // An annex passes a reset on as a clean end, which some responses can't tell from their own.
    afford(&socket, Purpose::Kept)?;
    let stream = socket.connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

fn unbracketed(host: &str) -> &str {
    host.trim_start_matches('[').trim_end_matches(']')
}
