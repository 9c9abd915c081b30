//! Grants that are left in shared memory, with no request to the process.

use super::*;

/// A node whose process has been posted grants, for names of every length, until they have gone round its memory.
async fn posting() -> (Fleet, App) {
    let fleet = Fleet::start_with(1, vec![Default::default()]).await;
    let app = fleet.deploy(Script::new("carts", include_str!("posted.js")).object("CARTS", "Cart")).await;
    app.get_when_served("/first/stay").await;
    for number in 0.. {
        if fleet.metric(&fleet.nodes[0], "leasehold_object_orders_posted_total").await >= 30.0 {
            break;
        }
        assert!(number < 300, "grants are seldom posted");
        let repeats = number * 37 % 200;
        let answer = call(&app, format!("/{number}{}/whose", "%22%C3%A9%01".repeat(repeats))).await;
        assert_eq!(answer, format!("{number}{}", "\"é\u{1}".repeat(repeats)));
    }
    (fleet, app)
}

#[tokio::test]
async fn new_objects_that_are_called_together_each_know_their_name() {
    let (_fleet, app) = posting().await;
    let ask = async |number| assert_eq!(call(&app, format!("/n{number}/whose")).await, format!("n{number}"));
    futures::stream::iter(0..200).for_each_concurrent(20, ask).await;
}

#[tokio::test]
async fn a_new_object_is_served_just_after_another_has_exhausted_the_heap() {
    let (_fleet, app) = posting().await;
    assert!(call(&app, "/greedy/hoard").await.is_object());
    assert_eq!(call(&app, "/next/whose").await, "next");
}
