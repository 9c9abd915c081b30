//! A node that is cut off from the cluster still hears clients, and has an old map and an old catalog.

use futures::join;
use leasehold_testbed::{Cut, Fleet, Script, eventually};
use serde_json::json;

/// Does one thing to each of many entries, and answers with how many were found.
const CACHER: &str = "export default { async fetch(request) {
    const verb = new URL(request.url).pathname.slice(1);
    const page = () => new Response('old', { headers: { 'cache-control': 'max-age=3600' } });
    const one = (url) => (verb === 'put' ? caches.default.put(url, page()) : caches.default[verb](url));
    const urls = Array.from({ length: 32 }, (_, index) => `https://example.com/${index}`);
    const found = await Promise.all(urls.map((url) => one(url).catch(() => {})));
    return Response.json(found.filter(Boolean).length);
} }";

#[tokio::test(flavor = "multi_thread")]
async fn it_serves_no_cache_entry_that_was_deleted_elsewhere() {
    // Alone, it owns every entry.
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(Script::new("cacher", CACHER)).await;
    let found = async |verb| app.get(verb).await.ok().json();
    let filled = async || {
        found("/put").await;
        (found("/match").await == 32).then_some(())
    };
    eventually("the entries are kept", filled).await;

    // With no lease, its log can still show that it is the owner.
    fleet.coordinators[0].pause();
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    assert_eq!(found("/match").await, 32);

    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[fleet.coordinators[0].ip, leasehold_testbed::STORE]);
    fleet.coordinators[0].resume();
    let heir = fleet.add_node(Default::default()).await.ip;
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[heir]);
    fleet.ready().await;
    let has_all = async || fleet.shards_of(&fleet.nodes[0]).await.is_none().then_some(());
    eventually("the first node has been replaced", has_all).await;
    fleet.app("cacher").via(1).get_when_served("/delete").await;
    assert_eq!(join!(found("/match"), found("/delete")), (json!(0), json!(0)));
}
