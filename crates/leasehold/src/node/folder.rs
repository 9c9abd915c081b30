//! A node's data folder. Its parts empty their folders in it at each start, so a node starts only where a
//! mark says that those are its own, and never with a bucket in them.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, ensure};
use leasehold_bucket::BucketUrl;

use crate::process::{LOCK, lock_folder};

pub const EMPTIED: [&str; 3] = ["objects", "services", "processes"];
const MARK: &str = "leasehold-node";

/// Keeps other processes out until the returned file is closed.
pub fn claim<'a>(data: &Path, buckets: impl IntoIterator<Item = &'a BucketUrl>) -> anyhow::Result<File> {
    // Release 0.2.1 left no mark, but always these two.
    let is_ours =
        data.join(MARK).exists() || (data.join(LOCK).exists() && data.join("objects/capture.so").exists());
    let lock = lock_folder(data)?;
    let buckets = Vec::from_iter(buckets.into_iter().filter_map(|url| url.path()?.canonicalize().ok()));
    for name in EMPTIED {
        let folder = data.canonicalize()?.join(name);
        let in_the_way = |what| {
            format!(
                "a node empties {}, which holds {what}; give --data a folder of its own",
                folder.display()
            )
        };
        ensure!(!buckets.iter().any(|bucket| bucket.starts_with(&folder)), in_the_way("a bucket"));
        let is_empty = !folder.exists() || folder.read_dir()?.next().is_none();
        ensure!(is_ours || is_empty, in_the_way("files that no node made"));
    }
    fs::write(data.join(MARK), "").with_context(|| format!("cannot write in {}", data.display()))?;
    Ok(lock)
}
