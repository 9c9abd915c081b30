//! Asks another node whether it would run a request at once, before the request is sent.
//!
//! A request that may have run is never sent again. An offer runs nothing, so it may go unanswered, and the
//! request then goes elsewhere. So all the waiting is done on the offer: for a node that has fallen silent, for a
//! process to start, and to learn that the request needs no objects and can stay. Only a request that is running when
//! its node is lost is lost with it.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, extract::State, response::IntoResponse};
use http::{HeaderMap, Request, Response, StatusCode};
use leasehold_member::Member;
use leasehold_model::{Address, FunctionId, VersionId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Ingress,
    envelope::to_header,
    forward::Forwarder,
    paths::{Lessons, Need, Shape},
    resolve::Target,
};

pub(crate) const READY_PATH: &str = "/ingress/ready";
const OFFER: &str = "leasehold-offer";
/// Long enough to connect across regions.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the other node may wait for its process before it replies, each time that it is asked. The first is
/// short, so that a silent node is soon passed over.
const WAITS_MS: [u64; 3] = [100, 400, 1600];

#[derive(Serialize, Deserialize)]
struct Offer {
    function: FunctionId,
    version: VersionId,
    /// For a request that might run beside its objects.
    shape: Option<Shape>,
    wait_ms: u64,
}

pub(crate) enum Reply {
    Ready(Lessons),
    Starting,
    /// The node is silent, or takes no requests.
    None,
}

impl Forwarder {
    /// If `is_patient`, a node that is starting the function is asked again, for about two seconds.
    pub async fn offer(
        &self,
        member: &Member,
        node: &Address,
        &Target { function, version, .. }: &Target,
        shape: Option<Shape>,
        is_patient: bool,
    ) -> Reply {
        for wait_ms in WAITS_MS {
            if self.is_passed_over(member, node) {
                return Reply::None;
            }
            let offer = Offer { function, version, shape, wait_ms };
            let question =
                Request::get(READY_PATH).header(OFFER, to_header(&offer).expect("it is plain text"));
            match self.ask(node, question, Duration::from_millis(wait_ms)).await {
                Reply::Starting if is_patient => {}
                reply => return reply,
            }
        }
        Reply::Starting
    }

    /// A node of 0.2.1 ignores an offer, and says only whether it is ready.
    pub(crate) async fn ask(
        &self,
        node: &Address,
        question: http::request::Builder,
        wait: Duration,
    ) -> Reply {
        let question = question.body(Body::empty()).expect("the path is valid");
        let answer = timeout(ASK_TIMEOUT + wait, self.peers.request(node, question)).await;
        let Some(mut answer) = answer.ok().and_then(Result::ok).filter(|it| it.status().is_success()) else {
            self.shunned.add(node);
            return Reply::None;
        };
        self.hear(node);
        match answer.status() {
            StatusCode::ACCEPTED => Reply::Starting,
            _ => Reply::Ready(Lessons::take(answer.headers_mut()).unwrap_or_default()),
        }
    }
}

pub(crate) async fn ready(State(ingress): State<Arc<Ingress>>, headers: HeaderMap) -> Response<Body> {
    let offer = headers.get(OFFER).and_then(|json| serde_json::from_slice::<Offer>(json.as_bytes()).ok());
    let reply = match offer.filter(|_| ingress.takes_forwarded()) {
        Some(offer) => ingress.prepare_for(offer).await,
        None => Reply::Ready(Lessons::default()),
    };
    let mut response = match reply {
        // A drain may have ended meanwhile.
        _ if !ingress.takes_forwarded() => StatusCode::SERVICE_UNAVAILABLE,
        Reply::Ready(_) => StatusCode::OK,
        Reply::Starting => StatusCode::ACCEPTED,
        Reply::None => StatusCode::SERVICE_UNAVAILABLE,
    }
    .into_response();
    if let Reply::Ready(lessons) = reply {
        lessons.put(response.headers_mut());
    }
    response
}

impl Ingress {
    /// Whatever goes wrong here is left for the request to meet, and to report.
    async fn prepare_for(&self, Offer { function, version, shape, wait_ms }: Offer) -> Reply {
        let Some(target) = self.target_of(function, version) else { return Reply::Ready(Lessons::default()) };
        let need = shape.map(|shape| self.homes.need(&self.member, &target, shape).0);
        let with_objects =
            shape.and_then(|_| self.homes.with_paths(&target, |paths| paths.some_with_objects()));
        let lessons = Lessons {
            need: need.unwrap_or_default(),
            with_objects: with_objects.unwrap_or_default(),
            ..Lessons::default()
        };
        if let Need::Nothing | Need::Objects = lessons.need {
            return Reply::Ready(lessons);
        }
        let start = async {
            let code = self.runtimes.versions().get(version).await.ok()?;
            // A request for an asset needs no process.
            if code.assets.is_none()
                && !(need.is_some_and(|need| self.is_for_objects(need))
                    && self.objects.together(&target.tenant, &code).await.is_some())
            {
                self.runtimes.book_at(0, &target.tenant, version).await.ok()?;
            }
            Some(())
        };
        match timeout(Duration::from_millis(wait_ms), start).await {
            Ok(_) => Reply::Ready(lessons),
            Err(_) => Reply::Starting,
        }
    }
}
