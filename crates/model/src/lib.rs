//! The vocabulary that every part of Leasehold shares: identifiers, the catalog of tenants and
//! functions, and the two seams ([`Env`] and [`Transport`]) through which the simulation drives
//! production code.

mod cache;
pub mod catalog;
mod delay;
pub mod dispatch;
mod env;
mod flaws;
mod format;
mod ids;
pub mod json;
mod names;
mod paused;
mod placement;
mod recent;
pub mod record;
pub mod service;
mod shares;
mod tally;
mod transport;
pub mod version;

pub use cache::{FairLru, LoadingLru, Lru};
pub use delay::Delay;
pub use env::{Env, Machine, Task, Tick, TimedOut};
pub use flaws::*;
pub use format::{Format, FormatTooLow};
pub use ids::{
    BadId, Digest, Epoch, FunctionId, Incarnation, NamespaceId, ObjectId, Slot, TenantId, VersionId,
};
pub use names::look_up;
pub use placement::{GroupId, Jurisdiction, ObjectKey, ShardId};
pub use recent::Recent;
pub use service::Kind;
pub use shares::{Share, Shares, room_in_share};
pub use tally::{Counts, Tally};
pub use transport::{Address, CallError, Transport};
