//! One machine's part in a whole run. Every machine runs the same command, and works out its part from its own name.
//!
//! 1. It starts its servers, each once the stores that it needs answer.
//! 2. The first client waits for all nodes, deploys the shops, and [names the start](rendezvous).
//! 3. Clients send the load, each machine gives its own server the faults, and all keep a [record](recorder).
//! 4. Once the last client has checked its answers, the servers are killed and their data is removed.

mod clients;
mod recorder;
mod rendezvous;
mod results;
mod servers;

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use leasehold_check::Operator;
use leasehold_check::fleet::{Fault, Machine, Machines, Plan, Role, now};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use self::clients::Sale;
use self::recorder::Recorder;
use self::rendezvous::Post;
pub use self::results::{read, window};
use self::servers::Servers;
use crate::files;

/// So that the load's last requests are traced.
const LAST_TRACES_SECONDS: u64 = 5;

#[derive(clap::Args)]
pub struct WholeRun {
    /// Every machine, in the same order on each. A shell expands node:east:host{1..100}
    #[arg(required = true, value_name = "ROLE:REGION:HOST[:PORT]")]
    machines: Vec<String>,
    /// This machine's HOST among them
    #[arg(long = "as", value_name = "HOST")]
    host: String,
    /// Where to listen [default: the host's address]
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
    /// Where to save this machine's results, for `table`
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where to make a folder for its servers' files and logs, which is removed at the end
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The same for a store's files. /dev/shm keeps them in memory [default: as --data]
    #[arg(long, value_name = "DIR")]
    store_data: Option<PathBuf>,
    #[command(flatten)]
    sale: Sale,
    /// At a second of the load, kill, crash, pause, resume, drain or start a host's servers. A spare waits to be started
    #[arg(long = "fault", value_name = "SECOND:ACTION:HOST")]
    faults: Vec<Fault>,
    /// Give up if the load has not begun after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    setup_seconds: u64,
    /// Drop traces by chance until this machine's record is no larger
    #[arg(long, value_name = "KB", default_value_t = 150)]
    record_kb: usize,
    /// Further flags for every node
    #[arg(last = true)]
    node_flags: Vec<String>,
}

/// What all of a machine's part needs.
struct Site<'a> {
    run: &'a WholeRun,
    machines: Machines,
    /// It holds [`MACHINES`], [`CLUSTER`], and the servers' data and logs.
    folder: TempDir,
    operator: Operator,
    http: reqwest::Client,
}

const MACHINES: &str = "machines";
const CLUSTER: &str = "cluster.json";

impl WholeRun {
    /// Whether every answer that this machine got was right.
    pub async fn take_part(&self) -> Result<bool> {
        let site = self.site().await?;
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let (servers, recorder) = (Servers::new(&site)?, Recorder::new(&site));
        let outcome = tokio::select! {
            outcome = site.play(&servers, &recorder) => outcome,
            _ = terminate.recv() => Err(anyhow::anyhow!("it was told to stop")),
            _ = interrupt.recv() => Err(anyhow::anyhow!("it was interrupted")),
        };
        servers.kill_all().await;
        if outcome.is_err() {
            servers.show_logs();
        }
        recorder.save(servers.logs())?;
        outcome
    }

    async fn site(&self) -> Result<Site<'_>> {
        let list = String::from_iter(self.machines.iter().map(|machine| machine.replace(':', " ") + "\n"));
        let machines =
            Machines::parse(&list).context("in the list of machines, where each argument is a line")?;
        for host in self.faults.iter().map(|fault| &fault.host).chain([&self.host]) {
            ensure!(machines.on(host).count() > 0, "{host} is not in the list of machines");
        }
        for role in [Role::Control, Role::Coordinator, Role::Client] {
            ensure!(machines.with(role).count() > 0, "no machine is a {role:?}");
        }
        let is_in_time = |fault: &Fault| fault.second < self.sale.seconds as usize;
        ensure!(self.faults.iter().all(is_in_time), "a fault would come after --seconds");
        self.sale.check(&machines)?;
        std::fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))?;
        let folder = new_folder(&self.data)?;
        std::fs::write(folder.path().join(MACHINES), list)?;

        let (cluster, node) =
            (folder.path().join(CLUSTER), machines.with(Role::Node).next().context("no node")?);
        let mut write = tokio::process::Command::new("leasehold");
        write.arg("cluster-file").arg(&cluster).args(["--admin-url", &node.admin_url()]);
        if !write.status().await.context("cannot run leasehold from PATH")?.success() {
            bail!("`leasehold cluster-file` failed");
        }
        let http = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(3)).build()?;
        Ok(Site { run: self, operator: files::first_value(&cluster)?, machines, folder, http })
    }
}

impl Site<'_> {
    fn own(&self, role: Role) -> Option<&Machine> {
        self.machines.find(role, &self.run.host).ok()
    }

    async fn play(&self, servers: &Servers<'_>, recorder: &Recorder<'_>) -> Result<bool> {
        let WholeRun { sale, faults, setup_seconds, .. } = self.run;
        let post = Post::open(self).await?;
        let set_up = async {
            servers.start_all().await?;
            tokio::select! {
                failed = servers.until_one_ends() => Err(failed),
                start = post.agree_on_start(sale.set_up(self)) => start,
            }
        };
        let set_up = tokio::time::timeout(Duration::from_secs(*setup_seconds), set_up);
        let start = set_up.await.context("the load has not begun in --setup-seconds")??;
        let (machines, clients) = (self.machines.hosts().len(), self.machines.with(Role::Client).count());
        let plan =
            Plan { start_unix: start, machines, clients, changes: sale.changes(), faults: faults.clone() };
        let end = start + u64::from(sale.seconds) + LAST_TRACES_SECONDS;
        let load = async {
            let _until_its_answers_are_checked = post;
            sale.send(self, start).await
        };
        let (is_correct, (), ()) =
            tokio::try_join!(load, servers.strike(&plan), recorder.follow(plan.clone(), end))?;
        rendezvous::until_clients_have_ended(self).await;
        Ok(is_correct)
    }

    async fn until_ready(&self, url: &str) {
        while !self.http.get(url).send().await.is_ok_and(|answer| answer.status().is_success()) {
            tokio::time::sleep(rendezvous::ASKING_EVERY).await;
        }
    }
}

fn new_folder(parent: &std::path::Path) -> Result<TempDir> {
    let make = || {
        std::fs::create_dir_all(parent)
            .and_then(|()| TempDir::with_prefix_in("fleet", std::path::absolute(parent)?))
    };
    make().with_context(|| format!("cannot make a folder in {}", parent.display()))
}

async fn sleep_until_unix(second: u64) {
    tokio::time::sleep(Duration::from_secs_f64((second as f64 - now()).max(0.0))).await;
}
