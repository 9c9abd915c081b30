//! Ends an incarnation and turns what it leaves into an estate. The tail is folded once, here, so
//! that each heir reads only its own ranges of packs and none reads the log.

use std::sync::Arc;

use leasehold_bucket::{Backoff, Bucket, BucketError, Buckets};
use leasehold_model::{Env, Epoch, Incarnation, ShardId};

use super::{Estate, Home};
use crate::{
    format::{Epochs, Framed},
    packs::{Files, PackWriter},
};

/// Settlers take random numbers from here up, so that they can't collide with the incarnation or
/// with each other.
const SETTLER_NUMBERS: u64 = 1 << 63;

/// Seals the incarnation's log and writes its estate. `assigned` is what the map says it owns, and
/// the estate names those of them that it had adopted. The others keep their earlier source.
///
/// It waits out an outage, and is safe to cancel, to repeat and to run twice at once.
pub async fn settle(
    env: &Env,
    buckets: &Buckets,
    bucket: &Bucket,
    incarnation: Incarnation,
    assigned: &[(ShardId, Epoch)],
) -> Estate {
    let home = Home::new(&Files::new(env.clone(), buckets.clone()), bucket, incarnation);
    let assigned = Epochs::from_iter(assigned.iter().copied());
    let end = home.log.seal().await.end();
    let mut backoff = Backoff::default();
    let mut holdings = loop {
        match home.replay(end, &assigned).await {
            Ok(holdings) => break holdings,
            Err(cause) => tracing::warn!(%incarnation, %cause, "could not read a checkpoint; still trying"),
        }
        backoff.wait(env).await;
    };
    let new_file = || home.file(SETTLER_NUMBERS | env.random());
    let writer = PackWriter::new(&home.files, bucket, Arc::new(new_file()));
    let folded = writer.write(holdings.freeze().chains()).await;
    holdings.thaw(folded.expect("a fold reads only memory"));
    let id = new_file();
    home.files.write_manifest(bucket, &id, holdings.manifest.to_frame()).await;
    Estate::new(&id, &holdings.manifest)
}

/// Deletes an incarnation's log, seals and all. Only the process that was that incarnation may, once
/// it has stopped its storage and the settlement is saved.
pub async fn erase_log(env: &Env, bucket: &Bucket, incarnation: Incarnation) -> Result<(), BucketError> {
    let files = Files::new(env.clone(), Buckets::new(bucket.clone()));
    Home::new(&files, bucket, incarnation).log.erase().await
}
