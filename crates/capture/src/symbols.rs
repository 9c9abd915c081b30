//! Tells the library where the functions that it calls are in workerd, which names them but doesn't export them.

use std::{fs::File, io, path::Path};

use object::{LittleEndian, Object, ObjectSymbol, ReadCache, SymbolKind, read::elf::ElfFile64};

use crate::wire::{FUNCTIONS, FUNCTIONS_VARIABLE};

/// Where each thread has its running `IoContext`. The linker adds an ending to the name.
const RUNNING_CONTEXT: &str = "_ZN7workerdL18threadLocalRequestE";

/// The environment variable that the library needs in a process of this program, and its value.
pub fn locate_functions(workerd: &Path) -> io::Result<(String, String)> {
    let file = ReadCache::new(File::open(workerd)?);
    let program = ElfFile64::<LittleEndian, _>::parse(&file).map_err(io::Error::other)?;
    let missing = |name| {
        io::Error::other(format!("{} has no symbol {name}, and must not be stripped", workerd.display()))
    };
    let distances = FUNCTIONS.iter().map(|name| {
        Ok(program
            .symbol_by_name(name)
            .ok_or_else(|| missing(*name))?
            .address()
            .wrapping_sub(program.entry()))
    });
    let mut variables = program.symbols().filter(|symbol| symbol.kind() == SymbolKind::Tls);
    let running = variables.find(|symbol| symbol.name().is_ok_and(|name| name.starts_with(RUNNING_CONTEXT)));
    let offset = running.map(|symbol| symbol.address()).ok_or_else(|| missing(RUNNING_CONTEXT));
    let numbers = distances.chain([offset]).map(|number| number.map(|it| it.to_string()));
    Ok((FUNCTIONS_VARIABLE.into(), numbers.collect::<io::Result<Vec<_>>>()?.join(",")))
}
