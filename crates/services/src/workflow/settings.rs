//! What the catalog keeps of a workflow.

use leasehold_model::{
    NamespaceId, VersionId,
    catalog::{Catalog, Namespace},
};
use serde::{Deserialize, Serialize};

use crate::service::Resource;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct WorkflowSettings {
    /// It outlasts the function, so that Wrangler sees no conflict when one of that name is deployed again.
    pub script: Option<String>,
    pub class: String,
    pub steps: Option<u32>,
    pub concurrency: Option<u32>,
    pub retention: Retention,
    pub schedules: Vec<String>,
    pub modified_ms: u64,
}

/// How long an instance is kept after its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Retention {
    pub success_ms: Option<u64>,
    pub error_ms: Option<u64>,
}

impl Retention {
    pub fn or(self, other: Self) -> Self {
        Self { success_ms: self.success_ms.or(other.success_ms), error_ms: self.error_ms.or(other.error_ms) }
    }

    pub fn check(self) -> Result<Self, &'static str> {
        let mut given = [self.success_ms, self.error_ms].into_iter().flatten();
        let is_valid = given.all(|ms| (1..=super::LONGEST_MS).contains(&ms));
        is_valid.then_some(self).ok_or("a retention must be a duration of up to 365 days, such as \"3 days\"")
    }
}

impl WorkflowSettings {
    pub fn of(workflow: &Namespace) -> Self {
        workflow.detail.resource().and_then(|it| it.settings.read()).unwrap_or_default()
    }

    pub fn in_catalog(catalog: &Catalog, workflow: NamespaceId) -> Self {
        catalog.namespace(workflow).map(|it| Self::of(it)).unwrap_or_default()
    }
}

/// A workflow with the code that its instances run now, unless none may be run.
pub(super) fn runnable(catalog: &Catalog, workflow: NamespaceId) -> Option<(Resource, VersionId)> {
    let namespace = catalog.namespace(workflow)?;
    let (tenant, version) = crate::runnable(catalog, namespace.detail.function()?)?;
    Some((Resource { tenant: tenant.clone(), namespace: namespace.clone() }, version))
}
