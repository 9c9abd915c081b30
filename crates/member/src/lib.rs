//! A node's side of the control plane.
//!
//! A member joins, holds the node's lease, follows the map and the catalog, and keeps its
//! [`Storage`] in step with the map. When it is deposed it joins again as a new incarnation. Losing
//! the coordinator changes nothing but the lease: the last map and catalog keep serving.

mod catch_up;
mod demand;
mod follow;
mod followers;
mod history;
mod homes;
mod life;
mod link;
mod marks;
mod missed;
mod pauses;
mod peers;
mod ready;
mod renew;
mod requests;
mod route;
mod scribes;
mod shards;
mod workload;

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use leasehold_bucket::{BucketUrl, Buckets};
use leasehold_control::{
    Node, Span, Standing,
    settlement::Settler,
    state::{Map, StateVersion},
    test_write,
    timing::LONG_POLL,
    timing::SUSPICION,
    watch::until,
    wire::{Defect, Intent, Reply, Request, ScribeReport},
};
use leasehold_model::{
    Address, Env, Format, GroupId, Incarnation, Jurisdiction, Task, Transport, catalog::Catalog,
};
use leasehold_storage::{Disk, Follower, Storage};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::{
    catch_up::Awaited, demand::Arrivals, link::Link, missed::Looks, pauses::PauseCounter, peers::Peers,
    shards::Holder, workload::StorageOnly,
};
pub use self::{
    missed::OutOfDate,
    requests::{CommitError, Unavailable},
    route::{Miss, NotHere, Owner, Patience, RouteError, Venue},
    workload::{Heirs, LastWords, MOST_OF_A_GROUP, Workload},
};
use leasehold_model::record::Record;

#[derive(Clone)]
pub struct NodeConfig {
    /// The same across restarts, and unlike any other node's.
    pub name: String,
    /// Where peers reach this node.
    pub address: Address,
    pub region: String,
    /// The legal areas that this node is in.
    pub jurisdictions: Vec<Jurisdiction>,
    /// `None` is the control bucket.
    pub log_bucket: Option<BucketUrl>,
    pub storage: leasehold_storage::Options,
    /// Whether it confirms writes from two other nodes' disks, and lends its own. That takes the store's time out of a
    /// write. It is off because a failover then needs those disks, which gives up three promises. Turn it on where puts
    /// take tens of milliseconds. See journal/followers.md.
    pub follows: bool,
    /// Needed if it follows, or an earlier process did.
    pub journal: Option<Arc<dyn Disk>>,
    /// The highest format that it reads. Only tests lower it.
    pub reads: Format,
}

impl NodeConfig {
    pub const DEFAULT_REGION: &str = "default";

    pub fn new(name: &str, address: Address) -> Self {
        Self {
            name: name.to_owned(),
            address,
            region: Self::DEFAULT_REGION.to_owned(),
            jurisdictions: Vec::new(),
            log_bucket: None,
            storage: leasehold_storage::Options::default(),
            follows: false,
            journal: None,
            reads: Format::NEWEST,
        }
    }
}

/// The map as this node routes by it. Its storage has adopted every shard that the map gives it.
struct View {
    map: Map,
    local: Option<(Incarnation, Storage)>,
    group_nodes: Vec<OnceLock<Vec<Arc<Node>>>>,
}

impl View {
    fn new(map: Map, local: Option<(Incarnation, Storage)>) -> Arc<Self> {
        let group_nodes =
            vec![OnceLock::new(); map.homes.get_max().map_or(0, |(last, _)| usize::from(last.0) + 1)];
        Arc::new(Self { map, local, group_nodes })
    }
}

struct Shared {
    env: Env,
    buckets: Buckets,
    config: NodeConfig,
    transport: Arc<dyn Transport>,
    link: Link,
    settler: Settler,
    /// Locked while a view is made, so that views are published in order.
    holder: Mutex<Option<Holder>>,
    view: watch::Sender<Arc<View>>,
    catalog: watch::Sender<Arc<Catalog>>,
    /// Set before the catalog, which is therefore no newer.
    catalog_version: Mutex<StateVersion>,
    /// The view and the catalog are at least this new.
    applied: watch::Sender<StateVersion>,
    awaited: watch::Sender<Awaited>,
    /// The key of the state's voucher. It is set after the catalog.
    voucher: Mutex<Option<String>>,
    looks: Looks,
    arrivals: Arrivals,
    storage: watch::Sender<Option<Storage>>,
    inheriting: watch::Sender<BTreeSet<GroupId>>,
    /// Whether the node should go on serving, or drain.
    wish: watch::Sender<Intent>,
    has_left: watch::Sender<bool>,
    /// It has had the map and the catalog, in this incarnation or an earlier one.
    has_joined: AtomicBool,
    /// See [`Member::defer_to_peers`].
    deferred_at: Mutex<Option<tokio::time::Instant>>,
    /// See [`Member::set_lagging`].
    is_lagging: AtomicBool,
    /// The state that it was last sent is in a later release's format.
    is_too_old: AtomicBool,
    pauses: PauseCounter,
    failovers: AtomicU64,
    peers: Peers,
    /// What the storage was last told of scribes.
    advised: Mutex<Option<ScribeReport>>,
    follower: Option<Arc<Follower>>,
    /// By the leader's last grant.
    lagging_peers: watch::Sender<Vec<Incarnation>>,
    unreachable_peers: watch::Sender<Vec<Incarnation>>,
    defects: watch::Sender<BTreeSet<Defect>>,
    is_hurried: AtomicBool,
}

/// It stops once every clone is dropped.
#[derive(Clone)]
pub struct Member {
    shared: Arc<Shared>,
    tasks: Arc<Mutex<Vec<Task<()>>>>,
}

impl Member {
    /// Joins at once, with nothing but storage on its shards.
    pub fn start(env: Env, buckets: Buckets, transport: Arc<dyn Transport>, config: NodeConfig) -> Self {
        let member = Self::new(env, buckets, transport, config);
        member.join(StorageOnly);
        member
    }

    /// Its map and catalog are empty until it has [joined](Self::join).
    pub fn new(env: Env, buckets: Buckets, transport: Arc<dyn Transport>, config: NodeConfig) -> Self {
        let follow =
            |disk| Follower::new(env.clone(), buckets.clone(), config.log_bucket.clone(), disk).into();
        let shared = Arc::new(Shared {
            follower: config.journal.clone().map(follow),
            link: Link::new(env.clone(), buckets.control().clone(), transport.clone()),
            settler: Settler::new(env.clone(), buckets.clone()),
            env,
            buckets,
            config,
            transport,
            holder: Mutex::default(),
            view: watch::Sender::new(View::new(Map::default(), None)),
            catalog: watch::Sender::default(),
            catalog_version: Mutex::default(),
            applied: watch::Sender::default(),
            awaited: watch::Sender::default(),
            voucher: Mutex::default(),
            looks: Looks::default(),
            arrivals: Arrivals::default(),
            storage: watch::Sender::default(),
            inheriting: watch::Sender::default(),
            wish: watch::Sender::new(Intent::Serve),
            has_left: watch::Sender::default(),
            has_joined: AtomicBool::new(false),
            deferred_at: Mutex::default(),
            is_lagging: AtomicBool::new(false),
            is_too_old: AtomicBool::new(false),
            pauses: PauseCounter::default(),
            failovers: AtomicU64::default(),
            peers: Peers::default(),
            advised: Mutex::default(),
            lagging_peers: watch::Sender::default(),
            unreachable_peers: watch::Sender::default(),
            defects: watch::Sender::default(),
            is_hurried: AtomicBool::new(false),
        });
        Self { shared, tasks: Arc::default() }
    }

    /// Joins the cluster, which may give the node shards from then on.
    pub fn join(&self, workload: impl Workload) {
        let (shared, mut tasks) = (&self.shared, self.tasks.lock());
        assert!(tasks.is_empty(), "a member joins once");
        let (env, searcher) = (&shared.env, shared.clone());
        tasks.extend([
            env.task(async move { searcher.link.search().await }),
            env.task(follow::run(shared.clone())),
            env.task(life::run(shared.clone(), Box::new(workload))),
            env.task(pauses::run(shared.clone())),
            env.task(peers::run(shared.clone())),
            env.task(scribes::run(shared.clone(), shared.transport.clone())),
        ]);
        tasks.extend(
            shared.follower.clone().map(|follower| env.task(followers::run(shared.clone(), follower))),
        );
    }

    /// Says that the node can't serve its shards any more, so that releases wait for nothing optional.
    pub fn hurry(&self) {
        self.shared.is_hurried.store(true, Ordering::Relaxed);
    }

    /// Says whether the node has a defect. While it has any, the leader gives its shards to nodes that could do better.
    pub fn set_defect(&self, defect: Defect, is_found: bool) {
        self.shared.set_defect(defect, is_found);
    }

    pub fn has_bad_disk(&self) -> bool {
        self.shared.defects.borrow().contains(&Defect::BadDisk)
    }

    /// Waits until the node has joined, and has the map and the catalog as they were then.
    pub async fn ready(&self) {
        until(&self.shared.storage, Option::is_some).await;
    }

    pub fn config(&self) -> &NodeConfig {
        &self.shared.config
    }

    pub fn address(&self) -> &Address {
        &self.shared.config.address
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.shared.catalog.borrow().clone()
    }

    /// A version that has every change of any [`Self::catalog`] so far.
    pub fn catalog_version(&self) -> StateVersion {
        *self.shared.catalog_version.lock()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.shared.catalog.subscribe()
    }

    /// The current incarnation's storage. It is `None` between incarnations.
    pub fn storage(&self) -> watch::Receiver<Option<Storage>> {
        self.shared.storage.subscribe()
    }

    /// This node's present life, with its storage. It is `None` between incarnations.
    pub fn incarnation(&self) -> Option<(Incarnation, Storage)> {
        self.shared.view.borrow().local.clone()
    }

    /// Whether an incarnation that once owned a shard of this node's has been sealed and settled.
    pub fn has_departed(&self, incarnation: Incarnation) -> bool {
        self.shared.view.borrow().map.standing(incarnation).is_none()
    }

    /// The groups that this node will soon be given shards of, by a planned move or because a peer
    /// has fallen silent. It is a hint, for starting their processes early.
    pub fn inheriting(&self) -> watch::Receiver<BTreeSet<GroupId>> {
        self.shared.inheriting.subscribe()
    }

    /// What every process of the cluster reads, and so what may be written and sent. It never falls.
    pub fn format(&self) -> Format {
        self.shared.view.borrow().map.format()
    }

    /// Every node that has not been expired, this one included.
    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.shared.view.borrow().map.live_nodes().cloned().collect()
    }

    /// The groups whose shards have owners, or wait for them.
    pub fn open_groups(&self) -> Vec<GroupId> {
        self.shared.view.borrow().map.homes.keys().copied().collect()
    }

    /// It rises whenever a lost node's shards are given to heirs.
    pub fn failovers(&self) -> u64 {
        self.shared.failovers.load(Ordering::Relaxed)
    }

    /// Whether any shard waits for an heir, as do those of an earlier process at this address.
    pub fn has_orphans(&self) -> bool {
        let View { map, local, .. } = &**self.shared.view.borrow();
        let own = local.as_ref().map(|(incarnation, _)| *incarnation);
        let answers = |owner| {
            map.is_live(owner) && (Some(owner) == own || map.nodes[&owner].address != *self.address())
        };
        map.runs().any(|(_, holding)| !holding.owner.is_some_and(answers))
    }

    /// The serving nodes of this one's region, which may include it.
    pub fn nodes_in_region(&self) -> Vec<Arc<Node>> {
        let (view, region) = (self.shared.view.borrow(), &self.config().region);
        view.map.serving_nodes().filter(|node| node.region == *region).cloned().collect()
    }

    /// The serving nodes that own some of a group's shards, in an order that all nodes agree on.
    pub fn nodes_of(&self, group: GroupId) -> Vec<Arc<Node>> {
        let view = self.shared.view.borrow();
        let Some(nodes) = view.group_nodes.get(usize::from(group.0)) else { return Vec::new() };
        let find = || {
            let runs = view.map.holdings.runs(Span::of_group(group));
            let owners: BTreeSet<_> = runs.filter_map(|(_, holding)| holding.owner).collect();
            let nodes = owners.iter().filter_map(|owner| view.map.nodes.get(owner));
            nodes.filter(|node| node.standing == Standing::Serving).cloned().collect()
        };
        nodes.get_or_init(find).clone()
    }

    /// Where the nodes are that own some of a group's shards, whatever their standing.
    pub fn owners_of(&self, group: GroupId) -> BTreeSet<Address> {
        let map = &self.shared.view.borrow().map;
        let owners = map.holdings.runs(Span::of_group(group)).filter_map(|(_, holding)| holding.owner);
        owners.filter_map(|owner| Some(map.nodes.get(&owner)?.address.clone())).collect()
    }

    /// Hands every shard to other nodes, and leaves the cluster for good. Routing keeps working.
    ///
    /// It fails if no coordinator answers for some seconds, and no straggler is left to wait for. Stopping then is like any crash.
    pub async fn drain(&self) -> Result<(), Unavailable> {
        let shared = &self.shared;
        shared.wish.send_replace(Intent::Drain);
        let outcome = tokio::select! {
            biased;
            () = until(&shared.has_left, |left| *left) => Ok(()),
            () = self.until_drain_is_in_vain() => Err(Unavailable),
        };
        if let Some(follower) = &shared.follower
            && shared.env.timeout(3 * SUSPICION, follower.leave()).await.is_err()
        {
            tracing::warn!("other nodes' last writes are still in this node's journal; keep its data folder");
        }
        outcome
    }

    /// Stragglers need no leader, and their work would end with this process. But in an outage of the store they never leave.
    async fn until_drain_is_in_vain(&self) {
        let is_lost = || self.shared.link.lost_for(3 * SUSPICION);
        is_lost().await;
        let have_left = async {
            while self.incarnation().is_some_and(|(_, storage)| storage.has_stragglers()) {
                is_lost().await;
            }
        };
        tokio::select! {
            biased;
            () = have_left => {}
            () = self.shared.link.lost_for(shards::LONGEST_STRAGGLING) => {}
        }
    }

    /// Answers a control message from a peer.
    pub async fn handle(&self, message: Bytes) -> Bytes {
        if let Some(answer) = self.shared.answer_for_scribes(&message).await {
            return answer;
        }
        if Follower::is_for_follower(&message) {
            return self.shared.answer_as_follower(message).await.unwrap_or_default();
        }
        if Storage::is_from_stragglers(&message) {
            let Some((_, storage)) = self.incarnation() else { return Bytes::new() };
            return storage.act_as_heir(message).await.unwrap_or_default();
        }
        let reply = match Request::decode(&message) {
            Ok(Request::Ping) if self.is_well() => Reply::Done,
            Ok(Request::Ping) => Reply::NotYet,
            Ok(Request::Leads(claim)) => {
                self.shared.link.learn(claim);
                Reply::Done
            }
            Ok(Request::Follow { .. }) => match self.shared.link.relay(message).await {
                Some(reply) => return reply,
                None => Reply::NotLeader,
            },
            Ok(Request::Settle(settlement)) => {
                let handover = self.shared.settler.carry_out(&settlement).await;
                handover.map_or_else(|cause| Reply::Unreadable(cause.to_string()), Reply::Settled)
            }
            Ok(Request::Prepare(settlement)) => {
                self.shared.settler.prepare(settlement);
                Reply::Done
            }
            Ok(Request::Probe) => {
                let Shared { env, buckets, config, .. } = &*self.shared;
                let write =
                    async { test_write(env, &buckets.named(config.log_bucket.as_ref()).ok()?).await.ok() };
                env.timeout(LONG_POLL, write).await.ok().flatten().map_or(Reply::NotYet, |()| Reply::Done)
            }
            Ok(Request::Survey) => {
                let Shared { env, buckets, config, .. } = &*self.shared;
                let survey = leasehold_control::survey::Survey::of(env, buckets, config.log_bucket.as_ref());
                survey.await.map_or(Reply::NotYet, Reply::Surveyed)
            }
            Ok(_) => Reply::NotLeader,
            Err(error) => Reply::Unreadable(error.to_string()),
        };
        reply.encode()
    }
}
