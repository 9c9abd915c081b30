//! Keeps one tenant's objects from growing until they fill the node's disk.
//!
//! As with the node's other limits, a tenant may hold three times what is still free, unless the cluster has no other.
//! The capture library refuses a commit that would lengthen a file past that, just as a full disk would. So such a
//! write changes nothing, and the tenant can still read, overwrite and delete.

use std::{collections::HashMap, time::Duration};

use leasehold_model::{TenantId, room_in_share};
use rustix::fs::statvfs;
use tokio::{task::spawn_blocking, time::sleep};

use crate::objects::ObjectsNode;

/// Each look may walk every open object, so they are rarer while the disk has much room.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const FASTEST_BYTES_PER_SECOND: u64 = 4 << 30;

pub async fn keep(node: &ObjectsNode) {
    loop {
        let dir = node.hosts.dir.clone();
        let disk = spawn_blocking(move || statvfs(&dir)).await.ok().and_then(Result::ok);
        let free = disk.as_ref().map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
        // A file system with no fixed size reports no blocks.
        let is_half_full = disk.is_some_and(|disk| disk.f_bavail < disk.f_blocks / 2);
        let is_shared = is_half_full && node.member.catalog().tenants().nth(1).is_some();
        let (hosts, mut held) = (node.hosts.all(), HashMap::<TenantId, u64>::new());
        for host in hosts.iter().filter(|_| is_shared) {
            *held.entry(host.version.tenant).or_default() += host.intake().stored_bytes();
        }
        for host in hosts {
            let room = held.get(&host.version.tenant).map_or(u64::MAX, |held| room_in_share(*held, free));
            if host.intake().limit_growth(room) {
                let function = &host.version.function_name;
                tracing::warn!(function, "refusing writes, since their tenant has its share of the disk");
            }
        }
        sleep(Duration::from_secs(free / FASTEST_BYTES_PER_SECOND).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
            .await;
    }
}
