//! What a member asks of the node that it serves.

use std::{collections::BTreeMap, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use leasehold_control::wire::{Request, Usage};
use leasehold_model::{Address, GroupId, ShardId};
use serde::{Deserialize, Serialize};

/// The nodes that recalled shards are to go to, with their shards of each group.
pub type Heirs = BTreeMap<Address, BTreeMap<GroupId, Vec<ShardId>>>;

/// An heir of so many of a group's shards starts all of its functions. One of fewer starts those that the owner names.
pub const MOST_OF_A_GROUP: u32 = GroupId::SHARDS / 2;

/// What to tell the leader once the node's process has ended for certain, and not a moment sooner.
#[derive(Clone, Serialize, Deserialize)]
pub struct LastWords {
    pub leader: Address,
    pub request: Request,
}

/// What runs on a node's shards. By default it costs nothing, and needs no notice of a move.
pub trait Workload: Send + Sync + 'static {
    /// Called every second or two, for placement.
    fn usage(&self) -> Usage {
        Usage::default()
    }

    /// Called before each renewal. It must not block.
    fn leave_word(&self, _words: LastWords) {}

    /// Ends when some of its objects wait longer than this for cores and processes.
    fn until_objects_wait(&self, _over: Duration) -> BoxFuture<'_, ()> {
        std::future::pending().boxed()
    }

    /// All that runs before shards leave at once, and an urgent move only calls it. It must end within three seconds.
    fn until_warm(&self, _heirs: Heirs) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }

    /// This and the rest are for shards that can leave no stragglers: below format 5, from an unfit node, or with no heir.
    ///
    /// Runs first when shards are recalled, for as long as it likes. It is dropped if the node comes to be in a hurry.
    fn finish_work(&self, _shards: Vec<ShardId>) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }

    /// Runs next, if they can serve meanwhile and have an heir. It must end within three seconds.
    fn on_recall(&self, _shards: Vec<ShardId>, _heirs: Heirs) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }

    /// Runs in place of both if the node is asked for more than it can do.
    fn on_urgent_recall(&self, _shards: Vec<ShardId>) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }

    /// Runs after those, for some seconds, if the shards can serve meanwhile. It is dropped if they come to be needed.
    fn finish_alarms(&self, _shards: Vec<ShardId>) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }

    /// Runs before each planned release, and must promptly give all the shards, in one part or several.
    /// What comes with a part is dropped once that has been released.
    fn before_release(&self, shards: Vec<ShardId>) -> BoxStream<'_, (Vec<ShardId>, Box<dyn Send>)> {
        stream::iter([(shards, Box::new(()) as _)]).boxed()
    }
}

pub(super) struct StorageOnly;

impl Workload for StorageOnly {}
