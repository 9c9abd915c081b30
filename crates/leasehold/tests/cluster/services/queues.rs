use futures::future::join_all;
use leasehold_testbed::{Cut, Fleet, Launch, Script, client, eventually, reqwest::Method};
use serde_json::json;

use super::{Shop, attempt, growth_mib};

#[tokio::test(flavor = "multi_thread")]
async fn a_million_messages_wait_in_little_memory_and_drain_across_nodes() {
    const MESSAGES: u64 = 1_000_000;
    let shop = Shop::on(Fleet::start_with(1, vec![Launch::direct(); 3]).await).await;
    let fill = async |from: u64, to: u64| {
        let share = (to - from) / 20;
        join_all((0..20).map(|n| shop.run(n as usize % 3, "fill", json!([from + n * share, share])))).await;
    };
    fill(0, MESSAGES / 2).await;
    // That has filled the node's bounded buffers and caches. The other half is 210 MB of bodies.
    assert!(growth_mib(&shop, fill(MESSAGES / 2, MESSAGES)).await < 100);
    let backlog =
        async || shop.run(0, "call", json!(["QUEUE", "metrics"])).await["backlogCount"].as_u64().unwrap();
    assert_eq!(backlog().await, MESSAGES);

    shop.add_consumer(json!({"batch_size": 100})).await;
    for left in [MESSAGES * 3 / 4, MESSAGES / 2, MESSAGES / 4, 0] {
        eventually("the backlog shrinks", async || (backlog().await <= left).then_some(())).await;
    }
    let (mut sum, mut cursor) = (0, json!(null));
    loop {
        let mut page =
            shop.run(1, "call", json!(["KV", "list", {"prefix": "batch/", "cursor": cursor}])).await;
        sum +=
            page["keys"].as_array().unwrap().iter().map(|key| key["metadata"].as_u64().unwrap()).sum::<u64>();
        cursor = page["cursor"].take();
        if cursor.is_null() {
            break;
        }
    }
    assert_eq!(sum, (0..MESSAGES).sum::<u64>());
    let delivered = shop.metric("leasehold_queue_messages_delivered_total").await;
    assert!(delivered.iter().all(|count| *count > MESSAGES as f64 / 10.0), "{delivered:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_message_is_delivered_with_no_call_to_wake_its_new_owner() {
    let mut shop = Shop::start(2).await;
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    shop.run(0, "call", json!(["QUEUE", "send", {"id": 7}, {"delaySeconds": 5}])).await;
    shop.replace_all_nodes().await;
    eventually("it arrives", async || {
        (shop.run(0, "queueAudit", json!([])).await == json!([7])).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_its_process_never_read_costs_no_attempt() {
    let shop = Shop::start(1).await;
    shop.add_consumer(json!({"max_wait_time_ms": 0, "max_retries": 0})).await;
    let mut sent = Vec::new();
    // The first starts the consumer. The others meet it frozen, and the node then kills it.
    for (id, bytes) in [(1, 0), (2, 0), (3, 120_000)] {
        for runtime in shop.fleet.nodes[0].runtimes().into_iter().filter(|_| id > 1) {
            runtime.pause();
        }
        let message = json!({"body": {"id": id, "filler": "x".repeat(bytes)}});
        shop.api(Method::POST, &format!("/queues/{}/messages", shop.queue), message).await;
        sent.push(id);
        let arrived = async || {
            (attempt(&shop.app(0), "queueAudit", json!([])).await.ok()? == json!(sent)).then_some(())
        };
        eventually("the message arrives", arrived).await;
    }
}

/// The `attempts` that each run of a harmful message saw.
async fn runs(shop: &Shop, id: u32) -> Option<Vec<u64>> {
    let list = json!(["KV", "list", {"prefix": format!("ran/{id}/")}]);
    let page = attempt(&shop.app(0), "call", list).await.ok()?;
    page["keys"].as_array()?.iter().map(|key| key["metadata"].as_u64()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_process_costs_an_attempt_only_to_the_message_that_caused_it() {
    let shop = Shop::start(1).await;
    shop.add_consumer(json!({"batch_size": 1, "max_wait_time_ms": 0, "max_retries": 0})).await;
    let path = format!("/queues/{}/messages", shop.queue);
    let send = async |body| shop.api(Method::POST, &path, json!({"body": body})).await;
    let has_run = async |id, times| {
        eventually("the handler runs", async || runs(&shop, id).await.filter(|runs| runs.len() == times))
            .await
    };
    let drained = async || {
        let backlog = async || attempt(&shop.app(0), "call", json!(["QUEUE", "metrics"])).await.ok();
        eventually("the queue is empty", async || backlog().await.filter(|it| it["backlogCount"] == 0)).await;
        shop.run(0, "queueAudit", json!([])).await
    };

    // Its process has read it, and is killed: first the shared one, and then its own.
    send(json!({"id": 1, "harm": "none", "hangs": 2})).await;
    for times in [1, 2] {
        has_run(1, times).await;
        shop.fleet.nodes[0].runtimes().into_iter().for_each(|runtime| runtime.kill());
    }
    assert_eq!(drained().await, json!([1]));
    assert_eq!(runs(&shop, 1).await.unwrap(), [1, 1, 1]);

    // A neighbour ends the process that they share, and every other that it is given.
    send(json!({"id": 2, "harm": "none", "hangs": 1})).await;
    has_run(2, 1).await;
    send(json!({"id": 3, "harm": "memory"})).await;
    assert_eq!(drained().await, json!([1, 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_sent_during_a_brief_pause_is_delivered_with_no_call_to_wake_its_queue() {
    let shop = Shop::start(1).await;
    shop.add_consumer(json!({"max_wait_time_ms": 0})).await;
    let path = format!("/queues/{}", shop.queue);
    let pause =
        async |paused| shop.api(Method::PATCH, &path, json!({"settings": {"delivery_paused": paused}})).await;
    for last in 1..=4 {
        // The last batch has been settled by then, which would wake the queue too.
        tokio::time::sleep(std::time::Duration::from_millis(700)).await;
        pause(true).await;
        shop.api(Method::POST, &format!("{path}/messages"), json!({"body": {"id": last}})).await;
        pause(false).await;
        let all = json!(Vec::from_iter(1..=last));
        eventually("it arrives", async || (shop.run(0, "queueAudit", json!([])).await == all).then_some(()))
            .await;
    }
}

/// A consumer that logs its release with each message.
fn release(name: &str) -> Script {
    let code = "export default { queue({ messages }) { console.log('NAME code got ' + messages[0].body) } }";
    Script::new("shop", &code.replace("NAME", name))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_paused_through_a_deploy_runs_no_batch_on_the_old_code() {
    const DELIVERED: &str = "leasehold_queue_messages_delivered_total";
    let launch = Launch::default().env("LEASEHOLD_LOG", "info,console=debug");
    let mut shop = Shop::on(Fleet::start_with(1, vec![launch; 2]).await).await;
    shop.fleet.deploy(release("old")).await;
    shop.add_consumer(json!({"batch_size": 1, "max_wait_time_ms": 0})).await;
    let path = format!("/queues/{}/messages/batch", shop.queue);
    let batch = |body: &str, count| json!({"messages": vec![json!({"body": body}); count]});
    let delivered = async |shop: &Shop, count| {
        let all = async || Some(shop.metric(DELIVERED).await).filter(|it| it.iter().sum::<f64>() >= count);
        eventually("the messages are delivered", all).await
    };
    // A lone batch runs on the queue's owner. Many at once are shared with the other node.
    shop.api(Method::POST, &path, batch("early", 1)).await;
    let is_second = delivered(&shop, 1.0).await[0] == 0.0;
    shop.api(Method::POST, &path, batch("early", 40)).await;
    delivered(&shop, 41.0).await;
    let nodes = &shop.fleet.nodes;
    let (owner, late) = if is_second { (&nodes[1], &nodes[0]) } else { (&nodes[0], &nodes[1]) };
    shop.account.api_url = format!("http://{}/client/v4", owner.admin);

    late.pause();
    shop.api(Method::POST, &path, batch("late", 40)).await;
    shop.account.upload(&client(), &release("new")).await.unwrap();
    shop.fleet.network.cut(late.ip, Cut::Both, &[shop.fleet.coordinators[0].ip]);
    late.resume();
    delivered(&shop, 81.0).await;
    let log = std::fs::read_to_string(&late.log).unwrap();
    assert!(log.contains("old code got early") && !log.contains("old code got late"), "{log}");
}
