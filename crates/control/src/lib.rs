//! The control plane: who owns each shard, and what tenants have deployed.
//!
//! A [`Coordinator`] leads, or stands by to. The leader keeps the cluster's state in a fenced log,
//! grants each node one lease, and moves shards when a node dies, joins, drains or runs hot. A
//! [`Member`] is a node's side of that: it holds the lease, follows the state and routes by it.
//!
//! | Module | Holds |
//! | --- | --- |
//! | `state` | The replicated state, and the changes that are logged and followed |
//! | `leader` | Every decision, as a pure core: events and time in, changes and effects out |
//! | `coordinator` | The I/O round that core: election, recovery, the log, answers |
//! | `member` | The node's side: renewals, following, adopting, releasing, routing |
//!
//! Time, tasks and randomness come only from an [`Env`](leasehold_model::Env), so the simulation
//! runs this code unchanged.

mod coordinator;
#[cfg(test)]
mod format_tests;
mod leader;
mod member;
mod state;
mod status;
mod term;
mod timing;
mod wire;

pub use coordinator::{Coordinator, CoordinatorConfig, Saved, Unread, Unrecoverable, read_saved};
pub use member::{
    ChooseError, CommitError, Member, Miss, NodeConfig, NotHere, Owner, RouteError, Unavailable,
};
pub use state::{CatalogVersion, Node, Span, Standing};
pub use status::{GroupStatus, NodeStatus, ShardRun, Status};
pub use timing::{EXPIRY, LEASE};
pub use wire::Usage;

/// Overwritten to find out whether a bucket takes writes. Nothing reads it.
async fn test_write(bucket: &leasehold_bucket::Bucket) -> Result<(), leasehold_bucket::BucketError> {
    bucket.put("control/write-test", bytes::Bytes::from_static(b"\n")).await
}
