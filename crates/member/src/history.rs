//! Tells storage's history what only the map and the catalog know: where its files may lie, and what has been deleted.

use std::{collections::BTreeMap, time::Duration};

use leasehold_bucket::BucketUrl;
use leasehold_model::{Format, Incarnation, Jurisdiction};
use leasehold_storage::{History, Keeper, Rounds, Storage};

use super::Member;

/// A look costs no request unless something is due.
const LOOK_EVERY: Duration = Duration::from_secs(2);

impl Member {
    pub fn history(&self, storage: &Storage) -> History {
        storage.history(&self.log_buckets())
    }

    /// Of every incarnation that has not been settled.
    pub fn buckets_of_nodes(&self) -> BTreeMap<Incarnation, BucketUrl> {
        let (map, control) = (&self.shared.view.borrow().map, self.shared.buckets.control().url());
        map.nodes
            .iter()
            .map(|(id, node)| (*id, node.log_bucket.as_ref().unwrap_or(control).clone()))
            .collect()
    }

    /// Sorts, merges, expires and erases history, for as long as it is polled.
    pub async fn tend_history(&self) {
        let env = &self.shared.env;
        if self.config().storage.history.is_none() {
            return;
        }
        // A clock that is ahead must not expire anything.
        let (clock, mut keeping) = (self.shared.buckets.control().as_witness_of(env), None);
        let mut catalog = self.catalog();
        loop {
            env.sleep(LOOK_EVERY).await;
            leasehold_model::pause_point("tending-history").await;
            let is_allowed = self.format() >= Format::V0_6;
            let Some((incarnation, storage)) = self.incarnation().filter(|_| is_allowed) else { continue };
            keeping.take_if(|(earlier, _)| *earlier != incarnation);
            let (_, keeper) = keeping.get_or_insert_with(|| (incarnation, Keeper::default()));
            let before = std::mem::replace(&mut catalog, self.catalog());
            for tenant in catalog.tenants_changed_since(&before).filter_map(|id| before.tenant(id)) {
                if before.namespaces_of(tenant.id).any(|it| catalog.namespace(it.id).is_none()) {
                    let groups = Jurisdiction::ALL.map(Jurisdiction::group).into_iter().chain([tenant.group]);
                    groups.for_each(|group| keeper.hasten(group, env.now()));
                }
            }
            let history = self.history(&storage);
            let rounds = Rounds {
                groups: &self.open_groups(),
                nodes: &self.buckets_of_nodes(),
                now_ms: clock.wall_ms(),
                is_deleted: &|(kind, namespace)| self.catalog().has_deleted(kind, namespace),
            };
            tokio::select! {
                biased;
                () = storage.deposed() => {}
                () = keeper.tend(&history, rounds) => {}
            }
        }
    }
}
