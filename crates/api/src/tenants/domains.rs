//! The operator's grants of hosts to tenants. A tenant can route only what it was granted.

use std::collections::BTreeSet;

use axum::{
    Router,
    extract::{Path, State},
    routing::{get, put},
};
use leasehold_model::{
    TenantId,
    catalog::{Catalog, Domain, Domains, Edit, Hosts, MAX_HOST_BYTES, Route, Tenant},
};
use url::{Position, Url};

use crate::{
    Api,
    change::Draft,
    envelope::{ApiError, Json, Reply, Result, ensure, ok},
    routes::deletion,
    tenants::named,
};

pub fn router() -> Router<Api> {
    Router::new()
        .route("/tenants/{tenant}/domains", get(list))
        .route("/tenants/{tenant}/domains/{hosts}", put(grant).delete(revoke))
}

/// Reads a pattern of [`Hosts`]. None may take in the base domain, an address or a whole registry.
pub fn parse_hosts(pattern: &str, base_domain: &str) -> std::result::Result<String, &'static str> {
    let check = |holds: bool, why| holds.then_some(()).ok_or(why);
    let wildcard = ["*.", "*"].into_iter().find(|start| pattern.starts_with(start)).unwrap_or_default();
    // Turning a name into Punycode takes time that grows with the square of its length.
    check(pattern.len() <= 4 * MAX_HOST_BYTES, "its host is too long")?;
    let Ok(url::Host::Domain(domain)) = url::Host::parse(&pattern[wildcard.len()..]) else {
        return Err("it must start with a host name, with no port");
    };
    check(domain.len() <= MAX_HOST_BYTES, "its host is too long")?;
    check(domain.split('.').all(is_label), "a host may have a wildcard only at its start")?;
    check(psl::suffix_str(&domain) != Some(&domain), "its host is a public suffix, which many owners share")?;
    let hosts = format!("{wildcard}{domain}");
    let base = format!("*{}", base_domain.to_ascii_lowercase());
    check(!Hosts(&base).overlaps(Hosts(&hosts)), "it overlaps the cluster's own domain")?;
    Ok(hosts)
}

/// The name in the form that requests are matched in: lower case, Punycode and no final dot.
pub fn parse_base_domain(text: &str) -> std::result::Result<String, &'static str> {
    match url::Host::parse(text.strip_suffix('.').unwrap_or(text)) {
        Ok(url::Host::Domain(name)) if name.len() <= MAX_HOST_BYTES && name.split('.').all(is_label) => {
            Ok(name)
        }
        _ => Err("it must be a host name such as apps.example.com, with no scheme, port or wildcard"),
    }
}

fn is_label(label: &str) -> bool {
    !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

fn parse_grant(pattern: &str, base_domain: &str) -> Result<String> {
    if Hosts(pattern) == Hosts::UNCLAIMED {
        return Ok(pattern.into());
    }
    parse_hosts(pattern, base_domain)
        .map_err(|why| ApiError::invalid(format!("{pattern:?} is not valid: {why}")))
}

fn parse_origin(text: &str) -> Result<String> {
    let is_bare = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && &url[Position::BeforePath..] == "/"
            && url[Position::BeforeUsername..Position::BeforeHost].is_empty()
    };
    let origin = Url::parse(text).ok().filter(is_bare).map(|url| url.origin().ascii_serialization());
    origin.filter(|origin| origin.parse::<http::Uri>().is_ok()).ok_or_else(|| {
        ApiError::invalid(format!("the origin {text:?} must be http://HOST[:PORT] or https://HOST[:PORT]"))
    })
}

/// Refuses hosts that share one with another tenant's grants.
fn check_free(catalog: &Catalog, tenant: TenantId, wanted: &[Hosts]) -> Result<()> {
    for other in catalog.tenants().filter(|other| other.id != tenant && !wanted.is_empty()) {
        for granted in catalog.domains_of(other).0.keys() {
            if let Some(Hosts(taken)) = wanted.iter().find(|hosts| hosts.overlaps(Hosts(granted))) {
                return Err(taken_by_another(taken));
            }
        }
    }
    Ok(())
}

pub fn taken_by_another(name: &str) -> ApiError {
    ApiError::conflict(10020, format!("{name} is taken by another tenant"))
}

pub fn check_granted(draft: &Draft, routes: &[Route]) -> Result<()> {
    let tenant = named(&draft.catalog, &draft.tenant.to_string())?;
    let domains = draft.catalog.domains_of(&tenant);
    let hosts: BTreeSet<_> = routes.iter().map(Route::hosts).collect();
    let others: Vec<_> = hosts.into_iter().filter(|hosts| !domains.include(*hosts)).collect();
    if let Some(Hosts(hosts)) = others.first().filter(|_| !domains.include_unclaimed()) {
        let command = format!("leasehold tenant domain grant {} '{hosts}'", tenant.name);
        let why =
            format!("this account has not been granted {hosts}; the cluster's operator can run: {command}");
        return Err(ApiError::refused(10022, why));
    }
    check_free(&draft.catalog, tenant.id, &others)
}

async fn list(State(api): State<Api>, Path(name): Path<String>) -> Reply {
    let catalog = api.member.catalog();
    ok(catalog.domains_of(&*named(&catalog, &name)?))
}

/// Changes a tenant's grants.
async fn change<T>(
    api: &Api,
    name: &str,
    change: impl Fn(&mut Draft, &mut Domains) -> Result<T>,
) -> Result<T> {
    let id = named(&api.member.catalog(), name)?.id;
    let changed = api.edit(id, |draft| {
        let tenant = named(&draft.catalog, &id.to_string())?;
        let mut domains = draft.catalog.domains_of(&tenant).into_owned();
        let value = change(draft, &mut domains)?;
        draft.push(Edit::PutTenant(Tenant { domains: Some(domains), ..Tenant::clone(&tenant) }));
        Ok(value)
    });
    let value = changed.await?;
    ensure(named(&api.member.catalog(), &id.to_string())?.domains.is_some(), || {
        ApiError::unavailable("the leading coordinator is too old to keep grants; upgrade it and try again")
    })?;
    Ok(value)
}

async fn grant(
    State(api): State<Api>,
    Path((name, pattern)): Path<(String, String)>,
    Json(Domain { origin }): Json<Domain>,
) -> Reply {
    let hosts = parse_grant(&pattern, &api.base_domain)?;
    let origin = origin.as_deref().map(parse_origin).transpose()?;
    ensure(origin.is_none() || Hosts(&hosts) != Hosts::UNCLAIMED, || {
        ApiError::invalid("an origin needs a domain, which * is not")
    })?;
    let granted = change(&api, &name, |draft, domains| {
        if Hosts(&hosts) != Hosts::UNCLAIMED {
            check_free(&draft.catalog, draft.tenant, &[Hosts(&hosts)])?;
        }
        let routed = draft.catalog.contested(draft.tenant, [Hosts(&hosts)].into_iter());
        ensure(routed.is_none(), || taken_by_another(&hosts))?;
        domains.0.insert(hosts.clone(), Domain { origin: origin.clone() });
        Ok(())
    });
    granted.await?;
    tracing::info!(tenant = name, hosts, origin, "domain granted");
    ok(())
}

/// Answers with the routes that went with the grant.
async fn revoke(State(api): State<Api>, Path((name, pattern)): Path<(String, String)>) -> Reply {
    let hosts = parse_grant(&pattern, &api.base_domain).unwrap_or(pattern);
    let revoked = change(&api, &name, |draft, domains| {
        let missing = || ApiError::missing(1003, format!("the tenant {name:?} has no grant of {hosts}"));
        domains.0.remove(&hosts).ok_or_else(missing)?;
        let before = draft.catalog.clone();
        let lost: Vec<_> = (before.claims_of(draft.tenant))
            .filter(|route| !domains.include_unclaimed() && !domains.include(route.hosts()))
            .collect();
        lost.iter().for_each(|route| draft.push(deletion(route)));
        Ok(Vec::from_iter(lost.iter().map(ToString::to_string)))
    });
    let lost = revoked.await?;
    tracing::info!(tenant = name, hosts, routes = lost.len(), "domain revoked");
    ok(lost)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_base_domain_is_a_host_name_and_no_spelling_of_it_can_be_claimed() {
        for spelling in ["Edge.Bücher.de", "edge.xn--bcher-kva.de."] {
            let base = parse_base_domain(spelling).unwrap();
            assert_eq!(base, "edge.xn--bcher-kva.de");
            assert!(parse_hosts("shop.acme.edge.bücher.de", &base).is_err());
        }
        for malformed in
            ["", ".example.com", "*.example.com", "https://example.com", "example.com:8787", "10.0.0.1"]
        {
            assert!(parse_base_domain(malformed).is_err(), "{malformed}");
        }
    }
}
