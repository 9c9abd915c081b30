//! How a process that no leader speaks for comes to [trust](crate::identity::trust) a bucket: it waits until anyone who
//! knows better would have met the same store, and objected.
//!
//! It first puts an anchor, so that the store which it watched is the one that it then uses. That anchor is taken only at
//! the end, since a process that had taken one in a copy could not go back to the original.

use std::time::Duration;

use leasehold_model::Tick;

use super::{Anchor, Anchored, Sample};
use crate::{BucketError, first_answer, s3::on_one_connection};

/// Every process that has no leader looks for one in the control bucket, and so meets it within 2.6 s.
const IN_CONTROL_BUCKET: Duration = Duration::from_secs(3);
/// A node at rest that has no leader meets its log bucket every 5 s.
const IN_LOG_BUCKET: Duration = Duration::from_secs(6);
/// Nobody can object while the store is down, so it must answer throughout.
const STEP: Duration = Duration::from_millis(500);
/// A step that takes longer counts for this much. So a silence uses up little of a watch, and a slow store still ends one.
const LONGEST_STEP: Duration = Duration::from_secs(1);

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
        let look = || {
            on_one_connection(async {
                self.look().await?;
                self.lead_of(anchor).await?.ok_or_else(|| self.unsure())
            })
        };
        self.keep_looking(look).await?;
        self.take(anchor);
        let seen_at = {
            let mut state = self.state.lock();
            state.watched = Some(anchor);
            state.seen_at
        };
        self.knowledge.trust.regain(Some(self.id), seen_at, self.env.now());
        Ok(())
    }

    /// Returns once any objection would have come.
    pub(super) async fn keep_looking<T, F>(&self, look: impl Fn() -> F) -> Result<(), BucketError>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let wait = if self.is_control { IN_CONTROL_BUCKET } else { IN_LOG_BUCKET };
        tracing::info!(bucket = %self.url, ?wait, "making sure that the bucket is no old copy");
        let (mut left, mut counted_at) = (wait, self.env.now());
        while !left.is_zero() {
            let step = STEP.min(left);
            self.env.sleep_until(counted_at + step).await;
            let now = self.env.now();
            left = left
                .saturating_sub((now - std::mem::replace(&mut counted_at, now)).clamp(step, LONGEST_STEP));
            self.state.lock().objections.read_afresh();
            self.looking_meanwhile(first_answer(&self.env, 0, || self.past_blips(&look))).await?;
        }
        Ok(())
    }

    /// A put that was sent before the process trusted the bucket may be in a copy that has since gone.
    pub(super) async fn confirm_put(&self, sample: &Sample, sent: Tick) -> Result<(), BucketError> {
        let mut found_after = sent;
        while self.trusted_since().is_none_or(|since| since > found_after) {
            self.until_trusted().await?;
            found_after = self.env.now();
            Box::pin(first_answer(&self.env, 0, || self.find(sample))).await?;
        }
        Ok(())
    }
}
