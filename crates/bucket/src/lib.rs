//! The bucket, which is the only durable thing in a cluster.
//!
//! Every call is one attempt. A failed write may still land, now or later, so it is the caller who
//! knows whether to send it again; [`persist`] does that for requests that are safe to repeat.

mod buckets;
mod folder;
mod hedge;
pub mod identity;
mod location;
mod memory;
mod probe;
mod progress;
mod retry;
mod s3;
mod store;

pub use buckets::{BucketTag, Buckets};
pub use hedge::{BYTES_PER_SECOND, first_answer, hedged, read_named};
pub use identity::{
    Anchors, Hint, LandedSlot, Landmark, after_refusal, ahead_of_looks, on_answer, with_proof,
};
pub use location::{BucketUrl, OpenError};
pub use memory::MemoryStore;
pub use probe::{ProbeError, probe};
pub use progress::Progress;
pub use retry::{Backoff, persist, persist_for};
pub use s3::Hazard;
pub use store::{Bucket, BucketError, Listed, Store};

#[cfg(test)]
mod tests;
