//! Keeps the processes running that an announced sale will need on this node.

use std::time::Duration;

use futures::{StreamExt, stream};
use leasehold_member::Member;
use leasehold_model::Env;
use leasehold_objects::Objects;
use leasehold_runtime::Runtimes;

/// A deploy, a move or a crash may leave a function cold for this long.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A process's memory shows only once it has started.
const STARTS_AT_ONCE: usize = 2;

pub async fn keep_warm(env: Env, member: Member, runtimes: Runtimes, objects: Objects) {
    loop {
        env.sleep(LOOK_EVERY).await;
        if !member.is_ready() {
            continue;
        }
        let (catalog, now_ms) = (member.catalog(), env.wall_ms());
        let (mut handlers, mut hosts) = (Vec::new(), Vec::new());
        for tenant in catalog.tenants() {
            for (_, function) in catalog.sales_at_hand(tenant, now_ms) {
                let owners = member.nodes_of(tenant.group);
                if owners.iter().any(|node| node.region == member.config().region) {
                    handlers.extend(
                        function.deployment.iter().map(|(version, _)| runtimes.book(tenant, *version)),
                    );
                }
                if owners.iter().any(|node| node.address == *member.address()) {
                    let classes =
                        Vec::from_iter(catalog.namespaces_run_by(function.id).map(|class| class.id));
                    let objects = &objects;
                    hosts.push(async move { objects.warm_classes(&classes).await });
                }
            }
        }
        // A start that fails is logged, and the next look tries again.
        futures::join!(while_room_lasts(&runtimes, handlers), while_room_lasts(&runtimes, hosts));
    }
}

/// An expected crowd takes no memory from those who are here.
async fn while_room_lasts(runtimes: &Runtimes, starts: Vec<impl Future>) {
    stream::iter(starts)
        .for_each_concurrent(STARTS_AT_ONCE, |start| async move {
            if runtimes.has_room() {
                start.await;
            }
        })
        .await;
}
