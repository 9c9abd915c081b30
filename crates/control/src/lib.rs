//! What coordinators and nodes agree on: who owns each shard, what tenants have deployed, and the
//! messages and times by which both are kept.
//!
//! The two sides are the crates `coordinator` and `member`. Neither depends on the other.
//!
//! | Module | Holds |
//! | --- | --- |
//! | [`state`] | The replicated state, and the changes that are logged and followed |
//! | [`wire`] | Requests and replies |
//! | [`demand`] | The rates of requests that nodes report |
//! | [`term`] | The claims that say who leads |
//! | [`timing`] | The lease, and the times that depend on it |
//! | [`voucher`] | How a node with no lease learns that it has missed no change |
//! | [`settlement`] | Sealing and folding a dead node's log, which either side may do |
//! | [`survey`] | Reading where shards have been from a bucket's files, which either may do too |

pub mod demand;
pub mod settlement;
pub mod state;
mod status;
pub mod survey;
pub mod term;
pub mod timing;
pub mod voucher;
pub mod watch;
pub mod wire;
mod write_test;

pub use state::{Node, Span, Standing, StateVersion};
pub use status::{Awaited, Behind, FormatStatus, GroupStatus, NodeStatus, ShardRun, Status};
pub use timing::{EXPIRY, LEASE};
pub use wire::{ChooseError, GroupUse, Measured, Usage};
pub use write_test::test_write;
