//! Wakes objects whose settings in the catalog have changed.
//!
//! Nobody has to remember to tell an object: each node compares what it owns with what it has
//! woken. A new owner has woken nothing yet, so a change made during a failover is not lost.
//!
//! It compares records by identity, not by value. A setting that is changed and changed back between
//! two looks is equal to what it was, but a turn in between has acted on the other value:
//!
//! ```text
//! look ── pause ── turn: nothing to do until woken ── resume ── look
//! ```

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use leasehold_member::Owner;
use leasehold_model::{TenantId, catalog::Catalog};

use crate::{Native, Object, Place, WAKING};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// One of the catalog's records, which equals only itself.
pub struct ByIdentity<T>(Arc<T>);

impl<T> ByIdentity<T> {
    pub fn of(record: &Arc<T>) -> Self {
        Self(record.clone())
    }
}

impl<T> Clone for ByIdentity<T> {
    fn clone(&self) -> Self {
        Self::of(&self.0)
    }
}

impl<T> PartialEq for ByIdentity<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl<O: Object> Native<O> {
    /// `configured` lists a tenant's objects, each with the [`ByIdentity`]s that matter to it.
    pub fn follow_catalog<S>(&self, configured: fn(&Catalog, TenantId) -> Vec<(Place, S)>)
    where
        S: PartialEq + Clone + Send + 'static,
    {
        self.node().env.spawn(self.clone().follow(configured));
    }

    async fn follow<S: PartialEq + Clone>(self, configured: fn(&Catalog, TenantId) -> Vec<(Place, S)>) {
        let node = self.node();
        let (mut catalog, mut objects) = (Arc::<Catalog>::default(), HashMap::new());
        let mut woken = HashMap::new();
        loop {
            node.env.sleep(LOOK_EVERY).await;
            let latest = node.member.catalog();
            for tenant in latest.tenants_changed_since(&catalog) {
                match configured(&latest, tenant) {
                    none if none.is_empty() => objects.remove(&tenant),
                    some => objects.insert(tenant, some),
                };
            }
            catalog = latest;
            let mut before = std::mem::take(&mut woken);
            let mut wakes = Vec::new();
            for (place, settings) in objects.values().flatten() {
                let Some(Owner::Local(storage)) = node.member.owner(place.shard) else { continue };
                let (place, state) =
                    (*place, (node.member.epoch(place.shard), storage.wind_backs(), settings.clone()));
                if before.remove(&place.key).as_ref() == Some(&state) {
                    woken.insert(place.key, state);
                } else {
                    let wake = self.wake(storage, place);
                    wakes.push(async move { wake.await.then_some((place.key, state)) });
                }
            }
            let mut wakes = stream::iter(wakes).buffer_unordered(WAKING);
            while let Some(done) = wakes.next().await {
                woken.extend(done);
            }
        }
    }
}
