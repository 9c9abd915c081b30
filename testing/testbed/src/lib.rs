//! Real clusters on loopback, for tests and benchmarks.
//!
//! A [`Cluster`] is what `leasehold dev` starts. A [`Fleet`] is started process by process, behind proxies,
//! for tests that restart one process, cut the network or break the store.
//!
//! Whatever goes wrong panics with its cause. A panic prints the end of every process's log, and
//! dropping a cluster ends its processes and removes its files.
//!
//! ```no_run
//! # use leasehold_testbed::{Cluster, Script};
//! # async fn example(code: &str) {
//! let cluster = Cluster::start(3).await;
//! let app = cluster.deploy(Script::new("counter", code).object("COUNTERS", "Counter")).await;
//! assert_eq!(app.via(0).post("/a", "").await.ok().text(), "1");
//! cluster.node(0).destroy();
//! assert_eq!(app.via(1).get_when_served("/a").await.text(), "1");
//! # }
//! ```

mod app;
mod audit;
mod cluster;
mod databases;
mod fleet;
mod known;
mod margin;
mod minio;
mod network;
mod output;
mod pauses;
mod pebble;
mod process;
mod release;
mod scratch;
mod speed;
mod store_proxy;
pub mod tools;
mod trial;

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::time::{Duration, Instant};

pub use app::{App, Reply, WebSocket, exchange};
pub use audit::Audit;
pub use cluster::{Cluster, Dev, NodeProcess};
pub use databases::Database;
pub use fleet::{Fleet, Launch, Member};
pub use known::{expected_at_times, expected_failure};
pub use leasehold_check::{Account, Script, api_result};
pub use margin::{MARGINS_FILE, Margin, is_within, within};
pub use minio::Minio;
pub use network::{Cut, Network, STORE};
pub use output::{fails, printed, succeeds};
pub use pauses::{Hold, Pauses};
pub use pebble::Pebble;
pub use process::{Child, Process};
pub use release::Release;
pub use rustix::process::Signal;
pub use scratch::{Scratch, files_under};
pub use speed::Speedometer;
pub use store_proxy::{StoreProxy, StoreRequest, Treatment};
pub use trial::{Trial, Verdict};
pub use {reqwest, tokio_tungstenite::tungstenite};

/// How long anything may take that has no time limit of its own.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Asks again and again until `attempt` gives a value. Panics after [`PATIENCE`].
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// A group width that puts some of each tenant's objects on every node, so that calls cross between
/// nodes and any node is an owner.
pub const EVERY_NODE: u16 = 256;
const GROUP_WIDTH: &str = "LEASEHOLD_GROUP_WIDTH";

/// The variable runs tests in the other layout: 1 keeps groups whole, and 256 splits them.
fn group_width_or(usual: u16) -> u16 {
    std::env::var(GROUP_WIDTH).map_or(usual, |width| width.parse().expect("a group width"))
}

/// A loopback address that no other test is using, so that its ports are this caller's alone.
pub fn own_ip() -> IpAddr {
    let [b, c, d] = std::array::from_fn(|_| rand::random_range(1..255));
    Ipv4Addr::new(127, b, c, d).into()
}

/// A free address, for programs that can't report a port that the system picked.
pub fn free_address() -> SocketAddr {
    TcpListener::bind((own_ip(), 0)).and_then(|listener| listener.local_addr()).expect("binding loopback")
}

/// The cores that this process may run on.
pub fn cores() -> Vec<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).expect("asking for our cores");
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect()
}

/// An HTTP client that uses no proxy and follows no redirect.
pub fn client() -> reqwest::Client {
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    // Stock workerd closes a connection that has been idle for 5 s, perhaps just as it is used.
    builder
        .pool_idle_timeout(Duration::from_secs(2))
        .read_timeout(PATIENCE)
        .tls_certs_only([])
        .build()
        .expect("building an HTTP client")
}
