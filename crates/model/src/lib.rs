//! The vocabulary that every part of Leasehold shares: identifiers, the catalog of tenants and
//! functions, and the two seams ([`Env`] and [`Transport`]) through which the simulation drives
//! production code.

pub mod catalog;
mod env;
mod flaws;
mod ids;
mod paused;
mod placement;
pub mod record;
mod transport;
pub mod version;

pub use env::{Env, Machine, Task, Tick, TimedOut};
pub use flaws::*;
pub use ids::{
    BadId, Digest, Epoch, FunctionId, Incarnation, NamespaceId, ObjectId, Slot, TenantId, VersionId,
};
pub use placement::{GroupId, Jurisdiction, Kind, ObjectKey, ShardId};
pub use transport::{Address, CallError, Transport};
