//! What a folder of large values or of assets holds. Listings cost money, so one is repeated only after a change.

use std::collections::BTreeSet;

use leasehold_bucket::BucketUrl;
use leasehold_model::{Lru, Tick};

use crate::{
    Usage,
    times::{LIST_AGAIN_AFTER, REST_FOR_A_FILE, rest},
};

const KNOWN_BYTES: usize = 16 << 20;

#[derive(Clone, Copy)]
struct Folder {
    listed_at: Tick,
    version: u64,
    files: u64,
    bytes: u64,
}

pub struct Known(Lru<String, Folder>);

impl Default for Known {
    fn default() -> Self {
        Self(Lru::new(KNOWN_BYTES))
    }
}

impl Usage {
    /// Over all these `buckets`. `version` is any number that changes with the folder.
    pub(crate) async fn folder_bytes(
        &self,
        prefix: String,
        buckets: &BTreeSet<Option<BucketUrl>>,
        version: u64,
    ) -> Option<u64> {
        let now = self.env.now();
        let stands = |it: &Folder| {
            let life = if it.version == version { LIST_AGAIN_AFTER } else { rest(REST_FOR_A_FILE, it.files) };
            now - it.listed_at < life
        };
        if let Some(known) = self.folders.0.get(&prefix).filter(stands) {
            return Some(known.bytes);
        }
        let mut folder = Folder { listed_at: now, version, files: 0, bytes: 0 };
        for url in buckets {
            let files = self.buckets.named(url.as_ref()).ok()?.list(&prefix).await.ok()?;
            folder.files += files.len() as u64;
            folder.bytes += files.iter().map(|file| file.size).sum::<u64>();
        }
        let weight = prefix.len();
        self.folders.0.insert(prefix, folder, weight);
        Some(folder.bytes)
    }
}
