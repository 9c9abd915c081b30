//! The store's address leads to an empty store, while connections that were open stay with the right one.

use std::time::{Duration, Instant};

use futures::future::join_all;
use leasehold_testbed::{Fleet, Minio, Script, Treatment, expected_at_times};
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn stateless_requests_are_served_when_the_stores_address_moves() {
    let (fleet, empty) = tokio::join!(Fleet::start(3, 3), Minio::start());
    let hello = fleet.deploy(Script::new("hello", "export default { fetch: () => new Response() }")).await;
    let carts = fleet
        .deploy(Script::new("carts", include_str!("../objects/overload.js")).object("CARTS", "Cart"))
        .await;
    for node in 0..3 {
        hello.via(node).get_when_served("/").await;
    }
    carts.get_when_served("/add/0/20").await;
    let (moved, address) = (Instant::now(), empty.address);
    fleet.store.treat(move |request| match request.connected > moved {
        true => Treatment::Divert(address),
        // So that the old connections are too few.
        false => Treatment::Delay(Duration::from_millis(100)),
    });
    let write = join_all((0..20).map(async |cart| {
        loop {
            carts.get(&format!("/add/{cart}/1")).await;
            sleep(Duration::from_millis(50 + cart * 7)).await;
        }
    }));
    let ask = join_all((0..3).map(async |node| {
        while moved.elapsed() < Duration::from_secs(20) {
            let reply = hello.via(node).get("/").await;
            assert_ne!(reply.status, 503, "a stateless request was refused: {}", reply.text());
            reply.ok();
            sleep(Duration::from_millis(100)).await;
        }
    }));
    let watch = async {
        tokio::select! { _ = write => {}, _ = ask => {} }
    };
    expected_at_times("was refused: This node is cut off", watch).await;
}
