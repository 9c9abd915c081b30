//! Checks stored assets without serving them.

use std::{collections::BTreeMap, sync::Arc};

use leasehold_model::record::{Record, Unreadable};
use xxhash_rust::xxh3::xxh3_64;

use crate::manifest::{File, Manifest};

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
