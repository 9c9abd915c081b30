//! The node's side of `accept-loss`. Any node takes a request, and passes it to those that own the shards.

use std::collections::{BTreeMap, BTreeSet};

use axum::{Json, body::Bytes, extract::State};
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_api::{ApiError, Reply, ok};
use leasehold_control::Span;
use leasehold_member::{Miss, Owner};
use leasehold_model::{Epoch, GroupId, ObjectKey, ShardId};
use leasehold_storage::{BackedUp, Barred, Storage};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::owner::{Imports, unrouted};

const NODES_AT_ONCE: usize = 16;
const OLDER_STATE: &str = "A lost shard may have an older state in that bucket. If it is a log bucket \
    which was retired and removed, make an empty one at its address, delete the file in the control bucket's \
    `log-buckets/` that holds its URL, and wait a minute";

/// What every node is asked to do. Each answers with its [`Losses`].
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// Changes nothing.
    Survey,
    /// The shards that the survey found, each with how far a backup has it.
    Isolate(Vec<(Span, Option<BackedUp>)>),
    Accept(Vec<(Span, Epoch)>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Losses {
    /// The shards in which objects are barred.
    pub shards: Vec<(Span, Epoch)>,
    /// How many of them are barred whole.
    pub whole: usize,
    /// After [`Step::Isolate`]: how many objects of the others have nothing left.
    pub emptied: usize,
    /// The shards that one owner served all through the step.
    pub examined: Vec<(Span, Epoch)>,
    /// In the whole cluster's answer: the others, such as those that were moving.
    pub missed: Vec<Span>,
}

pub fn each_shard<T: Clone>(runs: &[(Span, T)]) -> impl Iterator<Item = (ShardId, T)> {
    runs.iter().flat_map(|(span, epoch)| span.shards().map(|shard| (shard, epoch.clone())))
}

pub async fn step_everywhere(State(node): State<Imports>, step: Bytes) -> Reply {
    let mut missed = BTreeSet::from_iter(node.member.open_groups().into_iter().flat_map(GroupId::shards));
    let addresses = Vec::from_iter(node.member.nodes().iter().map(|peer| peer.address.clone()));
    let asks = stream::iter(addresses).map(|address| {
        let (node, step) = (node.clone(), step.clone());
        async move { node.ask(&address, "/data/losses".into(), step.into()).await }
    });
    let mut all = Losses::default();
    for answer in asks.buffer_unordered(NODES_AT_ONCE).try_collect::<Vec<_>>().await? {
        let Losses { shards, whole, emptied, examined, .. } =
            Losses::deserialize(&answer["result"]).map_err(ApiError::unavailable)?;
        all.shards.extend(shards);
        all.whole += whole;
        all.emptied += emptied;
        all.examined.extend(examined);
    }
    each_shard(&all.examined).for_each(|(shard, _)| _ = missed.remove(&shard));
    ok(Losses { missed: Span::gather(missed), ..all })
}

pub async fn step_here(State(node): State<Imports>, step: Bytes) -> Reply {
    let step = serde_json::from_slice(&step).map_err(ApiError::invalid)?;
    let Some(storage) = node.member.storage().borrow().clone() else { return ok(Losses::default()) };
    let barred = match step {
        Step::Survey => storage.barred().await,
        Step::Isolate(surveyed) => tokio::select! {
            isolated = storage.isolate_losses(each_shard(&surveyed).collect()) => isolated,
            outage = storage.outage_in_isolating() => {
                return Err(ApiError::unavailable(format!("{outage}. {OLDER_STATE}")));
            }
        },
        Step::Accept(runs) => {
            let own =
                each_shard(&runs).filter(|(shard, epoch)| storage.serving_epoch(*shard) == Some(*epoch));
            let own = BTreeMap::from_iter(own);
            if !own.is_empty() {
                tracing::warn!(shards = own.len(), "an operator accepted the loss of saved commits");
            }
            storage.accept_losses(own).await.map_err(ApiError::unavailable)?;
            storage.barred().await
        }
    };
    let Barred { shards, whole, emptied, examined } = barred.map_err(ApiError::unavailable)?;
    let [shards, examined] = [shards, examined].map(Span::gather_by);
    ok(Losses { shards, whole, emptied, examined, missed: Vec::new() })
}

/// Those of a shard's objects that a backup may replace, and that have not been deleted, each with what is left of it.
pub async fn lost(
    State(node): State<Imports>,
    Json((shard, keys)): Json<(ShardId, Vec<ObjectKey>)>,
) -> Reply {
    let (node, keys) = (&node, &keys);
    let attempt = |owner| async move {
        match owner {
            Owner::Local(storage) => lost_in(node, &storage, shard, keys.clone()).await,
            Owner::Remote { address, epoch } => {
                node.ask(&address, "/data/lost".into(), json!((shard, epoch, keys)).to_string().into()).await
            }
        }
        .map_err(Miss::Failed)
    };
    node.member.with_owner(shard, attempt).await.map_err(unrouted)
}

pub async fn lost_here(State(node): State<Imports>, body: Bytes) -> Reply {
    let (shard, epoch, keys) = serde_json::from_slice(&body).map_err(ApiError::invalid)?;
    let storage = node.member.hosting(shard, epoch).await;
    lost_in(&node, &storage.map_err(|_| ApiError::unavailable("the shard has moved"))?, shard, keys).await
}

async fn lost_in(node: &Imports, storage: &Storage, shard: ShardId, keys: Vec<ObjectKey>) -> Reply {
    let catalog = node.member.catalog();
    let mut lost = Vec::new();
    for key in keys.into_iter().filter(|key| !catalog.has_deleted(key.kind, key.namespace)) {
        let remains = storage.remains(shard, key).await.map_err(ApiError::unavailable)?;
        lost.extend(remains.map(|remains| (key, remains)));
    }
    ok(lost)
}
