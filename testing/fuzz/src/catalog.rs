//! Compares the catalog's index of routes with a search through all of them.

use leasehold_model::{
    FunctionId, GroupId, TenantId,
    catalog::{Catalog, Edit, Function, Hosts, Route, Scheme, Tenant, Transaction, respelt},
};

/// A route on each line, which two tenants claim in turn. Each line is also looked up as a URL.
pub fn routes(input: &[u8]) {
    let mut catalog = Catalog::default();
    for id in [[0; 16], [1; 16]] {
        catalog.apply(Edit::PutTenant(Tenant::new(TenantId(id), id[0].to_string(), GroupId(0))));
        catalog.apply(Edit::PutFunction(Function::new(FunctionId(id), TenantId(id), "f")));
    }
    let text = String::from_utf8_lossy(input);
    for (id, line) in [[0; 16], [1; 16]].into_iter().cycle().zip(text.lines()).take(32) {
        let Some((host, path)) = line.find('/').map(|at| line.split_at(at)) else { continue };
        let (hosts, tenant) = (Hosts(host), TenantId(id));
        let is_label = |label: &str| !label.is_empty() && !label.contains('*');
        if !["", "*", "*."].contains(&&host[..host.len() - hosts.domain().len()])
            || !hosts.domain().split('.').all(is_label)
        {
            continue;
        }
        let url = respelt(path);
        let fits = |route: &Route| {
            let is_prefix = route.path.strip_suffix('*').map(|prefix| url.starts_with(&*respelt(prefix)));
            route.hosts().covers(hosts.domain()) && is_prefix.unwrap_or_else(|| respelt(&route.path) == url)
        };
        let found = catalog.route(Scheme::Http, hosts.domain(), &url);
        assert_eq!(found.map(|route| fits(route)), catalog.routes().any(|route| fits(route)).then_some(true));

        let is_taken = catalog.routes().any(|old| old.function.0 != id && old.hosts().overlaps(hosts));
        let edits = vec![Edit::PutRoute(Route::new(host, path, FunctionId(id)))];
        let outcome = catalog.commit(&Transaction { tenant, revision: catalog.revision(tenant), edits });
        assert_eq!(outcome.is_err(), is_taken);
    }
}
