//! Measures the control plane at scale: a crowd of members in this process, with no tenant load,
//! against three coordinator processes, over real sockets and TLS.
//!
//!     cargo run --release -p leasehold-coordinator --example crowd -- --bucket file:///tmp/empty

use std::{
    collections::BTreeSet,
    convert::Infallible,
    ops::Range,
    process::Stdio,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::join_all,
    stream::{self, BoxStream},
};
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Buckets, Listed, Store};
use leasehold_control::Status;
use leasehold_coordinator::{Coordinator, CoordinatorConfig};
use leasehold_member::{Member, Miss, NodeConfig, Owner, Workload};
use leasehold_model::{
    Address, CallError, Env, GroupId, Jurisdiction, ShardId, TenantId, Transport,
    catalog::{Edit, Tenant, Transaction},
};
use leasehold_peer::{Peers, Secret, control_router, serve};
use parking_lot::{Mutex, RwLock};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpListener,
    process::{Child, Command},
    time::sleep,
};

#[derive(Parser)]
struct Arguments {
    /// An empty bucket
    #[arg(long)]
    bucket: BucketUrl,
    /// The last sixth of them join once the others own every shard
    #[arg(long, default_value_t = 1000)]
    nodes: usize,
    /// How long to measure at rest. It should hold a sweep, which comes every 0.3 s for each node
    #[arg(long, default_value_t = 5)]
    minutes: u32,
    /// Makes this process a coordinator with that secret
    #[arg(long, env = "CROWD_SECRET", hide = true)]
    coordinator: Option<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { bucket, nodes, minutes, coordinator } = Arguments::parse();
    let buckets = Buckets::new(Bucket::new(bucket.clone(), Arc::new(Counted(bucket.open()?))));
    let text = coordinator.clone().unwrap_or_else(Secret::generate);
    let secret: Secret = text.parse()?;
    if coordinator.is_some() {
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
        let (listener, address) = listen().await?;
        println!("{address}");
        let coordinator = Coordinator::start(
            Env::system(),
            buckets,
            Arc::new(Peers::new(&secret, None)),
            CoordinatorConfig::new(address),
        );
        let handle = move |message| {
            let coordinator = coordinator.clone();
            async move {
                if message == COUNT {
                    REQUESTS.load(Relaxed).to_string().into()
                } else {
                    coordinator.handle(message).await
                }
            }
        };
        serve(listener, secret, control_router(handle), drop).await;
        return Ok(());
    }
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(["--bucket", &bucket.to_string()])
        .env("CROWD_SECRET", text)
        .kill_on_drop(true)
        .stdout(Stdio::piped());
    let (mut leader, _) = start_coordinator(&mut command).await?;
    let mut crowd = Vec::new();
    grow(&mut crowd, nodes * 5 / 6, &buckets, &secret).await?;
    let mut coordinators =
        vec![start_coordinator(&mut command).await?, start_coordinator(&mut command).await?];
    let asker = crowd[0].clone();
    open_every_group(&asker).await?;
    let before = at_rest(&asker).await?;
    ensure!(before.term == 1, "the leader changed by itself");

    let began = Instant::now();
    grow(&mut crowd, nodes, &buckets, &secret).await?;
    let members: BTreeSet<_> = asker.status().await?.nodes.iter().map(|node| node.node.incarnation).collect();
    let moving = loop {
        match asker.status().await?.shards.iter().filter(|run| run.moving).map(|run| run.span.count()).sum() {
            0u32 => sleep(Duration::from_millis(50)).await,
            moving => break moving,
        }
    };
    leader.kill().await?;
    coordinators.push(start_coordinator(&mut command).await?);
    let after = at_rest(&asker).await?;
    let kept = after.nodes.iter().filter(|node| members.contains(&node.node.incarnation)).count();
    println!("killed the leader with {moving} shards moving; at rest after {:.1?}", began.elapsed());
    println!("{kept} of {nodes} nodes kept their incarnation, in term {}", after.term);
    let counts = after.nodes.iter().map(|node| node.shards);
    println!("shards a node: {:?} to {:?}", counts.clone().min(), counts.max());
    let moved = owners(&before).zip(owners(&after)).filter(|(old, new)| old != new).count();
    println!(
        "{moved} shards moved, of {} that had to",
        ShardId::COUNT as usize * (nodes - nodes * 5 / 6) / nodes
    );

    let mut times = Vec::new();
    for _ in 0..11 {
        times.push(time_a_release(&crowd.pop().context("too few nodes")?, &crowd).await?);
    }
    times.sort();
    println!("a release is in every node's map: median {:.0?}, slowest of 11 {:.0?}", times[5], times[10]);
    grow(&mut crowd, nodes, &buckets, &secret).await?;

    let (status, peers) = (at_rest(&asker).await?, Peers::new(&secret, None));
    let leader = coordinators.iter().find(|(_, address)| *address == status.leader);
    let pid = leader.and_then(|(process, _)| process.id()).context("the leader has gone")?;
    let totals = async || {
        let mut requests = 0.0;
        for (_, address) in &coordinators {
            requests += str::from_utf8(&peers.call(address, COUNT.into()).await?)?.parse::<f64>()?;
        }
        anyhow::Ok([cpu_seconds(pid)?, requests, REQUESTS.load(Relaxed) as f64])
    };
    let before = totals().await?;
    for elapsed in (1..=minutes).map(|minute| 60.0 * f64::from(minute)) {
        sleep(Duration::from_secs(60)).await;
        let after = totals().await?;
        let [cores, theirs, ours] = [0, 1, 2].map(|index| (after[index] - before[index]) / elapsed);
        println!("at rest for {elapsed} s: the leader takes {cores:.2} cores");
        println!("    store requests a second: {theirs:.1} by coordinators, {ours:.1} by nodes");
    }
    ensure!(asker.status().await?.version == status.version, "the cluster did not stay at rest");
    Ok(())
}

async fn start_coordinator(command: &mut Command) -> Result<(Child, Address)> {
    let mut child = command.spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("its output is piped")?).lines();
    Ok((child, lines.next_line().await?.context("a coordinator did not start")?.as_str().into()))
}

/// When a release was first saved, since this was last cleared.
static RELEASED: Mutex<Option<Instant>> = Mutex::new(None);

struct TimesReleases;

impl Workload for TimesReleases {
    fn before_release(&self, shards: Vec<ShardId>) -> BoxStream<'_, (Vec<ShardId>, Box<dyn Send>)> {
        struct Released;
        impl Drop for Released {
            fn drop(&mut self) {
                RELEASED.lock().get_or_insert_with(Instant::now);
            }
        }
        stream::iter([(shards, Box::new(Released) as _)]).boxed()
    }
}

/// Drains a node, and times its first release from when it is saved until all others have heard.
async fn time_a_release(leaver: &Member, others: &[Member]) -> Result<Duration> {
    RELEASED.lock().take();
    let mut shards = (0..ShardId::COUNT).map(ShardId);
    let shard =
        shards.find(|shard| matches!(leaver.owner(*shard), Some(Owner::Local(_)))).context("no shard")?;
    let epoch = leaver.epoch(shard);
    let heard = join_all(others.iter().map(|other| other.deposed(shard, epoch))).map(|_| Instant::now());
    let (heard, drained) = tokio::join!(heard, leaver.drain());
    drained?;
    Ok(heard - RELEASED.lock().context("nothing was released")?)
}

/// Asks a coordinator process for its [`REQUESTS`].
const COUNT: &str = "count";
static REQUESTS: AtomicU64 = AtomicU64::new(0);

struct Counted(Bucket);

impl Counted {
    fn bucket(&self) -> &Bucket {
        REQUESTS.fetch_add(1, Relaxed);
        &self.0
    }
}

#[async_trait::async_trait]
impl Store for Counted {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        match range {
            Some(range) => self.bucket().get_range(key, range).await,
            None => self.bucket().get(key).await,
        }
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket().put(key, content).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket().create(key, content).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket().list(prefix).await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.bucket().delete(keys).await
    }
}

static MEMBERS: RwLock<BTreeSet<Address>> = RwLock::new(BTreeSet::new());

/// Each member has its own connection to the leader. Their pings to each other share connections,
/// or one process would run out of descriptors.
struct Wires {
    own: Peers,
    shared: Peers,
}

#[async_trait::async_trait]
impl Transport for Wires {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        let is_member = MEMBERS.read().contains(to);
        if is_member { &self.shared } else { &self.own }.call(to, message).await
    }
}

async fn listen() -> Result<(TcpListener, Address)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string().as_str().into();
    Ok((listener, address))
}

async fn grow(crowd: &mut Vec<Member>, size: usize, buckets: &Buckets, secret: &Secret) -> Result<()> {
    static SHARED: OnceLock<Peers> = OnceLock::new();
    let shared = SHARED.get_or_init(|| Peers::new(secret, None));
    for number in crowd.len()..size {
        let (listener, address) = listen().await?;
        MEMBERS.write().insert(address.clone());
        let wires = Wires { own: Peers::new(secret, None), shared: shared.clone() };
        let config = NodeConfig {
            jurisdictions: Jurisdiction::ALL.into(),
            ..NodeConfig::new(&format!("n{number}"), address)
        };
        let member = Member::new(Env::system(), buckets.clone(), Arc::new(wires), config);
        member.join(TimesReleases);
        crowd.push(member.clone());
        let handle = move |message: Bytes| {
            let member = member.clone();
            async move { member.handle(message).await }
        };
        tokio::spawn(serve(listener, secret.clone(), control_router(handle), drop));
        sleep(Duration::from_millis(5)).await;
    }
    join_all(crowd.iter().map(Member::ready)).await;
    Ok(())
}

async fn add_tenant(member: &Member, number: u16, group: GroupId) -> Result<()> {
    let id = TenantId(u128::from(number).to_be_bytes());
    let edits = vec![Edit::PutTenant(Tenant::new(id, format!("t{number}"), group))];
    member.commit(Transaction { tenant: id, revision: 0, edits }).await?;
    Ok(())
}

async fn open_every_group(member: &Member) -> Result<()> {
    let open = async |group: GroupId| {
        let shard = group.shards().next().context("a group has shards")?;
        match group.jurisdiction() {
            None => add_tenant(member, group.0, group).await,
            Some(_) => Ok(member.with_owner(shard, async |_| Ok::<_, Miss<Infallible>>(())).await?),
        }
    };
    stream::iter(GroupId::all()).map(open).buffered(32).try_collect().await
}

/// Waits until nothing has changed for eight seconds, which outlasts every wait of the balancer's.
async fn at_rest(member: &Member) -> Result<Status> {
    loop {
        let before = member.status().await?;
        sleep(Duration::from_secs(8)).await;
        if member.status().await?.version == before.version {
            return Ok(before);
        }
    }
}

fn owners(status: &Status) -> impl Iterator<Item = impl PartialEq> {
    status.shards.iter().flat_map(|run| run.span.shards().map(|_| run.owner))
}

fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields = stat.rsplit_once(") ").context("a process's stat")?.1.split(' ');
    Ok(fields.skip(11).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0)
}
