//! Gives an old copy of the control bucket the files that lead to later log buckets.
//!
//! Log buckets mention each other, but a copy that knows none leads to none of them, and its leader would serve the
//! objects that moved there as they were before. So a node's [note](super::Note) has those files too.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use leasehold_model::Env;
use serde::{Deserialize, Serialize};

use super::{CLUSTER, LOG_BUCKETS, find, first_writer_wins};
use crate::{Bucket, BucketError, Buckets, first_answer};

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

    /// It leaves the files that the copy has, and the whole copy if that has claimed log buckets under another id.
    pub async fn put_back(&self, env: &Env, control: &Bucket) -> Result<(), BucketError> {
        for (key, content) in &self.0 {
            let offer = || first_writer_wins(control, key, Bytes::from(content.clone()));
            if first_answer(env, 0, offer).await? != *content && key == CLUSTER {
                break;
            }
        }
        Ok(())
    }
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
