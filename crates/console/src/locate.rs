//! Where one object lives, and what its owner has saved of it. Asking doesn't wake the object.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use leasehold_api::{ApiError, Reply, ok};
use leasehold_control::Node;
use leasehold_member::Owner;
use leasehold_model::{Address, Epoch, NamespaceId, ObjectId, ObjectKey, ShardId};
use serde::{Deserialize, Serialize};

use crate::Console;

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Location {
    pub id: ObjectId,
    pub shard: ShardId,
    pub epoch: Epoch,
    pub node: String,
    pub region: String,
    pub address: String,
    /// Whether a runtime process has it open.
    pub open: bool,
    /// Whether it has any saved state. The fields below are as of its last saved commit.
    pub stored: bool,
    pub name: Option<String>,
    pub size_bytes: u64,
    pub alarm_ms: Option<u64>,
}

impl Console {
    fn place(&self, namespace: NamespaceId, id: ObjectId) -> Option<(ShardId, ObjectKey)> {
        let catalog = self.member.catalog();
        let class = catalog.namespace(namespace)?;
        let key = ObjectKey { kind: class.detail.kind(), namespace, id };
        Some((key.shard(catalog.tenant(class.tenant)?.group), key))
    }

    fn node_at(&self, address: &Address) -> Option<Arc<Node>> {
        self.member.nodes().into_iter().find(|node| node.address == *address)
    }
}

pub async fn in_cluster(
    State(console): State<Console>,
    Path((namespace, id)): Path<(NamespaceId, ObjectId)>,
) -> Reply {
    let (shard, _) =
        console.place(namespace, id).ok_or_else(|| ApiError::invalid("there is no such namespace"))?;
    let moving = || ApiError::unavailable(format!("its shard, {shard}, is between owners; try again"));
    let owner = match console.member.owner(shard).ok_or_else(moving)? {
        Owner::Local(_) => console.node_at(console.member.address()),
        Owner::Remote { address, .. } => console.node_at(&address),
    };
    let owner = owner.ok_or_else(moving)?;
    let answer: Option<Location> = (console
        .ask(&owner.address, &format!("/console/objects/{namespace}/{id}"), PATIENCE)
        .await)
        .map_err(|why| ApiError::unavailable(format!("its shard, {shard}, is on {}: {why}", owner.name)))?;
    ok(answer.ok_or_else(moving)?)
}

/// `None` unless this node owns the object.
pub async fn on_node(
    State(console): State<Console>,
    Path((namespace, id)): Path<(NamespaceId, ObjectId)>,
) -> Result<Json<Option<Location>>, ApiError> {
    let locate = || {
        let (shard, key) = console.place(namespace, id)?;
        let Owner::Local(storage) = console.member.owner(shard)? else { return None };
        Some((shard, key, storage.serving_epoch(shard)?, storage))
    };
    let Some((shard, key, epoch, storage)) = locate() else { return Ok(Json(None)) };
    let saved = storage.describe(shard, key).await.map_err(ApiError::unavailable)?;
    let config = console.member.config();
    // The leader renames a node whose name is taken.
    let own = console.member.nodes().into_iter().find(|node| node.address == config.address);
    Ok(Json(Some(Location {
        id,
        shard,
        epoch,
        node: own.map_or_else(|| config.name.clone(), |node| node.name.clone()),
        region: config.region.clone(),
        address: config.address.to_string(),
        open: console.objects.is_open(&key),
        stored: saved.is_some(),
        name: saved.as_ref().and_then(|saved| saved.name.as_deref()).map(str::to_owned),
        size_bytes: saved.as_ref().map_or(0, |saved| saved.size),
        alarm_ms: saved.and_then(|saved| saved.alarm_ms),
    })))
}
