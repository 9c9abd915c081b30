//! A private network that is granted to one tenant.

use std::net::{IpAddr, SocketAddr};

use leasehold_testbed::{Fleet, Script, client, fails, own_ip, succeeds};
use tokio::net::TcpListener;

/// Asks the server in its path by `fetch`, and then on a socket.
const CALLER: &str = r#"
import { connect } from "cloudflare:sockets";
async function bySocket(server) {
    const socket = connect(server);
    await socket.writable.getWriter().write(new TextEncoder().encode("GET / HTTP/1.0\r\n\r\n"));
    return new Response(socket.readable);
}
export default { async fetch(request) {
    const server = new URL(request.url).pathname.slice(1);
    const reaches = (answer) => answer.then(async (it) => (await it.text()).endsWith("private")).catch(() => false);
    return Response.json([await reaches(fetch(`http://${server}/`)), await reaches(bySocket(server))]);
} }"#;

async fn serve(ip: IpAddr) -> SocketAddr {
    let listener = TcpListener::bind((ip, 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async || "private")).into_future());
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_is_open_only_to_its_tenant_and_only_while_it_is_granted() {
    let fleet = Fleet::start(1, 2).await;
    for name in ["acme", "other"] {
        let tenant = fleet.operator().tenant(&client(), name, None).await.unwrap();
        tenant.upload(&client(), &Script::new("caller", CALLER)).await.unwrap();
    }
    let assert_reaches = async |tenant: &str, server: SocketAddr, expected: bool| {
        let app = leasehold_testbed::App::new(&format!("caller.{tenant}.localhost"), fleet.addresses());
        for node in 0..2 {
            let answer = app.via(node).get(&format!("/{server}")).await.ok().json();
            assert_eq!(answer, serde_json::json!([expected, expected]), "{tenant} to {server}");
        }
    };
    let run =
        async |action: &str, network: &str| fleet.run(&["tenant", "network", action, "acme", network]).await;
    let (private, beside_node) = (serve(own_ip()).await, serve(fleet.nodes[0].ip).await);
    assert_reaches("acme", private, false).await;

    succeeds(run("grant", "127.0.0.0/8").await, "Granted");
    assert_reaches("acme", private, true).await;
    assert_reaches("other", private, false).await;
    assert_reaches("other", serve(fleet.outside).await, true).await;
    assert_reaches("acme", beside_node, false).await;
    succeeds(run("grant", &beside_node.ip().to_string()).await, "Granted");
    assert_reaches("acme", beside_node, true).await;

    // That leaves connections open, which the next `fetch` would use.
    assert_reaches("acme", private, true).await;
    succeeds(run("revoke", "127.0.0.0/8").await, "Revoked");
    assert_reaches("acme", private, false).await;

    fails(run("revoke", "127.0.0.0/8").await, "has no grant");
    fails(run("grant", "127.0.0.5/8").await, "127.0.0.5 for one address, or 127.0.0.0/8 for all");
    fails(run("grant", "127.0.0.5:80").await, "with no port");
    fails(run("grant", "::ffff:127.0.0.5").await, "as IPv4");
    let listed = succeeds(fleet.run(&["tenant", "network", "list", "acme"]).await, "");
    assert_eq!(listed.trim(), format!("{}/32", beside_node.ip()));
    succeeds(fleet.run(&["audit"]).await, "127.0.0.0");
}
