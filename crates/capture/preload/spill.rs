//! The temporary files that SQLite writes for a large sort, subquery or savepoint.
//!
//! They have no name, so no other limit sees them, and one endless query would fill the node's disk.
//! Past the bound, the statement fails with `SQLITE_FULL`. What is read from them is checked.

use std::{
    collections::BTreeMap,
    ffi::{CStr, c_int},
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use crate::{
    sums::Sums,
    sys::{self, ENOSPC, File, Result},
};

const PROCESS_BYTES: u64 = 2 << 30;

static SPILLS: Mutex<BTreeMap<c_int, (File, Sums)>> = Mutex::new(BTreeMap::new());
/// Keeps the lock off the usual path.
static ANY: AtomicBool = AtomicBool::new(false);

fn spills() -> Option<MutexGuard<'static, BTreeMap<c_int, (File, Sums)>>> {
    ANY.load(Relaxed).then(|| SPILLS.lock().expect("a panic ends the process"))
}

/// Whether SQLite is making one. It uses a name, for a moment, where the file system needs that.
pub fn is_made_by(path: &CStr, flags: c_int) -> bool {
    let name = path.to_bytes().rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    flags & sys::O_TMPFILE == sys::O_TMPFILE || name.starts_with(b"etilqs_")
}

pub fn open(folder: c_int, path: &CStr, flags: c_int) -> Result<c_int> {
    let file = File::open(folder, path, flags).map_err(sys::unless_lost)?;
    let (fd, mut spills) = (file.descriptor(), SPILLS.lock().expect("a panic ends the process"));
    spills.insert(fd, (file, Sums::default()));
    ANY.store(true, Relaxed);
    Ok(fd)
}

/// This and the functions below give nothing for any other file.
pub fn read(fd: c_int, buffer: &mut [u8], offset: u64) -> Option<Result<usize>> {
    spills()?.get(&fd).map(|(file, sums)| sums.read(file, buffer, offset))
}

pub fn write(fd: c_int, bytes: &[u8], offset: u64) -> Option<Result<()>> {
    grow(fd, offset.saturating_add(bytes.len() as u64), |file, sums| sums.write(file, bytes, offset))
}

pub fn truncate(fd: c_int, length: u64) -> Option<Result<()>> {
    grow(fd, length, |file, sums| sums.set_length(file, length))
}

pub fn close(fd: c_int) -> Option<()> {
    let mut spills = spills()?;
    spills.remove(&fd)?;
    ANY.store(!spills.is_empty(), Relaxed);
    Some(())
}

/// Makes a change that reaches as far as `end`, if there is room.
fn grow(fd: c_int, end: u64, change: impl FnOnce(&File, &mut Sums) -> Result<()>) -> Option<Result<()>> {
    let mut spills = spills()?;
    let room = PROCESS_BYTES - spills.values().map(|(_, sums)| sums.length()).sum::<u64>();
    let (file, sums) = spills.get_mut(&fd)?;
    Some(if end > sums.length() + room { Err(ENOSPC) } else { change(file, sums) })
}
