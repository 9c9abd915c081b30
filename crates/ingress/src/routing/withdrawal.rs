//! Has a node that lags tell its load balancer, while few others do.
//!
//! Each node has three *witnesses*: those that follow it on a ring of its region. It is out only while all three are in.
//! So at most a quarter of a region is out at once, with no leader to count them. Their answers also tell a node that
//! forwards nothing whether it lags.

use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use futures::future::join_all;
use leasehold_control::Node;
use xxhash_rust::xxh3::xxh3_64;

use super::{Routing, delays::MEMORY, homes::Site, offer::Verdict, search::LARGE_REGION};

const WITNESSES: usize = 3;
/// How often the node looks at its own delay. While that is high, it asks its witnesses as often as keeps their word fresh.
const TICK: Duration = Duration::from_millis(100);
/// A balancer takes seconds to notice, and moves its connections, so a shorter lag is not worth telling.
const WORTH_TELLING: Duration = Duration::from_secs(2);
/// A node that is out has less to do. So it stays out this long after its lag, or it would be in and out at every check.
const STAYS_OUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Withdrawal {
    /// Since when it has lagged at every look.
    lags_since: Option<Instant>,
    until: Option<Instant>,
}

impl Withdrawal {
    /// Whether the node is out. `can_be_spared` is whether its witnesses are all in. One that has had to come back
    /// goes out again only after a further lag.
    fn judge(&mut self, lags: bool, can_be_spared: bool, now: Instant) -> bool {
        self.lags_since = (lags && can_be_spared).then(|| self.lags_since.unwrap_or(now));
        let renewed = self.lags_since.filter(|since| now - *since >= WORTH_TELLING).map(|_| now + STAYS_OUT);
        self.until = renewed.or(self.until).filter(|until| can_be_spared && now < *until);
        self.until.is_some()
    }
}

/// By a hash of their names, since machines with neighbouring names often share a host.
fn witnesses(routing: &Routing) -> Vec<Arc<Node>> {
    let mut ring = routing.member.nodes_in_region();
    ring.sort_by_cached_key(|node| xxh3_64(node.name.as_bytes()));
    let place = ring.iter().position(|node| routing.is_here(node)).filter(|_| ring.len() >= LARGE_REGION);
    place.map_or(Vec::new(), |place| ring.iter().cycle().skip(place + 1).take(WITNESSES).cloned().collect())
}

pub(super) async fn run(routing: Weak<Routing>) {
    let (mut withdrawal, mut is_out) = (Withdrawal::default(), false);
    while let Some(routing) = routing.upgrade() {
        let delay = routing.runtimes.core_delay();
        routing.delays.hear(routing.member.address(), delay, Instant::now());
        if !delay.is_high && !is_out {
            withdrawal = Withdrawal::default();
            tokio::time::sleep(TICK).await;
            continue;
        }
        let witnesses = witnesses(&routing);
        let answers = join_all(witnesses.iter().map(|node| routing.ask(node, None)));
        let (answers, ()) = tokio::join!(answers, tokio::time::sleep(MEMORY / 3));
        let are_in = answers
            .iter()
            .all(|it| it.verdict == Verdict::Ready && it.condition.is_some_and(|it| !it.is_out));
        let (lags, now) = (routing.lag_of(&Site::Here).is_some(), Instant::now());
        let can_be_spared = answers.len() == WITNESSES && are_in;
        let was_out = std::mem::replace(&mut is_out, withdrawal.judge(lags, can_be_spared, now));
        if is_out != was_out {
            routing.member.set_lagging(is_out);
            match is_out {
                true => {
                    tracing::warn!(delay = ?delay.wait(), "this node is far slower than its peers, so it is not ready")
                }
                false => tracing::info!("this node asks for requests again"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_node_goes_out_for_a_lag_that_lasts_and_returns_late_unless_it_is_needed() {
        let (mut node, start) = (Withdrawal::default(), Instant::now());
        // A letter is a second: `l` if it lags, and `n` if it also is needed.
        let mut second = 0..;
        let mut course = |seconds: &str| {
            let judge = |it: char| {
                let now = start + Duration::from_secs(second.next().unwrap());
                if node.judge(it != '.', it != 'n', now) { 'o' } else { '.' }
            };
            String::from_iter(seconds.chars().map(judge))
        };
        assert_eq!(course("ll.ll.l."), "........");
        assert_eq!(course("lll..........."), "..oooooooooo..");
        assert_eq!(course("lllnlnlll"), "..o.....o");
    }

    /// Each node hears how its witnesses were a round before, so neighbours can go out together.
    #[test]
    fn whichever_nodes_lag_at_most_a_quarter_stay_out() {
        for seed in 0..200 {
            let mut dice = StdRng::seed_from_u64(seed);
            let nodes = dice.random_range(LARGE_REGION..40);
            let mut ring = Vec::from_iter((0..nodes).map(|_| Withdrawal::default()));
            let (mut are_out, mut now) = (vec![false; nodes], Instant::now());
            for _spell in 0..10 {
                let lags = Vec::from_iter((0..nodes).map(|_| dice.random_bool(0.45)));
                for _round in 0..24 {
                    now += MEMORY / 3;
                    let before = are_out.clone();
                    for (place, node) in ring.iter_mut().enumerate() {
                        let are_in = (1..=WITNESSES).all(|step| !before[(place + step) % nodes]);
                        are_out[place] = node.judge(lags[place], are_in, now);
                    }
                    let stay_out = (0..nodes).filter(|place| before[*place] && are_out[*place]).count();
                    assert!(4 * stay_out <= nodes, "seed {seed}: {stay_out} of {nodes}");
                }
            }
        }
    }
}
