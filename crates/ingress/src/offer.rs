//! Asks another node whether it would run a request at once, before the request is sent.
//!
//! A request that may have run is never sent again. An offer runs nothing, so it may go unanswered, and the
//! request then goes elsewhere. So all the waiting is done on the offer: for a node that has fallen silent, and for
//! a process to start. Only a request that is running when its node is lost is lost with it.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, extract::State};
use http::{HeaderMap, Request, StatusCode};
use leasehold_member::Member;
use leasehold_model::{Address, FunctionId, VersionId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Ingress, envelope::to_header, forward::Forwarder, resolve::Target};

pub(crate) const READY_PATH: &str = "/ingress/ready";
const OFFER: &str = "leasehold-offer";
const STARTING: StatusCode = StatusCode::ACCEPTED;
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

impl Forwarder {
    /// Whether the node takes the request. One that is starting the function is asked again, for about two seconds.
    pub async fn offer(
        &self,
        member: &Member,
        node: &Address,
        &Target { function, version, .. }: &Target,
    ) -> bool {
        for wait_ms in WAITS_MS {
            if self.shunned.has(node) || !member.is_answering(node) {
                return false;
            }
            let offer = to_header(&Offer { function, version, wait_ms }).expect("it is plain text");
            let question = Request::get(READY_PATH).header(OFFER, offer).body(Body::empty());
            let answer = self.peers.request(node, question.expect("the path is valid"));
            let answer = timeout(ASK_TIMEOUT + Duration::from_millis(wait_ms), answer).await;
            match answer.ok().and_then(Result::ok).map(|answer| answer.status()) {
                Some(STARTING) => {}
                Some(status) if status.is_success() => break,
                _ => {
                    self.shunned.add(node);
                    return false;
                }
            }
        }
        true
    }
}

pub(crate) async fn ready(State(ingress): State<Arc<Ingress>>, headers: HeaderMap) -> StatusCode {
    let offer = headers.get(OFFER).and_then(|json| serde_json::from_slice::<Offer>(json.as_bytes()).ok());
    let is_starting = match offer.filter(|_| ingress.takes_forwarded()) {
        Some(offer) => {
            timeout(Duration::from_millis(offer.wait_ms), ingress.prepare_for(offer)).await.is_err()
        }
        None => false,
    };
    match is_starting {
        // A drain may have ended meanwhile.
        _ if !ingress.takes_forwarded() => StatusCode::SERVICE_UNAVAILABLE,
        true => STARTING,
        false => StatusCode::OK,
    }
}

impl Ingress {
    /// Whatever goes wrong here is left for the request to meet, and to report.
    async fn prepare_for(&self, Offer { function, version, .. }: Offer) {
        // A request for an asset needs no process.
        if let Some(target) = self.target_of(function, version)
            && self.runtimes.versions().get(version).await.is_ok_and(|code| code.assets.is_none())
        {
            _ = self.runtimes.book_at(0, &target.tenant, version).await;
        }
    }
}
