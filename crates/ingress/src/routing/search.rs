//! Goes through a request's [plan](super::plan) until a node takes it.
//!
//! The request is sent the moment that a node accepts, so only one that is lost within that round trip takes the request with it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_control::Node;
use leasehold_model::{Delay, Format};
use leasehold_timing::Phase;
use leasehold_turns::SHORT_WAIT;
use metrics::counter;

use super::{
    Rate, Routing,
    delays::Lag,
    homes::{Homes, Site},
    offer::{Offer, Verdict, WAITS_MS},
    plan::{Favour, arrange},
};
use crate::{
    admission::{Admission, Lane, Route},
    refusal::Refusal,
    resolve::Target,
};

/// In a smaller region a node keeps the functions that belong on it, and stays ready, however it lags. Its peers are too few
/// to tell its slowness from the region's, or to take its part, and too few for overflow to wander among.
pub(super) const LARGE_REGION: usize = 8;

const OVERLOADED: Refusal = Refusal::Overloaded { retry_seconds: 1 };

enum Outcome {
    Taken,
    /// It declined a favour, or is down, or has no memory.
    Passed,
    /// It has too many starts to make. Others may help if they have none.
    Busy,
    /// It lives, but answers late while this node or the region is slow too. Another would do no better.
    Swamped,
    /// Its door has more of the request's kind than it can run.
    TurnedAway {
        retry_seconds: u16,
    },
    /// It is crowded or lags, which the plan didn't know.
    News,
}

/// One request's way through one plan.
struct Search<'a> {
    routing: &'a Routing,
    target: &'a Target,
    /// Without it, the request is not turned away.
    route: Option<Route>,
    may_widen: Option<usize>,
    /// Whether another node would be asked first, if the one that is being asked turned out to lag.
    has_spares: bool,
}

impl Routing {
    /// False for most requests, which then run here with no more thought.
    pub fn may_forward(&self, target: &Target) -> bool {
        !self.runtimes.is_warm(target.version) || self.runtimes.core_delay().is_high
    }

    /// Another node for the request, unless it should run here.
    pub async fn choose(
        &self,
        target: &Target,
        lane: Lane,
        rate: Rate,
        admission: &Admission,
    ) -> Result<Option<Arc<Node>>, Refusal> {
        let belongs_here = self.belongs_here(target, rate);
        if belongs_here && self.lag_of(&Site::Here).is_none() {
            return Ok(None);
        }
        let mut homes = self.homes(target, rate, belongs_here);
        if matches!(homes.sites.first(), Some(Site::At(_))) {
            leasehold_timing::enter(Phase::Door);
            admission.before_forwarding(lane).await?;
        }
        // A crowd's homes double each time, so this ends.
        let mut heeds_lag = true;
        let site = loop {
            match self.follow(homes, target, lane, heeds_lag).await? {
                Some(site) => break site,
                None => (homes, heeds_lag) = (self.homes(target, rate, belongs_here), false),
            }
        };
        let Site::At(node) = site else { return Ok(None) };
        self.traffic.note_taker(target.function, &node, Instant::now());
        Ok(Some(node))
    }

    /// Another node for a request, if this one has lost a cut and that one can still reach every owner.
    pub async fn find_detour(&self, target: &Target) -> Option<Arc<Node>> {
        let search = Search { routing: self, target, route: None, may_widen: None, has_spares: false };
        for node in self.detours(target) {
            if let Outcome::Taken = search.offer(&node, None).await {
                return Some(node);
            }
        }
        None
    }

    /// Gives no site if it has learnt something that calls for a new plan.
    async fn follow(
        &self,
        homes: Homes,
        target: &Target,
        Lane(_, route): Lane,
        heeds_lag: bool,
    ) -> Result<Option<Site>, Refusal> {
        let Homes { sites, former, may_widen } = homes;
        let has_spares = heeds_lag && sites.iter().skip(1).any(|site| self.does_favours(site));
        let others = Vec::from_iter(sites.iter().cloned().chain(former.map(Site::At)));
        let mut stops = arrange(sites, |site| self.lag_of(site), |site| self.does_favours(site));
        stops.push((Site::Here, None));
        let mut at_most = None;
        for (place, (site, favour)) in stops.into_iter().enumerate() {
            let favour = favour.or(at_most);
            let node = match &site {
                Site::Here if favour.is_none() => return Ok(Some(site)),
                Site::Here if favour.is_some_and(|it| self.would_do(it, target, false)) => {
                    return Ok(Some(diverted(site, "less_delayed")));
                }
                Site::At(node) if favour.is_none() || self.does_favours(&site) => node,
                _ => continue,
            };
            let search = Search {
                routing: self,
                target,
                route: Some(route),
                may_widen,
                has_spares: has_spares && place == 0,
            };
            let outcome = tokio::select! {
                biased;
                outcome = search.offer(node, favour) => outcome,
                Some(site) = search.hedge(node, &others) => return Ok(Some(diverted(site, "quicker"))),
            };
            match outcome {
                Outcome::Taken if favour.is_some() => return Ok(Some(diverted(site, "less_delayed"))),
                Outcome::Taken => return Ok(Some(site)),
                Outcome::Passed => {}
                Outcome::Busy => at_most = Some(Favour::IF_IDLE),
                Outcome::Swamped => break,
                Outcome::TurnedAway { retry_seconds } => {
                    // As at the door, a refusal comes late.
                    leasehold_timing::enter(Phase::Door);
                    tokio::time::sleep(SHORT_WAIT).await;
                    return Err(Refusal::Overloaded { retry_seconds });
                }
                Outcome::News => return Ok(None),
            }
        }
        Err(OVERLOADED)
    }

    /// From another region every answer is slow, and the delays that this node knows are no measure.
    fn does_favours(&self, site: &Site) -> bool {
        match site {
            Site::Here => true,
            Site::At(node) => self.is_near(node) && node.reads >= Format::V0_6,
        }
    }

    pub(super) fn lag_of(&self, site: &Site) -> Option<Lag> {
        let (me, now) = (self.member.address(), Instant::now());
        match site {
            Site::At(node) => self.delays.lag_of(&node.address, now),
            Site::Here => {
                self.delays.hear(me, self.runtimes.core_delay(), now);
                self.delays.lag_of(me, now).filter(|_| self.is_region_large())
            }
        }
    }

    pub(super) fn is_region_large(&self) -> bool {
        self.member.nodes_in_region().len() >= LARGE_REGION
    }

    /// Whether a late answer may be no fault of the node that was asked. One that has lost a cut knows better.
    fn doubts_its_timeouts(&self) -> bool {
        (self.runtimes.core_delay().wait() > Delay::TARGET || self.delays.is_region_slow(Instant::now()))
            && self.is_region_large()
            && self.member.is_ready()
    }

    /// By how much more than the target an answer may be late through this node's delay, or the region's. The second
    /// counts several times, so that a full region is not sent further offers for most of its requests.
    fn allowance(&self) -> Duration {
        self.runtimes.core_delay().wait() + 4 * self.delays.usual(Instant::now())
    }
}

fn diverted(site: Site, to: &'static str) -> Site {
    counter!("leasehold_requests_diverted_total", "to" => to).increment(1);
    site
}

impl Search<'_> {
    fn terms(&self, wait_ms: u64, favour: Option<Favour>) -> Option<Offer> {
        let route = self.route.filter(|_| favour.is_none());
        Some(Offer { function: self.target.function, version: self.target.version, wait_ms, favour, route })
    }

    async fn offer(&self, node: &Arc<Node>, favour: Option<Favour>) -> Outcome {
        if self.routing.is_down(node) {
            return Outcome::Passed;
        }
        leasehold_timing::wait_on(Phase::Choosing, &node.address);
        // Waiting for silence also has the node pinged, so that later requests know not to ask it.
        tokio::select! {
            biased;
            outcome = self.keep_asking(node, favour) => outcome,
            () = self.routing.member.until_silent(&node.address) => Outcome::Passed,
        }
    }

    /// A node that is starting the function is asked again, for about two seconds, and then gets the request all the same.
    async fn keep_asking(&self, node: &Arc<Node>, favour: Option<Favour>) -> Outcome {
        let (routing, mut outcome) = (self.routing, Outcome::Swamped);
        for wait_ms in WAITS_MS {
            let answer = routing.ask(node, self.terms(wait_ms, favour)).await;
            let condition = answer.condition.unwrap_or_default();
            let has_widened = condition.is_crowded && favour.is_none() && self.widen(node);
            let lags =
                || self.has_spares && favour.is_none() && routing.lag_of(&Site::At(node.clone())).is_some();
            outcome = match answer.verdict {
                Verdict::Starting if has_widened && wait_ms == WAITS_MS[0] => return Outcome::News,
                Verdict::Ready | Verdict::Starting | Verdict::TurnedAway { .. } if lags() => {
                    return Outcome::News;
                }
                Verdict::TurnedAway { retry_seconds } => return Outcome::TurnedAway { retry_seconds },
                Verdict::Ready => {
                    if answer.has_room && routing.runtimes.is_locked_out() {
                        routing.member.defer_to_peers();
                    }
                    return Outcome::Taken;
                }
                Verdict::Starting if favour.is_some() => Outcome::Passed,
                Verdict::Starting => Outcome::Taken,
                Verdict::Declined if favour.is_none() && condition.is_behind_on_starts => {
                    return Outcome::Busy;
                }
                Verdict::Declined => return Outcome::Passed,
                Verdict::Late if favour.is_some() => return Outcome::Passed,
                Verdict::Late if routing.doubts_its_timeouts() => Outcome::Swamped,
                Verdict::Late | Verdict::Gone => {
                    routing.shunned.add(&node.address);
                    return Outcome::Passed;
                }
            };
        }
        outcome
    }

    fn widen(&self, crowded: &Node) -> bool {
        let (Routing { traffic, delays, .. }, now) = (self.routing, Instant::now());
        let homes = self.may_widen.filter(|_| !(self.routing.is_near(crowded) && delays.is_region_slow(now)));
        homes.inspect(|homes| traffic.widen(self.target.function, *homes, now)).is_some()
    }

    /// If `asked` is slow to accept, the first of the others that has the function warm. It starts nothing.
    async fn hedge(&self, asked: &Node, others: &[Site]) -> Option<Site> {
        let routing = self.routing;
        if !routing.is_near(asked) {
            return None;
        }
        tokio::time::sleep(Delay::TARGET).await;
        tokio::time::sleep(routing.allowance()).await;
        let takes_it = async |site: &Site| match site {
            Site::Here => routing.would_do(Favour::IF_WARM, self.target, false),
            Site::At(node) => {
                node.address != asked.address
                    && routing.ask(node, self.terms(0, Some(Favour::IF_WARM))).await.verdict == Verdict::Ready
            }
        };
        let mut answers = FuturesUnordered::new();
        for site in others.iter().filter(|site| routing.does_favours(site)) {
            answers.push(async move { takes_it(site).await.then(|| site.clone()) });
        }
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return answer;
            }
        }
        None
    }
}
