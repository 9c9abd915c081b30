//! The console's files, which are part of the binary.

use axum::{Router, response::Redirect, routing::get};
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};

/// The pages show tenants' text to the holder of the operator's token. Under this policy the
/// browser refuses to make markup of any string, and to talk to any other origin.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! files {
    ($($name:literal),+) => { [$(($name, include_str!(concat!("../web/", $name)))),+] };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "console.css",
    "icon.svg",
    "dom.js",
    "events.js",
    "feed.js",
    "health.js",
    "logs.html",
    "logs.js",
    "main.js",
    "nodes.js",
    "past.js",
    "phases.js",
    "plot.js",
    "sales.js",
    "shards.js",
    "tables.js",
    "usage.js"
];

pub fn router() -> Router {
    let to_console = get(async || Redirect::temporary("/console/"));
    let mut router = Router::new().route("/", to_console.clone()).route("/console", to_console);
    for (name, content) in FILES {
        let content_type = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/console/{}", name.trim_end_matches("index.html"));
        router = router.route(&path, get(async move || (headers, *content)));
    }
    router
}
