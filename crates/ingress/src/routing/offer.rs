//! Asks another node whether it would run a request at once, before the request is sent.
//!
//! A request that may have run is never sent again. An offer runs nothing, so it may go unanswered, or be made to two
//! nodes. So all the waiting is done on the offer: for a node that is slow or silent, and for a process to start. Only a
//! request that is running when its node is lost is lost with it. Each answer also tells the node's [`Condition`].

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{body::Body, extract::State, response::IntoResponse};
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use leasehold_control::Node;
use leasehold_model::{Delay, FunctionId, VersionId};
use leasehold_runtime::RunError;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use super::{
    Routing,
    plan::{Favour, Means},
};
use crate::{
    Ingress,
    admission::{Lane, Route},
    envelope::to_header,
    resolve::Target,
};

pub(crate) const READY_PATH: &str = "/ingress/ready";
const OFFER: &str = "leasehold-offer";
const CONDITION: &str = "leasehold-condition";
/// On an answer: the node could start other functions too.
const HAS_ROOM: &str = "leasehold-has-room";
const STARTING: StatusCode = StatusCode::ACCEPTED;
/// It won't run this function, though it may well serve others.
const NO_PROCESS: StatusCode = StatusCode::INSUFFICIENT_STORAGE;
/// Its door would refuse the request. The value is the seconds for the client to wait.
const TURNED_AWAY: &str = "leasehold-turned-away";
/// Long enough to connect across regions.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the other node may wait for its process before it replies, each time that it is asked. The first is
/// short, so that a silent node is soon passed over.
pub(super) const WAITS_MS: [u64; 3] = [100, 400, 1600];

#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    pub function: FunctionId,
    pub version: VersionId,
    pub wait_ms: u64,
    /// A node that doesn't read `Format::V0_6` would overlook it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub favour: Option<Favour>,
    /// The request's, if it may be turned away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub route: Option<Route>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Condition {
    /// In whole milliseconds, so that HTTP/2 can mostly name the header by a number.
    pub delay: Delay,
    /// The function should have more homes.
    pub is_crowded: bool,
    /// It has more processes to start than it has turns for.
    pub is_behind_on_starts: bool,
    /// Its load balancer sends it nothing. That is told only to a question with no offer.
    pub is_out: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    Ready,
    Starting,
    Declined,
    TurnedAway {
        retry_seconds: u16,
    },
    /// It can't be reached, or takes no requests.
    Gone,
    /// It may be silent, or swamped. So may this node.
    Late,
}

pub(super) struct Answer {
    pub verdict: Verdict,
    pub has_room: bool,
    pub condition: Option<Condition>,
}

fn from_header<T: DeserializeOwned>(headers: &HeaderMap, name: &str) -> Option<T> {
    serde_json::from_slice(headers.get(name)?.as_bytes()).ok()
}

impl Routing {
    /// With no offer, it asks only for the node's condition.
    pub(super) async fn ask(&self, node: &Node, offer: Option<Offer>) -> Answer {
        let mut question = Request::get(READY_PATH).body(Body::empty()).expect("the path is valid");
        let patience = ASK_TIMEOUT + Duration::from_millis(offer.as_ref().map_or(0, |it| it.wait_ms));
        if let Some(offer) = offer {
            question.headers_mut().insert(OFFER, to_header(&offer).expect("it is plain text"));
        }
        let unanswered = |verdict| Answer { verdict, has_room: false, condition: None };
        let answer = match timeout(patience, self.peers.request(&node.address, question)).await {
            Err(_) => unanswered(Verdict::Late),
            Ok(Err(_)) => unanswered(Verdict::Gone),
            Ok(Ok(response)) => Answer {
                verdict: match response.status() {
                    _ if let Some(retry_seconds) = from_header(response.headers(), TURNED_AWAY) => {
                        Verdict::TurnedAway { retry_seconds }
                    }
                    STARTING => Verdict::Starting,
                    NO_PROCESS => Verdict::Declined,
                    status if status.is_success() => Verdict::Ready,
                    _ => Verdict::Gone,
                },
                has_room: response.headers().contains_key(HAS_ROOM),
                condition: from_header(response.headers(), CONDITION),
            },
        };
        let late = Delay { micros: ASK_TIMEOUT.as_micros() as u32, is_high: true };
        let delay = answer.condition.map(|it| it.delay).or((answer.verdict == Verdict::Late).then_some(late));
        if let Some(delay) = delay.filter(|_| self.is_near(node)) {
            self.delays.hear(&node.address, delay, Instant::now());
        }
        answer
    }

    pub(super) fn would_do(&self, favour: Favour, target: &Target, is_crowded: bool) -> bool {
        let runtimes = &self.runtimes;
        favour.is_within(&Means {
            delay: runtimes.core_delay(),
            is_busy: runtimes.is_busy(),
            is_crowded,
            is_warm: runtimes.is_warm(target.version),
            is_starting: runtimes.is_starting(target.version),
            can_spare_a_start: !runtimes.is_starting_any() && runtimes.has_room() && self.can_start(target),
        })
    }

    fn is_crowded(&self, offer: &Offer) -> bool {
        let at_process = || {
            let (cores, all) = (self.runtimes.core_delay(), self.runtimes.delay_of(offer.version));
            all.wait().saturating_sub(cores.wait())
        };
        self.traffic.is_crowded(offer.function, offer.wait_ms == WAITS_MS[0], Instant::now())
            || at_process() > Delay::TARGET
    }

    async fn consider(&self, offer: &Offer, target: &Target, is_crowded: bool) -> StatusCode {
        if offer.favour.is_some_and(|favour| !self.would_do(favour, target, is_crowded)) {
            return NO_PROCESS;
        }
        // A crowd should hear at once that it is one.
        let wait_ms = if is_crowded && offer.wait_ms == WAITS_MS[0] { 0 } else { offer.wait_ms };
        match timeout(Duration::from_millis(wait_ms), self.prepare(target)).await {
            Ok(Err(RunError::NotStarted(_))) => NO_PROCESS,
            // Any other failure would be the same everywhere. It is left for the request to meet, and to report.
            Ok(_) => StatusCode::OK,
            // By the second asking, idle processes have had time to give way.
            Err(_) if wait_ms > WAITS_MS[0] && self.runtimes.awaits_room(target.version) => NO_PROCESS,
            Err(_) => STARTING,
        }
    }

    async fn prepare(&self, target: &Target) -> Result<(), RunError> {
        // A request for an asset needs no process.
        if self.runtimes.versions().get(target.version).await.is_ok_and(|code| code.assets.is_none()) {
            self.runtimes.book_at(0, &target.tenant, target.version).await?;
        }
        Ok(())
    }
}

pub(crate) async fn ready(State(ingress): State<Arc<Ingress>>, headers: HeaderMap) -> impl IntoResponse {
    let Routing { member, runtimes, .. } = &*ingress.routing;
    let (mut status, mut condition, mut retry_seconds) = (StatusCode::OK, Condition::default(), None);
    match from_header::<Offer>(&headers, OFFER).filter(|_| ingress.takes_forwarded()) {
        Some(offer) => match ingress.target_of(offer.function, offer.version) {
            Some(target) => {
                condition.is_crowded = ingress.routing.is_crowded(&offer);
                let lane = offer.route.map(|route| Lane(offer.function, route));
                retry_seconds = lane.and_then(|lane| ingress.admission.turn_away(target.tenant.id, lane));
                if retry_seconds.is_none() {
                    status = ingress.routing.consider(&offer, &target, condition.is_crowded).await;
                }
            }
            None if offer.favour.is_some() => status = NO_PROCESS,
            None => {}
        },
        None => condition.is_out = member.readiness().is_err(),
    }
    // A drain may have ended meanwhile.
    if !ingress.takes_forwarded() {
        status = StatusCode::SERVICE_UNAVAILABLE;
    }
    condition.is_behind_on_starts = status == NO_PROCESS && runtimes.is_behind_on_starts();
    condition.delay = runtimes.core_delay();
    condition.delay.micros -= condition.delay.micros % 1000;
    let condition = [(CONDITION, to_header(&condition).expect("it is plain text"))];
    let turned_away = retry_seconds.map(|seconds| [(TURNED_AWAY, HeaderValue::from(seconds))]);
    (status, (!runtimes.is_full()).then_some([(HAS_ROOM, "1")]), condition, turned_away, ())
}
