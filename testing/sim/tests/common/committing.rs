use std::time::Duration;

use leasehold_member::Member;
use leasehold_model::{GroupId, Kind, NamespaceId, ObjectId, ObjectKey};
use leasehold_sim::Sim;
use leasehold_storage::Change;

/// Commits to one object again and again, and returns the longest wait. Calls would also wait for restores.
pub async fn keep_committing(sim: Sim, member: Member, time: Duration) -> Duration {
    let (_, storage) = member.incarnation().unwrap();
    let shard = GroupId(0).shards().find(|shard| storage.serving_epoch(*shard).is_some()).unwrap();
    let key = ObjectKey { kind: Kind::Durable, namespace: NamespaceId([2; 16]), id: ObjectId([0; 32]) };
    let (object, end) = (storage.open(shard, key).await.unwrap(), sim.now() + time);
    let mut longest = Duration::ZERO;
    while sim.now() < end {
        let (began, mut change) = (sim.now(), Change::new());
        change.put_file(".count", &began.as_nanos().to_le_bytes());
        object.commit(change).unwrap();
        object.gate().pass().await.unwrap();
        longest = longest.max(sim.now() - began);
    }
    longest
}
