//! Reads an operator's certificates and keys.

use std::path::Path;

use rustls::pki_types::pem::{Error, PemObject};

/// Every item of one kind in a file. The parser would pass over one whose first line doesn't start a
/// line, as happens after a byte order mark, or where files were joined with no line end between them.
pub fn read_pem<T: PemObject>(file: &Path) -> Result<Vec<T>, Error> {
    let bytes = std::fs::read(file).map_err(Error::Io)?;
    let text =
        String::from_utf8_lossy(&bytes).replace('\u{feff}', "").replace("-----BEGIN ", "\n-----BEGIN ");
    T::pem_slice_iter(text.as_bytes()).collect()
}
