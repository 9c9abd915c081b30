//! The commands that make the data an operator's own.
//!
//! `verify`, `export`, `backup` and `restore` work on buckets, and need no cluster. `import` and
//! `revert` are writes, so they go to each object's owner and through its log like any other.

pub mod accept_copy;
pub mod accept_loss;
pub mod backup;
pub mod erase;
pub mod export;
mod ids;
pub mod import;
mod import_keys;
mod keys;
pub mod locate;
mod losses;
mod meter;
mod owner;
mod past;
mod place;
pub mod revert;
mod sqlite;
mod tickets;
mod values;
pub mod verify;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use axum::http::Method;
use leasehold_api::Client;
use leasehold_backup::{Repository, Source, Wanted};
use leasehold_bucket::BucketUrl;
use leasehold_model::{
    GroupId, Kind, NamespaceId, ObjectId,
    catalog::{Catalog, Detail, Namespace},
};
use serde::{Deserialize, Serialize};
use serde_json::json;
pub use {owner::Imports, tickets::Tickets};

use crate::process::stop_signal;

/// Beside exported files, it maps each object's id to its name.
const NAMES_FILE: &str = "names.json";

/// What follows the id in the name of an object's file, such as `.3.sqlite`.
fn suffix_of(file: &Path) -> &str {
    let name = file.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    name.find('.').map_or("", |dot| &name[dot..])
}

fn by_suffix(paths: Vec<PathBuf>) -> Vec<(String, PathBuf)> {
    paths.into_iter().map(|path| (suffix_of(&path).to_owned(), path)).collect()
}

/// Opens the running cluster's own bucket, and no other.
async fn cluster_in(client: &Client, bucket: &BucketUrl) -> anyhow::Result<Source> {
    let ours: String = client.call(Method::POST, &["data", "fingerprint"], json!({})).await?;
    ensure!(Source::fingerprint_of(&bucket.open()?).await? == ours, "{bucket} is another cluster's");
    Source::cluster(bucket.open()?).await
}

async fn ensure_own_backups(
    client: &Client,
    repository: &Repository,
    place: &BucketUrl,
) -> anyhow::Result<()> {
    let lineage: Vec<String> = client.call(Method::POST, &["data", "lineage"], json!({})).await?;
    ensure!(
        lineage.contains(&repository.owner().await?),
        "{place} has the backups of another cluster, and this one was not restored from them, so nothing was changed"
    );
    Ok(())
}

/// Makes a new name in a folder survive a power loss. The path is absolute.
fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

/// A folder for copies of tenants' data, which is removed even if the command is interrupted.
fn scratch_in(parent: &Path) -> io::Result<tempfile::TempDir> {
    let stop = stop_signal()?;
    let scratch = tempfile::tempdir_in(parent)?;
    let path = scratch.path().to_owned();
    tokio::spawn(async move {
        stop.await;
        // Under another name it gets no new files.
        let removed = path.with_extension("removed");
        _ = fs::rename(path, &removed).and_then(|()| fs::remove_dir_all(removed));
        eprintln!("error: interrupted");
        std::process::exit(1);
    });
    Ok(scratch)
}

fn time(ms: u64) -> String {
    jiff::Timestamp::from_millisecond(ms as i64).map_or(format!("{ms} ms"), |time| time.to_string())
}

/// Names a set of objects.
#[derive(Clone, clap::Args, Serialize, Deserialize)]
struct Selection {
    /// The tenant that owns the objects
    #[arg(long, default_value = leasehold_api::DEV_TENANT)]
    tenant: String,
    /// A class as CLASS or FUNCTION/CLASS, the name of a KV namespace, R2 bucket, D1 database or queue, FUNCTION/crons, or an id
    #[arg(long)]
    namespace: String,
    /// Tells namesakes apart.
    #[arg(skip)]
    kind: Option<Kind>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Resolved {
    id: NamespaceId,
    kind: Kind,
    group: GroupId,
}

impl Resolved {
    /// Of the one object that a D1 database is.
    fn database_id(&self) -> ObjectId {
        self.signer().sign(ObjectId([0; 32]))
    }

    fn wanted(&self, only: Option<ObjectId>) -> Wanted {
        Wanted { namespace: self.id, kind: self.kind, group: self.group, only }
    }
}

/// A class's has its function's name before it.
fn full_name(catalog: &Catalog, namespace: &Namespace) -> String {
    let function = match namespace.detail {
        Detail::Durable { function, .. } => catalog.function(function),
        _ => None,
    };
    function.map_or(String::new(), |function| format!("{}/", function.name)) + &namespace.name
}

impl Selection {
    fn resolve(&self, catalog: &Catalog) -> anyhow::Result<Resolved> {
        let Self { tenant, namespace: wanted, kind } = self;
        let tenant =
            catalog.tenant_named(tenant).with_context(|| format!("there is no tenant {tenant:?}"))?;
        let of_kind =
            catalog.namespaces_of(tenant.id).filter(|it| kind.is_none_or(|kind| it.detail.kind() == kind));
        let namespaces = Vec::from_iter(of_kind.map(|namespace| (namespace, full_name(catalog, namespace))));
        let matches = Vec::from_iter(namespaces.iter().filter(|(namespace, full_name)| {
            [&namespace.name, full_name].contains(&wanted)
                || namespace.id.to_string() == wanted.replace('-', "")
        }));
        let crons_of = wanted.strip_suffix("/crons").and_then(|name| catalog.function_named(tenant.id, name));
        let (problem, choices) = match matches[..] {
            [(found, _)] => {
                return Ok(Resolved { id: found.id, kind: found.detail.kind(), group: tenant.group });
            }
            [] if let Some(function) = crons_of => {
                return Ok(Resolved {
                    id: NamespaceId(function.id.0),
                    kind: Kind::CRON,
                    group: tenant.group,
                });
            }
            [] => ("no namespace", namespaces.iter().collect()),
            _ => ("more than one namespace", matches),
        };
        let choices = choices.iter().map(|(namespace, name)| format!("\n  {} {name:?}", namespace.id));
        anyhow::bail!(
            "tenant {} has {problem} {wanted:?}; it has:{}",
            tenant.name,
            String::from_iter(choices)
        )
    }
}
