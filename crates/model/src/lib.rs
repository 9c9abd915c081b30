//! The vocabulary that every part of Leasehold shares: identifiers, the catalog of tenants and
//! functions, and the two seams ([`Env`] and [`Transport`]) through which the simulation drives
//! production code.

mod cache;
pub mod catalog;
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
mod transport;
pub mod version;

pub use cache::{LoadingLru, Lru};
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
pub use transport::{Address, CallError, Transport};

/// A trial's switch, read ten times a second from the file that `KNOBS` names.
pub fn knob(index: usize) -> u64 {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static KNOBS: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
    static READER: std::sync::Once = std::sync::Once::new();
    READER.call_once(|| {
        let Ok(path) = std::env::var("KNOBS") else { return };
        std::thread::spawn(move || {
            loop {
                let text = std::fs::read_to_string(&path).unwrap_or_default();
                KNOBS.iter().zip(text.split(' ')).for_each(|(k, v)| k.store(v.parse().unwrap_or(0), Relaxed));
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
        });
    });
    KNOBS[index].load(Relaxed)
}
