//! A folder as a bucket, for a cluster on one machine. A file appears whole or not at all, and is
//! synced before its put returns.
//!
//! It is not `object_store`'s local store, whose listing skips a file that vanishes while it is
//! being looked at. A sealer paused at that point would see a trimmed log as an empty one.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use bytes::Bytes;

use crate::{BucketError, Listed, OpenError, Store};

/// Where files are written before they get their names.
const STAGING: &str = ".staging";

pub(crate) struct FolderStore {
    root: Arc<Path>,
}

impl FolderStore {
    pub(crate) fn new(root: PathBuf) -> Result<Self, OpenError> {
        if !root.is_dir() {
            return Err(OpenError(format!("the bucket does not exist: {} is not a folder", root.display())));
        }
        Ok(Self { root: root.into() })
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BucketError> {
        let root = self.root.clone();
        let done = tokio::task::spawn_blocking(move || work(&root)).await;
        done.unwrap_or_else(|error| Err(error.into())).map_err(|error| match error.kind() {
            ErrorKind::NotFound if self.root.is_dir() => BucketError::NotFound,
            ErrorKind::AlreadyExists => BucketError::Exists,
            _ => BucketError::Unavailable(format!("{}: {error}", self.root.display())),
        })
    }
}

fn read(path: &Path, range: Option<Range<u64>>) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let size = file.metadata()?.len();
    let range = range.unwrap_or(0..size);
    let mut content = vec![0; range.end.min(size).saturating_sub(range.start) as usize];
    file.read_exact_at(&mut content, range.start)?;
    Ok(content.into())
}

/// Creates the folders from `root` down to `folder`, durably. It never creates `root`.
fn make_folder(root: &Path, folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| folder != root && !folder.is_dir()) else {
        return Ok(());
    };
    make_folder(root, parent)?;
    match fs::create_dir(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => File::open(parent)?.sync_all(),
    }
}

fn write(root: &Path, key: &str, content: &[u8], replace: bool) -> io::Result<()> {
    let (path, staging) = (root.join(key), root.join(STAGING));
    let folder = path.parent().unwrap_or(root);
    make_folder(root, &staging)?;
    make_folder(root, folder)?;
    let mut file = tempfile::NamedTempFile::new_in(staging)?;
    file.write_all(content)?;
    file.as_file().sync_data()?;
    let named = if replace { file.persist(&path) } else { file.persist_noclobber(&path) };
    // A loser syncs too: it may go on to treat the winner's file as saved.
    File::open(folder)?.sync_all()?;
    named.map(drop).map_err(|failure| failure.error)
}

fn list(root: &Path, prefix: &str, after: &str, files: &mut Vec<Listed>) -> io::Result<()> {
    let entries = match fs::read_dir(root.join(prefix)) {
        Err(error) if error.kind() == ErrorKind::NotFound && root.is_dir() => return Ok(()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    for entry in entries.into_iter().filter(|entry| entry.file_name() != STAGING) {
        let key = format!("{prefix}{}", entry.file_name().display());
        if entry.file_type()?.is_dir() {
            list(root, &format!("{key}/"), after, files)?;
        } else if *key > *after {
            // A file that has gone since was there when the folder was read, so it is still listed.
            files.push(Listed { key, size: entry.metadata().map_or(0, |file| file.len()) });
        }
    }
    Ok(())
}

#[async_trait::async_trait]
impl Store for FolderStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let key = key.to_owned();
        self.run(move |root| read(&root.join(key), range)).await
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let key = key.to_owned();
        self.run(move |root| write(root, &key, &content, true)).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let key = key.to_owned();
        self.run(move |root| write(root, &key, &content, false)).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.glance(prefix, "").await
    }

    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        let (prefix, after) = (prefix.to_owned(), after.to_owned());
        self.run(move |root| {
            let mut files = Vec::new();
            list(root, &prefix, &after, &mut files)?;
            files.sort_unstable_by(|a, b| a.key.cmp(&b.key));
            Ok(files)
        })
        .await
    }

    async fn written_ms(&self, key: &str) -> Result<u64, BucketError> {
        let key = key.to_owned();
        let written = self.run(move |root| fs::metadata(root.join(key))?.modified()).await?;
        Ok(written.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.run(move |root| {
            keys.iter().try_for_each(|key| match fs::remove_file(root.join(key)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                result => result,
            })
        })
        .await
    }
}
