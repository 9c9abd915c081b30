//! What happens to objects with no call to prompt it: deploys, deletions, due alarms and coming failovers.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use leasehold_model::{
    GroupId, Kind, NamespaceId, Shares, VersionId,
    catalog::{Catalog, CodeUpdate},
    pause_point,
};
use leasehold_runtime::Order;
use leasehold_storage::{DueAlarm, Storage};
use metrics::counter;
use tokio::time::{sleep, timeout};

use crate::{
    Knock, Visit,
    host::Host,
    objects::ObjectsNode,
    room,
    target::{Target, time_for_work},
};

const MAX_WAKING: u64 = 320;
/// A wake-up that takes longer goes on, but gives up its turn. Otherwise one function with a stuck
/// process would make its tenant's other alarms late.
const WAKING_TURN: Duration = Duration::from_millis(250);
/// While half of its function's places are taken, it keeps its turn until its alarm has run, for up to this long.
const LONGEST_RUN: Duration = Duration::from_secs(10);
const RUN_PAUSE: Duration = Duration::from_millis(50);
/// A group can have hundreds of functions, and each process takes memory and a moment of CPU.
const MAX_WARMED: usize = 128;
const MAX_WARMING: usize = 4;
/// Objects are sent off to a process that takes longer to start, and their calls wait for it.
const WARM_UP: Duration = Duration::from_secs(3);
const DEFERRED_CHECK: Duration = Duration::from_millis(500);

pub async fn follow(node: Arc<ObjectsNode>) {
    tokio::join!(
        deploys(&node),
        alarms(&node),
        inheritances(&node),
        failovers(&node),
        old_suspects(&node),
        node.member.tend_history(),
        room::keep(&node),
        crate::disk_shares::keep(&node)
    );
}

/// Sends objects off from code that is no longer theirs.
async fn deploys(node: &Arc<ObjectsNode>) {
    let mut catalogs = node.member.watch_catalog();
    let mut before = catalogs.borrow_and_update().clone();
    while catalogs.changed().await.is_ok() {
        let catalog = catalogs.borrow_and_update().clone();
        let (tenants, now) = (BTreeSet::from_iter(catalog.tenants_changed_since(&before)), Instant::now());
        for host in node.hosts.all().into_iter().filter(|host| tenants.contains(&host.version.tenant)) {
            let is_current =
                |class| Target::all_of(&catalog, class).map(|it| it.version).eq([host.version.id]);
            if !host.classes().all(is_current) {
                tokio::spawn(send_off(node.clone(), host, now));
            }
        }
        if let Some(storage) = node.member.storage().borrow().clone() {
            forget_deleted(&storage, &before, &catalog);
        }
        before = catalog;
    }
}

/// The objects serve on while their next process starts, and for as long as their user has deferred the update.
async fn send_off(node: Arc<ObjectsNode>, host: Arc<Host>, since: Instant) {
    let first = node.member.catalog();
    if host.runner.instances() > 0 {
        let targets = host.classes().flat_map(|class| Target::all_of(&first, class));
        _ = timeout(WARM_UP, join_all(targets.map(|target| warm(&node, &host.storage, target)))).await;
    }
    pause_point("sending-off").await;
    loop {
        let (catalog, mut is_any_deferred) = (node.member.catalog(), false);
        for grant in host.drained().map(|intake| intake.granted()).unwrap_or_default() {
            if Target::version_of(&catalog, &grant.key) == Some(host.version.id) {
                continue;
            }
            let update = Target::code_update(&first, grant.key.namespace);
            let (time, is_deferred) =
                (time_for_work(update), matches!(update, Some(CodeUpdate::Deferred { .. })));
            if is_deferred && since.elapsed() < time && host.intake().is_running(&grant.key) {
                is_any_deferred = true;
            } else {
                grant.send_off(&host, since + time);
            }
        }
        if !is_any_deferred && host.is_outdated(&catalog) {
            host.runner.retire();
        }
        // A later deploy that is in more of a hurry has a task of its own, and retires the process.
        if !is_any_deferred || host.runner.is_retired() {
            return;
        }
        sleep(DEFERRED_CHECK).await;
    }
}

/// A state from a leader of 0.4.0 lists no deletions, so a namespace that is seen to go counts too.
fn forget_deleted(storage: &Storage, before: &Catalog, after: &Catalog) {
    (after.tenants_changed_since(before).flat_map(|tenant| before.namespaces_of(tenant)))
        .filter(|namespace| after.namespace(namespace.id).is_none())
        .map(|namespace| namespace.id)
        .chain(after.deleted_since(before))
        .for_each(|id| storage.forget(id));
}

/// Forgets what was deleted before its shard came here.
async fn inheritances(node: &ObjectsNode) {
    with_each_storage(node, |storage| async move {
        while let Ok(inherited) = storage.inherited().await {
            let catalog = node.member.catalog();
            for (kind, namespace) in inherited {
                if catalog.has_deleted(kind, namespace) {
                    storage.forget(namespace);
                }
            }
        }
    })
    .await;
}

async fn alarms(node: &Arc<ObjectsNode>) {
    let turns = &Shares::new(MAX_WAKING);
    let start = |alarm: DueAlarm| {
        // Storage offers an alarm again while it waits for its turn.
        if node.openings.alarms.lock().insert(alarm.key) {
            let (node, turns) = (node.clone(), turns.clone());
            tokio::spawn(async move {
                wake_in_turn(node.clone(), &turns, alarm).await;
                node.openings.alarms.lock().remove(&alarm.key);
            });
        }
        std::future::ready(())
    };
    with_each_storage(node, |storage| async move { storage.due_alarms(Kind::Durable).for_each(start).await })
        .await;
}

async fn wake_in_turn(node: Arc<ObjectsNode>, turns: &Shares, alarm: DueAlarm) {
    let target = Target::of_object(&node.member.catalog(), &alarm.key).map(|it| (it.tenant.id, it.version));
    let Ok((tenant, version)) = target else { return };
    if node.member.catalog().tenant(tenant).is_some_and(|tenant| tenant.is_drill) {
        return;
    }
    let _turn = turns.wait(tenant, 1).await;
    let mut waking = tokio::spawn(wake(node.clone(), alarm));
    // While it waits for memory, more of its kind would only stand ahead of calls.
    let woken = loop {
        match timeout(WAKING_TURN, &mut waking).await {
            Ok(woken) => break woken.ok().flatten(),
            Err(_) if room::is_short(&node, tenant, version) => {}
            Err(_) => return,
        }
    };
    // Alarms that run can't be made to leave, so they would take every place, and queue at any object that they share.
    let Some(visit) = woken else { return };
    let has_run = async {
        while visit.placement().host().intake().alarm(&alarm.key) == Some(alarm.at_ms)
            && room::is_half_taken(&node, tenant, version)
        {
            sleep(RUN_PAUSE).await;
        }
    };
    tokio::select! {
        _ = timeout(LONGEST_RUN, has_run) => {}
        () = visit.cut() => {}
    }
}

/// Runs `work` for each of the node's incarnations. It must end when its storage is deposed.
async fn with_each_storage<F: Future<Output = ()>>(node: &ObjectsNode, work: impl Fn(Storage) -> F) {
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
/// Storage offers the alarm again until it has run, so a failure here needs no retry. Gives the visit that woke it.
async fn wake(node: Arc<ObjectsNode>, DueAlarm { shard, key, at_ms }: DueAlarm) -> Option<Visit> {
    let version = Target::version_of(&node.member.catalog(), &key);
    if version.is_some_and(|version| node.suspects.is_pausing(&key, version, at_ms)) {
        return None;
    }
    let mut visit = node.enter(shard, key, None, Knock::OF_NODE).await.ok()?;
    visit.idle();
    let placement = visit.placement();
    // It may have been due only for its promise.
    let is_due = placement.host().intake().alarm(&key).is_some_and(|own_ms| own_ms <= at_ms);
    if !is_due || placement.host().intake().is_armed(&key) || placement.woken.swap(true, Relaxed) {
        return None;
    }
    counter!("leasehold_object_alarm_wakes_total").increment(1);
    let order = [Order::Wake(key)];
    tokio::select! {
        answer = visit.process().order(&order) => {
            placement.woken.store(answer.is_ok_and(|answer| answer.iter().all(Result::is_ok)), Relaxed);
        }
        () = visit.cut() => return None,
    }
    Some(visit)
}

/// Starts processes for the groups that this node is about to inherit.
async fn failovers(node: &ObjectsNode) {
    let mut inheriting = node.member.inheriting();
    while inheriting.changed().await.is_ok() {
        let groups: BTreeSet<GroupId> = inheriting.borrow_and_update().clone();
        warm_groups(node, &groups).await;
    }
}

pub async fn warm_groups(node: &ObjectsNode, groups: &BTreeSet<GroupId>) {
    let catalog = node.member.catalog();
    let started = node.hosts_of(groups).into_iter().filter(|host| host.started().is_some());
    let classes: Vec<_> = (catalog.tenants().filter(|tenant| groups.contains(&tenant.group)))
        .flat_map(|tenant| catalog.namespaces_of(tenant.id))
        .filter(|it| it.detail.resource().is_none_or(|it| (node.service_code)(it.kind).is_some()))
        .map(|namespace| namespace.id)
        .collect();
    warm_classes(node, &classes, started.map(|host| host.version.id).collect()).await;
}

/// It passes over these `versions`.
pub async fn warm_classes(node: &ObjectsNode, classes: &[NamespaceId], mut versions: BTreeSet<VersionId>) {
    let Some(storage) = node.member.storage().borrow().clone() else { return };
    let catalog = node.member.catalog();
    let targets: Vec<_> = (classes.iter().flat_map(|class| Target::all_of(&catalog, *class)))
        .filter(|target| versions.insert(target.version))
        .take(MAX_WARMED)
        .collect();
    stream::iter(targets).for_each_concurrent(MAX_WARMING, |target| warm(node, &storage, target)).await;
}

async fn warm(node: &ObjectsNode, storage: &Storage, target: Target<'_>) {
    if let Ok(version) = node.version(target).await
        && let Ok(host) = node.hosts.first(storage, target.tenant, &version)
    {
        _ = host.process().await;
    }
}

async fn old_suspects(node: &ObjectsNode) {
    loop {
        sleep(Duration::from_secs(1)).await;
        node.suspects.forget_old();
        node.apart.forget_old();
    }
}
