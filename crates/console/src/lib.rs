//! What an operator sees: the cluster's status, its nodes' check-ups, and the web console.
//!
//! Every node keeps the last few minutes of its own figures, and any node gathers them when asked.
//! So the console needs no monitoring system, and works through whichever node is up.

mod catalog;
mod checkup;
mod fleet;
mod locate;
mod outages;
mod overview;
mod pages;
mod past;
mod report;
mod roster;
mod samples;
mod traces;

use std::{collections::BTreeMap, ops::Deref, path::PathBuf, sync::Arc};

use axum::{
    Router,
    routing::{delete, get},
};
use leasehold_api::require_operator;
use leasehold_bucket::Buckets;
use leasehold_member::Member;
use leasehold_model::Env;
use leasehold_objects::Objects;
use leasehold_peer::Peers;
use leasehold_runtime::Runtimes;
use leasehold_timing::Trace;
use parking_lot::Mutex;

pub use crate::{
    checkup::{Finding, Verdict, examine_bucket, examine_machine},
    locate::Location,
    outages::outages,
    overview::{Cluster, Figures, Vitals},
    roster::{Registration, Role, Roster, RosterEntry},
    samples::{Percentiles, Rates},
};
use crate::{report::Hottest, samples::Recent, traces::Rounds};

/// The rest of the node, as the console needs it.
pub struct Parts {
    pub env: Env,
    pub member: Member,
    pub peers: Peers,
    pub buckets: Buckets,
    pub runtimes: Runtimes,
    pub objects: Objects,
    pub data_dir: PathBuf,
    pub certificates: Option<leasehold_certificates::Watch>,
    /// This process's metrics, in Prometheus's text format.
    pub metrics: Box<dyn Fn() -> String + Send + Sync>,
    /// Gets each trace that this node makes.
    pub export: Box<dyn Fn(&Trace) + Send + Sync>,
}

#[derive(Clone)]
pub struct Console {
    parts: Arc<Parts>,
    recent: Arc<Mutex<Recent>>,
    hottest: Arc<Mutex<Hottest>>,
    rounds: Arc<Mutex<Rounds>>,
    /// The roster as it was last read, by key.
    enrolled: Arc<Mutex<BTreeMap<String, RosterEntry>>>,
}

impl Deref for Console {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl Console {
    /// Starts taking a sample of this node's metrics, and of its requests, every second.
    pub fn start(parts: Parts) -> Self {
        let console = Self {
            parts: parts.into(),
            recent: Arc::default(),
            hottest: Arc::default(),
            rounds: Arc::default(),
            enrolled: Arc::default(),
        };
        console.env.spawn(console.clone().sample_forever());
        console.env.spawn(console.clone().trace_forever());
        console
    }

    /// For the admin port. The pages hold no data, and all that they fetch needs the operator's token.
    pub fn router(&self) -> Router {
        let data = Router::new()
            .route("/client/v4/operator/status", get(overview::status))
            .route("/client/v4/operator/awaited/{coordinator}", delete(overview::declare_dead))
            .route("/client/v4/operator/outages", get(overview::outages))
            .route("/client/v4/operator/figures", get(overview::figures))
            .route("/client/v4/operator/phases", get(traces::phases))
            .route("/client/v4/operator/traces", get(traces::for_operator))
            .route("/client/v4/operator/deployments", get(catalog::deployments))
            .route("/client/v4/operator/deployments/{tenant}/{function}", get(catalog::history))
            .route("/client/v4/operator/known-tenants", get(catalog::tenants))
            .route("/client/v4/operator/past/{tenant}", get(past::of_tenant))
            .route("/client/v4/operator/roster", get(roster::show))
            .route("/client/v4/operator/roster/{role}/{name}", delete(roster::forget))
            .route("/client/v4/operator/objects/{namespace}/{id}", get(locate::in_cluster))
            .route("/client/v4/operator/checkup", get(checkup::of_cluster));
        require_operator(data).with_state(self.clone()).merge(pages::router())
    }

    /// For the peer port.
    pub fn peer_router(&self) -> Router {
        Router::new()
            .route("/console/pulse/{since}", get(report::of_node))
            .route("/console/objects/{namespace}/{id}", get(locate::on_node))
            .route("/console/leg", get(traces::leg))
            .route("/console/traces", get(traces::for_peer))
            .route("/console/checkup", get(checkup::of_node))
            .route("/console/clock", get(checkup::clock))
            .with_state(self.clone())
    }
}
