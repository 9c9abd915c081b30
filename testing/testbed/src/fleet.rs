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

use crate::{Account, App, Child, Minio, Network, NodeProcess, Scratch, Script, StoreProxy, Treatment};
use crate::{EVERY_NODE, GROUP_WIDTH, client, eventually, group_width_or, own_ip, tools};

pub(crate) const SECRET: &str = "5ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4e75ec4";

/// How to start one process.
#[derive(Clone, Default)]
pub struct Launch {
    /// In place of one that no other process has.
    pub name: Option<&'static str>,
    /// A command that is given the process's own command line to run, such as `taskset -c 0,1`.
    pub wrapper: Vec<String>,
    pub arguments: Vec<String>,
    /// These override the fleet's own.
    pub variables: Vec<(String, String)>,
    /// With no proxy, and so with no faults and no cost.
    pub direct: bool,
    /// A node's folder, if not a new one.
    pub data_dir: Option<PathBuf>,
    /// The one address that its functions may reach, if not the fleet's.
    pub outside: Option<IpAddr>,
    /// If the wrapper puts it in another network: its address there, and the one at which it reaches this
    /// process. Its peers then reach it with no relay.
    pub host_and_gateway: Option<(IpAddr, IpAddr)>,
}

impl Launch {
    pub fn direct() -> Self {
        Self { direct: true, ..Self::default() }
    }

    /// A node that leaves no stragglers, as one does below format 5 or with a fault.
    pub fn holding_calls_in_moves() -> Self {
        Self::default().env("LEASEHOLD_FLAW", "moves-hold-calls")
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

/// A node or a coordinator. It derefs to a [`NodeProcess`], of which a coordinator uses only the process.
pub struct Member {
    /// Names it in a cut.
    pub ip: IpAddr,
    pub admin: SocketAddr,
    pub log: PathBuf,
    node: NodeProcess,
    child: Child,
    command: Command,
    _proxies: Vec<AbortOnDropHandle<()>>,
}

impl Deref for Member {
    type Target = NodeProcess;

    fn deref(&self) -> &NodeProcess {
        &self.node
    }
}

impl Member {
    /// Waits until it serves.
    pub async fn ready(&mut self) {
        self.child.announcement::<IgnoredAny>(&self.log.with_extension("json")).await;
    }

    /// What a load balancer is told.
    pub async fn is_ready(&self) -> bool {
        crate::Reply::to(client().get(format!("http://{}/ready", self.admin))).await.status.is_success()
    }

    /// Runs its command again, on the same addresses, and doesn't wait for it. It must have ended.
    pub fn restart(&mut self) {
        drop(std::fs::remove_file(self.log.with_extension("json")));
        self.child = Child::spawn(&mut self.command, &self.log);
        self.node.process = self.child.process;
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
    /// The secret of further processes and cluster files.
    pub secret: &'static str,
    /// The fewest nodes that further coordinators keep each group on.
    pub group_width: u16,
    pub minio: Minio,
    pub scratch: Scratch,
}

impl Fleet {
    /// Its groups will be whole, as a cluster's are by default.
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
            secret: SECRET,
            group_width: group_width_or(1),
            minio,
            scratch: Scratch::default(),
        }
    }

    pub async fn start(coordinators: usize, nodes: usize) -> Self {
        Self::start_with(coordinators, vec![Launch::default(); nodes]).await
    }

    /// Each tenant has objects on every node.
    pub async fn start_with(coordinators: usize, nodes: Vec<Launch>) -> Self {
        let fleet = Self::empty(Minio::start().await).with_group_width(group_width_or(EVERY_NODE));
        fleet.started(coordinators, nodes).await
    }

    /// With whole groups.
    pub async fn steady(coordinators: usize, nodes: Vec<Launch>) -> Self {
        Self::empty(Minio::start().await).started(coordinators, nodes).await
    }

    pub fn with_group_width(self, group_width: u16) -> Self {
        Self { group_width, ..self }
    }

    pub async fn started(mut self, coordinators: usize, nodes: Vec<Launch>) -> Self {
        for launch in nodes {
            self.add_node(launch).await;
        }
        self.replenish(coordinators, 0).await;
        self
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
        let member = self.launch("node", &format!("node{}", self.nodes.len()), launch).await;
        self.nodes.push_mut(member)
    }

    pub async fn add_coordinator(&mut self, launch: Launch) -> &mut Member {
        let member =
            self.launch("coordinator", &format!("coordinator{}", self.coordinators.len()), launch).await;
        self.coordinators.push_mut(member)
    }

    pub(crate) async fn launch(&self, role: &str, name: &str, launch: Launch) -> Member {
        let (ip, local) = launch.host_and_gateway.unwrap_or_else(|| [own_ip(); 2].into());
        // These stay open until the proxies have their ports, so that all differ.
        let reserved = [(); 3].map(|()| std::net::TcpListener::bind((local, 0)).expect("binding loopback"));
        let [peer, address, admin] = reserved
            .each_ref()
            .map(|port| SocketAddr::new(ip, port.local_addr().expect("a bound address").port()));
        let data_dir = launch.data_dir.clone().unwrap_or_else(|| self.scratch.join(name));
        let log = self.scratch.join(format!("{name}.log"));

        let mut command = launch.command(&self.binary);
        command.args([role, "--name", launch.name.unwrap_or(name)]).env("LEASEHOLD_BUCKET", self.minio.url());
        command.arg(format!("--peer-listen={peer}")).arg("--announce").arg(log.with_extension("json"));
        command.envs(self.minio.variables()).env("LEASEHOLD_SECRET", self.secret);
        if role == "node" {
            command.args([format!("--listen={address}"), format!("--admin-listen={admin}")]);
            command
                .arg(format!("--allow-outbound={}/32", launch.outside.unwrap_or(self.outside)))
                .arg("--data")
                .arg(&data_dir);
        } else {
            command.arg(format!("--coordinator-admin-listen={admin}"));
            command.env(GROUP_WIDTH, self.group_width.to_string());
        }
        let mut proxies = Vec::new();
        if launch.host_and_gateway.is_some() {
            let (endpoint, store) = self.store.endpoint_at(local, ip).await;
            command.env("AWS_ENDPOINT_URL", endpoint);
            proxies.push(store);
        } else if !launch.direct {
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
            node: NodeProcess { address, data_dir, process: child.process },
            child,
            command,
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
        assert!(command.env("LEASEHOLD_SECRET", self.secret).status().is_ok_and(|status| status.success()));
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
