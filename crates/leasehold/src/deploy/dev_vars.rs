//! A project's local secrets, which `leasehold dev` gives it as `wrangler dev` does.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

/// The first group of which some file exists is used. Within it, later files win.
const SOURCES: [&[&str]; 2] = [&[".dev.vars"], &[".env", ".env.local"]];

/// A file for Wrangler's `--secrets-file`, which does the parsing, and refuses a file with no values.
pub fn collect(folder: &Path) -> Result<Option<NamedTempFile>> {
    let present =
        |names: &[&str]| Vec::from_iter(names.iter().map(|it| folder.join(it)).filter(|it| it.is_file()));
    let mut text = String::new();
    for path in SOURCES.into_iter().map(present).find(|paths| !paths.is_empty()).unwrap_or_default() {
        let content =
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(!content.contains('\0'), "{} is not in UTF-8; save it in that encoding", path.display());
        text.extend([content.trim_start_matches('\u{feff}'), "\n"]);
        println!("Using the secrets in {}", path.display());
    }
    if text.split(['\r', '\n']).map(str::trim).all(|line| line.is_empty() || line.starts_with('#')) {
        return Ok(None);
    }
    let file = NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    Ok(Some(file))
}
