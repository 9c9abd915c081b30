//! The temporary files that SQLite writes for a large sort, subquery or savepoint.
//!
//! One endless query would fill the disk of a node with one tenant, so they have a bound besides its share.
//! Past either, the statement fails with `SQLITE_FULL`. What is read from them is checked.

use std::{
    collections::BTreeMap,
    ffi::{CStr, c_int},
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use crate::{
    sys::{self, ENOSPC, File, Result},
    temporary::Temporary,
};

const PROCESS_BYTES: u64 = 2 << 30;

static SPILLS: Mutex<BTreeMap<c_int, Temporary>> = Mutex::new(BTreeMap::new());
/// Keeps the lock off the usual path.
static ANY: AtomicBool = AtomicBool::new(false);

fn spills() -> Option<MutexGuard<'static, BTreeMap<c_int, Temporary>>> {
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
    spills.insert(fd, Temporary::new(file));
    ANY.store(true, Relaxed);
    Ok(fd)
}

/// This and the functions below give nothing for any other file.
pub fn read(fd: c_int, buffer: &mut [u8], offset: u64) -> Option<Result<usize>> {
    spills()?.get(&fd).map(|file| file.read(buffer, offset))
}

pub fn write(fd: c_int, bytes: &[u8], offset: u64) -> Option<Result<()>> {
    grow(fd, offset.saturating_add(bytes.len() as u64), |file| file.write(bytes, offset))
}

pub fn truncate(fd: c_int, length: u64) -> Option<Result<()>> {
    grow(fd, length, |file| file.set_length(length))
}

pub fn close(fd: c_int) -> Option<()> {
    let mut spills = spills()?;
    spills.remove(&fd)?;
    ANY.store(!spills.is_empty(), Relaxed);
    Some(())
}

/// Makes a change that reaches as far as `end`, if there is room.
fn grow(fd: c_int, end: u64, change: impl FnOnce(&mut Temporary) -> Result<()>) -> Option<Result<()>> {
    let mut spills = spills()?;
    let room = PROCESS_BYTES - spills.values().map(Temporary::length).sum::<u64>();
    let file = spills.get_mut(&fd)?;
    Some(if end > file.length() + room { Err(ENOSPC) } else { change(file) })
}
