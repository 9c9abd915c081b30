//! The front door. A request is checked against the limits, matched to a function, answered from
//! its assets if it can be, and otherwise run here or on a node where the function is warm.

mod admission;
mod certificates;
mod cf;
mod client;
mod encoding;
mod forward;
mod homes;
mod limits;
mod listener;
mod location;
mod processors;
mod refusal;
mod resolve;
mod unsent;

use std::{pin::pin, sync::Arc, time::Instant};

use axum::{body::Body, response::IntoResponse};
pub use certificates::{CertificateError, tls_acceptor};
use http::{HeaderValue, Request, Response, Version, header::UPGRADE};
pub use ipnet::IpNet;
use leasehold_assets::{Assets, Routed};
use leasehold_control::Member;
use leasehold_peer::Peers;
use leasehold_runtime::Runtimes;
use leasehold_services::KvWrites;
pub use listener::{Connection, Listeners};
pub use location::{DatabaseError, Locator, SiteField};
use tokio_util::task::TaskTracker;
use tracing::Instrument;

use crate::{
    admission::Admission,
    client::{Doorkeeper, RAY},
    encoding::Accepted,
    forward::Forwarder,
    homes::Homes,
    refusal::Refusal,
    resolve::{Target, resolve},
};

pub struct Parts {
    pub member: Member,
    pub peers: Peers,
    pub runtimes: Runtimes,
    pub assets: Assets,
    pub kv_writes: KvWrites,
    /// Functions answer at `<function>.<tenant>.<base domain>`.
    pub base_domain: String,
    /// Clients whose `X-Forwarded-For` and `X-Forwarded-Proto` are believed.
    pub trusted_proxies: Vec<IpNet>,
    pub locator: Locator,
}

pub struct Ingress {
    member: Member,
    runtimes: Runtimes,
    assets: Assets,
    base_domain: String,
    doorkeeper: Doorkeeper,
    admission: Admission,
    homes: Homes,
    forwarder: Forwarder,
    /// Requests from other nodes whose answers have yet to be sent in full.
    forwarded: TaskTracker,
    latency: metrics::Histogram,
}

impl Ingress {
    pub fn new(parts: Parts) -> Arc<Self> {
        Arc::new(Self {
            doorkeeper: Doorkeeper::new(parts.trusted_proxies, parts.locator, &parts.member.config().region),
            admission: Admission::start(parts.runtimes.clone()),
            member: parts.member,
            runtimes: parts.runtimes,
            assets: parts.assets,
            base_domain: parts.base_domain.to_ascii_lowercase(),
            homes: Homes::default(),
            forwarder: Forwarder::new(parts.peers, parts.kv_writes),
            forwarded: TaskTracker::new(),
            latency: metrics::histogram!("leasehold_request_seconds"),
        })
    }

    /// Answers a client. `CF-Ray` in the answer is the request's id in the logs.
    pub async fn handle(
        self: Arc<Self>,
        connection: Connection,
        mut request: Request<Body>,
    ) -> Response<Body> {
        let start = Instant::now();
        let id = format!("{:016x}", rand::random::<u64>());
        let ray = HeaderValue::try_from(&id).expect("hexadecimal is plain text");
        let (mut tenant, protocol) = (None, request.version());
        let accepted = Accepted::by(request.headers());
        let answer = async {
            let overrun = limits::enforce(&mut request)?;
            self.doorkeeper.introduce(connection, ray.clone(), &mut request)?;
            let target = resolve(&self.member.catalog(), &self.base_domain, connection, request.uri())?;
            tenant = Some(target.tenant.clone());
            let response = self.dispatch(target, request).await;
            if overrun.happened() { Err(Refusal::BodyTooLarge) } else { response }
        };
        let answer = answer.instrument(tracing::info_span!("request", id)).await;
        let refusal = answer.as_ref().err().copied();
        let mut response = answer.unwrap_or_else(IntoResponse::into_response);
        accepted.apply(&mut response);
        response.headers_mut().insert(RAY, ray);
        if protocol == Version::HTTP_2 && refusal.is_none() {
            limits::drop_if_unread(&mut response);
        }

        let tenant = tenant.map(|tenant| tenant.name.clone()).unwrap_or_default();
        let (status, took) = (response.status().as_u16(), start.elapsed());
        tracing::debug!(id, tenant, status, ?took, ?refusal, "answered a request");
        let outcome = match (refusal, status) {
            (Some(Refusal::Overloaded { .. }), _) => "shed",
            (_, 500..) => "error",
            _ => "ok",
        };
        metrics::counter!("leasehold_requests_total", "tenant" => tenant, "outcome" => outcome).increment(1);
        self.latency.record(took);
        response
    }

    /// Waits until other nodes have stopped sending requests to this draining one, and those that
    /// they did send are answered.
    pub async fn finish_forwarded(&self) {
        tokio::time::sleep(forward::LONGEST_TRUST).await;
        self.forwarded.close();
        if !self.forwarded.is_empty() {
            self.forwarded.wait().await;
            // The last bytes are on their way, and an exit could reset their connection.
            tokio::time::sleep(forward::LONGEST_TRUST).await;
        }
    }

    async fn dispatch(&self, target: Target, request: Request<Body>) -> Result<Response<Body>, Refusal> {
        // A socket stays where it came in: it would gain nothing from a second hop but a second
        // node whose loss closes it.
        if request.headers().contains_key(UPGRADE) || self.runtimes.is_warm(target.version) {
            return self.run_here(target, request).await;
        }
        // Rare steps are boxed, here and below, since every request's future is copied several times.
        Box::pin(self.run_at_home(target, request)).await
    }

    async fn run_at_home(&self, target: Target, request: Request<Body>) -> Result<Response<Body>, Refusal> {
        for home in self.homes.elsewhere(&self.member, &target, &self.runtimes) {
            if self.forwarder.answers(&home.address).await {
                return self.forwarder.send(&home.address, &target, request).await;
            }
        }
        self.run_here(target, request).await
    }

    async fn run_here(&self, target: Target, request: Request<Body>) -> Result<Response<Body>, Refusal> {
        let Target { tenant, function, version } = target;
        let run = pin!(async {
            let code = self.runtimes.versions().get(version).await.map_err(|error| {
                tracing::warn!(%version, %error, "could not load a function's code");
                Refusal::CodeUnavailable
            })?;
            let routed = match code.assets {
                Some(_) => Box::pin(self.assets.route(&code, request)).await,
                None => Routed::Function(request),
            };
            Ok(match routed {
                Routed::Served(response) => response,
                Routed::Function(request) => {
                    self.runtimes.fetch(&tenant, version, request).await.into_response()
                }
            })
        });
        self.admission.admit(&tenant, function, run).await?
    }
}
