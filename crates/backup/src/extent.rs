//! Keeps the backup of a bucket's old copy from passing for the newest, and from pushing out those that have more.

use std::collections::BTreeMap;

use anyhow::ensure;
use leasehold_model::{ShardId, catalog::Catalog};
use leasehold_storage::{BackedUp, Fault};

use crate::{Backup, Repository, Source};

/// A backup that lists problems may lack any shard, so this looks back as far as a sound one.
pub(crate) async fn require_no_step_back(repository: &Repository, new: &Backup) -> anyhow::Result<()> {
    let extent = Extent::of(repository, new).await?;
    for number in repository.numbers().await?.into_iter().rev().filter(|number| *number < new.number) {
        let Some(earlier) = repository.unless_damaged(number).await? else { continue };
        let lineages = new.lineage.as_ref().zip(earlier.lineage.as_ref());
        let has_gone_back = lineages.is_some_and(|(now, then)| now.control.has_gone_back_from(&then.control));
        ensure!(
            !has_gone_back && !extent.falls_short_of(&Extent::of(repository, &earlier).await?),
            "the cluster's buckets lack writes or changes that backup {number} has, so one of them is an old copy. No backup \
             was made or deleted. If you have gone on with that copy, give its backups a new place"
        );
        if earlier.is_sound() {
            break;
        }
    }
    Ok(())
}

/// How far a backup has each tenant's changes, and each shard that is whole in it.
struct Extent {
    catalog: Catalog,
    shards: BTreeMap<ShardId, BackedUp>,
}

impl Extent {
    async fn of(repository: &Repository, backup: &Backup) -> Result<Self, Fault> {
        let source = Source::backup(repository, backup.clone());
        let shards = source.archive.backed_up(|_| true).await;
        Ok(Self {
            catalog: source.catalog(),
            shards: shards.or_else(|it| it.damage().map(|_| BTreeMap::new()))?,
        })
    }

    fn falls_short_of(&self, earlier: &Self) -> bool {
        earlier.catalog.tenant_ids().any(|id| self.catalog.revision(id) < earlier.catalog.revision(id))
            || self
                .shards
                .iter()
                .any(|(shard, now)| earlier.shards.get(shard).is_some_and(|then| now.precedes(then)))
    }
}
