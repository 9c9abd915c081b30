//! A bucket is deleted only if it is empty, whatever is put meanwhile.

use std::time::Duration;

use futures::{SinkExt, channel::mpsc, join};
use leasehold_testbed::{
    Account, Fleet, Launch, Pauses, Reply, Script, client, eventually, expected_failure,
    reqwest::{Body, Method},
};
use serde_json::json;
use tokio::time::sleep;

async fn create(account: &Account, bucket: &str) {
    Reply::to(account.request(&client(), Method::POST, "/r2/buckets").json(&json!({"name": bucket})))
        .await
        .ok();
}

async fn succeeds(account: &Account, method: Method, path: &str, body: impl Into<Body>) -> bool {
    let request = account.request(&client(), method, &format!("/r2/buckets/{path}")).body(body);
    Reply::try_to(request).await.is_ok_and(|reply| reply.status.is_success())
}

#[tokio::test(flavor = "multi_thread")]
async fn of_a_put_and_a_deletion_that_race_exactly_one_succeeds() {
    let fleet = Fleet::start(1, 2).await;
    let account = fleet.account().await;
    for delay_ms in 0..24 {
        let bucket = format!("files-{delay_ms}");
        let object = format!("{bucket}/objects/a");
        create(&account, &bucket).await;
        let put = async {
            sleep(Duration::from_millis(2 * delay_ms)).await;
            succeeds(&account, Method::PUT, &object, "text").await
        };
        let (put, deleted) = join!(put, succeeds(&account, Method::DELETE, &bucket, ""));
        assert_ne!(put, deleted, "{bucket}");
        assert_eq!(succeeds(&account, Method::GET, &object, "").await, put, "{bucket}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_between_a_deletions_last_look_and_its_commit_calls_it_off() {
    let pauses = Pauses::default();
    let fleet = Fleet::start_with(1, vec![pauses.of(Launch::default()); 2]).await;
    let account = fleet.account().await;
    let through = |node: usize| Account {
        api_url: format!("http://{}/client/v4", fleet.nodes[node].admin),
        ..account.clone()
    };
    create(&account, "files").await;
    let (hold, deleter) = (pauses.hold("bucket-closed"), through(0));
    let put = async {
        hold.reached().await;
        assert!(succeeds(&through(1), Method::PUT, "files/objects/a", "text").await);
        drop(hold);
    };
    assert!(!join!(succeeds(&deleter, Method::DELETE, "files", ""), put).0, "it was deleted with an object");
    assert!(succeeds(&account, Method::GET, "files/objects/a", "").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_whose_body_ends_after_the_deletion_fails() {
    let fleet = Fleet::start(1, 1).await;
    let account = fleet.account().await;
    create(&account, "files").await;
    let (mut body, chunks) = mpsc::channel::<std::io::Result<&str>>(1);
    let delete = async {
        body.send(Ok("te")).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert!(succeeds(&account, Method::DELETE, "files", "").await);
        drop(body);
    };
    assert!(!join!(succeeds(&account, Method::PUT, "files/objects/a", Body::wrap_stream(chunks)), delete).0);
}

/// Gives the account by way of the node that is started afterwards.
async fn replace_everything(fleet: &mut Fleet) -> Account {
    fleet.nodes[0].destroy();
    fleet.coordinators[0].destroy();

    fleet.replenish(1, 1).await;
    let account = fleet.account().await;
    let lists = async || succeeds(&account, Method::GET, "files/objects", "").await.then_some(());
    eventually("the bucket has owners", lists).await;
    account
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_takes_puts_after_its_deletion_died_halfway() {
    let mut fleet = Fleet::start(1, 1).await;
    let account = fleet.account().await;
    create(&account, "files").await;
    assert!(succeeds(&account, Method::GET, "files/objects", "").await);
    fleet.coordinators[0].pause();
    let told = Reply::to(account.request(&client(), Method::DELETE, "/r2/buckets/files")).await.text();
    assert!(told.contains("coordinator"), "it didn't get as far as the commit: {told}");
    let account = replace_everything(&mut fleet).await;
    assert!(succeeds(&account, Method::PUT, "files/objects/a", "text").await);
}

/// Only a commit can call the deletion off.
#[tokio::test(flavor = "multi_thread")]
async fn a_put_after_half_a_deletion_needs_no_coordinator() {
    let pauses = Pauses::default();
    let mut fleet = Fleet::start_with(1, vec![pauses.of(Launch::default())]).await;
    let account = fleet.account().await;
    create(&account, "files").await;
    create(&account, "others").await;
    let code = "export default { async fetch(request, env) {
        const put = env[new URL(request.url).pathname.slice(1)].put('a', 'text');
        return new Response(await put.then(() => 'kept', String));
    } }";
    let bucket = |name| json!({"type": "r2_bucket", "name": name, "bucket_name": name});
    fleet.deploy(Script::new("app", code).binding(bucket("files")).binding(bucket("others"))).await;
    let hold = pauses.hold("bucket-closed");
    let die_halfway = async {
        hold.reached().await;
        replace_everything(&mut fleet).await;
    };
    assert!(!join!(succeeds(&account, Method::DELETE, "files", ""), die_halfway).0);
    let app = fleet.app("app");
    let is_kept = async || (app.get("/others").await.text() == "kept").then_some(());
    eventually("another bucket takes a put", is_kept).await;
    fleet.coordinators[1].destroy();
    eventually("it takes one with no coordinator", is_kept).await;
    let told = app.get_when_served("/files").await.text();
    expected_failure("the bucket is being deleted", async { assert_eq!(told, "kept") }).await;
}
