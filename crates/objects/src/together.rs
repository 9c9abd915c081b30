//! A quiet function runs *together*: its requests go to the process that hosts its objects, and its calls
//! to them are workerd's native ones. Otherwise it runs *apart*, with its requests in stateless processes.
//!
//! The choice is made for each request, and no object moves when it changes. A native call is only a shortcut
//! to an object that is granted to the process, so a grant still ends in the one way that `grant` describes.
//!
//! The node doesn't see native calls. So from before the first, every output of the process waits for all its commits:
//!
//! ```text
//! cart calls the seat map ── the map commits ── the cart answers, having written nothing itself
//! ```

use std::{
    collections::{BTreeSet, HashMap},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use leasehold_model::{GroupId, VersionId, catalog::Tenant, version::Version};
use leasehold_runtime::{Booking, Order, Request, Response, RunError};
use metrics::counter;
use parking_lot::Mutex;
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{sleep, timeout},
};

use crate::{doors::Inside, host::Host, objects::ObjectsNode, target::Target};

/// How long a function stays apart after its code has ended a process in which it ran together.
const APART_FOR: Duration = Duration::from_secs(600);
/// How long a request waits for a move to finish before it runs apart.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// A log whose puts have failed for this long would keep requests at the gate.
const STUCK_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What keeps functions apart on this node.
#[derive(Default)]
pub struct Apart {
    until: Mutex<HashMap<VersionId, Instant>>,
    is_log_stuck: AtomicBool,
}

impl Apart {
    pub fn keep(&self, version: VersionId) {
        self.until.lock().insert(version, Instant::now() + APART_FOR);
    }

    fn has(&self, version: VersionId) -> bool {
        self.is_log_stuck.load(Relaxed) || self.until.lock().contains_key(&version)
    }
}

pub async fn watch(node: &ObjectsNode) {
    let apart = &node.hosts.apart;
    loop {
        sleep(LOOK_EVERY).await;
        let failing_for = node.member.storage().borrow().as_ref().and_then(|it| it.health().failing_for);
        apart.is_log_stuck.store(failing_for >= Some(STUCK_AFTER), Relaxed);
        apart.until.lock().retain(|_, until| Instant::now() < *until);
    }
}

/// One request's place in the process of its function's objects.
pub struct Together {
    host: Arc<Host>,
    booking: Booking,
    /// A move waits for it as for a call.
    inside: Inside,
    place: OwnedSemaphorePermit,
}

impl Together {
    /// The response has passed the process's gate, and so does each part of its body.
    pub async fn fetch(self, request: Request) -> Result<Response, RunError> {
        counter!("leasehold_requests_together_total").increment(1);
        let response = self.booking.fetch(request).await;
        drop((self.inside, self.place));
        // If it ran out of memory, the process has lost its grants. Its client's next request must not meet that.
        if response.as_ref().is_ok_and(|response| response.status().is_server_error()) {
            tokio::select! {
                _ = self.host.orders.change_grant(Order::Check) => {}
                () = self.host.ended() => {}
            }
        }
        response
    }
}

/// Until this is dropped, the calls of a process's handlers wait at the doors, as those of a stateless process do.
///
/// A request that outlasts a hold would otherwise go on calling. Its call would be in a cart that calls
/// a seat map just as both are asked to leave, which is the deadlock that `doors` is there to prevent.
pub(crate) struct HeldHandlers(Weak<Host>);

impl Drop for HeldHandlers {
    fn drop(&mut self) {
        self.0.upgrade().inspect(|host| drop(host.orders.change_grant(Order::HoldHandlers(false))));
    }
}

/// A process with no request is not woken.
pub(crate) fn hold_handlers(node: &ObjectsNode, groups: &BTreeSet<GroupId>) -> Vec<HeldHandlers> {
    let hold = |host: Arc<Host>| {
        drop(host.orders.change_grant(Order::HoldHandlers(true)));
        HeldHandlers(Arc::downgrade(&host))
    };
    node.hosts_of(groups).into_iter().filter(|host| host.had_requests_just_now()).map(hold).collect()
}

pub(crate) async fn admit(
    node: &ObjectsNode,
    tenant: &Arc<Tenant>,
    version: &Arc<Version>,
) -> Option<Together> {
    let hosts = &node.hosts;
    let hosts_objects = || {
        let catalog = node.member.catalog();
        version.classes.values().any(|it| Target::version_of(&catalog, it.namespace) == Some(version.id))
    };
    // In a split group it would share this node's fate with requests for other nodes' objects.
    if !node.member.owns_whole(tenant.group)
        || hosts.apart.has(version.id)
        || !hosts.runtimes.may_run_together(tenant, version)
    {
        return None;
    }
    let inside = timeout(LONGEST_HOLD, node.doors.pass_group(tenant.group)).await.ok()?;
    let storage = node.member.incarnation().filter(|_| hosts_objects())?.1;
    let host = node.hosts.first(&storage, tenant, version).ok()?;
    let (booking, place) = host.handlers().await?.book()?;
    host.runner.count_call();
    Some(Together { host, booking, inside, place })
}
