use std::collections::BTreeMap;

use axum::body::{Body, to_bytes};
use http::{Request, Response};
use leasehold_model::{
    FunctionId, TenantId, VersionId,
    version::{self, Code, Version},
};
use proptest::prelude::*;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::manifest::File;

mod contents;

const TENANT: TenantId = TenantId([1; 16]);

fn hash(content: &str) -> String {
    format!("{:032x}", xxh3_64(content.as_bytes()))
}

/// Each file's content is its own path.
fn declare(paths: &[&str]) -> BTreeMap<String, Declared> {
    paths
        .iter()
        .map(|path| (path.to_string(), Declared { hash: hash(path), size: path.len() as u64 }))
        .collect()
}

fn part(path: &str) -> Part {
    Part { hash: hash(path), content_type: Some("text/html".into()), content: path.to_owned().into() }
}

struct Deployed {
    assets: Assets,
    version: Version,
}

impl Deployed {
    async fn new(paths: &[&str], config: Value) -> Self {
        let assets = Assets::new(Bucket::in_memory(), 1 << 20);
        let (upload, _) = assets.begin(TENANT, "site", 0, None, declare(paths)).await.unwrap();
        assert!(assets.receive(&upload, paths.iter().map(|path| part(path)).collect()).await.unwrap());
        let (manifest, _) = assets.finish(&upload, serde_json::from_value(config).unwrap()).await.unwrap();
        let version = Version {
            compatibility_date: "2025-06-01".into(),
            assets: Some(version::Assets { manifest }),
            ..Version::new(
                VersionId([1; 16]),
                TENANT,
                FunctionId([1; 16]),
                Code::ServiceWorker(String::new()),
            )
        };
        Self { assets, version }
    }

    fn manifest(&self) -> &str {
        &self.version.assets.as_ref().unwrap().manifest
    }

    async fn send(&self, request: http::request::Builder) -> Option<Response<Body>> {
        match self.assets.route(&self.version, request.body(Body::empty()).unwrap()).await {
            Routed::Served(response) => Some(response),
            Routed::Function(_) => None,
        }
    }

    /// `function`, or the status with the location or the body.
    async fn outcome(&self, request: http::request::Builder) -> String {
        let Some(response) = self.send(request).await else { return "function".into() };
        let (head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        let detail = head.headers.get("location").map_or(&body[..], |location| location.as_bytes());
        format!("{} {}", head.status.as_u16(), String::from_utf8_lossy(detail)).trim().into()
    }

    async fn expect(&self, cases: &[(&str, &str)]) {
        for (path, expected) in cases {
            assert_eq!(self.outcome(Request::get(*path)).await, *expected, "{path}");
        }
    }
}

#[tokio::test]
async fn each_page_has_one_canonical_path() {
    let paths = [
        "/",
        "/file",
        "/file.html",
        "/file/",
        "/file/index",
        "/dir",
        "/dir/",
        "/dir.html",
        "/dir/index.html",
    ];
    let (root, file, dir) = ("200 /index.html", "200 /file.html", "200 /dir/index.html");
    let none = "function";
    for (handling, outcomes) in [
        (
            "auto-trailing-slash",
            [root, file, "307 /file", "307 /file", "307 /file", "307 /dir/", dir, "307 /dir/", "307 /dir/"],
        ),
        (
            "force-trailing-slash",
            [
                root,
                "307 /file/",
                "307 /file/",
                file,
                "307 /file/",
                "307 /dir/",
                dir,
                "307 /dir/",
                "307 /dir/",
            ],
        ),
        (
            "drop-trailing-slash",
            [root, file, "307 /file", "307 /file", "307 /file", dir, "307 /dir", "307 /dir", "307 /dir"],
        ),
        ("none", [none, none, file, none, none, none, none, none, dir]),
    ] {
        let site = Deployed::new(
            &["/index.html", "/file.html", "/dir/index.html"],
            json!({ "html_handling": handling }),
        )
        .await;
        site.expect(&paths.into_iter().zip(outcomes).collect::<Vec<_>>()).await;
    }
}

#[tokio::test]
async fn only_navigation_gets_the_not_found_page() {
    let files = ["/index.html", "/404.html", "/docs/404.html"];
    for (handling, expected) in
        [("404-page", "404 /docs/404.html"), ("single-page-application", "200 /index.html")]
    {
        let site = Deployed::new(&files, json!({ "not_found_handling": handling })).await;
        assert_eq!(
            site.outcome(Request::get("/docs/a/b").header("sec-fetch-mode", "navigate")).await,
            expected
        );
        site.expect(&[("/docs/a/b", "function")]).await;
    }
}

#[tokio::test]
async fn the_function_goes_first_where_asked() {
    let files = ["/api/a.txt", "/api/docs/a.txt", "/b.txt"];
    let site = Deployed::new(&files, json!({ "run_worker_first": ["/api/*", "!/api/docs/*"] })).await;
    site.expect(&[
        ("/api/a.txt", "function"),
        ("/api/docs/a.txt", "200 /api/docs/a.txt"),
        ("/api/docs/none", "404"),
        ("/b.txt", "200 /b.txt"),
        ("/x/../api/a.txt", "function"),
        ("/%61pi/a.txt", "307 /api/a.txt"),
    ])
    .await;
    Deployed::new(&files, json!({ "run_worker_first": true })).await.expect(&[("/b.txt", "function")]).await;
}

#[tokio::test]
async fn redirects_follow_the_file_and_stay_on_the_host() {
    let rules = "# old pages\n/old /new 301\n/alias /a.txt 200\nnonsense\n/u/:id/x /users/:id?tab=1\n\
        /go/* /:splat\n/out/* https://example.org/:splat 308\n";
    let site = Deployed::new(&["/a.txt", "/é f.txt"], json!({ "_redirects": rules })).await;
    site.expect(&[
        ("/old?q=1", "301 /new?q=1"),
        ("/alias", "200 /a.txt"),
        ("/u/7/x?q=1", "302 /users/7?tab=1"),
        ("/out/a/b", "308 https://example.org/a/b"),
        ("/go//example.org", "302 /example.org"),
        ("//a.txt", "307 /a.txt"),
        ("/%C3%A9%20f.txt", "200 /é f.txt"),
    ])
    .await;
}

#[tokio::test]
async fn a_splat_leaves_no_double_slash_in_a_local_target() {
    let rules =
        "/old/* /new/:splat/?from=https://a\n/shown/* /new/:splat/ 200\n/out/* https://example.org/:splat/\n";
    let site = Deployed::new(&["/new/index.html", "/new/a/index.html"], json!({ "_redirects": rules })).await;
    site.expect(&[
        ("/old/a/", "302 /new/a/?from=https://a"),
        ("/old/", "302 /new/?from=https://a"),
        ("/shown/a/", "200 /new/a/index.html"),
        ("/shown/", "200 /new/index.html"),
        ("/out/a/", "302 https://example.org/a//"),
    ])
    .await;
}

#[tokio::test]
async fn a_base_path_moves_the_whole_site() {
    let site = Deployed::new(&["/index.html", "/a.html"], json!({ "base_path": "/blog/" })).await;
    let cases = [
        ("/blog", "307 /blog/"),
        ("/blog/", "200 /index.html"),
        ("/blog/a.html", "307 /blog/a"),
        ("/a", "function"),
    ];
    site.expect(&cases).await;
}

#[tokio::test]
async fn header_rules_add_up() {
    let rules = "/*\n  X-A: one\n  Content-Length: 1\n/:name\n  X-A: :name\n  ! Cache-Control\n\
        https://:sub.example.com/*\n  X-Sub: :sub\n";
    let site = Deployed::new(&["/a.txt"], json!({ "_headers": rules })).await;
    let response = site.send(Request::get("/a.txt").header("host", "shop.example.com:8080")).await.unwrap();
    let headers = response.headers();
    assert_eq!(headers.get_all("x-a").iter().collect::<Vec<_>>(), ["one", "a.txt"]);
    assert_eq!(headers["x-sub"], "shop");
    assert!(!headers.contains_key("cache-control") && !headers.contains_key("content-length"));
}

#[tokio::test]
async fn header_rules_apply_in_the_order_of_their_lines() {
    let rules = "/docs/*\n  X-Frame-Options: DENY\n  X-A: one\n/*.txt\n  ! X-Frame-Options\n  X-A: two\n";
    let site = Deployed::new(&["/docs/a.txt"], json!({ "_headers": rules })).await;
    let response = site.send(Request::get("/docs/a.txt")).await.unwrap();
    assert_eq!(response.headers().get_all("x-a").iter().collect::<Vec<_>>(), ["one", "two"]);
    assert!(!response.headers().contains_key("x-frame-options"));
}

#[tokio::test]
async fn a_later_block_for_a_path_replaces_the_earlier_and_accents_pass() {
    let rules = "/*\n  X-A: one\n  X-B: one\n/é*\n  X-A: menü\n/*\n  X-A: two\n";
    let config = json!({ "_headers": rules, "_redirects": "/où /é.txt", "run_worker_first": ["/privé*"] });
    let site = Deployed::new(&["/é.txt", "/privé.txt"], config).await;
    let response = site.send(Request::get("/%C3%A9.txt")).await.unwrap();
    let values: Vec<_> = response.headers().get_all("x-a").iter().map(|it| it.as_bytes()).collect();
    assert_eq!(values, ["two".as_bytes(), "menü".as_bytes()]);
    assert!(!response.headers().contains_key("x-b"));
    site.expect(&[("/o%C3%B9", "302 /%C3%A9.txt"), ("/priv%C3%A9.txt", "function")]).await;
}

#[tokio::test]
async fn rules_cannot_make_more_headers_than_a_response_may_have() {
    let block = |path: &str, lines: usize| {
        path.to_owned() + &String::from_iter((0..lines).map(|n| format!("\n X-{n}: a")))
    };
    let stored = rules::Headers::parse(&block("/*", 33_000), &mut Default::default());
    assert!(stored.apply("a", "/", &mut http::HeaderMap::new()).is_err());

    let echo = format!("/echo*\n X-A: {}", ":splat".repeat(300));
    let rules = [block("/a*", 1000), block("/ab", 1), echo].join("\n");
    let long = format!("/echo{}", "a".repeat(999));
    let site = Deployed::new(&["/a", "/ab", &long], json!({ "_headers": rules })).await;
    for (path, status) in [("/a", 200), ("/ab", 500), (&long, 500)] {
        assert_eq!(site.send(Request::get(path)).await.unwrap().status(), status);
    }
    let (upload, _) = site.assets.begin(TENANT, "site", 0, None, declare(&[])).await.unwrap();
    let config = Config { headers: Some(block("/*", 1001)), ..Config::default() };
    assert!(site.assets.finish(&upload, config).await.unwrap_err().to_string().contains("1000 lines"));
}

#[tokio::test]
async fn every_rule_that_will_not_apply_is_refused_or_named() {
    let assets = Assets::new(Bucket::in_memory(), 1 << 20);
    let (upload, _) = assets.begin(TENANT, "site", 0, None, declare(&[])).await.unwrap();
    let said = async |file: &str, text: String| match assets
        .finish(&upload, serde_json::from_value(json!({ file: text })).unwrap())
        .await
    {
        Ok((_, warnings)) => warnings.concat(),
        Err(error) => format!("refused: {error}"),
    };
    let moves = |count| String::from_iter((0..count).map(|n| format!("/{n} /new/{n}\r\n")));
    let blocks = |count| String::from_iter((0..count).map(|n| format!("/{n}\n  X-A: b\n")));
    for (file, text, start) in [
        ("_redirects", moves(2000) + "/a/* /b", ""),
        ("_redirects", moves(2001), "refused: _redirects, line 2001: there may be 2000 static"),
        ("_redirects", format!("/a/* /b\n{}", moves(99)), ""),
        (
            "_redirects",
            format!("/a/* /b\n{}", moves(100)),
            "refused: _redirects, line 101: there may be 100 dyn",
        ),
        ("_redirects", "# old\n\n/a /b 301!".into(), "Skipped in _redirects: line 3, as its status"),
        ("_redirects", "/a /b\r/a /c".into(), "Skipped in _redirects: line 2, as an earlier rule"),
        ("_redirects", "http://a.example/ /b".into(), "Skipped in _redirects: line 1, as its source"),
        ("_redirects", "/*/* /b".into(), "Skipped in _redirects: line 1, as its pattern"),
        ("_redirects", "/\0a\0".into(), "refused: _redirects has a NUL"),
        ("_headers", blocks(100), ""),
        ("_headers", blocks(101), "refused: _headers, line 201: there may be 100 rules"),
        ("_headers", "X-A: b\n/\n X-A: b".into(), "Skipped in _headers: line 1, as no path"),
        ("_headers", blocks(1).repeat(2), "Skipped in _headers: line 1, as a later rule"),
        (
            "_headers",
            format!("/\n A: b\n B: {}", "c".repeat(2000)),
            "Skipped in _headers: line 3, as it is over",
        ),
    ] {
        let said = said(file, text).await;
        assert!(said.starts_with(start) && said.is_empty() == start.is_empty(), "{said:?} for {start:?}");
    }
    assert!(said("_redirects", "nonsense\n".repeat(1000)).await.ends_with("; and 995 more."));
}

#[tokio::test]
async fn etags_and_methods() {
    let site = Deployed::new(&["/a.txt"], json!({})).await;
    let tags = format!("\"other\", W/\"{}\"", hash("/a.txt"));
    assert_eq!(site.outcome(Request::get("/a.txt").header("if-none-match", tags)).await, "304");
    assert_eq!(site.outcome(Request::post("/a.txt")).await, "405");
    assert_eq!(site.send(Request::head("/a.txt")).await.unwrap().headers()["content-length"], "6");
}

#[tokio::test]
async fn a_second_upload_asks_only_for_what_changed() {
    let site = Deployed::new(&["/a", "/b"], json!({})).await;
    let base = Some(site.manifest().to_owned());
    let (upload, batches) =
        site.assets.begin(TENANT, "site", 0, base, declare(&["/a", "/c", "/d"])).await.unwrap();
    assert_eq!(batches.concat().len(), 2);
    for _ in 0..2 {
        assert!(!site.assets.receive(&upload, vec![part("/c")]).await.unwrap());
    }
    let early = site.assets.finish(&upload, Config::default()).await.unwrap_err();
    assert!(early.to_string().contains("\"/d\""), "{early}");
    assert!(site.assets.receive(&upload, vec![part("/d")]).await.unwrap());
    let (manifest, _) = site.assets.finish(&upload, Config::default()).await.unwrap();
    assert_eq!(site.assets.needed_by(&manifest).await.unwrap().len(), 4, "itself and three packs");
}

#[tokio::test]
async fn one_read_fetches_a_small_files_neighbours() {
    let site =
        Deployed::new(&["/a.txt", "/bb.txt", "/c.txt"], json!({"_redirects": "# Old\r/b /bb.txt 200"})).await;
    site.expect(&[("/b", "200 /bb.txt")]).await;
    let keys = site.assets.needed_by(site.manifest()).await.unwrap();
    site.assets.bucket.delete(keys.iter().map(ToString::to_string).collect()).await.unwrap();
    site.expect(&[("/a.txt", "200 /a.txt"), ("/c.txt", "200 /c.txt")]).await;
}

#[tokio::test]
async fn a_damaged_pack_is_never_served() {
    let site = Deployed::new(&["/a.txt"], json!({})).await;
    let keys = site.assets.needed_by(site.manifest()).await.unwrap();
    let pack = keys.iter().find(|key| key.ends_with(".pack")).unwrap();
    site.assets.bucket.put(pack, "/b.txt".into()).await.unwrap();
    site.expect(&[("/a.txt", "500")]).await;
}

fn sample_manifest() -> Manifest {
    let file = File {
        hash: "00ff".into(),
        content_type: Some("text/html".into()),
        pack: "assets/t/f/1-2/3.pack".into(),
        offset: 4,
        length: 5,
        checksum: 6,
    };
    let config =
        json!({ "not_found_handling": "404-page", "run_worker_first": ["/api/*"], "_headers": "/*\n a: b" });
    Manifest { config: serde_json::from_value(config).unwrap(), files: [("/index.html".into(), file)].into() }
}

#[test]
fn the_golden_manifest_still_reads() {
    assert_eq!(Manifest::decode(include_bytes!("../golden/manifest")), Ok(sample_manifest()));
}

proptest! {
    #[test]
    fn any_bytes_decode_without_panic(body: Vec<u8>) {
        prop_assert!(Manifest::decode(&body).is_err());
        let _ = Manifest::decode(&leasehold_model::record::wrap(Manifest::MAGIC, &body));
    }

    #[test]
    fn no_local_rule_redirects_to_another_host(
        rules in r"(/[a*:/.é]{0,6} /(:splat|:a|[a/\\.%?#é]){0,4}\n){1,3}",
        path in r"(/|a|\.|\\|%2f|%5c|%09|é){0,8}",
    ) {
        let config = Config { redirects: Some(rules.clone()), headers: Some(rules), ..Config::default() };
        let site = Site::new(Manifest { config, ..sample_manifest() });
        let url = rules::parse_path(&path).unwrap();
        if let site::Answer::Redirect(_, location) = site.answer(&http::Method::GET, &url) {
            let target = url.join(&location).unwrap();
            prop_assert_eq!(target.host(), url.host());
        }
    }
}
