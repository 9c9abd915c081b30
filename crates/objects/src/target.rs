//! Which code runs a namespace's objects.

use std::sync::Arc;

use leasehold_model::{
    NamespaceId, VersionId,
    catalog::{Catalog, Detail, Tenant},
};

use crate::Refusal;

#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub tenant: &'a Arc<Tenant>,
    pub version: VersionId,
}

impl<'a> Target<'a> {
    /// The namespace says which function hosts it: a class that was transferred away is still
    /// listed by the version that it left.
    pub fn of(catalog: &'a Catalog, namespace: NamespaceId) -> Result<Self, Refusal> {
        let namespace = catalog.namespace(namespace).ok_or(Refusal::Gone)?;
        let tenant = catalog.tenant(namespace.tenant).ok_or(Refusal::Gone)?;
        let version = match namespace.detail {
            Detail::Durable { function, .. } => catalog.function(function).and_then(|f| f.primary_version()),
            // Its service has the code, if it has any.
            Detail::Resource(_) => Some(VersionId(namespace.id.0)),
        };
        if tenant.suspended {
            return Err(Refusal::Unavailable("the tenant is suspended".into()));
        }
        Ok(Self { tenant, version: version.ok_or(Refusal::Gone)? })
    }

    pub fn version_of(catalog: &Catalog, namespace: NamespaceId) -> Option<VersionId> {
        Target::of(catalog, namespace).ok().map(|target| target.version)
    }
}
