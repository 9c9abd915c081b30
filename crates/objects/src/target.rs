//! Which code runs a namespace's objects.

use std::sync::Arc;

use leasehold_model::{
    NamespaceId, ObjectKey, VersionId,
    catalog::{Catalog, Detail, Function, Tenant},
};

use crate::Refusal;

#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub tenant: &'a Arc<Tenant>,
    pub version: VersionId,
}

impl<'a> Target<'a> {
    /// The version that most of its objects run.
    ///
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

    pub fn of_object(catalog: &'a Catalog, key: &ObjectKey) -> Result<Self, Refusal> {
        let mut target = Self::of(catalog, key.namespace)?;
        if let Some(function) = function_of(catalog, key.namespace).filter(|it| it.deployment.len() > 1) {
            target.version = function.version_at(key.draw()).ok_or(Refusal::Gone)?;
        }
        Ok(target)
    }

    pub fn version_of(catalog: &Catalog, key: &ObjectKey) -> Option<VersionId> {
        Target::of_object(catalog, key).ok().map(|target| target.version)
    }

    pub fn all_of(catalog: &'a Catalog, namespace: NamespaceId) -> impl Iterator<Item = Self> {
        let tenant = Self::of(catalog, namespace).ok().map(|target| target.tenant);
        let shares = Self::shares_of(catalog, namespace).into_iter();
        shares.filter_map(move |(version, _)| Some(Self { tenant: tenant?, version }))
    }

    /// The versions that the namespace's objects run, each with its percentage of them.
    pub fn shares_of(catalog: &Catalog, namespace: NamespaceId) -> Vec<(VersionId, f64)> {
        match (Target::of(catalog, namespace), function_of(catalog, namespace)) {
            (Ok(_), Some(function)) => {
                function.deployment.iter().copied().filter(|(_, share)| *share > 0.0).collect()
            }
            (target, _) => target.iter().map(|target| (target.version, 100.0)).collect(),
        }
    }
}

fn function_of(catalog: &Catalog, namespace: NamespaceId) -> Option<&Function> {
    match catalog.namespace(namespace)?.detail {
        Detail::Durable { function, .. } => catalog.function(function).map(|function| &**function),
        Detail::Resource(_) => None,
    }
}
