//! Which few nodes may run a function.
//!
//! A process costs megabytes, so 300 nodes can't each run 30,000 functions. Every node ranks the nodes of the tenant's
//! group in the same order for a function, and the region's other nodes after them. The first are its *homes*, as many
//! as its [traffic](super::traffic) needs, and the next two stand in for them.
//!
//! Only a node that is down leaves that order. One that is merely slow keeps its place, or overflow would walk down the whole region.

use std::{sync::Arc, time::Instant};

use leasehold_control::Node;
use rand::seq::SliceRandom;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Rate, Routing};
use crate::resolve::Target;

/// How many nodes one request may be offered to.
const TRIES: usize = 3;

/// Where a request may run.
#[derive(Clone)]
pub(super) enum Site {
    Here,
    At(Arc<Node>),
}

pub(super) struct Homes {
    /// The best first.
    pub sites: Vec<Site>,
    /// A node that is none of those, but may still have a process, as the owner before a move has.
    pub former: Option<Arc<Node>>,
    /// How many homes the first was drawn from, if there are nodes for more.
    pub may_widen: Option<usize>,
}

/// By name, so that a node keeps its functions across a restart.
fn rank_for(target: &Target) -> impl Fn(&Arc<Node>) -> u64 + Copy + use<> {
    let seed = xxh3_64_with_seed(&target.function.0, 0);
    move |node| xxh3_64_with_seed(node.name.as_bytes(), seed)
}

impl Routing {
    pub(super) fn is_here(&self, node: &Node) -> bool {
        node.address == *self.member.address()
    }

    pub(super) fn is_near(&self, node: &Node) -> bool {
        node.region == self.member.config().region
    }

    pub(super) fn is_down(&self, node: &Node) -> bool {
        self.shunned.has(&node.address) || !self.member.is_answering(&node.address)
    }

    pub(super) fn can_start(&self, target: &Target) -> bool {
        self.member.can_start_processes() && !self.runtimes.is_exhausted_for(target.tenant.id)
    }

    /// Whether the function is warm here, or should be.
    pub(super) fn belongs_here(&self, target: &Target, rate: Rate) -> bool {
        let runtimes = &self.runtimes;
        if runtimes.is_warm(target.version) {
            return true;
        }
        let owners = self.member.nodes_of(target.tenant.group);
        let is_near = owners.iter().any(|node| self.is_near(node));
        let earns_process = is_near && rate.earns_process;
        let ran_here = || runtimes.runs_other_version(target.function, target.version);
        let costs_little = || {
            (is_near || owners.is_empty())
                && self.traffic.keep_here(target, |version| runtimes.is_warm(version))
        };
        runtimes.has_room() && self.can_start(target) && (earns_process || ran_here() || costs_little())
    }

    pub(super) fn homes(&self, target: &Target, rate: Rate, belongs_here: bool) -> Homes {
        let (wanted, last_taker) = self.traffic.homes(target.function, Instant::now());
        let can_start = self.can_start(target);
        let is_able = |node: &Arc<Node>| if self.is_here(node) { can_start } else { !self.is_down(node) };
        let (mut nodes, mut others) =
            (self.member.nodes_of(target.tenant.group), self.member.nodes_in_region());
        let may_spread = nodes.is_empty() || nodes.iter().any(|node| self.is_near(node));
        nodes.retain(is_able);
        others.retain(|other| nodes.iter().all(|node| node.incarnation != other.incarnation));
        // From another region a request is best taken to the objects' nodes, however few they are.
        let most = nodes.len() + if may_spread { others.len() } else { 0 };
        let homes = wanted.min(most).max(1);
        nodes.sort_by_cached_key(rank_for(target));
        others.sort_by_cached_key(rank_for(target));
        let missing = homes.max(TRIES).saturating_sub(nodes.len());
        nodes.extend(others.into_iter().filter(is_able).take(missing));

        let drawn = homes.min(nodes.len());
        let is_home = belongs_here || nodes[..drawn].iter().any(|node| self.is_here(node));
        nodes[..drawn].shuffle(&mut rand::rng());
        let mut former =
            last_taker.filter(|it| !self.member.has_departed(it.incarnation) && !self.is_down(it));
        // Retries stay with the node that stood in, or the heirs would start handlers just when their objects need the cores.
        if rate.has_retries
            && homes == 1
            && let Some(stand_in) = former.take()
        {
            nodes.retain(|node| node.address != stand_in.address);
            nodes.insert(0, stand_in);
        }
        nodes.retain(|node| !(is_home && self.is_here(node)));
        nodes.truncate(TRIES - usize::from(is_home));
        former.take_if(|former| nodes.iter().any(|node| node.address == former.address));
        let site = |node: Arc<Node>| if self.is_here(&node) { Site::Here } else { Site::At(node) };
        let sites = is_home.then_some(Site::Here).into_iter().chain(nodes.into_iter().map(site)).collect();
        Homes { sites, former, may_widen: (homes < most).then_some(homes) }
    }

    /// The nodes to try in turn from one that is not ready, if some that serve are silent here. The leader drains one end
    /// of each link that is down, so those that serve reach each other. Only the first few in rank are tried, since
    /// a node that is cut from all should soon run its requests itself.
    pub(super) fn detours(&self, target: &Target) -> Vec<Arc<Node>> {
        let mut nodes = [self.member.nodes_in_region(), self.member.nodes_of(target.tenant.group)].concat();
        if nodes.iter().all(|node| self.member.is_answering(&node.address)) {
            return Vec::new();
        }
        nodes.retain(|node| !self.is_here(node));
        nodes.sort_by_cached_key(rank_for(target));
        nodes.dedup_by_key(|node| node.incarnation);
        nodes.truncate(TRIES);
        nodes
    }
}
