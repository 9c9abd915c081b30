//! Coordinators and members in one process, on a bucket in memory and paused time.
//! The simulation adds faults; these tests state what callers may rely on.

#[path = "cluster/forks.rs"]
mod forks;
#[path = "cluster/lost_files.rs"]
mod lost_files;
#[path = "cluster/quiet_nodes.rs"]
mod quiet_nodes;
#[path = "cluster/standbys.rs"]
mod standbys;
#[path = "cluster/surveys.rs"]
mod surveys;
#[path = "cluster/uploads.rs"]
mod uploads;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Buckets, Listed, MemoryStore, Store};
use leasehold_control::{
    voucher::{MARKS, mark_key},
    wire::{Reply, Request},
};
use leasehold_coordinator::{Coordinator, CoordinatorConfig, read_saved};
use leasehold_member::{CommitError, Member, Miss, NodeConfig, Owner, RouteError};
use leasehold_model::{
    Address, CallError, Env, Format, FunctionId, GroupId, Jurisdiction, NamespaceId, ShardId, TenantId,
    Transport,
    catalog::{Conflict, Detail, Edit, Namespace, Tenant, Transaction},
    record::Record,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

#[derive(Clone)]
enum Process {
    Coordinator(Coordinator),
    Node(Member),
}

#[derive(Default)]
struct Network(Mutex<BTreeMap<Address, Process>>);

#[async_trait::async_trait]
impl Transport for Network {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        let process = self.0.lock().get(to).cloned();
        let answer = async {
            match process.ok_or(CallError::NotSent("refused".into()))? {
                Process::Coordinator(coordinator) => Ok(coordinator.handle(message).await),
                Process::Node(member) => Ok(member.handle(message).await),
            }
        };
        let killed = async {
            while self.0.lock().contains_key(to) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = killed => Err(CallError::OutcomeUnknown("reset".into())),
        }
    }

    async fn is_listening(&self, peer: &Address) -> bool {
        self.0.lock().contains_key(peer)
    }
}

struct Cluster {
    env: Env,
    buckets: Buckets,
    network: Arc<Network>,
}

impl Cluster {
    async fn start(nodes: usize) -> Self {
        let env = Env::paused(Env::system().random());
        let cluster = Self { env, buckets: Buckets::new(Bucket::in_memory()), network: Arc::default() };
        cluster.add_coordinator("c0");
        for node in 0..nodes {
            cluster.add_node(&format!("n{node}")).ready().await;
        }
        cluster
    }

    fn add_coordinator(&self, address: &str) {
        // Every node has some of each group's shards.
        let config = CoordinatorConfig { group_width: 256, ..CoordinatorConfig::new(address.into()) };
        let coordinator =
            Coordinator::start(self.env.clone(), self.buckets.clone(), self.network.clone(), config);
        self.network.0.lock().insert(address.into(), Process::Coordinator(coordinator));
    }

    fn add_node(&self, name: &str) -> Member {
        let config =
            NodeConfig { jurisdictions: vec![Jurisdiction::Eu], ..NodeConfig::new(name, name.into()) };
        let member = Member::start(self.env.clone(), self.buckets.clone(), self.network.clone(), config);
        self.network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member
    }

    fn node(&self, name: &str) -> Member {
        let Process::Node(member) = self.network.0.lock()[&name.into()].clone() else { panic!("not a node") };
        member
    }

    fn kill(&self, address: &str) {
        self.network.0.lock().remove(&address.into());
    }

    async fn add_tenant(&self, number: u8) -> GroupId {
        let node = self.node("n0");
        let group = node.choose_group(None).await.unwrap();
        node.everywhere(node.commit(new_tenant(number, group)).await.unwrap(), None).await.unwrap();
        group
    }

    /// Asks a shard's owner for its name.
    async fn call(&self, via: &str, shard: ShardId) -> Result<String, RouteError<Infallible>> {
        let attempt = async |owner| match owner {
            Owner::Local(_) => Ok(via.to_owned()),
            Owner::Remote { address, .. } if !self.network.0.lock().contains_key(&address) => {
                Err(Miss::NotSent)
            }
            Owner::Remote { address, epoch } => {
                self.node(&address.0).hosting(shard, epoch).await?;
                Ok(address.to_string())
            }
        };
        self.node(via).with_owner(shard, attempt).await
    }

    fn shard_on(&self, name: &str) -> ShardId {
        let node = self.node(name);
        GroupId(0).shards().find(|shard| matches!(node.owner(*shard), Some(Owner::Local(_)))).unwrap()
    }
}

fn new_tenant(number: u8, group: GroupId) -> Transaction {
    let id = TenantId([number; 16]);
    Transaction {
        tenant: id,
        revision: 0,
        edits: vec![Edit::PutTenant(Tenant::new(id, format!("t{number}"), group))],
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_serves_at_once_on_every_node() {
    let began = Instant::now();
    let cluster = Cluster::start(3).await;
    let group = cluster.add_tenant(1).await;
    for name in ["n0", "n1", "n2"] {
        assert!(cluster.node(name).catalog().tenant_named("t1").is_some());
        assert_eq!(cluster.call("n0", cluster.shard_on(name)).boxed().await.unwrap(), name);
    }
    assert_eq!(cluster.node("n1").nodes_of(group).len(), 3);
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_stale_transaction_changes_nothing() {
    let cluster = Cluster::start(2).await;
    let group = cluster.add_tenant(1).await;
    assert_eq!(
        cluster.node("n1").commit(new_tenant(1, group)).await,
        Err(CommitError::Conflict(Conflict::Stale))
    );
}

#[tokio::test(start_paused = true)]
async fn a_call_is_held_through_a_failover_and_a_stuck_one_is_cut() {
    let cluster = Cluster::start(3).await;
    cluster.add_tenant(1).await;
    let (shard, via) = (cluster.shard_on("n2"), cluster.node("n0"));
    cluster.kill("n2");
    let began = Instant::now();
    let stuck = via.with_owner(shard, async |_| std::future::pending::<Result<(), Miss<Infallible>>>().await);
    let (stuck, held) = tokio::join!(stuck, cluster.call("n0", shard));
    assert_eq!(stuck, Err(RouteError::Cut));
    assert_ne!(held.unwrap(), "n2");
    assert!(began.elapsed() < Duration::from_millis(3500), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_successor_has_the_catalog_and_deposes_nobody() {
    let cluster = Cluster::start(3).await;
    cluster.add_coordinator("c1");
    for number in 0..5 {
        cluster.add_tenant(number).await;
        sleep(Duration::from_secs(25)).await;
    }
    let (node, control) = (cluster.node("n0"), cluster.buckets.control());
    let before = node.nodes();
    assert!(control.list("control/").await.unwrap().len() < 140, "the log is trimmed");
    cluster.kill("c0");
    cluster.add_tenant(5).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!((node.status().await.unwrap().term, node.nodes()), (2, before));
    assert_eq!(read_saved(&cluster.env, control).await.unwrap().unwrap().catalog.tenants().count(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_coordinator_finds_the_end_of_a_long_log_at_once() {
    let cluster = Cluster::start(1).await;
    cluster.add_tenant(1).await;
    // About 1,020 slots, which leaves many signposts.
    sleep(Duration::from_secs(254)).await;
    cluster.kill("c0");
    sleep(Duration::from_secs(1)).await;
    let began = Instant::now();
    cluster.add_coordinator("c1");
    cluster.add_tenant(2).await;
    assert!(began.elapsed() < Duration::from_millis(2200), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_was_drained_starts_again_without_waiting_out_a_lease() {
    let cluster = Cluster::start(3).await;
    cluster.add_tenant(1).await;
    let names = ["n0", "n1", "n2"];
    futures::future::try_join_all(names.map(async |name| cluster.node(name).drain().await)).await.unwrap();
    let Process::Coordinator(leader) = cluster.network.0.lock()[&"c0".into()].clone() else { unreachable!() };
    leader.stop().await;
    cluster.network.0.lock().clear();

    let began = Instant::now();
    cluster.add_coordinator("c1");
    names.into_iter().for_each(|name| drop(cluster.add_node(name)));
    cluster.call("n0", ShardId(0)).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    assert_eq!(cluster.node("n0").nodes_of(GroupId(0)).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_jurisdictions_group_is_placed_on_first_use() {
    let cluster = Cluster::start(2).await;
    let first_shard = |jurisdiction: Jurisdiction| jurisdiction.group().shards().next().unwrap();
    assert!(cluster.call("n0", first_shard(Jurisdiction::Eu)).await.is_ok());
    assert_eq!(cluster.call("n0", first_shard(Jurisdiction::Us)).await, Err(RouteError::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_change_waits_for_a_silent_owner_in_a_jurisdiction_only_if_its_tenant_has_a_class() {
    for has_class in [false, true] {
        let cluster = Cluster::start(0).await;
        let config = NodeConfig::new("n0", "n0".into());
        let node =
            Member::start(cluster.env.clone(), cluster.buckets.clone(), cluster.network.clone(), config);
        cluster.network.0.lock().insert("n0".into(), Process::Node(node.clone()));
        node.ready().await;
        let mut tenant = new_tenant(1, node.choose_group(None).await.unwrap());
        let (id, namespace) = (tenant.tenant, NamespaceId([1; 16]));
        let detail = Detail::Durable { function: FunctionId([1; 16]), sql: true };
        let class = Namespace { id: namespace, tenant: id, name: "Cart".into(), created_ms: 0, detail };
        tenant.edits.extend(has_class.then_some(Edit::PutNamespace(class)));

        let config = NodeConfig {
            jurisdictions: vec![Jurisdiction::Eu],
            region: "europe".into(),
            ..NodeConfig::new("eu", "eu".into())
        };
        let link = Arc::new(Network(cluster.network.0.lock().clone().into()));
        let owner = Member::start(cluster.env.clone(), cluster.buckets.clone(), link.clone(), config);
        cluster.network.0.lock().insert("eu".into(), Process::Node(owner.clone()));
        owner.ready().await;
        let shard = Jurisdiction::Eu.group().shards().next().unwrap();
        assert_eq!(cluster.call("n0", shard).await.unwrap(), "eu");

        // With no other node in the jurisdiction, it keeps its shards however long it is silent.
        link.0.lock().clear();
        cluster.kill("eu");
        sleep(Duration::from_millis(200)).await;
        let version = node.commit(tenant).await.unwrap();
        let spread = node.everywhere(version, node.catalog().groups_of(id)).await;
        assert_eq!(spread.is_err(), has_class);
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_does_not_wait_for_a_jurisdictions_only_node_that_has_a_log_bucket() {
    let mut cluster = Cluster::start(0).await;
    let url = BucketUrl::memory("logs");
    cluster.kill("c0");
    let store = Watched { bucket: Bucket::in_memory(), segment_reads: Arc::default(), is_cut: false.into() };
    cluster.buckets = cluster.buckets.clone().with(Bucket::new(url.clone(), Arc::new(store)));
    cluster.add_coordinator("c1");
    for (name, jurisdictions) in [("n0", vec![]), ("eu", vec![Jurisdiction::Eu])] {
        let config =
            NodeConfig { jurisdictions, log_bucket: Some(url.clone()), ..NodeConfig::new(name, name.into()) };
        let member =
            Member::start(cluster.env.clone(), cluster.buckets.clone(), cluster.network.clone(), config);
        cluster.network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member.ready().await;
    }
    let shard = Jurisdiction::Eu.group().shards().next().unwrap();
    assert_eq!(cluster.call("n0", shard).await.unwrap(), "eu");
    cluster.kill("eu");
    sleep(Duration::from_secs(10)).await;
    let node = cluster.node("n0");
    let group = node.choose_group(None).await.unwrap();
    let version = node.commit(new_tenant(1, group)).await.unwrap();
    assert!(node.everywhere(version, [group]).await.is_ok(), "a change waited for a dead node");
}

#[tokio::test(start_paused = true)]
async fn a_jurisdictions_only_node_that_is_cut_off_with_its_log_bucket_refuses_once_changes_pass_it_by() {
    let mut cluster = Cluster::start(0).await;
    let (url, control) = (BucketUrl::memory("logs"), cluster.buckets.control().clone());
    let logs = Bucket::new(url.clone(), Arc::new(MemoryStore::default()));
    cluster.kill("c0");
    cluster.buckets = cluster.buckets.clone().with(logs.clone());
    cluster.add_coordinator("c1");
    let view =
        Arc::new(Watched { bucket: control.clone(), segment_reads: Arc::default(), is_cut: false.into() });
    let start = async |name: &str, jurisdictions, buckets, network: Arc<Network>| {
        let config =
            NodeConfig { jurisdictions, log_bucket: Some(url.clone()), ..NodeConfig::new(name, name.into()) };
        let member = Member::start(cluster.env.clone(), buckets, network, config);
        cluster.network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member.ready().await;
        member
    };
    let node = start("n0", vec![], cluster.buckets.clone(), cluster.network.clone()).await;
    let link = Arc::new(Network(cluster.network.0.lock().clone().into()));
    let buckets = Buckets::new(Bucket::new(control.url().clone(), view.clone())).with(logs.clone());
    let eu = start("eu", vec![Jurisdiction::Eu], buckets, link.clone()).await;
    assert_eq!(cluster.call("n0", Jurisdiction::Eu.group().shards().next().unwrap()).await.unwrap(), "eu");
    let group = cluster.add_tenant(1).await;
    sleep(Duration::from_secs(10)).await;

    // With no leader to expire it, it serves its region's tenants.
    cluster.kill("c1");
    cluster.kill("eu");
    link.0.lock().clear();
    view.is_cut.store(true, Relaxed);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(eu.check_up_to_date(|| Some(TenantId([1; 16]))).await, Ok(()));

    cluster.add_coordinator("c1");
    node.everywhere(node.commit(new_tenant(2, group)).await.unwrap(), [group]).await.unwrap();
    assert!(eu.check_up_to_date(|| Some(TenantId([1; 16]))).await.is_err());

    start("heir", vec![Jurisdiction::Eu], cluster.buckets.clone(), cluster.network.clone()).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(logs.list("changes/").await.unwrap(), []);
    assert!(eu.check_up_to_date(|| Some(TenantId([1; 16]))).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn requests_that_wait_for_a_witness_do_not_wake_each_other() {
    let cluster = Cluster::start(1).await;
    let node = cluster.add_node("n1");
    node.ready().await;
    cluster.kill("c0");
    sleep(Duration::from_secs(10)).await;
    // The crowd then has to wait for the next look.
    assert_eq!(node.check_up_to_date(|| None).await, Ok(()));
    let (polls, mut requests) = (Arc::new(AtomicU32::new(0)), tokio::task::JoinSet::new());
    for _ in 0..500 {
        let (node, polls) = (node.clone(), polls.clone());
        requests.spawn(async move {
            let mut check = node.check_up_to_date(|| None).boxed();
            let counted = std::future::poll_fn(|context| {
                polls.fetch_add(1, Relaxed);
                check.poll_unpin(context)
            });
            counted.await
        });
        tokio::task::yield_now().await;
    }
    assert!(requests.join_all().await.iter().all(Result::is_ok));
    assert!((2 * 500..4 * 500).contains(&polls.load(Relaxed)), "{polls:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_settles_for_a_leader_that_cannot_read_a_dead_nodes_log() {
    let mut cluster = Cluster::start(3).await;
    let control = cluster.buckets.control().clone();
    let view =
        Arc::new(Watched { bucket: control.clone(), segment_reads: Arc::default(), is_cut: false.into() });
    cluster.kill("c0");
    cluster.buckets = Buckets::new(Bucket::new(control.url().clone(), view.clone()));
    cluster.add_coordinator("c1");
    let config = NodeConfig::new("plain", "plain".into());
    let plain = Member::start(cluster.env.clone(), Buckets::new(control), cluster.network.clone(), config);
    cluster.network.0.lock().insert("plain".into(), Process::Node(plain));
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(20)).await;
    let shard = cluster.shard_on("plain");
    view.is_cut.store(true, Relaxed);
    cluster.kill("plain");
    assert!(cluster.call("n0", shard).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_restarts_on_another_port_confirms_changes_though_a_node_is_down() {
    let cluster = Cluster::start(2).await;
    cluster.kill("c0");
    cluster.add_coordinator("machine:1");
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(5)).await;
    cluster.kill("machine:1");
    cluster.kill("n1");
    cluster.add_coordinator("machine:2");
    cluster.add_tenant(2).await;
}

/// A coordinator's view of a bucket, which notes whether it was asked for a node's segment.
struct Watched {
    bucket: Bucket,
    segment_reads: Arc<AtomicU32>,
    /// Listings fail, and so do reads of nodes' logs.
    is_cut: AtomicBool,
}

#[async_trait::async_trait]
impl Store for Watched {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.segment_reads
            .fetch_add((key.starts_with("logs/") || key.starts_with("shared/")).into(), Relaxed);
        if key.starts_with("logs/") && self.is_cut.load(Relaxed) {
            return Err(BucketError::Unavailable("cut off".into()));
        }
        self.bucket.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        if self.is_cut.load(Relaxed) {
            return Err(BucketError::Unavailable("cut off".into()));
        }
        self.bucket.list(prefix).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket.create(key, content).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.bucket.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn the_leader_reads_no_log_of_a_jurisdiction_to_sweep_or_to_fail_over() {
    let cluster = Cluster::start(2).await;
    let (bucket, segment_reads) = (cluster.buckets.control().clone(), Arc::<AtomicU32>::default());
    let watched =
        Watched { bucket: bucket.clone(), segment_reads: segment_reads.clone(), is_cut: false.into() };
    let buckets = Buckets::new(Bucket::new(bucket.url().clone(), Arc::new(watched)));
    cluster.kill("c0");
    let config = CoordinatorConfig::new("c1".into());
    let coordinator = Coordinator::start(cluster.env.clone(), buckets, cluster.network.clone(), config);
    cluster.network.0.lock().insert("c1".into(), Process::Coordinator(coordinator));
    sleep(Duration::from_secs(10)).await;

    let shard = Jurisdiction::Eu.group().shards().next().unwrap();
    let owner = cluster.call("n0", shard).await.unwrap();
    let heir = if owner == "n0" { "n1" } else { "n0" };
    sleep(Duration::from_secs(70)).await;
    let files = async || bucket.list("state/").await.unwrap();
    let before = files().await;
    cluster.kill(&owner);
    assert_eq!(cluster.call(heir, shard).await.unwrap(), heir);
    sleep(Duration::from_secs(100)).await;
    let after = files().await;
    assert!(!before.is_empty() && before.iter().all(|file| !after.contains(file)), "{after:?}");
    assert_eq!(segment_reads.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_distant_nodes_log_is_folded_by_its_neighbour() {
    let mut cluster = Cluster::start(1).await;
    let (store, control) = (Bucket::in_memory(), cluster.buckets.control().clone());
    let (url, [leaders_reads, nodes_reads]) = (BucketUrl::memory("far"), <[Arc<AtomicU32>; 2]>::default());
    let buckets = |segment_reads: &Arc<AtomicU32>| {
        let watched =
            Watched { bucket: store.clone(), segment_reads: segment_reads.clone(), is_cut: false.into() };
        Buckets::new(control.clone()).with(Bucket::new(url.clone(), Arc::new(watched)))
    };
    cluster.kill("c0");
    cluster.buckets = buckets(&leaders_reads);
    cluster.add_coordinator("c1");
    for name in ["f0", "f1"] {
        let (region, log_bucket) = ("far".into(), Some(url.clone()));
        let config = NodeConfig { region, log_bucket, ..NodeConfig::new(name, name.into()) };
        let member =
            Member::start(cluster.env.clone(), buckets(&nodes_reads), cluster.network.clone(), config);
        cluster.network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member.ready().await;
    }
    let group = cluster.node("n0").choose_group(Some("far")).await.unwrap();
    cluster.node("n0").commit(new_tenant(1, group)).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let shard = group.shards().next().unwrap();
    let owner = cluster.call("n0", shard).await.unwrap();
    cluster.kill(&owner);
    assert_eq!(cluster.call("n0", shard).await.unwrap(), if owner == "f0" { "f1" } else { "f0" });
    assert!(leaders_reads.load(Relaxed) == 0 && nodes_reads.load(Relaxed) > 0);
}

#[tokio::test(start_paused = true)]
async fn scribes_keep_to_their_jurisdiction_and_the_leader_reads_nothing_that_they_wrote() {
    let cluster =
        Cluster { env: Env::paused(0), buckets: Buckets::new(Bucket::in_memory()), network: Arc::default() };
    let (bucket, segment_reads) = (cluster.buckets.control().clone(), Arc::<AtomicU32>::default());
    let watched =
        Watched { bucket: bucket.clone(), segment_reads: segment_reads.clone(), is_cut: false.into() };
    let buckets = Buckets::new(Bucket::new(bucket.url().clone(), Arc::new(watched)));
    let config = CoordinatorConfig { group_width: 256, ..CoordinatorConfig::new("c0".into()) };
    let coordinator = Coordinator::start(cluster.env.clone(), buckets, cluster.network.clone(), config);
    cluster.network.0.lock().insert("c0".into(), Process::Coordinator(coordinator));
    let (inside, outside) = (["n0", "n1", "n2"], ["x0", "x1", "x2"]);
    for name in inside.into_iter().chain(outside) {
        let mut config = NodeConfig::new(name, name.into());
        config.jurisdictions.extend(inside.contains(&name).then_some(Jurisdiction::Eu));
        (config.storage.scribes_from, config.storage.scribes_from_rate) = (3, 0);
        let member =
            Member::start(cluster.env.clone(), cluster.buckets.clone(), cluster.network.clone(), config);
        cluster.network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member.ready().await;
    }
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(10)).await;
    for side in [inside, outside] {
        let nodes = side.map(|name| cluster.node(name).incarnation().unwrap());
        for scribes in nodes.iter().map(|(_, storage)| storage.scribes()) {
            assert!(scribes.len() == 2 && scribes.iter().all(|it| nodes.iter().any(|(node, _)| node == it)));
        }
    }

    // It holds only ordinary objects.
    let shard = cluster.shard_on("n1");
    cluster.kill("n1");
    assert_ne!(cluster.call("n0", shard).await.unwrap(), "n1");
    assert_eq!(segment_reads.load(Relaxed), 0);

    let mut old = NodeConfig::new("old", "old".into());
    old.reads = Format::V0_3;
    let old = Member::start(cluster.env.clone(), cluster.buckets.clone(), cluster.network.clone(), old);
    assert!(cluster.env.timeout(Duration::from_secs(10), old.ready()).await.is_err(), "an old node joined");
}

/// Once `is_behind` is set, its node hears of no change.
struct Lagging {
    network: Arc<Network>,
    is_behind: AtomicBool,
}

#[async_trait::async_trait]
impl Transport for Lagging {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        let is_poll = matches!(Request::decode(&message), Ok(Request::Follow { .. }));
        let answer = self.network.call(to, message).await;
        if is_poll && self.is_behind.load(Relaxed) { std::future::pending().await } else { answer }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_behind_the_map_does_not_keep_the_others_from_scribes() {
    let cluster = Cluster::start(0).await;
    let lagging = Arc::new(Lagging { network: cluster.network.clone(), is_behind: false.into() });
    for name in ["n0", "n1", "n2"] {
        let mut config = NodeConfig::new(name, name.into());
        (config.storage.scribes_from, config.storage.scribes_from_rate) = (3, 0);
        let network: Arc<dyn Transport> =
            if name == "n0" { lagging.clone() } else { cluster.network.clone() };
        let member = Member::start(cluster.env.clone(), cluster.buckets.clone(), network, config);
        cluster.network.0.lock().insert(name.into(), Process::Node(member.clone()));
        member.ready().await;
        lagging.is_behind.store(true, Relaxed);
    }
    sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.node("n1").incarnation().unwrap().1.scribes_in_use().len(), 3);
}

/// Stops the leader just after a change, and returns the keys of its snapshots and its log.
async fn files_of_a_dead_leader(cluster: &Cluster) -> Vec<String> {
    cluster.add_tenant(1).await;
    sleep(Duration::from_secs(1)).await;
    cluster.node("n0").commit(new_tenant(2, GroupId(0))).await.unwrap();
    cluster.kill("c0");
    let files = cluster.buckets.control().list("control/").await.unwrap();
    files.into_iter().map(|file| file.key).filter(|key| !key.contains("write-test")).collect()
}

#[tokio::test(start_paused = true)]
async fn any_one_control_file_may_be_damaged() {
    for index in 0.. {
        let cluster = Cluster::start(2).await;
        let Some(key) = files_of_a_dead_leader(&cluster).await.into_iter().nth(index) else {
            return assert!(index > 10, "there were only {index} files");
        };
        let control = cluster.buckets.control();
        let sound = control.get(&key).await.unwrap();
        control.put(&key, sound.slice(..sound.len() - 1)).await.unwrap();
        let saved = read_saved(&cluster.env, control).await.unwrap().unwrap();
        assert_eq!(saved.catalog.tenants().count(), 2, "{key}");
        cluster.add_coordinator("c1");
        let status = cluster.node("n0").status().await.expect(&key);
        assert_eq!((status.term, status.nodes.len(), status.groups[0].tenants), (2, 2, 2), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_has_lost_the_leaders_log_is_not_taken_for_a_new_one() {
    for lost in ["control/logs/0000000001/0", "control/"] {
        let cluster = Cluster::start(2).await;
        let mut keys = files_of_a_dead_leader(&cluster).await;
        keys.retain(|key| key.starts_with(lost));
        ["n0", "n1"].into_iter().for_each(|node| cluster.kill(node));
        let control = cluster.buckets.control();
        control.delete(keys).await.unwrap();
        assert!(read_saved(&cluster.env, control).await.is_err());

        let data = control.list("logs/").await.unwrap();
        cluster.add_coordinator("c1");
        let node = cluster.add_node("n2");
        assert!(tokio::time::timeout(Duration::from_secs(300), node.ready()).await.is_err());
        assert_eq!(control.list("logs/").await.unwrap(), data);
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_that_is_damaged_with_its_echo_is_never_passed_over() {
    for index in 0.. {
        let cluster = Cluster::start(2).await;
        let mut keys = files_of_a_dead_leader(&cluster).await;
        keys.retain(|key| key.contains("/logs/"));
        let Some(pair) = keys.get(index..index + 2) else { return };
        let control = cluster.buckets.control();
        for key in pair {
            control.put(key, "damage".into()).await.unwrap();
        }
        match read_saved(&cluster.env, control).await {
            Ok(saved) => assert_eq!(saved.unwrap().catalog.tenants().count(), 2, "{pair:?}"),
            Err(error) => assert!(pair.iter().all(|key| error.to_string().contains(key)), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_is_damaged_with_its_copy_stops_only_the_leader_until_one_is_put_back() {
    let cluster = Cluster::start(2).await;
    let mut keys = files_of_a_dead_leader(&cluster).await;
    keys.retain(|key| key.contains("/snapshots/"));
    let control = cluster.buckets.control();
    let sound = control.get(&keys[0]).await.unwrap();
    control.delete(keys.clone()).await.unwrap();
    cluster.add_coordinator("c1");

    assert!(cluster.node("n0").status().await.is_err());
    assert!(read_saved(&cluster.env, control).await.is_err_and(|error| error.to_string().contains(&keys[0])));
    assert_eq!(cluster.call("n0", cluster.shard_on("n1")).await.unwrap(), "n1");

    control.put(&keys[0], sound).await.unwrap();
    let status = cluster.node("n0").status().await.unwrap();
    assert_eq!((status.term, status.nodes.len(), status.groups[0].tenants), (2, 2, 2));
}

/// A reader's view of a bucket, in which the first few gets of log entries are slow.
struct Dawdling {
    bucket: Bucket,
    slow_gets: AtomicU32,
}

#[async_trait::async_trait]
impl Store for Dawdling {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if key.contains("/logs/")
            && range.is_none()
            && self.slow_gets.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
        {
            sleep(Duration::from_secs(100)).await;
        }
        self.bucket.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket.list(prefix).await
    }
    async fn put(&self, _: &str, _: Bytes) -> Result<(), BucketError> {
        unreachable!("a reader writes nothing")
    }
    async fn create(&self, _: &str, _: Bytes) -> Result<(), BucketError> {
        unreachable!("a reader writes nothing")
    }
    async fn delete(&self, _: Vec<String>) -> Result<(), BucketError> {
        unreachable!("a reader writes nothing")
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_the_leader_outruns_reports_no_damage() {
    let cluster = Cluster::start(2).await;
    cluster.add_tenant(1).await;
    let tenants = async |slow_gets: u32| {
        let bucket = cluster.buckets.control().clone();
        let (url, slow_gets) = (bucket.url().clone(), slow_gets.into());
        let bucket = Bucket::new(url, Arc::new(Dawdling { bucket, slow_gets }));
        let saved = read_saved(&cluster.env, &bucket).await.map_err(|error| error.to_string());
        saved.map(|saved| saved.map(|saved| saved.catalog.tenants().count()))
    };
    assert_eq!(tenants(7).await, Ok(Some(1)));
    let never_in_time = tenants(u32::MAX).await.unwrap_err();
    assert!(never_in_time.contains("try again"), "{never_in_time}");
}

#[tokio::test(start_paused = true)]
async fn a_node_can_join_though_the_leaders_claim_was_damaged() {
    let cluster = Cluster::start(1).await;
    cluster.buckets.control().put("control/terms/0000000001", "damage".into()).await.unwrap();
    tokio::time::timeout(Duration::from_secs(60), cluster.add_node("n1").ready()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_restart_leaves_no_log_behind_and_a_crash_only_seals() {
    let cluster = Cluster::start(3).await;
    cluster.add_tenant(1).await;
    let logs = async || {
        sleep(Duration::from_secs(100)).await;
        let mut files = cluster.buckets.control().list("logs/").await.unwrap();
        let live = Vec::from_iter(cluster.node("n0").nodes().iter().map(|node| node.incarnation.to_string()));
        files.retain(|file| live.iter().all(|live| !file.key.contains(live)));
        files
    };
    for _ in 0..5 {
        cluster.node("n1").drain().await.unwrap();
        cluster.kill("n1");
        cluster.add_node("n1").ready().await;
        sleep(Duration::from_secs(5)).await;
    }
    assert_eq!(logs().await.len(), 0);
    cluster.kill("n2");
    let left = logs().await;
    // Four seals in a row, one for each bit of their slots' numbers, and two marks.
    assert!((1..=12).contains(&left.len()) && left.iter().all(|file| file.size <= 40), "{left:?}");
}

/// A node with no lease lists them for every request, and a roll may be left half done for weeks.
#[tokio::test(start_paused = true)]
async fn changes_in_mid_roll_leave_only_their_last_few_marks() {
    let env = Env::paused(1);
    let cluster = Cluster { env, buckets: Buckets::new(Bucket::in_memory()), network: Arc::default() };
    let config = CoordinatorConfig { reads: Format::V0_3, ..CoordinatorConfig::new("c0".into()) };
    let old =
        Coordinator::start(cluster.env.clone(), cluster.buckets.clone(), cluster.network.clone(), config);
    cluster.network.0.lock().insert("c0".into(), Process::Coordinator(old));
    let node = cluster.add_node("n0");
    node.ready().await;
    let mut marks = Vec::new();
    for number in 0..20 {
        let version = node.commit(new_tenant(number, node.choose_group(None).await.unwrap())).await.unwrap();
        node.mark(version).await.unwrap();
        marks.push(mark_key(version));
    }
    sleep(Duration::from_secs(1)).await;
    let left = cluster.buckets.control().list(MARKS).await.unwrap();
    assert_eq!(Vec::from_iter(left.into_iter().map(|file| file.key)), marks[16..]);
}

/// Once `has_risen` is set, it marks the changes that a node is sent as those of a later release.
struct LaterRelease {
    network: Arc<Network>,
    has_risen: AtomicBool,
}

#[async_trait::async_trait]
impl Transport for LaterRelease {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        let answer = self.network.call(to, message).await?;
        if !self.has_risen.load(Relaxed) || !matches!(Reply::decode(&answer), Ok(Reply::Changes { .. })) {
            return Ok(answer);
        }
        let mut snapshot = leasehold_control::state::State::default().encode().to_vec();
        snapshot[4] = u8::MAX;
        Ok(Reply::Changes { snapshot: Some(snapshot.into()), batches: Vec::new(), anchors: None }.encode())
    }

    async fn is_listening(&self, peer: &Address) -> bool {
        self.network.is_listening(peer).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_the_format_has_left_behind_is_not_ready() {
    let cluster = Cluster::start(1).await;
    let link = Arc::new(LaterRelease { network: cluster.network.clone(), has_risen: false.into() });
    let config = NodeConfig::new("old", "old".into());
    let old = Member::start(cluster.env.clone(), cluster.buckets.clone(), link.clone(), config);
    cluster.network.0.lock().insert("old".into(), Process::Node(old.clone()));
    old.ready().await;
    assert_eq!(old.readiness(), Ok(()));

    link.has_risen.store(true, Relaxed);
    cluster.node("n0").choose_group(None).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(old.readiness(), Err("too old for the cluster's format"));
}
