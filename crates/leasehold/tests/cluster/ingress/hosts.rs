//! Who may serve a host, who may reach it, and what lies behind its routes.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use axum::{Router, extract::Request, http::HeaderMap};
use leasehold_testbed::{
    Account, App, Cluster, Dev, Fleet, Launch, Reply, Script, client, eventually, fails, reqwest::Method,
    succeeds,
};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::{tenants::create_tenant, wrangler::answering};

const PASS_ON: &str = "export default { async fetch(request) {
    return new Response(`route, ${await (await fetch(request)).text()}`);
} }";

async fn put(account: &Account, path: &str, body: Value) -> Reply {
    Reply::to(account.request(&client(), Method::PUT, &format!("/workers/scripts/{path}")).json(&body)).await
}

async fn route(account: &Account, function: &str, pattern: &str) -> Reply {
    put(account, &format!("{function}/routes"), json!([{ "pattern": pattern }])).await
}

async fn serve(router: Router) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move { axum::serve(listener, router).await });
    address
}

#[tokio::test]
async fn a_tenant_routes_only_what_the_operator_granted() {
    let cluster = Cluster::start(1).await;
    let domain = async |words: &[&str]| cluster.run(&[&["tenant", "domain"], words].concat()).await;
    let acme = create_tenant(&cluster, "acme").await;
    acme.upload(&client(), &Script::new("shop", &answering("'shop'"))).await.unwrap();
    let refusal = route(&acme, "shop", "example.com/*").await;
    assert!(refusal.status == 400 && refusal.text().contains("tenant domain grant acme 'example.com'"));

    succeeds(domain(&["grant", "acme", "Example.com", "*.bücher.de"]).await, "Granted");
    succeeds(domain(&["list", "acme"]).await, "*.xn--bcher-kva.de");
    assert_eq!(route(&acme, "shop", "*example.com/*").await.status, 400);
    route(&acme, "shop", "example.com/café*").await.ok();
    assert_eq!(cluster.host("example.com").get("/caf%c3%a9/menu").await.text(), "shop");

    // `dev` may have any free host, and one that is granted is not free.
    cluster.deploy(Script::new("rival", &answering("'rival'"))).await;
    assert_eq!(route(&cluster.account, "rival", "a.bücher.de/*").await.status, 409);
    route(&cluster.account, "rival", "example.org/*").await.ok();
    fails(domain(&["grant", "acme", "*example.org"]).await, "taken by another tenant");
    fails(domain(&["grant", "dev", "*example.com"]).await, "taken by another tenant");

    succeeds(domain(&["revoke", "acme", "example.com"]).await, "Deleted the route example.com/caf%C3%A9*");
    assert_eq!(cluster.host("example.com").get("/caf%c3%a9/menu").await.status, 404);
    assert_eq!(route(&acme, "shop", "example.com/*").await.status, 400);
}

#[tokio::test]
async fn the_operators_token_needs_a_real_account() {
    let cluster = Cluster::start(1).await;
    let mistyped = Account { account_id: "0".repeat(32), ..cluster.account.clone() };
    let refusal = mistyped.upload(&client(), &Script::new("shop", &answering("1"))).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("there is no tenant with the id"), "{refusal:#}");
    assert_eq!(cluster.app("shop").get("/").await.status, 404);
}

#[tokio::test]
async fn each_scheme_has_its_own_route_and_a_long_host_is_refused() {
    let cluster = Dev::nodes(1).env("LEASEHOLD_TRUSTED_PROXY", "127.0.0.0/8").start().await;
    for scheme in ["http", "https"] {
        cluster.deploy(Script::new(scheme, &answering(&format!("'{scheme}'")))).await;
        route(&cluster.account, scheme, &format!("{scheme}://example.com/*")).await.ok();
    }
    for scheme in ["http", "https"] {
        let request =
            cluster.host("example.com").request(Method::GET, "/").header("x-forwarded-proto", scheme);
        assert_eq!(Reply::to(request).await.text(), scheme);
    }
    assert_eq!(route(&cluster.account, "http", "example.com/*").await.status, 409);
    assert_eq!(cluster.host(&format!("{}com", "a.".repeat(125))).get("/").await.status, 404);
    assert_eq!(cluster.host(&format!("{}com", "a.".repeat(30_000))).get("/").await.status, 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_private_function_answers_only_a_developer_with_no_proxy() {
    let hide = async |account: &Account| {
        let request = account.request(&client(), Method::POST, "/workers/scripts/admin/subdomain");
        Reply::to(request.json(&json!({ "enabled": false }))).await.ok();
    };
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("admin", &answering("1"))).await;
    hide(&cluster.account).await;
    app.get("/").await.ok();
    assert_eq!(
        Reply::to(app.request(Method::GET, "/").header("x-forwarded-for", "192.0.2.1")).await.status,
        404
    );

    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(Script::new("admin", &answering("1"))).await;
    app.get("/").await.ok();
    hide(&fleet.account().await).await;
    assert_eq!(app.get("/").await.status, 404);
}

#[tokio::test]
async fn a_routes_fetch_reaches_the_custom_domain_or_the_origin_behind_it() {
    let cluster = Cluster::start(1).await;
    let answer =
        async |request: Request| format!("origin of {:?} {}", request.headers()["host"], request.uri());
    let origin = format!("--origin=http://{}", serve(Router::new().fallback(answer)).await);
    succeeds(cluster.run(&["tenant", "domain", "grant", "dev", "*example.com", &origin]).await, "");
    cluster.deploy(Script::new("proxy", PASS_ON)).await;
    route(&cluster.account, "proxy", "*.example.com/api*").await.ok();

    let www = cluster.host("www.example.com");
    assert_eq!(www.get("/api?a=1").await.text(), "route, origin of \"www.example.com\" /api?a=1");
    assert_eq!(www.get("/other").await.text(), "origin of \"www.example.com\" /other");

    cluster.deploy(Script::new("app", &answering("`app in ${request.cf.country}`"))).await;
    let domains = json!({ "origins": [{ "hostname": "www.example.com" }] });
    put(&cluster.account, "app/domains/records", domains).await.ok();
    route(&cluster.account, "proxy", "www.example.com/api*").await.ok();
    assert_eq!(www.get("/api").await.text(), "route, app in XX");
}

#[tokio::test]
async fn a_request_that_keeps_coming_back_ends_after_16_functions() {
    let cluster = Dev::nodes(1).arg("--allow-outbound=127.0.0.1/32").start().await;
    let (app, passes) = (cluster.app("proxy"), Arc::new(AtomicUsize::new(0)));
    let counted = passes.clone();
    let balancer = serve(Router::new().fallback(move |mut headers: HeaderMap| async move {
        counted.fetch_add(1, Relaxed);
        headers.remove("host");
        let reply = Reply::to(app.request(Method::GET, "/").headers(headers)).await;
        (reply.status, reply.body)
    }));
    let code =
        format!("export default {{ fetch: (request) => fetch('http://{}/', request) }}", balancer.await);
    let reply = cluster.deploy(Script::new("proxy", &code)).await.get("/").await;
    assert_eq!((reply.status.as_u16(), passes.load(Relaxed)), (508, 16), "{}", reply.text());
}

#[tokio::test]
async fn an_option_of_fetch_that_does_nothing_is_named_in_the_log() {
    let cluster = Dev::nodes(1).arg("--allow-outbound=127.0.0.1/32").start().await;
    let server = serve(Router::new().fallback(async |headers: HeaderMap| format!("{headers:?}"))).await;
    let options = "{ cf: { cacheEverything: false, cacheTtl: 60, resolveOverride: 'é.example' } }";
    let code = format!("export default {{ fetch: () => fetch('http://{server}/', {options}) }}");
    let seen = cluster.deploy(Script::new("cached", &code)).await.get("/").await.ok().text();
    assert!(!seen.contains("cacheTtl"), "{seen}");
    let told = |option: &str| cluster.logs().contains(&format!("cf.{option} has no effect"));
    eventually("both are logged", async || (told("cacheTtl") && told("resolveOverride")).then_some(())).await;
    assert!(!told("cacheEverything"));
}

#[tokio::test]
async fn a_private_network_that_is_opened_to_one_tenant_stays_shut_to_another() {
    let mut fleet = Fleet::start(1, 1).await;
    let acme = fleet.operator().tenant(&client(), "acme", None).await.unwrap();
    let server = serve(Router::new().fallback(async || "private")).await;
    let code = format!(
        "export default {{ fetch: () => fetch('http://{server}/').catch(() => new Response('refused')) }}"
    );
    for account in [&acme, &fleet.account().await] {
        account.upload(&client(), &Script::new("reader", &code)).await.unwrap();
    }
    let arguments = vec![format!("--allow-outbound={}={}/32", acme.account_id, server.ip())];
    let node = fleet.add_node(Launch { arguments, ..Launch::default() }).await.address;
    fleet.nodes[0].kill();
    for (tenant, answer) in [("acme", "private"), ("dev", "refused")] {
        let reader = App::new(&format!("reader.{tenant}.localhost"), vec![node]);
        assert_eq!(reader.get_when_served("/").await.text(), answer);
    }
}
