//! Which function, and which of its versions, a URL belongs to.

use std::{borrow::Cow, sync::Arc};

use http::{HeaderMap, Uri};
use leasehold_model::{
    FunctionId, TenantId, VersionId,
    catalog::{Catalog, Function, Hosts, Scheme, Tenant, respelt},
};

use leasehold_runtime::choose_version;
use leasehold_services::{Site, site};

use crate::refusal::Refusal;

pub(crate) enum Destination {
    Function(Target),
    /// The server behind a tenant's routes.
    Origin(TenantId, Uri),
    /// A host that a service answers, such as a public bucket's.
    Site(Site),
}

impl Destination {
    pub fn of_site(site: Site) -> Result<Self, Refusal> {
        active(Some(&site.tenant))?;
        Ok(Self::Site(site))
    }
}

pub(crate) struct Target {
    pub tenant: Arc<Tenant>,
    pub function: FunctionId,
    pub version: VersionId,
    /// How deep the request is in what may be a loop.
    pub depth: u8,
}

impl Target {
    pub fn of(catalog: &Catalog, function: &Function, headers: &HeaderMap) -> Result<Self, Refusal> {
        let tenant = active(catalog.tenant(function.tenant))?.clone();
        let version = choose_version(function, headers).ok_or(Refusal::NoFunction)?;
        Ok(Self { tenant, function: function.id, version, depth: 0 })
    }
}

fn active(tenant: Option<&Arc<Tenant>>) -> Result<&Arc<Tenant>, Refusal> {
    let tenant = tenant.ok_or(Refusal::NoFunction)?;
    if tenant.suspended { Err(Refusal::Suspended) } else { Ok(tenant) }
}

pub(crate) fn host_of(url: &Uri) -> String {
    url.host().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase()
}

pub(crate) fn origin_of(tenant: &Tenant, host: &str) -> Option<Uri> {
    tenant.domains.as_ref()?.origin(host)?.parse().ok()
}

/// A developer reaches functions whose subdomain is off too. Wrangler turns it off for any project
/// with routes, and on one machine it is the only name that resolves.
pub(crate) fn resolve(
    catalog: &Catalog,
    base_domain: &str,
    is_developer: bool,
    url: &Uri,
    headers: &HeaderMap,
) -> Result<Destination, Refusal> {
    let host = host_of(url);
    let named = host.strip_suffix(base_domain).and_then(|names| names.strip_suffix('.')?.split_once('.'));
    let named = named.and_then(|(function, tenant)| Some((function, catalog.tenant_named(tenant)?)));
    let scheme = if url.scheme_str() == Some("https") { Scheme::Https } else { Scheme::Http };
    let run = |function: &Arc<Function>| Target::of(catalog, function, headers).map(Destination::Function);
    let (function, is_fallback) = match named {
        Some((label, tenant)) => {
            let function = catalog.function_named(tenant.id, label);
            if function.is_none()
                && let Some((function, version)) = catalog.preview(tenant.id, label)
            {
                let tenant = active(Some(tenant))?.clone();
                return Ok(Destination::Function(Target {
                    tenant,
                    function: function.id,
                    version,
                    depth: 0,
                }));
            }
            (function.filter(|function| function.subdomain || is_developer), false)
        }
        None => catalog.route(scheme, &host, &normalized(url)).map_or((None, false), |route| {
            (catalog.function(route.function), route.hosts() == Hosts::UNCLAIMED)
        }),
    };
    if (function.is_none() || is_fallback)
        && let Some(site) = site(catalog, base_domain, &host)
    {
        let guard =
            catalog.route_over_key(&host, url.path()).and_then(|route| catalog.function(route.function));
        return guard.map_or_else(|| Destination::of_site(site), run);
    }
    if let Some(function) = function {
        return run(function);
    }
    let tenant = catalog.claimant(&host).ok_or(Refusal::NoFunction)?;
    let origin = origin_of(tenant, &host).ok_or(Refusal::NoFunction)?;
    Ok(Destination::Origin(active(Some(tenant))?.id, origin))
}

/// The path and query that routes are matched against. A function's URL parser reads `/a/../admin`
/// as `/admin`, so that spelling must not lead past the function that has the route `/admin*`.
fn normalized(url: &Uri) -> Cow<'_, str> {
    let path = respelt(url.path());
    if matches!(path, Cow::Borrowed(_))
        && !path.contains('\\')
        && !path.contains("/.")
        && !path.contains("//")
    {
        return url.path_and_query().map_or("/", |whole| whole.as_str()).into();
    }
    let (mut segments, mut ends_in_slash) = (Vec::new(), false);
    for segment in path.split(['/', '\\']).skip(1) {
        ends_in_slash = matches!(segment, "" | "." | "..");
        match segment {
            "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    // Only now, since to a URL parser an empty segment is one that `..` can undo.
    let segments = segments.iter().filter(|segment| !segment.is_empty());
    let mut whole: String = segments.flat_map(|segment| ["/", segment]).collect();
    whole.extend(ends_in_slash.then_some('/'));
    whole.extend(url.query().into_iter().flat_map(|query| ["?", query]));
    whole.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_path_meets_the_same_route() {
        let cases = [
            ("/admin/x?a=/../%61", "/admin/x?a=/../%61"),
            ("/a/../admin?b", "/admin?b"),
            ("/a/%2e%2E/./admin/", "/admin/"),
            ("/admin//../x", "/admin/x"),
            ("/a\\..\\admin", "/admin"),
            ("//%61dmin//x/..", "/admin/"),
            ("/../..", "/"),
            ("/.well-known/a%2fb%20%2%", "/.well-known/a%2Fb%20%252%25"),
            ("/café", "/caf%C3%A9"),
        ];
        for (sent, matched) in cases {
            assert_eq!(normalized(&sent.parse().unwrap()), matched);
        }
    }
}
