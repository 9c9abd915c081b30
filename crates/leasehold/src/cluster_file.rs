//! `cluster.json`, which tells commands and operators' scripts how to reach a cluster.

use std::path::{Path, PathBuf};

use anyhow::Context;
use leasehold_peer::Secret;
use serde::{Deserialize, Serialize};

use crate::process::{parse_secret, write_json};

#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterFile {
    /// Ends in `/client/v4`.
    pub api_url: String,
    /// The operator's token.
    pub api_token: String,
    /// It opens only `/metrics`.
    #[serde(default)]
    pub metrics_token: String,
    /// The tenant `dev`. This field and those below are filled only by `leasehold dev`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub account_id: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeEntry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub coordinators: Vec<CoordinatorEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeEntry {
    pub url: String,
    #[serde(default)]
    pub admin_url: String,
    pub pid: u32,
    pub data_dir: PathBuf,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CoordinatorEntry {
    pub pid: u32,
}

impl ClusterFile {
    pub fn new(admin_url: &str, secret: &Secret) -> Self {
        let origin = admin_url.trim_end_matches('/').trim_end_matches("/client/v4");
        Self {
            api_url: format!("{origin}/client/v4"),
            api_token: secret.operator_token(),
            metrics_token: secret.metrics_token(),
            account_id: String::new(),
            nodes: Vec::new(),
            coordinators: Vec::new(),
        }
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the cluster file {}", path.display()))?;
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(|| format!("{} is not a cluster file", path.display()))
    }

    pub fn client(&self) -> anyhow::Result<leasehold_api::Client> {
        Ok(leasehold_api::Client::new(&self.api_url, &self.api_token)?)
    }
}

/// The flag by which a command is told its cluster.
#[derive(clap::Args)]
pub struct Target {
    /// The cluster's cluster.json
    #[arg(long, global = true, env = "LEASEHOLD_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
}

impl Target {
    pub fn is_given(&self) -> bool {
        self.cluster.is_some()
    }

    pub fn read(&self) -> anyhow::Result<ClusterFile> {
        ClusterFile::read(self.cluster.as_deref().context("name the cluster with --cluster FILE")?)
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write it; only its owner can read it
    file: PathBuf,
    /// A node's admin address, or a load balancer's in front of them, such as http://10.0.0.5:8788
    #[arg(long, value_name = "URL")]
    admin_url: axum::http::Uri,
    /// The cluster's shared secret
    #[arg(long, env = "LEASEHOLD_SECRET", hide_env_values = true)]
    secret: String,
}

pub fn run(Arguments { file, admin_url, secret }: Arguments) -> anyhow::Result<()> {
    anyhow::ensure!(admin_url.scheme().is_some(), "--admin-url must start with http:// or https://");
    write_json(&file, &ClusterFile::new(&admin_url.to_string(), &parse_secret(&secret)?))
}
