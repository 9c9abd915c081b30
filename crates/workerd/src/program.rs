//! Has the kernel keep the workerd program in large pages of its file cache.
//!
//! Each start maps tens of megabytes of it, and each end unmaps them. In small pages, as an unpacker
//! or a process's own faults leave them, that is a quarter of the start's CPU time.
//!
//! A process can map them as large pages only if its code lies in the file as it does in memory, give or take
//! whole pages of that size. As released it doesn't, so [`align`] pads a copy. No byte of code or data changes.
#![allow(unsafe_code)]

use std::{fs::File, io, path::Path, ptr};

use object::{
    LittleEndian as Le,
    elf::{FileHeader64, PF_R, PF_X, PT_LOAD, ProgramHeader64, SectionHeader64},
    pod::{from_bytes_mut, slice_from_bytes_mut},
    read::elf::FileHeader,
};
use rustix::{
    fs::fadvise,
    mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap},
};

const HUGE_PAGE: u64 = 2 << 20;

/// The same program, with each segment at the offset in the file that it has in memory.
pub(crate) fn align(program: &[u8]) -> Option<Vec<u8>> {
    let header = FileHeader64::<Le>::parse(program).ok()?;
    let loaded = header.program_headers(Le, program).ok()?.iter().filter(|it| it.p_type.get(Le) == PT_LOAD);
    let starts = Vec::from_iter(loaded.map(|it| (it.p_offset.get(Le), it.p_vaddr.get(Le))));
    // Whatever follows a segment's start moves with it.
    let moved =
        |offset: u64| starts.iter().rfind(|(from, _)| *from <= offset).map(|(from, to)| offset - from + to);

    let mut copy = Vec::new();
    let ends = starts.iter().skip(1).map(|(from, _)| *from as usize).chain([program.len()]);
    for ((from, to), end) in starts.iter().zip(ends) {
        copy.extend(std::iter::repeat_n(0, (*to as usize).checked_sub(copy.len())?));
        copy.extend_from_slice(program.get(*from as usize..end)?);
    }

    let (segments, sections) = (moved(header.e_phoff.get(Le))?, moved(header.e_shoff.get(Le))?);
    from_bytes_mut::<FileHeader64<Le>>(&mut copy).ok()?.0.e_shoff.set(Le, sections);
    let table = copy.get_mut(segments as usize..)?;
    for segment in slice_from_bytes_mut::<ProgramHeader64<Le>>(table, header.e_phnum.get(Le).into()).ok()?.0 {
        segment.p_offset.set(Le, moved(segment.p_offset.get(Le))?);
        if segment.p_type.get(Le) == PT_LOAD {
            segment.p_align.set(Le, HUGE_PAGE);
        }
    }
    let table = copy.get_mut(sections as usize..)?;
    for section in slice_from_bytes_mut::<SectionHeader64<Le>>(table, header.e_shnum.get(Le).into()).ok()?.0 {
        section.sh_offset.set(Le, moved(section.sh_offset.get(Le))?);
    }
    Some(copy)
}

/// Starts an [aligned](align) program's code at a whole large page, by giving it the last of the constants before it.
///
/// A large page has one set of permissions, so the code in one that it shared with constants stayed in small pages.
/// That was the first 2% of it, in which a process spends a sixth of its time.
pub(crate) fn widen_code(mut program: Vec<u8>) -> Option<Vec<u8>> {
    let header = FileHeader64::<Le>::parse(&*program).ok()?;
    let (table, count) = (header.e_phoff.get(Le) as usize, header.e_phnum.get(Le).into());
    let segments = slice_from_bytes_mut::<ProgramHeader64<Le>>(program.get_mut(table..)?, count).ok()?.0;
    let mut loaded = segments.iter_mut().filter(|it| it.p_type.get(Le) == PT_LOAD);
    if let (Some(constants), Some(code)) = (loaded.next(), loaded.next())
        && (constants.p_flags.get(Le), code.p_flags.get(Le)) == (PF_R, PF_R | PF_X)
        && let start = code.p_vaddr.get(Le) / HUGE_PAGE * HUGE_PAGE
        && let Some(kept @ 1..) = start.checked_sub(constants.p_vaddr.get(Le))
    {
        let gained = code.p_vaddr.get(Le) - start;
        for place in [&mut code.p_offset, &mut code.p_vaddr, &mut code.p_paddr] {
            place.set(Le, start);
        }
        for size in [&mut code.p_filesz, &mut code.p_memsz] {
            size.set(Le, size.get(Le) + gained);
        }
        for size in [&mut constants.p_filesz, &mut constants.p_memsz] {
            size.set(Le, size.get(Le).min(kept));
        }
    }
    Some(program)
}

/// Reads in what is not in the cache. Whatever is there stays as it is.
///
/// The kernel must not read ahead: where two nodes that start together meet each other's pages, it goes on in small ones.
pub fn load(program: &Path) -> io::Result<()> {
    let file = File::open(program)?;
    let length = file.metadata()?.len() as usize;
    // SAFETY: the mapping is new, nothing reads through it, and it is gone before this returns.
    unsafe {
        let start = mmap(ptr::null_mut(), length, ProtFlags::READ, MapFlags::SHARED, &file, 0)?;
        let loaded = [Advice::LinuxHugepage, Advice::Random, Advice::LinuxPopulateRead]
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

#[cfg(test)]
mod tests {
    use object::read::elf::ProgramHeader;

    use super::*;

    /// Each loaded segment's address, offset and bytes.
    fn segments(program: &[u8]) -> Vec<(u64, u64, &[u8])> {
        let all = FileHeader64::<Le>::parse(program).unwrap().program_headers(Le, program).unwrap();
        let loaded = all.iter().filter(|it| it.p_type(Le) == PT_LOAD);
        loaded.map(|it| (it.p_vaddr(Le), it.p_offset(Le), it.data(Le, program).unwrap())).collect()
    }

    #[tokio::test]
    async fn an_aligned_copy_differs_only_in_its_headers() {
        let stock =
            std::fs::read(crate::Tools::new(crate::Tools::default_cache()).workerd().await.unwrap()).unwrap();
        let copy = align(&stock).unwrap();
        let (before, after) = (segments(&stock), segments(&copy));
        assert_eq!(before.len(), after.len());
        for (index, (before, after)) in before.iter().zip(after).enumerate() {
            let headers = if index == 0 { 1024 } else { 0 };
            assert!(after.0 == before.0 && after.1 == after.0 && after.2[headers..] == before.2[headers..]);
        }
        assert_eq!(align(b"#!/bin/sh"), None);
    }

    #[tokio::test]
    async fn widened_code_starts_at_a_large_page_and_every_byte_keeps_its_address() {
        let tools = crate::Tools::new(crate::Tools::default_cache());
        let aligned = align(&std::fs::read(tools.workerd().await.unwrap()).unwrap()).unwrap();
        let widened = std::fs::read(tools.aligned_workerd().await.unwrap()).unwrap();
        assert!(widened[1024..] == aligned[1024..]);

        let spans = |program| {
            let all =
                segments(program).into_iter().inspect(|(address, offset, _)| assert_eq!(address, offset));
            Vec::from_iter(all.map(|(address, _, bytes)| address..address + bytes.len() as u64))
        };
        let (before, after) = (spans(&aligned), spans(&widened));
        let boundary = before[1].start / HUGE_PAGE * HUGE_PAGE;
        assert_eq!(after[..2], [0..boundary.min(before[0].end), boundary..before[1].end]);
        assert_eq!(after[2..], before[2..]);
    }
}
