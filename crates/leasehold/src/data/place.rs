//! How a command is told where to read: a cluster's bucket, or a backup.

use std::{fs::DirBuilder, os::unix::fs::DirBuilderExt, path::Path, str::FromStr};

use anyhow::Context;
use leasehold_backup::{Backup, Repository, Source};
use leasehold_bucket::{Bucket, BucketUrl};
use leasehold_peer::Secret;

use crate::process::parse_secrets;

/// A bucket's URL, or a folder's path.
#[derive(Clone)]
pub struct Place(pub BucketUrl);

impl FromStr for Place {
    type Err = leasehold_bucket::OpenError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.contains("://") { text.parse() } else { BucketUrl::folder(Path::new(text)) }.map(Self)
    }
}

impl Place {
    /// A folder is made if need be, for its owner alone. Its parent is not, which may be a disk that isn't mounted.
    pub fn create(&self) -> anyhow::Result<Bucket> {
        let folder = url::Url::parse(&self.0.to_string())?.to_file_path().ok();
        if let Some(folder) =
            folder.filter(|folder| self.0.to_string().starts_with("file:") && !folder.exists())
        {
            let made =
                DirBuilder::new().mode(0o700).create(&folder).and_then(|()| super::sync_parent(&folder));
            made.with_context(|| format!("cannot make {}", folder.display()))?;
        }
        Ok(self.0.open()?)
    }

    pub async fn repository(&self) -> anyhow::Result<Repository> {
        Repository::open(self.0.open()?).await
    }

    pub async fn backup(&self, number: Option<u64>) -> anyhow::Result<(Repository, Backup)> {
        let repository = self.repository().await?;
        let backup = repository.backup(number).await?;
        eprintln!("Reading backup {}, of {}.", backup.number, super::time(backup.started_ms));
        Ok((repository, backup))
    }

    pub async fn source(&self, number: Option<u64>) -> anyhow::Result<Source> {
        let (repository, mut backup) = self.backup(number).await?;
        if let Some(later) = super::backup::newest_after(&repository, backup.number).await? {
            backup.take_keyring_of(&later);
        }
        Ok(Source::backup(&repository, backup))
    }
}

#[derive(clap::Args)]
pub struct BucketOrBackup {
    /// The control bucket: s3://BUCKET/PREFIX, with keys from the AWS_* variables, or file:///FOLDER
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL", required_unless_present = "backup")]
    bucket: Option<BucketUrl>,
    /// Read a backup instead: the folder or s3:// URL that `leasehold backup` wrote to
    #[arg(long, value_name = "PLACE")]
    backup: Option<Place>,
    /// Which backup [default: the newest]
    #[arg(long, requires = "backup")]
    number: Option<u64>,
}

impl BucketOrBackup {
    pub async fn open(&self) -> anyhow::Result<Source> {
        match &self.backup {
            Some(place) => place.source(self.number).await,
            None => Source::cluster(self.bucket.as_ref().context("name a bucket")?.open()?).await,
        }
    }
}

#[derive(clap::Args)]
pub struct OptionalSecret {
    /// The cluster's secret, without which code is only checked to be there
    #[arg(long, env = "LEASEHOLD_SECRET", hide_env_values = true)]
    secret: Option<String>,
    /// A second secret, while the cluster's is being rotated
    #[arg(long, env = "LEASEHOLD_OTHER_SECRET", hide_env_values = true)]
    other_secret: Option<String>,
}

impl OptionalSecret {
    pub fn parse(&self) -> anyhow::Result<Option<Secret>> {
        self.secret.as_deref().map(|own| parse_secrets(own, self.other_secret.as_deref())).transpose()
    }
}
