//! A cluster started by `leasehold dev`, on its own MinIO, and driven only through its public interface.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use rustix::process::Signal;
use serde::Deserialize;

use crate::{Account, App, Child, Minio, Process, Scratch, Script, client, tools};
use crate::{EVERY_NODE, GROUP_WIDTH, group_width_or};

/// A node. It derefs to its process, which has `kill`, `pause`, `resume`, `terminate` and `runtimes`.
#[derive(Clone)]
pub struct NodeProcess {
    pub address: SocketAddr,
    pub data_dir: PathBuf,
    pub process: Process,
}

impl NodeProcess {
    /// Loses the machine: kills the node and its children, and deletes its folder.
    pub fn destroy(&self) {
        self.kill();
        // Until the signal lands, the node would count as living, and not be replaced.
        for _ in (0..1000).take_while(|_| self.is_running()) {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        // A dying process may add one last file, which makes the first pass fail.
        let gone =
            (0..100).any(|_| std::fs::remove_dir_all(&self.data_dir).is_ok() || !self.data_dir.exists());
        assert!(gone, "could not delete {}", self.data_dir.display());
    }
}

impl Deref for NodeProcess {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

/// How to run `leasehold dev`.
#[derive(Clone)]
pub struct Dev {
    arguments: Vec<OsString>,
    variables: Vec<(String, String)>,
}

#[derive(Deserialize)]
struct ClusterFile {
    #[serde(flatten)]
    account: Account,
    nodes: Vec<NodeEntry>,
    coordinators: Vec<CoordinatorEntry>,
}

#[derive(Deserialize)]
struct NodeEntry {
    url: String,
    pid: u32,
    data_dir: PathBuf,
}

#[derive(Deserialize)]
struct CoordinatorEntry {
    pid: u32,
}

impl Dev {
    /// Each tenant has objects on every node.
    pub fn nodes(count: usize) -> Self {
        let variables = vec![(GROUP_WIDTH.into(), group_width_or(EVERY_NODE).to_string())];
        Self { arguments: Vec::new(), variables }.arg("--nodes").arg(count.to_string())
    }

    /// Keeps each tenant's objects on one node, as a cluster does by default.
    pub fn whole(self) -> Self {
        self.env(GROUP_WIDTH, "1")
    }

    /// Adds an argument, such as a project's folder.
    pub fn arg(mut self, argument: impl Into<OsString>) -> Self {
        self.arguments.push(argument.into());
        self
    }

    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.variables.push((name.into(), value.into()));
        self
    }

    pub async fn start(self) -> Cluster {
        self.start_on(Minio::start().await, Scratch::default()).await
    }

    async fn start_on(self, minio: Minio, scratch: Scratch) -> Cluster {
        let file = scratch.join("dev/cluster.json");
        let _ = std::fs::remove_file(&file);
        let mut command = Command::new(tools::leasehold());
        command.args(["dev", "--port", "0", "--bucket", &minio.url(), "--data"]).arg(scratch.join("dev"));
        command.args(&self.arguments).envs(minio.variables()).envs(self.variables.clone());
        let mut child = Child::spawn(&mut command, &scratch.join("dev.log"));
        let ClusterFile { account, nodes, coordinators } = child.announcement(&file).await;
        let node = |NodeEntry { url, pid, data_dir }| {
            let address = url.trim_start_matches("http://").trim_end_matches('/').parse();
            NodeProcess {
                address: address.expect("a node's address"),
                data_dir,
                process: Process::with_pid(pid),
            }
        };
        let nodes = nodes.into_iter().map(node).collect();
        let coordinators = coordinators.iter().map(|entry| Process::with_pid(entry.pid)).collect();
        Cluster { child, dev: self, account, nodes, coordinators, minio, scratch }
    }
}

pub struct Cluster {
    // Fields drop in this order: the processes end before their store and their folder do.
    child: Child,
    dev: Dev,
    /// The tenant `dev`.
    pub account: Account,
    pub nodes: Vec<NodeProcess>,
    pub coordinators: Vec<Process>,
    pub minio: Minio,
    pub scratch: Scratch,
}

impl Cluster {
    /// See [`Dev`] for more options.
    pub async fn start(nodes: usize) -> Self {
        Dev::nodes(nodes).start().await
    }

    pub fn node(&self, index: usize) -> &NodeProcess {
        &self.nodes[index]
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(|node| node.address).collect()
    }

    /// The `leasehold dev` process, whose family is the whole cluster.
    pub fn process(&self) -> Process {
        self.child.process
    }

    /// The path of `cluster.json`.
    pub fn file(&self) -> PathBuf {
        self.scratch.join("dev/cluster.json")
    }

    /// Everything that the processes have logged.
    pub fn logs(&self) -> String {
        self.scratch.logs().into_iter().map(|(_, text)| text).collect()
    }

    /// Whatever answers for a Host.
    pub fn host(&self, host: &str) -> App {
        App::new(host, self.addresses())
    }

    /// A function of the tenant `dev`.
    pub fn app(&self, function: &str) -> App {
        self.host(&format!("{function}.dev.localhost"))
    }

    /// Deploys straight through the API, which takes far less time than Wrangler.
    pub async fn deploy(&self, script: Script) -> App {
        self.account.upload(&client(), &script).await.unwrap_or_else(|error| panic!("{error:#}"));
        self.app(&script.name)
    }

    /// Deploys a Wrangler project with `leasehold deploy`. [`Cluster::app`] then reaches it.
    pub async fn deploy_project(&self, project: impl AsRef<Path>) {
        crate::succeeds(self.run(&["deploy", project.as_ref().to_str().expect("a path in UTF-8")]).await, "");
    }

    /// Runs `leasehold ARGUMENTS --cluster cluster.json` to its end.
    pub async fn run(&self, arguments: &[&str]) -> Output {
        run(&tools::leasehold(), arguments, &self.file(), &self.minio).await
    }

    /// Sends `dev` the signal of Ctrl-C, and waits until it has ended.
    pub async fn interrupt(&self) {
        self.process().signal(Signal::INT);
        self.process().ended().await;
    }

    /// Kills every process that still runs, and starts the cluster again on the same bucket and folder.
    /// Its ports are new, so ask for apps again.
    pub async fn restart(self) -> Self {
        let Self { child, dev, minio, scratch, .. } = self;
        let family = child.process.family();
        drop(child);
        for process in family {
            process.ended().await;
        }
        dev.start_on(minio, scratch).await
    }
}

pub(crate) async fn run(binary: &Path, arguments: &[&str], cluster_file: &Path, minio: &Minio) -> Output {
    let mut command = tokio::process::Command::new(binary);
    command.args(arguments).arg("--cluster").arg(cluster_file).envs(minio.variables());
    command.kill_on_drop(true).output().await.expect("running leasehold")
}
