//! What the operator lets a tenant use of a server of theirs: models, or domains for mail.
//!
//! A grant is an entry among the tenant's resources, which no endpoint of the tenant's lists. So it is
//! backed up and deleted with the tenant.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Path, State},
    routing::{get, put},
};
use leasehold_api::{
    Api,
    service::{ApiError, Draft, Reply, Result, ok, tenant_named},
};
use leasehold_model::{
    Format, Kind, NamespaceId, TenantId,
    catalog::{Catalog, Detail, Edit, Namespace},
    service::ResourceDetail,
};

pub(crate) struct Grants {
    pub kind: Kind,
    /// As in `leasehold tenant WORD grant`.
    pub word: &'static str,
    /// Gives a grant's stored form.
    pub parse: fn(&str) -> Result<String>,
    /// Whether only one tenant may have each.
    pub is_exclusive: bool,
}

impl Grants {
    pub fn of<'a>(&self, catalog: &'a Catalog, tenant: TenantId) -> impl Iterator<Item = &'a Arc<Namespace>> {
        catalog.namespaces_of(tenant).filter(|it| it.detail.kind() == self.kind)
    }

    pub fn find<'a>(&self, catalog: &'a Catalog, tenant: TenantId, name: &str) -> Option<&'a Arc<Namespace>> {
        catalog.namespaces_called(tenant, name).find(|it| it.detail.kind() == self.kind)
    }

    pub fn find_anywhere<'a>(&self, catalog: &'a Catalog, name: &str) -> Option<&'a Arc<Namespace>> {
        catalog.tenants().find_map(|tenant| self.find(catalog, tenant.id, name))
    }

    /// What a tenant is told that lacks one.
    pub fn advice(&self, catalog: &Catalog, tenant: TenantId, name: &str) -> String {
        let tenant = catalog.tenant(tenant).map_or("TENANT", |it| &it.name);
        let command = format!("leasehold tenant {} grant {tenant} '{}'", self.word, name.replace('\'', ""));
        format!("this account has not been granted {name}; the cluster's operator can run: {command}")
    }

    /// For the operator.
    pub fn routes(&'static self) -> Router<Api> {
        let path = format!("/tenants/{{tenant}}/{}", self.word);
        let list = async |State::<Api>(api), Path::<String>(tenant)| {
            let catalog = api.member.catalog();
            let names = self.of(&catalog, tenant_named(&catalog, &tenant)?.id).map(|it| &it.name);
            ok(std::collections::BTreeSet::from_iter(names))
        };
        let one = put(|State(api), Path(path)| self.grant(api, path))
            .delete(|State(api), Path(path)| self.revoke(api, path));
        Router::new().route(&path, get(list)).route(&format!("{path}/{{name}}"), one)
    }

    async fn grant(&self, api: Api, (tenant, name): (String, String)) -> Reply {
        api.member.format().require(Format::V0_4, "this grant").map_err(ApiError::invalid)?;
        let (id, name) = (tenant_named(&api.member.catalog(), &tenant)?.id, (self.parse)(&name)?);
        let add = |draft: &mut Draft| {
            if self.find(&draft.catalog, id, &name).is_some() {
                return Ok(());
            }
            if self.is_exclusive && self.find_anywhere(&draft.catalog, &name).is_some() {
                return Err(ApiError::conflict(10020, format!("{name} is taken by another tenant")));
            }
            draft.put_namespace(Namespace {
                id: NamespaceId::random(&api.env),
                tenant: id,
                name: name.clone(),
                created_ms: draft.now_ms,
                detail: Detail::Resource(ResourceDetail::new(self.kind)),
            });
            Ok(())
        };
        api.edit(id, add).await?;
        tracing::info!(tenant, service = self.word, name, "granted");
        ok(())
    }

    async fn revoke(&self, api: Api, (tenant, name): (String, String)) -> Reply {
        let (id, name) = (tenant_named(&api.member.catalog(), &tenant)?.id, (self.parse)(&name)?);
        let remove = |draft: &mut Draft| {
            let missing = || ApiError::missing(1003, format!("the tenant {tenant:?} has no grant of {name}"));
            draft.push(Edit::DeleteNamespace(self.find(&draft.catalog, id, &name).ok_or_else(missing)?.id));
            Ok(())
        };
        api.edit(id, remove).await?;
        tracing::info!(tenant, service = self.word, name, "revoked");
        ok(())
    }
}
