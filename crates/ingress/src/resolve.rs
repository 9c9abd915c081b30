//! Which function, and which of its versions, a URL belongs to.

use std::{borrow::Cow, sync::Arc};

use http::Uri;
use leasehold_model::{
    FunctionId, VersionId,
    catalog::{Catalog, Tenant},
};

use crate::{Connection, refusal::Refusal};

pub(crate) struct Target {
    pub tenant: Arc<Tenant>,
    pub function: FunctionId,
    pub version: VersionId,
}

pub(crate) fn resolve(
    catalog: &Catalog,
    base_domain: &str,
    connection: Connection,
    url: &Uri,
) -> Result<Target, Refusal> {
    let host = url.host().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase();
    let named = host.strip_suffix(base_domain).and_then(|names| names.strip_suffix('.')?.split_once('.'));
    let named = named.and_then(|(function, tenant)| Some((function, catalog.tenant_named(tenant)?)));
    let function = match named {
        // Wrangler turns the subdomain off for any project with routes, and on one machine the
        // subdomain is the only name that resolves.
        Some((function, tenant)) => catalog.function_named(tenant.id, function).filter(|function| {
            function.subdomain || (base_domain == "localhost" && connection.peer.is_loopback())
        }),
        None => catalog.route(&host, &normalized(url)).and_then(|route| catalog.function(route.function)),
    };
    let function = function.ok_or(Refusal::NoFunction)?;
    let tenant = catalog.tenant(function.tenant).ok_or(Refusal::NoFunction)?;
    if tenant.suspended {
        return Err(Refusal::Suspended);
    }
    let version = function.version_at(rand::random()).ok_or(Refusal::NoFunction)?;
    Ok(Target { tenant: tenant.clone(), function: function.id, version })
}

/// The path and query that routes are matched against. A function's URL parser reads `/a/../admin`
/// as `/admin`, so that spelling must not lead past the function that has the route `/admin*`.
fn normalized(url: &Uri) -> Cow<'_, str> {
    let path = url.path();
    if !path.contains(['%', '\\']) && !path.contains("/.") && !path.contains("//") {
        return url.path_and_query().map_or("/", |whole| whole.as_str()).into();
    }
    let (mut segments, mut ends_in_slash) = (Vec::new(), false);
    for segment in path.split(['/', '\\']).skip(1).map(unescaped) {
        ends_in_slash = matches!(&*segment, "" | "." | "..");
        match &*segment {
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

/// Decodes the escapes that stand for RFC 3986's unreserved characters.
fn unescaped(segment: &str) -> String {
    let mut pieces = segment.split('%');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let byte = piece.get(..2).and_then(|digits| u8::from_str_radix(digits, 16).ok());
        match byte.filter(|byte| byte.is_ascii_alphanumeric() || b"-._~".contains(byte)) {
            Some(byte) => text.extend([char::from(byte)].into_iter().chain(piece[2..].chars())),
            None => text.extend(["%", piece]),
        }
    }
    text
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
            ("/.well-known/a%2Fb%20%2%", "/.well-known/a%2Fb%20%2%"),
        ];
        for (sent, matched) in cases {
            assert_eq!(normalized(&sent.parse().unwrap()), matched);
        }
    }
}
