//! `leasehold export`: writes objects as plain SQLite files, laid out as workerd keeps them.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::Context;
use leasehold_backup::Source;
use leasehold_services::Layout;
use leasehold_storage::ObjectInfo;

use super::{
    NAMES_FILE, Resolved, Selection,
    ids::Which,
    meter::{amount, shown},
    place::BucketOrBackup,
    scratch_in, suffix_of, sync_parent,
    values::Values,
};
use crate::process::write_json;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write: a new file for one object, or else a folder that gets <namespace id>/<id>.sqlite
    out: PathBuf,
    #[command(flatten)]
    source: BucketOrBackup,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    which: Which,
}

pub async fn run(Arguments { out, source, selection, which }: Arguments) -> anyhow::Result<()> {
    let source = source.open().await?;
    source.require_current().await?;
    let namespace = find(&source, &selection).await?;
    let only = which.resolve(&namespace)?;
    let has_values = Layout::is_table(namespace.kind);
    anyhow::ensure!(
        !has_values || only.is_none(),
        "a KV namespace or R2 bucket is exported whole, with no --name or --id"
    );
    let out = std::path::absolute(if only.is_some() { out } else { out.join(namespace.id.to_string()) })?;
    anyhow::ensure!(!out.exists(), "{} exists already", out.display());
    let parent = out.parent().context("name a file or folder to write")?;
    // Nothing gets its final name until it has been verified, and is on the disk.
    let scratch = fs::create_dir_all(parent).and_then(|()| scratch_in(parent));
    let scratch = scratch.with_context(|| format!("cannot write in {}", parent.display()))?;

    let (values, count) = (Values::new(&source, namespace, scratch.path()), Cell::new((0, 0)));
    let each = async |object: &ObjectInfo, paths: &[PathBuf]| {
        for partition in paths.iter().filter(|_| has_values) {
            values.write(object.key.id, partition).await?;
        }
        count.update(|(objects, bytes)| (objects + 1, bytes + object.size));
        Ok(())
    };
    let done = || amount(count.get().0, count.get().1 + values.bytes());
    let (objects, findings) =
        shown(source.write_objects(namespace.wanted(only), scratch.path(), each), done).await?;
    findings.iter().for_each(|finding| eprintln!("{finding}"));
    let mut summary = done();

    let mut written = out.display().to_string();
    if let Some(id) = only {
        anyhow::ensure!(findings.is_empty(), "object {id} could not be exported");
        let (_, files) = objects.get(&id).with_context(|| format!("object {id} has no stored state"))?;
        let target = |file: &PathBuf| match suffix_of(file) {
            ".sqlite" => out.clone(),
            suffix => out.with_extension(&suffix[1..]),
        };
        let targets = Vec::from_iter(files.iter().map(target));
        if let Some(taken) = targets.iter().find(|target| target.exists()) {
            anyhow::bail!("{} exists already", taken.display());
        }
        ensure_apart(&out, parent, files.iter().any(|file| suffix_of(file) == ".facets"))?;
        sync_disk(scratch.path())?;
        files.iter().zip(&targets).try_for_each(|(file, target)| fs::rename(file, target))?;
        written = Vec::from_iter(targets.iter().map(|target| target.display().to_string())).join(", ");
    } else {
        if has_values {
            summary = format!("{} keys in {summary}", values.finish()?);
        }
        let signer = namespace.signer();
        let named = objects.iter().filter_map(|(id, (object, _))| Some((*id, object.name.as_deref()?)));
        let names = BTreeMap::from_iter(named.filter(|(id, name)| signer.is_name_of(name, id)));
        write_json(&scratch.path().join(NAMES_FILE), &names)?;
        sync_disk(scratch.path())?;
        fs::rename(scratch.keep(), &out)?;
    }
    sync_parent(&out)?;
    println!("Exported {summary} to {written}");
    anyhow::ensure!(findings.is_empty(), "the export is incomplete; problems found: {}", findings.len());
    Ok(())
}

/// A stray has no tenant and no name, so it is found by its id alone.
async fn find(source: &Source, selection: &Selection) -> anyhow::Result<Resolved> {
    let listed = selection.resolve(&source.catalog());
    if listed.is_err()
        && let Ok(id) = selection.namespace.replace('-', "").parse()
        && let Some(stray) = source.find_stray(id).await?
    {
        return Ok(Resolved { id, kind: stray.kind, group: stray.group });
    }
    listed
}

/// `import` finds facets by a file's name less its ending, so `cart.alice` and `cart.bob` would share them.
fn ensure_apart(out: &Path, folder: &Path, has_facets: bool) -> anyhow::Result<()> {
    // The indexes that would take a file for their object's database, or for one of its facets.
    let indexes_of = |file: &Path| {
        let stem = file.with_extension("");
        let is_numbered = stem.extension().and_then(|it| it.to_str()?.parse::<u16>().ok()).is_some();
        let is_facet = is_numbered && file.extension().is_some_and(|ending| ending == "sqlite");
        [Some(file.with_extension("facets")), is_facet.then(|| stem.with_extension("facets"))]
            .into_iter()
            .flatten()
    };
    let mut other = indexes_of(out).find(|index| index.exists());
    if has_facets {
        let index = out.with_extension("facets");
        for file in fs::read_dir(folder)? {
            let file = file?.path();
            other =
                other.or_else(|| (file.is_file() && indexes_of(&file).any(|it| it == index)).then_some(file));
        }
    }
    other.map_or(Ok(()), |other| {
        let (out, other) = (out.display(), other.display());
        anyhow::bail!("{out} and {other} would be imported as one object with facets; choose a name that differs before its ending")
    })
}

/// One call for the whole file system, since an export may have millions of small files.
fn sync_disk(folder: &Path) -> anyhow::Result<()> {
    rustix::fs::syncfs(File::open(folder)?).context("cannot write the export to the disk")
}
