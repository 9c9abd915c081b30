//! Sends some of the requests for a full home to a node that has processor time to spare.
//!
//! A node may be the home of several busy functions by chance, or own a hot object, which no move of
//! shards can split. But stateless work can run anywhere. So a request that is to be forwarded draws
//! another of its function's nodes, and goes there with a chance that grows with the difference between
//! the two. It takes no further hop for that. A request that can run where it entered always does.

use std::time::Duration;

use leasehold_control::Node;

use crate::Ingress;

/// Every node acts on the same figures, a little late. Quicker ones would make them swing together.
const SMOOTHING: Duration = Duration::from_secs(2);
/// Spilling aims no lower than this share of the processors, where queues are still short.
const COMFORTABLE: f64 = 0.75;
/// A smaller difference between two nodes is noise.
const MARGIN: f64 = 0.02;
/// The further difference at which every request that draws the other node goes there.
const SPAN: f64 = 0.1;

/// The share of its processors that a node says is in use, once `busy` of them has been for `length`.
pub(crate) fn smoothed(before: f64, busy: f64, length: Duration) -> f64 {
    before + length.div_duration_f64(SMOOTHING).min(1.0) * (busy - before)
}

/// That a request leaves a node which is this busy, for one which is that busy.
fn chance(from: f64, to: f64) -> f64 {
    ((from - COMFORTABLE.max(to + MARGIN)) / SPAN).clamp(0.0, 1.0)
}

impl Ingress {
    /// Whether a request for `home` should run on `spare`, which may be this node.
    pub(crate) async fn spills(&self, home: &Node, spare: &Node) -> bool {
        if home.address == spare.address || home.region != spare.region {
            return false;
        }
        let from = self.forwarder.busy(&home.address).await;
        let Some(from) = from.filter(|from| *from > COMFORTABLE) else { return false };
        let to = if spare.address == *self.member.address() {
            Some(self.admission.busy())
        } else {
            self.forwarder.busy(&spare.address).await
        };
        to.is_some_and(|to| rand::random_bool(chance(from, to)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// How busy two nodes are in each tenth of a second from 10 s to 20 s, if the requests that could
    /// leave the first make up `movable` of it. They act on figures that are 0.3 s old.
    fn course(from: f64, to: f64, movable: f64) -> Vec<(f64, f64)> {
        let tick = Duration::from_millis(100);
        let mut said = VecDeque::from([(0.0, 0.0); 3]);
        let step = |_| {
            let (last, heard) = (said[2], said.pop_front().unwrap());
            let moved = movable * chance(heard.0, heard.1);
            let now = ((from - moved).min(1.0), (to + 1.2 * moved).min(1.0));
            said.push_back((smoothed(last.0, now.0, tick), smoothed(last.1, now.1, tick)));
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
