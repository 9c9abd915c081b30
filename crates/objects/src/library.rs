//! The capture library's file, which lies on a disk that may alter it.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use leasehold_capture::LIBRARY;
use tempfile::NamedTempFile;

/// Running processes keep the file that they have mapped.
pub fn install(dir: &Path) -> io::Result<PathBuf> {
    let (path, mut file) = (dir.join("capture.so"), NamedTempFile::new_in(dir)?);
    file.write_all(LIBRARY)?;
    file.persist(&path)?;
    Ok(path)
}

/// Replaces a damaged file, which might load and then miss or garble writes. A missing one is left,
/// since it tells the node that its folder was emptied.
pub fn mend(path: &Path) -> io::Result<()> {
    let is_damaged =
        fs::read(path).map_or_else(|error| error.kind() != ErrorKind::NotFound, |bytes| bytes != LIBRARY);
    if is_damaged && let Some(dir) = path.parent() {
        tracing::warn!("replacing the capture library, which is damaged or unreadable");
        install(dir)?;
    }
    Ok(())
}
