//! The front door. A request is checked against the limits, matched to a function, answered from
//! its assets if it can be, and otherwise run here or on a node where the function is warm.

mod admission;
mod cached;
mod cf;
mod client;
mod dispatch;
mod encoding;
mod envelope;
mod forward;
#[doc(hidden)]
pub mod fuzz;
mod gzip;
mod late_news;
mod limits;
mod listener;
mod location;
mod own_hosts;
mod refusal;
mod resolve;
mod routing;
mod tally;
mod unframed;
mod unsent;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use axum::{body::Body, response::IntoResponse};
use http::{HeaderValue, Request, Response, StatusCode, Version, header::UPGRADE};
pub use ipnet::IpNet;
use leasehold_api::Api;
use leasehold_assets::Assets;
use leasehold_certificates::Acme;
use leasehold_logbook::Logbook;
use leasehold_member::Member;
use leasehold_peer::Peers;
use leasehold_runtime::{MOST_FUNCTIONS, Runtimes, hops_left, marked_depth};
use leasehold_services::Services;
use leasehold_streams::Counted;
use leasehold_timing::Timer;
pub use listener::{Connection, Listeners};
pub use location::{DatabaseError, Locator, SiteField};
use tokio_util::task::TaskTracker;
use tracing::Instrument;

use crate::{
    admission::{Admission, Lane},
    client::{ClientIdentifier, RAY, is_local},
    encoding::Accepted,
    forward::Forwarder,
    refusal::Refusal,
    resolve::{Destination, resolve},
    routing::Routing,
    tally::Tally,
};

pub struct Parts {
    pub member: Member,
    pub peers: Peers,
    pub runtimes: Runtimes,
    pub assets: Assets,
    pub logbook: Arc<Logbook>,
    pub services: Services,
    /// For services' own hosts, through which tenants may change the catalog.
    pub api: Api,
    /// Functions answer at `<function>.<tenant>.<base domain>`.
    pub base_domain: String,
    /// Clients whose `X-Forwarded-For` and `X-Forwarded-Proto` are believed.
    pub trusted_proxies: Vec<IpNet>,
    pub locator: Locator,
    pub acme: Option<Acme>,
    /// Under `leasehold dev`, a client on the same machine reaches private functions too.
    pub is_dev: bool,
}

pub struct Ingress {
    member: Member,
    runtimes: Runtimes,
    assets: Assets,
    logbook: Arc<Logbook>,
    services: Services,
    api: Api,
    base_domain: String,
    is_dev: bool,
    acme: Option<Acme>,
    identifier: ClientIdentifier,
    admission: Admission,
    routing: Arc<Routing>,
    forwarder: Forwarder,
    /// Requests from other nodes whose answers have yet to be sent in full.
    forwarded: TaskTracker,
    /// Set once a draining node has no shards left, and so wants no requests from other nodes.
    has_drained: AtomicBool,
    latency: metrics::Histogram,
    /// Of the requests whose method says that they change something.
    write_latency: metrics::Histogram,
}

impl Ingress {
    pub fn new(parts: Parts) -> Arc<Self> {
        Arc::new(Self {
            identifier: ClientIdentifier::new(
                parts.trusted_proxies,
                parts.locator,
                &parts.member.config().region,
            ),
            admission: Admission::start(parts.runtimes.clone(), parts.member.clone()),
            routing: Routing::start(parts.member.clone(), parts.runtimes.clone(), parts.peers.clone()),
            member: parts.member,
            runtimes: parts.runtimes,
            assets: parts.assets,
            logbook: parts.logbook,
            base_domain: parts.base_domain.to_ascii_lowercase(),
            is_dev: parts.is_dev,
            acme: parts.acme,
            forwarder: Forwarder::new(parts.peers, parts.services.kv_writes()),
            services: parts.services,
            api: parts.api,
            forwarded: TaskTracker::new(),
            has_drained: AtomicBool::new(false),
            latency: metrics::histogram!("leasehold_request_seconds"),
            write_latency: metrics::histogram!("leasehold_write_request_seconds"),
        })
    }

    /// Answers a client. `CF-Ray` in the answer is the request's id in the logs.
    pub async fn handle(
        self: Arc<Self>,
        connection: Connection,
        mut request: Request<Body>,
    ) -> Response<Body> {
        let (own_ray, is_write) = (self.logbook.new_ray(), !request.method().is_safe());
        let mut tally = Tally::begin(&self.member, own_ray, is_write);
        let timer = tally.timer.clone();
        let id = own_ray.to_string();
        let mut ray = HeaderValue::try_from(&id).expect("hexadecimal is plain text");
        // It never repeats, and would only push other headers out of HTTP/2's table.
        ray.set_sensitive(true);
        let (mut attempt, mut visit, mut is_site) = (None, None, false);
        let protocol = request.version();
        let mut accepted = Some(Accepted::by(request.headers()));
        let may_upgrade = request.headers().contains_key(UPGRADE);
        let place =
            may_upgrade.then(|| request.extensions().get::<Arc<listener::Place>>().cloned()).flatten();
        let answer = async {
            limits::check_head(&request)?;
            if let Some(answer) = self.acme.as_ref().and_then(|acme| acme.answer(request.uri().path())) {
                return Ok(answer.into_response());
            }
            let hops_left = hops_left(request.headers());
            if hops_left == Some(0) {
                return Err(Refusal::Loop);
            }
            let mark = hops_left.and_then(|_| marked_depth(request.headers()));
            let is_developer = self.is_dev && is_local(connection, request.headers());
            // A function may pass its visitor's headers on, and a developer may use a tunnel.
            if hops_left.is_none() && !self.is_dev {
                self.identifier.check_proxy(connection.peer, request.headers())?;
            }
            self.identifier.introduce(connection, ray.clone(), &mut request)?;
            let (url, headers) = (request.uri(), request.headers());
            let find = || resolve(&self.member.catalog(), &self.base_domain, is_developer, url, headers);
            let whose = || match find().ok()? {
                Destination::Function(target) => Some(target.tenant.id),
                Destination::Origin(tenant, _) => Some(tenant),
                Destination::Site(site) => Some(site.tenant.id),
            };
            self.member.check_up_to_date(whose).await.map_err(|_| Refusal::OutOfDate)?;
            let destination = find()?;
            is_site = matches!(destination, Destination::Site(_));
            let overrun =
                limits::limit_body(&mut request, if is_site { usize::MAX } else { limits::MAX_BODY_BYTES })?;
            let response = match destination {
                Destination::Function(mut target) => {
                    visit = Some(self.logbook.visit(target.function, target.version, own_ray, &request));
                    target.depth =
                        mark.filter(|(of, _)| *of == target.function).map_or(0, |(_, depth)| depth);
                    if target.depth >= MOST_FUNCTIONS {
                        return Err(Refusal::Loop);
                    }
                    (tally.tenant, tally.function) = (Some(target.tenant.clone()), Some(target.function));
                    let rate = attempt.insert(self.routing.traffic.arrive(&self.member, &target)).rate;
                    let lane = Lane::of(target.function, request.method(), request.uri().path());
                    self.admission.settle(lane, self.dispatch(target, rate, request).await)
                }
                Destination::Origin(id, origin) => {
                    tally.tenant = self.member.catalog().tenant(id).cloned();
                    listener::Place::claim(&mut request, id)?;
                    let answer = Box::pin(self.runtimes.fetch_origin(id, origin, request)).await;
                    answer
                        .inspect_err(|error| tracing::debug!(%error, "an origin failed"))
                        .or(Err(Refusal::OriginLost))
                }
                Destination::Site(site) => {
                    tally.tenant = Some(site.tenant.clone());
                    accepted.take_if(|_| site.is_api);
                    listener::Place::claim(&mut request, site.tenant.id)?;
                    Ok(Box::pin(self.services.visit(&self.api, site, request)).await)
                }
            };
            if overrun.happened() { Err(Refusal::BodyTooLarge) } else { response }
        };
        let answer = Timer::time(timer, answer).instrument(tracing::info_span!("request", id)).await;
        let refusal = answer.as_ref().err().copied();
        let mut response = answer.unwrap_or_else(IntoResponse::into_response);
        if let Some(accepted) = accepted {
            // Cores that are short go to answering. In HTTP/1.0, only its length shows that an answer is whole.
            if !self.admission.is_delayed() && protocol != Version::HTTP_10 {
                accepted.compress(&mut response, tally.tenant.as_ref().map(|tenant| tenant.id));
            }
            accepted.apply(&mut response);
        }
        response.headers_mut().insert(RAY, ray);
        if protocol == Version::HTTP_2 && refusal.is_none() {
            limits::drop_if_unread(&mut response);
        }
        if let Some(tenant) = &tally.tenant
            && !matches!(refusal, Some(Refusal::Overloaded { .. } | Refusal::TooManyConnections))
        {
            let used = leasehold_model::Tally::of(tenant.id);
            // A site's is an operation of its service. As a request too, it would make functions look cheap.
            if !is_site {
                used.add_request();
            }
            count_egress(used, place, &mut response);
        }

        let (status, took) = (response.status().as_u16(), tally.start.elapsed());
        tracing::debug!(id, tenant = tally.tenant_name(), status, ?took, ?refusal, "answered a request");
        tally.outcome = Some(match (refusal, status) {
            (Some(Refusal::Overloaded { .. }), _) => "shed",
            (_, 500..) => "error",
            _ => "ok",
        });
        if let Some(visit) = visit {
            visit.answered(status, refusal.as_ref().map(|it| it as _), tally.outcome == Some("shed"));
        }
        if let (Some("ok"), Some(attempt)) = (tally.outcome, attempt) {
            attempt.answered(&self.member);
        }
        self.latency.record(took);
        if is_write {
            self.write_latency.record(took);
        }
        response
    }

    /// Waits until other nodes have stopped sending requests to this draining one, and those that
    /// they did send are answered.
    pub async fn finish_forwarded(&self) {
        self.has_drained.store(true, Relaxed);
        tokio::time::sleep(forward::LONGEST_TRUST).await;
        self.forwarded.close();
        if !self.forwarded.is_empty() {
            self.forwarded.wait().await;
            // The last bytes are on their way, and an exit could reset their connection.
            tokio::time::sleep(forward::LONGEST_TRUST).await;
        }
    }
}

fn count_egress(
    tally: &'static leasehold_model::Tally,
    place: Option<Arc<listener::Place>>,
    response: &mut Response<Body>,
) {
    match place.filter(|_| response.status() == StatusCode::SWITCHING_PROTOCOLS) {
        Some(place) => _ = place.socket_tally.set(tally),
        None => {
            let body = std::mem::take(response.body_mut());
            *response.body_mut() = Body::new(Counted(body, &tally.egress_bytes));
        }
    }
}
