//! The secret of a `leasehold dev` that was given none. It opens the operator's API and every
//! tenant's secrets, so it stays in the data folder, and out of any bucket that others may read.

use std::{io::Write, path::Path};

use anyhow::Context;
use leasehold_bucket::{
    Bucket, BucketError,
    identity::{SECRET_CHECK, first_writer_wins},
    persist,
};
use leasehold_model::Env;
use leasehold_peer::Secret;

const DEV_SECRET: &str = "dev-secret";

/// The default bucket is in the data folder, and holds the secret itself.
pub async fn in_own_bucket(env: &Env, bucket: &Bucket) -> anyhow::Result<String> {
    let stored = persist(env, || first_writer_wins(bucket, DEV_SECRET, Secret::generate().into())).await?;
    Ok(String::from_utf8_lossy(&stored).into_owned())
}

pub async fn beside_shared_bucket(
    env: &Env,
    bucket: &Bucket,
    data: &Path,
    given: Option<&str>,
) -> anyhow::Result<String> {
    let (url, file) = (bucket.url(), data.join("secret"));
    let find = async |key| match persist(env, || bucket.get(key)).await {
        Err(BucketError::NotFound) => Ok(None),
        found => found.map(|bytes| Some(String::from_utf8_lossy(&bytes).into_owned())),
    };
    // 0.2.1 left it there. It may be the only copy, so it stays until its user shows that they have one.
    match (given, find(DEV_SECRET).await?) {
        (Some(given), Some(left)) if given.trim() == left.trim() => {
            persist(env, || bucket.delete(vec![DEV_SECRET.into()])).await?;
            return Ok(left);
        }
        (Some(given), _) => return Ok(given.into()),
        (None, Some(left)) => {
            eprintln!(
                "warning: anyone who can read {url} can read this cluster's secret, in the file `{DEV_SECRET}`. \
                 Set LEASEHOLD_SECRET to its content, and the file is deleted."
            );
            return Ok(left);
        }
        (None, None) => {}
    }
    if !file.exists() {
        anyhow::ensure!(
            find(SECRET_CHECK).await?.is_none(),
            "{url} holds a cluster already; set LEASEHOLD_SECRET to its secret, which `leasehold dev` \
             keeps as the file `secret` in the --data folder that it first ran with"
        );
        save(&file, data).with_context(|| format!("cannot write {}", file.display()))?;
        println!("The cluster's secret is in {}. Keep it: {url} can't be opened without it.", file.display());
    }
    let text = std::fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// Only its owner can read it.
fn save(path: &Path, folder: &Path) -> std::io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{}", Secret::generate())?;
    file.persist(path)?.sync_all()?;
    std::fs::File::open(folder)?.sync_all()
}
