//! Reads an operator's certificates and keys.

use std::path::Path;

use rustls::pki_types::pem::{Error, PemObject};

/// Every item of one kind in a file. The parser would skip the first if a byte order mark came before it.
pub fn read_pem<T: PemObject>(file: &Path) -> Result<Vec<T>, Error> {
    let bytes = std::fs::read(file).map_err(Error::Io)?;
    T::pem_slice_iter(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes)).collect()
}
