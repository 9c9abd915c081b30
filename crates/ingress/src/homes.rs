//! On which node a request should run.
//!
//! It runs here if its function is warm here. But a process costs megabytes, so 300 nodes can't each
//! run 30,000 functions. Every node ranks the nodes of the tenant's group in the same order for a
//! function, and uses as many of the first as the function's traffic needs. No node tells another what it runs.
//!
//! The region's other nodes rank next. Otherwise, when a group's nodes are lost, every node that a
//! request enters would start its function, just when the heirs need their cores. For the same reason, retries stay
//! with the node that stood in.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_control::Node;
use leasehold_member::Member;
use leasehold_model::{FunctionId, GroupId, VersionId};
use leasehold_runtime::Runtimes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::resolve::Target;

const WINDOW: Duration = Duration::from_secs(10);
/// A function's rate is timed over its last requests. At 100 a second on a node, so many take a quarter of a second.
const TIMED_REQUESTS: usize = 24;
/// For this long after one of its requests has failed, a function's rate may be mostly retries. Clients that time out fail in waves.
const RETRIED_WITHIN: Duration = Duration::from_secs(3);
/// A function gets one more home for each so many requests a second.
const RATE_PER_HOME: f64 = 200.0;
/// A function that is this busy on one node earns a process there, which saves the hop.
const RATE_FOR_OWN_PROCESS: f64 = 10.0;
/// A node starts this many functions rather than have their requests depend on a second node.
const FEW_PROCESSES: usize = 32;
/// How many homes are tried before the request is run here after all.
const TRIES: usize = 2;
/// The same, for a node that has lost a cut.
const DETOURS: usize = 3;

/// A function's requests a second.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    here: f64,
    /// If every node of this region gets as many. Most of a tenant's traffic enters in one.
    everywhere: f64,
    has_retries: bool,
}

#[derive(Default)]
struct Known {
    /// When its last requests came, within the window.
    arrivals: VecDeque<Instant>,
    last_failure: Option<Instant>,
    /// The other node that last took one of its requests.
    home: Option<Arc<Node>>,
}

impl Known {
    /// Counts a request, and gives the requests a second before it.
    fn count(&mut self, now: Instant) -> f64 {
        while self.arrivals.pop_front_if(|at| now - *at > WINDOW).is_some() {}
        let requests = self.arrivals.len();
        let period = self.arrivals.pop_front_if(|_| requests == TIMED_REQUESTS).map_or(WINDOW, |at| now - at);
        self.arrivals.push_back(now);
        // A crowd that comes all at once says little of the next second.
        requests as f64 / period.as_secs_f64().max(0.02)
    }
}

/// A client's request, from its arrival. It has failed unless it is [answered](Self::answered).
pub(crate) struct Attempt<'a> {
    homes: &'a Homes,
    function: FunctionId,
    group: GroupId,
    pub rate: Rate,
}

impl Attempt<'_> {
    pub fn answered(self, member: &Member) {
        member.count_answer(self.group);
        std::mem::forget(self);
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let mut functions = self.homes.functions.lock();
        functions.known.entry(self.function).and_modify(|known| known.last_failure = Some(Instant::now()));
    }
}

#[derive(Default)]
struct Functions {
    since: Option<Instant>,
    known: HashMap<FunctionId, Known>,
    region_nodes: usize,
    /// The functions that were started here only so that their requests need no other node.
    kept_here: HashMap<FunctionId, VersionId>,
}

#[derive(Default)]
pub(crate) struct Homes {
    functions: Mutex<Functions>,
}

impl Functions {
    fn turn_window(&mut self, member: &Member) {
        if self.since.is_none_or(|since| since.elapsed() > WINDOW) {
            (self.since, self.region_nodes) = (Some(Instant::now()), member.nodes_in_region().len());
            self.known.retain(|_, known| known.arrivals.back().is_some_and(|at| at.elapsed() <= WINDOW));
        }
    }
}

/// By name, so that a node keeps its functions across a restart.
fn rank_for(target: &Target) -> impl Fn(&Arc<Node>) -> u64 + Copy + use<> {
    let seed = xxh3_64_with_seed(&target.function.0, 0);
    move |node| xxh3_64_with_seed(node.name.as_bytes(), seed)
}

/// The nodes to try in turn from one that is not ready, if some that serve are silent here. The leader drains one end
/// of each link that is down, so those that serve reach each other. Only the first few in rank are tried, since
/// a node that is cut from all should soon run its requests itself.
pub(crate) fn detours(member: &Member, target: &Target) -> Vec<Arc<Node>> {
    let mut nodes = [member.nodes_in_region(), member.nodes_of(target.tenant.group)].concat();
    if nodes.iter().all(|node| member.is_answering(&node.address)) {
        return Vec::new();
    }
    nodes.retain(|node| node.address != *member.address());
    nodes.sort_by_cached_key(rank_for(target));
    nodes.dedup_by_key(|node| node.incarnation);
    nodes.truncate(DETOURS);
    nodes
}

impl Homes {
    /// Counts a client's request, for its function here and for its group's placement.
    pub fn arrive(&self, member: &Member, target: &Target) -> Attempt<'_> {
        let (function, group) = (target.function, target.tenant.group);
        member.count_request(group);
        let (mut functions, now) = (self.functions.lock(), Instant::now());
        functions.turn_window(member);
        let known = functions.known.entry(function).or_default();
        let (here, has_retries) =
            (known.count(now), known.last_failure.is_some_and(|at| now - at < RETRIED_WITHIN));
        let rate = Rate { here, everywhere: here * functions.region_nodes as f64, has_retries };
        Attempt { homes: self, function, group, rate }
    }

    pub fn note_home(&self, function: FunctionId, home: &Arc<Node>) {
        self.functions.lock().known.entry(function).and_modify(|known| known.home = Some(home.clone()));
    }

    /// The nodes to try in turn, for a function that is cold here. With none, or none that answers, it starts here.
    pub fn elsewhere(
        &self,
        member: &Member,
        target: &Target,
        rate: Rate,
        runtimes: &Runtimes,
    ) -> Vec<Arc<Node>> {
        let mut nodes = self.ranked(member, target, rate, runtimes);
        if rate.has_retries
            && rate.everywhere < RATE_PER_HOME
            && let Some(home) =
                self.functions.lock().known.get(&target.function).and_then(|it| it.home.clone())
            && !member.has_departed(home.incarnation)
        {
            nodes.retain(|node| node.address != home.address);
            nodes.insert(0, home);
        }
        nodes
    }

    fn ranked(&self, member: &Member, target: &Target, rate: Rate, runtimes: &Runtimes) -> Vec<Arc<Node>> {
        let mut nodes = member.nodes_of(target.tenant.group);
        let is_here = |node: &Arc<Node>| node.address == *member.address();
        let is_near = nodes.iter().any(|node| node.region == member.config().region);
        let costs_little = || (is_near || nodes.is_empty()) && self.keep_here(target, runtimes);
        let earns_process = is_near && rate.here >= RATE_FOR_OWN_PROCESS && !rate.has_retries;
        let ran_here = || runtimes.runs_other_version(target.function, target.version);
        let can_start = member.can_start_processes() && !runtimes.is_exhausted_for(target.tenant.id);
        if runtimes.has_room() && can_start && (earns_process || ran_here() || costs_little()) {
            if !runtimes.is_starting(target.version) { metrics::counter!("leasehold_trace_total", "why" => if earns_process { "start:rate" } else { "start:few" }).increment(1); }
            return Vec::new();
        }
        let is_able = |node: &Arc<Node>| can_start || !is_here(node);
        nodes.retain(is_able);
        let rank = rank_for(target);
        nodes.sort_by_cached_key(rank);
        let wanted = (rate.everywhere / RATE_PER_HOME) as usize + 1;
        // From another region a request is best taken to the objects' nodes, however few they are.
        let may_spread = is_near || nodes.is_empty();
        let homes = if may_spread { wanted } else { wanted.min(nodes.len()) };
        if nodes.len() < homes.max(TRIES) {
            let mut others = member.nodes_in_region();
            others.retain(|other| {
                is_able(other) && nodes.iter().all(|node| node.incarnation != other.incarnation)
            });
            others.sort_by_cached_key(rank);
            nodes.extend(others);
        }
        let homes = homes.min(nodes.len());
        if nodes.is_empty() || nodes[..homes].iter().any(is_here) {
            if !runtimes.is_starting(target.version) { metrics::counter!("leasehold_trace_total", "why" => if homes > 1 { "start:wide" } else { "start:home" }).increment(1); }
            return Vec::new();
        }
        nodes.swap(0, rand::random_range(..homes));
        nodes.into_iter().take(TRIES).take_while(|node| !is_here(node)).collect()
    }

    /// Takes one of the few places for a process, if the function has one or one is free.
    fn keep_here(&self, target: &Target, runtimes: &Runtimes) -> bool {
        let Functions { known, kept_here, .. } = &mut *self.functions.lock();
        // One that was asked for lately may still be starting.
        let is_wanted = |function: &FunctionId| known.contains_key(function);
        if kept_here.len() >= FEW_PROCESSES {
            kept_here.retain(|function, version| is_wanted(function) || runtimes.is_warm(*version));
        }
        let has_place = kept_here.len() < FEW_PROCESSES || kept_here.contains_key(&target.function);
        kept_here.extend(has_place.then_some((target.function, target.version)));
        has_place
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_shows_within_a_quarter_of_a_second_and_is_soon_forgotten() {
        let (mut known, start) = (Known::default(), Instant::now());
        let mut at = |millis: u64| known.count(start + Duration::from_millis(millis)).round();
        assert!((0..50).all(|second| at(second * 1000) <= 1.0));
        assert_eq!((0..25).map(|step| at(50_000 + 10 * step)).fold(0.0, f64::max), 100.0);
        assert_eq!([at(53_000), at(64_000)], [8.0, 0.0]);
    }
}
