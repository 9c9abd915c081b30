//! The views of the whole cluster. The shard map comes from the coordinator and the figures from
//! the nodes, by separate requests, so that trouble with one doesn't hide the other.

use std::{collections::BTreeMap, time::Duration};

use axum::extract::{Path, Query, State};
use leasehold_api::{ApiError, Reply, ok};
use leasehold_control::{Node, Status};
use leasehold_model::{
    Address, GroupId,
    catalog::{Catalog, Detail},
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    Console,
    report::{HOTTEST, Hot, NodeReport},
    samples::{Activity, Counts, KEPT_SECONDS, Levels, Rates},
};

/// Long enough to ride out a change of leader.
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(5);
const NODE_PATIENCE: Duration = Duration::from_secs(1);
/// A node's own rates are averages over this long.
const VITALS_SECONDS: u64 = 10;
/// A large cluster's plots start with less history.
const MAX_SAMPLES_GATHERED: u64 = 20_000;

#[derive(Serialize, Deserialize)]
pub struct Cluster {
    /// `None` if no coordinator answers.
    pub coordinator: Option<Status>,
    /// The nodes as the one that was asked last heard of them.
    pub nodes: Vec<Node>,
    /// How many shards a group has.
    pub group_shards: u32,
}

pub async fn status(State(console): State<Console>) -> Reply {
    let coordinator = console.env.timeout(COORDINATOR_PATIENCE, console.member.status()).await;
    let nodes = console.member.nodes().iter().map(|node| Node::clone(node)).collect();
    ok(Cluster { coordinator: coordinator.ok().and_then(Result::ok), nodes, group_shards: GroupId::SHARDS })
}

/// Why `leasehold status` would fail.
pub async fn outages(State(console): State<Console>) -> Reply {
    let status = console.env.timeout(COORDINATOR_PATIENCE, console.member.status()).await;
    let Ok(Ok(status)) = status else { return ok([(); 0]) };
    ok(crate::outages(&status, &gather(&console, None).await))
}

/// Takes the operator's word that a coordinator for which changes wait has stopped.
pub async fn declare_dead(State(console): State<Console>, Path(coordinator): Path<Address>) -> Reply {
    let status = console.member.status().await.map_err(ApiError::unavailable)?;
    let awaited = status.awaited.ok_or_else(|| ApiError::invalid("changes wait for no coordinator"))?;
    if !awaited.coordinators.contains(&coordinator) {
        let awaited = Vec::from_iter(awaited.coordinators.iter().map(ToString::to_string)).join(", ");
        return Err(ApiError::invalid(format!("changes don't wait for {coordinator}, but for {awaited}")));
    }
    ok(console.member.declare_dead(coordinator).await.map_err(ApiError::unavailable)?)
}

#[derive(Serialize, Deserialize)]
pub struct Vitals {
    #[serde(flatten)]
    pub rates: Rates,
    #[serde(flatten)]
    pub levels: Levels,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Figures {
    /// The whole cluster's, by the second since 1970.
    pub seconds: Vec<(u64, Rates)>,
    /// By node name. One that did not answer is missing.
    pub nodes: BTreeMap<String, Vitals>,
    /// Requests a second, by tenant name.
    pub tenants: BTreeMap<String, u64>,
    /// Failed requests a second, by `tenant/function`.
    #[serde(default)]
    pub failures: BTreeMap<String, f64>,
    /// Uncaught exceptions a second, likewise.
    #[serde(default)]
    pub exceptions: BTreeMap<String, f64>,
    /// Cores in use, likewise.
    #[serde(default)]
    pub cores: BTreeMap<String, f64>,
    pub hottest: Vec<Value>,
}

#[derive(Deserialize)]
pub struct Since {
    since: Option<u64>,
}

pub async fn figures(State(console): State<Console>, Query(Since { since }): Query<Since>) -> Reply {
    ok(gather(&console, since).await)
}

pub async fn gather(console: &Console, since: Option<u64>) -> Figures {
    // The second that has just ended may not be in every node's samples yet.
    let until = console.env.wall_ms().saturating_sub(500) / 1000;
    let history = (MAX_SAMPLES_GATHERED / console.member.nodes().len().max(1) as u64).min(KEPT_SECONDS);
    let since = since.unwrap_or(until).max(until.saturating_sub(history));
    let vitals_since = until.saturating_sub(VITALS_SECONDS);

    let path = format!("/console/pulse/{}", since.min(vitals_since));
    let (mut figures, mut seconds, mut hottest) =
        (Figures::default(), BTreeMap::<_, Counts>::new(), Vec::new());
    let mut activity = Activity::default();
    for (node, pulse) in console.ask_all::<NodeReport>(&path, NODE_PATIENCE).await {
        let Ok(pulse) = pulse else { continue };
        let (mut lately, mut counted) = (Counts::default(), 0);
        for (second, counts) in pulse.seconds.iter().filter(|(second, _)| *second <= until) {
            if *second > since {
                seconds.entry(*second).or_default().add(counts);
            }
            if *second > vitals_since {
                lately.add(counts);
                counted += 1;
            }
        }
        figures
            .nodes
            .insert(node.name.clone(), Vitals { rates: lately.rates(counted), levels: pulse.levels });
        activity.add(&pulse.activity, 1.0);
        hottest.extend(pulse.hottest.into_iter().map(|hot| (hot, node.clone())));
    }
    figures.tenants = activity.requests.into_iter().map(|(name, rate)| (name, rate.ceil() as u64)).collect();
    (figures.failures, figures.cores) = (activity.failures, activity.cpu_seconds);
    figures.exceptions = activity.exceptions;
    hottest.sort_by(|(a, _), (b, _)| b.calls.total_cmp(&a.calls));
    let catalog = console.member.catalog();
    figures.hottest =
        hottest.iter().filter_map(|(hot, node)| describe(&catalog, hot, node)).take(HOTTEST).collect();
    figures.seconds = seconds.into_iter().map(|(second, counts)| (second, counts.rates(1))).collect();
    figures
}

fn describe(catalog: &Catalog, hot: &Hot, node: &Node) -> Option<Value> {
    let class = catalog.namespace(hot.key.namespace)?;
    let function = match class.detail {
        Detail::Durable { function, .. } => Some(&catalog.function(function)?.name),
        _ => None,
    };
    Some(json!({
        "tenant": catalog.tenant(class.tenant)?.name,
        "function": function,
        "class": class.name,
        "id": hot.key.id,
        "name": hot.name,
        "shard": hot.shard,
        "node": node.name,
        "calls": hot.calls,
    }))
}
