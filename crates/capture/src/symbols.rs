//! Tells the library where the functions that it calls are in workerd, which names them but doesn't export them.

use std::{fs::File, io, path::Path};

use object::{LittleEndian, Object, ObjectSymbol, ReadCache, read::elf::ElfFile64};

use crate::wire::{FUNCTIONS, FUNCTIONS_VARIABLE};

/// The environment variable that the library needs in a process of this program, and its value.
pub fn locate_functions(workerd: &Path) -> io::Result<(String, String)> {
    let file = ReadCache::new(File::open(workerd)?);
    let program = ElfFile64::<LittleEndian, _>::parse(&file).map_err(io::Error::other)?;
    let distances = FUNCTIONS.iter().map(|name| {
        let symbol = program.symbol_by_name(name).ok_or_else(|| {
            io::Error::other(format!("{} has no symbol {name}, and must not be stripped", workerd.display()))
        })?;
        Ok(symbol.address().wrapping_sub(program.entry()).to_string())
    });
    Ok((FUNCTIONS_VARIABLE.into(), distances.collect::<io::Result<Vec<_>>>()?.join(",")))
}
