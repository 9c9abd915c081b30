//! Tenants and their tokens, and what one tenant can't reach of another's.

mod answers;
mod audit;
mod changes;
mod credentials;
mod logs;
mod mending;
mod networks;
mod tokens;
mod uploads;
mod usage;

use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, future::join_all};
use leasehold_testbed::{
    Account, App, Cluster, Fleet, Launch, PATIENCE, Reply, Script, api_result, client, eventually,
    files_under, reqwest::Method, succeeds,
};
use serde_json::{Value, json};

use crate::wrangler::answering;

async fn succeed(cluster: &Cluster, arguments: &[&str]) -> String {
    succeeds(cluster.run(arguments).await, "")
}

pub fn from_variables(printed: &str) -> Account {
    let variable = |name: &str| {
        let prefix = format!("export CLOUDFLARE_{name}=");
        printed.lines().find_map(|line| line.strip_prefix(&prefix)).expect(printed).to_owned()
    };
    Account {
        api_url: variable("API_BASE_URL"),
        api_token: variable("API_TOKEN"),
        account_id: variable("ACCOUNT_ID"),
    }
}

pub async fn create_tenant(cluster: &Cluster, name: &str) -> Account {
    from_variables(&succeed(cluster, &["tenant", "create", name]).await)
}

/// `request` is a method and a path within the account.
async fn send(account: &Account, request: &str, body: Value) -> Reply {
    let (method, path) = request.split_once(' ').unwrap();
    Reply::to(account.request(&client(), method.parse().unwrap(), path).json(&body)).await
}

async fn result(account: &Account, request: &str, body: Value) -> Value {
    send(account, request, body).await.ok().json()["result"].take()
}

async fn status(account: &Account) -> u16 {
    send(account, "GET /workers/scripts", Value::Null).await.status.as_u16()
}

fn hello(name: &str) -> Script {
    Script::new(name, &answering("'hello'"))
}

/// Uploads one asset, and returns the `assets` field that deploys it.
async fn upload_asset(account: &Account, function: &str, hash: &str) -> Value {
    let manifest = json!({ "manifest": { "/a.txt": { "hash": hash, "size": 2 } } });
    let session =
        result(account, &format!("POST /workers/scripts/{function}/assets-upload-session"), manifest).await;
    let uploader = Account { api_token: session["jwt"].as_str().unwrap().into(), ..account.clone() };
    let form = leasehold_testbed::reqwest::multipart::Form::new().text(hash.to_owned(), "aGk=");
    api_result(
        uploader.request(&client(), Method::POST, "/workers/assets/upload?base64=true").multipart(form),
    )
    .await
    .unwrap()
}

async fn files(cluster: &Cluster, folder: &str) -> usize {
    cluster.minio.list().await.iter().filter(|(key, _)| key.contains(&format!("{folder}/"))).count()
}

#[tokio::test]
async fn nothing_reaches_another_tenant() {
    let cluster = Cluster::start(1).await;
    let (owner, other) = (create_tenant(&cluster, "owner").await, create_tenant(&cluster, "other").await);
    let vault = Script::new("vault", &format!("{} export class Safe {{}}", answering("'private'")))
        .object("SAFES", "Safe");
    owner.upload(&client(), &vault).await.unwrap();
    other.upload(&client(), &hello("mine")).await.unwrap();
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let kv = text(&result(&owner, "POST /storage/kv/namespaces", json!({ "title": "kv" })).await["id"]);
    let d1 = text(&result(&owner, "POST /d1/database", json!({ "name": "db" })).await["uuid"]);
    let queue = text(&result(&owner, "POST /queues", json!({ "queue_name": "jobs" })).await["queue_id"]);
    let function = text(&result(&owner, "GET /workers/workers/vault", Value::Null).await["id"]);
    let version =
        text(&result(&owner, "GET /workers/scripts/vault/versions", Value::Null).await["items"][0]["id"]);
    result(&owner, "POST /r2/buckets", json!({ "name": "files" })).await;
    succeed(&cluster, &["tenant", "domain", "grant", "owner", "*.eu.example.com"]).await;
    succeed(&cluster, &["tenant", "domain", "grant", "other", "*"]).await;
    result(&owner, "PUT /workers/scripts/vault/routes", json!([{ "pattern": "*.eu.example.com/a" }])).await;

    // The other's token, in the owner's account and at the operator's endpoints.
    assert_eq!(status(&Account { account_id: owner.account_id.clone(), ..other.clone() }).await, 403);
    let top = async |method, path: &str| {
        let request =
            client().request(method, format!("{}{path}", other.api_url)).bearer_auth(&other.api_token);
        Reply::to(request.json(&json!({ "name": "new" }))).await
    };
    assert_eq!(top(Method::GET, "/operator/tenants").await.status, 401);
    assert_eq!(top(Method::POST, "/operator/tenants/owner/grants").await.status, 401);
    assert_eq!(top(Method::POST, "/accounts").await.status, 401);
    assert_eq!(top(Method::GET, &format!("/zones/{}/workers/routes", owner.account_id)).await.status, 403);
    assert!(!top(Method::GET, "/accounts").await.ok().text().contains("owner"));

    // The owner's names and ids, in the other's account.
    let deployment = json!({ "versions": [{ "version_id": version, "percentage": 100 }] });
    for (request, body) in [
        ("GET /workers/scripts/vault/content/v2".to_owned(), Value::Null),
        (format!("GET /workers/scripts/{function}/settings"), Value::Null),
        (format!("DELETE /workers/workers/{function}"), Value::Null),
        (format!("POST /workers/scripts/{function}/tails"), json!({})),
        (format!("GET /workers/scripts/mine/versions/{version}"), Value::Null),
        (format!("GET /workers/scripts/mine/content/v2?version={version}"), Value::Null),
        ("POST /workers/scripts/mine/deployments".to_owned(), deployment),
        (format!("GET /storage/kv/namespaces/{kv}/keys"), Value::Null),
        (format!("DELETE /storage/kv/namespaces/{kv}"), Value::Null),
        ("PUT /r2/buckets/files/objects/a".to_owned(), json!("a")),
        (format!("POST /d1/database/{d1}/query"), json!({ "sql": "SELECT 1" })),
        (format!("POST /queues/{queue}/messages"), json!({ "body": "a" })),
        (format!("POST /queues/{queue}/consumers"), json!({ "script_name": "mine" })),
    ] {
        assert_eq!(send(&other, &request, body).await.status, 404, "{request}");
    }

    // Bindings, migrations and asset uploads.
    let transfer = |from: &str| json!({ "new_tag": "v1", "transferred_classes": [{ "from": "Safe", "from_script": from, "to": "Safe" }] });
    let thief = || {
        Script::new(
            "mine",
            &format!("{} export class Safe {{}}", answering("await (await env.X.fetch(request)).text()")),
        )
    };
    for script in [
        thief().binding(json!({ "name": "X", "type": "kv_namespace", "namespace_id": kv })),
        thief().binding(json!({ "name": "X", "type": "d1", "id": d1 })),
        thief().binding(json!({ "name": "X", "type": "r2_bucket", "bucket_name": "files" })),
        thief().binding(json!({ "name": "X", "type": "queue", "queue_name": queue })),
        thief().binding(json!({ "name": "X", "type": "durable_object_namespace", "class_name": "Safe", "script_name": "vault" })),
        thief().set("migrations", transfer("vault")),
        thief().set("migrations", transfer(&function)),
        thief().set("assets", upload_asset(&owner, "mine", "aa").await),
    ] {
        let refusal = other.upload(&client(), &script).await.unwrap_err();
        assert!(format!("{refusal:#}").contains("400 Bad Request"), "{refusal:#}");
    }
    other
        .upload(&client(), &thief().binding(json!({ "name": "X", "type": "service", "service": "vault" })))
        .await
        .unwrap();
    assert!(!cluster.host("mine.other.localhost").get("/").await.text().contains("private"));

    // A deploy grant takes the owner's id for one from another provider, and makes an empty namespace.
    send(&owner, &format!("PUT /storage/kv/namespaces/{kv}/values/key"), json!("private")).await.ok();
    let grants = client().post(format!("{}/operator/tenants/other/grants", other.api_url));
    let grant = api_result(grants.bearer_auth(&cluster.account.api_token)).await.unwrap();
    let granted = Account { api_token: text(&grant["token"]), ..other.clone() };
    assert_eq!(status(&Account { account_id: owner.account_id.clone(), ..granted.clone() }).await, 403);
    let binding = json!({ "name": "X", "type": "kv_namespace", "namespace_id": kv });
    granted
        .upload(&client(), &Script::new("mine", &answering("await env.X.get('key')")).binding(binding))
        .await
        .unwrap();
    assert_eq!(cluster.host("mine.other.localhost").get("/").await.text(), "null");

    // Hosts.
    for pattern in
        ["a.eu.example.com/b", "*.example.com/*", "vault.owner.localhost/*", "*.localhost/*", "*/*"]
    {
        let reply = send(&other, "PUT /workers/scripts/mine/routes", json!([{ "pattern": pattern }])).await;
        assert!(reply.status.is_client_error(), "{pattern}");
    }
    let domains =
        json!({ "override_existing_origin": true, "origins": [{ "hostname": "a.eu.example.com" }] });
    assert_eq!(send(&other, "PUT /workers/scripts/mine/domains/records", domains).await.status, 409);
    assert_eq!(cluster.host("a.eu.example.com").get("/a").await.text(), "private");
}

#[tokio::test]
async fn a_tenant_is_limited_suspended_and_deleted() {
    let cluster = Cluster::start(2).await;
    let first = create_tenant(&cluster, "acme").await;
    for arguments in [
        &["tenant", "create", "acme"][..],
        &["tenant", "create", "Not.A.Label"],
        &["tenant", "create", "x", "--region", "moon"],
    ] {
        assert!(!cluster.run(arguments).await.status.success(), "{arguments:?}");
    }
    let second = from_variables(&succeed(&cluster, &["tenant", "token", "create", "acme"]).await);
    succeed(&cluster, &["tenant", "token", "revoke", "acme", &first.api_token]).await;
    assert_eq!((status(&first).await, status(&second).await), (401, 200));
    assert_eq!(succeed(&cluster, &["tenant", "token", "list", "acme"]).await.lines().count(), 2);

    succeed(&cluster, &["tenant", "limits", "acme", "--functions", "1"]).await;
    second
        .upload(&client(), &hello("one").set("assets", upload_asset(&second, "one", "aa").await))
        .await
        .unwrap();
    assert!(
        format!("{:#}", second.upload(&client(), &hello("two")).await.unwrap_err()).contains("limit of 1")
    );

    let app = cluster.host("one.acme.localhost").via(1);
    succeed(&cluster, &["tenant", "suspend", "acme"]).await;
    assert!(succeed(&cluster, &["tenant", "list"]).await.contains("suspended"));
    assert_eq!(status(&second).await, 403);
    assert!(!app.get("/").await.status.is_success());
    succeed(&cluster, &["tenant", "resume", "acme"]).await;
    assert_eq!(app.get("/a.txt").await.ok().text(), "hi");

    succeed(&cluster, &["tenant", "delete", "acme"]).await;
    assert_eq!((status(&second).await, app.get("/").await.status.as_u16()), (401, 404));
    eventually("its files are gone", async || {
        (files(&cluster, &second.account_id).await + files(&cluster, "versions").await == 0).then_some(())
    })
    .await;
    let heir = create_tenant(&cluster, "acme").await;
    assert_eq!(result(&heir, "GET /workers/scripts", Value::Null).await, json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_objects_live_in_the_region_that_it_was_created_in() {
    const WHERE: &str = "export class Seat { fetch() { return new Response('held') } }
        export default { fetch: (request, env) => env.SEATS.getByName(request.url.at(-1)).fetch(request) }";
    let regions = ["north", "south"];
    let launches = regions.map(|region| Launch::default().env("LEASEHOLD_REGION", region));
    let fleet = Fleet::start_with(1, launches.into()).await;
    // Left to itself, the cluster would put these two in different regions.
    for (tenant, region) in [("first", "south"), ("second", "south"), ("third", "north")] {
        let created = succeeds(fleet.run(&["tenant", "create", tenant, "--region", region]).await, "");
        let script = Script::new("seats", WHERE).object("SEATS", "Seat");
        from_variables(&created).upload(&client(), &script).await.unwrap();
        let app = App::new(&format!("seats.{tenant}.localhost"), fleet.addresses());
        for seat in 0..4 {
            assert_eq!(app.via(seat % 2).get(&format!("/{seat}")).await.ok().text(), "held");
            let (tenant, name) = (format!("--tenant={tenant}"), format!("--name={seat}"));
            let found =
                succeeds(fleet.run(&["object", &tenant, "--namespace=Seat", &name, "--json"]).await, "");
            let found: Value = serde_json::from_str(&found).unwrap();
            assert_eq!((&found["region"], &found["open"]), (&json!(region), &json!(true)), "{tenant}");
        }
    }
}

#[tokio::test]
async fn the_sockets_of_a_suspended_or_deleted_tenant_close() {
    const SOCKET: &str = "export default { fetch() {
        const [client, server] = Object.values(new WebSocketPair());
        server.accept();
        setInterval(() => server.send('still here'), 100);
        return new Response(null, { status: 101, webSocket: client });
    } }";
    let cluster = Cluster::start(1).await;
    let mut bystander = cluster.deploy(Script::new("talk", SOCKET)).await.websocket("/").await;
    for action in ["suspend", "delete"] {
        create_tenant(&cluster, action).await.upload(&client(), &Script::new("talk", SOCKET)).await.unwrap();
        let mut socket = cluster.host(&format!("talk.{action}.localhost")).websocket("/").await;
        succeed(&cluster, &["tenant", action, action]).await;
        let closed = async { while let Some(Ok(_)) = socket.next().await {} };
        tokio::select! {
            closed = tokio::time::timeout(PATIENCE, closed) => closed.expect("the socket is still open"),
            () = async { while let Some(Ok(_)) = bystander.next().await {} } => panic!("another's socket closed"),
        }
    }
}

#[tokio::test]
async fn secrets_and_tokens_stay_out_of_sight() {
    const SECRET: &str = "q7Zp-unguessable-4kX9";
    let cluster = leasehold_testbed::Dev::nodes(1).env("LEASEHOLD_LOG", "debug").start().await;
    let account = create_tenant(&cluster, "acme").await;
    account.upload(&client(), &Script::new("shop", &answering("env.KEY"))).await.unwrap();
    let mut seen =
        send(&account, "PUT /workers/scripts/shop/secrets", json!({ "name": "KEY", "text": SECRET }))
            .await
            .ok()
            .text();
    assert_eq!(cluster.host("shop.acme.localhost").get("/").await.text(), SECRET);

    let latest =
        result(&account, "GET /workers/scripts/shop/versions", Value::Null).await["items"][0]["id"].take();
    for view in [
        "secrets",
        "settings",
        "content/v2",
        "deployments",
        &format!("versions/{}", latest.as_str().unwrap()),
    ] {
        seen += &send(&account, &format!("GET /workers/scripts/shop/{view}"), Value::Null).await.ok().text();
    }
    seen += &cluster.logs();
    for path in files_under(&cluster.minio.folder()) {
        seen += &String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default());
    }
    assert!(seen.contains("LHVN"), "the bucket's files were read");
    assert!(!seen.contains(SECRET) && !seen.contains(&account.api_token));
}

#[tokio::test]
async fn deploys_drop_no_request_and_leave_no_garbage() {
    let cluster = Cluster::start(3).await;
    let numbered = |number: usize| Script::new("shop", &answering(&number.to_string()));
    let account = &cluster.account;
    let app = cluster.deploy(numbered(0).set("assets", upload_asset(account, "shop", "aa").await)).await;
    let abandoned = upload_asset(account, "shop", "bb").await;
    let done = AtomicBool::new(false);
    let load = (0..6).map(async |client| {
        while !done.load(Ordering::Relaxed) {
            app.via(client % 3).get("/").await.ok();
        }
    });
    let deploys = async {
        for number in 1..=24 {
            cluster.deploy(numbered(number)).await;
            for node in 0..3 {
                assert_eq!(app.via(node).get("/").await.ok().text(), number.to_string());
            }
        }
        done.store(true, Ordering::Relaxed);
    };
    tokio::join!(join_all(load), deploys);

    succeed(&cluster, &["tenant", "sweep", "dev"]).await;
    let left = (
        files(&cluster, "versions").await,
        files(&cluster, "functions").await,
        files(&cluster, "assets").await,
    );
    assert_eq!(left, (20, 1, 0));
    assert!(account.upload(&client(), &numbered(25).set("assets", abandoned)).await.is_err());
}

#[tokio::test]
async fn racing_changes_through_different_nodes_all_count() {
    let cluster = Cluster::start(3).await;
    cluster.deploy(Script::new("shop", &answering("Object.keys(env).length"))).await;
    let file: Value = serde_json::from_slice(&std::fs::read(cluster.file()).unwrap()).unwrap();
    let put = (0..12).map(async |number| {
        let api_url = format!("{}/client/v4", file["nodes"][number % 3]["admin_url"].as_str().unwrap());
        let account = Account { api_url, ..cluster.account.clone() };
        result(
            &account,
            "PUT /workers/scripts/shop/secrets",
            json!({ "name": format!("S{number}"), "text": "x" }),
        )
        .await
    });
    join_all(put).await;
    assert_eq!(cluster.app("shop").get("/").await.text(), "12");
    succeed(&cluster, &["tenant", "sweep", "dev"]).await;
    assert_eq!((files(&cluster, "versions").await, files(&cluster, "functions").await), (13, 1));
}
