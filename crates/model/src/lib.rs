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

pub use cache::{LoadingLru, Lru};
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

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var(concat!("X_", $name)).map_or($default, |v| v.parse().unwrap()));
        *V
    }};
}
