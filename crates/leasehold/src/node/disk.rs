//! Notices that the node's disk is full, hung or gone while the node lives. It would otherwise go on
//! renewing its lease, and keep shards whose objects it can't open.

use std::{
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::io::Errno;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A probe that takes longer has met a hung disk.
const HUNG: Duration = Duration::from_millis(1500);
/// A disk with less room is as good as full.
const LEAST_FREE_BYTES: u64 = 8 << 20;

/// Tells `report` whether the disk is bad, and finishes, with the cause, once one of the folders is
/// gone or can't be written for good, or the `needed` file is gone.
pub async fn watch(folders: [PathBuf; 3], needed: PathBuf, report: impl Fn(bool)) -> anyhow::Error {
    let probe_all = move || {
        folders.iter().try_for_each(|folder| probe(folder))?;
        judge(&needed, needed.metadata().map(drop))
    };
    watch_by(probe_all, report).await
}

async fn watch_by(
    probe: impl Fn() -> Result<(), Fault> + Clone + Send + 'static,
    report: impl Fn(bool),
) -> anyhow::Error {
    let mut was_bad = false;
    let mut note = |trouble: Option<&str>| {
        let is_bad = trouble.is_some();
        if !std::mem::replace(&mut was_bad, is_bad)
            && let Some(trouble) = trouble
        {
            tracing::error!("the disk is {trouble}; asking to own nothing");
        }
        metrics::gauge!("leasehold_node_bad_disk").set(u8::from(is_bad));
        report(is_bad);
    };
    loop {
        sleep(LOOK_EVERY).await;
        let mut probing = tokio::task::spawn_blocking(probe.clone());
        let probed = loop {
            match timeout(HUNG, &mut probing).await {
                Ok(probed) => break probed,
                Err(_) => note(Some("hung")),
            }
        };
        match probed {
            Ok(Err(Fault::Lost(cause))) => return cause,
            Ok(Err(Fault::Full)) => note(Some("full")),
            _ => note(None),
        }
    }
}

enum Fault {
    Full,
    Lost(anyhow::Error),
}

fn probe(folder: &Path) -> Result<(), Fault> {
    let write = || -> io::Result<()> {
        let mut file = tempfile::tempfile_in(folder)?;
        file.write_all(b"\n")?;
        let disk = rustix::fs::fstatvfs(&file)?;
        // A file system with no fixed size reports no blocks.
        let is_full = disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < LEAST_FREE_BYTES;
        if is_full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    };
    judge(folder, write())
}

fn judge(path: &Path, outcome: io::Result<()>) -> Result<(), Fault> {
    let Err(error) = outcome else { return Ok(()) };
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Err(Fault::Full),
        kind if matches!(kind, ErrorKind::NotFound | ErrorKind::ReadOnlyFilesystem)
            || Errno::from_io_error(&error) == Some(Errno::IO) =>
        {
            Err(Fault::Lost(anyhow::Error::new(error).context(format!("lost the use of {}", path.display()))))
        }
        // A lack of descriptors or memory says nothing about the disk.
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test]
    async fn a_probe_that_does_not_return_is_a_bad_disk() {
        let disk = Arc::new(tokio::sync::Mutex::new(()));
        let _hang = disk.clone().lock_owned().await;
        let (reports, mut reported) = tokio::sync::mpsc::unbounded_channel();
        let probe = move || (drop(disk.blocking_lock()), Ok(())).1;
        tokio::select! {
            cause = watch_by(probe, |is_bad| _ = reports.send(is_bad)) => panic!("{cause}"),
            is_bad = reported.recv() => assert_eq!(is_bad, Some(true)),
        }
    }
}
