//! The addresses of the cluster's machines, kept fresh for as long as code dials out. A node whose
//! functions never do costs the store and the resolver nothing.

use std::{
    collections::{HashMap, HashSet},
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use parking_lot::Mutex;
use tokio::time::timeout;

/// Gives the names or addresses of the cluster's nodes, coordinators and stores.
pub type ClusterHosts = Box<dyn Fn() -> BoxFuture<'static, Vec<String>> + Send + Sync>;

const FRESH: Duration = Duration::from_secs(1);
/// How long a dial waits for a fresh list before it makes do with the last.
const PATIENCE: Duration = Duration::from_millis(250);
const LOOK_UP_EVERY: Duration = Duration::from_secs(30);
const LOOKUP_TIME: Duration = Duration::from_secs(5);
const LOOKUPS_AT_ONCE: usize = 16;
/// A name may give only some of its addresses at a time, so earlier answers are kept, up to this many.
const ADDRESSES_A_NAME: usize = 64;

#[derive(Default)]
pub(super) struct Machines {
    by_name: HashMap<String, (Instant, Vec<IpAddr>)>,
    pub addresses: HashSet<IpAddr>,
}

impl Machines {
    pub fn has_name(&self, host: &str) -> bool {
        self.by_name.contains_key(&plain(host))
    }

    async fn look_up(&self, hosts: Vec<String>) -> Self {
        let hosts: HashSet<_> = hosts.iter().map(|host| plain(host)).collect();
        let lookups = hosts.into_iter().map(|host| {
            let known = self.by_name.get(&host).cloned();
            look_up(host, known)
        });
        let by_name: HashMap<_, _> =
            stream::iter(Vec::from_iter(lookups)).buffer_unordered(LOOKUPS_AT_ONCE).collect().await;
        let own = if_addrs::get_if_addrs().into_iter().flatten().map(|interface| interface.ip());
        let addresses = by_name.values().flat_map(|(_, addresses)| addresses).copied().chain(own);
        Self { addresses: addresses.map(super::guard::destination).collect(), by_name }
    }
}

async fn look_up(host: String, known: Option<(Instant, Vec<IpAddr>)>) -> (String, (Instant, Vec<IpAddr>)) {
    let mut addresses = match known {
        Some(known) if known.0.elapsed() < LOOK_UP_EVERY => return (host, known),
        known => known.map(|(_, addresses)| addresses).unwrap_or_default(),
    };
    if let Ok(Ok(found)) = timeout(LOOKUP_TIME, tokio::net::lookup_host((host.as_str(), 0))).await {
        for address in found {
            addresses.retain(|known| *known != address.ip());
            addresses.insert(0, address.ip());
        }
    }
    addresses.truncate(ADDRESSES_A_NAME);
    (host, (Instant::now(), addresses))
}

fn plain(host: &str) -> String {
    host.trim_start_matches('[').trim_end_matches([']', '.']).to_ascii_lowercase()
}

type Refresh = Shared<BoxFuture<'static, ()>>;

pub(super) struct Cluster {
    hosts: ClusterHosts,
    machines: Mutex<Option<Arc<Machines>>>,
    latest: Mutex<Option<(Instant, Refresh)>>,
}

impl Cluster {
    pub fn new(hosts: ClusterHosts) -> Arc<Self> {
        Arc::new(Self { hosts, machines: Mutex::default(), latest: Mutex::default() })
    }

    /// Until there has been a first list, it waits for one however long that takes.
    pub(super) async fn machines(self: &Arc<Self>) -> Arc<Machines> {
        let (began, refresh) = self.refresh();
        if self.machines.lock().is_none() {
            refresh.await;
        } else {
            let _ = tokio::time::timeout_at((began + PATIENCE).into(), refresh).await;
        }
        self.machines.lock().clone().unwrap_or_default()
    }

    fn refresh(self: &Arc<Self>) -> (Instant, Refresh) {
        let mut latest = self.latest.lock();
        latest
            .take_if(|(began, refresh)| began.elapsed() > FRESH && refresh.clone().now_or_never().is_some());
        let begin = || {
            let cluster = self.clone();
            let task = tokio::spawn(async move {
                let hosts = (cluster.hosts)().await;
                let earlier = cluster.machines.lock().clone().unwrap_or_default();
                let machines = earlier.look_up(hosts).await;
                *cluster.machines.lock() = Some(machines.into());
            });
            (Instant::now(), task.map(drop).boxed().shared())
        };
        latest.get_or_insert_with(begin).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_list_follows_the_cluster_and_outlasts_a_silent_source() {
        let hosts = Arc::new(Mutex::new(Some(vec!["11.0.0.1".to_owned(), "[2600::1]".to_owned()])));
        let source = hosts.clone();
        let cluster = Cluster::new(Box::new(move || match source.lock().clone() {
            Some(hosts) => std::future::ready(hosts).boxed(),
            None => std::future::pending().boxed(),
        }));
        let has =
            async |address: &str| cluster.machines().await.addresses.contains(&address.parse().unwrap());
        assert!(has("11.0.0.1").await && has("2600::1").await && !has("11.0.0.2").await);

        for change in [Some(vec!["11.0.0.2".to_owned()]), None] {
            *hosts.lock() = change;
            tokio::time::sleep(FRESH * 11 / 10).await;
            assert!(has("11.0.0.2").await && !has("11.0.0.1").await);
        }
    }
}
