//! How far the cluster's state is known to have come, kept outside the log that holds it.
//!
//! A log that has lost its last files looks just like a shorter one, and a bucket that has lost them all like a
//! new one. A leader of that older state would serve moved objects as they were before, and sweep away the files of
//! nodes that it doesn't know. So no state counts that is older than this record.
//!
//! It is written only once its version is saved. A put that lands late winds it back, which only makes it say less.

use leasehold_bucket::Bucket;
use leasehold_control::StateVersion;
use leasehold_log::hedged;
use leasehold_model::{Env, record::Record};
use serde::{Deserialize, Serialize};

pub(super) const REACHED: &str = "control/reached";

#[derive(Serialize, Deserialize)]
pub(super) struct Reached(pub StateVersion);

impl Record for Reached {
    const MAGIC: [u8; 4] = *b"LHcv";
}

/// Release 0.2.1 wrote none, and one that is damaged says nothing.
pub(super) async fn read(env: &Env, bucket: &Bucket) -> StateVersion {
    let bytes = hedged(env, 0, || bucket.get(REACHED)).await.unwrap_or_default();
    Reached::decode(&bytes).map(|reached| reached.0).unwrap_or_default()
}

pub(super) async fn write(env: &Env, bucket: &Bucket, saved: StateVersion) {
    while hedged(env, 0, || bucket.put(REACHED, Reached(saved).encode())).await.is_err() {}
}
