//! What every long-running process does: check its bucket and secret, log, report, and stop.

mod admin;
mod admission;
pub mod coordinators;
mod hazards;
mod identity;
mod logging;
mod note;
mod signals;

use std::{
    fs::File,
    io::Write,
    net::SocketAddr,
    path::{Path, PathBuf},
};

pub use admin::{admin_router, record_metrics};
use anyhow::Context;
pub use hazards::hazards_of;
pub use identity::START_OVER;
use leasehold_bucket::{BucketUrl, Buckets, hedged, identity::Mark};
use leasehold_model::{Address, Env};
use leasehold_peer::{Credentials, Peers, Secret};
pub use logging::{LogFormat, finish_logging, start_logging};
pub use note::follow_acceptances;
use serde::{Deserialize, Serialize};
pub use signals::{end_with_parent, stop_signal};
use tokio::net::{TcpListener, TcpSocket};

/// Connections that may wait to be accepted; the kernel lowers it to `somaxconn`.
const BACKLOG: u32 = 8192;

pub const LOCK: &str = "lock";

/// The settings of both `node` and `coordinator`.
#[derive(clap::Args)]
pub struct Settings {
    /// A TOML file whose keys are these flags
    #[arg(long, env = "LEASEHOLD_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The control bucket: s3://BUCKET/PREFIX, with keys from the AWS_* variables or as LEASEHOLD_STORE_KEYS says, or file:///FOLDER
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    pub bucket: BucketUrl,
    /// The cluster's shared secret; prefer the variable or the file, since flags are public
    #[arg(long, env = "LEASEHOLD_SECRET", hide_env_values = true)]
    secret: String,
    /// A second secret to accept, while the cluster's is being rotated
    #[arg(long, env = "LEASEHOLD_OTHER_SECRET", hide_env_values = true)]
    other_secret: Option<String>,
    /// Where to hear other nodes and coordinators; port 0 lets the system choose
    #[arg(long, env = "LEASEHOLD_PEER_LISTEN", value_name = "ADDRESS", default_value = "0.0.0.0:0")]
    peer_listen: SocketAddr,
    /// How they reach this process [default: the listening address, or else this machine's name]
    #[arg(long, env = "LEASEHOLD_PEER_ADVERTISE", value_name = "HOST[:PORT]")]
    peer_advertise: Option<String>,
    /// This process's name in status and logs [default: this machine's name]
    #[arg(long, env = "LEASEHOLD_NAME")]
    name: Option<String>,
    /// The region that this machine is in
    #[arg(long, env = "LEASEHOLD_REGION", default_value = "default")]
    pub region: String,
    /// What to log: a level, or a filter such as warn,leasehold_member=debug
    #[arg(long, env = "LEASEHOLD_LOG", default_value = "info")]
    log: String,
    #[arg(long, env = "LEASEHOLD_LOG_FORMAT", value_enum, default_value = "text")]
    log_format: LogFormat,
    /// Write the bound addresses to this file, as JSON, once serving
    #[arg(long, value_name = "FILE")]
    announce: Option<PathBuf>,
    /// End when the process with this id, the parent, ends
    #[arg(long, hide = true)]
    parent: Option<i32>,
}

/// What `--announce` writes.
#[derive(Serialize, Deserialize)]
pub struct Announcement {
    pub peer_listen: SocketAddr,
    pub listen: Option<SocketAddr>,
    pub tls_listen: Option<SocketAddr>,
    pub admin_listen: Option<SocketAddr>,
}

/// A process that has a sound bucket, the right secret, and a port for its peers.
pub struct Process {
    pub env: Env,
    pub name: String,
    pub buckets: Buckets,
    pub secret: Secret,
    pub address: Address,
    pub peers: Peers,
    /// What [`leasehold_peer::serve`] shows to peers.
    pub credentials: Credentials,
    mark: Mark,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Node,
    Coordinator,
}

impl Settings {
    /// With a `data` folder, it first waits for the control bucket to be no older than the last process there knew it.
    pub async fn start(&self, role: Role, data: Option<&Path>) -> anyhow::Result<(Process, TcpListener)> {
        if let Some(parent) = self.parent {
            end_with_parent(parent)?;
        }
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let name = self.name.clone().unwrap_or_else(|| machine.clone());
        start_logging(&name, &self.log, self.log_format)?;

        let listener = listen(self.peer_listen, "peers")?;
        let bound = listener.local_addr()?;
        let address = match &self.peer_advertise {
            Some(given) if given.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok()) => {
                given.clone()
            }
            Some(host) => format!("{host}:{}", bound.port()),
            None if bound.ip().is_unspecified() => format!("{machine}:{}", bound.port()),
            None => bound.to_string(),
        };

        let secret = parse_secrets(&self.secret, self.other_secret.as_deref())?;
        let (env, bucket) = (Env::system(), self.bucket.open()?);
        hazards::test_store(&env, &bucket, self.parent.is_some()).await?;
        let address = address.as_str().into();
        let (bucket, secret) = identity::enter(&env, &bucket, &secret).await?;
        if let Some(data) = data {
            note::recall_and_keep(&env, &Buckets::new(bucket.clone()), data).await;
        }
        let mark = Mark::new(&env, &address);
        hedged(&env, 0, || mark.leave_in(&bucket)).await?;
        let admission =
            admission::SameBucket::new(env.clone(), bucket.clone(), mark, role == Role::Coordinator);
        let (credentials, peers) = admission.guard(secret.clone(), Some(bound.ip()));
        if role == Role::Coordinator {
            tokio::spawn(admission.greet_leaders(peers.clone()));
        }
        let buckets = Buckets::new(bucket).for_process(mark);
        Ok((Process { env, name, buckets, secret, address, peers, credentials, mark }, listener))
    }

    pub fn secrets(&self) -> (String, Option<String>) {
        (self.secret.clone(), self.other_secret.clone())
    }

    pub fn announce(&self, addresses: &Announcement) -> anyhow::Result<()> {
        self.announce.as_ref().map_or(Ok(()), |path| write_json(path, addresses))
    }
}

/// Not a clap parser, because clap would print the rejected value.
pub fn parse_secret(text: &str) -> anyhow::Result<Secret> {
    Ok(text.parse()?)
}

/// A blank `other` is none, as a file of variables has it between rotations.
pub fn parse_secrets(own: &str, other: Option<&str>) -> anyhow::Result<Secret> {
    let own = parse_secret(own)?;
    let Some(other) = other.filter(|text| !text.trim().is_empty()) else { return Ok(own) };
    other.parse::<Secret>().and_then(|other| own.with_other(other)).context("LEASEHOLD_OTHER_SECRET")
}

pub fn listen(address: SocketAddr, purpose: &str) -> anyhow::Result<TcpListener> {
    Reserved::new(address, purpose)?.listen()
}

/// A port that no other process can take. It refuses connections until it listens.
pub struct Reserved {
    socket: TcpSocket,
    pub address: SocketAddr,
}

impl Reserved {
    pub fn new(address: SocketAddr, purpose: &str) -> anyhow::Result<Self> {
        let bind = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            // While it is set, others can bind a port that doesn't listen.
            socket.set_reuseaddr(false)?;
            std::io::Result::Ok(Self { address: socket.local_addr()?, socket })
        };
        bind().with_context(|| format!("cannot listen for {purpose} on {address}"))
    }

    pub fn listen(self) -> anyhow::Result<TcpListener> {
        // The last process's closed connections may still have the port.
        let listening = self.socket.set_reuseaddr(true).and_then(|()| self.socket.listen(BACKLOG));
        listening.with_context(|| format!("cannot listen on {}", self.address))
    }
}

/// Creates a folder and keeps other processes out of it until the returned file is closed.
pub fn lock_folder(folder: &Path) -> anyhow::Result<File> {
    let open = || {
        std::fs::create_dir_all(folder)?;
        File::options().create(true).append(true).open(folder.join(LOCK))
    };
    let lock = open().with_context(|| format!("cannot use {} as a data folder", folder.display()))?;
    lock.try_lock().with_context(|| format!("another leasehold process is using {}", folder.display()))?;
    Ok(lock)
}

/// The file appears whole, and only its owner can read it.
pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let write = || -> anyhow::Result<()> {
        let path = std::path::absolute(path)?;
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.persist(&path)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Raises the soft limit on descriptors to the hard one, and makes the kernel's table of them large.
///
/// Call it before any thread starts. Later, the table grows only after a pause for every thread on the
/// machine to leave what the kernel is reading, and one starved thread can stretch that to seconds.
pub fn make_room_for_descriptors() -> std::io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    const ROOM: u64 = 1 << 16;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let last = maximum.unwrap_or(ROOM).min(ROOM) - 1;
    Ok(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last as i32).map(drop)?)
}
