//! The commands that make the data an operator's own: verify, export and import.
//!
//! The first two read the bucket and need no cluster. An import is a write, so it goes to the
//! object's owner and through its log like any other.

pub mod accept_loss;
pub mod export;
mod ids;
pub mod import;
pub mod locate;
mod meter;
mod owner;
mod sqlite;
pub mod verify;

use anyhow::Context;
use leasehold_bucket::{BucketUrl, Buckets};
use leasehold_control::{Unread, read_saved};
use leasehold_model::{
    Env, GroupId, Kind, NamespaceId,
    catalog::{Catalog, Detail},
};
use leasehold_storage::{Archive, Fault};
pub use owner::Imports;
use serde::{Deserialize, Serialize};

/// Beside exported files, it maps each object's id to its name.
const NAMES_FILE: &str = "names.json";

#[derive(clap::Args)]
struct Source {
    /// The control bucket: s3://BUCKET/PREFIX, with keys from the AWS_* variables, or file:///FOLDER
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    bucket: BucketUrl,
}

impl Source {
    async fn open(&self) -> anyhow::Result<(Catalog, Archive)> {
        let (env, bucket) = (Env::system(), self.bucket.open()?);
        // Reads wait out an outage, which is no way to report a mistyped bucket.
        bucket.list("probes/").await.with_context(|| format!("cannot read {}", self.bucket))?;
        let saved = read_saved(&env, &bucket).await?;
        let saved = saved.with_context(|| format!("no cluster has used {}", self.bucket))?;
        let archive = Archive::new(env.clone(), Buckets::new(bucket.clone()), saved.roots);
        let latest = move || {
            let (env, bucket) = (env.clone(), bucket.clone());
            async move {
                match read_saved(&env, &bucket).await {
                    Ok(Some(saved)) => Ok(saved.roots),
                    Ok(None) => Err(Fault::Damaged("the cluster's state is gone".into())),
                    Err(Unread::Damaged(cause)) => Err(Fault::Damaged(cause.to_string().into())),
                    Err(changing @ Unread::Changing) => Err(Fault::Unavailable(changing.to_string())),
                }
            }
        };
        Ok((saved.catalog, archive.following(latest)))
    }
}

/// Names a set of objects.
#[derive(Clone, clap::Args, Serialize, Deserialize)]
struct Selection {
    /// The tenant that owns the objects
    #[arg(long, default_value = leasehold_api::DEV_TENANT)]
    tenant: String,
    /// A class as CLASS or FUNCTION/CLASS, a D1 database's name, or any namespace's id
    #[arg(long)]
    namespace: String,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Resolved {
    id: NamespaceId,
    kind: Kind,
    group: GroupId,
}

impl Selection {
    fn resolve(&self, catalog: &Catalog) -> anyhow::Result<Resolved> {
        let Self { tenant, namespace: wanted } = self;
        let tenant =
            catalog.tenant_named(tenant).with_context(|| format!("there is no tenant {tenant:?}"))?;
        let namespaces = Vec::from_iter(catalog.namespaces_of(tenant.id).map(|namespace| {
            let function = match namespace.detail {
                Detail::Durable { function, .. } => catalog.function(function),
                _ => None,
            };
            let prefix = function.map_or(String::new(), |function| format!("{}/", function.name));
            (namespace, format!("{prefix}{}", namespace.name))
        }));
        let matches = Vec::from_iter(namespaces.iter().filter(|(namespace, full_name)| {
            [&namespace.name, full_name, &namespace.id.to_string()].contains(&wanted)
        }));
        let (problem, choices) = match matches[..] {
            [(found, _)] => {
                return Ok(Resolved { id: found.id, kind: found.detail.kind(), group: tenant.group });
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
