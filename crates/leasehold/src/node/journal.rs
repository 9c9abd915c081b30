//! The files of a follower's journal: the only ones on a node whose loss can matter.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use leasehold_bucket::Buckets;
use leasehold_model::flaw;
use leasehold_storage::Disk;
use parking_lot::Mutex;

/// A file grows by this many zeros at a time. Most syncs then change no metadata, and don't wait for the file system's journal.
const GROWTH_BYTES: u64 = 256 << 10;
/// Those of tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

#[derive(Clone)]
struct Folder {
    path: Arc<Path>,
    /// The file that is being written, with its length.
    open: Arc<Mutex<Option<(File, u64)>>>,
}

/// `None` unless the node follows, or an earlier process has left files. Each cluster has a folder of its own.
pub fn open(data: &Path, buckets: &Buckets, follows: bool) -> anyhow::Result<Option<Arc<dyn Disk>>> {
    let path = data.join("journal").join(format!("{:016x}", buckets.cluster_number()));
    if follows {
        let make = || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            // Any of these may be new.
            path.canonicalize()?
                .ancestors()
                .take(4)
                .filter_map(|it| File::open(it).ok())
                .try_for_each(|it| it.sync_all())
        };
        make().with_context(|| format!("cannot make {}", path.display()))?;
        ensure!(
            !IN_MEMORY.contains(&(rustix::fs::statfs(&path)?.f_type as u32)) || flaw("journal-unsynced"),
            "--followers needs a disk, and {} is in memory; give --data another folder",
            path.display()
        );
    } else if !path.read_dir().is_ok_and(|mut files| files.next().is_some()) {
        return Ok(None);
    }
    Ok(Some(Arc::new(Folder { path: path.into(), open: Arc::default() })))
}

impl Folder {
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.clone();
        tokio::task::spawn_blocking(move || work(&folder)).await?
    }

    fn path_of(&self, file: u64) -> PathBuf {
        self.path.join(format!("{file:016x}"))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    fn write(&self, number: u64, at: u64, bytes: &[u8]) -> io::Result<()> {
        let mut open = self.open.lock();
        if at == 0 {
            *open = Some((File::create_new(self.path_of(number))?, 0));
        }
        let (file, length) = open.as_mut().ok_or(ErrorKind::NotFound)?;
        file.write_all_at(bytes, at)?;
        let end = at + bytes.len() as u64;
        if end > *length {
            file.write_all_at(&vec![0; GROWTH_BYTES as usize], end)?;
            *length = end + GROWTH_BYTES;
        }
        if flaw("journal-unsynced") {
            return Ok(());
        }
        file.sync_data()?;
        if at == 0 { self.sync() } else { Ok(()) }
    }
}

#[async_trait::async_trait]
impl Disk for Folder {
    async fn files(&self) -> io::Result<Vec<u64>> {
        let number = |file: fs::DirEntry| u64::from_str_radix(file.file_name().to_str()?, 16).ok();
        self.run(move |it| it.path.read_dir()?.filter_map(|file| file.map(number).transpose()).collect())
            .await
    }

    async fn read(&self, file: u64) -> io::Result<Bytes> {
        self.run(move |it| fs::read(it.path_of(file)).map(Bytes::from)).await
    }

    async fn append(&self, file: u64, at: u64, bytes: Bytes) -> io::Result<()> {
        self.run(move |it| it.write(file, at, &bytes)).await
    }

    async fn remove(&self, file: u64) -> io::Result<()> {
        self.run(move |it| match fs::remove_file(it.path_of(file)) {
            Err(cause) if cause.kind() != ErrorKind::NotFound => Err(cause),
            _ => it.sync(),
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_is_what_was_appended_and_then_zeros() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder { path: scratch.path().into(), open: Arc::default() };
        let parts = [vec![1; 10], vec![2; 300_000], vec![3; 10]];
        for file in [1, u64::MAX] {
            let mut at = 0;
            for part in &parts {
                folder.append(file, at, part.clone().into()).await.unwrap();
                at += part.len() as u64;
            }
        }
        for _ in 0..2 {
            folder.remove(1).await.unwrap();
        }
        assert_eq!(folder.files().await.unwrap(), [u64::MAX]);
        let content = folder.read(u64::MAX).await.unwrap();
        assert!(content.strip_prefix(&*parts.concat()).unwrap().iter().all(|byte| *byte == 0));
    }
}
