//! Dials outside hosts for tenants' code, through the [`Guard`].

use std::{
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_annex::{Held, Purpose, afford, descriptor_limit};
use leasehold_model::{Shares, Tally, TenantId};
use leasehold_streams::{Brake, Braked, Counted};
use rustls::{
    ClientConfig,
    pki_types::{CertificateDer, ServerName},
};
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::Semaphore,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    cluster::{Cluster, ClusterHosts},
    failures::lasting,
    grants::{Exception, Grants},
    guard::{Guard, Opening, Refusal},
    origins::Origins,
};

const CONNECT_TIME: Duration = Duration::from_secs(30);

/// The head start that each of a name's addresses gets on the next (RFC 8305).
const STAGGER: Duration = Duration::from_millis(250);
const MOST_ADDRESSES: usize = 8;

/// A name lookup blocks a thread, for as long as the name's owner likes. The node's storage needs
/// those threads too. More lookups than these wait.
const LOOKUPS_A_NODE: u64 = 128;
const LOOKUPS_A_PROCESS: usize = 8;

/// A connection to the outside. It is never lent.
pub type Outside = Braked<Counted<Held<TcpStream>>>;

pub struct Network {
    cluster: Arc<Cluster>,
    pub(super) origins: Origins,
    guard: Guard,
    grants: Grants,
    authorities: Vec<CertificateDer<'static>>,
    tls: OnceLock<Arc<ClientConfig>>,
    lookups: Shares,
    /// The eighth of the node's descriptors that is left for these connections once others are being lent.
    last_descriptors: Shares,
}

/// One process's use of the network, or one database pool's.
#[derive(Clone)]
pub struct Line {
    pub(super) network: Arc<Network>,
    lookups: Arc<Semaphore>,
    tenant: TenantId,
    is_guarded: bool,
    pub(super) brake: Option<Arc<dyn Brake>>,
}

impl Network {
    /// Code may reach `allowed` although they are not public. TLS trusts the PEM file `authorities` beside the system's.
    pub fn new(
        allowed: Vec<Opening>,
        grants: Grants,
        authorities: Option<&Path>,
        cluster: ClusterHosts,
    ) -> io::Result<Self> {
        let authorities = match authorities {
            Some(file) => leasehold_peer::read_pem::<CertificateDer>(file)
                .map_err(|error| error.to_string())
                .and_then(|found| if found.is_empty() { Err("it holds none".into()) } else { Ok(found) })
                .map_err(|why| io::Error::other(format!("cannot read certificates from {file:?}: {why}")))?,
            None => Vec::new(),
        };
        Ok(Self {
            cluster: Cluster::new(cluster),
            origins: Origins::default(),
            guard: Guard { allowed },
            grants,
            authorities,
            tls: OnceLock::new(),
            lookups: Shares::new(LOOKUPS_A_NODE),
            last_descriptors: Shares::new(descriptor_limit() as u64 / 8),
        })
    }
}

impl Line {
    pub fn new(network: Arc<Network>, tenant: TenantId) -> Self {
        Self {
            network,
            tenant,
            lookups: Semaphore::new(LOOKUPS_A_PROCESS).into(),
            is_guarded: true,
            brake: None,
        }
    }

    /// Skips the guard, for an address that the operator gave.
    pub(super) fn unguarded(network: Arc<Network>, tenant: TenantId) -> Self {
        Self { is_guarded: false, ..Self::new(network, tenant) }
    }

    async fn resolve(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![SocketAddr::new(address, port)]);
        }
        let turn =
            (self.lookups.clone().acquire_owned().await, self.network.lookups.wait(self.tenant, 1).await);
        let name = (host.to_owned(), port);
        let look_up = move || {
            let _turn = turn;
            name.to_socket_addrs().map(Vec::from_iter).map_err(lasting)
        };
        tokio::task::spawn_blocking(look_up).await?
    }

    /// The line on which to dial an address.
    fn admit(&self, address: IpAddr, is_cluster: impl Fn(IpAddr) -> bool) -> Result<Self, Refusal> {
        let refusal =
            self.network.guard.admit(self.tenant, address, is_cluster).err().filter(|_| self.is_guarded);
        let Some(refusal) = refusal else { return Ok(self.clone()) };
        let (grants, brake) = (self.network.grants.clone(), self.brake.clone());
        let exception = Exception { grants, tenant: self.tenant, address, refusal, brake };
        exception
            .is_granted()
            .then(|| Self { brake: Some(Arc::new(exception)), ..self.clone() })
            .ok_or(refusal)
    }

    pub async fn dial(&self, host: &str, port: u16) -> io::Result<Outside> {
        let dial = async {
            let (addresses, cluster) =
                tokio::join!(self.resolve(unbracketed(host), port), self.network.cluster.machines());
            // By name too, since this lookup may have given addresses that the cluster's own did not.
            let is_named = cluster.has_name(host);
            let is_cluster = |address| is_named || cluster.addresses.contains(&address);
            let mut failure = io::Error::from(io::ErrorKind::NotFound);
            let admitted = addresses?.into_iter().filter_map(|address| {
                let line = self.admit(address.ip(), is_cluster).map_err(|refusal| failure = lasting(refusal));
                Some((line.ok()?, address))
            });
            let mut attempts: FuturesUnordered<_> = admitted
                .take(MOST_ADDRESSES)
                .zip(0..)
                .map(|((line, address), place)| async move { line.attempt((address, place)).await })
                .collect();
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

    async fn attempt(&self, (address, place): (SocketAddr, u32)) -> io::Result<Outside> {
        if place > 0 {
            tokio::time::sleep(STAGGER * place).await;
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // An annex passes a reset on as a clean end, which some responses can't tell from their own.
        afford(&socket, Purpose::Kept)?;
        let share = match afford(&socket, Purpose::Request) {
            Ok(()) => None,
            Err(short) => Some(self.network.last_descriptors.take(self.tenant, 1).ok_or(short)?),
        };
        let stream = socket.connect(address).await?;
        stream.set_nodelay(true)?;
        let stream = Counted(Held::from(stream).with(share), &Tally::of(self.tenant).egress_bytes);
        Ok(Braked::new(stream, self.brake.clone()))
    }

    pub async fn secure(&self, stream: Outside, host: &str) -> io::Result<TlsStream<Outside>> {
        shake_hands(self.tls(), stream, host).await
    }

    /// The same with no check of the certificate.
    pub async fn encrypt(&self, stream: Outside, host: &str) -> io::Result<TlsStream<Outside>> {
        shake_hands(leasehold_peer::unchecked_tls().into(), stream, host).await
    }

    /// Makes a connection fail once the other machine has acknowledged nothing for so long, however quiet its program is.
    pub fn notice_loss(stream: &TlsStream<Outside>, within: Duration) -> io::Result<()> {
        use rustix::net::sockopt;
        let socket = stream.get_ref().0.get_ref().0.own().ok_or(io::ErrorKind::Unsupported)?;
        sockopt::set_tcp_user_timeout(socket, within.as_millis() as u32)?;
        sockopt::set_tcp_keepidle(socket, within / 4)?;
        sockopt::set_tcp_keepintvl(socket, within / 4)?;
        Ok(sockopt::set_socket_keepalive(socket, true)?)
    }

    pub fn tls(&self) -> Arc<ClientConfig> {
        let load = || Arc::new(leasehold_peer::outside_tls(&self.network.authorities));
        self.network.tls.get_or_init(load).clone()
    }
}

async fn shake_hands(tls: Arc<ClientConfig>, stream: Outside, host: &str) -> io::Result<TlsStream<Outside>> {
    let name = ServerName::try_from(unbracketed(host).to_owned()).map_err(io::Error::other)?;
    tokio::time::timeout(CONNECT_TIME, TlsConnector::from(tls).connect(name, stream)).await?
}

fn unbracketed(host: &str) -> &str {
    host.trim_start_matches('[').trim_end_matches(']')
}

#[cfg(test)]
mod tests {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    #[tokio::test]
    async fn a_tenant_that_opens_all_it_may_leaves_connections_for_another() {
        setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) }).unwrap();
        let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let no_hosts = Box::new(|| futures::FutureExt::boxed(async { Vec::new() }));
        let network = Arc::new(Network::new(Vec::new(), Arc::new(|_| Vec::new()), None, no_hosts).unwrap());
        let [greedy, other] = [1, 2].map(|id| Line::new(network.clone(), TenantId([id; 16])));
        let (target, mut held) = ((server.local_addr().unwrap(), 0), Vec::new());
        while let Ok(connection) = greedy.attempt(target).await {
            held.push(connection);
        }
        assert!(held.len() > 64, "{}", held.len());
        assert!(other.attempt(target).await.is_ok());
    }
}
