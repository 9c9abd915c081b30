//! Finds the newest entries that fit a query, reading no more pages than it must.

use std::collections::BTreeMap;

use axum::{
    Router,
    extract::{Query, State, rejection::QueryRejection},
    routing::get,
};
use futures::future::try_join_all;
use leasehold_bucket::{Bucket, BucketError};
use leasehold_model::{Format, TenantId, record::Record};
use serde::{Deserialize, Serialize};

use super::{
    AuditEntry,
    pages::{Entries, SPAN_MS, folder, parse_key},
};
use crate::{
    Api,
    auth::Call,
    envelope::{ApiError, Reply, ensure, ok},
    tenants::named,
};

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 10_000;
const PAGES_AT_ONCE: usize = 32;

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuditQuery {
    /// For the operator, who otherwise gets every tenant's entries and the cluster's.
    pub tenant: Option<String>,
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
    /// A token's name or id.
    pub by: Option<String>,
    /// In the method, the path or a note, in any case.
    pub text: Option<String>,
    pub limit: Option<usize>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct AuditTrail {
    /// The oldest is first.
    pub entries: Vec<AuditEntry>,
    /// Whether older ones may fit too.
    pub is_cut: bool,
    /// The keys of pages whose entries are missing.
    pub damaged: Vec<String>,
}

type Asked = Result<Query<AuditQuery>, QueryRejection>;

pub fn account_router() -> Router<Api> {
    let own = async |call: Call, query| answer(&call, Some(call.tenant.id), query).await;
    Router::new().route("/audit", get(own))
}

pub fn operator_router() -> Router<Api> {
    Router::new().route("/audit", get(async |State::<Api>(api), query| answer(&api, None, query).await))
}

async fn answer(api: &Api, own: Option<TenantId>, query: Asked) -> Reply {
    let Query(query) = query.map_err(|refusal| ApiError::invalid(refusal.body_text()))?;
    api.member.format().require(Format::V0_6, "the audit record").map_err(ApiError::invalid)?;
    ensure(query.limit.is_none_or(|limit| (1..=MAX_LIMIT).contains(&limit)), || {
        ApiError::invalid(format!("the limit must be between 1 and {MAX_LIMIT}"))
    })?;
    ensure(query.since_ms <= query.until_ms.or(Some(u64::MAX)), || {
        ApiError::invalid("the period ends before it starts")
    })?;
    let tenant = match (own, &query.tenant) {
        (None, Some(name)) => Some(named(&api.member.catalog(), name)?.id),
        _ => own,
    };
    ok(api.store(|| query.run(&api.unpaced_bucket, tenant)).await?)
}

impl AuditQuery {
    fn fits(&self, entry: &AuditEntry) -> bool {
        let has = |text: &String| {
            let line = format!("{} {} {}", entry.method, entry.path, entry.notes.join(" "));
            line.to_lowercase().contains(&text.to_lowercase())
        };
        (self.since_ms.unwrap_or(0)..=self.until_ms.unwrap_or(u64::MAX)).contains(&entry.at_ms)
            && (self.by.is_none() || self.by == entry.token || self.by == entry.token_name)
            && self.text.as_ref().is_none_or(has)
    }

    async fn run(&self, bucket: &Bucket, tenant: Option<TenantId>) -> Result<AuditTrail, BucketError> {
        let starts = self.since_ms.unwrap_or(0).saturating_sub(SPAN_MS)..=self.until_ms.unwrap_or(u64::MAX);
        let dated = |key: String| Some((parse_key(&key)?.1, key)).filter(|(start, _)| starts.contains(start));
        let mut pages =
            Vec::from_iter(bucket.list(&folder(tenant)).await?.into_iter().filter_map(|it| dated(it.key)));
        pages.sort_unstable_by(|a, b| b.cmp(a));

        let limit = self.limit.unwrap_or(DEFAULT_LIMIT);
        let (mut trail, mut found) = (AuditTrail::default(), BTreeMap::<_, AuditEntry>::new());
        for pages in pages.chunks(PAGES_AT_ONCE) {
            let oldest_ms = found.first_key_value().map_or(0, |((at_ms, _), _)| *at_ms);
            if trail.is_cut && pages[0].0.saturating_add(SPAN_MS) <= oldest_ms {
                break;
            }
            let read = async |(_, key): &(u64, String)| match bucket.get(key).await {
                // It has been swept since the listing.
                Err(BucketError::NotFound) => Ok(Ok(Entries::default())),
                file => file.map(|file| Entries::decode(&file).map_err(|_| key.clone())),
            };
            for page in try_join_all(pages.iter().map(read)).await? {
                let Entries(entries) = page.map_err(|key| trail.damaged.push(key)).unwrap_or_default();
                for entry in entries.into_iter().filter(|entry| self.fits(entry)) {
                    let place = (entry.at_ms, entry.id.clone());
                    let progress = |it: &AuditEntry| (it.status.is_some(), it.notes.len());
                    if found.get(&place).is_none_or(|copy| progress(copy) < progress(&entry)) {
                        found.insert(place, entry);
                    }
                }
            }
            while found.len() > limit {
                trail.is_cut = found.pop_first().is_some();
            }
        }
        Ok(AuditTrail { entries: found.into_values().collect(), ..trail })
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::pages::tests::{TENANT, entry},
        *,
    };

    async fn put(bucket: &Bucket, name: &str, entries: Vec<AuditEntry>) {
        let key = format!("{}{:013}-{name}", folder(Some(TENANT)), entries[0].at_ms);
        bucket.put(&key, Entries(entries).encode()).await.unwrap();
    }

    #[tokio::test]
    async fn the_newest_are_found_once_each_with_their_outcomes() {
        let bucket = Bucket::in_memory();
        // Its last entry is newer than those of many pages that began later.
        put(&bucket, "slow", vec![entry(SPAN_MS), entry(SPAN_MS + 500)]).await;
        for at_ms in SPAN_MS + 1..SPAN_MS + 100 {
            put(&bucket, "a", vec![entry(at_ms)]).await;
            put(&bucket, "b", vec![AuditEntry { status: Some(200), ..entry(at_ms) }]).await;
            put(&bucket, "c", vec![entry(at_ms)]).await;
        }
        let damaged = format!("{}0-damaged", folder(Some(TENANT)));
        bucket.put(&damaged, "?".into()).await.unwrap();

        let run = async |query: AuditQuery| query.run(&bucket, Some(TENANT)).await.unwrap();
        let newest = run(AuditQuery { limit: Some(2), ..AuditQuery::default() }).await;
        let seen = Vec::from_iter(newest.entries.iter().map(|it| (it.at_ms - SPAN_MS, it.status)));
        assert_eq!((seen, newest.is_cut), (vec![(99, Some(200)), (500, None)], true));
        let all = run(AuditQuery { limit: Some(101), ..AuditQuery::default() }).await;
        assert_eq!((all.entries.len(), all.is_cut, all.damaged), (101, false, vec![damaged]));
        let late = run(AuditQuery { since_ms: Some(SPAN_MS + 400), ..AuditQuery::default() }).await;
        assert_eq!(late.entries, [entry(SPAN_MS + 500)]);
    }
}
