//! Checks stored assets without serving them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use leasehold_model::{
    TenantId,
    record::{Record, Unreadable},
};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{
    AssetError, Assets,
    content::CHUNK_BYTES,
    manifest::{File, Manifest},
};

/// How long a deploy spends on reading the files that it keeps. Most sites take far less, and the largest must still deploy.
const CHECK_TIME: Duration = Duration::from_secs(10);
const PACKS_AT_ONCE: usize = 8;

/// What one manifest expects of a pack.
#[derive(Default)]
pub struct PackContents(Vec<File>);

impl PackContents {
    /// By the key of each pack that the stored manifest needs.
    pub fn of_manifest(manifest: &[u8]) -> Result<BTreeMap<Arc<str>, Self>, Unreadable> {
        let mut packs = BTreeMap::<_, Self>::new();
        for file in Manifest::decode(manifest)?.files.into_values() {
            packs.entry(file.pack.clone()).or_default().0.push(file);
        }
        Ok(packs)
    }

    pub fn extend(&mut self, more: Self) {
        self.0.extend(more.0);
        self.0.sort_by_key(|file| (file.offset, file.length));
        self.0.dedup_by_key(|file| (file.offset, file.length));
    }

    pub fn are_in(&self, pack: &[u8]) -> bool {
        self.0.iter().all(|file| {
            let content = pack.get(file.offset as usize..).and_then(|rest| rest.get(..file.length as usize));
            content.is_some_and(|content| xxh3_64(content) == file.checksum)
        })
    }
}

impl Assets {
    /// Leaves out the files of each pack that is found damaged. Packs are read in a random order, so that the deploys of a
    /// site that is too large for one check come to all of it.
    pub(crate) async fn without_damage(&self, tenant: TenantId, files: Vec<File>) -> Vec<File> {
        let mut packs = BTreeMap::<_, Vec<_>>::new();
        files.into_iter().for_each(|file| packs.entry(file.pack.clone()).or_default().push(file));
        let mut order = Vec::from_iter(packs.values().cloned());
        order.sort_by_cached_key(|_| self.env.random());
        let checks = stream::iter(order).map(|files| self.check_pack(tenant, files));
        let mut checks = checks.buffer_unordered(PACKS_AT_ONCE);
        let check_all = async {
            while let Some(outcome) = checks.next().await {
                if let Err(AssetError::Damaged { key, .. }) = outcome {
                    packs.remove(key.as_str());
                }
            }
        };
        _ = self.env.timeout(CHECK_TIME, check_all).await;
        packs.into_values().flatten().collect()
    }

    /// Holds one chunk at a time, and passes the cache by, which may have what the bucket has since lost.
    async fn check_pack(&self, tenant: TenantId, mut files: Vec<File>) -> Result<(), AssetError> {
        let bytes = |file: &File| file.offset..file.offset.saturating_add(file.length);
        files.sort_by_key(|file| (file.offset, file.length));
        files.dedup_by_key(|file| (file.offset, file.length));
        let end = files.iter().map(|file| bytes(file).end).max().unwrap_or(0);
        let (mut held, mut chunk) = (0..0, Bytes::new());
        for file in files {
            let (mut rest, mut hasher) = (bytes(&file), Box::<Xxh3Default>::default());
            while !rest.is_empty() {
                if !held.contains(&rest.start) {
                    held = rest.start..end.min(rest.start.saturating_add(CHUNK_BYTES));
                    chunk = self.clone().read_range(tenant, (file.pack.clone(), held.clone())).await?;
                }
                let within =
                    (rest.start - held.start) as usize..(rest.end.min(held.end) - held.start) as usize;
                hasher.update(chunk.get(within).unwrap_or_default());
                rest.start = held.end;
            }
            if hasher.digest() != file.checksum {
                return Err(AssetError::Damaged { key: file.pack.to_string(), why: "wrong checksum".into() });
            }
        }
        Ok(())
    }
}
