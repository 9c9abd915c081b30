//! What a partition does for its bucket's rules, beside answering calls.

use std::sync::Arc;

use leasehold_model::{
    TenantId,
    catalog::{Catalog, Namespace},
};
use leasehold_native::{ByIdentity, Place, Result, Turn};

use super::{
    aging::Aging,
    head::Head,
    outbox::{Event, Outbox},
    service::BUCKETS,
    settings::BucketSettings,
};
use crate::{
    countdowns::is_in_doubt,
    service::Resource,
    table::{Job, Partition},
};

/// Idle in a partition of anything but a bucket.
#[derive(Default)]
pub(crate) struct Duties {
    /// The record whose rules the others have.
    bucket: Option<Arc<Namespace>>,
    aging: Aging,
    outbox: Outbox,
    /// Whether this turn has added an object or an upload.
    pub has_grown: bool,
}

pub(super) fn has_table(turn: &Turn, name: &str) -> Result<bool> {
    Ok(turn.value::<u8>("SELECT 1 FROM sqlite_schema WHERE name = ?", [name])?.is_some())
}

impl Duties {
    pub fn load(turn: &Turn) -> Result<Self> {
        if turn.key.kind != BUCKETS.kind {
            return Ok(Self::default());
        }
        Ok(Self { aging: Aging::load(turn)?, outbox: Outbox::load(turn)?, ..Self::default() })
    }

    /// Takes up the rules of this turn's catalog. False if it has no such bucket.
    fn follow(&mut self, turn: &Turn) -> bool {
        let bucket = (turn.key.kind == BUCKETS.kind).then(|| turn.catalog.namespace(turn.key.namespace));
        let Some(bucket) = bucket.flatten() else { return false };
        if self.bucket.as_ref().is_none_or(|known| !Arc::ptr_eq(known, bucket)) {
            let BucketSettings { lifecycle, notifications, .. } = BucketSettings::of(bucket);
            self.aging.follow(lifecycle);
            self.outbox.rules = notifications;
            self.bucket = Some(bucket.clone());
        }
        true
    }

    /// Gives a new object its time. A clock that is behind must not make it old enough to be deleted.
    pub(super) fn dated(&mut self, turn: &Turn, head: Head) -> Head {
        let uploaded_at_latest = Some(turn.latest_ms()).filter(|latest_ms| {
            is_in_doubt(turn.now_ms, *latest_ms) && self.follow(turn) && self.aging.has_rules()
        });
        Head { uploaded: turn.now_ms, uploaded_at_latest, ..head }
    }

    pub(super) fn announce(&mut self, turn: &Turn, event: Event) -> Result<()> {
        match (self.follow(turn), &self.bucket) {
            (true, Some(bucket)) => self.outbox.add(turn, bucket, &event),
            _ => Ok(()),
        }
    }

    pub fn announce_deletion(&mut self, turn: &Turn, key: &str) -> Result<()> {
        self.announce(turn, Event::new(super::notifications::Action::DeleteObject, key, None))
    }

    pub(super) fn outbox(&mut self) -> &mut Outbox {
        &mut self.outbox
    }

    pub fn advance(partition: &mut Partition, turn: &Turn, jobs: &mut Vec<Job>) -> Result<Option<u64>> {
        let has_grown = std::mem::take(&mut partition.duties.has_grown);
        if !partition.duties.follow(turn) {
            return Ok(None);
        }
        let mut aging = std::mem::take(&mut partition.duties.aging);
        let aging_ms = aging.advance(partition, turn, has_grown)?;
        partition.duties.aging = aging;
        Ok(aging_ms.into_iter().chain(partition.duties.outbox.advance(turn, jobs)?).min())
    }

    /// The partitions that must be woken when their bucket's record changes.
    pub(super) fn configured(catalog: &Catalog, tenant: TenantId) -> Vec<(Place, ByIdentity<Namespace>)> {
        let aging = BUCKETS.all(catalog, tenant).filter(|it| !BucketSettings::of(it).lifecycle.is_empty());
        let buckets = aging.filter_map(|bucket| Resource::find(catalog, bucket.id));
        let partitions = |bucket: Resource| {
            bucket.table().places().map(move |place| (place, ByIdentity::of(&bucket.namespace)))
        };
        buckets.flat_map(partitions).collect()
    }
}
