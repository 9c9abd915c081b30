//! Finds a tenant's newest entries that fit a query. It reads pages from the newest back, and no more than it must.

mod query;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use leasehold_bucket::{Bucket, BucketError};
use leasehold_model::TenantId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

pub use self::query::{Query, Statuses};
use crate::{
    Entry, Logbook,
    page::{Folder, Page},
};

/// On a node. Others wait.
pub const MOST_AT_ONCE: u64 = 8;
const PAGES_AT_ONCE: usize = 64;
const HOURS_AT_ONCE: usize = 4;
/// After this a search answers with what it has, and says where to go on.
const TURN: Duration = Duration::from_secs(3);
/// For one request to a bucket. After a failure, the search asks that bucket no more.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Found {
    /// The oldest is first.
    pub entries: Vec<Entry>,
    /// Whether the limit was reached, and older entries may fit too.
    pub is_cut: bool,
    /// Only what is later than this has been searched. Ask again with it as `until_ms` for the rest.
    pub unsearched_until_ms: Option<u64>,
    /// Why entries may be missing.
    pub gaps: BTreeSet<String>,
    /// Whether the query names a function that the tenant doesn't have. One that was deleted may still have entries.
    pub lacks_function: bool,
}

pub struct Searches {
    /// Requests have the other half of the cores.
    cores: Arc<Semaphore>,
}

impl Default for Searches {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self { cores: Arc::new(Semaphore::new(cores.div_ceil(2))) }
    }
}

impl Logbook {
    pub async fn search(&self, tenant: TenantId, mut query: Query) -> Found {
        if let Some(period) = query.ray.map(|ray| ray.period_ms(self.env.wall_ms())) {
            query.since_ms = query.since_ms.max(Some(*period.start()));
            // A ray's stream may last for hours, so a time that is given goes first.
            query.until_ms = query.until_ms.or(Some(*period.end()));
        }
        query.since_ms = query.since_ms.max(Some(self.oldest_ms()));
        let _place = self.search_places.wait(tenant, 1).await;
        let lacks_function = query
            .function
            .as_ref()
            .is_some_and(|it| self.member.catalog().function_named(tenant, it).is_none());
        Found { lacks_function, ..self.searches.run(&self.all_buckets(), tenant, query, TURN).await }
    }
}

/// A bucket, during one search.
struct Shelf<'a> {
    bucket: &'a Bucket,
    has_failed: Mutex<bool>,
}

impl Shelf<'_> {
    /// What is missing has been swept since the listing.
    async fn ask<T>(&self, request: impl Future<Output = Result<T, BucketError>>) -> Option<T> {
        if *self.has_failed.lock() {
            return None;
        }
        match timeout(PATIENCE, request).await {
            Ok(Ok(answer)) => return Some(answer),
            Ok(Err(BucketError::NotFound)) => {}
            _ => *self.has_failed.lock() = true,
        }
        None
    }

    async fn list(&self, prefix: String) -> impl Iterator<Item = String> + use<> {
        self.ask(self.bucket.list(&prefix)).await.into_iter().flatten().map(|file| file.key)
    }
}

/// A page that may have entries that fit.
struct Lead<'a> {
    shelf: &'a Shelf<'a>,
    key: String,
    last_ms: u64,
    has_failures: bool,
}

/// One hour's, with the latest first.
async fn leads<'a>(folders: Vec<(&'a Shelf<'a>, Folder)>, query: &Query) -> Vec<Lead<'a>> {
    let listed = join_all(folders.iter().map(|(shelf, folder)| shelf.list(folder.pages()))).await;
    let mut leads = Vec::new();
    for ((shelf, folder), keys) in folders.into_iter().zip(listed) {
        leads.extend(keys.filter_map(|key| {
            let last_ms = *Page::period_ms(&key).filter(|period| query.overlaps(period))?.end();
            Some(Lead { shelf, key, last_ms, has_failures: folder.has_failures })
        }));
    }
    leads.sort_unstable_by_key(|lead| std::cmp::Reverse(lead.last_ms));
    leads
}

impl Searches {
    async fn run(&self, buckets: &[Bucket], tenant: TenantId, query: Query, turn: Duration) -> Found {
        let (began, query) = (Instant::now(), &Arc::new(query));
        let shelves = Vec::from_iter(buckets.iter().map(|bucket| Shelf { bucket, has_failed: false.into() }));
        let signs = join_all(shelves.iter().map(|shelf| shelf.list(Folder::signs(Some(tenant))))).await;
        let mut hours = BTreeMap::<_, Vec<_>>::new();
        for (shelf, signs) in shelves.iter().zip(signs) {
            let folders = signs.filter_map(|sign| Folder::from_sign(&sign));
            for folder in folders.filter(|it| query.wants(it.has_failures) && query.overlaps(&it.period_ms()))
            {
                hours.entry(folder.hour).or_default().push((shelf, folder));
            }
        }
        let hours = Vec::from_iter(hours.into_values().rev().map(|folders| leads(folders, query)));
        let leads = stream::iter(hours).buffered(HOURS_AT_ONCE).flat_map(stream::iter).boxed();
        let mut pages =
            pin!(leads.map(|lead| self.read(lead, query.clone())).buffered(PAGES_AT_ONCE).boxed());

        let (mut answer, mut found) = (Found::default(), BTreeMap::<query::Place, Entry>::new());
        let mut first_ms = None;
        while let Some((Lead { key, last_ms, .. }, entries)) = pages.next().await {
            let oldest_ms = found.first_key_value().map(|((at_ms, ..), _)| *at_ms);
            if found.len() == query.limit() && oldest_ms > Some(last_ms) {
                answer.is_cut = true;
                break;
            }
            let first_ms = *first_ms.get_or_insert(last_ms.min(*query.period_ms().end()));
            if began.elapsed() >= turn && last_ms < first_ms {
                found.retain(|(at_ms, ..), _| *at_ms > last_ms);
                (answer.is_cut, answer.unsearched_until_ms) = (false, Some(last_ms));
                break;
            }
            match entries {
                Some(entries) => found.extend(entries),
                None => _ = answer.gaps.insert(format!("the file {key} is damaged")),
            }
            while found.len() > query.limit() {
                answer.is_cut = found.pop_first().is_some();
            }
        }
        if shelves.iter().any(|shelf| *shelf.has_failed.lock()) {
            answer.gaps.insert("one of the cluster's buckets did not answer".into());
        }
        Found { entries: found.into_values().collect(), ..answer }
    }

    async fn read<'a>(
        &self,
        lead: Lead<'a>,
        query: Arc<Query>,
    ) -> (Lead<'a>, Option<Vec<(query::Place, Entry)>>) {
        let Some(page) = lead.shelf.ask(lead.shelf.bucket.get_named(&lead.key)).await else {
            return (lead, Some(Vec::new()));
        };
        let (core, has_failures) = (self.cores.clone().acquire_owned().await, lead.has_failures);
        let scan = tokio::task::spawn_blocking(move || (query.scan(&page, has_failures), drop(core)).0);
        (lead, scan.await.ok().flatten())
    }
}
