//! What happens to objects with no call to prompt it: deploys, deletions, due alarms and coming failovers.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use leasehold_model::{GroupId, Kind, catalog::Catalog};
use leasehold_runtime::Order;
use leasehold_storage::{DueAlarm, Storage};
use metrics::counter;
use tokio::time::timeout;

use crate::{objects::Node, target::Target};

const MAX_WAKING: usize = 256;
/// A wake-up that takes longer goes on, but gives up its turn. Otherwise one function with a stuck
/// process would make every other's alarms late.
const WAKING_TURN: Duration = Duration::from_millis(250);
/// A group can have hundreds of functions, and each process takes memory and a moment of CPU.
const MAX_WARMED: usize = 128;
const MAX_WARMING: usize = 4;

pub async fn follow(node: Arc<Node>) {
    tokio::join!(
        deploys(&node),
        alarms(&node),
        inheritances(&node),
        failovers(&node),
        empty_processes(&node)
    );
}

/// Calls check the version themselves. This stops old code that no call reaches: its alarms,
/// timers and sockets.
async fn deploys(node: &Node) {
    let mut catalogs = node.member.watch_catalog();
    let mut before = catalogs.borrow_and_update().clone();
    while catalogs.changed().await.is_ok() {
        let catalog = catalogs.borrow_and_update().clone();
        let mut transferred = BTreeSet::new();
        node.pool.retire(|host| {
            let namespaces = host.version.classes.values().map(|class| class.namespace);
            let lost: Vec<_> =
                namespaces.filter(|id| Target::version_of(&catalog, *id) != Some(host.version.id)).collect();
            // The process may be newer than this catalog, which is then about to be replaced.
            let outdated =
                lost.len() == host.version.classes.len() && !catalogs.has_changed().unwrap_or(false);
            let newly = |id: &_| !outdated && Target::version_of(&before, *id) == Some(host.version.id);
            transferred.extend(lost.into_iter().filter(newly));
            outdated
        });
        if !transferred.is_empty() {
            let grants: Vec<_> = node.grants.lock().values().cloned().collect();
            for grant in grants.iter().filter(|grant| transferred.contains(&grant.key.namespace)) {
                grant.leave_if(|host| {
                    Target::version_of(&catalog, grant.key.namespace) != Some(host.version.id)
                });
            }
        }
        if let Some(storage) = node.member.storage().borrow().clone() {
            forget_deleted(&storage, &before, &catalog);
        }
        before = catalog;
    }
}

/// A namespace that is merely absent may be too new for this catalog, so it must be seen to go.
fn forget_deleted(storage: &Storage, before: &Catalog, after: &Catalog) {
    let changed = before.tenants().filter(|tenant| before.revision(tenant.id) != after.revision(tenant.id));
    (changed.flat_map(|tenant| before.namespaces_of(tenant.id)))
        .filter(|namespace| after.namespace(namespace.id).is_none())
        .for_each(|namespace| storage.forget(namespace.id));
}

/// Forgets what was deleted before its shard came here. Absence is proof of that: the namespace was
/// made before its objects, and they before the assignment, and a node never has a map that is
/// newer than its catalog.
async fn inheritances(node: &Node) {
    with_each_storage(node, |storage| async move {
        while let Ok(inherited) = storage.inherited().await {
            let catalog = node.member.catalog();
            for (kind, namespace) in inherited {
                let is_listed = matches!(kind, Kind::Durable | Kind::Kv | Kind::R2 | Kind::Queue | Kind::D1);
                if is_listed && catalog.namespace(namespace).is_none() {
                    storage.forget(namespace);
                }
            }
        }
    })
    .await;
}

async fn alarms(node: &Arc<Node>) {
    with_each_storage(node, |storage| async move {
        let due = storage.due_alarms(Kind::Durable);
        let start = |alarm| timeout(WAKING_TURN, tokio::spawn(wake(node.clone(), alarm))).map(drop);
        due.for_each_concurrent(MAX_WAKING, start).await;
    })
    .await;
}

/// Runs `work` for each of the node's incarnations. It must end when its storage is deposed.
async fn with_each_storage<F: Future<Output = ()>>(node: &Node, work: impl Fn(Storage) -> F) {
    let mut storages = node.member.storage();
    loop {
        let storage = storages.borrow_and_update().clone();
        if let Some(storage) = storage {
            work(storage).await;
        }
        if storages.changed().await.is_err() {
            return;
        }
    }
}

/// workerd runs and retries alarms itself, but knows of a restored one only after a first call.
/// Storage offers the alarm again until it has run, so a failure here needs no retry.
async fn wake(node: Arc<Node>, DueAlarm { shard, key, .. }: DueAlarm) {
    let Ok(mut visit) = node.enter(shard, key, None).await else { return };
    visit.idle();
    let placement = visit.placement();
    if placement.host().intake().is_armed(&key) || placement.woken.swap(true, Relaxed) {
        return;
    }
    counter!("leasehold_object_alarm_wakes_total").increment(1);
    let order = [Order::Wake(key)];
    tokio::select! {
        answers = visit.process().order(&order) => {
            placement.woken.store(answers.is_ok_and(|answers| answers.iter().all(Result::is_ok)), Relaxed);
        }
        () = visit.cut() => {}
    }
}

/// Starts processes for the groups that this node is about to inherit.
async fn failovers(node: &Node) {
    let mut inheriting = node.member.inheriting();
    while inheriting.changed().await.is_ok() {
        let groups: BTreeSet<GroupId> = inheriting.borrow_and_update().clone();
        let Some(storage) = node.member.storage().borrow().clone() else { continue };
        let catalog = node.member.catalog();
        let mut versions: BTreeSet<_> = node.pool.hosts().iter().map(|host| host.version.id).collect();
        let targets: Vec<_> = (catalog.tenants().filter(|tenant| groups.contains(&tenant.group)))
            .flat_map(|tenant| catalog.namespaces_of(tenant.id))
            .filter_map(|namespace| Target::of(&catalog, namespace.id).ok())
            .filter(|target| versions.insert(target.version))
            .take(MAX_WARMED)
            .collect();
        stream::iter(targets).for_each_concurrent(MAX_WARMING, |target| warm(node, &storage, target)).await;
    }
}

async fn warm(node: &Node, storage: &Storage, target: Target<'_>) {
    if let Ok(version) = node.version(target).await
        && let Ok(seat) = node.pool.seat(storage, target.tenant, &version)
    {
        _ = seat.0.process().await;
    }
}

async fn empty_processes(node: &Node) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        node.pool.retire_empty();
    }
}
