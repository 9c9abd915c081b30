//! A node's wall clock is wrong, and nothing that lasts comes of it.

use std::time::{Duration, Instant};

use leasehold_testbed::{Fleet, Launch, Minio, Treatment, eventually, expected_failure, reqwest::Method};
use serde_json::json;

use super::{Shop, attempt};
use crate::faults::local::{with_clock_shifted_in_steps, with_shifted_clock};

#[tokio::test(flavor = "multi_thread")]
async fn an_hour_ahead_expires_no_key_and_holds_no_message() {
    let (folder, shifted) = with_shifted_clock();
    let shop = Shop::on(Fleet::start_with(1, vec![shifted]).await).await;
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    shop.run(0, "call", json!(["KV", "put", "session", "open", {"expirationTtl": 1800}])).await;
    shop.run(0, "queueWrite", json!([1])).await;

    folder.write("hours", [0; 2]);
    let app = shop.app(0);
    let set_right = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        folder.write("hours", [0; 1]);
    };
    let (listed, sent, ()) = tokio::join!(
        attempt(&app, "call", json!(["KV", "list", {"prefix": "session"}])),
        attempt(&app, "call", json!(["QUEUE", "send", {"id": 2}, {"delaySeconds": 1}])),
        set_right,
    );
    assert_eq!(listed.unwrap()["keys"][0]["name"], "session");
    sent.unwrap();
    assert_eq!(shop.run(0, "call", json!(["KV", "get", "session"])).await, "open");
    let arrived = async || (shop.run(0, "queueAudit", json!([])).await == json!([1, 2])).then_some(());
    eventually("both messages arrive", arrived).await;
}

/// A key and a message that have five minutes to live are written on one node, and read on its heir.
async fn outlive_a_change_of_clock(first: Launch, heir: Launch, store: Treatment) {
    let mut shop = Shop::on(Fleet::start_with(1, vec![first]).await).await;
    let settings = json!({"settings": {"message_retention_period": 300}});
    shop.api(Method::PATCH, &format!("/queues/{}", shop.queue), settings).await;
    shop.run(0, "call", json!(["KV", "put", "session", "open", {"expirationTtl": 300}])).await;
    shop.run(0, "queueWrite", json!([1])).await;
    shop.run(0, "call", json!(["QUEUE", "send", {"id": 2}, {"delaySeconds": 290}])).await;

    shop.fleet.nodes[0].destroy();
    shop.fleet.store.treat(move |_| store);
    shop.fleet.add_node(heir).await;
    shop.fleet.ready().await;
    shop.account = shop.fleet.account().await;
    assert_eq!(
        shop.run(0, "call", json!(["KV", "get", "session"])).await,
        "open",
        "the key has expired early"
    );
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    let arrived = async || (shop.run(0, "queueAudit", json!([])).await == json!([1])).then_some(());
    eventually("the message arrives", arrived).await;
    // Had the delayed one been due, it would have been handed out before this.
    shop.run(0, "queueWrite", json!([3])).await;
    let arrived = async || (shop.run(0, "queueAudit", json!([])).await == json!([1, 3])).then_some(());
    eventually("only the messages with no delay arrive", arrived).await;
}

/// The store would refuse a node that is 15 minutes out.
const TEN_MINUTES: u32 = 600;
/// A clock that is in doubt is checked again within this.
const ANOTHER_CHECK: Duration = Duration::from_secs(6);

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_ahead_expires_nothing_early() {
    let (folder, ahead) = with_clock_shifted_in_steps(TEN_MINUTES);
    folder.write("hours", [0; 2]);
    outlive_a_change_of_clock(Launch::default(), ahead, Treatment::Pass).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_node_that_starts_behind_writes_has_its_whole_life() {
    let (folder, behind) = with_clock_shifted_in_steps(TEN_MINUTES);
    folder.write("hours", [0; 0]);
    outlive_a_change_of_clock(behind, Launch::default(), Treatment::Pass).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_whose_clock_has_gone_ahead_makes_nothing_early() {
    let ahead = Treatment::Misdate("Thu, 01 Jan 2099 00:00:00 GMT");
    outlive_a_change_of_clock(Launch::default(), Launch::default(), ahead).await;
}

fn ten_minutes_ahead() -> Treatment {
    let ahead = jiff::Timestamp::now() + Duration::from_secs(TEN_MINUTES.into());
    Treatment::Misdate(ahead.strftime("%a, %d %b %Y %H:%M:%S GMT").to_string().leak())
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_that_are_all_fast_together_expire_no_key() {
    let (folder, ahead) = with_clock_shifted_in_steps(TEN_MINUTES);
    folder.write("hours", [0; 2]);
    let outlives = outlive_a_change_of_clock(Launch::default(), ahead, ten_minutes_ahead());
    expected_failure("the key has expired early", outlives).await;
}

/// It is counted from the latest clock, and only its first owner also counts it down.
#[tokio::test(flavor = "multi_thread")]
async fn a_delay_that_began_while_clocks_disagreed_ends_on_time_on_an_heir() {
    let (folder, ahead) = with_clock_shifted_in_steps(TEN_MINUTES);
    folder.write("hours", [0; 2]);
    let mut shop = Shop::on(Fleet::start_with(1, vec![ahead]).await).await;
    shop.run(0, "call", json!(["QUEUE", "send", {"id": 1}, {"delaySeconds": 10}])).await;
    let is_due = tokio::time::sleep(Duration::from_secs(15));

    shop.fleet.nodes[0].destroy();
    shop.fleet.add_node(Launch::default()).await;
    shop.fleet.ready().await;
    shop.account = shop.fleet.account().await;
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    is_due.await;
    // One that is due is handed out before this.
    shop.run(0, "queueWrite", json!([2])).await;
    let has_second = async || {
        let arrived = shop.run(0, "queueAudit", json!([])).await;
        arrived.as_array().unwrap().contains(&json!(2)).then_some(arrived)
    };
    let arrived = eventually("the message with no delay arrives", has_second).await;
    expected_failure("it is late", async { assert_eq!(arrived, json!([1, 2]), "it is late") }).await;
}

/// The store is on the first node's machine.
async fn share_a_wrong_clock_with_the_store(other_nodes: usize) {
    let (folder, shifted) = with_clock_shifted_in_steps(TEN_MINUTES);
    let nodes = [vec![shifted], vec![Launch::default(); other_nodes]].concat();
    let shop = Shop::on(Fleet::start_with(1, nodes).await).await;
    for key in 0..48 {
        shop.run(1, "call", json!(["KV", "put", format!("session/{key}"), "", {"expirationTtl": 300}])).await;
    }
    let ahead = ten_minutes_ahead();
    let (node, (checks, checked)) = (shop.fleet.nodes[0].ip, tokio::sync::watch::channel(0));
    shop.fleet.store.treat(move |request| {
        let is_check = request.sender == node && request.path.contains("/probes/");
        checks.send_modify(|count| *count += usize::from(is_check && request.method == Method::GET));
        if is_check && request.method == Method::GET { ahead } else { Treatment::Pass }
    });
    folder.write("hours", [0; 2]);

    let (app, mut heard) = (shop.app(1), None);
    let is_in_doubt = async || {
        let has_lasted = heard.is_some_and(|heard: Instant| heard.elapsed() > ANOTHER_CHECK);
        heard = heard.or((*checked.borrow() > 0).then(Instant::now));
        let listed = attempt(&app, "call", json!(["KV", "list", {"prefix": "session/"}])).await.ok()?;
        assert_eq!(listed["keys"].as_array().unwrap().len(), 48, "keys have expired early");
        has_lasted.then_some(())
    };
    eventually("the node has heard the store's time, and still doubts it", is_in_doubt).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_clock_that_a_node_shares_with_its_store_expires_no_key() {
    share_a_wrong_clock_with_the_store(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_nodes_that_shares_a_wrong_clock_with_its_store_expires_no_key() {
    share_a_wrong_clock_with_the_store(1).await;
}

/// The right node has the store on its side, and both other nodes against it.
#[tokio::test(flavor = "multi_thread")]
async fn a_right_node_among_nodes_that_are_ahead_expires_no_key() {
    let (folder, ahead) = with_clock_shifted_in_steps(TEN_MINUTES);
    folder.write("hours", [0; 2]);
    let (own_folder, own) = with_clock_shifted_in_steps(TEN_MINUTES);
    own_folder.write("hours", [0; 2]);
    let mut shop = Shop::on(Fleet::start_with(1, vec![own, ahead.clone(), ahead]).await).await;
    let expiration = jiff::Timestamp::now().as_second() + 300;
    for key in 0..8 {
        shop.run(1, "call", json!(["KV", "put", format!("session/{key}"), "", {"expiration": expiration}]))
            .await;
    }

    own_folder.write("hours", [0; 1]);
    for is_restarted in [false, true] {
        if is_restarted {
            shop.fleet.nodes[0].process.kill();
            shop.fleet.nodes[0].process.ended().await;
            shop.fleet.nodes[0].restart();
            shop.fleet.ready().await;
        }
        let (app, began) = (shop.app(0), Instant::now());
        let has_lasted = async || {
            for key in 0..8 {
                let value =
                    attempt(&app, "call", json!(["KV", "get", format!("session/{key}")])).await.ok()?;
                assert_eq!(value, "", "a key has expired early");
            }
            (began.elapsed() > ANOTHER_CHECK).then_some(())
        };
        eventually("the keys are read", has_lasted).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_right_node_writes_among_nodes_that_are_ahead_ends_on_time_once_they_are_set_right() {
    const LEAST_TTL: Duration = Duration::from_secs(60);
    const DELAY: Duration = Duration::from_secs(5);
    let (folder, ahead) = with_clock_shifted_in_steps(TEN_MINUTES);
    folder.write("hours", [0; 2]);
    // The tenant's group is whole, so that it doesn't move to the new node.
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1);
    let mut shop = Shop::on(fleet.started(1, vec![ahead.clone(), ahead]).await).await;
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    shop.fleet.add_node(Launch::default()).await.ready().await;

    let sent = Instant::now();
    shop.run(2, "call", json!(["KV", "put", "session", "open", {"expirationTtl": LEAST_TTL.as_secs()}]))
        .await;
    shop.run(2, "call", json!(["QUEUE", "send", {"id": 1}, {"delaySeconds": DELAY.as_secs()}])).await;
    folder.write("hours", [0; 1]);
    let arrived = async || (shop.run(2, "queueAudit", json!([])).await == json!([1])).then_some(());
    eventually("the delayed message arrives", arrived).await;
    assert!(sent.elapsed() >= DELAY, "it came after {:?}", sent.elapsed());

    let is_listed =
        async || shop.run(2, "call", json!(["KV", "list", {"prefix": "session"}])).await["keys"] != json!([]);
    tokio::time::sleep((LEAST_TTL - DELAY).saturating_sub(sent.elapsed())).await;
    assert!(is_listed().await, "the key has expired early");
    eventually("the key expires", async || (!is_listed().await).then_some(())).await;
}

/// The store's time is then known only to within some seconds.
#[tokio::test(flavor = "multi_thread")]
async fn a_delay_is_not_cut_short_when_a_node_that_heard_a_slow_store_is_set_right() {
    const DELAY: Duration = Duration::from_secs(12);
    let (folder, behind) = with_clock_shifted_in_steps(TEN_MINUTES);
    folder.write("hours", [0; 0]);
    let mut shop = Shop::start(1).await;
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    shop.fleet.nodes[0].destroy();
    let checks = parking_lot::Mutex::new(std::collections::HashSet::new());
    shop.fleet.store.treat(move |request| {
        let mut checks = checks.lock();
        if request.method == Method::PUT && !request.conditional && request.path.contains("/probes/") {
            checks.insert(request.path.to_owned());
        }
        let is_slow = request.method == Method::GET && checks.contains(request.path);
        if is_slow { Treatment::DelayAnswer(Duration::from_secs(2)) } else { Treatment::Pass }
    });
    shop.fleet.add_node(behind).await;
    shop.fleet.ready().await;
    let has_arrived = async |id: u32| {
        let arrived = attempt(&shop.app(0), "queueAudit", json!([])).await.ok()?;
        arrived.as_array().unwrap().contains(&json!(id)).then_some(())
    };
    shop.run(0, "queueWrite", json!([1])).await;
    eventually("the queue is open", async || has_arrived(1).await).await;

    let sent = Instant::now();
    shop.run(0, "call", json!(["QUEUE", "send", {"id": 2}, {"delaySeconds": DELAY.as_secs()}])).await;
    shop.fleet.store.treat(|_| Treatment::Pass);
    folder.write("hours", [0; 1]);
    eventually("the delayed message arrives", async || has_arrived(2).await).await;
    assert!(sent.elapsed() >= DELAY, "it came after {:?}", sent.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_of_the_clock_waits_for_no_single_request() {
    let mut shop = Shop::start(1).await;
    shop.fleet.nodes[0].destroy();
    // A check begins with a plain put. The first of that, and of its read, is never answered.
    let seen = parking_lot::Mutex::new(std::collections::HashSet::new());
    shop.fleet.store.treat(move |request| {
        let (mut seen, path) = (seen.lock(), request.path.to_owned());
        let is_put = request.method == Method::PUT && !request.conditional && path.contains("/probes/");
        let is_check = is_put || seen.contains(&(Method::PUT, path.clone()));
        let is_first = is_check && seen.insert((request.method.clone(), path));
        if is_first { Treatment::LandInSilence } else { Treatment::Pass }
    });
    shop.fleet.add_node(Launch::default()).await;
    shop.fleet.ready().await;
    shop.run(0, "call", json!(["KV", "put", "session", "open"])).await;
}
