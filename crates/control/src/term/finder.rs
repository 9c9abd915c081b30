//! What a process can tell about the leader from the bucket alone, before it trusts any peer.

use leasehold_bucket::{Bucket, BucketError};
use leasehold_model::Address;

use super::{Term, newer_than};

/// Follows the coordinators without being one.
#[derive(Default)]
pub struct LeaderFinder {
    term: Term,
    leader: Option<Address>,
}

impl LeaderFinder {
    /// Whoever claimed the newest term, which may have died since.
    pub async fn leader(&mut self, bucket: &Bucket) -> Result<Option<Address>, BucketError> {
        if let Some((term, claim)) = newer_than(bucket, self.term).await? {
            (self.term, self.leader) = (term, claim.map(|claim| claim.address));
        }
        Ok(self.leader.clone())
    }
}
