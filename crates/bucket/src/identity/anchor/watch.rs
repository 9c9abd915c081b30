//! How a process that no leader speaks for comes to [trust](crate::identity::trust) a bucket: it waits until anyone who
//! knows better would have met the same store, and objected.
//!
//! It first puts an anchor, so that the store which it watched is the one that it then uses. That anchor is taken only at
//! the end, since a process that had taken one in a copy could not go back to the original.

use std::time::Duration;

use bytes::Bytes;
use leasehold_model::Tick;

use super::{Anchor, Anchored};
use crate::{BucketError, first_answer, s3::on_one_connection};

/// Every process that has no leader looks for one in the control bucket, and so meets it within 2.6 s.
pub(super) const IN_CONTROL_BUCKET: Duration = Duration::from_secs(3);
/// A node at rest that has no leader meets its log bucket every 5 s.
pub(super) const IN_LOG_BUCKET: Duration = Duration::from_secs(6);
/// Nobody can object while the store is down, so it must answer throughout.
const STEP: Duration = Duration::from_millis(500);

impl Anchored {
    pub(super) fn trusted_since(&self) -> Option<Tick> {
        self.knowledge.trusted_since(self.id, self.env.now())
    }

    /// The error is for a store that is wrong or down.
    pub(super) async fn until_trusted(&self) -> Result<(), BucketError> {
        let watch = async {
            let _turn = self.watching.lock().await;
            Box::pin(self.watch()).await
        };
        tokio::select! {
            biased;
            () = self.knowledge.trust.until_regained(|| self.trusted_since().is_some()) => Ok(()),
            watched = watch => watched,
        }
    }

    async fn watch(&self) -> Result<(), BucketError> {
        let anchor = first_answer(&self.env, 0, || self.plant(Anchor::first(&self.env))).await?;
        tracing::info!(bucket = %self.url, wait = ?self.watch_time, "making sure that the bucket is no old copy");
        let (stretch, end) = (self.state.lock().stretch, self.env.now() + self.watch_time);
        let look =
            || on_one_connection(async { Ok(self.look().await? && self.lead_of(anchor).await?.is_some()) });
        let mut is_last = false;
        while !is_last {
            self.env.sleep(STEP.min(end - self.env.now())).await;
            is_last = self.env.now() >= end;
            self.state.lock().objections.read_afresh();
            let is_same =
                self.looking_meanwhile(first_answer(&self.env, 0, || self.past_blips(look))).await?;
            if !is_same || self.state.lock().stretch != stretch {
                return Err(self.unsure());
            }
        }
        self.take(anchor);
        let seen_at = {
            let mut state = self.state.lock();
            state.watched = Some(anchor);
            state.seen_at
        };
        self.knowledge.trust.regain(Some(self.id), seen_at, self.env.now());
        Ok(())
    }

    /// A put that was sent before the process trusted the bucket may be in a copy that has since gone.
    pub(super) async fn confirm_put(
        &self,
        key: &str,
        content: &Bytes,
        sent: Tick,
    ) -> Result<(), BucketError> {
        let mut found_after = sent;
        while self.trusted_since().is_none_or(|since| since > found_after) {
            self.until_trusted().await?;
            found_after = self.env.now();
            Box::pin(first_answer(&self.env, 0, || self.find(key, None, content))).await?;
        }
        Ok(())
    }
}
