use std::time::Duration;

use futures::future::join_all;
use leasehold_testbed::{Cut, Launch, Minio};

use super::*;

fn bound_to(class: &str) -> Value {
    json!({"type": "durable_object_namespace", "name": "THINGS", "class_name": class})
}

fn migration(old_tag: Option<&str>, new_tag: &str, step: Value) -> Value {
    json!({"old_tag": old_tag, "new_tag": new_tag, "steps": [step]})
}

#[tokio::test]
async fn a_deploy_resets_its_own_objects_and_no_later_call_reaches_old_code() {
    let (cluster, app) = start(3, things(0)).await;
    let other = cluster.deploy(script("other", APP, 0).object("THINGS", "Thing")).await;
    let mut bystander = other.websocket("/a/socket").await;
    let life = exchange(&mut bystander).await.unwrap()["life"].clone();

    for version in 1..=5 {
        let mut socket = app.websocket("/talker/socket").await;
        assert_eq!(exchange(&mut socket).await.unwrap()["count"], 2 * version - 1);
        cluster.deploy(things(version).again()).await;
        for object in 0..12 {
            let app = app.via(object % 3);
            assert_eq!(call(&app, format!("/{object}/describe")).await["version"], version);
            assert_eq!(call(&app, format!("/{object}/add")).await, version);
        }
        assert_eq!(exchange(&mut socket).await.expect("the socket is open")["version"], version);
        assert_eq!(exchange(&mut bystander).await.unwrap()["life"], life);
    }
}

/// The leader can't seal the first node's log either, so that node serves on without its lease.
/// Deploys go through the last.
#[tokio::test(flavor = "multi_thread")]
async fn no_call_after_a_deploy_reaches_old_code_on_an_owner_that_is_cut_off_with_its_bucket() {
    let mut fleet = Fleet::empty(Minio::start().await).with_group_width(leasehold_testbed::EVERY_NODE);
    let bucket = fleet.store.place("far");
    let far =
        fleet.add_node(Launch::default().env("LEASEHOLD_LOG_BUCKET", fleet.minio.add_bucket("far"))).await.ip;
    fleet.replenish(1, 2).await;
    fleet.deploy(witness()).await;
    let app = fleet.deploy(things(1)).await;
    eventually("it has shards", async || fleet.shards_of(&fleet.nodes[0]).await.filter(|n| *n > 0)).await;
    for near in [fleet.coordinators[0].ip, fleet.nodes[1].ip] {
        fleet.network.cut(near, Cut::Both, &[far, bucket]);
    }

    let deploy_and_call = async {
        fleet.deploy(things(2).again()).await;
        let describe = async |object| app.via(0).get_when_served(&format!("/{object}/describe")).await;
        for described in join_all((0..24).map(describe)).await {
            assert_eq!(described.json()["version"], 2);
        }
    };
    let heal = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        fleet.network.heal();
    };
    tokio::join!(deploy_and_call, heal);
}

#[tokio::test]
async fn data_follows_a_class_that_is_renamed_and_transferred_but_not_one_that_is_deleted() {
    let (cluster, app) = start(2, things(1)).await;
    for object in 0..8 {
        assert_eq!(call(&app, format!("/{object}/add")).await, 1);
    }

    let renamed_code = APP.replace("class Thing", "class Item");
    let rename = migration(Some("v1"), "v2", json!({"renamed_classes": [{"from": "Thing", "to": "Item"}]}));
    cluster
        .deploy(script("things", &renamed_code, 2).binding(bound_to("Item")).set("migrations", rename))
        .await;
    for object in 0..8 {
        assert_eq!(call(&app, format!("/{object}/add")).await, 2);
    }

    call(&app, "/ticking/arm/1/0/50/100000").await;
    let step = json!({"transferred_classes": [{"from": "Item", "from_script": "things", "to": "Thing"}]});
    let heir =
        script("heir", APP, 3).binding(bound_to("Thing")).set("migrations", migration(None, "v1", step));
    let heir = cluster.deploy(heir).await;
    let moved =
        async || events_of(&cluster, "done").await.iter().any(|done| done["version"] == 3).then_some(());
    eventually("the alarm runs in the class's new function", moved).await;
    for object in 0..8 {
        assert_eq!(call(&heir, format!("/{object}/add")).await, 3);
        // The old function's binding follows the class.
        let described = call(&app, format!("/{object}/describe")).await;
        assert_eq!((&described["version"], &described["count"]), (&json!(3), &json!(3)));
    }

    cluster.deploy(Script::new("things", "export default { fetch: () => new Response() }")).await;
    let delete = migration(Some("v1"), "v2", json!({"deleted_classes": ["Thing"]}));
    cluster.deploy(script("heir", &renamed_code, 4).set("migrations", delete)).await;
    let create = migration(Some("v2"), "v3", json!({"new_sqlite_classes": ["Thing"]}));
    cluster.deploy(script("heir", APP, 5).binding(bound_to("Thing")).set("migrations", create)).await;
    for object in 0..8 {
        assert_eq!(call(&heir, format!("/{object}/add")).await, 1);
    }
}

#[tokio::test]
async fn a_deleted_class_leaves_the_bucket_though_its_node_dies_at_once() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(witness()).await;
    let kept = fleet.deploy(script("kept", APP, 1).object("THINGS", "Thing")).await;
    let doomed = fleet.deploy(things(1)).await;
    call(&kept, "/a/add").await;
    call(&doomed, "/a/grow/8").await;
    let megabytes = async |fleet: &Fleet, prefix: &str| {
        let files = fleet.minio.list().await.into_iter().filter(|(key, _)| key.contains(prefix));
        files.map(|(_, size)| size).sum::<u64>() >> 20
    };
    eventually("it is in a pack", async || (megabytes(&fleet, "state/").await >= 8).then_some(())).await;

    let delete = migration(Some("v1"), "v2", json!({"deleted_classes": ["Thing"]}));
    let empty = Script::new("things", "export default { fetch: () => new Response() }");
    fleet.deploy(empty.set("migrations", delete)).await;
    fleet.nodes[0].destroy();
    fleet.replenish(1, 1).await;
    eventually("it is gone", async || (megabytes(&fleet, "").await == 0).then_some(())).await;
    let kept = App::new(&kept.host, fleet.addresses());
    assert_eq!(kept.get_when_served("/a/describe").await.json()["count"], 1);
}

#[tokio::test]
async fn no_message_after_a_deploy_reaches_old_code() {
    let (cluster, app) = start(2, things(0)).await;
    for version in 1..=4 {
        let mut socket = app.websocket(&format!("/{version}/socket")).await;
        assert!(exchange(&mut socket).await.is_some());
        // The object stays on its old code for as long as a call in flight is waited for.
        let long_poll = async {
            app.get(&format!("/{version}/slowly/60000")).await;
            std::future::pending().await
        };
        let next = if version == 1 { things(version) } else { things(version).immediately() };
        tokio::select! {
            () = long_poll => {}
            _ = cluster.deploy(next.again()) => {}
        }
        // The socket closes if that call came in time to be cut.
        let answer = exchange(&mut socket).await;
        assert!(answer.is_none_or(|answer| answer["version"] == version), "old code answered a message");
    }
}
