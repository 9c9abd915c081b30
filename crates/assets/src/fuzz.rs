//! Targets for `cargo xtask fuzz`.

use http::{HeaderMap, Method};
use leasehold_model::record::{Record, wrap};

use crate::{
    manifest::{Config, Manifest, WorkerFirst},
    rules::parse_path,
    site::{Answer, Site},
};

fn visit(manifest: Manifest, path: &str) {
    let (site, Some(url)) = (Site::new(manifest), parse_path(path)) else { return };
    let _ = site.headers.apply("shop.example.com", url.path(), &mut HeaderMap::new());
    if let Some(Answer::Redirect(_, location)) = site.route(&Method::GET, &url, true)
        && location.starts_with('/')
    {
        assert_eq!(url.join(&location).expect("a path").host(), url.host(), "{location}");
    }
}

/// A path on the first line, and then rules of every kind.
pub fn rules(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let (path, rules) = text.split_once('\n').unwrap_or((&text, ""));
    let config = Config {
        headers: Some(rules.into()),
        redirects: Some(rules.into()),
        run_worker_first: WorkerFirst::Paths(rules.lines().take(1).map(String::from).collect()),
        ..Config::default()
    };
    let sample = Manifest::decode(include_bytes!("../golden/manifest")).expect("it is golden");
    visit(Manifest { config, ..sample }, path);
}

pub fn manifest(input: &[u8]) {
    if let Ok(manifest) = Manifest::decode(&wrap(Manifest::MAGIC, input)) {
        visit(manifest, "/");
    }
}
