//! Starts and finds the simulated processes.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketUrl, Buckets, identity::enter_by};
use leasehold_control::{Measured, Status};
use leasehold_coordinator::{Coordinator, CoordinatorConfig};
use leasehold_member::{LastWords, Member, Miss, NodeConfig, Owner, RouteError};
use leasehold_model::{
    Address, CallError, Env, Format, GroupId, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, TenantId,
    Transport,
    catalog::{Edit, Tenant, Transaction},
    record::Record,
};
use leasehold_storage::Options;
use parking_lot::Mutex;

use crate::{
    CutKind, ProcessId, Side, Sim, Weather,
    dice::{Dice, Stream},
    executor::WORLD,
    followers::Journals,
    gauge::Gauge,
    history::History,
    host::{Answer, Call, Failed, Host, Outcome},
    machine::{SimMachine, true_wall_ms},
    network::Network,
    store::{IDENTITY, SimStore, StoreClient},
};

const PACKET_BYTES: usize = 1400;
/// Short, so that the format rises within a run.
pub const UPGRADE_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct Shape {
    pub nodes: usize,
    pub coordinators: usize,
    /// Each has a store, which is its nodes' log bucket. The first is also the control bucket.
    pub regions: usize,
    pub objects: usize,
    /// The fewest nodes that the objects' group is kept on.
    pub group_width: usize,
    pub clocks_drift: bool,
    /// How many calls in a thousand keep their object busy for a while.
    pub dawdling: u64,
    pub weather: Weather,
    /// The stores have Amazon's addresses, so a put needs no look after it. They are simulated all the same.
    pub is_on_amazon: bool,
    pub storage: Options,
    pub has_followers: bool,
    /// The processes that it starts with read only the last release's format.
    pub starts_old: bool,
    pub snapshot_slots: u64,
    pub sweep_every: Duration,
}

impl Default for Shape {
    /// What `leasehold dev` starts, on a store as slow as S3, but with objects on every node.
    fn default() -> Self {
        let CoordinatorConfig { snapshot_slots, sweep_every, .. } = CoordinatorConfig::new("".into());
        Self {
            nodes: 3,
            coordinators: 3,
            regions: 1,
            objects: 12,
            group_width: GroupId::SHARDS as usize,
            clocks_drift: false,
            dawdling: 0,
            weather: Weather { latency_ms: 15..25, mishaps: 0 },
            is_on_amazon: false,
            storage: Options::default(),
            has_followers: false,
            starts_old: false,
            snapshot_slots,
            sweep_every,
        }
    }
}

#[derive(Clone)]
enum Role {
    Coordinator(Coordinator),
    Node(Host),
}

#[derive(Clone)]
struct Running {
    /// Which node or coordinator this is a start of.
    seat: usize,
    role: Role,
    machine: Arc<SimMachine>,
}

pub struct Cluster {
    pub sim: Sim,
    pub shape: Shape,
    /// The highest format that processes read if they start now.
    pub reads: Mutex<Format>,
    pub(crate) network: Arc<Network>,
    pub(crate) stores: Vec<Arc<SimStore>>,
    pub(crate) history: Arc<History>,
    pub(crate) clients_dice: Dice,
    deploys_dice: Dice,
    objects: Arc<[(ShardId, ObjectKey)]>,
    processes: Mutex<BTreeMap<ProcessId, Running>>,
    gauges: Mutex<BTreeMap<ProcessId, Gauge>>,
    /// The last node in each seat, whose note is on that seat's disk.
    disks: Mutex<BTreeMap<usize, Buckets>>,
    /// By default each node starts on an empty one.
    pub keeps_disks: Mutex<bool>,
    pub(crate) journals: Mutex<Journals>,
}

impl Cluster {
    /// Returns once every node has joined and the objects' tenant exists.
    pub async fn start(sim: Sim, shape: Shape) -> Arc<Self> {
        let network = Network::new(&sim);
        let store =
            |region| SimStore::new(network.attach(Side::Stores, region), shape.weather.clone()).into();
        let object = |number| {
            let key = ObjectKey {
                kind: Kind::Durable,
                namespace: NamespaceId([1; 16]),
                id: ObjectId([number as u8; 32]),
            };
            // Two to a shard, and spread over the group.
            (
                ShardId(
                    ((number / 2 * 2 * GroupId::SHARDS as usize / shape.objects) as u32 + 7)
                        % GroupId::SHARDS,
                ),
                key,
            )
        };
        let cluster = Arc::new(Self {
            stores: (0..shape.regions).map(store).collect(),
            history: History::new(shape.objects).into(),
            objects: (0..shape.objects).map(object).collect(),
            clients_dice: sim.stream(Stream::Clients),
            deploys_dice: sim.stream(Stream::Deploys),
            processes: Mutex::default(),
            gauges: Mutex::default(),
            disks: Mutex::default(),
            keeps_disks: Mutex::default(),
            journals: Mutex::default(),
            reads: Mutex::new(if shape.starts_old { Format::V0_3 } else { Format::NEWEST }),
            network,
            shape,
            sim,
        });
        cluster.fill_seats();
        for node in cluster.nodes() {
            cluster.on(node, async |member| member.ready().await).await;
        }
        while !cluster.add_tenant(0).await {}
        cluster
    }

    /// Starts every node and coordinator that isn't running, each on a new address.
    pub fn fill_seats(self: &Arc<Self>) {
        let taken = |ids: Vec<ProcessId>| Vec::from_iter(ids.iter().map(|id| self.processes.lock()[id].seat));
        let (nodes, coordinators) = (taken(self.nodes()), taken(self.coordinators()));
        (0..self.shape.coordinators)
            .filter(|seat| !coordinators.contains(seat))
            .for_each(|seat| self.start_coordinator(seat));
        let added = self.seats_with_journals().into_iter().filter(|seat| *seat >= self.shape.nodes);
        (0..self.shape.nodes)
            .chain(added)
            .filter(|seat| !nodes.contains(seat))
            .for_each(|seat| self.start_node(seat));
    }

    pub(crate) fn seat_of(&self, process: ProcessId) -> usize {
        self.processes.lock()[&process].seat
    }

    fn bucket_url(&self, region: usize) -> BucketUrl {
        let on_amazon =
            format!("s3://region{region}?region=us-east-1&endpoint=https://s3.us-east-1.amazonaws.com");
        match self.shape.is_on_amazon {
            true => on_amazon.parse().expect("it is well formed"),
            false => BucketUrl::memory(&format!("region{region}")),
        }
    }

    fn boot(&self, side: Side, seat: usize) -> (ProcessId, Arc<SimMachine>, Buckets) {
        let process = self.network.attach(side, seat % self.shape.regions);
        let machine = Arc::new(SimMachine::new(&self.sim, process, self.shape.clocks_drift));
        let env = Env::new(machine.clone());
        let mut buckets = self.stores.iter().enumerate().map(|(region, store)| {
            let (sim, network, store) = (self.sim.clone(), self.network.clone(), store.clone());
            let dice = sim.stream(Stream::Store(process, store.process)).into();
            Bucket::new(self.bucket_url(region), Arc::new(StoreClient { sim, dice, network, store, process }))
        });
        let control =
            Buckets::new(enter_by(&env, &buckets.next().expect("there is a region"), IDENTITY.into()));
        control.heed_objections();
        tracing::info!(?side, seat, process = process.0, "starting");
        (process, machine, buckets.fold(control, |all, bucket| all.with_entered(bucket, IDENTITY.into())))
    }

    pub fn start_coordinator(self: &Arc<Self>, seat: usize) {
        let (process, machine, buckets) = self.boot(Side::Coordinators, seat);
        let Shape { snapshot_slots, sweep_every, group_width, .. } = self.shape;
        let config = CoordinatorConfig {
            address: address(process),
            snapshot_slots,
            sweep_every,
            group_width,
            shares_cores: false,
            expects_objections: true,
            reads: *self.reads.lock(),
            upgrade_wait: UPGRADE_WAIT,
        };
        let transport = Arc::new(Socket { cluster: Arc::downgrade(self), process });
        let role =
            Role::Coordinator(Coordinator::start(Env::new(machine.clone()), buckets, transport, config));
        self.processes.lock().insert(process, Running { seat, role, machine });
    }

    pub fn start_node(self: &Arc<Self>, seat: usize) {
        let (process, machine, buckets) = self.boot(Side::Nodes, seat);
        let (env, region) = (Env::new(machine.clone()), seat % self.shape.regions);
        let disk = self.shape.has_followers.then(|| self.mount(seat, process));
        let config = NodeConfig {
            follows: disk.as_ref().is_some_and(|(_, follows)| *follows),
            journal: disk.map(|(disk, _)| disk as _),
            region: format!("region{region}"),
            log_bucket: (region > 0).then(|| self.bucket_url(region)),
            storage: self.shape.storage.clone(),
            reads: *self.reads.lock(),
            ..NodeConfig::new(&format!("node{seat}"), address(process))
        };
        let transport = Arc::new(Socket { cluster: Arc::downgrade(self), process });
        let host = Host {
            sim: self.sim.clone(),
            dice: self.sim.stream(Stream::Objects(process)).into(),
            member: Member::new(env.clone(), buckets.clone(), transport, config),
            objects: self.objects.clone(),
            history: self.history.clone(),
            dawdling: self.shape.dawdling,
            running: Arc::default(),
            stragglers: Arc::default(),
            time_to_rest: Arc::default(),
            env,
        };
        let (member, gauge) = (host.member.clone(), Gauge::default());
        self.gauges.lock().insert(process, gauge.clone());
        let last = self.disks.lock().insert(seat, buckets.clone()).filter(|_| *self.keeps_disks.lock());
        match last.and_then(|last| last.note()) {
            Some(note) => host.env.spawn(async move {
                buckets.recall(note).await;
                member.join(gauge);
            }),
            None => member.join(gauge),
        }
        host.env.spawn(host.clone().ring_alarms());
        self.processes.lock().insert(process, Running { seat, role: Role::Node(host), machine });
    }

    fn alive(&self, test: impl Fn(&Role) -> bool) -> Vec<ProcessId> {
        let processes = self.processes.lock();
        processes
            .iter()
            .filter(|(id, running)| self.sim.is_alive(**id) && test(&running.role))
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn nodes(&self) -> Vec<ProcessId> {
        self.alive(|role| matches!(role, Role::Node(_)))
    }

    pub fn coordinators(&self) -> Vec<ProcessId> {
        self.alive(|role| matches!(role, Role::Coordinator(_)))
    }

    /// The coordinators that believe that they lead.
    pub fn leaders(&self) -> Vec<ProcessId> {
        self.alive(|role| matches!(role, Role::Coordinator(coordinator) if coordinator.leading().is_some()))
    }

    /// The nodes that believe that they own an object.
    pub fn owners(&self, object: usize) -> Vec<ProcessId> {
        let owns = |host: &Host| matches!(host.member.owner(self.objects[object].0), Some(Owner::Local(_)));
        self.alive(|role| matches!(role, Role::Node(host) if owns(host)))
    }

    pub fn store(&self, region: usize) -> ProcessId {
        self.stores[region].process
    }

    pub fn store_requests(&self) -> u64 {
        self.stores.iter().map(|store| *store.requests.lock()).sum()
    }

    pub fn set_weather(&self, weather: &Weather) {
        self.stores.iter().for_each(|store| *store.weather.lock() = weather.clone());
    }

    /// Holds what a process asks of one folder in the control bucket.
    pub fn stall_folder(&self, process: ProcessId, folder: &str, time: Duration) {
        let stall = (process, folder.trim_end_matches('/').to_owned(), self.sim.now() + time);
        self.stores[0].traps.lock().stalls.push(stall);
    }

    pub fn set_control_weather(&self, weather: Weather) {
        *self.stores[0].weather.lock() = weather;
    }

    /// What the node reports of its CPU from now on. By default it measures nothing.
    pub fn set_measured(&self, node: ProcessId, measured: Measured) {
        self.gauges.lock()[&node].measured.send_replace(Some(measured));
    }

    /// For how long the node's objects keep it from releasing shards.
    pub fn set_time_to_rest(&self, node: ProcessId, time: Duration) {
        *self.host(node).time_to_rest.lock() = time;
    }

    pub fn wall_ms(&self) -> u64 {
        true_wall_ms(&self.sim)
    }

    /// Delays each message to or from a process, as a saturated machine does.
    pub fn set_lag(&self, process: ProcessId, lag: Duration) {
        self.network.lags.lock().insert(process, lag);
    }

    /// Loses the large packets of the control messages to and from a process, as a link with a wrong MTU does.
    pub fn lose_large_packets(&self, process: ProcessId) {
        self.network.narrow.lock().insert(process);
    }

    /// Stops a process for good, on a machine that goes on taking connections for it.
    pub fn freeze(&self, process: ProcessId) {
        self.network.frozen.lock().insert(process);
        self.sim.kill(process);
    }

    /// Ends a process on a machine that lives on, so that a node's herald speaks.
    pub fn crash(self: &Arc<Self>, process: ProcessId) {
        self.sim.kill(process);
        self.last_words(process).into_iter().for_each(|words| self.herald(process, words));
    }

    pub(crate) fn last_words(&self, node: ProcessId) -> Option<LastWords> {
        self.gauges.lock().get(&node)?.last_words.lock().clone()
    }

    /// Sends them from the machine of the process `from`.
    pub(crate) fn herald(self: &Arc<Self>, from: ProcessId, LastWords { leader, request }: LastWords) {
        let socket = Socket { cluster: Arc::downgrade(self), process: from };
        self.sim.spawn(WORLD, async move { _ = socket.call(&leader, request.encode()).await });
    }

    /// Pauses a process together with its clocks, as a hypervisor can.
    pub fn stop_time(&self, process: ProcessId, time: Duration) {
        self.sim.pause(process, 0, time);
        *self.processes.lock()[&process].machine.lost_time.lock() += time;
    }

    pub fn cut(&self, from: Side, to: Side, kind: CutKind, time: Duration) {
        self.network.cut(from, to, kind, time);
    }

    pub fn cut_both_ways(&self, one: Side, other: Side, kind: CutKind, time: Duration) {
        self.cut(one, other, kind, time);
        self.cut(other, one, kind, time);
    }

    pub fn skew_wall_clock(&self, process: ProcessId, ms: i64) {
        self.processes.lock()[&process].machine.wall_skew_ms.store(ms, Ordering::Relaxed);
    }

    /// Stops a process as SIGTERM does.
    pub async fn terminate(&self, process: ProcessId) {
        let role = self.processes.lock()[&process].role.clone();
        let wind_down = async move {
            match role {
                Role::Coordinator(coordinator) => coordinator.stop().await,
                Role::Node(host) => drop(host.member.drain().await),
            }
        };
        self.sim.within(process, wind_down).await;
        self.sim.kill(process);
    }

    pub(crate) fn host(&self, node: ProcessId) -> Host {
        let Role::Node(host) = self.processes.lock()[&node].role.clone() else { panic!("not a node") };
        host
    }

    pub fn member(&self, node: ProcessId) -> Member {
        self.host(node).member
    }

    /// Does something inside a node's process. The result is `None` if the node dies.
    pub async fn on<F>(&self, node: ProcessId, work: impl FnOnce(Member) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.sim.within(node, work(self.member(node))).await
    }

    pub async fn status(&self) -> Option<Status> {
        self.on(*self.nodes().first()?, async |member| member.status().await.ok()).await?
    }

    /// Stands in for a deploy to the objects' group. Returns whether the tenant is known to exist.
    pub async fn add_tenant(&self, number: u64) -> bool {
        let (id, group) = (tenant_id(number), GroupId(0));
        let edits = vec![Edit::PutTenant(Tenant::new(id, format!("tenant{number}"), group))];
        let Some(node) = self.deploys_dice.any(&self.nodes()) else { return false };
        let history = self.history.clone();
        let commit = async move |member: Member| {
            if let Ok(version) = member.commit(Transaction { tenant: id, revision: 0, edits }).await
                && member.everywhere(version, Some(group)).await.is_ok()
            {
                history.deployed(id);
            }
            member.catalog().tenant(id).is_some()
        };
        self.on(node, commit).await.unwrap_or(false)
    }

    pub fn any(&self, processes: &[ProcessId]) -> Option<ProcessId> {
        self.sim.dice.any(processes)
    }

    /// A call that enters at `via`. The result is `None` if that node dies.
    pub(crate) async fn call(
        self: &Arc<Self>,
        via: ProcessId,
        object: usize,
        call: Call,
    ) -> Option<Result<Answer, RouteError<Failed>>> {
        let (cluster, shard) = (self.clone(), self.objects[object].0);
        let route = async move |member: Member| {
            member.with_object(shard, |owner, _| cluster.attempt(via, owner, object, call)).await
        };
        self.on(via, route).await
    }

    async fn attempt(&self, via: ProcessId, owner: Owner, object: usize, call: Call) -> Outcome {
        let (to, epoch) = match owner {
            _ if self.host(via).straggler(object).is_some() => {
                return self.host(via).call_straggler(object, call).await;
            }
            Owner::Local(storage) => return self.host(via).call(storage, object, call).await,
            Owner::Remote { address, epoch } => (process_at(&address), epoch),
        };
        let (host, shard) = (self.host(to), self.objects[object].0);
        let handler = async move {
            match host.straggler(object) {
                Some(_) => host.call_straggler(object, call).await,
                None => host.call(host.member.hosting(shard, epoch).await?, object, call).await,
            }
        };
        self.network.call(via, to, handler).await.unwrap_or_else(|error| match error {
            CallError::NotSent(_) => Err(Miss::NotSent),
            CallError::OutcomeUnknown(_) => Err(Miss::Failed(Failed)),
        })
    }
}

pub(crate) fn tenant_id(number: u64) -> TenantId {
    TenantId(u128::from(number).to_be_bytes())
}

fn address(process: ProcessId) -> Address {
    process.0.to_string().as_str().into()
}

fn process_at(address: &Address) -> ProcessId {
    ProcessId(address.0.parse().expect("an address is a process number"))
}

struct Socket {
    cluster: Weak<Cluster>,
    process: ProcessId,
}

#[async_trait::async_trait]
impl Transport for Socket {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        let cluster = self.cluster.upgrade().ok_or(CallError::NotSent("the run is over".into()))?;
        let to = process_at(to);
        let is_narrow = [self.process, to].iter().any(|end| cluster.network.narrow.lock().contains(end));
        if is_narrow && message.len() > PACKET_BYTES {
            return std::future::pending().await;
        }
        let role = cluster.processes.lock()[&to].role.clone();
        let handler = async move {
            match role {
                Role::Coordinator(coordinator) => coordinator.handle(message).await,
                Role::Node(host) => host.member.handle(message).await,
            }
        };
        cluster.network.call(self.process, to, handler).await
    }

    async fn is_listening(&self, peer: &Address) -> bool {
        let Some(cluster) = self.cluster.upgrade() else { return false };
        cluster.network.connect(self.process, process_at(peer)).await
    }
}
