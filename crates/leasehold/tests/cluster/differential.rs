//! Runs the suites in `tests/differential` on stock workerd and on a cluster, and compares.
//! `tests/differential/README.md` says how to add to them.

use std::{fs, net::SocketAddr, path::Path, process::Command};

use futures::future::join_all;
use leasehold_runtime::Tools;
use leasehold_testbed::{
    App, Child, Cluster, Dev, Scratch, Script, api_result, client, eventually, free_address, tools,
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
};

const NODES: usize = 3;

#[tokio::test]
async fn objects() {
    compare(&Cluster::start(NODES).await, "objects").await;
}

#[tokio::test]
async fn objects_on_one_node() {
    compare(&Dev::nodes(NODES).whole().start().await, "objects").await;
}

#[tokio::test]
async fn functions_on_one_node() {
    compare(&Dev::nodes(NODES).whole().start().await, "functions").await;
}

#[tokio::test]
async fn functions() {
    compare(&Cluster::start(NODES).await, "functions").await;
}

#[tokio::test]
async fn services() {
    compare(&Cluster::start(NODES).await, "services").await;
}

#[tokio::test]
async fn services_on_one_owner() {
    compare(&Dev::nodes(NODES).whole().start().await, "services").await;
}

#[tokio::test]
async fn workflows() {
    compare(&Cluster::start(NODES).await, "workflows").await;
}

#[tokio::test]
async fn secrets() {
    let (cluster, large) = (Cluster::start(NODES).await, "é".repeat(32 << 10));
    let secrets = [("ODD_SECRET", "\u{feff} sé\r\n\"🎫\"\n"), ("LARGE_SECRET", &large), ("EMPTY_SECRET", "")];
    crate::services::secrets_store::stock(&cluster.account, &secrets).await;
    compare_with(&cluster, "secrets", |stock| stock.envs(secrets), "").await;
}

#[tokio::test]
async fn loader() {
    compare(&Cluster::start(NODES).await, "loader").await;
}

#[tokio::test]
async fn dispatch() {
    let cluster = Cluster::start(NODES).await;
    let create = cluster.account.request(&client(), reqwest::Method::POST, "/workers/dispatch/namespaces");
    api_result(create.json(&json!({ "name": "users" }))).await.unwrap();
    let user = Script::new("user", include_str!("../differential/dispatch/user.js")).in_namespace("users");
    cluster.account.upload(&client(), &user.set("compatibility_date", json!("2026-06-01"))).await.unwrap();
    compare(&cluster, "dispatch").await;
}

#[tokio::test]
async fn turns() {
    compare(&Cluster::start(1).await, "turns").await;
}

#[tokio::test]
async fn turns_at_an_old_date() {
    compare(&Cluster::start(1).await, "old-turns").await;
}

#[tokio::test]
async fn urls_at_an_old_date() {
    compare(&Cluster::start(1).await, "old-urls").await;
}

#[tokio::test]
async fn code() {
    compare(&Cluster::start(NODES).await, "code").await;
}

#[tokio::test]
async fn classic() {
    compare(&Cluster::start(NODES).await, "classic").await;
}

/// The stock workerd is also the outside server that both sides call.
#[tokio::test]
async fn traffic() {
    let sockets = ["web", "secureWeb", "tcp", "tls"].map(|name| (name, free_address()));
    let hosts = sockets.map(|(_, address)| address.ip().to_string());
    let (certified, files) = (rcgen::generate_simple_self_signed(hosts).unwrap(), Scratch::default());
    files.write("origin.crt", certified.cert.pem());
    files.write("origin.key", certified.signing_key.serialize_pem());
    let authority = files.join("origin.crt").display().to_string();
    let dev = Dev::nodes(NODES).arg("--allow-outbound=127.0.0.0/8").env("LEASEHOLD_OUTBOUND_CA", &authority);

    let starttls = starttls_before(sockets[3].1).await;
    let sockets = sockets.map(|(name, address)| format!("{name}={address}"));
    let mut arguments: Vec<_> = sockets.iter().map(|socket| format!("--socket-addr={socket}")).collect();
    arguments.push(format!("--import-path={}", files.path().display()));
    let query = format!("{}&starttls={starttls}&closed={}", sockets.join("&"), free_address());
    compare_with(&dev.start().await, "traffic", |stock| stock.args(arguments), &query).await;
}

/// Listens beside a TLS server, and passes each connection to it after echoing `STARTTLS`.
async fn starttls_before(server: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind((server.ip(), 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                let command = client.read_u64().await?;
                client.write_u64(command).await?;
                copy_bidirectional(&mut client, &mut TcpStream::connect(server).await?).await
            });
        }
    });
    address
}

/// Every case runs once through each node, and as often on stock workerd. A case names the same
/// objects each time, so in two runs of three the caller and the owner are apart.
pub async fn compare(cluster: &Cluster, suite: &str) {
    compare_with(cluster, suite, |stock| stock, "").await;
}

/// Each case's URL gets `query`, and as `front` the address that it was asked through.
async fn compare_with(
    cluster: &Cluster,
    suite: &str,
    prepare_stock: impl FnOnce(&mut Command) -> &mut Command,
    query: &str,
) {
    let folder = tools::repository("crates/leasehold/tests/differential").join(suite);
    let (stock, ()) = tokio::join!(Stock::start(&folder, prepare_stock), deploy(cluster, &folder));
    let (ours, theirs) =
        (cluster.app(suite), App::new(&format!("{suite}.dev.localhost"), vec![stock.address]));
    let cases: Vec<String> = serde_json::from_value(theirs.get("/cases").await.ok().json()).unwrap();
    assert!(!cases.is_empty());

    let mut faults = Vec::new();
    for node in (0..cluster.nodes.len()).cycle().take(NODES) {
        let run = async |case: &String| {
            let ask =
                async |app: &App| app.get(&format!("/run/{case}?front={}&{query}", app.address())).await;
            let ours = ours.via(node);
            let (ours, theirs) = tokio::join!(ask(&ours), ask(&theirs));
            let [ours, theirs] = [ours, theirs].map(|reply| {
                serde_json::from_slice(&reply.body).unwrap_or_else(|_| Value::from(reply.text()))
            });
            fault(&ours, &theirs).map(|fault| format!("{case} (node {node}): {fault}"))
        };
        faults.extend(join_all(cases.iter().map(run)).await.into_iter().flatten());
    }
    println!("{suite}: {} cases", cases.len());
    assert!(faults.is_empty(), "{} runs differ:\n{}", faults.len(), faults.join("\n"));
}

fn fault(ours: &Value, stock: &Value) -> Option<String> {
    let (Some(value), Some(stock_value)) = (ours.get("value"), stock.get("value")) else {
        return Some(format!("didn't finish\n    stock: {stock}\n  cluster: {ours}"));
    };
    match ours.get("expected") {
        None if value != stock_value => Some(format!("\n    stock: {stock_value}\n  cluster: {value}")),
        Some(expected) if value != expected => Some(format!("\n expected: {expected}\n  cluster: {value}")),
        Some(_) if value == stock_value => Some("is marked as different, but is the same".into()),
        _ => None,
    }
}

/// Deploys the projects in the suite's subfolders, and then the suite's own.
async fn deploy(cluster: &Cluster, folder: &Path) {
    let mut projects: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    projects.sort();
    projects.push(folder.to_owned());
    for project in projects.iter().filter(|project| project.join("wrangler.json").is_file()) {
        cluster.deploy_project(project).await;
    }
}

/// The pinned workerd on its own.
struct Stock {
    address: SocketAddr,
    _process: Child,
    _scratch: Scratch,
}

impl Stock {
    async fn start(folder: &Path, prepare: impl FnOnce(&mut Command) -> &mut Command) -> Self {
        let (tools, scratch, address) =
            (Tools::new(Tools::default_cache()), Scratch::default(), free_address());
        let mut command = Command::new(tools.workerd().await.unwrap());
        command.args([
            "serve",
            "--experimental",
            "--multithreaded=off",
            &format!("--socket-addr=http={address}"),
        ]);
        prepare(&mut command);
        let native = folder.join("workerd.capnp");
        if native.is_file() {
            command.arg(native);
        } else {
            let wrangler = tools.wrangler().await.unwrap();
            let packages = wrangler.ancestors().find(|path| path.ends_with("node_modules")).unwrap();
            command.env("WORKERD_ESBUILD", packages.join(".bin/esbuild"));
            command.arg("--data-dir").arg(scratch.join("data")).arg(folder.join("wrangler.json"));
        }
        let mut process = Child::spawn(command.current_dir(scratch.path()), &scratch.join("stock.log"));
        eventually("stock workerd listens", async || {
            assert_eq!(process.exit_status(), None, "stock workerd ended");
            TcpStream::connect(address).await.ok()
        })
        .await;
        Self { address, _process: process, _scratch: scratch }
    }
}
