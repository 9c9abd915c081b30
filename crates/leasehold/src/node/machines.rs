//! The hosts that make up the cluster: nodes, coordinators and stores. Functions may not dial them,
//! which matters where their addresses are public.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use leasehold_bucket::{Bucket, BucketUrl};
use leasehold_member::Member;
use leasehold_runtime::ClusterHosts;
use tokio::{
    sync::{Mutex, watch},
    time::timeout,
};

use crate::process::coordinators;

const LIST_EVERY: Duration = Duration::from_secs(10);
const LIST_TIME: Duration = Duration::from_secs(10);
/// A slower listing counts from the next time.
const LIST_PATIENCE: Duration = Duration::from_millis(200);

struct Machines {
    member: Member,
    bucket: Bucket,
    coordinators: watch::Sender<Vec<String>>,
    listed: Option<Instant>,
}

pub async fn source(member: Member, bucket: Bucket) -> ClusterHosts {
    // In case the store is down when code first dials out.
    let coordinators = watch::Sender::new(coordinators::hosts(&bucket).await.unwrap_or_default());
    let machines = Arc::new(Mutex::new(Machines { member, bucket, coordinators, listed: None }));
    Box::new(move || {
        let machines = machines.clone();
        async move { machines.lock().await.hosts().await }.boxed()
    })
}

impl Machines {
    async fn hosts(&mut self) -> Vec<String> {
        if self.listed.is_none_or(|listed| listed.elapsed() > LIST_EVERY) {
            let (bucket, known) = (self.bucket.clone(), self.coordinators.clone());
            let listing = tokio::spawn(async move {
                if let Ok(Ok(hosts)) = timeout(LIST_TIME, coordinators::hosts(&bucket)).await {
                    known.send_replace(hosts);
                }
            });
            let _ = timeout(LIST_PATIENCE, listing).await;
            self.listed = Some(Instant::now());
        }
        let nodes = self.member.nodes();
        let logs = nodes.iter().filter_map(|node| node.log_bucket.as_ref());
        let buckets: BTreeSet<_> = logs.chain([self.bucket.url()]).collect();
        let stores = buckets.into_iter().filter_map(BucketUrl::endpoint_host).filter(|host| !is_shared(host));
        let nodes = nodes.iter().map(|node| coordinators::host_of(&node.address).to_owned());
        nodes.chain(stores).chain(self.coordinators.borrow().clone()).collect()
    }
}

/// Whether a store is a service whose addresses also serve everyone else's buckets, and more. Refusing
/// them would break tenants' own use of it, and only at those addresses that we happened to see.
fn is_shared(host: &str) -> bool {
    let is_amazon = host.ends_with(".amazonaws.com") || host.ends_with(".amazonaws.com.cn");
    // Amazon also names its customers' own machines and load balancers.
    is_amazon
        && !host.contains(".elb.")
        && host.split('.').any(|label| label == "s3" || label.starts_with("s3-"))
        || host.ends_with(".r2.cloudflarestorage.com")
        || host.ends_with(".googleapis.com")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_store_that_anyone_can_rent_is_left_open() {
        let shared = "s3.amazonaws.com s3.eu-west-1.amazonaws.com s3-fips.us-east-1.amazonaws.com \
            0123.r2.cloudflarestorage.com storage.googleapis.com";
        let own = "11.0.0.1 s3.example.com ec2-11-0-0-1.compute-1.amazonaws.com \
            s3-minio-1.eu-west-1.elb.amazonaws.com s3.amazonaws.com.example.com";
        assert!(shared.split_whitespace().all(is_shared));
        assert!(!own.split_whitespace().any(is_shared));
    }
}
