//! Asks another node whether it would run a request at once, before the request is sent.
//!
//! A request that may have run is never sent again. An offer runs nothing, so it may go unanswered, and the
//! request then goes elsewhere. So all the waiting is done on the offer: for a node that has fallen silent, and for
//! a process to start. Only a request that is running when its node is lost is lost with it.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, extract::State, response::IntoResponse};
use http::{HeaderMap, Request, StatusCode};
use leasehold_member::Member;
use leasehold_model::{Address, FunctionId, VersionId};
use leasehold_runtime::RunError;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Ingress, envelope::to_header, forward::Forwarder, resolve::Target};

pub(crate) const READY_PATH: &str = "/ingress/ready";
const OFFER: &str = "leasehold-offer";
/// On an answer: the node could start other functions too.
const HAS_ROOM: &str = "leasehold-has-room";
const STARTING: StatusCode = StatusCode::ACCEPTED;
/// It can't start this function, though it may well serve others.
const NO_PROCESS: StatusCode = StatusCode::INSUFFICIENT_STORAGE;
/// Long enough to connect across regions.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the other node may wait for its process before it replies, each time that it is asked. The first is
/// short, so that a silent node is soon passed over.
const WAITS_MS: [u64; 3] = [100, 400, 1600];

#[derive(Serialize, Deserialize)]
struct Offer {
    function: FunctionId,
    version: VersionId,
    wait_ms: u64,
}

pub(crate) struct Taken {
    pub has_room: bool,
}

impl Forwarder {
    /// Whether the node takes the request. One that is starting the function is asked again, for about two seconds.
    pub async fn offer(
        &self,
        member: &Member,
        node: &Address,
        &Target { function, version, .. }: &Target,
    ) -> Option<Taken> {
        let mut has_room = false;
        for wait_ms in WAITS_MS {
            if self.shunned.has(node) || !member.is_answering(node) {
                metrics::counter!("leasehold_trace_total", "why" => "shunned").increment(1);
                return None;
            }
            let offer = to_header(&Offer { function, version, wait_ms }).expect("it is plain text");
            let question = Request::get(READY_PATH).header(OFFER, offer).body(Body::empty());
            let answer = self.peers.request(node, question.expect("the path is valid"));
            let answer = timeout(ASK_TIMEOUT + Duration::from_millis(wait_ms), answer).await;
            let answer = answer.ok().and_then(Result::ok);
            has_room = answer.as_ref().is_some_and(|answer| answer.headers().contains_key(HAS_ROOM));
            match answer.map(|answer| answer.status()) {
                Some(STARTING) => {}
                Some(NO_PROCESS) => { metrics::counter!("leasehold_trace_total", "why" => "noproc").increment(1); return None }
                Some(status) if status.is_success() => break,
                _ => {
                    metrics::counter!("leasehold_trace_total", "why" => "timeout").increment(1);
                    self.shunned.add(node);
                    return None;
                }
            }
        }
        Some(Taken { has_room })
    }
}

pub(crate) async fn ready(State(ingress): State<Arc<Ingress>>, headers: HeaderMap) -> impl IntoResponse {
    let offer = headers.get(OFFER).and_then(|json| serde_json::from_slice::<Offer>(json.as_bytes()).ok());
    let status = match offer.filter(|_| ingress.takes_forwarded()) {
        Some(offer) => ingress.consider(offer).await,
        None => StatusCode::OK,
    };
    // A drain may have ended meanwhile.
    let status = if ingress.takes_forwarded() { status } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, (!ingress.runtimes.is_full()).then_some([(HAS_ROOM, "1")]), ())
}

impl Ingress {
    async fn consider(&self, Offer { function, version, wait_ms }: Offer) -> StatusCode {
        match timeout(Duration::from_millis(wait_ms), self.prepare(function, version)).await {
            Ok(Err(RunError::NotStarted(_))) => NO_PROCESS,
            // Any other failure would be the same everywhere. It is left for the request to meet, and to report.
            Ok(_) => StatusCode::OK,
            // By the second asking, idle processes have had time to give way.
            Err(_) if wait_ms > WAITS_MS[0] && self.runtimes.awaits_room(version) => NO_PROCESS,
            Err(_) => STARTING,
        }
    }

    async fn prepare(&self, function: FunctionId, version: VersionId) -> Result<(), RunError> {
        // A request for an asset needs no process.
        if let Some(target) = self.target_of(function, version)
            && self.runtimes.versions().get(version).await.is_ok_and(|code| code.assets.is_none())
        {
            if !self.runtimes.is_warm(version) && !self.runtimes.is_starting(version) {
                let is_owner = self.member.owners_of(target.tenant.group).contains(self.member.address());
                metrics::counter!("leasehold_trace_total", "why" => if is_owner { "start:offer-owner" } else { "start:offer-other" }).increment(1);
            }
            self.runtimes.book_at(0, &target.tenant, version).await?;
        }
        Ok(())
    }
}
