//! Which code runs a namespace's objects.

use std::{sync::Arc, time::Duration};

use leasehold_model::{
    NamespaceId, ObjectKey, VersionId,
    catalog::{Catalog, CodeUpdate, Detail, Function, Tenant},
};

use crate::{Refusal, handover::WORK_PATIENCE};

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

    pub fn code_update(catalog: &Catalog, namespace: NamespaceId) -> Option<CodeUpdate> {
        match Target::of(catalog, namespace) {
            Ok(_) => function_of(catalog, namespace)?.code_update,
            Err(_) => Some(CodeUpdate::Immediate),
        }
    }

    /// One for each version that has a share of the namespace's objects.
    pub fn all_of(catalog: &'a Catalog, namespace: NamespaceId) -> impl Iterator<Item = Self> {
        let shares = function_of(catalog, namespace).map_or(&[][..], |function| &function.deployment);
        Self::of(catalog, namespace).into_iter().flat_map(move |first| {
            let others = shares.iter().skip(1).filter(|(_, percent)| *percent > 0.0);
            [first].into_iter().chain(others.map(move |&(version, _)| Self { version, ..first }))
        })
    }
}

/// How long after a deploy an object may keep its old code.
pub fn time_for_work(update: Option<CodeUpdate>) -> Duration {
    match update {
        None => WORK_PATIENCE,
        Some(CodeUpdate::Immediate) => Duration::ZERO,
        Some(CodeUpdate::Deferred { most_ms }) => Duration::from_millis(most_ms.into()),
    }
}

pub fn function_of(catalog: &Catalog, namespace: NamespaceId) -> Option<&Function> {
    match catalog.namespace(namespace)?.detail {
        Detail::Durable { function, .. } => catalog.function(function).map(|function| &**function),
        Detail::Resource(_) => None,
    }
}
