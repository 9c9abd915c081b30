//! `leasehold import` for the export of a KV namespace or R2 bucket. Its whole list is checked before any key is sent.

use std::{
    cell::Cell,
    collections::HashSet,
    fs,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryFutureExt, stream};
use leasehold_bucket::Backoff;
use leasehold_model::Env;
use leasehold_services::HeadFromJson;
use tokio_util::io::ReaderStream;

use super::{
    ids::read_text,
    keys::{Key, Keys},
    meter::{megabytes, shown},
    values::{KEYS_FILE, Line, sha256_of},
};

const KEYS_AT_ONCE: usize = 64;
/// Of rounds that write nothing. Each outwaits a failover by itself.
const MOST_IDLE_ROUNDS: u32 = 3;

fn read_line(folder: &Path, text: &str, head_from_json: HeadFromJson) -> Result<(Key, PathBuf)> {
    let Line { key: name, file, expires_ms, metadata, sha256 } = serde_json::from_str(text)?;
    let is_inside = Path::new(&file).components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(is_inside, "{file:?} is not a path inside the export");
    let facts = fs::metadata(folder.join(&file)).with_context(|| format!("cannot read {file}"))?;
    ensure!(facts.is_file(), "{file:?} is not a file");
    let head = head_from_json(&name, metadata.as_deref(), facts.len());
    let head = head.map_err(|why| anyhow!("key {name:?}: {why}"))?;
    if let Some(listed) = sha256 {
        let found = sha256_of(&folder.join(&file)).with_context(|| format!("cannot read {file}"))?;
        ensure!(
            found == listed,
            "key {name:?}: {file} has changed since the export; if that is meant, remove the line's sha256"
        );
    }
    Ok((Key { name, head, expires_ms, size: facts.len() }, folder.join(file)))
}

fn read_list(folder: &Path, head_from_json: HeadFromJson) -> Result<Vec<(Key, PathBuf)>> {
    let list = folder.join(KEYS_FILE);
    ensure!(
        list.exists(),
        "{} is no export of a KV namespace or R2 bucket, which has {KEYS_FILE}",
        folder.display()
    );
    let (text, mut keys, mut names) = (read_text(&list)?, Vec::new(), HashSet::new());
    for (line, number) in text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
        let place = || format!("line {number} of {}", list.display());
        let (key, file) = read_line(folder, line, head_from_json).with_context(place)?;
        ensure!(names.insert(key.name.clone()), "{}: key {:?} is listed twice", place(), key.name);
        keys.push((key, file));
    }
    // A list that was cut between two lines looks whole. One may also be shortened on purpose.
    let values = fs::read_dir(folder.join("values")).map_or(0, Iterator::count);
    if values > keys.len() {
        eprintln!("warning: {KEYS_FILE} has {} keys, and values/ has {values} files", keys.len());
    }
    Ok(keys)
}

pub async fn run(folder: &Path, table: Keys<'_>, head_from_json: HeadFromJson, replace: bool) -> Result<()> {
    let listed = tokio::task::block_in_place(|| read_list(folder, head_from_json));
    let (mut keys, env) = (listed.context("nothing was imported")?, Env::system());
    let expired =
        keys.extract_if(.., |(key, _)| key.expires_ms.is_some_and(|ms| ms <= env.wall_ms())).count();
    ensure!(
        replace || table.list(None).await?.is_empty(),
        "it has keys already, so nothing was imported; --replace overwrites those that the export has, and keeps the rest"
    );
    let (total, written) = (keys.len(), Cell::new((0, 0)));
    let done = || format!("{} of {total} keys, {}", written.get().0, megabytes(written.get().1));
    let send = async {
        let (mut idle_rounds, mut backoff) = (0, Backoff::default());
        loop {
            let before = keys.len();
            let Err(error) = round(&table, &mut keys, &written).await else { return Ok(()) };
            idle_rounds = if keys.len() < before { 0 } else { idle_rounds + 1 };
            if idle_rounds == MOST_IDLE_ROUNDS {
                return Err(error);
            }
            backoff.wait(&env).await;
        }
    };
    shown(send, done).await.with_context(|| format!("imported {}; run it again with --replace", done()))?;
    println!("Imported {}.", done());
    if expired > 0 {
        println!("Left out as expired: {expired}.");
    }
    Ok(())
}

/// Sends keys until one fails, and leaves those that were not confirmed. Each round has a ticket of its own, so
/// a write that an earlier one gave up can't land once the import has ended.
async fn round(table: &Keys<'_>, keys: &mut Vec<(Key, PathBuf)>, written: &Cell<(u64, u64)>) -> Result<()> {
    let (ticket, has_failed) = (table.begin(None).await?, Cell::new(false));
    let put = async |(key, file): (Key, PathBuf)| {
        if has_failed.get() {
            return Some(((key, file), None));
        }
        let value =
            tokio::fs::File::open(file.clone()).map_ok(|file| ReaderStream::with_capacity(file, 256 << 10));
        let Err(error) = table.put(ticket, &key, value.try_flatten_stream()).await else {
            written.update(|(keys, bytes)| (keys + 1, bytes + key.size));
            return None;
        };
        has_failed.set(true);
        let error = anyhow::Error::new(error).context(format!("key {:?}", key.name));
        Some(((key, file), Some(error)))
    };
    let left = stream::iter(std::mem::take(keys)).map(put).buffer_unordered(KEYS_AT_ONCE);
    let errors: Vec<_>;
    (*keys, errors) = left.filter_map(std::future::ready).unzip().await;
    errors.into_iter().flatten().next().map_or(Ok(()), Err)
}
