//! Notices that the node's disk is full, hung or gone while the node lives. It would otherwise go on
//! renewing its lease, and keep shards whose objects it can't open.
//!
//! A full disk has room again as soon as its objects have left it. So each relapse doubles the time
//! for which the disk must be well before the node takes any back.

use std::{
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::io::Errno;
use tokio::time::{Instant, sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A probe that takes longer has met a hung disk.
const HUNG: Duration = Duration::from_millis(1500);
/// A disk with less room is as good as full.
const LEAST_FREE_BYTES: u64 = 8 << 20;
const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
const LONGEST_QUARANTINE: Duration = Duration::from_secs(1800);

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
    let mut quarantine = Quarantine::default();
    let mut note = |trouble: Option<&str>| {
        let is_bad = quarantine.note(Instant::now(), trouble);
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

#[derive(Default)]
struct Quarantine {
    length: Duration,
    last_trouble: Option<Instant>,
}

impl Quarantine {
    /// Returns whether the disk counts as bad.
    fn note(&mut self, now: Instant, trouble: Option<&str>) -> bool {
        let well_for = self.last_trouble.map_or(Duration::MAX, |last| now - last);
        let Some(trouble) = trouble else { return well_for < self.length };
        if well_for >= self.length {
            let is_relapse = well_for < 2 * LONGEST_QUARANTINE;
            self.length = if is_relapse { LONGEST_QUARANTINE.min(2 * self.length) } else { FIRST_QUARANTINE };
            tracing::error!(until_well_for = ?self.length, "the disk is {trouble}; asking to own nothing");
        }
        self.last_trouble = Some(now);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn a_disk_that_fills_whenever_it_is_used_is_used_ever_less() {
        let (mut quarantine, start) = (Quarantine::default(), Instant::now());
        let (mut is_bad, mut relapses) = (false, 0);
        for second in 0..3600 {
            let trouble = (!is_bad).then_some("full");
            relapses += u32::from(trouble.is_some());
            is_bad = quarantine.note(start + Duration::from_secs(second), trouble);
        }
        assert_eq!(relapses, 10);
    }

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
