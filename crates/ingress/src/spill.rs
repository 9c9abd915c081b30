//! Hands some of a busy node's stateless work to nodes that have processor time to spare.
//!
//! A load balancer gives every node the same requests, but the owner of a hot object also serves
//! all of that object's calls, and no move of shards can split those. Stateless work can run
//! anywhere. So a node that is nearly full sends a share of its requests to each less busy node of
//! the tenant's group, and adjusts that share until the two are about equally busy.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::body::{Body, HttpBody};
use http::Request;
use leasehold_control::Node;
use leasehold_model::Address;
use leasehold_runtime::Runtimes;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use crate::{Ingress, processors::Processors, resolve::Target};

/// How often the processors are read.
const READ_EVERY: Duration = Duration::from_millis(100);
/// How often another node is asked how busy it is. Its answer is trusted for a little longer.
const ASK_EVERY: Duration = Duration::from_millis(70);
/// A share that has not been used for this long starts again from nothing.
const FORGET_AFTER: Duration = Duration::from_secs(5);
/// Spilling aims no lower than this share of the processors, where queues are still short.
const COMFORTABLE: f64 = 0.75;
/// The node and its runtimes must use this share themselves, or spilling would free nothing.
const LEAST_OWN: f64 = 0.5;
/// A smaller difference between two nodes doesn't pay for the hop.
const MARGIN: f64 = 0.04;
/// How far one answer moves a share, for each unit of difference. It settles in about two seconds.
const GAIN: f64 = 0.15;
/// Forwarding a request costs about as much as running a trivial one.
const LEAST_CPU_SECONDS: f64 = 400e-6;
/// A quieter function is not worth a process on another node.
const LEAST_RATE: f64 = 50.0;
const MOST_BODY_BYTES: u64 = 64 << 10;

/// The recent use of the node's processors, as shares of them all.
#[derive(Clone, Copy, Default)]
struct Strain {
    busy: f64,
    /// By the node and its runtimes.
    own: f64,
    cpu_seconds_a_request: f64,
}

struct Gauge {
    processors: Processors,
    requests: u32,
    strain: Strain,
}

/// The chance that a request which draws this node is sent to it.
struct Share {
    chance: f64,
    asked: Instant,
}

pub(crate) struct Spill {
    gauge: Mutex<Gauge>,
    shares: Mutex<HashMap<Address, Share>>,
}

impl Default for Spill {
    fn default() -> Self {
        let gauge = Gauge { processors: Processors::now(), requests: 0, strain: Strain::default() };
        Self { gauge: gauge.into(), shares: Mutex::default() }
    }
}

impl Spill {
    /// The share of this node's processors that is in use, for the nodes that ask.
    pub fn busy(&self, runtimes: &Runtimes) -> f64 {
        self.strain(runtimes, 0).busy
    }

    fn strain(&self, runtimes: &Runtimes, new_requests: u32) -> Strain {
        let mut gauge = self.gauge.lock();
        gauge.requests += new_requests;
        let age = gauge.processors.age();
        if age >= READ_EVERY {
            let usage = gauge.processors.advance(Processors::now());
            let own_cores = usage.node_cores + runtimes.busy_cores();
            let requests = std::mem::take(&mut gauge.requests).max(1);
            // The kernel counts in hundredths of a second, so one reading is rough.
            let weight = (age.div_duration_f64(READ_EVERY) / 3.0).min(1.0);
            let strain = &mut gauge.strain;
            strain.busy += weight * (usage.busy - strain.busy);
            strain.own += weight * (own_cores / usage.cores - strain.own);
            strain.cpu_seconds_a_request = own_cores * age.as_secs_f64() / f64::from(requests);
        }
        gauge.strain
    }

    /// The node's share, and whether it is time to ask it again.
    fn share_of(&self, node: &Address) -> (f64, bool) {
        let (now, mut shares) = (Instant::now(), self.shares.lock());
        if let Some(share) = shares.get(node).filter(|share| now < share.asked + ASK_EVERY) {
            return (share.chance, false);
        }
        shares.retain(|_, share| now < share.asked + FORGET_AFTER);
        let share = shares.entry(node.clone()).or_insert(Share { chance: 0.0, asked: now });
        share.asked = now;
        (share.chance, true)
    }
}

/// The next share for a node, given how busy this one and that one are.
fn adjusted(chance: f64, here: f64, there: f64) -> f64 {
    (chance + GAIN * (here - COMFORTABLE.max(there + MARGIN))).clamp(0.0, 1.0)
}

impl Ingress {
    /// The node that should run this request instead, if any. It never waits.
    pub(crate) fn spill_to(self: &Arc<Self>, target: &Target, request: &Request<Body>) -> Option<Arc<Node>> {
        let strain = self.spill.strain(&self.runtimes, 1);
        let is_small = request.body().size_hint().upper().is_some_and(|bytes| bytes <= MOST_BODY_BYTES);
        let could_help = strain.own >= LEAST_OWN && strain.cpu_seconds_a_request >= LEAST_CPU_SECONDS;
        if !is_small || !could_help || self.homes.count(&self.member, target.function).0 < LEAST_RATE {
            return None;
        }
        let is_neighbour = |node: &Arc<Node>| {
            node.region == self.member.config().region && node.address != *self.member.address()
        };
        let nodes = self.member.nodes_of(target.tenant.group).into_iter();
        let node = nodes.filter(is_neighbour).choose(&mut rand::rng())?;
        let (chance, is_stale) = self.spill.share_of(&node.address);
        if is_stale && (chance > 0.0 || strain.busy > COMFORTABLE) {
            let (ingress, address) = (self.clone(), node.address.clone());
            tokio::spawn(async move {
                let there = ingress.forwarder.ask(&address).await;
                if let Some(share) = ingress.spill.shares.lock().get_mut(&address) {
                    share.chance = there.map_or(0.0, |there| adjusted(share.chance, strain.busy, there));
                }
            });
        }
        (rand::random_bool(chance) && self.forwarder.opinion(&node.address) == Some(true)).then_some(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How busy two nodes are after ten seconds, if all the requests of the first make up `movable`.
    fn settled(here: f64, there: f64, movable: f64) -> (f64, f64) {
        let (mut chance, mut seen) = (0.0, (here, there));
        for _ in 0..140 {
            chance = adjusted(chance, seen.0, seen.1);
            let now = ((here - chance * movable).min(1.0), (there + 1.2 * chance * movable).min(1.0));
            seen = (seen.0 + (now.0 - seen.0) / 4.0, seen.1 + (now.1 - seen.1) / 4.0);
        }
        seen
    }

    #[test]
    fn a_full_node_evens_out_with_its_neighbour() {
        let (here, there) = settled(1.05, 0.7, 0.4);
        assert!((here - there - MARGIN).abs() < 0.01, "{here} {there}");
    }

    #[test]
    fn no_more_is_spilled_than_helps() {
        assert!((settled(0.95, 0.1, 0.4).0 - COMFORTABLE).abs() < 0.01);
        for (here, there) in [(0.7, 0.1), (0.9, 0.88), (1.0, 1.0)] {
            assert_eq!(settled(here, there, 0.4), (here, there));
        }
    }
}
