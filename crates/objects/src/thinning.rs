//! Lets the idle objects of recalled shards go while those shards still serve.
//!
//! Stopping an instance takes its process over a millisecond. Left to the release, hundreds of them
//! would hold the moving shards' calls, and those of every other object in the process.
//!
//! An object that is wanted again before the release has to be restored, while its callers hold the
//! move up. So only those go that are known to be idle, and none that turns out to be working.

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use leasehold_model::ShardId;
use tokio::time::interval;

use crate::{objects::ObjectsNode, timers::now_ms};

/// An object that was called more lately would probably have to be opened again.
const IDLE_FOR: Duration = Duration::from_secs(1);
/// So would one whose alarm is due sooner than this.
const ALARM_HORIZON_MS: u64 = 4000;
/// One object in each step leaves most of a process to its calls.
const STEP: Duration = Duration::from_millis(5);
/// The leader expects a release soon, so more objects than this share steps.
const MOST_STEPS: usize = 300;

pub async fn thin_out(node: &ObjectsNode, shards: &[ShardId]) {
    let hosts = node.hosts_of(&BTreeSet::from_iter(shards.iter().map(|shard| shard.group())));
    let resting = hosts.iter().flat_map(|host| host.intake().resting(now_ms() + ALARM_HORIZON_MS));
    let shards = HashSet::<&ShardId>::from_iter(shards);
    let grants = resting.filter_map(|(grant, _)| grant.upgrade());
    let grants = Vec::from_iter(grants.filter(|grant| shards.contains(&grant.shard)));
    let mut steps = interval(STEP);
    for step in grants.chunks(grants.len().div_ceil(MOST_STEPS).max(1)) {
        if step.iter().filter(|grant| grant.try_leaving_if_idle_for(IDLE_FOR)).count() > 0 {
            steps.tick().await;
        }
    }
}
