use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use leasehold_bucket::{Bucket, Buckets};
use leasehold_model::ObjectKey;
use leasehold_storage::{Archive, Assignment, ObjectInfo, Portion, Roots};
use tokio::time::sleep;

use crate::world::*;

/// Every object's one file. Nothing may be damaged.
pub async fn contents(archive: Archive) -> BTreeMap<ObjectKey, Vec<u8>> {
    let (folder, found) = (tempfile::tempdir().unwrap(), RefCell::new(BTreeMap::new()));
    let read = async |object: ObjectInfo, paths: Vec<_>| {
        found.borrow_mut().insert(object.key, std::fs::read(&paths[0]).unwrap());
        Ok(())
    };
    let stem = |key: &ObjectKey| Some(folder.path().join(key.id.to_string()));
    let visit = async |portion: Portion| portion.rebuild(|_| true, stem, &read).await;
    assert_eq!(archive.read_confirmed(|_| true, visit).await.unwrap(), []);
    found.take()
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_whole_although_its_packs_are_swept_before_they_are_read() {
    let world = World::new();
    let node = world.owner_of(2);
    node.write(place(0, 0), b"cold").await;
    sleep(seconds(5)).await;
    let roots = world.roots();
    let archive = world.archive().following(move || std::future::ready(Ok(roots.clone())));

    let (target, visits, shards) = (Bucket::in_memory(), Cell::new(0), RefCell::new(BTreeMap::new()));
    let visit = async |portion: Portion| {
        if visits.replace(visits.get() + 1) == 0 {
            for round in 0..8 {
                node.write(place(1, round), b"folded").await;
                sleep(seconds(5)).await;
            }
            world.sweep().await.unwrap();
            node.write(place(0, 1), b"in the tail").await;
        }
        let (estate, copy) = portion.copy_to(&target, |_| false).await?;
        for (shard, epoch) in estate.shards {
            shards
                .borrow_mut()
                .insert(shard, (None, Assignment { shard, epoch, source: Some(estate.id.clone()) }));
        }
        copy.rebuild(|_| true, |_| None, async |_, _| Ok(())).await
    };
    assert_eq!(archive.read_confirmed(|_| true, visit).await.unwrap(), []);
    assert_eq!(visits.get(), 2);

    // Shard 1 had no pack to lose, so it stays as the first visit found it.
    let roots = Roots { shards: shards.take().into_values().collect(), ..Roots::default() };
    let copied = contents(Archive::new(world.env.clone(), Buckets::new(target), roots)).await;
    assert_eq!(copied, [(place(0, 0).1, b"cold".into()), (place(0, 1).1, b"in the tail".into())].into());
}
