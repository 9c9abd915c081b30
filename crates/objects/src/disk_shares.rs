//! Keeps one tenant's objects from growing until they fill the node's disk.
//!
//! As with the node's other limits, a tenant may hold three times what is still free, unless the cluster has no other.
//! The capture library refuses a commit or a temporary file that would grow past that, just as a full disk would. So such a
//! write changes nothing, and the tenant can still read, overwrite and delete. One that is over its quota has no room at all.
//!
//! An object counts wherever its files are: in a process, in one that a deploy has retired, or between two.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use leasehold_model::{TenantId, catalog::Catalog, pause_point, room_in_share};
use leasehold_storage::OpenObject;
use rustix::fs::statvfs;
use tokio::{sync::Mutex, task::spawn_blocking, time::sleep};

use crate::{grant::Size, host::Host, objects::ObjectsNode};

/// Each look may walk every open object, so they are rarer while the disk has much room.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const FASTEST_BYTES_PER_SECOND: u64 = 4 << 30;
/// A process is never refused this much for temporary files.
const LEAST_LEEWAY: u64 = 16 << 20;

#[derive(Default)]
pub struct DiskShares {
    /// It is held until processes have been told, so that no count replaces a later one.
    latest: Mutex<Option<Count>>,
    /// Whether a large file may be on its way, so that the disk looks emptier than it is.
    may_be_arriving: AtomicBool,
}

struct Count {
    began: Instant,
    free: u64,
    usages: Usages,
}

enum Usages {
    /// The cluster has one tenant, or the disk has no size.
    Unlimited,
    /// No tenant can be near its share, so each is taken to hold all that is used.
    AtMost(u64),
    Counted(HashMap<TenantId, Usage>),
}

#[derive(Clone, Copy, Default)]
struct Usage {
    held: u64,
    /// The part of that which has yet to arrive.
    missing: u64,
    /// The part that is in temporary files.
    temporary: u64,
}

pub async fn keep(node: &ObjectsNode) {
    let mut catalogs = node.member.watch_catalog();
    loop {
        let seen = catalogs.borrow_and_update().clone();
        let free = {
            let mut latest = node.disk_shares.latest.lock().await;
            let count = latest.insert(Count::take(node).await);
            node.hosts.all().iter().for_each(|host| count.limit(host, &node.member.catalog()));
            count.free
        };
        pause_point("disk-limited").await;
        let has_verdict = |now: &Arc<Catalog>| {
            now.tenants_changed_since(&seen).any(|it| now.is_over_quota(it) != seen.is_over_quota(it))
        };
        let pause = Duration::from_secs(free / FASTEST_BYTES_PER_SECOND).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        tokio::select! {
            () = sleep(pause) => {}
            true = async { catalogs.wait_for(has_verdict).await.is_ok() } => {}
        }
    }
}

/// Comes before an object's grant. A new process has no limit yet, and an older one's may be from before a large object came.
pub async fn admit(node: &ObjectsNode, host: &Host, object: &OpenObject) {
    if host.intake().is_limited() && Size::of(object.size()) < Size::Large {
        return;
    }
    node.disk_shares.may_be_arriving.fetch_or(object.missing_bytes() > 0, SeqCst);
    let asked = Instant::now();
    let mut latest = node.disk_shares.latest.lock().await;
    // Those that have waited together share a count.
    let count = match &mut *latest {
        Some(count) if count.began > asked => count,
        stale => stale.insert(Count::take(node).await),
    };
    count.limit(host, &node.member.catalog());
}

impl Count {
    async fn take(node: &ObjectsNode) -> Self {
        let (began, may_be_arriving) = (Instant::now(), &node.disk_shares.may_be_arriving);
        node.hosts.all().iter().for_each(|host| host.intake().begin_count());
        let dir = node.hosts.dir.clone();
        let disk = spawn_blocking(move || statvfs(&dir)).await.ok().and_then(Result::ok);
        // A file system with no fixed size reports no blocks.
        let disk = disk.filter(|disk| disk.f_blocks > 0);
        let free = disk.as_ref().map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
        let was_arriving = may_be_arriving.swap(false, SeqCst);
        let usages = match disk.filter(|_| node.member.catalog().tenants().nth(1).is_some()) {
            None => Usages::Unlimited,
            Some(disk) if was_arriving || disk.f_bavail < disk.f_blocks / 2 => {
                let usages = usages(node);
                may_be_arriving.fetch_or(usages.values().any(|usage| usage.missing > 0), SeqCst);
                Usages::Counted(usages)
            }
            Some(disk) => {
                Usages::AtMost(disk.f_blocks.saturating_sub(disk.f_bfree).saturating_mul(disk.f_frsize))
            }
        };
        pause_point("disk-counted").await;
        Self { began, free, usages }
    }

    fn limit(&self, host: &Host, catalog: &Catalog) {
        let (room, leeway) = match &self.usages {
            Usages::Unlimited => (u64::MAX, 0),
            Usages::AtMost(held) => (room_in_share(*held, self.free), 0),
            Usages::Counted(usages) => {
                let usage = usages.get(&host.version.tenant).copied().unwrap_or_default();
                let free = self.free.saturating_sub(usage.missing);
                // A tenant's temporary files may always take a third of what is free without them.
                let elsewhere = usage.temporary.saturating_sub(host.intake().temporary_bytes());
                let leeway = (free.saturating_add(usage.temporary) / 3).saturating_sub(elsewhere);
                (room_in_share(usage.held, free), leeway)
            }
        };
        let is_over_quota = catalog.is_over_quota(host.version.tenant);
        if host.intake().limit_growth((!is_over_quota).then_some(room), leeway.max(LEAST_LEEWAY)) {
            let function = &host.version.function_name;
            let cause = if is_over_quota { "is over its storage quota" } else { "has its share of the disk" };
            tracing::warn!(function, "refusing writes, since their tenant {cause}");
        }
    }
}

fn usages(node: &ObjectsNode) -> HashMap<TenantId, Usage> {
    let grants = Vec::from_iter(node.grants.lock().values().cloned());
    let mut usages = HashMap::<TenantId, Usage>::new();
    for (tenant, object) in grants.iter().filter_map(|grant| grant.counted_files()) {
        let usage = usages.entry(tenant).or_default();
        usage.held += object.size();
        usage.missing += object.missing_bytes();
    }
    for host in node.hosts.all() {
        let (usage, bytes) =
            (usages.entry(host.version.tenant).or_default(), host.intake().temporary_bytes());
        usage.held = usage.held.saturating_add(bytes);
        usage.temporary = usage.temporary.saturating_add(bytes);
    }
    usages
}
