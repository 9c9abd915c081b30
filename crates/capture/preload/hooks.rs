//! The C functions for files that this library replaces. A call that doesn't concern an object's files or
//! transactions goes straight to the kernel, with no lock taken.
//!
//! Every function here has its C namesake's contract, and that is what makes its body sound:
//! pointers are valid for the lengths given, and paths are C strings.

#![allow(unsafe_op_in_unsafe_fn)]

use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_long, c_uint, c_void},
    slice,
    sync::{
        Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use crate::{
    files::{FIRST_VIRTUAL, Files},
    mailbox::{MAILBOX_BYTES, Mailbox},
    name::{self, Place, Role},
    spill, sqlite, strain,
    sys::{self, ENOENT, Result, Stat, check, report, syscall},
};

static FILES: Mutex<Option<Files>> = Mutex::new(None);

thread_local! {
    /// Whether this thread has used [`FILES`] since its event loop last polled.
    static UNSETTLED: Cell<bool> = const { Cell::new(false) };
    /// Where its polls are counted, if it is the thread that runs objects.
    static POLLS: Cell<Option<&'static AtomicU32>> = const { Cell::new(None) };
    /// Whether it has real descriptors that [`FILES`] watches.
    static WATCHING: Cell<bool> = const { Cell::new(false) };
    /// Whether a transaction was open when it last used [`FILES`].
    static IN_TRANSACTION: Cell<bool> = const { Cell::new(false) };
}

pub fn with_files<T>(work: impl FnOnce(&mut Files) -> T) -> T {
    let mut files = FILES.lock().expect("a panic ends the process");
    let files = files.get_or_insert_with(Files::new);
    let result = work(files);
    UNSETTLED.set(true);
    POLLS.set(Some(files.polls()));
    WATCHING.set(files.is_watching());
    IN_TRANSACTION.set(files.is_in_transaction());
    result
}

/// Runs `ours` if the path is one of an object's files, and otherwise `theirs`.
unsafe fn by_path(
    folder: c_int,
    path: *const c_char,
    theirs: impl FnOnce() -> c_long,
    ours: impl FnOnce(&mut Files, Place, Role) -> Result<c_long>,
) -> c_int {
    match name::parse(CStr::from_ptr(path).to_bytes()).filter(|_| folder >= 0) {
        None => theirs() as c_int,
        Some((id, file, role)) => report(with_files(|files| {
            let place = files.place(folder, id, file)?;
            let outcome = ours(files, place, role);
            files.unless_half_done(Some(&place.name), outcome)
        })) as c_int,
    }
}

/// The outcome of a change to one of SQLite's temporary files.
fn spilled<T>(outcome: Result<T>) -> Result<T> {
    outcome.or_else(|error| with_files(|files| files.unless_half_done(None, Err(error))))
}

fn done(result: Result<()>) -> c_int {
    report(result.map(|()| 0)) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn openat(folder: c_int, path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    let theirs = || syscall(sys::OPENAT, folder, path, flags, mode);
    if flags == sys::O_CLOEXEC && CStr::from_ptr(path) == c"." {
        // SQLite, which only wants to sync the folder.
        return with_files(|files| files.open_scratch(None));
    }
    if spill::is_made_by(CStr::from_ptr(path), flags) {
        return report(spilled(spill::open(folder, CStr::from_ptr(path), flags)).map(Into::into)) as c_int;
    }
    let writing = flags & sys::O_RDWR != 0;
    let mut database = None;
    let opened = by_path(folder, path, theirs, |files, place, role| match role {
        // SQLite's second try after a failure. It must never get at a file behind our back.
        _ if !writing && flags & sys::O_NOFOLLOW != 0 => Err(sys::EIO),
        // Only the source of a facet's copy is opened just to read.
        Role::Database if !writing => files.check_whole(place).and_then(|()| check(theirs())),
        _ if !writing => check(theirs()),
        Role::Database => files.open_database(place).inspect(|fd| database = Some(*fd)).map(Into::into),
        Role::Wal => files.open_wal(place).map(Into::into),
        Role::Scratch => Ok(files.open_scratch(Some(place.name)).into()),
        Role::FacetIndex | Role::Copy => {
            if role == Role::FacetIndex {
                files.check_whole(place)?;
            }
            check(theirs()).inspect(|fd| files.watch(*fd as c_int, place, role))
        }
    });
    database.inspect(|fd| sqlite::watch(*fd));
    opened
}

#[unsafe(no_mangle)]
unsafe extern "C" fn openat64(folder: c_int, path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    openat(folder, path, flags, mode)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlinkat(folder: c_int, path: *const c_char, flags: c_int) -> c_int {
    let theirs = || syscall(sys::UNLINKAT, folder, path, flags);
    by_path(folder, path, theirs, |files, place, role| match role {
        Role::Database | Role::FacetIndex => files.remove(place).map(|()| 0),
        Role::Wal | Role::Scratch => Ok(0),
        Role::Copy => check(theirs()),
    })
}

/// How workerd asks whether a facet has anything to clone. The flags concern links and set-id
/// programs, and the process has neither.
#[unsafe(no_mangle)]
unsafe extern "C" fn faccessat(folder: c_int, path: *const c_char, mode: c_int, _flags: c_int) -> c_int {
    let theirs = || syscall(sys::FACCESSAT, folder, path, mode);
    by_path(folder, path, theirs, |files, place, role| match role {
        Role::Database | Role::FacetIndex => files.looked_for(&place.name, check(theirs())),
        _ => check(theirs()),
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __fxstatat(
    _: c_int,
    folder: c_int,
    path: *const c_char,
    stat: *mut Stat,
    flags: c_int,
) -> c_int {
    let theirs = || syscall(sys::FSTATAT, folder, path, stat, flags);
    by_path(folder, path, theirs, |files, place, role| match (role, files.stat_database(&place.name)) {
        (Role::Wal | Role::Scratch, _) => Err(ENOENT),
        (Role::Database, Some(found)) => {
            stat.write(found);
            Ok(0)
        }
        (Role::Database | Role::FacetIndex, _) => files.looked_for(&place.name, check(theirs())),
        _ => check(theirs()),
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __fxstatat64(
    v: c_int,
    folder: c_int,
    path: *const c_char,
    stat: *mut Stat,
    flags: c_int,
) -> c_int {
    __fxstatat(v, folder, path, stat, flags)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __fxstat(_version: c_int, fd: c_int, stat: *mut Stat) -> c_int {
    if fd < FIRST_VIRTUAL {
        return syscall(sys::FSTAT, fd, stat) as c_int;
    }
    done(with_files(|files| files.stat(fd)).map(|found| stat.write(found)))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __fxstat64(version: c_int, fd: c_int, stat: *mut Stat) -> c_int {
    __fxstat(version, fd, stat)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn close(fd: c_int) -> c_int {
    if fd >= FIRST_VIRTUAL {
        return done(with_files(|files| files.close(fd)));
    }
    if WATCHING.get() {
        with_files(|files| files.close_watched(fd));
    }
    spill::close(fd).map_or_else(|| syscall(sys::CLOSE, fd) as c_int, |()| 0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(fd: c_int, buffer: *mut u8, length: usize, offset: u64) -> c_long {
    let slice = || slice::from_raw_parts_mut(buffer, length);
    let read = match fd {
        FIRST_VIRTUAL.. => Some(with_files(|files| files.read(fd, slice(), offset))),
        _ => spill::read(fd, slice(), offset),
    };
    match read {
        Some(read) => report(read.map(|read| read as c_long)),
        None => syscall(sys::PREAD, fd, buffer, length, offset),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(fd: c_int, bytes: *const u8, length: usize, offset: u64) -> c_long {
    let slice = || slice::from_raw_parts(bytes, length);
    let written = match fd {
        FIRST_VIRTUAL.. => Some(with_files(|files| files.write(fd, slice(), offset))),
        _ if WATCHING.get() => with_files(|files| files.write_watched(fd, slice(), offset)),
        _ => None,
    };
    match written.or_else(|| spill::write(fd, slice(), offset).map(spilled)) {
        Some(written) => report(written.map(|()| length as c_long)),
        None => syscall(sys::PWRITE, fd, bytes, length, offset),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate(fd: c_int, length: u64) -> c_int {
    if fd < FIRST_VIRTUAL {
        return spill::truncate(fd, length)
            .map(spilled)
            .map_or_else(|| syscall(sys::FTRUNCATE, fd, length) as c_int, done);
    }
    done(with_files(|files| files.truncate(fd, length)))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate64(fd: c_int, length: u64) -> c_int {
    ftruncate(fd, length)
}

/// Syncing a log is SQLite's commit. No local file needs to survive a crash.
#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    if fd < FIRST_VIRTUAL { 0 } else { done(with_files(|files| files.sync(fd))) }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

/// Every lock is free, since a database has one connection.
#[unsafe(no_mangle)]
unsafe extern "C" fn fcntl(fd: c_int, command: c_int, argument: *mut c_void) -> c_int {
    const F_GETLK: c_int = 5;
    const F_WRLCK: i16 = 1;
    const F_UNLCK: i16 = 2;
    const F_SETLK: c_int = 6;
    /// The byte of a log's index that SQLite locks for the length of a transaction that writes.
    const WRITE_LOCK_AT: u64 = 120;
    if fd < FIRST_VIRTUAL {
        return syscall(sys::FCNTL, fd, command, argument) as c_int;
    }
    if command == F_GETLK {
        argument.cast::<i16>().write(F_UNLCK);
    } else if command == F_SETLK && argument.cast::<u64>().add(1).read() == WRITE_LOCK_AT {
        with_files(|files| files.set_writing(fd, argument.cast::<i16>().read() == F_WRLCK));
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fchown(fd: c_int, user: c_uint, group: c_uint) -> c_int {
    if fd < FIRST_VIRTUAL { syscall(sys::FCHOWN, fd, user, group) as c_int } else { 0 }
}

/// A log's index is shared with no other process, so private memory serves.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    at: usize,
    length: usize,
    access: c_int,
    flags: c_int,
    fd: c_int,
    offset: u64,
) -> c_long {
    const PRIVATE_ANONYMOUS: c_int = 0x22;
    let (flags, fd, offset) =
        if fd < FIRST_VIRTUAL { (flags, fd, offset) } else { (PRIVATE_ANONYMOUS, -1, 0) };
    syscall(sys::MMAP, at, length, c_long::from(access), c_long::from(flags), c_long::from(fd), offset)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    at: usize,
    length: usize,
    access: c_int,
    flags: c_int,
    fd: c_int,
    offset: u64,
) -> c_long {
    mmap(at, length, access, flags, fd, offset)
}

pub unsafe fn after_growing(at: usize, length: usize) {
    let at = at as *mut Mailbox;
    // Whatever this memory is, it has just been made readable, by the thread that runs JavaScript.
    if length == MAILBOX_BYTES
        && POLLS.get().is_some()
        && let Some(message) = (*at).message()
    {
        let reply = with_files(|files| files.hear(message, &mut (*at).notices));
        (*at).answer(reply);
    }
}

/// Logs are exempt from the gate, and this library's own are written with [`FILES`] locked.
pub fn before_sending(fd: c_int) {
    const STANDARD_ERROR: c_int = 2;
    if fd > STANDARD_ERROR && IN_TRANSACTION.get() {
        with_files(Files::before_output);
    }
}

/// When the event loop polls, no call on an object's files is half done.
pub fn before_polling(may_sleep: bool) {
    if let Some(polls) = POLLS.get() {
        polls.fetch_add(1, Relaxed);
        UNSETTLED.set(UNSETTLED.get() || strain::has_had_long_turn());
    }
    if UNSETTLED.get() {
        UNSETTLED.set(!with_files(|files| files.settle(may_sleep)));
    }
}

/// workerd calls this at start if any library has it, and this one's libgcc does. The first stack
/// trace would then sort all of workerd's unwind entries, for 90 ms, and ignore its ready-made index.
#[unsafe(no_mangle)]
extern "C" fn __register_frame_info(_entries: *const c_void, _record: *mut c_void) {}

#[unsafe(no_mangle)]
extern "C" fn __deregister_frame_info(_entries: *const c_void) -> *mut c_void {
    std::ptr::null_mut()
}
