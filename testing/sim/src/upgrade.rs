//! A roll from processes that read only the last release's format.

use std::sync::Arc;

use leasehold_bucket::Store;
use leasehold_model::Format;

use crate::{Cluster, cluster::UPGRADE_WAIT};

/// Replaces every process, the first node last. The format must not rise while that one is a member, and is left to
/// rise among the faults that follow.
pub async fn roll(cluster: &Arc<Cluster>) {
    if !cluster.shape.starts_old {
        return;
    }
    let (last, others) = (cluster.nodes()[0], cluster.nodes().split_off(1));
    *cluster.reads.lock() = Format::NEWEST;
    for process in cluster.coordinators().into_iter().chain(others) {
        cluster.terminate(process).await;
        cluster.fill_seats();
    }
    cluster.sim.sleep(3 * UPGRADE_WAIT).await;
    let member = cluster.member(last);
    let is_member = member.nodes().iter().any(|node| node.address == *member.address());
    assert!(member.format() == Format::V0_3 || !is_member, "the format rose beside an older node");
    for store in &cluster.stores {
        let files = store.files.list("state/").await.unwrap_or_default();
        let has_risen = cluster.nodes().into_iter().any(|node| cluster.member(node).format() > Format::V0_3);
        assert!(has_risen || files.iter().all(|file| !file.key.contains(".sheet-")), "a sheet in format 2");
    }
    cluster.terminate(last).await;
    cluster.fill_seats();
}
