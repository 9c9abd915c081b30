//! Gives an old copy of the control bucket the files that lead to later log buckets.
//!
//! Log buckets mention each other, but a copy that knows none leads to none of them, and its leader would serve the
//! objects that moved there as they were before. So a node's [note](super::Note) has those files too.
//!
//! That is only for a copy on which no leader has run since it was accepted. The next leader would follow the log buckets'
//! files, and drop what the copy has confirmed meanwhile.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use leasehold_model::Env;
use serde::{Deserialize, Serialize};

use super::{CLUSTER, LOG_BUCKETS, find, first_writer_wins};
use crate::{Bucket, BucketError, Buckets, first_answer};

const LEADERS_LOGS: &str = "control/logs/";
const CHECK_EVERY: Duration = Duration::from_millis(250);
const BETWEEN_TRIES: Duration = Duration::from_secs(5);

/// The control bucket's `cluster` and `log-buckets/`, by key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Claims(BTreeMap<String, Vec<u8>>);

impl Claims {
    /// Returns whether it could read them all.
    async fn read(&mut self, env: &Env, control: &Bucket) -> bool {
        let Ok(listed) = first_answer(env, 0, || control.list(LOG_BUCKETS)).await else { return false };
        let mut is_whole = true;
        for key in listed.into_iter().map(|file| file.key).chain([CLUSTER.into()]) {
            match first_answer(env, 0, || find(control, &key)).await {
                Ok(found) => self.0.extend(found.map(|content| (key, content.into()))),
                Err(_) => is_whole = false,
            }
        }
        is_whole
    }

    /// For a copy whose leaders had [got](leaders_progress) as far as `accepted_at`.
    pub async fn put_back(
        &self,
        env: &Env,
        control: &Bucket,
        accepted_at: Option<&str>,
    ) -> Result<(), BucketError> {
        let Some(accepted_at) = accepted_at.filter(|_| !self.0.is_empty()) else {
            return self.offer(env, control).await;
        };
        if leaders_progress(env, control).await?.as_deref() <= Some(accepted_at) {
            return self.offer(env, control).await;
        }
        for (key, content) in self.0.iter().filter(|(key, _)| key.starts_with(LOG_BUCKETS)) {
            if first_answer(env, 0, || find(control, key)).await?.is_none() {
                tracing::error!(
                    log_bucket = String::from_utf8_lossy(content).lines().next(),
                    "the cluster has gone on from a copy without a log bucket that this node knew, and lacks its writes"
                );
            }
        }
        Ok(())
    }

    /// It leaves the files that the copy has, and the whole copy if that has claimed log buckets under another id.
    async fn offer(&self, env: &Env, control: &Bucket) -> Result<(), BucketError> {
        for (key, content) in &self.0 {
            let offer = || first_writer_wins(control, key, Bytes::from(content.clone()));
            if first_answer(env, 0, offer).await? != *content && key == CLUSTER {
                break;
            }
        }
        Ok(())
    }
}

/// The last key in the leaders' logs. It rises several times a second while any release leads.
pub(super) async fn leaders_progress(env: &Env, control: &Bucket) -> Result<Option<String>, BucketError> {
    Ok(first_answer(env, 0, || control.list(LEADERS_LOGS)).await?.into_iter().map(|file| file.key).max())
}

impl Buckets {
    /// Reads the files again whenever this process hears of another log bucket's anchors.
    pub async fn keep_claims(self) {
        let Some(entrance) = self.control().entrance() else { return };
        let (env, knowledge, mut buckets) = (&entrance.env, &entrance.knowledge, 1);
        loop {
            env.sleep(CHECK_EVERY).await;
            let heard_of = knowledge.buckets.lock().as_ref().map_or(0, BTreeMap::len);
            if heard_of > buckets {
                let mut claims = Claims::default();
                if claims.read(env, self.control()).await {
                    (*knowledge.claims.lock(), buckets) = (claims, heard_of);
                } else {
                    knowledge.claims.lock().0.extend(claims.0);
                    env.sleep(BETWEEN_TRIES).await;
                }
            }
        }
    }
}
