//! Apps built on published libraries work with their own clients, through the loss of their object's node.
//! The apps and their clients are in tests/apps.

use std::{path::Path, process::Stdio};

use leasehold_testbed::{Cluster, Dev, NodeProcess, Scratch, eventually, tools};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

/// A node makes a folder for each process that hosts objects.
fn hosts_objects(node: &&NodeProcess) -> bool {
    std::fs::read_dir(node.data_dir.join("objects")).unwrap().any(|entry| entry.unwrap().path().is_dir())
}

async fn survives(app: &str, object: &str) {
    run_client(app, "client.js", object, async |_, _, owner| owner.destroy()).await;
}

async fn stays_connected(app: &str, object: &str) {
    let deploy_and_drain = async |cluster: &Cluster, project: &Path, owner: &NodeProcess| {
        cluster.deploy_project(project).await;
        owner.terminate().await;
    };
    run_client(app, "staying.js", object, deploy_and_drain).await;
}

/// A GET of `object` wakes the one object that the client uses.
async fn run_client(
    app: &str,
    client: &str,
    object: &str,
    lose: impl AsyncFn(&Cluster, &Path, &NodeProcess),
) {
    let project = tools::repository("crates/leasehold/tests/apps").join(app);
    let cluster = Dev::nodes(3).arg(&project).start().await;
    cluster.app(app).get(object).await.ok();
    let (owners, others): (Vec<_>, Vec<_>) = cluster.nodes.iter().partition(hosts_objects);
    let [owner] = owners[..] else { panic!("{} nodes host objects", owners.len()) };

    let mut command = tokio::process::Command::new(tools::node24());
    command.arg(project.join(client)).args(others.iter().map(|node| node.address.to_string()));
    let mut client = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut said = BufReader::new(client.stdout.take().unwrap()).lines();
    assert_eq!(said.next_line().await.unwrap().as_deref(), Some("lose the owner"));
    assert!(!others.iter().any(hosts_objects), "the object has moved");
    lose(&cluster, &project, owner).await;
    client.stdin.as_mut().unwrap().write_all(b"lost\n").await.unwrap();
    assert!(eventually("the client ends", async || client.try_wait().unwrap()).await.success());
}

#[tokio::test]
async fn codemode() {
    survives("codemode", "/").await;
}

#[tokio::test]
async fn hono() {
    survives("hono", "/lists/main").await;
}

#[tokio::test]
async fn itty_router() {
    survives("itty-router", "/main/").await;
}

#[tokio::test]
async fn partyserver() {
    survives("partyserver", "/parties/room/main").await;
}

#[tokio::test]
async fn y_partyserver() {
    survives("y-partyserver", "/parties/page/main").await;
}

#[tokio::test]
async fn agents() {
    survives("agents", "/agents/planner/main").await;
}

#[tokio::test]
async fn partyservers_clients_stay_connected_through_a_deploy_and_a_drain() {
    stays_connected("partyserver", "/parties/room/main").await;
}

#[tokio::test]
async fn an_agents_clients_stay_connected_through_a_deploy_and_a_drain() {
    stays_connected("agents", "/agents/planner/main").await;
}

#[tokio::test]
async fn a_build_command_finds_the_programs_of_the_projects_packages() {
    let workspace = Scratch::default();
    std::fs::create_dir_all(workspace.join("node_modules/.bin")).unwrap();
    std::os::unix::fs::symlink(tools::on_path("cp").unwrap(), workspace.join("node_modules/.bin/bundle"))
        .unwrap();
    workspace.write("app/source.js", "export default { fetch: () => new Response('built') }");
    let build = json!({"command": "bundle source.js built.js"});
    let config =
        json!({"name": "app", "main": "built.js", "compatibility_date": "2026-01-01", "build": build});
    workspace.write("app/wrangler.json", config.to_string());
    let cluster = Dev::nodes(1).arg(workspace.join("app")).start().await;
    assert_eq!(cluster.app("app").get("/").await.ok().text(), "built");
}
