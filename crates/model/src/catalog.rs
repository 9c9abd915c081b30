//! What tenants have deployed. The coordinator's log orders every [`Edit`], and each node follows
//! a copy. A clone is a cheap snapshot.

mod deleted;
mod hosts;
mod namespaces;
mod paths;
mod previews;
mod records;
mod routes;
mod sales;
#[cfg(test)]
mod tests;
mod tokens;

use std::{borrow::Cow, sync::Arc};

use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize};

use self::{deleted::Deleted, namespaces::Namespaces, routes::Routes};
pub use self::{
    hosts::{Domain, Domains, Hosts, MAX_HOST_BYTES},
    paths::respelt,
    records::{Cached, CodeUpdate, Detail, Function, Limits, Namespace, Tenant},
    routes::{Route, Scheme},
    sales::Sale,
    tokens::{Need, Terms, Token},
};
use crate::{
    Digest, FunctionId, Kind, NamespaceId, TenantId,
    version::{Binding, Version},
};
pub use previews::Preview;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    PutTenant(Tenant),
    PutFunction(Function),
    PutNamespace(Namespace),
    PutRoute(Route),
    PutToken(Token),
    DeleteTenant(TenantId),
    DeleteFunction(FunctionId),
    DeleteNamespace(NamespaceId),
    DeleteRoute {
        host: String,
        path: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        scheme: Option<Scheme>,
    },
    DeleteToken(Digest),
}

/// Edits that take effect together, and only if their tenant is still as its author saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    pub tenant: TenantId,
    /// The value of [`Catalog::revision`] that the edits were made against.
    pub revision: u64,
    pub edits: Vec<Edit>,
}

/// Why a transaction changed nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Conflict {
    #[error("the tenant changed meanwhile")]
    Stale,
    #[error("{0} is taken")]
    Taken(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Records", into = "Records")]
pub struct Catalog {
    tenants: OrdMap<TenantId, Arc<Tenant>>,
    functions: OrdMap<FunctionId, Arc<Function>>,
    namespaces: Namespaces,
    deleted: Deleted,
    routes: Routes,
    tokens: OrdMap<Digest, Token>,
    revisions: OrdMap<TenantId, u64>,
    tenant_names: OrdMap<String, TenantId>,
    function_names: OrdMap<(TenantId, String), FunctionId>,
}

impl Catalog {
    pub fn tenant(&self, id: TenantId) -> Option<&Arc<Tenant>> {
        self.tenants.get(&id)
    }

    pub fn tenant_named(&self, name: &str) -> Option<&Arc<Tenant>> {
        self.tenant(*self.tenant_names.get(name)?)
    }

    pub fn tenants(&self) -> impl Iterator<Item = &Arc<Tenant>> {
        self.tenants.values()
    }

    pub fn is_over_quota(&self, tenant: TenantId) -> bool {
        self.tenant(tenant).is_some_and(|tenant| tenant.is_over_quota)
    }

    /// Whether a quota keeps these objects from growing. A resource's side table may, since exports go through it.
    pub fn refuses_growth(&self, kind: Kind, namespace: NamespaceId) -> bool {
        self.namespace(namespace).is_some_and(|it| it.detail.kind() == kind && self.is_over_quota(it.tenant))
    }

    pub fn function(&self, id: FunctionId) -> Option<&Arc<Function>> {
        self.functions.get(&id)
    }

    pub fn function_named(&self, tenant: TenantId, name: &str) -> Option<&Arc<Function>> {
        self.function(*self.function_names.get(&(tenant, name.to_owned()))?)
    }

    pub fn functions(&self) -> impl Iterator<Item = &Arc<Function>> {
        self.functions.values()
    }

    pub fn functions_of(&self, tenant: TenantId) -> impl Iterator<Item = &Arc<Function>> {
        self.function_names
            .range((tenant, String::new())..)
            .take_while(move |((owner, _), _)| *owner == tenant)
            .filter_map(|(_, id)| self.function(*id))
    }

    pub fn namespace(&self, id: NamespaceId) -> Option<&Arc<Namespace>> {
        self.namespaces.get(id)
    }

    /// Whether a namespace's data may be erased.
    pub fn is_deleted(&self, namespace: NamespaceId) -> bool {
        self.deleted.contains(namespace)
    }

    pub fn has_deleted(&self, kind: Kind, namespace: NamespaceId) -> bool {
        kind.is_listed() && self.is_deleted(namespace)
    }

    /// Release 0.4.0 kept this record too, though none of deleted namespaces.
    pub fn has_deleted_tenant(&self, id: TenantId) -> bool {
        self.revision(id) > 0 && self.tenant(id).is_none() && id != TenantId::OPERATORS
    }

    pub fn deleted_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = NamespaceId> {
        self.deleted.since(&earlier.deleted)
    }

    /// Whether objects of this kind and namespace belong to no tenant. They are [deleted](Self::is_deleted), or else strays.
    pub fn lacks(&self, kind: Kind, namespace: NamespaceId) -> bool {
        kind.is_listed() && self.namespace(namespace).is_none()
    }

    pub fn namespaces(&self) -> impl Iterator<Item = &Arc<Namespace>> {
        self.namespaces.all()
    }

    pub fn namespaces_of(&self, tenant: TenantId) -> impl Iterator<Item = &Arc<Namespace>> {
        self.namespaces.of_tenant(tenant)
    }

    pub fn namespace_count(&self, tenant: TenantId) -> usize {
        self.namespaces.count(tenant)
    }

    /// Those of any kind that have this name or alias.
    pub fn namespaces_called(
        &self,
        tenant: TenantId,
        name: &str,
    ) -> impl Iterator<Item = &Arc<Namespace>> + use<'_> {
        self.namespaces.called(tenant, name)
    }

    /// The resource that is served at a host. Its tenant must have been granted that by name, so no two tenants
    /// compete for one, and it stops with the grant.
    pub fn resource_at(&self, host: &str) -> Option<&Arc<Namespace>> {
        let is_granted = |tenant: &Arc<Tenant>| self.domains_of(tenant).include(Hosts(host));
        self.namespaces.at_host(host).find(|it| self.tenant(it.tenant).is_some_and(is_granted))
    }

    /// The hosts at which a tenant's resources are served.
    pub fn hosts_served_for(&self, tenant: TenantId) -> impl Iterator<Item = &str> {
        let hosts = self.namespaces_of(tenant).filter_map(|it| it.detail.resource()).flat_map(|it| &it.hosts);
        hosts
            .map(String::as_str)
            .filter(move |host| self.resource_at(host).is_some_and(|it| it.tenant == tenant))
    }

    /// A function's classes, and the resources that run it.
    pub fn namespaces_run_by(&self, function: FunctionId) -> impl Iterator<Item = &Arc<Namespace>> {
        self.namespaces.of_function(function)
    }

    /// What one of a version's bindings leads to. A bucket is bound by name, so one that is deleted
    /// and made again takes the old one's place.
    pub fn bound(&self, version: &Version, binding: &Binding) -> Option<&Arc<Namespace>> {
        let id = binding.namespace()?;
        self.namespace(id).or_else(|| {
            let (kind, _) = binding.platform()?.resource?;
            let mut namesakes = self.namespaces_called(version.tenant, version.bucket_names.get(&id)?);
            namesakes.find(|namesake| namesake.detail.kind() == kind)
        })
    }

    /// The groups that may hold a tenant's objects. Only a Durable Object can have a jurisdiction.
    pub fn groups_of(&self, tenant: TenantId) -> Vec<crate::GroupId> {
        let has_classes = self.namespaces_of(tenant).any(|it| matches!(it.detail, Detail::Durable { .. }));
        let others = crate::Jurisdiction::ALL.into_iter().filter(|_| has_classes).map(|it| it.group());
        self.tenant(tenant).map(|tenant| tenant.group).into_iter().chain(others).collect()
    }

    pub fn routes(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.routes.all()
    }

    /// The routes with these patterns, for any scheme.
    pub fn routes_at(&self, hosts: Hosts, path: &str) -> &[Arc<Route>] {
        self.routes.at(hosts, path)
    }

    /// A tenant's routes and custom domains, without the operator's route for unclaimed hosts.
    pub fn claims_of(&self, tenant: TenantId) -> impl Iterator<Item = &Arc<Route>> {
        let routes = self.functions_of(tenant).flat_map(|function| self.routes_of(function.id));
        routes.filter(|route| route.hosts() != Hosts::UNCLAIMED)
    }

    /// What the tenant was granted. One with no record of that keeps the hosts of its routes.
    pub fn domains_of<'a>(&self, tenant: &'a Tenant) -> Cow<'a, Domains> {
        let claims = || self.claims_of(tenant.id).map(|route| (route.host.clone(), Domain::default()));
        tenant.domains.as_ref().map_or_else(|| Cow::Owned(Domains(claims().collect())), Cow::Borrowed)
    }

    /// The tenant that has a route on the host, for any path.
    pub fn claimant(&self, host: &str) -> Option<&Arc<Tenant>> {
        self.tenant(self.function(self.routes.naming(host)?.function)?.tenant)
    }

    pub fn custom_domain(&self, host: &str) -> Option<&Arc<Function>> {
        self.function(self.routes_at(Hosts(host), Route::WHOLE_DOMAIN).first()?.function)
    }

    /// One of `wanted` on which another tenant has a route.
    pub fn contested<'a>(
        &self,
        tenant: TenantId,
        wanted: impl Iterator<Item = Hosts<'a>>,
    ) -> Option<Hosts<'a>> {
        self.routes.contested(wanted, |old| self.function(old.function).is_some_and(|it| it.tenant != tenant))
    }

    pub fn routes_of(&self, function: FunctionId) -> impl Iterator<Item = &Arc<Route>> {
        self.routes.of(function)
    }

    /// The most specific route for a host (in lower case, with no port) and a [`respelt`] path with its query.
    /// The route on `*` takes only hosts that no other route names.
    pub fn route(&self, scheme: Scheme, host: &str, path: &str) -> Option<&Arc<Route>> {
        self.routes.find(scheme, host, path)
    }

    /// The route that guards what a bucket would serve for a path. A bucket decodes every escape, and cares for
    /// neither the query nor the scheme, so none of these may lead past it.
    pub fn route_over_key(&self, host: &str, path: &str) -> Option<&Arc<Route>> {
        self.routes.over_key(host, path)
    }

    pub fn token(&self, hash: &Digest) -> Option<&Token> {
        self.tokens.get(hash)
    }

    pub fn token_with_id(&self, id: &str) -> Option<&Token> {
        let least: Digest = format!("{id:0<64}").parse().ok()?;
        self.tokens.range(least..).next().map(|(_, token)| token).filter(|token| token.id() == id)
    }

    pub fn tokens(&self) -> impl Iterator<Item = &Token> {
        self.tokens.values()
    }

    /// How many transactions the tenant has had.
    pub fn revision(&self, tenant: TenantId) -> u64 {
        self.revisions.get(&tenant).copied().unwrap_or(0)
    }

    /// Every tenant that there has ever been, deleted ones included.
    pub fn tenant_ids(&self) -> impl Iterator<Item = TenantId> {
        self.revisions.keys().copied()
    }

    /// The tenants that have had a transaction since `earlier`. If this catalog grew from that one, the others cost nothing.
    pub fn tenants_changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = TenantId> {
        earlier.revisions.diff(&self.revisions).map(|difference| match difference {
            DiffItem::Add(id, _) | DiffItem::Update { new: (id, _), .. } | DiffItem::Remove(id, _) => *id,
        })
    }

    /// Applies all of a transaction or none of it.
    pub fn commit(&mut self, transaction: &Transaction) -> Result<(), Conflict> {
        if self.revision(transaction.tenant) != transaction.revision {
            return Err(Conflict::Stale);
        }
        self.check_claims(transaction)?;
        for edit in &transaction.edits {
            if let Edit::DeleteNamespace(id) = edit {
                self.deleted.insert(transaction.tenant, *id);
            }
            self.apply(edit.clone());
        }
        self.revisions.insert(transaction.tenant, transaction.revision + 1);
        Ok(())
    }

    /// Tenant names and hosts are the only names that tenants compete for.
    /// Every process repeats this check on the log, so all releases in a cluster must agree on it.
    fn check_claims(&self, Transaction { tenant, edits, .. }: &Transaction) -> Result<(), Conflict> {
        let name = edits.iter().find_map(|edit| match edit {
            Edit::PutTenant(new) if self.tenant_named(&new.name)?.id != *tenant => Some(new.name.as_str()),
            _ => None,
        });
        let hosts = edits.iter().filter_map(|edit| match edit {
            Edit::PutRoute(new) => Some(new.hosts()),
            _ => None,
        });
        let taken = name.or_else(|| Some(self.contested(*tenant, hosts)?.0));
        taken.map_or(Ok(()), |name| Err(Conflict::Taken(name.into())))
    }

    /// Makes an edit with no checks and no new revision, for drafting a transaction on a copy.
    pub fn apply(&mut self, edit: Edit) {
        match edit {
            Edit::PutTenant(tenant) => {
                self.apply(Edit::DeleteTenant(tenant.id));
                self.tenant_names.insert(tenant.name.clone(), tenant.id);
                self.tenants.insert(tenant.id, tenant.into());
            }
            Edit::PutFunction(function) => {
                self.apply(Edit::DeleteFunction(function.id));
                self.function_names.insert((function.tenant, function.name.clone()), function.id);
                self.functions.insert(function.id, function.into());
            }
            Edit::PutNamespace(namespace) => self.namespaces.insert(namespace),
            Edit::PutRoute(route) => self.routes.insert(route),
            Edit::PutToken(token) => drop(self.tokens.insert(token.hash, token)),
            Edit::DeleteTenant(id) => {
                if let Some(old) = self.tenants.remove(&id) {
                    self.tenant_names.remove(&old.name);
                }
            }
            Edit::DeleteFunction(id) => {
                if let Some(old) = self.functions.remove(&id) {
                    self.function_names.remove(&(old.tenant, old.name.clone()));
                }
            }
            Edit::DeleteNamespace(id) => self.namespaces.remove(id),
            Edit::DeleteRoute { host, path, scheme } => self.routes.remove(scheme, Hosts(&host), &path),
            Edit::DeleteToken(hash) => drop(self.tokens.remove(&hash)),
        }
    }
}

/// A catalog as it is stored and sent. The indexes are rebuilt on reading.
#[derive(Serialize, Deserialize)]
struct Records {
    edits: Vec<Edit>,
    revisions: OrdMap<TenantId, u64>,
    #[serde(default, skip_serializing_if = "Deleted::is_empty")]
    deleted: Deleted,
}

impl From<Catalog> for Records {
    fn from(catalog: Catalog) -> Self {
        let edits = (catalog.tenants.values().map(|t| Edit::PutTenant(Tenant::clone(t))))
            .chain(catalog.functions.values().map(|f| Edit::PutFunction(Function::clone(f))))
            .chain(catalog.namespaces.all().map(|n| Edit::PutNamespace(Namespace::clone(n))))
            .chain(catalog.routes.all().map(|r| Edit::PutRoute(Route::clone(r))))
            .chain(catalog.tokens.values().cloned().map(Edit::PutToken))
            .collect();
        Self { edits, revisions: catalog.revisions, deleted: catalog.deleted }
    }
}

impl From<Records> for Catalog {
    fn from(records: Records) -> Self {
        let mut catalog = Self { revisions: records.revisions, deleted: records.deleted, ..Self::default() };
        records.edits.into_iter().for_each(|edit| catalog.apply(edit));
        catalog
    }
}
