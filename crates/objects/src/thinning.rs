//! Lets the idle objects of recalled shards go while those shards still serve.
//!
//! Stopping an instance takes its process over a millisecond. Left to the release, hundreds of them
//! would hold the moving shards' calls, and those of every other object in the process.

use std::{collections::HashSet, sync::Weak, time::Duration};

use leasehold_model::ShardId;
use tokio::time::interval;

use crate::objects::Node;

/// An object that was called more lately would probably have to be opened again.
const IDLE_FOR: Duration = Duration::from_secs(1);
/// One object in each step leaves most of a process to its calls.
const STEP: Duration = Duration::from_millis(5);
/// The leader expects a release soon, so more objects than this share steps.
const MOST_STEPS: usize = 300;

pub async fn thin_out(node: Weak<Node>, shards: Vec<ShardId>) {
    let Some(node) = node.upgrade() else { return };
    let shards = HashSet::<ShardId>::from_iter(shards);
    let mut grants = Vec::from_iter(node.grants.lock().values().cloned());
    grants.retain(|grant| shards.contains(&grant.shard));
    let mut steps = interval(STEP);
    for step in grants.chunks(grants.len().div_ceil(MOST_STEPS).max(1)) {
        if step.iter().filter(|grant| grant.leave_if_idle_for(IDLE_FOR)).count() > 0 {
            steps.tick().await;
        }
    }
}
