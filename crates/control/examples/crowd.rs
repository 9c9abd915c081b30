//! Measures the control plane at scale: a crowd of members in this process, with no tenant load,
//! against two coordinator processes, over real sockets and TLS.
//!
//!     cargo run --release -p leasehold-control --example crowd -- --bucket file:///tmp/empty

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use leasehold_bucket::{BucketUrl, Buckets};
use leasehold_control::{Coordinator, CoordinatorConfig, Member, Miss, NodeConfig, Status};
use leasehold_model::{
    Address, CallError, Env, GroupId, Jurisdiction, ShardId, TenantId, Transport,
    catalog::{Edit, Tenant, Transaction},
};
use leasehold_peer::{Peers, Secret, control_router, serve};
use parking_lot::RwLock;
use tokio::{net::TcpListener, process::Command, time::sleep};

#[derive(Parser)]
struct Arguments {
    /// An empty bucket
    #[arg(long)]
    bucket: BucketUrl,
    /// The last sixth of them join once the others own every shard
    #[arg(long, default_value_t = 1000)]
    nodes: usize,
    /// Makes this process a coordinator with that secret
    #[arg(long, env = "CROWD_SECRET", hide = true)]
    coordinator: Option<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { bucket, nodes, coordinator } = Arguments::parse();
    let buckets = Buckets::new(bucket.open()?);
    let text = coordinator.clone().unwrap_or_else(Secret::generate);
    let secret: Secret = text.parse()?;
    if coordinator.is_some() {
        let (listener, address) = listen().await?;
        let coordinator = Coordinator::start(
            Env::system(),
            buckets,
            Arc::new(Peers::new(&secret, None)),
            CoordinatorConfig::new(address),
        );
        let handle = move |message| {
            let coordinator = coordinator.clone();
            async move { coordinator.handle(message).await }
        };
        serve(listener, secret, control_router(handle), drop).await;
        return Ok(());
    }
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["--bucket", &bucket.to_string()]).env("CROWD_SECRET", text).kill_on_drop(true);
    let mut leader = command.spawn()?;
    let mut crowd = Vec::new();
    grow(&mut crowd, nodes * 5 / 6, &buckets, &secret).await?;
    let standby = command.spawn()?;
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

    let pid = standby.id().context("the standby has gone")?;
    let (busy, began) = (cpu_seconds(pid)?, Instant::now());
    sleep(Duration::from_secs(30)).await;
    println!("the leader at rest: {:.2} cores", (cpu_seconds(pid)? - busy) / began.elapsed().as_secs_f64());

    let mut times = Vec::new();
    for number in 1000..1020 {
        let began = Instant::now();
        let mut catalogs: Vec<_> = crowd.iter().map(Member::watch_catalog).collect();
        add_tenant(&asker, number, GroupId(0)).await?;
        join_all(catalogs.iter_mut().map(|catalog| catalog.changed())).await;
        times.push(began.elapsed());
        sleep(Duration::from_millis(300)).await;
    }
    times.sort();
    println!("a change reaches every node: median {:.0?}, slowest {:.0?}", times[10], times[19]);
    Ok(())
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
        let member = Member::start(Env::system(), buckets.clone(), Arc::new(wires), config);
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
