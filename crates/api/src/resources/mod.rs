//! The services' resources, as entries in the catalog. Every look-up is within one tenant and one kind.

mod stores;

use std::sync::Arc;

use leasehold_model::{
    NamespaceId, TenantId,
    catalog::{Catalog, Detail, Namespace},
    service::ResourceDetail,
};

pub use self::stores::{Described, NewResource};
use crate::{
    Api,
    auth::Call,
    change::Draft,
    envelope::{ApiError, Result, check_name_within, ensure, parse_id},
    service::{Naming, ResourceType},
};

/// Of all kinds together, classes included. Every node holds them in memory.
const MAX_PER_TENANT: usize = 10_000;
const MAX_NAME_BYTES: usize = 512;

pub fn refuse_jurisdiction(jurisdiction: Option<&str>) -> Result<()> {
    ensure(matches!(jurisdiction, None | Some("default")), || {
        ApiError::unsupported("a jurisdiction for R2 or D1")
    })
}

pub fn check_room(draft: &Draft) -> Result<()> {
    ensure(draft.catalog.namespace_count(draft.tenant) < MAX_PER_TENANT, || {
        ApiError::invalid(format!(
            "an account may have {MAX_PER_TENANT} classes, namespaces, buckets, databases and queues"
        ))
    })
}

impl ResourceType {
    /// The id by which the tenant knows one.
    pub fn public_id(&self, resource: &Namespace) -> String {
        match (resource.detail.alias(), self.naming) {
            (Some(alias), _) => alias.to_owned(),
            (None, Naming::ById(write)) => write(resource.id.0),
            (None, Naming::ByName { .. }) => resource.id.to_string(),
        }
    }

    pub fn all<'a>(
        &self,
        catalog: &'a Catalog,
        tenant: TenantId,
    ) -> impl Iterator<Item = &'a Arc<Namespace>> {
        catalog.namespaces_of(tenant).filter(|resource| resource.detail.kind() == self.kind)
    }

    /// Finds one of a tenant's by its id, by an id from elsewhere, or by its name.
    pub fn find(&self, catalog: &Catalog, tenant: TenantId, reference: &str) -> Result<Arc<Namespace>> {
        let is_wanted = |it: &&Arc<Namespace>| it.tenant == tenant && it.detail.kind() == self.kind;
        let called = || catalog.namespaces_called(tenant, reference).filter(is_wanted);
        let found = (parse_id(reference).and_then(|id| catalog.namespace(id)).filter(is_wanted))
            .or_else(|| called().find(|resource| resource.detail.alias() == Some(reference)))
            .or_else(|| called().next());
        let missing = || format!("this account has no {} {reference:?}", self.noun);
        found.cloned().ok_or_else(|| ApiError::missing(self.codes.0, missing()))
    }

    pub fn check_free(&self, draft: &Draft, name: &str) -> Result<()> {
        let noun = self.noun;
        match self.naming {
            Naming::ByName { longest, .. } => check_name_within(noun, &name.to_ascii_lowercase(), longest)?,
            Naming::ById(_) => ensure((1..=MAX_NAME_BYTES).contains(&name.len()), || {
                ApiError::invalid(format!("the name of a {noun} must have 1 to {MAX_NAME_BYTES} bytes"))
            })?,
        }
        ensure(self.find(&draft.catalog, draft.tenant, name).is_err(), || {
            ApiError::refused(self.codes.1, format!("a {noun} named {name:?} already exists"))
        })
    }

    pub fn create(
        &self,
        api: &Api,
        draft: &mut Draft,
        name: &str,
        detail: ResourceDetail,
    ) -> Result<Namespace> {
        assert_eq!(detail.kind, self.kind);
        check_room(draft)?;
        self.check_free(draft, name)?;
        // `cf` refuses a database's id that has dashes, unless it is a UUID of version 4.
        let id = uuid::Builder::from_random_bytes(api.env.random_bytes()).into_uuid();
        let (id, detail) = (NamespaceId(id.into_bytes()), Detail::Resource(detail));
        let resource =
            Namespace { id, tenant: draft.tenant, name: name.to_owned(), created_ms: draft.now_ms, detail };
        draft.put_namespace(resource.clone());
        Ok(resource)
    }

    /// The one that a config means by `reference`. Under a grant, one that is missing is made: with
    /// that name, or else called `title` and with that id.
    pub(crate) fn named_by_config(
        &self,
        call: &Call,
        draft: &mut Draft,
        reference: &str,
        title: &str,
    ) -> Result<NamespaceId> {
        let mut missing = match self.find(&draft.catalog, draft.tenant, reference) {
            Ok(resource) => return Ok(resource.id),
            Err(missing) => missing,
        };
        let Some(settings) = self.provision else { return Err(missing) };
        if !call.provisions() {
            missing.message += "; create one with that as its name, or deploy with `leasehold deploy`";
            return Err(missing);
        }
        self.check_free(draft, reference)?;
        let alias = matches!(self.naming, Naming::ById(_)).then(|| reference.to_owned());
        let name = if alias.is_some() && self.check_free(draft, title).is_ok() { title } else { reference };
        let detail = ResourceDetail { alias, settings: settings(), ..ResourceDetail::new(self.kind) };
        Ok(self.create(call, draft, name, detail)?.id)
    }
}

impl Call {
    /// The one that the path names.
    pub fn resource(&self, of: &ResourceType) -> Result<Arc<Namespace>> {
        of.find(&self.catalog, self.tenant.id, self.param("resource"))
    }

    /// In the order of their names.
    pub fn resources(&self, of: &ResourceType) -> Vec<Arc<Namespace>> {
        let mut list: Vec<_> = of.all(&self.member.catalog(), self.tenant.id).cloned().collect();
        list.sort_by(|a, b| a.name.cmp(&b.name));
        list
    }

    /// Creates those of `names` that are missing, if the caller's token does that.
    pub async fn provision(&self, of: &ResourceType, names: &[&str]) -> Result<()> {
        if !self.provisions() {
            return Ok(());
        }
        let each = |draft: &mut Draft| {
            names.iter().try_for_each(|name| of.named_by_config(self, draft, name, name).map(drop))
        };
        self.edit(self.tenant.id, each).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use leasehold_model::catalog::Edit;

    use super::*;
    use crate::service::tests::THINGS;

    /// The quickest of several tries, which other work on the machine can't lengthen much.
    fn time_to_bind_one_of(count: u128) -> Duration {
        let mut draft = Draft::new(Catalog::default(), TenantId([1; 16]), 0);
        for number in 0..count {
            let (id, name) = (NamespaceId(number.to_be_bytes()), format!("bucket-{number}"));
            draft.push(Edit::PutNamespace(Namespace {
                id,
                tenant: draft.tenant,
                name,
                created_ms: 0,
                detail: Detail::Resource(ResourceDetail::new(THINGS.kind)),
            }));
        }
        let once = |_| {
            let start = Instant::now();
            THINGS.find(&draft.catalog, draft.tenant, &format!("bucket-{}", count - 1)).unwrap();
            check_room(&draft).unwrap();
            start.elapsed()
        };
        (0..200).map(once).min().unwrap()
    }

    #[test]
    fn a_binding_costs_about_the_same_however_many_resources_there_are() {
        let (few, many) = (time_to_bind_one_of(10), time_to_bind_one_of(9_999));
        assert!(many < 30 * few, "{few:?} among 10, and {many:?} among 9,999");
    }
}
