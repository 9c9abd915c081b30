//! One tenant takes all that it can of what a node's tenants share.

use leasehold_testbed::{Fleet, Launch};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::*;

/// The other tenant's function.
async fn neighbour(fleet: &Fleet, script: Script) -> App {
    let account = fleet.operator().tenant(&client(), "other", None).await.unwrap();
    account.upload(&client(), &script).await.unwrap();
    App::new(&format!("{}.other.localhost", script.name), fleet.addresses())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_whose_clients_stay_connected_leaves_connections_for_another() {
    // Such a node has room for 679 clients.
    let fleet = Fleet::start_with(1, vec![Launch::inside(&["prlimit", "--nofile=300"])]).await;
    let hello = || Script::new("hello", "export default { fetch: () => new Response('hello') }");
    let (app, other) = (fleet.deploy(hello()).await, neighbour(&fleet, hello()).await);
    app.get_when_served("/").await;

    let mut clients = Vec::new();
    let mut refused = loop {
        let (mut client, mut status) = (TcpStream::connect(app.address()).await.unwrap(), [0; 12]);
        client.write_all(format!("GET / HTTP/1.1\r\nhost: {}\r\n\r\n", app.host).as_bytes()).await.unwrap();
        let answer = timeout(Duration::from_secs(30), client.read_exact(&mut status)).await;
        answer.expect("the node accepts nobody").unwrap();
        if &status != b"HTTP/1.1 200" {
            break client;
        }
        clients.push(client);
    };
    let mut refusal = String::new();
    refused.read_to_string(&mut refusal).await.unwrap();
    assert!(refusal.contains("too many connections") && clients.len() > 500, "{} {refusal}", clients.len());
    assert_eq!(other.get_when_served("/").await.text(), "hello");

    drop(clients);
    App::new(&app.host, fleet.addresses()).get_when_served("/").await;
}
