//! Puts streams that have ended in the bucket, where a settler counts them as votes.

use bytes::Bytes;
use futures::future::join_all;
use leasehold_bucket::{Backoff, Bucket, BucketUrl, identity::first_writer_wins};
use leasehold_log::hedged;
use leasehold_model::{Env, Slot, flaw};

use super::{
    Follower,
    format::{Deposit, Stream},
    journal::Found,
};
use crate::format::{FileId, Framed};

/// Waits out an outage, and returns what the key holds.
pub async fn write_once(env: &Env, bucket: &Bucket, key: &str, content: Bytes) -> Bytes {
    let mut backoff = Backoff::default();
    loop {
        match hedged(env, content.len() as u64, || first_writer_wins(bucket, key, content.clone())).await {
            Ok(stored) => return stored,
            Err(_) => backoff.wait(env).await,
        }
    }
}

impl Follower {
    /// Deposits all that is in an earlier process's files, and then removes them.
    pub(super) async fn deposit_left(&self, files: Vec<u64>) {
        let found = self.read_left(&files).await;
        let streams = found.len();
        join_all(found.into_iter().map(|Found { bucket, stream, reach, .. }| async move {
            self.deposit(bucket.as_ref(), stream, Some(reach)).await;
        }))
        .await;
        for file in &files {
            self.on_disk(|| self.disk.remove(*file)).await;
        }
        if !files.is_empty() {
            tracing::info!(streams, "the bucket has all that was in this follower's journal");
        }
    }

    /// Returns once the bucket has a deposit of the stream that goes as far.
    pub(super) async fn deposit(&self, url: Option<&BucketUrl>, stream: Stream, reach: Option<Slot>) {
        let bucket = match self.buckets.named(url) {
            Ok(bucket) => bucket,
            Err(cause) => {
                tracing::error!(%cause, "can't open the bucket that a follower's journal is for");
                return std::future::pending().await;
            }
        };
        let file = FileId { incarnation: stream.owner, number: stream.number, bucket: None };
        let frame = self.env.offload(move || Deposit { stream, reach }.to_frame()).await;
        for earlier in (0..).take_while(|_| !flaw("stream-dropped")) {
            let stored =
                write_once(&self.env, &bucket, &file.key(Deposit::part(earlier)), frame.clone()).await;
            if Deposit::from_frame(&stored).is_ok_and(|it| it.reaches(reach.unwrap_or(Slot(u64::MAX)))) {
                break;
            }
        }
        metrics::counter!("leasehold_follower_deposits_total").increment(1);
    }
}
