//! Where a function that is cold on this node should run.
//!
//! A process costs megabytes, so 300 nodes can't each run 30,000 functions. Every node ranks the
//! nodes of the tenant's group in the same order for a function, and uses as many of the first as
//! the function's traffic needs. No node tells another what it runs.
//!
//! The region's other nodes rank next. Otherwise, when a group's nodes are lost, every node that a
//! request enters would start its function, just when the heirs need their cores.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_control::{Member, Node};
use leasehold_model::FunctionId;
use leasehold_runtime::Runtimes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::resolve::Target;

const WINDOW: Duration = Duration::from_secs(10);
/// A function gets one more home for each so many requests a second, cluster-wide.
const RATE_PER_HOME: f64 = 200.0;
/// A function that is this busy on one node earns a process there, which saves the hop.
const RATE_FOR_OWN_PROCESS: f64 = 10.0;
/// A node with fewer processes than this starts another rather than depend on a second node.
const FEW_PROCESSES: usize = 32;
/// How many homes are tried before the request is run here after all.
const TRIES: usize = 2;

#[derive(Default)]
struct Counts {
    since: Option<Instant>,
    now: HashMap<FunctionId, u32>,
    before: HashMap<FunctionId, u32>,
    cluster_nodes: usize,
}

#[derive(Default)]
pub(crate) struct Homes(Mutex<Counts>);

impl Homes {
    /// The nodes to try in turn. With none, or none that answers, the request runs here.
    pub fn elsewhere(&self, member: &Member, target: &Target, runtimes: &Runtimes) -> Vec<Arc<Node>> {
        let mut nodes = member.nodes_of(target.tenant.group);
        let is_here = |node: &Arc<Node>| node.address == *member.address();
        let (rate, cluster_nodes) = self.count(member, target.function);
        let near_its_objects = nodes.iter().any(|node| node.region == member.config().region);
        let earns_process = near_its_objects && rate >= RATE_FOR_OWN_PROCESS;
        let costs_little = nodes.iter().any(is_here) && runtimes.process_count() < FEW_PROCESSES;
        let ran_here = || runtimes.runs_other_version(target.function, target.version);
        // A process needs a folder for its sockets.
        if runtimes.has_room() && !member.has_bad_disk() && (earns_process || costs_little || ran_here()) {
            return Vec::new();
        }
        // By name, so that a node keeps its functions across a restart.
        let seed = xxh3_64_with_seed(&target.function.0, 0);
        let rank = |node: &Arc<Node>| xxh3_64_with_seed(node.name.as_bytes(), seed);
        nodes.sort_by_cached_key(rank);
        let wanted = (rate * cluster_nodes as f64 / RATE_PER_HOME) as usize + 1;
        let homes = wanted.min(nodes.len().max(1));
        // A busy function would swamp one stand-in, so it runs wherever its requests enter.
        if nodes.len() < TRIES && wanted == 1 {
            let mut others = member.nodes_in_region();
            others.retain(|other| nodes.iter().all(|node| node.incarnation != other.incarnation));
            others.sort_by_cached_key(rank);
            nodes.extend(others);
        }
        if nodes.is_empty() || nodes[..homes].iter().any(is_here) {
            return Vec::new();
        }
        nodes.swap(0, rand::random_range(..homes));
        nodes.into_iter().take(TRIES).take_while(|node| !is_here(node)).collect()
    }

    /// Counts a request. Returns the function's rate on this node before it, and the cluster's size.
    fn count(&self, member: &Member, function: FunctionId) -> (f64, usize) {
        let mut counts = self.0.lock();
        if counts.since.is_none_or(|since| since.elapsed() > WINDOW) {
            let before = std::mem::take(&mut counts.now);
            let cluster_nodes = member.nodes().len();
            *counts = Counts { since: Some(Instant::now()), now: HashMap::new(), before, cluster_nodes };
        }
        let before = counts.before.get(&function).copied().unwrap_or(0);
        let now = counts.now.entry(function).or_default();
        let seen = before.max(std::mem::replace(now, *now + 1));
        (f64::from(seen) / WINDOW.as_secs_f64(), counts.cluster_nodes)
    }
}
