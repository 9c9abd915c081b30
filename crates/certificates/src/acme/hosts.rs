//! Which hosts get a certificate. HTTP's challenge proves one name, so none is a wildcard.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use leasehold_model::catalog::{Catalog, Hosts, Route, Tenant};

#[derive(Default)]
pub struct Wanted {
    pub hosts: BTreeMap<String, Arc<Tenant>>,
    /// Those that the operator named.
    pub granted: BTreeSet<String>,
}

impl Wanted {
    /// The hosts that are named by a grant, a route or a public bucket.
    pub fn by(catalog: &Catalog) -> Self {
        let mut wanted = Self::default();
        for tenant in catalog.tenants() {
            let domains = catalog.domains_of(tenant);
            let granted = names(domains.0.keys().map(|pattern| Hosts(pattern)));
            let served = catalog.hosts_served_for(tenant.id).map(Hosts);
            let routed = names(catalog.claims_of(tenant.id).map(|route| Route::hosts(route)).chain(served));
            wanted.hosts.extend(granted.union(&routed).map(|host| ((*host).to_owned(), tenant.clone())));
            wanted.granted.extend(granted.into_iter().map(str::to_owned));
        }
        wanted
    }
}

fn names<'a>(patterns: impl Iterator<Item = Hosts<'a>>) -> BTreeSet<&'a str> {
    patterns.filter(|hosts| hosts.has_domain() && *hosts != Hosts::UNCLAIMED).map(Hosts::domain).collect()
}

#[cfg(test)]
mod tests {
    use leasehold_model::{
        GroupId, Kind, NamespaceId, TenantId,
        catalog::{Detail, Domains, Edit, Namespace, Transaction},
        service::ResourceDetail,
    };

    use super::*;

    #[test]
    fn a_buckets_host_is_wanted_only_within_its_tenants_grants() {
        let tenant = TenantId([1; 16]);
        let domains = Some(Domains([("*.example.com".into(), Default::default())].into()));
        let hosts = vec!["cdn.example.com".into(), "cdn.example.org".into()];
        let detail = Detail::Resource(ResourceDetail { hosts, ..ResourceDetail::new(Kind::numbered(2)) });
        let edits = vec![
            Edit::PutTenant(Tenant { domains, ..Tenant::new(tenant, "acme", GroupId(0)) }),
            Edit::PutNamespace(Namespace {
                id: NamespaceId([2; 16]),
                tenant,
                name: "files".into(),
                created_ms: 0,
                detail,
            }),
        ];
        let mut catalog = Catalog::default();
        catalog.commit(&Transaction { tenant, revision: 0, edits }).unwrap();
        assert_eq!(Vec::from_iter(Wanted::by(&catalog).hosts.into_keys()), ["cdn.example.com"]);
    }
}
