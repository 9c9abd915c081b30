use leasehold_bucket::BucketUrl;
use leasehold_model::{Address, Transport};
use leasehold_peer::{control_router, serve};
use tokio::net::TcpListener;

use super::*;

struct Process {
    address: Address,
    peers: Peers,
}

/// With no bucket, it sends no greeting.
async fn start(bucket: Option<&Bucket>, is_coordinator: bool) -> Process {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = Address::from(listener.local_addr().unwrap().to_string().as_str());
    let secret: Secret = "s".repeat(32).parse().unwrap();
    let (credentials, peers) = match bucket {
        Some(bucket) => {
            let mark = Mark::new(&env, &address);
            mark.leave_in(bucket).await.unwrap();
            SameBucket::new(env, bucket.clone(), mark, is_coordinator).guard(secret, None)
        }
        None => (Credentials::from(&secret), Peers::new(secret, None)),
    };
    tokio::spawn(serve(listener, credentials, control_router(async |message| message), drop));
    Process { address, peers }
}

async fn talks(from: &Process, to: &Process) -> bool {
    from.peers.call(&to.address, "hello".into()).await.is_ok()
}

async fn copy_of(bucket: &Bucket) -> Bucket {
    let copy = Bucket::in_memory();
    for file in bucket.list("").await.unwrap() {
        copy.put(&file.key, bucket.get(&file.key).await.unwrap()).await.unwrap();
    }
    copy
}

#[tokio::test]
async fn a_process_on_a_copy_of_the_bucket_is_refused_whoever_calls() {
    let bucket = Bucket::in_memory();
    let (leader, node) = (start(Some(&bucket), true).await, start(Some(&bucket), false).await);
    let drill = start(Some(&copy_of(&bucket).await), true).await;
    assert!(talks(&node, &leader).await);
    for original in [&leader, &node, &leader] {
        assert!(!talks(&drill, original).await && !talks(original, &drill).await);
        assert!(drill.peers.stream(&original.address).await.is_err());
    }
}

#[tokio::test]
async fn nodes_that_have_met_the_leader_meet_each_other_without_the_store() {
    let folder = tempfile::tempdir().unwrap();
    let bucket = BucketUrl::folder(folder.path()).unwrap().open().unwrap();
    let leader = start(Some(&bucket), true).await;
    let on_it = || start(Some(&bucket), false);
    let (first, second, unproven) = tokio::join!(on_it(), on_it(), on_it());
    assert!(talks(&first, &leader).await && talks(&second, &leader).await);
    drop(folder);
    assert!(talks(&first, &second).await);
    assert!(!talks(&unproven, &second).await);
}

#[tokio::test]
async fn a_mark_that_was_deleted_is_left_again() {
    let bucket = Bucket::in_memory();
    let first = start(Some(&bucket), false).await;
    bucket.delete(vec![bucket.list("").await.unwrap().remove(0).key]).await.unwrap();
    let second = start(Some(&bucket), false).await;
    assert!(!talks(&first, &second).await);
    assert!(talks(&first, &second).await);
}

#[tokio::test]
async fn a_process_that_sends_no_greeting_is_refused_as_too_old() {
    let (new, old) = (start(Some(&Bucket::in_memory()), false).await, start(None, true).await);
    let refusal = new.peers.call(&old.address, "hello".into()).await.unwrap_err();
    assert!(refusal.to_string().contains("a release before 0.3.0"), "{refusal}");
    assert!(!talks(&old, &new).await);
}
