//! The Cache API while nodes can't reach each other.

use leasehold_testbed::{App, Cut, Fleet, Script, eventually, expected_failure};

/// Puts its path under each of many keys, or counts those that are still old.
const CODE: &str = "export default { async fetch({ url }) {
  const text = new URL(url).pathname;
  const put = (key) => caches.default.put(key, new Response(text, { headers: { 'cache-control': 'max-age=3600' } }));
  const isOld = async (key) => (await (await caches.default.match(key))?.text()) === '/old';
  const keys = Array.from({ length: 16 }, (_, key) => `http://cache/${key}`);
  return Response.json((await Promise.all(keys.map(text === '/' ? isOld : put))).filter(Boolean).length);
} }";

/// Replaces entries through a node that can't reach their owner. Gives the function as the owner serves it.
async fn put_across_a_cut(fleet: &Fleet, before: impl AsyncFnOnce(App)) -> App {
    let app = fleet.deploy(Script::new("cacher", CODE)).await;
    let is_filled = async || {
        app.get_when_served("/old").await;
        (app.get_when_served("/").await.json() == 16).then_some(())
    };
    eventually("the entries are kept", is_filled).await;
    let shards = futures::future::join_all(fleet.nodes.iter().map(|node| fleet.shards_of(node))).await;
    let owner = (0..shards.len()).max_by_key(|node| shards[*node]).unwrap();
    let other = (owner + 1) % shards.len();

    // A leader would take the shards from one of them, and their entries with them.
    fleet.coordinators[0].pause();
    before(app.via(other)).await;
    fleet.network.cut(fleet.nodes[owner].ip, Cut::Both, &[fleet.nodes[other].ip]);
    app.via(other).get_when_served("/new").await;
    app.via(owner)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_that_cannot_reach_its_node_does_not_leave_the_old_entry_to_be_served() {
    let fleet = Fleet::start(1, 3).await;
    assert_eq!(put_across_a_cut(&fleet, async |_| {}).await.get_when_served("/").await.json(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_with_no_way_at_all_to_its_node_returns_and_leaves_no_old_entry() {
    let fleet = Fleet::start(1, 2).await;
    let app = put_across_a_cut(&fleet, async |_| {}).await;
    let during = app.get_when_served("/").await.json();
    fleet.network.heal();
    eventually("they are gone", async || (app.get_when_served("/").await.json() == 0).then_some(())).await;
    expected_failure("served during", async { assert_eq!(during, 0, "they were served during the cut") })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn puts_that_worked_with_no_lease_leave_room_to_mend_one_that_failed() {
    let fleet = Fleet::start(1, 2).await;
    let crowd = async |app: App| {
        // The lease runs out.
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        for _ in 0..4096 / 16 {
            app.get_when_served("/old").await;
        }
    };
    let app = put_across_a_cut(&fleet, crowd).await;
    fleet.network.heal();
    eventually("they are gone", async || (app.get_when_served("/").await.json() == 0).then_some(())).await;
}
