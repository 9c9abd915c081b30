//! One backup's files, as a bucket in which each has the key that it has in a cluster.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, Listed, Store};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Problem, Progress, Repository, patiently,
    repository::{Index, Kept},
    rot::Rot,
};

pub(crate) struct BackupFiles {
    repository: Bucket,
    run: u64,
    pub files: Mutex<Index>,
    /// The files of the backup before.
    shareable: Index,
    /// Those of them that are shared only if the cluster still has the same bytes.
    doubted: Index,
    progress: Progress,
    rot: Option<Rot>,
    /// Storage retries a write for ever, so one that keeps failing is reported here too.
    pub failure: SetOnce<BucketError>,
}

impl BackupFiles {
    pub fn to_read(repository: &Repository, files: Index) -> Arc<Self> {
        Arc::new(Self { files: files.into(), rot: repository.rot.clone(), ..Self::empty(repository) })
    }

    pub fn to_fill(
        repository: &Repository,
        run: u64,
        shareable: Index,
        doubted: Index,
        progress: Progress,
    ) -> Arc<Self> {
        Arc::new(Self { run, shareable, doubted, progress, ..Self::empty(repository) })
    }

    fn empty(repository: &Repository) -> Self {
        let (repository, failure) = (repository.bucket.clone(), SetOnce::new());
        let (run, files, shareable, doubted, progress, rot) = Default::default();
        Self { repository, run, files, shareable, doubted, progress, rot, failure }
    }

    pub fn bucket(self: &Arc<Self>) -> Bucket {
        Bucket::new(self.repository.url().clone(), self.clone())
    }

    /// Whether this backup has the file without copying it. A cluster never gives a key a second content.
    pub fn has(&self, key: &str) -> bool {
        let mut files = self.files.lock();
        if let Some(shared) = self.shareable.get(key).filter(|_| !files.contains_key(key)) {
            files.insert(key.to_owned(), *shared);
        }
        files.contains_key(key)
    }

    /// What there is of a file, and how that differs from the backup's record. The only error is an outage.
    pub async fn read(&self, key: &str) -> Result<(Option<Bytes>, Option<Problem>), BucketError> {
        let problem = |state| Some(Problem(format!("{key}: the backup's copy is {state}")));
        let content = match patiently(|| self.get(key, None)).await {
            Err(BucketError::NotFound) => return Ok((None, problem("missing"))),
            content => content?,
        };
        let is_sound = self.files.lock().get(key).is_some_and(|file| file.checksum == xxh3_64(&content));
        Ok((Some(content), if is_sound { None } else { problem("damaged") }))
    }
}

fn unsupported<T>() -> Result<T, BucketError> {
    Err(BucketError::Unavailable("a backup's files are only put and read".into()))
}

#[async_trait::async_trait]
impl Store for BackupFiles {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let key = self.files.lock().get(key).ok_or(BucketError::NotFound)?.key(key);
        let read = async {
            match range {
                Some(range) => self.repository.get_range(&key, range).await,
                None => self.repository.get(&key).await,
            }
        };
        match &self.rot {
            Some(rot) => rot.read(&self.repository, &key, read).await,
            None => read.await,
        }
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let file = Kept { run: self.run, size: content.len() as u64, checksum: xxh3_64(&content) };
        if let Some(same) =
            self.doubted.get(key).filter(|it| (it.size, it.checksum) == (file.size, file.checksum))
        {
            self.files.lock().insert(key.to_owned(), *same);
            return Ok(());
        }
        let place = file.key(key);
        let written = patiently(|| self.repository.put(&place, content.clone())).await;
        written.inspect_err(|error| drop(self.failure.set(error.clone())))?;
        self.files.lock().insert(key.to_owned(), file);
        self.progress.update(|tally| tally.copied_bytes += file.size);
        Ok(())
    }

    async fn create(&self, _: &str, _: Bytes) -> Result<(), BucketError> {
        unsupported()
    }

    async fn list(&self, _: &str) -> Result<Vec<Listed>, BucketError> {
        unsupported()
    }

    async fn delete(&self, _: Vec<String>) -> Result<(), BucketError> {
        unsupported()
    }
}
