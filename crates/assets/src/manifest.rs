//! A version's list of files and its routing rules, as they are stored.
//!
//! Every key is below `assets/<tenant>/<function>/<upload>/`, and is written once:
//!
//! | Name | Content |
//! | --- | --- |
//! | `plan` | The paths that the upload declared, and the files that were already stored |
//! | `<random>.pack` | The files of one upload request, end to end |
//! | `<random>.pack.damaged` | Nothing. A node found a wrong checksum in that pack |
//! | `<random>.<count>.receipt` | Where each file lies in that pack, and its checksum |
//! | `<random>.manifest` | A [`Manifest`] |
//!
//! Plans, receipts and manifests are [`Record`]s. A pack is read only through a [`File`], which holds the checksum.

use std::{collections::BTreeMap, sync::Arc};

use leasehold_model::record::Record;
use serde::{Deserialize, Serialize};

pub const MAX_PATH_BYTES: usize = 1024;

/// By path, decoded and starting with a slash.
pub type Files = BTreeMap<String, File>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub config: Config,
    pub files: Files,
}

impl Record for Manifest {
    const MAGIC: [u8; 4] = *b"LHam";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    /// The uploader's name for the content, which is also its ETag. It is never checked, so it
    /// is trusted only within one function.
    pub hash: String,
    pub content_type: Option<String>,
    pub pack: Arc<str>,
    pub offset: u64,
    pub length: u64,
    /// XXH3-64 of the content.
    pub checksum: u64,
}

/// The `assets` section of a Wrangler config, as Wrangler uploads it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Config {
    pub html_handling: HtmlHandling,
    pub not_found_handling: NotFoundHandling,
    pub run_worker_first: WorkerFirst,
    pub base_path: Option<String>,
    #[serde(rename = "_headers")]
    pub headers: Option<String>,
    #[serde(rename = "_redirects")]
    pub redirects: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HtmlHandling {
    #[default]
    AutoTrailingSlash,
    ForceTrailingSlash,
    DropTrailingSlash,
    None,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NotFoundHandling {
    #[default]
    None,
    SinglePageApplication,
    #[serde(rename = "404-page")]
    Page404,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum WorkerFirst {
    Always(bool),
    /// Patterns of paths for the function. Those that start with `!` are exceptions.
    Paths(Vec<String>),
}

impl Default for WorkerFirst {
    fn default() -> Self {
        Self::Always(false)
    }
}
