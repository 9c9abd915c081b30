//! The steps of moves and failovers, as lines of the log: one for each group that a step concerns.
//!
//! A log outlives a process that is killed, and a step is rare, so nothing else keeps them.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use leasehold_model::{GroupId, ShardId};

/// The log has the steps if its filter has this at the level `debug`.
pub const TARGET: &str = "leasehold_timing::steps";

/// The leader has told an owner to give shards up. A move's later steps count from this.
pub const ORDERED: &str = "ordered";
/// The leader has ended an owner's lease. A failover's later steps count from this.
pub const EXPIRED: &str = "expired";
pub const FIRST_CALL: &str = "first call answered";

static IS_UNSERVED: [AtomicBool; GroupId::COUNT as usize] = [const { AtomicBool::new(false) }; _];

/// This process has finished a step for these shards.
pub fn step(step: &'static str, shards: impl IntoIterator<Item = ShardId>) {
    if tracing::enabled!(tracing::Level::DEBUG) {
        for GroupId(group) in BTreeSet::from_iter(shards.into_iter().map(ShardId::group)) {
            tracing::debug!(step, group);
        }
    }
}

/// As [`step`], for the one after which an heir serves.
pub fn adopted(shards: impl IntoIterator<Item = ShardId>) {
    let flags = |shard: &ShardId| IS_UNSERVED.get(usize::from(shard.group().0));
    step("adopted", shards.into_iter().inspect(|shard| _ = flags(shard).map(|it| it.store(true, Relaxed))));
}

/// An object of this shard has answered a call. The first since its group was [adopted] is a step.
pub fn answered(shard: ShardId) {
    let flag = IS_UNSERVED.get(usize::from(shard.group().0));
    if flag.is_some_and(|it| it.load(Relaxed) && it.swap(false, Relaxed)) {
        step(FIRST_CALL, [shard]);
    }
}
