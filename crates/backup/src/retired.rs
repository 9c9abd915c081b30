//! Says when a log bucket that has no node may be removed, and whose bodies the buckets hold.

use std::collections::BTreeSet;

use futures::future::join_all;
use leasehold_bucket::{BucketUrl, first_answer};
use leasehold_model::{Env, NamespaceId};
use leasehold_storage::{HISTORY_PREFIX, STATE_PREFIX};

use crate::Source;

const BODIES: &str = "bodies/";

impl Source {
    /// Bodies can outlast the partitions that named them. A bucket that doesn't answer is left out.
    pub(crate) async fn namespaces_with_bodies(&self) -> BTreeSet<NamespaceId> {
        let (env, urls) = (Env::system(), self.newest.lock().log_buckets.clone());
        let list = async |url| {
            let bucket = self.buckets.named(url).ok()?;
            first_answer(&env, 0, || bucket.list(BODIES)).await.ok()
        };
        let listings = join_all(urls.iter().map(Some).chain([None]).map(list)).await;
        listings
            .iter()
            .flatten()
            .flatten()
            .filter_map(|file| file.key.split('/').nth(1)?.parse().ok())
            .collect()
    }

    /// Each such bucket that answers, and whether it is needed. A listing may be wrongly blank, so it also goes by the
    /// buckets that saved records have `led_to`. Those alone would miss an upload or a hand-over that is under way.
    pub(crate) async fn retired(&self, led_to: &BTreeSet<BucketUrl>) -> Vec<(BucketUrl, bool)> {
        let (env, retired) = (Env::system(), self.newest.lock().retired.clone());
        let judge = async |url: BucketUrl| {
            let (bucket, mut is_needed) = (self.buckets.open(&url).ok()?, led_to.contains(&url));
            for folder in [STATE_PREFIX, BODIES, HISTORY_PREFIX] {
                is_needed =
                    is_needed || !first_answer(&env, 0, || bucket.list(folder)).await.ok()?.is_empty();
            }
            Some((url, is_needed))
        };
        join_all(retired.into_iter().map(judge)).await.into_iter().flatten().collect()
    }
}
