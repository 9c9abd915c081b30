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
    // Early releases left it in the bucket. It is deleted there only once its user has it.
    let left = find(DEV_SECRET).await?;
    let secret = match given {
        Some(given) => given.into(),
        None => {
            if !file.exists() {
                anyhow::ensure!(
                    left.is_some() || find(SECRET_CHECK).await?.is_none(),
                    "{url} holds a cluster already; set LEASEHOLD_SECRET to its secret, which `leasehold dev` \
                     keeps as the file `secret` in the --data folder that it first ran with"
                );
                save(&file, data, &left.clone().unwrap_or_else(Secret::generate))
                    .with_context(|| format!("cannot write {}", file.display()))?;
                let file = file.display();
                println!("The cluster's secret is in {file}. Keep it: {url} can't be opened without it.");
            }
            let text =
                std::fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
            text.trim_start_matches('\u{feff}').to_owned()
        }
    };
    match left {
        Some(left) if left.trim() == secret.trim() => {
            persist(env, || bucket.delete(vec![DEV_SECRET.into()])).await?
        }
        Some(_) if given.is_none() => anyhow::bail!(
            "{} is another cluster's secret than that of {url}; choose another --data folder",
            file.display()
        ),
        _ => {}
    }
    Ok(secret)
}

/// Only its owner can read it.
fn save(path: &Path, folder: &Path, secret: &str) -> std::io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{secret}")?;
    file.persist(path)?.sync_all()?;
    std::fs::File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_secret_in_the_bucket_moves_to_the_data_folder_unless_that_has_another() {
        let (env, bucket) = (Env::system(), Bucket::in_memory());
        let [taken, free] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        beside_shared_bucket(&env, &Bucket::in_memory(), taken.path(), None).await.unwrap();
        let secret = in_own_bucket(&env, &bucket).await.unwrap();
        assert!(beside_shared_bucket(&env, &bucket, taken.path(), None).await.is_err());
        for _ in 0..2 {
            assert_eq!(beside_shared_bucket(&env, &bucket, free.path(), None).await.unwrap().trim(), secret);
            assert_eq!(bucket.get(DEV_SECRET).await, Err(BucketError::NotFound));
        }
    }
}
