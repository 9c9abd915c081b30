//! The processes that ought to be running. The leader forgets a node once its log is sealed, and
//! never hears of a standby, so without this a cluster that had lost most of them would look whole.
//!
//! A process writes `roster/<role>-<hash of its name>/<random>` as it starts, deletes the others in
//! that folder, and deletes its own when it is asked to stop. A file never changes, so a watcher
//! reads each once. Only operators read the roster: no decision of the cluster depends on it.

use std::{collections::BTreeSet, time::Duration};

use axum::{
    body::Body,
    extract::{Path, State},
};
use futures::{StreamExt, TryStreamExt, stream};
use http::Request;
use leasehold_api::{ApiError, Reply, ok};
use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_control::Node;
use leasehold_member::NodeConfig;
use leasehold_model::{Address, Env, Task};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Console;

const FOLDER: &str = "roster/";
const AT_ONCE: usize = 64;
const STORE_PATIENCE: Duration = Duration::from_secs(2);
const JOINING: Duration = Duration::from_secs(5);
const PEER_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Node,
    Coordinator,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterEntry {
    pub role: Role,
    pub name: String,
    pub address: Address,
    pub region: String,
}

impl RosterEntry {
    pub fn node(config: &NodeConfig) -> Self {
        let NodeConfig { name, address, region, .. } = config.clone();
        Self { role: Role::Node, name, address, region }
    }

    pub fn coordinator(name: String, address: Address, region: String) -> Self {
        Self { role: Role::Coordinator, name, address, region }
    }
}

fn folder_of(role: Role, name: &str) -> String {
    let role = if role == Role::Node { "node" } else { "coordinator" };
    format!("{FOLDER}{role}-{:016x}/", xxh3_64(name.as_bytes()))
}

async fn clear(bucket: &Bucket, folder: &str, except: Option<&str>) -> Result<(), BucketError> {
    let keys = bucket.list(folder).await?.into_iter().map(|file| file.key);
    let keys = Vec::from_iter(keys.filter(|key| Some(key.as_str()) != except));
    if keys.is_empty() { Ok(()) } else { bucket.delete(keys).await }
}

/// This process's place on the roster.
pub struct Registration {
    env: Env,
    bucket: Bucket,
    key: String,
    writing: Task<()>,
}

impl Registration {
    /// The process's start doesn't wait for it.
    pub fn start(env: &Env, bucket: &Bucket, process: RosterEntry) -> Self {
        let folder = folder_of(process.role, &process.name);
        let key = format!("{folder}{:016x}", env.random());
        let content = serde_json::to_vec(&process).expect("it is plain data");
        let writing = env.task({
            let (env, bucket, key) = (env.clone(), bucket.clone(), key.clone());
            async move {
                let write = || async {
                    bucket.put(&key, content.clone().into()).await?;
                    clear(&bucket, &folder, Some(&key)).await
                };
                if let Err(error) = persist(&env, write).await {
                    tracing::warn!(%error, "could not put this process on the roster");
                }
            }
        });
        Self { env: env.clone(), bucket: bucket.clone(), key, writing }
    }

    pub async fn withdraw(self) {
        let Self { env, bucket, key, writing } = self;
        let delete = async {
            writing.await;
            bucket.delete(vec![key]).await
        };
        if !matches!(env.timeout(STORE_PATIENCE, delete).await, Ok(Ok(()))) {
            tracing::warn!("could not take this process off the roster, so it will show as dead");
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Roster {
    /// The coordinators, and the nodes that are not on the map, each with whether it answers.
    pub processes: Vec<(RosterEntry, bool)>,
    /// Why the bucket could not be read. The processes are then those of the last reading.
    pub bucket_problem: Option<String>,
}

impl Console {
    async fn read_roster(&self) -> Result<(), BucketError> {
        let bucket = self.buckets.control();
        let keys = BTreeSet::from_iter(bucket.list(FOLDER).await?.into_iter().map(|file| file.key));
        self.enrolled.lock().retain(|key, _| keys.contains(key));
        let new = Vec::from_iter(keys.into_iter().filter(|key| !self.enrolled.lock().contains_key(key)));
        let read = |key: String| async move {
            let content = match bucket.get(&key).await {
                Err(BucketError::NotFound) => return Ok(()),
                content => content?,
            };
            self.enrolled.lock().extend(serde_json::from_slice(&content).map(|process| (key, process)));
            Ok(())
        };
        stream::iter(new).map(read).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// Any answer will do, so a coordinator needs no route for it.
    async fn answers(&self, address: &Address) -> bool {
        let request = Request::get("/console/clock").body(Body::empty()).expect("a plain request");
        matches!(self.env.timeout(PEER_PATIENCE, self.peers.request(address, request)).await, Ok(Ok(_)))
    }
}

pub async fn show(State(console): State<Console>) -> Reply {
    ok(current(&console).await)
}

/// The nodes that run, and have stayed off the map for longer than a join takes.
pub(crate) async fn unjoined(console: &Console) -> BTreeSet<String> {
    let look = || async {
        let running = current(console).await.processes.into_iter().filter(|(_, answers)| *answers);
        BTreeSet::from_iter(running.filter(|(it, _)| it.role == Role::Node).map(|(it, _)| it.name))
    };
    let first = look().await;
    if first.is_empty() {
        return first;
    }
    console.env.sleep(JOINING).await;
    &first & &look().await
}

async fn current(console: &Console) -> Roster {
    // Taken first: a node that is asked to stop leaves the roster before it leaves the map.
    let mapped = BTreeSet::from_iter(console.member.nodes().iter().map(|node| node.name.clone()));
    let bucket_problem = match console.env.timeout(STORE_PATIENCE, console.read_roster()).await {
        Ok(read) => read.err().map(|error| error.to_string()),
        Err(_) => Some(format!("no answer in {STORE_PATIENCE:?}")),
    };
    let mut others = Vec::from_iter(console.enrolled.lock().values().cloned());
    let is_mapped = |RosterEntry { name, address, .. }: &RosterEntry| {
        mapped.contains(name) || mapped.contains(&Node::namesake(name, address))
    };
    others.retain(|process| process.role == Role::Coordinator || !is_mapped(process));
    others.sort_by(|a, b| a.name.cmp(&b.name));
    let ask = |process: RosterEntry| async move {
        let answers = console.answers(&process.address).await;
        (process, answers)
    };
    Roster { processes: futures::future::join_all(others.into_iter().map(ask)).await, bucket_problem }
}

/// Takes a process that is gone for good off the roster.
pub async fn forget(State(console): State<Console>, Path((role, name)): Path<(Role, String)>) -> Reply {
    let folder = folder_of(role, &name);
    let cleared =
        console.env.timeout(2 * STORE_PATIENCE, clear(console.buckets.control(), &folder, None)).await;
    cleared
        .map_err(|_| ApiError::unavailable("the bucket is not answering"))?
        .map_err(ApiError::unavailable)?;
    ok(())
}
