//! A cluster started one process at a time, as an operator would, on a network and a store that can fail.
//!
//! The proxies run on the test's runtime, so use `#[tokio::test(flavor = "multi_thread")]`.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Arc;

use leasehold_check::Operator;
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use tokio_util::task::AbortOnDropHandle;

use crate::{Account, App, Child, Minio, Network, Node, Scratch, Script, StoreProxy, Treatment};
use crate::{client, eventually, own_ip, tools};

const SECRET: &str = "5ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4";

/// How to start one process.
#[derive(Clone, Default)]
pub struct Launch {
    /// A command that is given the process's own command line to run, such as `taskset -c 0,1`.
    pub wrapper: Vec<String>,
    pub arguments: Vec<String>,
    /// These override the fleet's own.
    pub variables: Vec<(String, String)>,
    /// With no proxy, and so with no faults and no cost.
    pub direct: bool,
    /// A node's folder, if not a new one.
    pub data_dir: Option<PathBuf>,
}

impl Launch {
    pub fn direct() -> Self {
        Self { direct: true, ..Self::default() }
    }

    pub fn inside(wrapper: &[&str]) -> Self {
        Self { wrapper: wrapper.iter().map(ToString::to_string).collect(), ..Self::default() }
    }

    /// Confines the process and its children to these cores.
    pub fn on_cores(cores: &[usize]) -> Self {
        let list = cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        Self::inside(&["taskset", "--cpu-list", &list])
    }

    /// A command that runs `program` inside the wrapper.
    pub fn command(&self, program: &Path) -> Command {
        let mut line = self.wrapper.iter().map(Path::new).chain([program]);
        let mut command = Command::new(line.next().unwrap_or(program));
        command.args(line);
        command
    }

    pub fn env(mut self, name: &str, value: impl ToString) -> Self {
        self.variables.push((name.into(), value.to_string()));
        self
    }
}

/// A node or a coordinator. It derefs to a [`Node`], of which a coordinator uses only the process.
pub struct Member {
    /// Names it in a cut.
    pub ip: IpAddr,
    pub admin: SocketAddr,
    pub log: PathBuf,
    node: Node,
    child: Child,
    _proxies: Vec<AbortOnDropHandle<()>>,
}

impl Deref for Member {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl Member {
    /// Waits until it serves.
    pub async fn ready(&mut self) {
        self.child.announcement::<IgnoredAny>(&self.log.with_extension("json")).await;
    }
}

pub struct Fleet {
    // Fields drop in this order: the processes end before their store and their folder do.
    /// In the order of their starts. Dead ones stay.
    pub nodes: Vec<Member>,
    pub coordinators: Vec<Member>,
    pub network: Network,
    pub store: StoreProxy,
    /// Where a test may listen for the functions' outbound requests.
    pub outside: IpAddr,
    /// The `leasehold` that further processes run.
    pub binary: PathBuf,
    pub minio: Minio,
    pub scratch: Scratch,
}

impl Fleet {
    pub fn empty(minio: Minio) -> Self {
        let network = Network::default();
        let store = StoreProxy::new(&minio, network.clone());
        let (nodes, coordinators) = (Vec::new(), Vec::new());
        Self {
            nodes,
            coordinators,
            network,
            store,
            outside: own_ip(),
            binary: tools::leasehold(),
            minio,
            scratch: Scratch::default(),
        }
    }

    pub async fn start(coordinators: usize, nodes: usize) -> Self {
        Self::start_with(coordinators, vec![Launch::default(); nodes]).await
    }

    pub async fn start_with(coordinators: usize, nodes: Vec<Launch>) -> Self {
        Self::start_on(Minio::start().await, coordinators, nodes).await
    }

    /// On a [steady](Minio::steady) store.
    pub async fn steady(coordinators: usize, nodes: Vec<Launch>) -> Self {
        Self::start_on(Minio::steady().await, coordinators, nodes).await
    }

    async fn start_on(minio: Minio, coordinators: usize, nodes: Vec<Launch>) -> Self {
        let mut fleet = Self::empty(minio);
        for launch in nodes {
            fleet.add_node(launch).await;
        }
        fleet.replenish(coordinators, 0).await;
        fleet
    }

    /// Starts processes until this many live, and waits until they serve.
    pub async fn replenish(&mut self, coordinators: usize, nodes: usize) {
        for _ in self.coordinators.iter().filter(|member| member.is_running()).count()..coordinators {
            self.add_coordinator(Launch::default()).await;
        }
        for _ in self.living_nodes().count()..nodes {
            self.add_node(Launch::default()).await;
        }
        self.ready().await;
    }

    /// Waits until every living process serves.
    pub async fn ready(&mut self) {
        let members = self.coordinators.iter_mut().chain(&mut self.nodes);
        for member in members.filter(|member| member.is_running()) {
            member.ready().await;
        }
    }

    /// Starts a node on new ports, and doesn't wait for it.
    pub async fn add_node(&mut self, launch: Launch) -> &mut Member {
        let member = self.launch("node", self.nodes.len(), launch).await;
        self.nodes.push_mut(member)
    }

    pub async fn add_coordinator(&mut self, launch: Launch) -> &mut Member {
        let member = self.launch("coordinator", self.coordinators.len(), launch).await;
        self.coordinators.push_mut(member)
    }

    async fn launch(&self, role: &str, index: usize, launch: Launch) -> Member {
        let (name, ip) = (format!("{role}{index}"), own_ip());
        // These stay open until the proxies have their ports, so that all differ.
        let reserved = [(); 3].map(|()| std::net::TcpListener::bind((ip, 0)).expect("binding loopback"));
        let [peer, address, admin] =
            reserved.each_ref().map(|port| port.local_addr().expect("a bound address"));
        let data_dir = launch.data_dir.clone().unwrap_or_else(|| self.scratch.join(&name));
        let log = self.scratch.join(format!("{name}.log"));

        let mut command = launch.command(&self.binary);
        command.args([role, "--name", &name]).env("LEASEHOLD_BUCKET", self.minio.url());
        command.arg(format!("--peer-listen={peer}")).arg("--announce").arg(log.with_extension("json"));
        command.envs(self.minio.variables()).env("LEASEHOLD_SECRET", SECRET);
        if role == "node" {
            command.args([format!("--listen={address}"), format!("--admin-listen={admin}")]);
            command.arg(format!("--allow-outbound={}/32", self.outside)).arg("--data").arg(&data_dir);
        } else {
            command.arg(format!("--coordinator-admin-listen={admin}"));
        }
        let mut proxies = Vec::new();
        if !launch.direct {
            let ((relayed, relay), (endpoint, store)) =
                (self.network.relay(peer).await, self.store.endpoint(ip).await);
            command.arg(format!("--peer-advertise={relayed}")).env("AWS_ENDPOINT_URL", endpoint);
            proxies.extend([relay, store]);
        }
        drop(reserved);
        let child = Child::spawn(command.args(launch.arguments).envs(launch.variables), &log);
        Member {
            ip,
            admin,
            log,
            node: Node { address, data_dir, process: child.process },
            child,
            _proxies: proxies,
        }
    }

    pub fn living_nodes(&self) -> impl Iterator<Item = &Member> {
        self.nodes.iter().filter(|node| node.is_running())
    }

    /// Of the living nodes.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.living_nodes().map(|node| node.address).collect()
    }

    /// A cluster file that names the last living node, for `--cluster`.
    pub fn file(&self) -> PathBuf {
        let (path, admin) =
            (self.scratch.join("cluster.json"), self.living_nodes().last().expect("a node").admin);
        let mut command = Command::new(&self.binary);
        command.arg("cluster-file").arg(&path).arg(format!("--admin-url=http://{admin}"));
        assert!(command.env("LEASEHOLD_SECRET", SECRET).status().is_ok_and(|status| status.success()));
        path
    }

    /// Runs `leasehold ARGUMENTS --cluster cluster.json` to its end.
    pub async fn run(&self, arguments: &[&str]) -> Output {
        crate::cluster::run(&self.binary, arguments, &self.file(), &self.minio).await
    }

    pub fn operator(&self) -> Operator {
        serde_json::from_slice(&std::fs::read(self.file()).expect("the cluster file"))
            .expect("a cluster file")
    }

    /// The tenant `dev`, which is created if need be.
    pub async fn account(&self) -> Account {
        self.operator().tenant(&client(), "dev", None).await.unwrap_or_else(|error| panic!("{error:#}"))
    }

    /// A function of the tenant `dev`, through the nodes that live now.
    pub fn app(&self, function: &str) -> App {
        App::new(&format!("{function}.dev.localhost"), self.addresses())
    }

    pub async fn deploy(&self, script: Script) -> App {
        self.account().await.upload(&client(), &script).await.unwrap_or_else(|error| panic!("{error:#}"));
        self.app(&script.name)
    }

    /// The leader's view of the cluster, as `/operator/status` gives it.
    pub async fn status(&self) -> serde_json::Value {
        let Operator { api_url, api_token } = self.operator();
        eventually("a coordinator answers", async || {
            let request = client().get(format!("{api_url}/operator/status")).bearer_auth(&api_token);
            Some(crate::api_result(request).await.ok()?["coordinator"].take())
                .filter(|status| !status.is_null())
        })
        .await
    }

    /// How many shards the leader says that a node owns, if it has joined.
    pub async fn shards_of(&self, node: &Member) -> Option<u64> {
        let (status, name) = (self.status().await, node.log.file_stem()?.to_str()?);
        status["nodes"].as_array()?.iter().find(|node| node["name"] == name)?["shards"].as_u64()
    }

    /// A process's metrics, as Prometheus reads them.
    pub async fn metrics(&self, member: &Member) -> String {
        let request = client().get(format!("http://{}/metrics", member.admin));
        crate::Reply::to(request.bearer_auth(self.operator().api_token)).await.ok().text()
    }

    /// The sum of one of a process's metrics over its labels.
    pub async fn metric(&self, member: &Member, name: &str) -> f64 {
        let text = self.metrics(member).await;
        let samples = text.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
        samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
    }

    /// How many times a coordinator has declared a node dead.
    pub fn expiries(&self) -> usize {
        let logs =
            self.coordinators.iter().filter_map(|coordinator| std::fs::read_to_string(&coordinator.log).ok());
        logs.map(|log| log.matches("expiring a node").count()).sum()
    }

    /// The coordinator that is writing to the store. This ends any fault in the store.
    pub async fn leader(&self) -> &Member {
        let puts = Arc::new(Mutex::new(HashMap::<IpAddr, u32>::new()));
        let counted = puts.clone();
        self.store.treat(move |request| {
            *counted.lock().entry(request.sender).or_default() += u32::from(request.conditional);
            Treatment::Pass
        });
        let is_writing = |member: &&Member| puts.lock().get(&member.ip).is_some_and(|puts| *puts >= 4);
        let leader =
            eventually("a coordinator leads", async || self.coordinators.iter().find(is_writing)).await;
        self.store.heal();
        leader
    }
}
