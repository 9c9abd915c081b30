//! Targets for `cargo xtask fuzz`.

use axum::body::Body;
use http::{HeaderName, HeaderValue, Request, Response, header::CONTENT_ENCODING};
use leasehold_model::{
    FunctionId, GroupId, TenantId, VersionId,
    catalog::{Catalog, Edit, Function, Route, Tenant},
};

use crate::{
    Connection, Locator, SiteField, client::ClientIdentifier, encoding::Accepted, limits, resolve::resolve,
};

/// A URL on the first line, and then headers. It comes from a trusted proxy, so that all are read.
pub fn request(input: &[u8]) {
    let _ = String::from_utf8_lossy(input).parse::<SiteField>();
    let mut lines = input.split(|byte| *byte == b'\n');
    let Ok(mut request) = Request::get(lines.next().unwrap_or_default()).body(Body::empty()) else { return };
    for line in lines.take(256) {
        let mut halves = line.splitn(2, |byte| *byte == b':');
        let name = halves.next().and_then(|name| HeaderName::from_bytes(name).ok());
        if let Some((name, value)) = name.zip(halves.next().and_then(|it| HeaderValue::from_bytes(it).ok())) {
            request.headers_mut().append(name, value);
        }
    }
    let mut response = Response::new(Body::empty());
    response.headers_mut().clone_from(request.headers());
    response.headers_mut().entry(CONTENT_ENCODING).or_insert(HeaderValue::from_static("gzip"));
    Accepted::by(request.headers()).apply(&mut response);

    let locator = Locator::new(true, &[], &[]).expect("there is no database to read");
    let identifier = ClientIdentifier::new(vec!["10.0.0.0/8".parse().expect("a network")], locator, "east");
    let connection = Connection { peer: [10, 0, 0, 1].into(), tls: None };
    if limits::check_head(&request).is_ok()
        && identifier.introduce(connection, HeaderValue::from_static("ray"), &mut request).is_ok()
    {
        let _ = resolve(&catalog(), "localhost", false, request.uri(), request.headers());
    }
}

fn catalog() -> Catalog {
    let (mut catalog, tenant, id) = (Catalog::default(), TenantId([1; 16]), FunctionId([1; 16]));
    let deployment = vec![(VersionId([1; 16]), 50.0), (VersionId([2; 16]), 50.0)];
    catalog.apply(Edit::PutTenant(Tenant::new(tenant, "t", GroupId(0))));
    catalog.apply(Edit::PutFunction(Function { deployment, ..Function::new(id, tenant, "f") }));
    for (host, path) in [("*x.com", "/a*"), ("a.x.com", "/é"), ("*", "/*")] {
        catalog.apply(Edit::PutRoute(Route::new(host, path, id)));
    }
    catalog
}
