//! A mistake gets a message that names its cause, and harms nothing.

use std::net::TcpListener;
use std::process::Command;

use leasehold_check::apps;
use leasehold_testbed::{
    Child, Cluster, Minio, Network, Scratch, StoreProxy, Treatment, eventually, fails, own_ip, tools,
};

/// Runs `leasehold dev`, which must fail and leave nothing running, and gives what it printed.
async fn refusal(minio: &Minio, configure: impl FnOnce(&mut Command) -> &mut Command) -> String {
    let scratch = Scratch::default();
    let mut command = Command::new(tools::leasehold());
    command.args(["dev", "--data"]).arg(scratch.join("dev")).envs(minio.variables());
    let mut dev = Child::spawn(configure(&mut command), &scratch.join("dev.log"));
    let mut family = Vec::new();
    let status = eventually("dev gives up", async || {
        family.extend(dev.process.family());
        dev.exit_status()
    })
    .await;
    assert_eq!(status.code(), Some(1));
    assert!(!scratch.join("dev/cluster.json").exists());
    for process in family {
        process.ended().await;
    }
    std::fs::read_to_string(scratch.join("dev.log")).unwrap()
}

#[tokio::test]
async fn a_missing_bucket() {
    let message =
        refusal(&Minio::start().await, |dev| dev.args(["--port=0", "--bucket=s3://absent/cluster"])).await;
    assert!(message.contains("s3://absent") && message.contains("does not exist"), "{message}");
}

#[tokio::test]
async fn a_store_that_ignores_conditional_puts() {
    let minio = Minio::start().await;
    let store = StoreProxy::new(&minio, Network::default());
    store.treat(|_| Treatment::IgnoreCondition);
    let (endpoint, _serving) = store.endpoint(own_ip()).await;
    let message = refusal(&minio, |dev| {
        dev.args(["--port=0", "--bucket", &minio.url()]).env("AWS_ENDPOINT_URL", endpoint)
    })
    .await;
    assert!(message.contains("If-None-Match") || message.contains("conditional"), "{message}");
    let left: Vec<_> = minio.list().await.into_iter().filter(|(key, _)| !key.contains("/probes/")).collect();
    assert_eq!(left, []);
}

#[tokio::test]
async fn a_port_in_use() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    let message = refusal(&Minio::start().await, |dev| dev.args(["--nodes=1", "--port", &port])).await;
    assert!(message.contains(&port) && message.contains("in use"), "{message}");
}

#[tokio::test]
async fn a_broken_script_leaves_the_old_version_and_its_data_serving() {
    let cluster = Cluster::start(2).await;
    let app = cluster.deploy(apps::probes("probes")).await;
    assert_eq!(app.post("/counters/a", "").await.ok().text(), "1");

    let config = r#"{"name": "probes", "main": "index.js", "compatibility_date": "2026-04-01"}"#;
    let throws = "export class Counter {}; export class Register {}; export default {}; throw new Error('no such venue');";
    for (code, cause) in [("export default { fetch( }", "index.js:1"), (throws, "no such venue")] {
        let project = Scratch::with_files(&[("wrangler.jsonc", config), ("index.js", code)]);
        fails(cluster.run(&["deploy", project.path().to_str().unwrap()]).await, cause);
    }
    assert_eq!(app.via(1).post("/counters/a", "").await.ok().text(), "2");
}
