//! The cluster's format, kept where a process can read it before it has the state.
//!
//! It lets an older process stop as it starts, and a standby pass over a candidate that could never lead.
//! It is written once the raise is saved. Without it, those two only find out later.

use leasehold_bucket::{Bucket, persist};
use leasehold_log::hedged;
use leasehold_model::{
    Env, Format,
    record::{Record, Unreadable},
};
use serde::{Deserialize, Serialize};

use crate::leader::too_old;

const KEY: &str = "control/format";

#[derive(Serialize, Deserialize)]
pub(crate) struct Stamp(Format);

impl Record for Stamp {
    const MAGIC: [u8; 4] = *b"LHcf";

    fn format(&self) -> Format {
        self.0
    }
}

pub(super) async fn write(env: &Env, bucket: &Bucket, saved: Format) {
    _ = persist(env, || bucket.put(KEY, Stamp(saved).encode())).await;
}

#[derive(Debug, thiserror::Error)]
#[error("{}", too_old(*.format, *.reads))]
pub struct TooOld {
    format: Format,
    reads: Format,
}

/// Fails if the cluster is known to be in a higher format than a process reads.
pub async fn check_format(env: &Env, bucket: &Bucket, reads: Format) -> Result<(), TooOld> {
    let format = match Stamp::decode(&hedged(env, 0, || bucket.get(KEY)).await.unwrap_or_default()) {
        Ok(Stamp(format)) => format,
        Err(Unreadable::TooNew(format)) => Format(format),
        Err(Unreadable::Damaged(_)) => Format::FIRST,
    };
    (reads >= format).then_some(()).ok_or(TooOld { format, reads })
}
