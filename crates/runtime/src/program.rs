//! Has the kernel keep the workerd program in large pages of its file cache.
//!
//! Each start maps tens of megabytes of it, and each end unmaps them. In small pages, as an unpacker
//! or a process's own faults leave them, that is a quarter of the start's CPU time.
#![allow(unsafe_code)]

use std::{fs::File, io, path::Path, ptr};

use rustix::{
    fs::fadvise,
    mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap},
};

/// Reads in what is not in the cache. Whatever is there stays as it is.
pub(crate) fn load(program: &Path) -> io::Result<()> {
    let file = File::open(program)?;
    let length = file.metadata()?.len() as usize;
    // SAFETY: the mapping is new, nothing reads through it, and it is gone before this returns.
    unsafe {
        let start = mmap(ptr::null_mut(), length, ProtFlags::READ, MapFlags::SHARED, &file, 0)?;
        let loaded = [Advice::LinuxHugepage, Advice::LinuxPopulateRead]
            .into_iter()
            .try_for_each(|advice| madvise(start, length, advice));
        Ok(munmap(start, length).and(loaded)?)
    }
}

/// Takes a program that has just been written out of the cache, to make way for [`load`].
pub(crate) fn unload(program: &Path) -> io::Result<()> {
    let file = File::open(program)?;
    file.sync_data()?;
    Ok(fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
}
