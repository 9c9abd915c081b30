//! One immutable upload of a function. It lies in the bucket; the catalog only names it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FunctionId, NamespaceId, TenantId, VersionId, service::PlatformBinding};

/// Everything that is needed to start a function. It holds secrets, so it has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    pub id: VersionId,
    pub tenant: TenantId,
    pub function: FunctionId,
    pub function_name: String,
    pub created_ms: u64,
    pub tag: String,
    pub code: Code,
    pub compatibility_date: String,
    pub compatibility_flags: Vec<String>,
    pub bindings: BTreeMap<String, Binding>,
    /// The Durable Object classes that this version hosts, by exported name.
    pub classes: BTreeMap<String, Class>,
    pub assets: Option<Assets>,
    /// CPU time for one request, if the function sets its own limit.
    pub cpu_ms: Option<u32>,
    /// Of the resources that it binds by name, such as R2 buckets. Release 0.2.1 kept none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub bucket_names: BTreeMap<NamespaceId, String>,
    /// If its config names `cache` at all. From format 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache: Option<Caching>,
}

/// Wrangler's `cache` setting.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Caching {
    /// For the entrypoints that are not named below.
    pub is_on: bool,
    pub is_across_versions: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub entrypoints: BTreeMap<String, bool>,
}

impl Caching {
    /// `None` is the default export.
    pub fn is_on_for(&self, entrypoint: Option<&str>) -> bool {
        self.entrypoints.get(entrypoint.unwrap_or("default")).copied().unwrap_or(self.is_on)
    }
}

impl Version {
    /// Code with no bindings, classes or assets.
    pub fn new(id: VersionId, tenant: TenantId, function: FunctionId, code: Code) -> Self {
        Self {
            id,
            tenant,
            function,
            function_name: "function".into(),
            created_ms: 0,
            tag: String::new(),
            code,
            compatibility_date: "2026-01-01".into(),
            compatibility_flags: Vec::new(),
            bindings: BTreeMap::new(),
            classes: BTreeMap::new(),
            assets: None,
            cpu_ms: None,
            bucket_names: BTreeMap::new(),
            cache: None,
        }
    }

    /// Each one's name and text.
    pub fn secrets(&self) -> impl Iterator<Item = (&str, &str)> {
        self.bindings.iter().filter_map(|(name, binding)| match binding {
            Binding::Secret(text) => Some((name.as_str(), text.as_str())),
            _ => None,
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Code {
    /// The first module is the main one.
    Modules(Vec<Module>),
    ServiceWorker(String),
    /// The function is static assets alone.
    None,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Module {
    pub name: String,
    pub kind: ModuleKind,
    pub content: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModuleKind {
    EsModule,
    CommonJs,
    Text,
    Data,
    Json,
    Wasm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    pub namespace: NamespaceId,
    /// False for the older key-value backend, which has no `ctx.storage.sql`.
    pub sql: bool,
}

/// A binding, resolved within its tenant at deploy.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Binding {
    Text(String),
    Secret(String),
    /// JSON text.
    Json(String),
    Data(Bytes),
    Wasm(Bytes),
    VersionMetadata,
    /// A class of this function or of another one.
    DurableObject(NamespaceId),
    Service {
        /// By name, since the target may be deleted and deployed again.
        function: String,
        entrypoint: Option<String>,
        /// JSON text.
        props: Option<String>,
    },
    Assets,
    /// Of a type that we lack. It throws when it is used.
    Missing {
        kind: String,
    },
    /// One that a service answers.
    #[serde(untagged)]
    Platform(PlatformBinding),
}

impl Binding {
    pub fn platform(&self) -> Option<&PlatformBinding> {
        if let Self::Platform(binding) = self { Some(binding) } else { None }
    }

    /// The class or resource that it leads to.
    pub fn namespace(&self) -> Option<NamespaceId> {
        match self {
            Self::DurableObject(id) => Some(*id),
            _ => Some(self.platform()?.resource?.1),
        }
    }
}

/// A version's static files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assets {
    /// The bucket key of the list of paths and the routing rules.
    pub manifest: String,
}
