//! Hosts for single versions: `<version or alias>-<function>.<tenant>.<base domain>`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Catalog, Function};
use crate::{FunctionId, Kind, TenantId, VersionId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Preview {
    pub version: VersionId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alias: Option<String>,
}

impl Preview {
    /// How many digits of its id name a version.
    const DIGITS: usize = 8;
}

impl Catalog {
    /// As at Cloudflare, a function with classes has none: its objects can run only one version.
    pub fn may_have_previews(&self, function: FunctionId) -> bool {
        self.namespaces_run_by(function).all(|namespace| namespace.detail.kind() != Kind::Durable)
    }

    /// Both halves of a label may have dashes. The longest name of a function is the one that is meant.
    pub fn preview(&self, tenant: TenantId, label: &str) -> Option<(&Arc<Function>, VersionId)> {
        let (name, function) = (label.match_indices('-'))
            .find_map(|(at, _)| Some((&label[..at], self.function_named(tenant, &label[at + 1..])?)))?;
        let previews = function.previews.as_ref().filter(|_| self.may_have_previews(function.id))?;
        let by_id = previews.iter().find(|it| it.version.to_string()[..Preview::DIGITS] == *name);
        let found = by_id.or_else(|| previews.iter().find(|it| it.alias.as_deref() == Some(name)))?;
        Some((function, found.version))
    }
}
