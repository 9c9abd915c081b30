//! Hands some of a busy node's stateless work to nodes that have processor time to spare.
//!
//! The owner of a hot object serves all of that object's calls, and no move of shards can split those.
//! A node may also be the home of several busy functions by chance. But stateless work can run anywhere.
//! So a request that would run on a nearly full node draws another of its function's nodes, and goes
//! there with a chance that grows with the difference between the two. The node that the request
//! entered decides, so one that was to be forwarded anyway takes no further hop.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use http::Request;
use leasehold_control::Node;

use crate::{Ingress, processors::Usage};

/// Every node acts on the same figures, a little late. Quicker ones would make them swing together.
const SMOOTHING: Duration = Duration::from_secs(2);
/// Spilling aims no lower than this share of the processors, where queues are still short.
const COMFORTABLE: f64 = 0.75;
/// A smaller difference between two nodes is noise.
const MARGIN: f64 = 0.02;
/// The further difference at which every request that draws the other node goes there.
const SPAN: f64 = 0.1;
/// Forwarding a request costs about as much as running a trivial one.
const LEAST_CPU_SECONDS: f64 = 400e-6;
const MOST_BODY_BYTES: u64 = 64 << 10;

/// The recent use of the node's processors.
#[derive(Clone, Copy, Default)]
pub(crate) struct Strain {
    /// As a share of them all.
    pub busy: f64,
    own_cores: f64,
    requests_a_second: f64,
}

impl Strain {
    pub fn after(self, usage: &Usage, requests: u32) -> Self {
        let weight = usage.length.div_duration_f64(SMOOTHING).min(1.0);
        let toward = |old: f64, new: f64| old + weight * (new - old);
        Self {
            busy: toward(self.busy, usage.busy),
            own_cores: toward(self.own_cores, usage.own_cores),
            requests_a_second: toward(
                self.requests_a_second,
                f64::from(requests) / usage.length.as_secs_f64(),
            ),
        }
    }

    /// Whether a request that could run here at once may be worth a hop.
    pub fn would_spill(self, request: &Request<Body>) -> bool {
        self.busy > COMFORTABLE
            && self.own_cores >= LEAST_CPU_SECONDS * self.requests_a_second
            && request.body().size_hint().upper().is_some_and(|bytes| bytes <= MOST_BODY_BYTES)
    }
}

/// That a request leaves a node which is this busy, for one which is that busy.
fn chance(from: f64, to: f64) -> f64 {
    ((from - COMFORTABLE.max(to + MARGIN)) / SPAN).clamp(0.0, 1.0)
}

impl Ingress {
    /// Whether a request should run on `spare`, and not on `usual` or, with none, here.
    pub(crate) async fn spills(&self, usual: Option<&Node>, spare: &Node) -> bool {
        let here = (self.member.address(), &self.member.config().region);
        let (usual, region) = usual.map_or(here, |node| (&node.address, &node.region));
        if *usual == spare.address || *region != spare.region {
            return false;
        }
        let busy = async |node| match node == here.0 {
            true => Some(self.admission.strain().busy),
            false => self.forwarder.busy(node).await,
        };
        let Some(from) = busy(usual).await.filter(|from| *from > COMFORTABLE) else { return false };
        busy(&spare.address).await.is_some_and(|to| rand::random_bool(chance(from, to)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// How busy two nodes are in each tenth of a second from 10 s to 20 s, if the requests that could
    /// leave the first make up `movable` of it. They act on figures that are 0.3 s old.
    fn course(from: f64, to: f64, movable: f64) -> Vec<(f64, f64)> {
        let weight = 0.1 / SMOOTHING.as_secs_f64();
        let mut said = VecDeque::from([(0.0, 0.0); 3]);
        let step = |_| {
            let (last, heard) = (said[2], said.pop_front().unwrap());
            let moved = movable * chance(heard.0, heard.1);
            let now = ((from - moved).min(1.0), (to + 1.2 * moved).min(1.0));
            said.push_back((last.0 + weight * (now.0 - last.0), last.1 + weight * (now.1 - last.1)));
            now
        };
        (0..200).map(step).collect::<Vec<_>>().split_off(100)
    }

    #[test]
    fn a_full_node_evens_out_with_its_neighbour_and_does_not_swing() {
        for (from, to) in course(1.05, 0.7, 0.4) {
            assert!((MARGIN..0.07).contains(&(from - to)), "{from} {to}");
        }
    }

    #[test]
    fn no_more_is_spilled_than_helps() {
        assert!(course(0.95, 0.1, 0.4).iter().all(|(from, _)| (COMFORTABLE..0.8).contains(from)));
        for (from, to) in [(0.7, 0.1), (0.9, 0.89), (1.0, 1.0)] {
            assert!(course(from, to, 0.4).iter().all(|now| *now == (from, to)));
        }
    }
}
