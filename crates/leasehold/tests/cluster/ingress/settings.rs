//! What a project's own files set, and what a client's headers choose.

use leasehold_testbed::{
    App, Cluster, Dev, Reply, Scratch, Script, api_result, client, reqwest::Method, succeeds,
};
use serde_json::json;

use crate::{settings::with_mark_and_crlf, tenants::create_tenant, wrangler::answering};

#[tokio::test]
async fn a_header_reaches_a_version_that_has_no_share() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(Script::new("shop", &answering("'old'"))).await;
    let app = cluster.deploy(Script::new("shop", &answering("'new'"))).await;
    let api =
        |method, path| cluster.account.request(&client(), method, &format!("/workers/scripts/shop/{path}"));
    let versions = api_result(api(Method::GET, "versions")).await.unwrap();
    let (new, old) = (&versions["items"][0]["id"], &versions["items"][1]["id"]);
    let shares = json!([{ "version_id": new, "percentage": 0 }, { "version_id": old, "percentage": 100 }]);
    api_result(api(Method::POST, "deployments").json(&json!({ "versions": shares }))).await.unwrap();

    assert_eq!(app.get("/").await.text(), "old");
    let request =
        app.request(Method::GET, "/").header("cloudflare-workers-version-overrides", format!("shop={new}"));
    assert_eq!(Reply::to(request).await.text(), "new");

    let front = Script::new("front", "export default { fetch: (request, env) => env.SHOP.fetch(request) }");
    let front =
        cluster.deploy(front.binding(json!({ "type": "service", "name": "SHOP", "service": "shop" }))).await;
    let ask = async |app: &App, header, value: String| {
        Reply::to(app.request(Method::GET, "/").header(format!("cloudflare-workers-version-{header}"), value))
            .await
            .text()
    };
    assert_eq!(front.get("/").await.text(), "old");
    assert_eq!(ask(&front, "overrides", format!("shop={new}")).await, "new");
    let shares = json!([{ "version_id": new, "percentage": 50 }, { "version_id": old, "percentage": 50 }]);
    api_result(api(Method::POST, "deployments").json(&json!({ "versions": shares }))).await.unwrap();
    for key in 0..20 {
        assert_eq!(ask(&front, "key", key.to_string()).await, ask(&app, "key", key.to_string()).await);
    }
}

#[tokio::test]
async fn only_dev_uses_local_secrets_and_a_deploy_names_what_has_no_effect() {
    let config = r#"{ "name": "shop", "main": "index.js", "compatibility_date": "2026-04-01",
        "vars": { "MODE": "live" }, "limits": { "subrequests": 5 }, "cache": { "enabled": true } }"#;
    let project = Scratch::with_files(&[
        ("wrangler.json", config),
        ("index.js", &answering("`${env.KEY} ${env.MODE}`")),
        (".env", "CLOUDFLARE_EMAIL=me@example.com\nCLOUDFLARE_API_KEY=old\n"),
        (".dev.vars", &with_mark_and_crlf("KEY=\"clé # 1\"\n# A comment\nMODE=local\n")),
    ]);
    let cluster = Dev::nodes(1).arg(project.path()).start().await;
    assert_eq!(cluster.app("shop").get("/").await.text(), "clé # 1 local");

    create_tenant(&cluster, "acme").await;
    let deployed = cluster.run(&["deploy", project.path().to_str().unwrap(), "--tenant", "acme"]).await;
    succeeds(deployed, "no effect on Leasehold: limits.subrequests.");
    assert_eq!(cluster.host("shop.acme.localhost").get("/").await.text(), "undefined live");
}
