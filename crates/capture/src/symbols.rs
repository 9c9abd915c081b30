//! Tells the library where SQLite is in workerd, which names its functions but doesn't export them.

use std::{fs::File, io, path::Path};

use object::{LittleEndian, Object, ObjectSymbol, ReadCache, read::elf::ElfFile64};

use crate::wire::{SQLITE_FUNCTIONS, SQLITE_VARIABLE};

/// The environment variable that the library needs in a process of this program, and its value.
pub fn locate_sqlite(workerd: &Path) -> io::Result<(String, String)> {
    let file = ReadCache::new(File::open(workerd)?);
    let program = ElfFile64::<LittleEndian, _>::parse(&file).map_err(io::Error::other)?;
    let distances = SQLITE_FUNCTIONS.iter().map(|name| {
        let symbol = program.symbol_by_name(name).ok_or_else(|| {
            io::Error::other(format!("{} has no symbol {name}, and must not be stripped", workerd.display()))
        })?;
        Ok(symbol.address().wrapping_sub(program.entry()).to_string())
    });
    Ok((SQLITE_VARIABLE.into(), distances.collect::<io::Result<Vec<_>>>()?.join(",")))
}
