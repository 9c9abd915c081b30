//! Says whether each announced sale fits its tenant's home region. It only advises: nothing is reserved or refused.
//!
//! A request's cost is measured over the whole tenant, since a function's work goes on in objects and in other
//! functions. It is taken from the busiest recent hour, in which starting processes weighs least.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::{Router, routing::get};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use leasehold_api::service::{ApiError, Call, Result, Routes, ensure, ok};
use leasehold_bucket::Backoff;
use leasehold_control::{NodeStatus, Standing, Status};
use leasehold_model::{Counts, TenantId, catalog::Sale};
use serde::{Deserialize, Serialize};

use crate::{
    Query, Usage,
    times::{HOUR_MS, LAST_PATIENCE},
};

/// Above this share of their cores, nodes begin to queue.
const BUSY: f64 = 0.7;
/// In a quieter hour, starts would pass for the cost of requests.
const LEAST_REQUESTS: u64 = 1000;
/// What the example shop's processes take for a request.
const ASSUMED_MS: f64 = 1.6;
/// What the nodes' own processes add to one of its requests, which no tenant's usage has. See journal/room-for-a-sale.md.
const NODES_MS: f64 = 0.9;
const TENANTS_AT_ONCE: usize = 8;

/// The outlook for a sale that has yet to open.
#[derive(Debug, Serialize, Deserialize)]
pub struct Room {
    pub tenant: String,
    pub function: String,
    pub at: String,
    pub rate: u32,
    pub region: String,
    pub request_cpu_ms: f64,
    /// How many requests that was measured on. With none, it is assumed.
    pub measured_requests: u64,
    pub needed_cores: f64,
    /// What the region's other sales need at the same time.
    pub other_sales_cores: f64,
    /// Beside the region's present load.
    pub free_cores: f64,
    pub fits: bool,
}

impl std::fmt::Display for Room {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { function, at, rate, region, request_cpu_ms, needed_cores, free_cores, .. } = self;
        let verdict = if self.fits { "There is room" } else { "There is NO ROOM" };
        write!(f, "{verdict} for {function} at {at}: {rate} requests a second need {needed_cores:.1} cores")?;
        if self.other_sales_cores > 0.0 {
            write!(f, ", other sales need {:.1}", self.other_sales_cores)?;
        }
        let outcome = if self.fits { "" } else { " Without more nodes, buyers will wait or get 503." };
        write!(f, ", and region {region} has {free_cores:.1} to spare.{outcome} A request ")?;
        match self.measured_requests {
            0 => {
                write!(f, "is assumed to take {request_cpu_ms:.1} ms of CPU, as too few ran in the last day.")
            }
            count => write!(f, "takes {request_cpu_ms:.1} ms of CPU, as measured on {count}."),
        }
    }
}

/// Milliseconds for a request, and how many were measured.
fn cost<'a>(hours: impl Iterator<Item = &'a Counts>) -> (f64, u64) {
    match hours.max_by_key(|hour| hour.requests).filter(|hour| hour.requests >= LEAST_REQUESTS) {
        Some(hour) => {
            (hour.cpu_microseconds as f64 / 1000.0 / hour.requests as f64 + NODES_MS, hour.requests)
        }
        None => (ASSUMED_MS + NODES_MS, 0),
    }
}

/// Processors that several nodes share count once.
fn free_cores(nodes: &[NodeStatus], region: &str) -> f64 {
    let (mut seen, mut free) = (BTreeSet::new(), 0.0);
    for status in nodes.iter().filter(|it| it.node.region == region && it.node.standing == Standing::Serving)
    {
        let is_first = status.processors.is_none_or(|processors| seen.insert(processors));
        free += status.cores.unwrap_or(0.0) * (if is_first { BUSY } else { 0.0 } - status.cpu.unwrap_or(0.0));
    }
    free.max(0.0)
}

fn overlap(a: &Sale, b: &Sale) -> bool {
    a.opens_ms < b.readiness_ms().end && b.opens_ms < a.readiness_ms().end
}

impl Usage {
    pub(crate) fn room_routes(self: &Arc<Self>) -> Routes {
        let (usage, same) = (self.clone(), self.clone());
        let own = async move |call: Call| ok(usage.room(Some(call.tenant.id)).await?);
        Routes {
            account: Router::new().route("/room", get(own)),
            operator: Router::new().route("/room", get(async move || ok(same.room(None).await?))),
            ..Routes::default()
        }
    }

    /// For one tenant's sales, or for all, earliest first. One that has opened is part of the present load.
    pub async fn room(&self, only: Option<TenantId>) -> Result<Vec<Room>> {
        let (catalog, now_ms) = (self.member.catalog(), self.env.wall_ms());
        let mut sales = Vec::new();
        for tenant in catalog.tenants().filter(|tenant| !tenant.suspended) {
            let coming = catalog.sales_of(tenant, now_ms).filter(|(sale, _)| sale.opens_ms > now_ms);
            sales.extend(coming.map(|(sale, function)| (tenant.clone(), sale, function.name.clone())));
        }
        sales.sort_by_key(|(_, sale, _)| sale.opens_ms);
        let asked = Vec::from_iter((0..sales.len()).filter(|at| only.is_none_or(|id| id == sales[*at].0.id)));
        if asked.is_empty() {
            return Ok(Vec::new());
        }
        let _place = self.place_for_report(only)?;
        let status = self.status_with_cores().await?;
        let homes = BTreeMap::from_iter(status.groups.iter().map(|it| (it.group, &*it.home)));
        let home = |at: usize| homes.get(&sales[at].0.group).copied().unwrap_or_default();
        let beside = |at: usize| {
            let is_beside =
                |other: &usize| overlap(&sales[at].1, &sales[*other].1) && home(at) == home(*other);
            Vec::from_iter((0..sales.len()).filter(is_beside))
        };
        let sellers = asked.iter().flat_map(|at| beside(*at)).map(|at| sales[at].0.id).collect();
        let costs = self.costs(sellers, now_ms).await?;
        let cores = |at: usize| f64::from(sales[at].1.rate) * costs[&sales[at].0.id].0 / 1000.0;
        let judge = |at: usize| {
            let ((tenant, sale, function), free_cores) = (&sales[at], free_cores(&status.nodes, home(at)));
            let others =
                beside(at).into_iter().filter(|other| *other != at).fold(0.0, |sum, it| sum + cores(it));
            Room {
                tenant: tenant.name.clone(),
                function: function.clone(),
                at: Timestamp::from_millisecond(sale.opens_ms as i64).unwrap_or_default().to_string(),
                rate: sale.rate,
                region: home(at).into(),
                request_cpu_ms: costs[&tenant.id].0,
                measured_requests: costs[&tenant.id].1,
                needed_cores: cores(at),
                other_sales_cores: others,
                free_cores,
                fits: cores(at) + others <= free_cores,
            }
        };
        Ok(asked.into_iter().map(judge).collect())
    }

    /// A node that is new, or whose leader is, has yet to say how many it has. That is not to say that it has none.
    async fn status_with_cores(&self) -> Result<Status> {
        let (mut backoff, began) = (Backoff::default(), self.env.now());
        loop {
            let status = self.member.status().await.map_err(ApiError::unavailable)?;
            if status.nodes.iter().all(|it| it.cores.is_some() || it.node.standing != Standing::Serving) {
                return Ok(status);
            }
            ensure(self.env.now() - began < LAST_PATIENCE, || {
                ApiError::unavailable("the coordinator doesn't know every node's cores yet; try again")
            })?;
            backoff.wait(&self.env).await;
        }
    }

    async fn costs(
        &self,
        tenants: BTreeSet<TenantId>,
        now_ms: u64,
    ) -> Result<BTreeMap<TenantId, (f64, u64)>> {
        let ledgers = &self.ledgers().await?.0;
        let measure = |tenant| async move {
            let rows = Query::default().run(ledgers, Some(tenant), now_ms / HOUR_MS).await?.rows;
            Ok((tenant, cost(rows.iter().map(|row| &row.used.counts))))
        };
        stream::iter(tenants).map(measure).buffer_unordered(TENANTS_AT_ONCE).try_collect().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_costs_what_it_did_in_the_busiest_hour_unless_all_were_quiet() {
        let hour = |requests, ms: u64| Counts {
            requests,
            cpu_microseconds: requests * ms * 1000,
            ..Counts::default()
        };
        assert_eq!(cost([hour(2000, 40), hour(90_000, 5), hour(3, 900)].iter()), (5.0 + NODES_MS, 90_000));
        assert_eq!(cost([hour(3, 900)].iter()), (ASSUMED_MS + NODES_MS, 0));
    }
}
