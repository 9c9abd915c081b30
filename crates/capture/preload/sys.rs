//! The kernel, reached without passing through the functions that this library replaces.

use std::{
    ffi::{CStr, c_int, c_long, c_ulong},
    fmt::Display,
};

pub use crate::sockets::call::WRITE;
use crate::wire::FILES_FAILED;

unsafe extern "C" {
    pub fn syscall(number: c_long, ...) -> c_long;
    pub safe fn getauxval(kind: c_ulong) -> c_ulong;
    safe fn _exit(code: c_int) -> !;
    safe fn __errno_location() -> *mut c_int;
}

#[cfg(target_arch = "x86_64")]
mod arch {
    pub const CLOSE: i64 = 3;
    pub const FSTAT: i64 = 5;
    pub const MMAP: i64 = 9;
    pub const PREAD: i64 = 17;
    pub const PWRITE: i64 = 18;
    pub const FCNTL: i64 = 72;
    pub const FTRUNCATE: i64 = 77;
    pub const FCHOWN: i64 = 93;
    pub const FUTEX: i64 = 202;
    pub const OPENAT: i64 = 257;
    pub const FSTATAT: i64 = 262;
    pub const UNLINKAT: i64 = 263;
    pub const FACCESSAT: i64 = 269;
    pub const O_DIRECTORY: i32 = 0o200000;
    pub const O_NOFOLLOW: i32 = 0o400000;

    #[repr(C)]
    #[derive(Default)]
    pub struct Stat {
        device: u64,
        pub inode: u64,
        pub links: u64,
        pub mode: u32,
        owners: [u32; 5],
        pub size: u64,
        rest: [u64; 11],
    }
}

#[cfg(target_arch = "aarch64")]
mod arch {
    pub const FCNTL: i64 = 25;
    pub const UNLINKAT: i64 = 35;
    pub const FTRUNCATE: i64 = 46;
    pub const FACCESSAT: i64 = 48;
    pub const FCHOWN: i64 = 55;
    pub const OPENAT: i64 = 56;
    pub const CLOSE: i64 = 57;
    pub const PREAD: i64 = 67;
    pub const PWRITE: i64 = 68;
    pub const FSTATAT: i64 = 79;
    pub const FSTAT: i64 = 80;
    pub const FUTEX: i64 = 98;
    pub const MMAP: i64 = 222;
    pub const O_DIRECTORY: i32 = 0o40000;
    pub const O_NOFOLLOW: i32 = 0o100000;

    #[repr(C)]
    #[derive(Default)]
    pub struct Stat {
        device: u64,
        pub inode: u64,
        pub mode: u32,
        pub links: u32,
        owners: [u32; 6],
        pub size: u64,
        rest: [u64; 9],
    }
}

pub use arch::*;

pub const O_RDWR: c_int = 2;
pub const O_CREAT: c_int = 0o100;
pub const O_CLOEXEC: c_int = 0o2000000;
pub const O_TMPFILE: c_int = 0o20000000 | O_DIRECTORY;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(pub c_int);

pub const ENOENT: Errno = Errno(2);
pub const EIO: Errno = Errno(5);
pub const EBADF: Errno = Errno(9);
const ENOMEM: Errno = Errno(12);
const ENFILE: Errno = Errno(23);
const EMFILE: Errno = Errno(24);
const EFBIG: Errno = Errno(27);
pub const ENOSPC: Errno = Errno(28);
const EROFS: Errno = Errno(30);
const EDQUOT: Errno = Errno(122);

impl Errno {
    /// On the disk, in the kernel's memory or among descriptors.
    pub fn is_lack_of_room(self) -> bool {
        [EFBIG, ENOSPC, EDQUOT, ENOMEM, ENFILE, EMFILE].contains(&self)
    }
}

pub type Result<T> = std::result::Result<T, Errno>;

pub fn check(returned: c_long) -> Result<c_long> {
    // SAFETY: errno is a valid int for as long as this thread lives.
    if returned < 0 { Err(Errno(unsafe { *__errno_location() })) } else { Ok(returned) }
}

/// A result as C reports it.
pub fn report(result: Result<c_long>) -> c_long {
    result.unwrap_or_else(|Errno(code)| {
        // SAFETY: as in `check`.
        unsafe { *__errno_location() = code };
        -1
    })
}

impl Stat {
    pub fn of(fd: c_int) -> Result<Self> {
        let mut stat = Self::default();
        // SAFETY: `Stat` has the kernel's layout.
        check(unsafe { syscall(FSTAT, fd, &raw mut stat) }).map(|_| stat)
    }

    pub fn regular(inode: u64, size: u64) -> Self {
        let mut stat = Self::default();
        (stat.inode, stat.size, stat.links, stat.mode) = (inode, size, 1, 0o100644);
        stat
    }
}

/// A real, open file.
pub struct File(c_int);

impl File {
    pub fn open(folder: c_int, path: &CStr, flags: c_int) -> Result<Self> {
        // SAFETY: the path is a C string.
        let fd = unsafe { syscall(OPENAT, folder, path.as_ptr(), flags | O_RDWR | O_CLOEXEC, 0o644) };
        check(fd).map(|fd| Self(fd as c_int))
    }

    pub fn descriptor(&self) -> c_int {
        self.0
    }

    pub fn length(&self) -> Result<u64> {
        Ok(Stat::of(self.0)?.size)
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        // SAFETY: no memory is involved.
        check(unsafe { syscall(FTRUNCATE, self.0, length) }).map(drop).map_err(unless_lost)
    }

    /// Fills `buffer`, with zeros where the file has ended.
    pub fn read(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<()> {
        while !buffer.is_empty() {
            // SAFETY: the buffer is writable for its length.
            let read = check(unsafe { syscall(PREAD, self.0, buffer.as_mut_ptr(), buffer.len(), offset) })
                .map_err(unless_lost)?;
            if read == 0 {
                break;
            }
            buffer = &mut buffer[read as usize..];
            offset += read as u64;
        }
        buffer.fill(0);
        Ok(())
    }

    pub fn write(&self, mut bytes: &[u8], mut offset: u64) -> Result<()> {
        while !bytes.is_empty() {
            // SAFETY: the bytes are readable for their length.
            let written = check(unsafe { syscall(PWRITE, self.0, bytes.as_ptr(), bytes.len(), offset) })
                .map_err(unless_lost)?;
            bytes = &bytes[written as usize..];
            offset += written as u64;
        }
        Ok(())
    }
}

impl Drop for File {
    fn drop(&mut self) {
        // SAFETY: the descriptor is this value's alone.
        unsafe { syscall(CLOSE, self.0) };
    }
}

pub fn unlink(folder: c_int, path: &CStr) -> Result<()> {
    // SAFETY: the path is a C string.
    check(unsafe { syscall(UNLINKAT, folder, path.as_ptr(), 0) }).map(drop)
}

/// Ends the process if a file that should be there is not, or its disk has failed. Its calls can then be
/// retried, which an exception in the object would not say.
pub fn unless_lost(error: Errno) -> Errno {
    if [ENOENT, EIO, EROFS].contains(&error) { die("using the disk", error) } else { error }
}

/// Ends the process, because its files no longer match what it published.
pub fn die(doing: &str, Errno(code): Errno) -> ! {
    exit(format_args!("{doing}: {}", std::io::Error::from_raw_os_error(code)), FILES_FAILED)
}

pub fn exit(reason: impl Display, code: c_int) -> ! {
    eprintln!("capture: {reason}");
    _exit(code)
}
