//! Keeps objects within the node's memory budget.
//!
//! Their memory is that of their instances, and workerd gives none back: a process stays as large as
//! it has ever been. So a function's *places* are those that its processes have had, and as many more
//! as its tenant has room for. A new place is claimed from that room at once, and so are those that
//! a process's timers are about to take, since the node's account shows an instance only later.
//!
//! | When | What happens |
//! | --- | --- |
//! | Few places are free | The objects that have been idle longest leave, unless they have work |
//! | None is | An object waits to be opened, and is then refused as overloaded. Work that has had its time is cut |
//! | A call has waited a second | It may overdraw the budget a little, since those that hold the places may be waiting for it |
//! | The budget is used up | Vacant places count for nothing, since each use of one leaves some memory behind |
//! | More alarms are about to fire than there are places | Their process ends first, and the node wakes them in turn |
//! | The node is short, and a process is mostly vacant or has seen many objects leave | It ends, and its objects are opened in others |
//! | The pool wants the memory of a process whose objects have nothing to do | It [gives way](giving_way) |

mod giving_way;

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::join_all;
use leasehold_model::{ObjectKey, TenantId, VersionId};
use leasehold_runtime::{Claim, Mark, Process, ProcessId};
use metrics::counter;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{Refusal, handover::WORK_PATIENCE, host::Host, objects::ObjectsNode, timers::now_ms};

/// A little over what an instance with a small database takes. Larger ones show in the tenant's room.
const INSTANCE_BYTES: i64 = 512 << 10;
/// About what one that is given a vacant place adds all the same.
const WEAR_BYTES: i64 = 64 << 10;
/// A function has these however short memory is.
const LEAST_PLACES: i64 = 64;
/// Long enough for a process that is being ended to go.
const LONGEST_WAIT: Duration = Duration::from_secs(12);
const WAIT_BEFORE_OVERDRAFT: Duration = Duration::from_secs(1);
const WAITING_PAUSE: Duration = Duration::from_millis(10);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// An object that was used more lately would probably have to be opened again.
const LEAST_IDLE: Duration = Duration::from_millis(500);
/// Ending a process resets its objects, so it is not done for fewer of a tenant's alarms, or to free less.
const LEAST_BURST: usize = 128;
const LEAST_FREED_BYTES: u64 = 32 << 20;
/// The next process is ended only once the last one has gone, or has had this long.
const ENDING_PAUSE: Duration = Duration::from_secs(5);
/// How long the account takes to show a change.
const ACCOUNT_LAG: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Openings {
    /// For each version, its objects that are being opened.
    queues: Mutex<HashMap<VersionId, Arc<Queue>>>,
    /// Those that are to be woken for an alarm. Nobody waits for them, so they never overdraw.
    pub alarms: Mutex<HashSet<ObjectKey>>,
}

#[derive(Default)]
struct Queue {
    turn: tokio::sync::Mutex<()>,
    overdraft_turn: tokio::sync::Mutex<()>,
    /// Each [`Place`] holds one of these once more: the first if it was vacant, and the second if it is new.
    reused: Arc<()>,
    added: Arc<()>,
}

impl Queue {
    /// How many places are reused, and how many added.
    fn taken(&self) -> [i64; 2] {
        [&self.reused, &self.added].map(|count| Arc::strong_count(count) as i64 - 1)
    }
}

/// Stands for an object's instance until there is one.
pub struct Place {
    _in_queue: Arc<()>,
    _memory: Claim,
    _in_process: Option<Arc<()>>,
}

impl Place {
    pub fn in_process(self, host: &Host) -> Self {
        Self { _in_process: Some(host.runner.expect_instance()), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Places {
    all: i64,
    free: i64,
    /// The vacant ones that nobody has taken.
    reusable: i64,
}

impl Places {
    /// The memory of the added places is already missing from the room.
    fn new(used: i64, vacant: i64, [reused, added]: [i64; 2], room_bytes: i64) -> Self {
        let all = (used + vacant + added + room_bytes / INSTANCE_BYTES).max(LEAST_PLACES);
        Self { all, free: all - used - reused - added, reusable: vacant - reused }
    }

    fn of(node: &ObjectsNode, tenant: TenantId, version: VersionId) -> Self {
        let taken = node.openings.queues.lock().get(&version).map_or([0, 0], |queue| queue.taken());
        let (used, vacant) = node.hosts.runtimes.instances_of(version);
        let runtimes = &node.hosts.runtimes;
        let room = runtimes.room_for(tenant);
        let vacant = if room < 0 && runtimes.is_past(Mark::Full) { 0 } else { vacant };
        Self::new(used as i64, vacant as i64, taken, room)
    }

    /// How many objects should leave, so that the next ones needn't wait.
    fn shortfall(self) -> usize {
        (self.all / 8 - self.free).max(0) as usize
    }
}

pub fn is_short(node: &ObjectsNode, tenant: TenantId, version: VersionId) -> bool {
    Places::of(node, tenant, version).shortfall() > 0
}

pub fn is_half_taken(node: &ObjectsNode, tenant: TenantId, version: VersionId) -> bool {
    let Places { all, free, .. } = Places::of(node, tenant, version);
    free < all / 2
}

pub async fn take(
    node: &ObjectsNode,
    key: &ObjectKey,
    tenant: TenantId,
    version: VersionId,
) -> Result<Place, Refusal> {
    let queue = node.openings.queues.lock().entry(version).or_default().clone();
    let runtimes = &node.hosts.runtimes;
    let place = |is_reused| {
        let (count, bytes) =
            if is_reused { (&queue.reused, WEAR_BYTES) } else { (&queue.added, INSTANCE_BYTES) };
        Place { _in_queue: count.clone(), _memory: runtimes.claim(tenant, bytes as u64), _in_process: None }
    };
    let in_turn = async {
        let _first = queue.turn.lock().await;
        loop {
            let places = Places::of(node, tenant, version);
            if places.free > 0 {
                // While there is room, the choice of a process takes no heed of vacant places.
                return place(places.reusable > 0 && !runtimes.has_room());
            }
            runtimes.want_room();
            sleep(WAITING_PAUSE).await;
        }
    };
    let overdraft = async {
        sleep(WAIT_BEFORE_OVERDRAFT).await;
        if node.openings.alarms.lock().contains(key) {
            return std::future::pending().await;
        }
        let _first = queue.overdraft_turn.lock().await;
        // One goes in each pause, since an object may take more than it claims.
        sleep(if runtimes.is_past(Mark::SlowOverdraft) { ACCOUNT_LAG } else { WAITING_PAUSE }).await;
        while runtimes.is_past(Mark::AllWait) {
            sleep(WAITING_PAUSE).await;
        }
        place(false)
    };
    tokio::select! {
        biased;
        place = in_turn => Ok(place),
        place = overdraft => Ok(place),
        () = sleep(LONGEST_WAIT) => Err(Refusal::Overloaded),
    }
}

pub async fn keep(node: &ObjectsNode) {
    tokio::join!(free_places(node), end_wasteful_processes(node), giving_way::answer_notices(node));
}

async fn end_wasteful_processes(node: &ObjectsNode) {
    loop {
        sleep(ACCOUNT_LAG).await;
        if node.hosts.runtimes.should_trim()
            && let Some(host) = end_most_wasteful(node)
        {
            _ = timeout(ENDING_PAUSE, host.ended()).await;
        }
    }
}

async fn free_places(node: &ObjectsNode) {
    let runtimes = &node.hosts.runtimes;
    let mut for_timers = HashMap::new();
    for round in (0..10).cycle() {
        sleep(LOOK_EVERY).await;
        let is_tight = !runtimes.has_room();
        if round > 0 && !is_tight {
            continue;
        }
        let mut by_version = HashMap::<_, Vec<_>>::new();
        for host in node.hosts.all().into_iter().filter(|host| !host.runner.is_winding_down()) {
            by_version.entry((host.version.tenant, host.version.id)).or_default().push(host);
        }
        if round == 0 {
            let is_used = |queue: &Arc<Queue>| Arc::strong_count(queue) > 1 || queue.taken() != [0, 0];
            node.openings.queues.lock().retain(|_, queue| is_used(queue));
            for_timers = forestall_alarms(node, &by_version, for_timers);
        }
        let evictions = by_version
            .iter()
            .map(|(&(tenant, version), hosts)| evict(hosts, Places::of(node, tenant, version)));
        if is_tight {
            join_all(evictions).await;
        }
    }
}

async fn evict(hosts: &[Arc<Host>], places: Places) {
    let count = places.shortfall();
    if count == 0 {
        return;
    }
    let resting = hosts.iter().flat_map(|host| host.intake().resting(now_ms()));
    let resting =
        Vec::from_iter(resting.filter_map(|(grant, worked)| Some((Weak::upgrade(&grant)?, worked))));
    let leaving = resting.iter().filter(|(grant, _)| grant.is_leaving()).count();
    let mut idle = Vec::from_iter(resting.iter().filter_map(|(grant, worked)| {
        let (called, working) = (grant.idle_since()?, grant.found_working());
        let is_cut = working.is_some() && places.free <= 0 && called.elapsed() >= WORK_PATIENCE;
        let since = if is_cut { called } else { called.max(working.unwrap_or(called)).max(*worked) };
        (since.elapsed() >= LEAST_IDLE).then_some(((is_cut, since), grant))
    }));
    idle.sort_unstable_by_key(|(order, _)| *order);
    let evicted = idle.iter().filter(|((is_cut, _), grant)| match is_cut {
        true => grant.leave_if_idle_for(LEAST_IDLE),
        false => grant.try_leaving_if_idle_for(LEAST_IDLE),
    });
    let evicted = evicted.take(count.saturating_sub(leaving)).count();
    counter!("leasehold_object_evictions_total").increment(evicted as u64);
}

/// The memory that a process's timers will take.
struct ForTimers {
    claim: Claim,
    /// As foreseen a second ago. Those timers may be firing now, so the claim covers them too.
    last_bytes: u64,
}

/// Claims memory for the timers that are about to fire, or ends their process if there is none. Call it each second.
fn forestall_alarms(
    node: &ObjectsNode,
    by_version: &HashMap<(TenantId, VersionId), Vec<Arc<Host>>>,
    mut before: HashMap<ProcessId, ForTimers>,
) -> HashMap<ProcessId, ForTimers> {
    let runtimes = &node.hosts.runtimes;
    let hosts = by_version.values().flatten().filter_map(|host| Some((host, host.started()?.id())));
    let mut bursts =
        Vec::from_iter(hosts.map(|(host, id)| (host.intake().timers().coming_burst(now_ms()), host, id)));
    bursts.retain(|(burst, _, id)| *burst > 0 || before.get(id).is_some_and(|it| it.last_bytes > 0));
    bursts.sort_unstable_by_key(|(burst, ..)| *burst);
    let (mut claims, mut allowed) = (HashMap::new(), HashMap::<TenantId, usize>::new());
    for (burst, host, id) in bursts {
        let tenant = host.version.tenant;
        // Only its own vacant places help a process, and not all of their memory is used again.
        let bytes = burst.saturating_sub(host.runner.vacancies() / 2) as u64 * INSTANCE_BYTES as u64;
        let none = || ForTimers { claim: runtimes.claim(tenant, 0), last_bytes: 0 };
        let ForTimers { mut claim, last_bytes } = before.remove(&id).unwrap_or_else(none);
        let (more, allowed) = (bytes.saturating_sub(claim.bytes()), allowed.entry(tenant).or_default());
        if *allowed + burst >= LEAST_BURST && more.cast_signed() > runtimes.room_for(tenant).max(0) {
            end(host, "more of its alarms are about to fire than fit in memory");
            continue;
        }
        *allowed += burst;
        claim.resize(bytes.max(last_bytes));
        claims.insert(id, ForTimers { claim, last_bytes: bytes });
    }
    claims
}

/// Spares any process with a socket or lasting work, which would be cut.
fn end_most_wasteful(node: &ObjectsNode) -> Option<Arc<Host>> {
    let memory_bytes = |host: &Host| host.started().map_or(0, Process::memory_bytes);
    // Many small processes can use up the budget between them.
    let least_bytes = if node.hosts.runtimes.is_past(Mark::Full) { 0 } else { LEAST_FREED_BYTES };
    let mut hosts = node.hosts.all();
    hosts.retain(|host| {
        let many = host.runner.instances() + LEAST_PLACES as usize;
        // Each object that leaves also leaves some tens of kilobytes behind, which no other can use.
        let is_worn =
            host.runner.seats_ever() > 2 * many && node.hosts.runtimes.room_for(host.version.tenant) < 0;
        (host.runner.vacancies() > many || is_worn)
            && memory_bytes(host) >= least_bytes
            && !host.runner.is_winding_down()
    });
    hosts.first()?;
    let grants = Vec::from_iter(node.grants.lock().values().cloned());
    let spared = HashSet::<_>::from_iter(grants.iter().filter_map(|grant| grant.process_if_held_open()));
    hosts.retain(|host| host.started().is_some_and(|process| !spared.contains(&process.id())));
    let host = hosts.into_iter().max_by_key(|host| memory_bytes(host))?;
    end(&host, "memory is short, and most of its objects are asleep or have left");
    Some(host)
}

fn end(host: &Host, reason: &str) {
    tracing::info!(function = host.version.function_name, reason, "ending an object process");
    counter!("leasehold_object_processes_ended_for_memory_total").increment(1);
    host.runner.wind_down();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_a_function_already_has_is_used_again() {
        let places = |used, vacant, room: i64| Places::new(used, vacant, [10, 0], room * INSTANCE_BYTES);
        assert_eq!(places(100, 700, 0), Places { all: 800, free: 690, reusable: 690 });
        assert_eq!(
            [places(100, 0, 700), places(790, 10, 0), places(800, 0, -400)].map(Places::shortfall),
            [0, 100, 460]
        );
        assert_eq!(places(0, 0, -1000).free, LEAST_PLACES - 10);
    }

    #[test]
    fn a_new_place_is_missing_once_from_its_opening_to_its_measuring() {
        let free = |used, added| Places::new(used, 0, [0, added], 900 * INSTANCE_BYTES).free;
        assert_eq!([free(0, 100), free(100, 0)], [900, 900]);
    }
}
