//! The files that a whole run's machines save. Each is named `HOST.KIND`.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use leasehold_check::fleet::Table;

use crate::files::first_value;

pub const RECORD: &str = "record.zst";
pub const SALE: &str = "sale.zst";
pub const OPENING: &str = "opening.zst";
pub const WATCHED: &str = "watched.json";

/// For clap.
pub fn window(text: &str) -> Result<Range<usize>> {
    let (from, to) = text.split_once('-').context("it must be FROM-TO")?;
    Some(from.parse()?..to.parse()?)
        .filter(|seconds| !seconds.is_empty())
        .context("FROM must be less than TO")
}

pub fn read(folders: &[PathBuf]) -> Result<Table> {
    let mut paths = Vec::new();
    folders.iter().try_for_each(|folder| list(folder, &mut paths))?;
    // The same machine may have been fetched twice.
    paths.sort_by(|a, b| a.file_name().cmp(&b.file_name()));
    paths.dedup_by(|a, b| a.file_name() == b.file_name() && std::fs::read(a).ok() == std::fs::read(b).ok());
    let mut table = Table::default();
    for path in &paths {
        match path.to_string_lossy() {
            name if name.ends_with(RECORD) => table.records.push(first_value(path)?),
            name if name.ends_with(SALE) => table.summary.merge(first_value(path)?),
            name if name.ends_with(OPENING) => {
                table.opening.get_or_insert_default().merge(first_value(path)?)
            }
            name if name.ends_with(WATCHED) => table.watched = first_value(path)?,
            _ => {}
        }
    }
    let first = table.records.first().with_context(|| format!("no file's name ends in .{RECORD}"))?;
    let is_one_run = table.records.iter().all(|record| record.plan.start_unix == first.plan.start_unix);
    ensure!(is_one_run, "the folders hold more than one run");
    let (clients, summaries) = (first.plan.clients, table.summary.processes as usize);
    ensure!(summaries > 0, "no file's name ends in .{SALE}");
    if summaries != clients || table.records.len() != first.plan.machines {
        let (records, machines) = (table.records.len(), first.plan.machines);
        println!(
            "**Incomplete:** {summaries} of {clients} clients' summaries, and {records} of {machines} machines' records.\n"
        );
    }
    Ok(table)
}

fn list(folder: &Path, paths: &mut Vec<PathBuf>) -> Result<()> {
    for entry in std::fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() { list(&entry.path(), paths)? } else { paths.push(entry.path()) }
    }
    Ok(())
}
