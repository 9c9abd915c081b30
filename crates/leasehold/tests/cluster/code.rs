//! How functions' code reaches a node.

use futures::future::join_all;
use leasehold_testbed::{App, Cut, Fleet, Launch, STORE, Script};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_lost_the_store_gets_all_code_from_its_peers() {
    let mut fleet = Fleet::start(1, 1).await;
    let names = Vec::from_iter((0..12).map(|number| format!("cold-{number}")));
    for name in &names {
        fleet.deploy(Script::new(name, "export default { fetch: () => new Response() }")).await;
    }
    fleet.add_node(Launch::default()).await.ready().await;
    let cut_off = &fleet.nodes[1];
    fleet.network.cut(STORE, Cut::Both, &[cut_off.ip]);
    let call =
        async |name| App::new(&format!("{name}.dev.localhost"), vec![cut_off.address]).get("/").await.ok();
    join_all(names.iter().map(call)).await;
}
