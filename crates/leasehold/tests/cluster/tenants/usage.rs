//! What tenants use, and their storage quotas. `conformance` has each service's part.

use futures::future::join_all;
use leasehold_testbed::{
    Account, App, Dev, Fleet, Launch, Minio, Script, api_result, client, eventually, exchange, fails,
    reqwest::Method, succeeds,
};
use serde_json::{Value, json};

async fn script(account: &Account) -> Script {
    let create = account.request(&client(), Method::POST, "/storage/kv/namespaces");
    let kv = api_result(create.json(&json!({"title": "items"}))).await.unwrap();
    let binding = json!({"type": "kv_namespace", "name": "KV", "namespace_id": kv["id"]});
    Script::new("shop", include_str!("usage.js")).object("BOX", "Box").binding(binding)
}

async fn total(account: &Account) -> Value {
    let report = api_result(account.request(&client(), Method::GET, "/usage?by=total&tenant=dev")).await;
    report.unwrap()["rows"][0].clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn usage_is_exact_and_outlives_its_nodes_and_its_tenant() {
    let minio = Minio::start().await;
    let apart = Launch::default().env("LEASEHOLD_LOG_BUCKET", minio.add_bucket("west"));
    let mut fleet = Fleet::empty(minio).started(1, vec![Launch::default(), apart]).await;
    let account = fleet.account().await;
    let app = fleet.deploy(script(&account).await).await;
    for count in 0..40 {
        assert_eq!(app.via(count % 2).get("/page").await.ok().text().len(), 1000);
    }
    let figures = |row: &Value| json!([row["requests"], row["egress_bytes"], row["operations"]]);
    let exact = json!([40, 40_000, {"kv": 80, "objects": 40}]);
    eventually("both nodes have saved", async || (figures(&total(&account).await) == exact).then_some(()))
        .await;
    let other = fleet.operator().tenant(&client(), "other", None).await.unwrap();
    assert_eq!(total(&other).await, Value::Null);

    fleet.nodes.iter().for_each(|node| node.destroy());
    fleet.replenish(1, 1).await;
    succeeds(fleet.run(&["tenant", "delete", "dev"]).await, "Deleted");
    let rows: Value =
        serde_json::from_slice(&fleet.run(&["usage", "--by=total", "--json"]).await.stdout).unwrap();
    assert_eq!((figures(&rows[0]), &rows[0]["tenant"]), (exact, &json!("dev")));
    assert!(rows[0]["cpu_microseconds"].as_u64() > Some(1000), "{rows}");
    let id = rows[0]["account_id"].as_str().unwrap();
    succeeds(fleet.run(&["usage", "--by=total", "--tenant", id]).await, "dev     40  ");
    fails(fleet.run(&["usage", "--tenant=nobody"]).await, "there is no tenant");
    fails(fleet.run(&["usage", "--since=1h", "--until=2h"]).await, "must start before it ends");
    fails(fleet.run(&["usage", "--since=100d"]).await, "at most 93 days");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_to_the_s3_api_is_an_operation_and_no_functions_request() {
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(script(&cluster.account).await).await;
    let s3 = App::new(&app.host.replacen("shop", "r2-storage", 1), vec![app.address()]);
    assert!(s3.get("/files/logo").await.status.is_client_error());
    app.get("/page").await.ok();
    // An answer's bytes are counted after its request.
    let has_page = |row: &Value| {
        row["operations"]["r2"] == 1 && row["requests"] != 0 && row["egress_bytes"].as_u64() > Some(1000)
    };
    let row =
        eventually("both are saved", async || Some(total(&cluster.account).await).filter(has_page)).await;
    assert_eq!(row["requests"], 1, "{row}");
}

#[tokio::test(flavor = "multi_thread")]
async fn egress_has_sockets_and_outbound_requests() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, sink) =
        (listener.local_addr().unwrap(), axum::Router::new().fallback(async |_: String| ()));
    tokio::spawn(axum::serve(listener, sink).into_future());
    let cluster = Dev::nodes(1).arg("--allow-outbound=127.0.0.1/32").start().await;
    let app = cluster.deploy(script(&cluster.account).await).await;
    let kilobytes = async || total(&cluster.account).await["egress_bytes"].as_u64().unwrap() / 1000;
    exchange(&mut app.websocket("/").await).await.unwrap();
    eventually("the message is counted", async || (kilobytes().await == 50).then_some(())).await;
    app.get(&format!("/send/{address}")).await.ok();
    assert_eq!(kilobytes().await, 120);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_refuses_growth_through_a_failover_until_enough_is_deleted() {
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(script(&fleet.account().await).await).await;
    for path in
        ["/box/large/fill/30", "/box/doomed/fill/5", "/box/small/note", "/put/100/30000", "/put/1/1000000"]
    {
        app.get(path).await.ok();
    }
    let until = async |fleet: &Fleet, state: &str| {
        let has_it =
            async || succeeds(fleet.run(&["tenant", "list"]).await, "").contains(state).then_some(());
        eventually(state, has_it).await;
    };
    assert!(!fleet.run(&["tenant", "limits", "dev", "--storage-mb=0"]).await.status.success());
    succeeds(fleet.run(&["tenant", "limits", "dev", "--storage-mb=3"]).await, "STORAGE MB");
    until(&fleet, "over quota").await;
    let stored = total(&fleet.account().await).await["stored_bytes"].take();
    let tenths = ["objects", "kv"].map(|service| stored[service].as_u64().unwrap() / 100_000);
    assert!(matches!(tenths, [35..=36, 40..=49]), "{stored}");

    fleet.nodes[0].destroy();
    fleet.replenish(1, 2).await;
    let app = fleet.app("shop");
    assert_eq!(app.get_when_served("/box/large/count").await.json(), 30);
    for path in ["/put/1/10", "/put/1/500000"] {
        assert!(app.get(path).await.text().contains("over its storage quota"));
    }
    let refused = (0..8).map(async |caller| {
        for number in 0..20 {
            assert_eq!(app.get(&format!("/box/new-{caller}-{number}/note")).await.status, 500);
        }
    });
    let served = (0..8).map(async |_| {
        for _ in 0..20 {
            app.get("/box/small/note").await.ok();
            app.get("/box/doomed/count").await.ok();
        }
    });
    tokio::join!(join_all(refused), join_all(served));
    assert_eq!(app.get("/box/large/fill/31").await.status, 500);
    for (name, count) in [("large", 30), ("new-0-0", 0)] {
        assert_eq!(app.get(&format!("/box/{name}/count")).await.ok().json(), count);
    }

    for path in [
        "/box/large/trim/29",
        "/box/large/fill/20",
        "/box/large/startOver",
        "/box/doomed/startOver",
        "/delete/100/30000",
    ] {
        app.get(path).await.ok();
    }
    until(&fleet, "active").await;
    app.get_when_served("/box/large/fill/30").await;
    succeeds(fleet.run(&["tenant", "limits", "dev", "--storage-mb=2"]).await, "");
    until(&fleet, "over quota").await;
    succeeds(fleet.run(&["tenant", "limits", "dev", "--storage-mb=none"]).await, "active");
    app.get("/put/1/10").await.ok();
}
