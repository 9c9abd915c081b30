//! The things that the catalog holds.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Domains, Sale};
use crate::{FunctionId, GroupId, Kind, NamespaceId, TenantId, VersionId, service::ResourceDetail};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tenant {
    pub id: TenantId,
    pub name: String,
    pub group: GroupId,
    pub suspended: bool,
    /// It was restored beside an original that may still run. So it serves requests, and starts nothing by itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_drill: bool,
    pub limits: Limits,
    /// Asset uploads that began before this can no longer be deployed, so their files may go.
    #[serde(default)]
    pub uploads_from_ms: u64,
    /// Read it through [`Catalog::domains_of`](super::Catalog::domains_of).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domains: Option<Domains>,
    /// The private networks that it may reach, as CIDR.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub networks: BTreeSet<String>,
    /// Read them through [`Catalog::sales_of`](super::Catalog::sales_of).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sales: Vec<Sale>,
    /// Whether it stored more than [`Limits::storage_mb`] when it was last measured.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_over_quota: bool,
}

impl Tenant {
    pub const OVER_QUOTA: &str = "This account is over its storage quota. Reads and deletes go on.";

    pub fn new(id: TenantId, name: impl Into<String>, group: GroupId) -> Self {
        Self {
            id,
            name: name.into(),
            group,
            suspended: false,
            is_drill: false,
            limits: Limits::default(),
            uploads_from_ms: 0,
            networks: BTreeSet::new(),
            domains: None,
            sales: Vec::new(),
            is_over_quota: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Limits {
    pub functions: u32,
    /// Requests in progress on one node.
    pub concurrent_requests: u32,
    /// CPU time for one request, at most.
    pub cpu_ms: u32,
    pub memory_mb: u32,
    /// Requests a second that it may announce for one time, over all its sales.
    pub sale_rate: u32,
    /// In millions of bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub storage_mb: Option<u32>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            functions: 500,
            concurrent_requests: 2048,
            cpu_ms: 300_000,
            memory_mb: 128,
            sale_rate: 10_000,
            storage_mb: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Function {
    pub id: FunctionId,
    pub tenant: TenantId,
    pub name: String,
    /// The versions that serve, each with its share of requests and objects in percent. Queue
    /// consumers and cron triggers run the first. Empty until the first deployment.
    pub deployment: Vec<(VersionId, f64)>,
    /// How its last deployment reaches the objects that are running, if its user has said. From format 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code_update: Option<CodeUpdate>,
    pub crons: Vec<String>,
    /// Whether it answers at `<function>.<tenant>.<base domain>`: Wrangler's `workers_dev`.
    pub subdomain: bool,
    /// With Wrangler's `preview_urls` on, the versions that have hosts of their own, newest first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previews: Option<Vec<super::Preview>>,
    pub created_ms: u64,
    pub modified_ms: u64,
    /// Names the file that lists its versions and deployments, which only the API reads.
    pub history: Option<String>,
    /// With `observability` on, the share of its requests and events that are logged though they don't fail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logged_share: Option<f64>,
    /// With `observability.traces` on, the share of its invocations whose spans go to the collector.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub traced_share: Option<f64>,
    /// Those of its kept versions that have Workers Cache on. From format 5.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cached: Vec<Cached>,
}

/// What a node must know to answer from a version's cache without reading its code.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cached {
    pub version: VersionId,
    pub is_across_versions: bool,
    pub has_assets: bool,
}

/// Wrangler's `code_update_strategy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodeUpdate {
    /// No object serves on for the sake of its work.
    Immediate,
    /// An object keeps its code until it sleeps, for up to this long, and the deploy doesn't wait for it.
    Deferred { most_ms: u32 },
}

impl Function {
    /// A function with nothing deployed.
    pub fn new(id: FunctionId, tenant: TenantId, name: impl Into<String>) -> Self {
        Self {
            id,
            tenant,
            name: name.into(),
            deployment: Vec::new(),
            code_update: None,
            crons: Vec::new(),
            subdomain: true,
            previews: None,
            created_ms: 0,
            modified_ms: 0,
            history: None,
            logged_share: None,
            traced_share: None,
            cached: Vec::new(),
        }
    }

    pub fn primary_version(&self) -> Option<VersionId> {
        self.deployment.first().map(|(version, _)| *version)
    }

    /// Given a random number from 0 to 1, picks a version with the odds that the deployment gives.
    /// While a version's share grows, it keeps the numbers that it had.
    pub fn version_at(&self, draw: f64) -> Option<VersionId> {
        let is_in_order = self.deployment.is_sorted_by_key(|(version, _)| *version);
        let mut left = 100.0 * if is_in_order { draw } else { 1.0 - draw };
        let drawn = self.deployment.iter().find(|(_, percent)| {
            left -= percent;
            left < 0.0
        });
        drawn.map(|(version, _)| *version).or(self.primary_version())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Namespace {
    pub id: NamespaceId,
    pub tenant: TenantId,
    /// The class name, title, or bucket, queue or database name.
    pub name: String,
    pub created_ms: u64,
    pub detail: Detail,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Detail {
    Durable {
        function: FunctionId,
        sql: bool,
    },
    #[serde(untagged)]
    Resource(ResourceDetail),
}

impl Detail {
    pub fn kind(&self) -> Kind {
        self.resource().map_or(Kind::Durable, |resource| resource.kind)
    }

    pub fn resource(&self) -> Option<&ResourceDetail> {
        if let Self::Resource(resource) = self { Some(resource) } else { None }
    }

    pub fn alias(&self) -> Option<&str> {
        self.resource()?.alias.as_deref()
    }

    /// A class's function, or the one that a resource runs.
    pub fn function(&self) -> Option<FunctionId> {
        match self {
            Self::Durable { function, .. } => Some(*function),
            Self::Resource(resource) => resource.function,
        }
    }
}
