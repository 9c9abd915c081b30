//! What nobody needs any more goes: a former log bucket, and a deleted namespace in a pack that owners share.

use std::sync::atomic::Ordering::Relaxed;

use leasehold_bucket::{Bucket, BucketUrl, Store};
use leasehold_model::{Jurisdiction, NamespaceId, ShardId};
use leasehold_storage::{Archive, Finding, Portion, Roots, sweep};
use tokio::time::{sleep, timeout};

use crate::{
    damage::{assert_damaged, populate},
    world::*,
};

/// Gives the world a log bucket, on the store of the world that it returns.
pub fn add_log_bucket(world: &mut World) -> (World, Bucket) {
    let elsewhere = World::new();
    let bucket = Bucket::new(BucketUrl::memory("elsewhere"), elsewhere.store.clone());
    world.buckets = world.buckets.clone().with(bucket.clone());
    (elsewhere, bucket)
}

#[tokio::test(start_paused = true)]
async fn a_former_log_bucket_that_is_gone_does_not_stop_the_sweep() {
    let mut world = World::new();
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    elsewhere.store.down.store(true, Relaxed);
    let _node = populate(&world).await;
    sleep(seconds(10)).await;
    let roots = || async { Some(Roots { buckets: vec![bucket.url().clone()], ..world.roots() }) };
    assert!(sweep(&world.env, &world.buckets, roots).await.unwrap().deleted_files > 0);
}

#[tokio::test(start_paused = true)]
async fn quiet_objects_leave_a_former_log_bucket() {
    let mut world = World::new();
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let (node, heir) = (world.join_logging_to(bucket), world.join());
    world.assign(&node, &shards(0..1));
    node.write(place(0, 0), b"quiet").await;
    world.hand_over(&node, &heir, &shards(0..1)).await;
    sleep(seconds(120)).await;
    elsewhere.store.down.store(true, Relaxed);
    assert_eq!(heir.read(place(0, 0)).await, b"quiet");
}

#[tokio::test(start_paused = true)]
async fn quiet_objects_leave_the_control_bucket_for_their_owners_log_bucket() {
    let mut world = World::new();
    let (_elsewhere, bucket) = add_log_bucket(&mut world);
    let (node, heir) = (world.owner_of(1), world.join_logging_to(bucket));
    node.write(place(0, 0), b"quiet").await;
    world.hand_over(&node, &heir, &shards(0..1)).await;
    sleep(seconds(120)).await;
    world.store.down.store(true, Relaxed);
    assert_eq!(heir.read(place(0, 0)).await, b"quiet");
}

#[tokio::test(start_paused = true)]
async fn a_reader_names_a_log_bucket_that_is_down() {
    let mut world = World::new();
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let node = world.join_logging_to(bucket.clone());
    world.assign(&node, &shards(0..1));
    node.write(place(0, 0), b"far").await;
    elsewhere.store.down.store(true, Relaxed);
    let roots = Roots { incarnations: vec![(node.id, bucket.url().clone())], ..world.roots() };
    let archive = Archive::new(world.env.clone(), world.buckets.clone(), roots);
    let reading = timeout(seconds(60), archive.read_confirmed(|_| true, async |_| Ok(Vec::new())));
    let error = reading.await.expect("it hangs").unwrap_err().to_string();
    assert!(error.contains("memory:elsewhere"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_has_all_but_the_shards_that_need_a_log_bucket_that_is_down() {
    let mut world = World::new();
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let (near, far) = (world.owner_of(1), world.join_logging_to(bucket.clone()));
    world.assign(&far, &shards(1..3));
    for (node, shard) in [(&near, 0), (&far, 1), (&far, 2)] {
        node.write(place(shard, 0), b"saved").await;
    }
    world.hand_over(&far, &near, &shards(2..3)).await;
    near.read(place(2, 0)).await;
    elsewhere.store.down.store(true, Relaxed);

    let incarnations = vec![(near.id, world.buckets.control().url().clone()), (far.id, bucket.url().clone())];
    let archive =
        Archive::new(world.env.clone(), world.buckets.clone(), Roots { incarnations, ..world.roots() });
    let (archive, restored) = (archive.leaving_out_unreachable(), World::seeded(1));
    let copy = async |portion: Portion| {
        let (estate, copy) = portion.copy_to(restored.buckets.control(), |_| false).await?;
        restored.plant(&estate);
        copy.rebuild(|_| true, |_| None, async |_, _| Ok(())).await
    };
    let findings = timeout(seconds(60), archive.read_confirmed(|_| true, copy)).await.unwrap().unwrap();
    assert!(matches!(&findings[..], [Finding::LeftOut(hit, _)] if *hit == shards(1..3)), "{findings:?}");
    let heir = restored.owner_of(3);
    assert_eq!(heir.read(place(0, 0)).await, b"saved");
    for shard in [1, 2] {
        assert_damaged(&heir, place(shard, 0), "memory:elsewhere").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_namespace_leaves_a_pack_that_another_owner_shares() {
    let world = World::new();
    let (node, heir, secret, kept) = (world.owner_of(2), world.join(), world.noise(64), world.noise(100_000));
    let mut doomed = place(1, 0);
    doomed.1.namespace = NamespaceId([2; 16]);
    node.write(place(0, 0), &kept).await;
    node.write(doomed, &secret).await;
    world.hand_over(&node, &heir, &shards(1..2)).await;
    assert!(is_stored(&world, &secret).await);
    heir.storage.forget(doomed.1.namespace);
    sleep(seconds(45)).await;
    world.sweep().await.unwrap();
    assert!(!is_stored(&world, &secret).await);
    assert_eq!(node.read(place(0, 0)).await, kept);
}

/// An open bug. Only a node of that jurisdiction may rewrite the pack.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "deleted data stays")]
async fn expected_failure_a_deleted_namespace_leaves_a_pack_that_a_vacant_jurisdiction_shares() {
    let (world, inside) = (World::new(), Jurisdiction::Eu.group().shards().next().unwrap());
    let (node, heir, secret) = (world.join(), world.join(), world.noise(64));
    world.assign(&node, &[ShardId(0), inside]);
    let mut doomed = place(0, 0);
    doomed.1.namespace = NamespaceId([2; 16]);
    node.write(place(inside.0, 0), b"kept").await;
    node.write(doomed, &secret).await;
    // A settler would fold the tail anew.
    sleep(seconds(5)).await;
    world.hand_over(&node, &heir, &[ShardId(0)]).await;
    node.storage.stop();
    world.bury(&node).await;
    assert!(is_stored(&world, &secret).await);
    heir.storage.forget(doomed.1.namespace);
    sleep(seconds(180)).await;
    world.sweep().await.unwrap();
    assert!(!is_stored(&world, &secret).await, "deleted data stays");
}

async fn is_stored(world: &World, secret: &[u8]) -> bool {
    let mut files = Vec::new();
    for key in world.keys("state/").await {
        files.extend(world.store.files.get(&key, None).await.unwrap());
    }
    files.windows(secret.len()).any(|window| window == secret)
}

/// No checkpoint shows that, since no heir can adopt the shard.
#[tokio::test(start_paused = true)]
async fn a_log_bucket_that_lacks_a_pack_of_an_estate_keeps_its_older_files() {
    let (mut world, url) = (World::new(), BucketUrl::memory("former"));
    let former = Bucket::new(url.clone(), std::sync::Arc::new(leasehold_bucket::MemoryStore::default()));
    world.buckets = world.buckets.clone().with(former.clone());
    let node = world.join_logging_to(former.clone());
    world.assign(&node, &shards(0..1));
    let keys = async || Vec::from_iter(former.list("state/").await.unwrap().into_iter().map(|it| it.key));
    node.write(place(0, 0), b"copied").await;
    sleep(seconds(5)).await;
    let copied = keys().await;
    node.write(place(0, 0), b"later").await;
    let heir = world.join();
    world.hand_over(&node, &heir, &shards(0..1)).await;
    heir.read(place(0, 0)).await;
    for gone in [node, heir] {
        gone.storage.stop();
        world.bury(&gone).await;
    }
    former.delete(keys().await.into_iter().filter(|key| !copied.contains(key)).collect()).await.unwrap();

    let roots = || async { Some(Roots { buckets: vec![url.clone()], ..world.roots() }) };
    sweep(&world.env, &world.buckets, roots).await.unwrap();
    assert_eq!(keys().await, copied);
}
