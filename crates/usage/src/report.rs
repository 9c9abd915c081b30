//! Answers what was used in some hours: by every tenant for the operator, and by itself for a tenant.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Router,
    extract::{self, rejection::QueryRejection},
    routing::get,
};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use jiff::Timestamp;
use leasehold_api::service::{ApiError, Call, Reply, Result, Routes, ensure, ok, tenant_named};
use leasehold_bucket::{BucketError, identity::entry_key};
use leasehold_model::{Format, Share, TenantId};
use serde::{Deserialize, Serialize};

use crate::{
    Usage,
    ledger::{Hour, Ledger, Listing},
    slip::{ByService, Use, add_each},
    times::{HOUR_MS, OTHER_BUCKET_PATIENCE},
};

pub const MOST_AT_ONCE: u64 = 8;
const HOURS_AT_ONCE: usize = 8;
/// Each is one read of a sum, and not sixteen.
const TENANTS_HOURS_AT_ONCE: usize = 64;
const USUAL_HOURS: u64 = 24;
const MOST_DAYS: u64 = 93;
const MOST_ROWS: usize = 100_000;

/// What one row covers. Days are UTC's.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Period {
    #[default]
    Hour,
    Day,
    Total,
}

/// It takes in every hour that it touches.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    /// For the operator: a name, or the id of a tenant that may have been deleted.
    pub tenant: Option<String>,
    pub since_ms: Option<u64>,
    /// This instant is left out, so that one month can end where the next begins.
    pub until_ms: Option<u64>,
    pub by: Period,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// By time, and then by name.
    pub rows: Vec<Row>,
    /// The files and buckets whose counts are missing.
    pub damaged: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Row {
    pub from: String,
    pub account_id: TenantId,
    #[serde(flatten)]
    pub used: Use,
    /// The sum of each hour's `stored_bytes`.
    pub stored_byte_hours: ByService,
}

type Asked = std::result::Result<extract::Query<Query>, QueryRejection>;

impl Usage {
    /// For the API.
    pub fn routes(self: &Arc<Self>) -> Routes {
        let (usage, same) = (self.clone(), self.clone());
        let own = async move |call: Call, query| usage.answer(Some(call.tenant.id), query).await;
        let routes = Routes {
            account: Router::new().route("/usage", get(own)),
            operator: Router::new().route("/usage", get(async move |query| same.answer(None, query).await)),
            ..Routes::default()
        };
        routes.merge(self.room_routes())
    }

    async fn answer(&self, own: Option<TenantId>, query: Asked) -> Reply {
        let extract::Query(query) = query.map_err(|refusal| ApiError::invalid(refusal.body_text()))?;
        self.member.format().require(Format::V0_6, "usage").map_err(ApiError::invalid)?;
        let catalog = self.member.catalog();
        let find = |name: &String| match name.parse() {
            Ok(id) if catalog.has_deleted_tenant(id) => Ok(id),
            _ => tenant_named(&catalog, name).map(|tenant| tenant.id),
        };
        let only = own.map(Ok).or_else(|| query.tenant.as_ref().map(find)).transpose()?;
        let _place = self.place_for_report(own)?;
        self.flush().await;
        let (ledgers, silent) = self.ledgers().await?;
        let mut report = query.run(&ledgers, only, self.env.wall_ms() / HOUR_MS).await?;
        report.damaged.extend(silent);
        ok(report)
    }

    pub(crate) fn place_for_report(&self, own: Option<TenantId>) -> Result<Share> {
        let busy = || ApiError::unavailable("too many reports of usage are being made; try again");
        self.reports.take(own.unwrap_or(TenantId::OPERATORS), 1).ok_or_else(busy)
    }

    /// Those of the buckets that answer, and the claims of those that don't and that the operator has not given up.
    pub(crate) async fn ledgers(&self) -> Result<(Vec<(Ledger, Listing)>, Vec<String>)> {
        let (control, mut urls) = (self.buckets.control(), self.member.log_buckets());
        urls.retain(|url| url != control.url());
        let list = |bucket| async move {
            let ledger = Ledger { env: self.env.clone(), bucket };
            ledger.list().await.map(|listing| (ledger, listing))
        };
        let others = urls.into_iter().map(|url| async move {
            let listed = async { list(self.buckets.open(&url).ok()?).await.ok() };
            self.env.timeout(OTHER_BUCKET_PATIENCE, listed).await.ok().flatten().ok_or(entry_key(&url))
        });
        let (first, others) = futures::join!(list(control.clone()), join_all(others));
        let (mut ledgers, mut silent) = (vec![first.map_err(unreadable)?], Vec::new());
        for other in others {
            match other {
                Ok(listed) => ledgers.push(listed),
                Err(claim) if control.get(&claim).await == Err(BucketError::NotFound) => {}
                Err(claim) => silent.push(format!("the bucket of {claim}")),
            }
        }
        Ok((ledgers, silent))
    }
}

impl Query {
    pub(crate) async fn run(
        &self,
        ledgers: &[(Ledger, Listing)],
        only: Option<TenantId>,
        now: u64,
    ) -> Result<Report> {
        ensure(self.since_ms < self.until_ms.or(Some(u64::MAX)), || {
            ApiError::invalid("the period must start before it ends")
        })?;
        let end = self.until_ms.map_or(u64::MAX, |ms| ms.div_ceil(HOUR_MS)).min(now + 1);
        let start = self.since_ms.map_or(end.saturating_sub(USUAL_HOURS), |ms| ms / HOUR_MS);
        ensure(end <= start + MOST_DAYS * 24 + 1, || {
            ApiError::invalid(format!("one report covers at most {MOST_DAYS} days"))
        })?;
        let read = |(hour, at): (u64, usize)| async move {
            let (ledger, listing) = &ledgers[at];
            Ok((hour, ledger.read(hour, listing, only).await?))
        };
        let wanted =
            Vec::from_iter((start..end).flat_map(|hour| (0..ledgers.len()).map(move |at| (hour, at))));
        let at_once = if only.is_some() { TENANTS_HOURS_AT_ONCE } else { HOURS_AT_ONCE };
        let mut hours = stream::iter(wanted).map(read).buffered(at_once);
        let (mut rows, mut all_damaged) = (BTreeMap::new(), Vec::new());
        while let Some((hour, Hour { slip, damaged })) = hours.try_next().await.map_err(unreadable)? {
            all_damaged.extend(damaged);
            let from = match self.by {
                Period::Hour => hour,
                Period::Day => start.max(hour - hour % 24),
                Period::Total => start,
            };
            for (account_id, used) in slip.tenants {
                let row = rows.entry((from, account_id)).or_insert_with(|| Row::new(from, account_id));
                add_each(&mut row.stored_byte_hours, used.stored_bytes.clone());
                row.used.add(used);
            }
            ensure(rows.len() <= MOST_ROWS, || {
                ApiError::invalid(format!("that is over {MOST_ROWS} rows; ask for totals, or for one tenant"))
            })?;
        }
        let mut rows = Vec::from_iter(rows.into_values());
        rows.sort_by(|a, b| (&a.from, &a.used.tenant).cmp(&(&b.from, &b.used.tenant)));
        Ok(Report { rows, damaged: all_damaged })
    }
}

/// The cause may name the store, which is not for tenants to know.
fn unreadable(error: BucketError) -> ApiError {
    tracing::warn!(%error, "could not read usage");
    ApiError::unavailable("usage can't be read from the store just now; try again")
}

impl Row {
    fn new(hour: u64, account_id: TenantId) -> Self {
        let from =
            Timestamp::from_millisecond((hour * HOUR_MS).cast_signed()).unwrap_or_default().to_string();
        Self { from, account_id, used: Use::default(), stored_byte_hours: ByService::new() }
    }
}
