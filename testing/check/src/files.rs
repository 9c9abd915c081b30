//! The command's files. JSON in a file whose name ends in `.zst` is compressed.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Replaces each `@FILE` by the words in that file.
pub fn expand(items: &[String]) -> Result<Vec<String>> {
    let mut expanded = Vec::new();
    for item in items {
        match item.strip_prefix('@') {
            Some(path) => {
                let text = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
                expanded.extend(text.trim_start_matches('\u{feff}').split_whitespace().map(String::from));
            }
            None => expanded.push(item.clone()),
        }
    }
    Ok(expanded)
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "zst")
}

/// The JSON values in a file, one after another.
pub fn values<T: DeserializeOwned>(path: &Path) -> Result<impl Iterator<Item = Result<T>>> {
    let context = move || format!("cannot read {}", path.display());
    let file = File::open(path).with_context(context)?;
    let reader: Box<dyn Read> =
        if is_compressed(path) { Box::new(zstd::Decoder::new(file)?) } else { Box::new(file) };
    let values = serde_json::Deserializer::from_reader(BufReader::new(reader)).into_iter();
    Ok(values.map(move |value| value.with_context(context)))
}

pub fn first_value<T: DeserializeOwned>(path: &Path) -> Result<T> {
    values(path)?.next().with_context(|| format!("{} is empty", path.display()))?
}

pub fn save(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_vec(value)?;
    let bytes = if is_compressed(path) { zstd::encode_all(&json[..], 15)? } else { json };
    fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}
