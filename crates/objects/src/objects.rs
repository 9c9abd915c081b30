//! The node's table of grants, and the way in for calls.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    num::NonZero,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::FutureExt;
use leasehold_control::Member;
use leasehold_model::{NamespaceId, ObjectKey, ShardId, catalog::Namespace, version::Version};
use leasehold_runtime::Runtimes;
use metrics::counter;
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Caller, Refusal, Visit, follow,
    grant::{self, Busy, Grant},
    host::Launcher,
    lull::Doors,
    pool::Pool,
    probe,
    target::Target,
    thinning::thin_out,
};

/// How long a call waits for its object to open. The opening itself goes on.
const OPENING_LIMIT: Duration = Duration::from_secs(15);
/// How long a call waits for this node to hear of a class that its caller already knows.
const CATALOG_LAG: Duration = Duration::from_secs(1);
/// Cloudflare doesn't give an object a longer name either.
const MAX_NAME_BYTES: usize = 1024;

pub struct Options {
    /// A folder for local copies of objects. It is emptied at start.
    pub dir: PathBuf,
    /// How many objects the node holds at once. Past half of this, idle ones are dropped early;
    /// at this, calls to others are refused as overloaded.
    pub max_objects: usize,
    /// How many cores one function may keep busy with opening objects.
    pub cores: usize,
}

impl Options {
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self { dir: dir.into(), max_objects: 200_000, cores }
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
    node: Arc<Node>,
    doors: Arc<Doors>,
    _following: Arc<AbortOnDropHandle<()>>,
}

pub(crate) struct Node {
    pub member: Member,
    pub pool: Pool,
    pub grants: Mutex<HashMap<ObjectKey, Arc<Grant>>>,
    runtimes: Runtimes,
    database_code: OnceLock<fn(&Namespace) -> Version>,
    max_objects: usize,
}

impl Objects {
    /// Checks that a write in workerd reaches this process, and begins to follow deploys and alarms.
    pub async fn start(member: Member, runtimes: Runtimes, options: Options) -> Result<Self, StartError> {
        let launcher = Launcher::prepare(&options.dir, runtimes.clone());
        let launcher = launcher.map_err(|source| StartError::Folder { dir: options.dir, source })?;
        probe::check(&launcher).await.map_err(|error| StartError::Capture(error.to_string()))?;
        let doors = Doors::new();
        member.before_release({
            let doors = doors.clone();
            move |shards| doors.clone().lull(shards).map(|lull| Box::new(lull) as _).boxed()
        });
        let pool = Pool::new(launcher, options.cores);
        let node = Arc::new(Node {
            member,
            pool,
            grants: Mutex::default(),
            runtimes,
            database_code: OnceLock::new(),
            max_objects: options.max_objects,
        });
        node.member.on_recall({
            let node = Arc::downgrade(&node);
            move |shards| thin_out(node.clone(), shards).boxed()
        });
        let following = AbortOnDropHandle::new(tokio::spawn(follow::follow(node.clone())));
        Ok(Self { node, doors, _following: following.into() })
    }

    /// Says what runs a D1 database. The version must have the database's id as its own.
    pub fn run_databases_with(&self, code: fn(&Namespace) -> Version) {
        let _ = self.node.database_code.set(code);
    }

    /// The file without which no process for objects can start.
    pub fn library(&self) -> PathBuf {
        self.node.pool.launcher.library.clone()
    }

    pub fn is_open(&self, key: &ObjectKey) -> bool {
        self.node.grants.lock().contains_key(key)
    }

    /// The open objects with the most calls since this was last called. It walks them all.
    pub fn take_busiest(&self, count: usize) -> Vec<Busy> {
        let grants = Vec::from_iter(self.node.grants.lock().values().cloned());
        let mut busy = Vec::from_iter(grants.iter().filter_map(|grant| grant.take_calls()));
        busy.sort_unstable_by_key(|busy| std::cmp::Reverse(busy.calls));
        busy.truncate(count);
        busy
    }

    /// For each shard that has any, the calls that have become WebSockets or streams, which a move
    /// would cut. It walks all the open objects.
    pub fn sockets_by_shard(&self) -> Vec<(ShardId, u32)> {
        let grants = Vec::from_iter(self.node.grants.lock().values().cloned());
        let mut counts = BTreeMap::<ShardId, u32>::new();
        for (shard, sockets) in
            grants.iter().map(|grant| (grant.shard, grant.sockets())).filter(|of| of.1 > 0)
        {
            *counts.entry(shard).or_default() += sockets;
        }
        counts.into_iter().collect()
    }

    /// Admits one call to an object, restoring it first if need be. `name` is what its id was made
    /// from, if the caller knows.
    pub async fn enter(
        &self,
        shard: ShardId,
        key: ObjectKey,
        name: Option<&str>,
        caller: Caller,
    ) -> Result<Visit, Refusal> {
        let inside = match caller {
            Caller::Outside => Some(self.doors.pass(shard).await),
            Caller::Object => None,
        };
        let entered = self.node.enter(shard, key, name.filter(|name| name.len() <= MAX_NAME_BYTES)).await;
        if matches!(entered, Err(Refusal::Overloaded)) {
            counter!("leasehold_object_overloaded_total").increment(1);
        }
        entered.map(|visit| visit.with(inside))
    }
}

impl Node {
    pub async fn enter(
        self: &Arc<Self>,
        shard: ShardId,
        key: ObjectKey,
        name: Option<&str>,
    ) -> Result<Visit, Refusal> {
        let version = || Target::version_of(&self.member.catalog(), key.namespace);
        let attempts = async {
            if self.member.catalog().namespace(key.namespace).is_none() {
                let mut catalogs = self.member.watch_catalog();
                let known = catalogs.wait_for(|catalog| catalog.namespace(key.namespace).is_some());
                timeout(CATALOG_LAG, known).await.ok().ok_or(Refusal::Gone)?.map_err(|_| Refusal::NotHere)?;
            }
            loop {
                if let Some(visit) = self.grant(shard, key, name)?.visit(name, version).await? {
                    return Ok(visit);
                }
            }
        };
        let late = |_| Refusal::Unavailable("it is still being opened".into());
        timeout(OPENING_LIMIT, attempts).await.map_err(late)?
    }

    fn grant(
        self: &Arc<Self>,
        shard: ShardId,
        key: ObjectKey,
        name: Option<&str>,
    ) -> Result<Arc<Grant>, Refusal> {
        let mut grants = self.grants.lock();
        if let Some(grant) = grants.get(&key) {
            return Ok(grant.clone());
        }
        if grants.len() >= self.max_objects {
            return Err(Refusal::Overloaded);
        }
        let grant = Grant::new(shard, key, name);
        grants.insert(key, grant.clone());
        drop(grants);
        tokio::spawn(grant::live(self.clone(), grant.clone()));
        Ok(grant)
    }

    pub fn is_crowded(&self) -> bool {
        self.grants.lock().len() > self.max_objects / 2
    }

    pub async fn version(&self, target: Target<'_>) -> Result<Arc<Version>, Refusal> {
        if let Some(code) = self.database_code.get()
            && let Some(database) = self.member.catalog().namespace(NamespaceId(target.version.0))
        {
            return Ok(Arc::new(code(database)));
        }
        let version = self.runtimes.versions().get(target.version).await;
        version.map_err(|error| Refusal::because("its code can't be read just now", error))
    }
}
