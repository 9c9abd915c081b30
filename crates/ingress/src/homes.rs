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
use rand::seq::IteratorRandom;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::resolve::Target;

const WINDOW: Duration = Duration::from_secs(10);
/// A function gets one more home for each so many requests a second, cluster-wide.
const RATE_PER_HOME: f64 = 200.0;
/// From this many, it may have a process on one more node, for when a home is full.
const RATE_FOR_SPARE: f64 = 50.0;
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

/// How much a function is used, judging by the requests that enter at this node.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    rate_here: f64,
    cluster_rate: f64,
}

impl Demand {
    /// The nodes to try in turn. With none, or none that answers, the request runs here.
    pub fn elsewhere(self, member: &Member, target: &Target, runtimes: &Runtimes) -> Vec<Arc<Node>> {
        let mut nodes = member.nodes_of(target.tenant.group);
        let is_here = |node: &Arc<Node>| node.address == *member.address();
        let near_its_objects = nodes.iter().any(|node| node.region == member.config().region);
        let earns_process = near_its_objects && self.rate_here >= RATE_FOR_OWN_PROCESS;
        let costs_little = nodes.iter().any(is_here) && runtimes.process_count() < FEW_PROCESSES;
        if runtimes.has_room() && (earns_process || costs_little) {
            return Vec::new();
        }
        rank(&mut nodes, target.function);
        let wanted = self.homes();
        let homes = wanted.min(nodes.len().max(1));
        // A busy function would swamp one stand-in, so it runs wherever its requests enter.
        if nodes.len() < TRIES && wanted == 1 {
            let mut others = member.nodes_in_region();
            others.retain(|other| nodes.iter().all(|node| node.incarnation != other.incarnation));
            rank(&mut others, target.function);
            nodes.extend(others);
        }
        if nodes.is_empty() || nodes[..homes].iter().any(is_here) {
            return Vec::new();
        }
        nodes.swap(0, rand::random_range(..homes));
        nodes.into_iter().take(TRIES).take_while(|node| !is_here(node)).collect()
    }

    /// Any of the function's homes or the node that ranks next, if it is worth another process.
    pub fn spare(self, member: &Member, target: &Target) -> Option<Arc<Node>> {
        if self.cluster_rate < RATE_FOR_SPARE {
            return None;
        }
        let mut nodes = member.nodes_of(target.tenant.group);
        rank(&mut nodes, target.function);
        nodes.into_iter().take(self.homes() + 1).choose(&mut rand::rng())
    }

    fn homes(self) -> usize {
        (self.cluster_rate / RATE_PER_HOME) as usize + 1
    }
}

/// By name, so that a node keeps its functions across a restart.
fn rank(nodes: &mut [Arc<Node>], function: FunctionId) {
    let seed = xxh3_64_with_seed(&function.0, 0);
    nodes.sort_by_cached_key(|node| xxh3_64_with_seed(node.name.as_bytes(), seed));
}

impl Homes {
    /// Counts a request, and returns the demand before it.
    pub fn count(&self, member: &Member, function: FunctionId) -> Demand {
        let mut counts = self.0.lock();
        if counts.since.is_none_or(|since| since.elapsed() > WINDOW) {
            let before = std::mem::take(&mut counts.now);
            let cluster_nodes = member.nodes().len();
            *counts = Counts { since: Some(Instant::now()), now: HashMap::new(), before, cluster_nodes };
        }
        let before = counts.before.get(&function).copied().unwrap_or(0);
        let now = counts.now.entry(function).or_default();
        let seen = before.max(std::mem::replace(now, *now + 1));
        let rate_here = f64::from(seen) / WINDOW.as_secs_f64();
        Demand { rate_here, cluster_rate: rate_here * counts.cluster_nodes as f64 }
    }
}
