//! The record's files: `audit/<tenant>/<when its first entry began, in ms>-<random>`, each a [`Record`] of entries.
//!
//! A node keeps one page open for a tenant, and puts all of it for each entry, or for as many as wait together.
//! A put that was not answered may land at any later time, over a newer one. So its key is never used again, and the
//! page goes on under another. Readers keep one copy of each entry.

use std::{collections::HashMap, sync::Arc, time::Duration};

use leasehold_bucket::{Bucket, first_answer, persist_for};
use leasehold_model::{Env, Format, TenantId, record::Record};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::AuditEntry;
use crate::{
    Api,
    envelope::{ApiError, Result},
};

const FOLDER: &str = "audit/";
/// Bounds what is put again for each entry.
const MOST_ENTRIES: usize = 128;
/// A page's entries all begin within this, so a search can skip it by its key.
pub const SPAN_MS: u64 = 10 * 60_000;
/// A year, and time to look back on it.
const KEPT_MS: u64 = 400 * 86_400_000;
/// How long a change waits for a bucket that doesn't answer.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long an answer waits for its outcome to be recorded. The put goes on.
const OUTCOME_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Entries(pub Vec<AuditEntry>);

impl Record for Entries {
    const MAGIC: [u8; 4] = *b"LHau";

    fn format(&self) -> Format {
        Format::V0_6
    }
}

/// One tenant's, or everyone's.
pub fn folder(tenant: Option<TenantId>) -> String {
    tenant.map_or(FOLDER.into(), |tenant| format!("{FOLDER}{tenant}/"))
}

/// The tenant and the start in a key.
pub fn parse_key(key: &str) -> Option<(TenantId, u64)> {
    let mut parts = key.strip_prefix(FOLDER)?.split(['/', '-']);
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
}

struct Page {
    tenant: TenantId,
    start_ms: u64,
    /// With the number of changes that they have had.
    entries: Mutex<(Entries, u64)>,
    saved: tokio::sync::Mutex<Saved>,
}

#[derive(Default)]
struct Saved {
    changes: u64,
    /// A key to which no put is outstanding.
    key: Option<String>,
}

#[derive(Clone, Default)]
pub struct OpenPages(Arc<Mutex<HashMap<TenantId, Arc<Page>>>>);

/// One entry's place.
#[derive(Clone)]
pub struct Line(Arc<Page>, usize);

impl OpenPages {
    pub fn add(&self, tenant: TenantId, entry: AuditEntry) -> Line {
        let is_open = |page: &Page| {
            (page.start_ms..page.start_ms + SPAN_MS).contains(&entry.at_ms)
                && page.entries.lock().0.0.len() < MOST_ENTRIES
        };
        let mut pages = self.0.lock();
        if !pages.get(&tenant).is_some_and(|page| is_open(page)) {
            pages.retain(|_, page| entry.at_ms < page.start_ms + SPAN_MS);
            let page =
                Page { tenant, start_ms: entry.at_ms, entries: Mutex::default(), saved: Default::default() };
            pages.insert(tenant, page.into());
        }
        let page = &pages[&tenant];
        let (Entries(entries), changes) = &mut *page.entries.lock();
        entries.push(entry);
        *changes += 1;
        Line(page.clone(), entries.len() - 1)
    }
}

impl Line {
    pub fn update(&self, status: Option<u16>, notes: Vec<String>) {
        let (Entries(entries), changes) = &mut *self.0.entries.lock();
        let entry = &mut entries[self.1];
        *changes += u64::from(entry.status != status || entry.notes != notes);
        (entry.status, entry.notes) = (status, notes);
    }

    /// Returns once the entry is in the bucket as it is now.
    pub async fn save(&self, env: &Env, bucket: &Bucket) -> Result<()> {
        let Page { tenant, start_ms, entries, saved } = &*self.0;
        let silent = || ApiError::unavailable("the cluster's bucket is not answering");
        let wanted = entries.lock().1;
        let mut saved = env.timeout(PATIENCE, saved.lock()).await.map_err(|_| silent())?;
        if saved.changes >= wanted {
            return Ok(());
        }
        let (entries, changes) = entries.lock().clone();
        let (content, last_key) = (&entries.encode(), Mutex::new(saved.key.take()));
        let put = || {
            let new_key = || format!("{}{start_ms:013}-{:016x}", folder(Some(*tenant)), env.random());
            let key = last_key.lock().take().unwrap_or_else(new_key);
            async move { bucket.put(&key, content.clone()).await.map(|()| key) }
        };
        let key = persist_for(env, PATIENCE, || first_answer(env, content.len() as u64, put)).await;
        *saved = Saved { changes, key: Some(key.map_err(|_| silent())?) };
        Ok(())
    }

    /// Like [`Self::save`], but it outlives its caller, and doesn't keep that waiting long.
    pub async fn save_soon(self, env: &Env, bucket: &Bucket) {
        let (done, is_done) = tokio::sync::oneshot::channel::<()>();
        let (own_env, bucket) = (env.clone(), bucket.clone());
        env.spawn(async move {
            if let Err(error) = self.save(&own_env, &bucket).await {
                tracing::warn!(%error, "a request's outcome is missing from the audit record");
            }
            drop(done);
        });
        _ = env.timeout(OUTCOME_PATIENCE, is_done).await;
    }
}

impl Api {
    /// Deletes the pages that are too old, and those of tenants that the catalog shows to be deleted.
    pub(crate) async fn sweep_audit(&self, tenant: Option<TenantId>) -> Result<()> {
        let (catalog, folder) = (self.member.catalog(), folder(tenant));
        let oldest_ms = self.env.at_earliest_ms(self.env.wall_ms()).saturating_sub(KEPT_MS + SPAN_MS);
        let is_garbage = |(tenant, start_ms)| start_ms < oldest_ms || catalog.has_deleted_tenant(tenant);
        let keys = self.store(|| self.bucket.list(&folder)).await?.into_iter().map(|file| file.key);
        let garbage = Vec::from_iter(keys.filter(|key| parse_key(key).is_some_and(is_garbage)));
        for keys in garbage.chunks(1000) {
            self.store(|| self.bucket.delete(keys.to_vec())).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    pub const TENANT: TenantId = TenantId([1; 16]);

    pub fn entry(at_ms: u64) -> AuditEntry {
        AuditEntry {
            id: at_ms.to_string(),
            at_ms,
            tenant: Some("acme".into()),
            by_operator: false,
            token: Some("0123456789abcdef".into()),
            token_name: Some("ci".into()),
            method: "DELETE".into(),
            path: "/workers/scripts/shop".into(),
            status: None,
            notes: Vec::new(),
        }
    }

    async fn lengths(bucket: &Bucket) -> Vec<usize> {
        let read = async |key: String| Entries::decode(&bucket.get(&key).await.unwrap()).unwrap().0.len();
        let mut lengths =
            join_all(bucket.list(FOLDER).await.unwrap().into_iter().map(|it| read(it.key))).await;
        lengths.sort_unstable();
        lengths
    }

    #[tokio::test]
    async fn entries_share_a_page_until_it_is_full_or_old() {
        let (env, bucket, pages) = (Env::system(), Bucket::in_memory(), OpenPages::default());
        for at_ms in (0..130).chain([SPAN_MS + 200]) {
            pages.add(TENANT, entry(at_ms)).save(&env, &bucket).await.unwrap();
        }
        assert_eq!(lengths(&bucket).await, [1, 2, 128]);
    }

    #[tokio::test]
    async fn a_key_with_a_put_outstanding_is_not_used_again() {
        let (env, bucket, pages) = (Env::system(), Bucket::in_memory(), OpenPages::default());
        pages.add(TENANT, entry(0)).save(&env, &bucket).await.unwrap();
        let hanging = bucket.clone().paced_by(|_| std::future::pending().boxed());
        assert!(pages.add(TENANT, entry(1)).save(&env, &hanging).now_or_never().is_none());
        pages.add(TENANT, entry(2)).save(&env, &bucket).await.unwrap();
        assert_eq!(lengths(&bucket).await, [1, 3]);
    }

    #[test]
    fn the_first_format_can_be_read() {
        let ended =
            AuditEntry { status: Some(200), notes: vec!["deleted the Worker shop".into()], ..entry(7) };
        assert_eq!(Entries::decode(include_bytes!("../../golden/audit-page")).unwrap().0, [ended, entry(8)]);
    }
}
