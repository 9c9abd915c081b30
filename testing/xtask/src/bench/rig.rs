//! Three nodes of either system on two cores each, and a new MinIO on four more.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use leasehold_check::workload::Workload;
use leasehold_check::{Load, Options, Pace, Script, Summary};
use leasehold_runtime::Tools;
use leasehold_testbed::{
    App, Child, Fleet, Launch, Minio, Process, Treatment, client, eventually, free_address, own_ip,
};
use serde_json::{Map, Value, json};

#[derive(Clone, Default)]
pub struct Cores {
    pub nodes: Vec<usize>,
    pub store: Vec<usize>,
    pub clients: Vec<usize>,
    /// All those from the first on but the clients' and the store's, for a cluster of more than three nodes.
    pub wide: Vec<usize>,
}

impl Cores {
    /// The nodes get the first `nodes` of them, the store up to 4 and the clients up to 8.
    pub fn split(all: &[usize], nodes: usize) -> Result<Self> {
        ensure!(all.len() >= nodes + 2, "the measure needs {} cores, and has {}", nodes + 2, all.len());
        let (nodes, rest) = all.split_at(nodes);
        let (store, rest) = rest.split_at((rest.len() - 2).clamp(1, 4));
        let (clients, spare) = rest.split_at(rest.len().min(8));
        Ok(Self {
            nodes: nodes.into(),
            store: store.into(),
            clients: clients.into(),
            wide: [nodes, spare].concat(),
        })
    }
}

pub enum System {
    Leasehold(PathBuf),
    /// The cluster mode of the workerd that Leasehold runs.
    Peer,
    /// That workerd with no cluster and no durability, a process for each function.
    Floor,
}

pub struct Contender {
    pub name: &'static str,
    pub system: System,
    pub cores: Cores,
    pub short: bool,
    pub seconds: Option<u64>,
    pub timeline: Option<usize>,
    /// The highest rate in the last round.
    pub peak_rate: Option<f64>,
}

pub struct Rig {
    peers: Vec<Child>,
    pub addresses: Vec<SocketAddr>,
    pub nodes: Vec<Process>,
    host: String,
    _slow_store: Box<dyn Send>,
    /// The peer uses only its store and its folder.
    pub fleet: Fleet,
}

impl Contender {
    /// The seconds of a run that count: those after the warm-up.
    pub fn window(&self, warm_up: u64, length: u64) -> Range<usize> {
        let shrink = |seconds: u64| if self.short { seconds.div_ceil(3) } else { seconds };
        shrink(warm_up) as usize..(shrink(warm_up) + self.seconds.unwrap_or(shrink(length))) as usize
    }

    /// Prints a run's course, if that was asked for.
    pub fn show(&self, summary: &Summary) {
        if let Some(step) = self.timeline {
            eprint!("{}", summary.timeline(step));
        }
    }

    /// With no process yet but the store.
    pub async fn empty_fleet(&self) -> Fleet {
        self.fleet_with_store_on(&self.cores.store).await
    }

    pub async fn fleet_with_store_on(&self, cores: &[usize]) -> Fleet {
        let mut fleet = Fleet::empty(Minio::start_with(&Launch::on_cores(cores)).await);
        if let System::Leasehold(binary) = &self.system {
            fleet.binary = binary.clone();
        }
        fleet
    }

    pub fn launch(cores: &[usize]) -> Launch {
        Launch { direct: true, ..Launch::on_cores(cores) }
    }

    pub async fn start(&self, script: Script, store_delay: Option<Duration>) -> Result<Rig> {
        self.start_with(script, Map::new(), store_delay).await
    }

    /// With the binding `ECHO` to the entrypoint `Echo` in a copy of the script. The peer's cluster mode has no service
    /// bindings, so it runs both copies in one plain workerd on each node's cores.
    pub async fn start_bound(&self, script: Script) -> Result<Rig> {
        let code = script.modules[0].1.clone();
        if let System::Leasehold(_) = self.system {
            let mut rig = self.start(Script::new("echo", &code), None).await?;
            let binding = json!({"type": "service", "name": "ECHO", "service": "echo", "entrypoint": "Echo"});
            rig.host = rig.fleet.deploy(script.binding(binding)).await.host;
            return Ok(rig);
        }
        let (fleet, workerd) =
            (self.empty_fleet().await, Tools::new(Tools::default_cache()).workerd().await?);
        fleet.scratch.write("index.js", code);
        fleet.scratch.write("config.capnp", include_str!("../../workloads/bound.capnp"));
        let (mut peers, mut addresses) = (Vec::new(), Vec::new());
        for cores in self.cores.nodes.chunks(2) {
            let (address, mut command) = (free_address(), Self::launch(cores).command(&workerd));
            command.args([
                "serve",
                "--experimental",
                "--multithreaded=on",
                &format!("--socket-addr=http={address}"),
            ]);
            let log = fleet.scratch.join(format!("peer{}.log", peers.len()));
            peers.push(Child::spawn(command.arg(fleet.scratch.join("config.capnp")), &log));
            App::new("localhost", vec![address]).get_when_served("/health").await;
            addresses.push(address);
        }
        let (nodes, host) = (peers.iter().map(|peer| peer.process).collect(), fleet.app(&script.name).host);
        Ok(Rig { peers, addresses, nodes, host, _slow_store: Box::new(()), fleet })
    }

    /// `resources` are further fields of a Wrangler config, such as `kv_namespaces`.
    pub async fn start_with(
        &self,
        script: Script,
        resources: Map<String, Value>,
        store_delay: Option<Duration>,
    ) -> Result<Rig> {
        let mut fleet = self.empty_fleet().await;
        let (slow_endpoint, serving) = fleet.store.endpoint(own_ip()).await;
        fleet.store.treat(move |_| store_delay.map_or(Treatment::Pass, Treatment::Delay));
        let endpoint = store_delay.map_or(format!("http://{}", fleet.minio.address), |_| slow_endpoint);
        let launch = |cores| Self::launch(cores).env("AWS_ENDPOINT_URL", &endpoint);
        let launches = self.cores.nodes.chunks(2).map(launch);

        let (mut peers, mut addresses) = (Vec::new(), Vec::new());
        let host = fleet.app(&script.name).host;
        let project = |name: &str, fleet: &Fleet| write_project(fleet, name, &script, &resources);
        if let System::Peer = self.system {
            for (index, launch) in launches.enumerate() {
                let (peer, address) =
                    start_peer(&fleet, &project(&format!("peer{index}"), &fleet)?, launch).await?;
                peers.push(peer);
                addresses.push(address);
            }
        } else {
            for _ in 0..3 {
                fleet.add_coordinator(launch(&self.cores.nodes)).await;
            }
            for launch in launches {
                fleet.add_node(launch).await;
            }
            fleet.ready().await;
            if resources.is_empty() {
                fleet.deploy(script).await;
            } else {
                // This creates the resources too.
                fleet.account().await;
                let mut deploy = tokio::process::Command::new(&fleet.binary);
                deploy.arg("deploy").arg(project("project", &fleet)?).arg("--cluster").arg(fleet.file());
                let output = deploy.output().await?;
                ensure!(output.status.success(), "deploying: {}", String::from_utf8_lossy(&output.stderr));
            }
            addresses = fleet.addresses();
        }
        for &address in &addresses {
            App::new(&host, vec![address]).get_when_served("/health").await;
        }
        let nodes = peers
            .iter()
            .map(|peer| peer.process)
            .chain(fleet.nodes.iter().map(|node| node.process))
            .collect();
        Ok(Rig { peers, addresses, nodes, host, _slow_store: Box::new(serving), fleet })
    }
}

/// The same modules with the same bindings, as a Wrangler project.
fn write_project(
    fleet: &Fleet,
    folder: &str,
    script: &Script,
    resources: &Map<String, Value>,
) -> Result<PathBuf> {
    let bindings = script.metadata["bindings"].as_array().context("a script's bindings")?;
    let (objects, vars): (Vec<_>, Vec<_>) =
        bindings.iter().partition(|binding| binding["class_name"].is_string());
    let object = |binding: &&Value| json!({"name": binding["name"], "class_name": binding["class_name"]});
    let var = |binding: &&Value| Some((binding["name"].as_str()?.to_owned(), binding["json"].clone()));
    let mut config = json!({
        "name": script.name,
        "main": "index.js",
        "compatibility_date": script.metadata["compatibility_date"],
        "vars": vars.iter().filter_map(var).collect::<Map<_, _>>(),
        "durable_objects": {"bindings": objects.iter().map(object).collect::<Vec<_>>()},
        "migrations": [{"tag": "v1", "new_sqlite_classes": script.metadata["migrations"]["steps"][0]["new_sqlite_classes"]}],
    });
    resources.iter().for_each(|(field, value)| config[field] = value.clone());
    fleet.scratch.write(&format!("{folder}/wrangler.json"), config.to_string());
    script.modules.iter().for_each(|(name, text)| fleet.scratch.write(&format!("{folder}/{name}"), text));
    Ok(fleet.scratch.join(folder))
}

async fn start_peer(fleet: &Fleet, folder: &Path, launch: Launch) -> Result<(Child, SocketAddr)> {
    let tools = Tools::new(Tools::default_cache());
    let wrangler = tools.wrangler().await?;
    let esbuild = wrangler.ancestors().nth(3).context("Wrangler's folder")?.join(".bin/esbuild");
    let (address, cluster) = (free_address(), free_address());
    let mut command = launch.command(&tools.workerd().await?);
    command.args(["serve", "--experimental", "--multithreaded=on", &format!("--socket-addr=http={address}")]);
    command.arg(format!("--cluster-addr={cluster}")).arg("--data-dir").arg(folder.join("data")).arg(folder);
    command.envs(fleet.minio.variables()).envs(launch.variables).env("WORKERD_ESBUILD", esbuild);
    command.env("WORKERD_CLUSTER_KEY", "0".repeat(64)).env("WORKERD_CLUSTER_BUCKET", fleet.minio.url());
    let mut peer = Child::spawn(&mut command, &folder.with_extension("log"));
    eventually("the peer is ready", async || {
        assert_eq!(peer.exit_status(), None, "the peer ended");
        client().get(format!("http://{cluster}/ready")).send().await.ok()?.error_for_status().ok()
    })
    .await;
    Ok((peer, address))
}

impl Rig {
    pub fn options(&self, pace: Pace) -> Options {
        Options::new(self.addresses.clone(), vec![self.host.clone()], pace)
    }

    /// Of the nodes, their runtimes and the coordinators.
    pub fn cpu_seconds(&self) -> f64 {
        let ours = self.fleet.nodes.iter().chain(&self.fleet.coordinators).map(|member| member.process);
        self.peers.iter().map(|peer| peer.process).chain(ours).map(Process::cpu_seconds).sum()
    }

    /// Of the nodes and their runtimes.
    pub fn memory_bytes(&self) -> f64 {
        self.nodes.iter().map(|node| node.memory_bytes() as f64).sum()
    }

    pub async fn run<W: Workload>(&self, load: Load<W>, window: &Range<usize>) -> Result<(Summary, Cost)> {
        measure(vec![load], window, std::slice::from_ref(&self.fleet), || self.cpu_seconds()).await
    }
}

/// Runs loads to the end of the window, checks them, and gives what each answer in the window cost.
pub async fn measure<W: Workload>(
    loads: Vec<Load<W>>,
    window: &Range<usize>,
    fleets: &[Fleet],
    cpu_seconds: impl Fn() -> f64,
) -> Result<(Summary, Cost)> {
    let mut readings = Vec::new();
    for second in [window.start, window.end] {
        join_all(loads.iter().map(|load| load.run_until(Duration::from_secs(second as u64)))).await;
        let (cpu, stores) = (cpu_seconds(), fleets.iter().map(|fleet| fleet.minio.requests()));
        readings.push((cpu, join_all(stores).await.iter().sum::<u64>() as f64));
    }
    let each_second = loads.iter().flat_map(|load| window.clone().map(|second| load.answers_in(second)));
    let answers = each_second.sum::<u64>() as f64;
    let cost = Cost {
        answers_per_second: answers / window.len() as f64,
        cpu_micros: (readings[1].0 - readings[0].0) * 1e6 / answers,
        store_requests: (readings[1].1 - readings[0].1) / answers,
    };
    let mut summary = Summary::default();
    try_join_all(loads.into_iter().map(checked)).await?.into_iter().for_each(|part| summary.merge(part));
    Ok((summary, cost))
}

pub struct Cost {
    pub answers_per_second: f64,
    pub cpu_micros: f64,
    pub store_requests: f64,
}

/// Ends a load. A wrong answer is an error.
pub async fn checked<W: Workload>(load: Load<W>) -> Result<Summary> {
    let summary = load.finish().await?.summary;
    ensure!(summary.is_correct(), "wrong answers, so no figures:\n{summary}");
    summary.errors.iter().for_each(|(error, count)| eprintln!("    {count} x {error}"));
    Ok(summary)
}

/// It is endless if a request from that second on was given up.
pub fn longest_stall_seconds(summary: &Summary, from_second: usize) -> f64 {
    let has_failed = summary.during(from_second..).all().failed > 0;
    if has_failed { f64::INFINITY } else { summary.stalls[0].length.as_secs_f64() }
}
