//! The part of Cloudflare's API that Wrangler uses, and the operator's endpoints for tenants.
//!
//! Every node serves it and none keeps state for it. A request acts for exactly one tenant, which
//! its token decides, and every name or id in it is looked up within that tenant. A change is one
//! catalog transaction, and is answered once every node has applied it.

mod access;
mod account;
mod assets;
mod audit;
mod auth;
mod bounds;
mod change;
mod client;
mod envelope;
mod functions;
#[doc(hidden)]
pub mod fuzz;
mod graphql;
mod history;
mod logs;
mod objects;
mod resources;
mod routes;
mod sales;
pub mod service;
mod silence;
mod source_maps;
mod sweep;
mod tail;
mod tenants;
mod tokens;
mod warnings;

use std::{collections::HashMap, ops::Deref, sync::Arc};

use axum::{
    Router,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state, map_request},
    response::Response,
    routing::post,
};
use futures::future::BoxFuture;
use http::{Method, Uri};
use leasehold_assets::Assets;
use leasehold_bucket::Bucket;
use leasehold_logbook::Logbook;
use leasehold_member::Member;
use leasehold_model::{Env, GroupId, LoadingLru, Shares, TenantId};
use leasehold_peer::{Peers, Secret};
use leasehold_runtime::Runtimes;
use parking_lot::Mutex;

pub use crate::{
    audit::{AuditEntry, AuditQuery, AuditTrail},
    auth::{require_operator, require_scraper},
    client::{Client, ClientError, Holder},
    envelope::{ApiError, Reply, ok},
    functions::ignored::LATER_ANNOTATION,
    history::{History, key as history_key},
    sales::SaleInfo,
    tenants::{
        Grant, TenantChange, TenantInfo,
        domains::parse_base_domain,
        regions::{TenantMove, Whereabouts},
    },
    tokens::{NewToken, TokenInfo, TokenTerms},
};
use crate::{
    change::Turns,
    service::{Offers, Routes},
};

/// The tenant that `leasehold dev` makes.
pub const DEV_TENANT: &str = "dev";

const CACHED_HISTORIES: usize = 4096;
/// What each is taken to weigh.
const HISTORY_BYTES: usize = 16 << 10;

/// The rest of the node, as the API needs it.
pub struct Parts {
    pub env: Env,
    pub member: Member,
    /// The control bucket.
    pub bucket: Bucket,
    /// The same, for small files that must not wait for a leader.
    pub unpaced_bucket: Bucket,
    pub runtimes: Runtimes,
    pub logbook: Arc<Logbook>,
    pub offers: Offers,
    /// The services'.
    pub routes: Routes,
    pub assets: Assets,
    pub peers: Peers,
    pub secret: Secret,
    /// Functions answer at `<function>.<tenant>.<base_domain>`.
    pub base_domain: String,
    pub until_old_code_is_closed: Box<AskOwners>,
}

/// Waits for the owners of a tenant's groups. The functions are those that the change has put, unless it deferred their update.
pub type AskOwners = dyn Fn(TenantId, Vec<GroupId>, Vec<leasehold_model::catalog::Function>) -> BoxFuture<'static, ()>
    + Send
    + Sync;

#[derive(Clone)]
pub struct Api {
    parts: Arc<Parts>,
    turns: Arc<Mutex<HashMap<TenantId, Arc<Turns>>>>,
    answers: Shares,
    /// By key. A history file never changes.
    histories: Arc<LoadingLru<String, Arc<History>, ApiError>>,
    open_pages: audit::OpenPages,
}

impl Deref for Api {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl Api {
    /// Also starts this node's share of the clean-up of unused files.
    pub fn new(parts: Parts) -> Self {
        let api = Self {
            parts: parts.into(),
            turns: Arc::default(),
            answers: Shares::new(bounds::ANSWER_BYTES),
            open_pages: audit::OpenPages::default(),
            histories: Arc::new(LoadingLru::new(CACHED_HISTORIES * HISTORY_BYTES, |_| HISTORY_BYTES)),
        };
        api.env.spawn(api.clone().sweep_forever());
        api
    }

    /// For the admin port: `/client/v4`, and the services' other paths. It goes behind [`Self::guard`].
    pub fn router(&self) -> Router {
        let once_caught_up = from_fn_with_state(self.clone(), once_caught_up);
        let endpoints = (endpoints(self.routes.clone())
            .route_layer(from_fn_with_state(self.clone(), warnings::gather)))
        .route_layer(from_fn_with_state(self.clone(), bounds::within_share))
        .route_layer(once_caught_up.clone());
        let root = self.routes.root.clone().route_layer(once_caught_up);
        Router::new()
            .nest("/client/v4", endpoints.with_state(self.clone()))
            .merge(root.with_state(self.clone()))
            .layer(from_fn_with_state(bounds::Threads::start(), bounds::aside))
            .layer(map_request(silence::limit))
    }

    /// For the peer port.
    pub fn peer_router(&self) -> Router {
        tail::peer_router().merge(objects::peer_router()).with_state(self.clone())
    }
}

fn endpoints(services: Routes) -> Router<Api> {
    let within_account = (functions::router())
        .merge(assets::router())
        .merge(audit::account_router())
        .merge(logs::router())
        .merge(services.account)
        .merge(routes::router())
        .merge(sales::router())
        .merge(objects::router())
        .merge(tail::router());
    let for_operator =
        tenants::router().merge(tokens::router()).merge(audit::operator_router()).merge(services.operator);
    (account::router())
        .nest("/accounts/{account}", within_account)
        .nest("/operator", require_operator(for_operator))
        .merge(require_operator(Router::new().route("/accounts", post(tenants::create_account))))
        .fallback(unknown)
        .method_not_allowed_fallback(unknown)
}

/// An old catalog would let a revoked token in, and take a change to be made already.
async fn once_caught_up(State(api): State<Api>, request: Request, next: Next) -> Result<Response, ApiError> {
    api.member.catch_up().await.map_err(ApiError::unavailable)?;
    Ok(next.run(request).await)
}

async fn unknown(method: Method, uri: Uri) -> ApiError {
    ApiError::missing(7003, format!("Leasehold does not offer {method} {}", uri.path()))
}
