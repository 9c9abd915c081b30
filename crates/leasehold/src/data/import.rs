//! `leasehold import`: makes SQLite files the state of objects or of a D1 database in a running cluster.
//! `import_keys.rs` has KV and R2.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use axum::http::Method;
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_api::Client;
use leasehold_model::{Jurisdiction, Kind, ObjectId, ObjectKey};
use leasehold_services::Layout;
use serde_json::json;
use tokio_util::io::ReaderStream;

use super::{
    NAMES_FILE, Resolved, Selection,
    ids::{Signer, Unnamed, Which, read_text},
    import_keys,
    keys::Keys,
    meter::{Meter, amount},
    owner::{Index, Upload},
    scratch_in,
    sqlite::{self, Facts},
    suffix_of,
    values::KEYS_FILE,
};
use crate::cluster_file::Target;

pub const OBJECTS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// One SQLite file, a folder from `leasehold export`, or a class's from workerd or .wrangler/state/v3/do
    from: PathBuf,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    which: Which,
    #[command(flatten)]
    unnamed: Unnamed,
    /// Overwrite objects, keys or a database that already have state
    #[arg(long)]
    replace: bool,
}

/// An object's files, ready to send.
struct Prepared {
    _scratch: tempfile::TempDir,
    files: Vec<(String, PathBuf)>,
    facts: Facts,
}

/// Copies a database, and the facets that lie beside it. An object that keeps all its data in facets
/// has no database of its own.
fn prepare(database: &Path, scratch: &Path) -> anyhow::Result<Prepared> {
    let scratch = tempfile::tempdir_in(scratch)?;
    let mut files = Vec::new();
    let mut copy = |suffix: &str, original: &Path| {
        let copy = scratch.path().join(suffix);
        files.push((suffix.to_owned(), copy.clone()));
        sqlite::prepare(original, &copy).with_context(|| format!("cannot import {}", original.display()))
    };
    let index = database.with_extension("facets");
    let is_in_facets = index.exists() && database.symlink_metadata().is_err();
    let facts = if is_in_facets { Facts::default() } else { copy(".sqlite", database)? };
    if index.exists() {
        // The index has an entry of several bytes for each facet, so no number is higher than this.
        for number in 1..=index.metadata()?.len().min(u16::MAX.into()) {
            let facet = database.with_extension(format!("{number}.sqlite"));
            if facet.exists() {
                copy(&format!(".{number}.sqlite"), &facet)?;
            }
        }
        files.push((".facets".into(), index));
    }
    Ok(Prepared { _scratch: scratch, files, facts })
}

/// One database, and the object that it becomes.
struct Job {
    database: PathBuf,
    id: ObjectId,
    name: Option<String>,
}

impl Arguments {
    fn plan(&self, namespace: &Resolved, scratch: &Path) -> anyhow::Result<Vec<Job>> {
        let id = self.which.resolve(namespace)?;
        let (database, name) = (self.from.clone(), self.which.name.clone());
        match (namespace.kind, self.from.is_dir(), id) {
            (Kind::Durable, true, None) => {
                self.plan_folder(&self.from.canonicalize()?, &namespace.signer(), scratch)
            }
            (Kind::Durable, false, Some(id)) => Ok(vec![Job { database, id, name }]),
            (Kind::Durable, ..) => {
                self.from.metadata().with_context(|| format!("cannot read {}", self.from.display()))?;
                anyhow::bail!("give one file with --name or --id, or a folder with neither")
            }
            (kind, _, None) if matches!(Layout::of(kind), Some(Layout::Database { .. })) => {
                Ok(vec![Job { database: self.only_database()?, id: namespace.database_id(), name }])
            }
            (.., None) => anyhow::bail!(
                "only a class, a KV namespace, an R2 bucket or a D1 database can be imported; for a backup, use `leasehold revert`"
            ),
            _ => anyhow::bail!("--name and --id are for a class"),
        }
    }

    fn only_database(&self) -> anyhow::Result<PathBuf> {
        if !self.from.is_dir() {
            return Ok(self.from.clone());
        }
        match Vec::from_iter(objects_in(&self.from)?)[..] {
            [id] if !self.from.join(KEYS_FILE).exists() => Ok(self.from.join(format!("{id}.sqlite"))),
            _ => anyhow::bail!(
                "{} is not the export of one D1 database; name an SQLite file",
                self.from.display()
            ),
        }
    }

    /// Settles every object's new id before anything is sent.
    fn plan_folder(&self, folder: &Path, ours: &Signer, scratch: &Path) -> anyhow::Result<Vec<Job>> {
        let mut names = BTreeMap::<ObjectId, String>::new();
        if folder.join(NAMES_FILE).exists() {
            names = serde_json::from_str(&read_text(&folder.join(NAMES_FILE))?)
                .context("names.json is malformed")?;
        }
        let theirs = Signer::new(&folder.file_name().unwrap_or_default().to_string_lossy());
        names.extend(self.unnamed.listed(&theirs)?);

        let (mut jobs, mut unknown, mut meter) = (Vec::new(), Vec::new(), Meter::new());
        let mut taken = BTreeMap::new();
        for old in objects_in(folder)? {
            let database = folder.join(format!("{old}.sqlite"));
            let recorded = prepare(&database, scratch)?.facts.name;
            // A name can be checked if the id is known to come from this namespace, or from the folder's.
            let maker = [ours, &theirs].into_iter().find(|signer| signer.sign(old) == old);
            let mut candidates = names.remove(&old).into_iter().chain(recorded);
            let name = candidates.find(|name| maker.is_none_or(|maker| maker.is_name_of(name, &old)));
            let id = name.as_ref().map_or(ours.sign(old), |name| ours.named(name, Jurisdiction::of(&old)));
            if name.is_none() && id != old {
                unknown.push((old, id));
            }
            if let Some(other) = taken.insert(id, old) {
                anyhow::bail!("objects {other} and {old} would both become {id}. Nothing was imported");
            }
            jobs.push(Job { database, id, name });
            meter.show(|| format!("{} databases checked", jobs.len()));
        }
        drop(meter);
        anyhow::ensure!(!jobs.is_empty(), "{} has no files named <object id>.sqlite", folder.display());
        self.unnamed.give_new_ids(&unknown, jobs.len())?;
        Ok(jobs)
    }
}

/// The objects that have any file in a folder.
fn objects_in(folder: &Path) -> anyhow::Result<BTreeSet<ObjectId>> {
    let mut ids = BTreeSet::new();
    for entry in fs::read_dir(folder)? {
        let file = entry?.path();
        let Some(id) = file.file_prefix().and_then(|stem| stem.to_str()?.parse().ok()) else { continue };
        match suffix_of(&file) {
            ".sqlite" | ".facets" => drop(ids.insert(id)),
            facet
                if facet.strip_suffix(".sqlite").is_some_and(|number| number[1..].parse::<u16>().is_ok()) =>
            {
                let index = folder.join(format!("{id}.facets"));
                anyhow::ensure!(index.exists(), "{} is a facet, but {id}.facets is missing", file.display());
            }
            _ => {}
        }
    }
    Ok(ids)
}

async fn send(
    client: &Client,
    namespace: &Resolved,
    job: Job,
    replace: bool,
    scratch: PathBuf,
    sent: Arc<AtomicU64>,
) -> anyhow::Result<()> {
    let Job { database, id, name } = job;
    let prepared = tokio::task::spawn_blocking(move || prepare(&database, &scratch)).await??;
    let key = ObjectKey { kind: namespace.kind, namespace: namespace.id, id };
    let object = Upload { replace, ..Upload::new(key, name, prepared.facts.alarm_ms) };
    upload(client, object, prepared.files, sent).await
}

/// Sends these files, by suffix, as the object's state.
pub async fn upload(
    client: &Client,
    mut upload: Upload,
    files: Vec<(String, PathBuf)>,
    sent: Arc<AtomicU64>,
) -> anyhow::Result<()> {
    let lengths = files.iter().map(|(suffix, path)| Ok((suffix.clone(), path.metadata()?.len())));
    let index = serde_json::to_vec(&lengths.collect::<std::io::Result<Index>>()?)?;
    upload.index_bytes = index.len() as u32;
    let contents = stream::iter(files).then(|(_, path)| tokio::fs::File::open(path));
    let contents = contents.map_ok(|file| ReaderStream::with_capacity(file, 1 << 20)).try_flatten();
    let contents = contents.inspect_ok(move |bytes| _ = sent.fetch_add(bytes.len() as u64, Relaxed));
    let contents = stream::iter([Ok(index.into())]).chain(contents);
    if upload.replace {
        upload.ticket = Some(client.call(Method::POST, &["data", "ticket"], json!(upload.key)).await?);
    }
    let query = [("upload", serde_json::to_string(&upload)?)];
    client.upload(&["data", "import"], &query, reqwest::Body::wrap_stream(contents)).await?;
    Ok(())
}

/// `export` writes a namespace's folder inside the one that it is given.
fn only_export_in(folder: &Path) -> Option<PathBuf> {
    let [only] = &Vec::from_iter(fs::read_dir(folder).ok()?.flatten().take(2))[..] else { return None };
    only.path().join(NAMES_FILE).exists().then(|| only.path())
}

pub async fn run(mut arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.target.read()?.client()?;
    let namespace: Resolved =
        client.call(Method::POST, &["data", "resolve"], json!(arguments.selection)).await?;
    arguments.from = only_export_in(&arguments.from).unwrap_or(arguments.from);
    if let (Some(Layout::Table { head_from_json, .. }), None) =
        (Layout::of(namespace.kind), arguments.which.resolve(&namespace)?)
    {
        let table = Keys(&client, namespace.id);
        return import_keys::run(&arguments.from, table, head_from_json, arguments.replace).await;
    }
    let scratch = scratch_in(&std::env::temp_dir())?;
    let jobs = tokio::task::block_in_place(|| arguments.plan(&namespace, scratch.path()))?;
    let (total, sent) = (jobs.len(), Arc::new(AtomicU64::new(0)));
    let imports = stream::iter(jobs).map(async |job| {
        let database = job.database.clone();
        let outcome =
            send(&client, &namespace, job, arguments.replace, scratch.path().into(), sent.clone()).await;
        outcome.with_context(|| database.display().to_string())
    });
    let mut imports = imports.buffer_unordered(OBJECTS_AT_ONCE);
    let (mut meter, mut objects, mut failures) = (Meter::new(), 0, 0);
    loop {
        match tokio::time::timeout(Duration::from_millis(100), imports.next()).await {
            Ok(None) => break,
            Ok(Some(Ok(()))) => objects += 1,
            Ok(Some(Err(error))) => {
                meter.clear();
                eprintln!("{error:#}");
                failures += 1;
            }
            Err(_) => {}
        }
        meter.show(|| format!("{}; {total} objects in all", amount(objects, sent.load(Relaxed))));
    }
    drop(meter);
    anyhow::ensure!(failures == 0, "{failures} of {total} objects were not imported");
    println!("Imported {}.", amount(objects, sent.load(Relaxed)));
    Ok(())
}
