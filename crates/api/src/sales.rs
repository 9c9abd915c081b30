//! Announced sales, under an account's `/sales`. Cloudflare's API has nothing like them.

use axum::{
    Router,
    routing::{delete, get},
};
use jiff::Timestamp;
use leasehold_model::{
    Format,
    catalog::{Edit, Function, Sale, Tenant},
};
use serde::{Deserialize, Serialize};

use crate::{
    Api,
    auth::Call,
    change::Draft,
    envelope::{ApiError, Json, Reply, Result, ensure, ok},
};

/// Every node and every snapshot holds them.
const MAX_SALES: usize = 100;
/// A later time is more likely a mistake.
const MAX_NOTICE_MS: u64 = 366 * 24 * 3_600_000;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SaleInfo {
    pub function: String,
    /// When it opens, as RFC 3339 writes it.
    pub at: String,
    /// Requests a second, at the peak.
    pub rate: u32,
}

pub fn router() -> Router<Api> {
    Router::new()
        .route("/sales", get(list).post(announce))
        .route("/sales/{function}", delete(cancel))
        .route("/sales/{function}/{at}", delete(cancel))
}

pub(crate) fn require_format(api: &Api) -> Result<()> {
    api.member.format().require(Format::V0_4, "announcing sales").map_err(ApiError::invalid)
}

fn describe((sale, function): (Sale, &Function)) -> SaleInfo {
    let at = Timestamp::from_millisecond(sale.opens_ms as i64).unwrap_or_default();
    SaleInfo { function: function.name.clone(), at: at.to_string(), rate: sale.rate }
}

/// To the second.
fn parse_time(text: &str) -> Result<u64> {
    let time: Timestamp = text.trim().parse().map_err(|_| {
        ApiError::invalid(format!(
            "{text:?} is not a time with its zone's offset, such as 2030-05-17T10:00+02:00 or 2030-05-17T08:00Z"
        ))
    })?;
    Ok(time.as_second().max(0) as u64 * 1000)
}

/// The tenant, without the sales that are over.
fn seller(draft: &Draft) -> Result<Tenant> {
    let tenant = draft
        .catalog
        .tenant(draft.tenant)
        .ok_or_else(|| ApiError::forbidden("the tenant has been deleted"))?;
    let sales = draft.catalog.sales_of(tenant, draft.now_ms).map(|(sale, _)| sale).collect();
    Ok(Tenant { sales, ..Tenant::clone(tenant) })
}

/// The most requests a second that the cluster is held ready for at once.
fn peak(sales: &[Sale]) -> u64 {
    let at_start_of = |first: &Sale| {
        let alongside = sales.iter().filter(|sale| sale.readiness_ms().contains(&first.readiness_ms().start));
        alongside.map(|sale| u64::from(sale.rate)).sum()
    };
    sales.iter().map(at_start_of).max().unwrap_or(0)
}

async fn list(call: Call) -> Reply {
    ok(Vec::from_iter(call.catalog.sales_of(&call.tenant, call.env.wall_ms()).map(describe)))
}

/// It replaces the function's sale at the same time, so it is safe to repeat.
async fn announce(call: Call, Json(new): Json<SaleInfo>) -> Reply {
    require_format(&call)?;
    let opens_ms = parse_time(&new.at)?;
    ensure(new.rate > 0, || ApiError::invalid("the rate must be above zero"))?;
    let change = call.edit(call.tenant.id, |draft| {
        let function = draft.function(&new.function)?;
        let sale = Sale { function: function.id, opens_ms, rate: new.rate };
        ensure(draft.now_ms < sale.readiness_ms().end, || ApiError::invalid(format!("{} has passed", new.at)))?;
        ensure(opens_ms <= draft.now_ms + MAX_NOTICE_MS, || {
            ApiError::invalid(format!("{} is over a year away", new.at))
        })?;
        let mut tenant = seller(draft)?;
        tenant.sales.retain(|old| (old.function, old.opens_ms) != (function.id, opens_ms));
        tenant.sales.push(sale);
        tenant.sales.sort_by_key(|sale| sale.opens_ms);
        ensure(tenant.sales.len() <= MAX_SALES, || {
            ApiError::invalid(format!("an account may have {MAX_SALES} announced sales at most"))
        })?;
        let (peak, limit) = (peak(&tenant.sales), tenant.limits.sale_rate);
        ensure(peak <= limit.into(), || {
            ApiError::invalid(format!(
                "this account's sales would come to {peak} requests a second at one time, and it may announce \
                 {limit}; the operator can raise that with `leasehold tenant limits --sale-rate`"
            ))
        })?;
        draft.push(Edit::PutTenant(tenant));
        Ok(describe((sale, &function)))
    });
    let sale = change.await?;
    tracing::info!(tenant = call.tenant.name, sale.function, sale.at, sale.rate, "sale announced");
    ok(sale)
}

/// Cancels all of a function's sales, or the one at a time, and gives them.
async fn cancel(call: Call) -> Reply {
    let at = Some(call.param("at")).filter(|at| !at.is_empty());
    let opens_ms = at.map(parse_time).transpose()?;
    let change = call.edit(call.tenant.id, |draft| {
        let (function, mut tenant) = (draft.function(call.param("function"))?, seller(draft)?);
        let is_meant =
            |sale: &mut Sale| sale.function == function.id && opens_ms.is_none_or(|at| at == sale.opens_ms);
        let cancelled =
            Vec::from_iter(tenant.sales.extract_if(.., is_meant).map(|sale| describe((sale, &function))));
        ensure(!cancelled.is_empty(), || {
            let when = at.map(|at| format!(" at {at}")).unwrap_or_default();
            ApiError::missing(1003, format!("the Worker {:?} has no announced sale{when}", function.name))
        })?;
        draft.push(Edit::PutTenant(tenant));
        Ok(cancelled)
    });
    ok(change.await?)
}
