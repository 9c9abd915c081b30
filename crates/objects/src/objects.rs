//! The node's table of grants, and the way in for calls.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    io,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::{
    Stream, StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use leasehold_member::Member;
use leasehold_model::{
    GroupId, Kind, NamespaceId, ObjectKey, ShardId, Shares, TenantId,
    catalog::{CodeUpdate, Function, Namespace},
    version::Version,
};
use leasehold_runtime::{Agent, Mark, ProcessId, Runtimes};
use metrics::counter;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Knock, Refusal, Visit,
    apart::Apart,
    disk_shares::DiskShares,
    doors::{Doors, Shut},
    follow,
    grant::{self, Busy, Entry, Grant, Stragglers},
    handover::{LONGEST_STALL, WORK_BEFORE_MOVE, WORK_PATIENCE},
    host::Host,
    hosts::Hosts,
    probe,
    room::Openings,
    suspects::Suspects,
    target::{Target, function_of, time_for_work},
    thinning::thin_out,
};

/// How long a call waits for this node to hear of a class that its caller already knows.
const CATALOG_LAG: Duration = Duration::from_secs(1);
const OLD_CODE_CHECK: Duration = Duration::from_millis(20);
/// Groups that are ready to move wait this long for others, since a further release takes about as long.
const PART_PATIENCE: Duration = Duration::from_millis(100);
/// Cloudflare doesn't give an object a longer name either.
const MAX_NAME_BYTES: usize = 1024;

/// What runs a kind of resource in workerd, as D1's databases are. The version must have the resource's id as its own.
pub type ServiceCode = fn(Kind) -> Option<fn(&Namespace) -> Version>;

pub struct Options {
    /// A folder for local copies of objects. It is emptied at start.
    pub dir: PathBuf,
    /// How many objects the node holds at once. Past a third of this, idle ones are dropped early.
    /// Past a tenant's share of it, calls to its others are refused as overloaded.
    pub max_objects: usize,
    pub service_code: ServiceCode,
    /// How long the objects of a node that drains may serve on there for their work.
    pub time_in_drain: Duration,
}

impl Options {
    pub fn new(dir: impl Into<PathBuf>, service_code: ServiceCode) -> Self {
        Self { dir: dir.into(), max_objects: 300_000, service_code, time_in_drain: WORK_PATIENCE }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("can't prepare {}: {source}", dir.display())]
    Folder { dir: PathBuf, source: io::Error },
    #[error("a test write to a Durable Object did not reach the node, so none could be saved: {0}")]
    Capture(String),
}

/// The Durable Objects that this node owns.
#[derive(Clone)]
pub struct Objects {
    pub(crate) node: Arc<ObjectsNode>,
    _following: Arc<AbortOnDropHandle<()>>,
}

pub(crate) struct ObjectsNode {
    pub member: Member,
    pub hosts: Hosts,
    pub doors: Arc<Doors>,
    pub grants: Mutex<HashMap<ObjectKey, Arc<Grant>>>,
    pub stragglers: Stragglers,
    pub suspects: Suspects,
    pub apart: Apart,
    pub openings: Openings,
    pub disk_shares: DiskShares,
    /// Turns to read history.
    pub searches: Shares,
    grant_shares: Shares,
    runtimes: Runtimes,
    pub service_code: ServiceCode,
    pub time_in_drain: Duration,
    max_objects: usize,
}

impl Objects {
    /// Checks that a write in workerd reaches this process, and begins to follow deploys and alarms.
    pub async fn start(member: Member, runtimes: Runtimes, options: Options) -> Result<Self, StartError> {
        let hosts = Hosts::prepare(&options.dir, runtimes.clone());
        let hosts = hosts.map_err(|source| StartError::Folder { dir: options.dir, source })?;
        probe::check(&hosts).await.map_err(|error| StartError::Capture(error.to_string()))?;
        let node = Arc::new(ObjectsNode {
            member,
            hosts,
            doors: Doors::new(),
            grants: Mutex::default(),
            stragglers: Stragglers::default(),
            suspects: Suspects::default(),
            apart: Apart::default(),
            openings: Openings::default(),
            disk_shares: DiskShares::default(),
            searches: Shares::new(crate::bookmarks::SEARCHES_AT_ONCE),
            grant_shares: Shares::new(options.max_objects as u64),
            runtimes,
            service_code: options.service_code,
            time_in_drain: options.time_in_drain,
            max_objects: options.max_objects,
        });
        let following = AbortOnDropHandle::new(tokio::spawn(follow::follow(node.clone())));
        Ok(Self { node, _following: following.into() })
    }

    /// Drops the idle objects of shards that are about to move, and gives the others a moment for their work.
    pub async fn thin_out(&self, shards: Vec<ShardId>) {
        tokio::join!(self.finish_work_soon_in(&shards), thin_out(&self.node, &shards));
    }

    /// Gives the objects of these shards the time for their work that any move allows.
    pub async fn finish_work_soon_in(&self, shards: &[ShardId]) {
        finish_work_of(self.node.grants_in(shards), WORK_BEFORE_MOVE).await;
    }

    /// Waits for the work that the objects of these shards have now, before a move that is in no hurry.
    pub async fn finish_work_in(&self, shards: &[ShardId]) {
        finish_work_of(self.node.grants_in(shards), WORK_PATIENCE).await;
    }

    /// Gives the long alarms of these shards their time. [`Self::hold_calls`] should follow, before they start their next.
    pub async fn finish_alarms_in(&self, shards: &[ShardId]) {
        grant::finish_alarms(|| self.node.grants_in(shards)).await;
    }

    /// Waits for the work that all objects have now, before the node hands them over.
    pub async fn finish_work(&self) {
        self.node.stragglers.stop_began.get_or_init(Instant::now);
        let grants = self.node.grants.lock().values().cloned().collect();
        finish_work_of(grants, WORK_PATIENCE).await;
    }

    /// Starts the processes of groups that are about to come here, and waits until they are ready.
    pub async fn warm(&self, groups: &BTreeSet<GroupId>) {
        follow::warm_groups(&self.node, groups).await;
    }

    /// The same for the processes of some classes, in their order.
    pub async fn warm_classes(&self, classes: &[NamespaceId]) {
        follow::warm_classes(&self.node, classes, BTreeSet::new()).await;
    }

    /// The shard of each object that is granted here, by its group and class.
    pub fn open_by_class(&self) -> BTreeMap<GroupId, BTreeMap<NamespaceId, Vec<ShardId>>> {
        let mut open = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for grant in self.node.grants.lock().values() {
            open.entry(grant.shard.group())
                .or_default()
                .entry(grant.key.namespace)
                .or_default()
                .push(grant.shard);
        }
        open
    }

    /// Holds calls to these shards, and has their objects finish their work and leave. Gives the shards in parts, each with its
    /// hold, as their groups are emptied. So one tenant's objects stall no other's callers.
    pub fn hold_calls(
        &self,
        shards: Vec<ShardId>,
    ) -> impl Stream<Item = (Vec<ShardId>, impl Send + use<>)> + Send {
        let mut groups = BTreeMap::<GroupId, Vec<ShardId>>::new();
        shards.iter().for_each(|shard| groups.entry(shard.group()).or_default().push(*shard));
        let holds = Vec::from_iter(groups.into_values().map(|shards| self.node.doors.shut(shards)));
        self.node.grants_in(&shards).iter().for_each(|grant| grant.hold(&self.node.doors));
        let empty = move |shut: Shut| async move {
            shut.hold.close().await;
            // Databases have served until now.
            let hosts = self.node.hosts_of(&shut.shards.iter().map(|shard| shard.group()).collect());
            hosts.iter().flat_map(|host| host.running()).for_each(|grant| grant.hold(&self.node.doors));
            shut.hold.until_all_have_left().await;
            shut
        };
        stream::unfold(FuturesUnordered::from_iter(holds.into_iter().map(empty)), |mut emptying| async {
            let mut part = vec![emptying.next().await?];
            part.extend(emptying.by_ref().take_until(sleep(PART_PATIENCE)).collect::<Vec<_>>().await);
            let shards = part.iter().flat_map(|shut| &shut.shards).copied().collect();
            Some(((shards, part), emptying))
        })
    }

    /// Waits until a process for objects has failed to start, for whatever reason, since the last call.
    pub async fn until_a_start_fails(&self) {
        self.node.hosts.start_failed.notified().await;
    }

    /// Whether a process with no tenant's code fails too, and not for want of room in the memory budget.
    pub async fn cannot_start(&self) -> bool {
        let has_room = || !self.node.runtimes.is_past(Mark::NoStarts);
        let note = |error: &_| tracing::error!(%error, "a process with no tenant's code did not start");
        has_room() && probe::check(&self.node.hosts).await.inspect_err(note).is_err() && has_room()
    }

    /// The file without which no process for objects can start.
    pub fn library(&self) -> PathBuf {
        self.node.hosts.library.clone()
    }

    /// Waits until none of a tenant's objects has a call or a socket open to code that has been replaced, or can get one.
    /// That leaves out those whose user has deferred the update, unless their code is older than one of the `awaited` deploys.
    pub async fn until_old_code_is_closed(&self, tenant: TenantId, awaited: &[Function]) {
        let (mut grants, since) = (Vec::from_iter(self.node.grants.lock().values().cloned()), Instant::now());
        loop {
            let catalog = self.node.member.catalog();
            grants.retain(|grant| {
                let (key, class) = (&grant.key, grant.key.namespace);
                let Some(version) = grant.reachable_version() else { return false };
                if catalog.namespace(class).is_some_and(|class| class.tenant != tenant)
                    || Target::version_of(&catalog, key) == Some(version)
                {
                    return false;
                }
                if !matches!(Target::code_update(&catalog, class), Some(CodeUpdate::Deferred { .. })) {
                    return true;
                }
                let function = function_of(&catalog, class).map(|it| it.id);
                let deploy = awaited.iter().find(|it| Some(it.id) == function);
                let Some(deploy) = deploy.filter(|it| it.version_at(key.draw()) != Some(version)) else {
                    return false;
                };
                // This node may never have seen the catalog that would have sent it off.
                grant.send_off_from(version, since + time_for_work(deploy.code_update));
                true
            });
            if grants.is_empty() {
                return;
            }
            sleep(OLD_CODE_CHECK).await;
        }
    }

    /// The agent of an object that runs in this process.
    pub fn agent_in(&self, process: ProcessId, key: &ObjectKey) -> Option<Arc<Agent>> {
        let grant = self.node.grants.lock().get(key).cloned();
        grant?.agent_in(process)
    }

    pub fn is_open(&self, key: &ObjectKey) -> bool {
        self.node.grants.lock().contains_key(key)
    }

    /// Whether the object still runs here though its shard has moved.
    pub fn has_straggler(&self, key: &ObjectKey) -> bool {
        let grant = || self.node.grants.lock().get(key).cloned();
        self.node.stragglers.are_any() && grant().is_some_and(|grant| grant.is_straggler())
    }

    /// Says whether shards may be leaving to relieve the node. Its stragglers' timers then get less time.
    pub fn set_strained(&self, is_strained: bool) {
        self.node.stragglers.is_node_strained.store(is_strained, Relaxed);
    }

    /// The open objects with the most calls since this was last called. It walks them all.
    pub fn take_busiest(&self, count: usize) -> Vec<Busy> {
        let grants = Vec::from_iter(self.node.grants.lock().values().cloned());
        let mut busy = Vec::from_iter(grants.iter().filter_map(|grant| grant.take_calls()));
        busy.sort_unstable_by_key(|busy| std::cmp::Reverse(busy.calls));
        busy.truncate(count);
        busy
    }

    /// Admits one call to an object, restoring it first if need be. `name` is what its id was made
    /// from, if the caller knows.
    pub async fn enter(
        &self,
        shard: ShardId,
        key: ObjectKey,
        name: Option<&str>,
        knock: Knock<'_>,
    ) -> Result<Visit, Refusal> {
        let name = name.filter(|name| name.len() <= MAX_NAME_BYTES);
        let entered = self.node.enter(shard, key, name, knock).await;
        if matches!(entered, Err(Refusal::Overloaded)) {
            counter!("leasehold_object_overloaded_total").increment(1);
        }
        entered
    }
}

async fn finish_work_of(grants: Vec<Arc<Grant>>, patience: Duration) {
    _ = timeout(patience, join_all(grants.iter().map(|grant| grant.until_work_is_done()))).await;
}

impl ObjectsNode {
    pub async fn enter(
        self: &Arc<Self>,
        shard: ShardId,
        key: ObjectKey,
        name: Option<&str>,
        knock: Knock<'_>,
    ) -> Result<Visit, Refusal> {
        let version = || Target::version_of(&self.member.catalog(), &key);
        // An alarm is among the openings only for its turn, which this may outlast.
        let is_for_alarm = name.is_none() && self.openings.alarms.lock().contains(&key);
        if self.member.catalog().namespace(key.namespace).is_none() {
            let mut catalogs = self.member.watch_catalog();
            let known = catalogs.wait_for(|catalog| catalog.namespace(key.namespace).is_some());
            timeout(CATALOG_LAG, known).await.ok().ok_or(Refusal::Gone)?.map_err(|_| Refusal::NotHere)?;
        }
        let mut began = Instant::now();
        loop {
            leasehold_timing::enter(leasehold_timing::Phase::Held);
            if self.doors.pass(shard, key.kind, knock.agent).await {
                began = Instant::now();
            }
            leasehold_timing::enter(leasehold_timing::Phase::Opening);
            let visit = self.grant(shard, key, name, is_for_alarm)?.visit(name, knock, version);
            // The opening itself goes on.
            let late = |_| Refusal::Unavailable("it is still being opened".into());
            match timeout_at((began + LONGEST_STALL).into(), visit).await.map_err(late)?? {
                Entry::Admitted(visit) => return Ok(visit),
                // Whatever sent it back may need this thread to finish.
                Entry::Again => tokio::task::yield_now().await,
                Entry::Reserved(object) => {
                    Box::pin(object.until_admitted(knock.agent)).await;
                    began = Instant::now();
                }
            }
        }
    }

    fn grant(
        self: &Arc<Self>,
        shard: ShardId,
        key: ObjectKey,
        name: Option<&str>,
        is_for_alarm: bool,
    ) -> Result<Arc<Grant>, Refusal> {
        let mut grants = self.grants.lock();
        if let Some(grant) = grants.get(&key) {
            return Ok(grant.clone());
        }
        let tenant = self.member.catalog().namespace(key.namespace).ok_or(Refusal::Gone)?.tenant;
        let share = self.grant_shares.take(tenant, 1).ok_or(Refusal::Overloaded)?;
        let grant = Grant::new(shard, key, name, is_for_alarm, share);
        grants.insert(key, grant.clone());
        drop(grants);
        leasehold_tasks::spawn_own(grant::live(self.clone(), grant.clone()));
        Ok(grant)
    }

    fn grants_in(&self, shards: &[ShardId]) -> Vec<Arc<Grant>> {
        let shards = HashSet::<_>::from_iter(shards);
        self.grants.lock().values().filter(|grant| shards.contains(&grant.shard)).cloned().collect()
    }

    pub fn hosts_of(&self, groups: &BTreeSet<GroupId>) -> Vec<Arc<Host>> {
        let (catalog, mut hosts) = (self.member.catalog(), self.hosts.all());
        hosts.retain(|host| catalog.tenant(host.version.tenant).is_some_and(|it| groups.contains(&it.group)));
        hosts
    }

    pub fn is_crowded(&self) -> bool {
        self.grants.lock().len() > self.max_objects / 3
    }

    pub async fn version(&self, target: Target<'_>) -> Result<Arc<Version>, Refusal> {
        if let Some(resource) = self.member.catalog().namespace(NamespaceId(target.version.0)) {
            let code = (self.service_code)(resource.detail.kind()).ok_or(Refusal::Gone)?;
            return Ok(Arc::new(code(resource)));
        }
        let version = self.runtimes.versions().get(target.version).await;
        version.map_err(|error| Refusal::because("its code can't be read just now", error))
    }
}
