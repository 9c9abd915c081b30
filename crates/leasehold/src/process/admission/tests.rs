use leasehold_bucket::BucketUrl;
use leasehold_coordinator::{Coordinator, CoordinatorConfig};
use leasehold_model::{Address, Transport};
use leasehold_peer::{control_router, serve};
use tokio::net::TcpListener;

use super::*;

struct Process {
    address: Address,
    peers: Peers,
}

/// With no bucket, it is a process of 0.2.1.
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

async fn lead(bucket: &Bucket, process: &Process) -> Coordinator {
    let (buckets, config) =
        (leasehold_bucket::Buckets::new(bucket.clone()), CoordinatorConfig::new(process.address.clone()));
    let leader = Coordinator::start(Env::system(), buckets, Arc::new(process.peers.clone()), config);
    while bucket.list("control/logs/").await.unwrap().is_empty() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    leader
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
async fn a_process_of_the_last_release_is_admitted_only_where_its_leader_writes() {
    let (bucket, old) = (Bucket::in_memory(), start(None, true).await);
    let leader = lead(&bucket, &old).await;
    let (upgraded, drill) =
        (start(Some(&bucket), false).await, start(Some(&copy_of(&bucket).await), false).await);
    assert!(talks(&upgraded, &old).await && talks(&old, &upgraded).await);
    assert!(!talks(&drill, &old).await && !talks(&old, &drill).await);

    leader.stop().await;
    let later = start(Some(&bucket), false).await;
    assert!(talks(&later, &upgraded).await && talks(&later, &old).await);
}

#[tokio::test]
async fn a_mark_at_the_leaders_address_counts_only_while_the_leader_is_new() {
    let (bucket, old) = (Bucket::in_memory(), start(None, true).await);
    Mark::new(&Env::system(), &old.address).leave_in(&bucket).await.unwrap();
    let _rolled_back = lead(&bucket, &old).await;
    assert!(talks(&start(Some(&bucket), false).await, &old).await);

    let bucket = Bucket::in_memory();
    let _new = lead(&bucket, &start(Some(&bucket), true).await).await;
    assert!(!talks(&start(Some(&bucket), false).await, &old).await);
}
