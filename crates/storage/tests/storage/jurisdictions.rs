//! A node reads no byte of a jurisdiction whose shards it is not given.

use leasehold_model::{Jurisdiction, ShardId};
use tokio::time::sleep;

use crate::world::*;

fn first_shard(jurisdiction: Jurisdiction) -> ShardId {
    jurisdiction.group().shards().next().unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_heir_reads_nothing_of_its_neighbours_in_a_pack() {
    divide_a_pack(&[&[ShardId(0)], &[first_shard(Jurisdiction::Us)], &[first_shard(Jurisdiction::Eu)]]).await;
}

#[tokio::test(start_paused = true)]
async fn an_heir_reads_nothing_of_a_jurisdiction_between_its_own_shards() {
    divide_a_pack(&[&[ShardId(0), ShardId(ShardId::COUNT - 1)], &[first_shard(Jurisdiction::Eu)]]).await;
}

async fn divide_a_pack(portions: &[&[ShardId]]) {
    let (world, all) = (World::new(), portions.concat());
    let node = world.join();
    world.assign(&node, &all);
    let objects = (0..30).zip(all.iter().cycle()).map(|(n, shard)| (place(shard.0, n), world.noise(300)));
    let objects = Vec::from_iter(objects);
    for (place, content) in &objects {
        node.write(*place, content).await;
    }
    node.storage.stop();
    world.bury(&node).await;

    for shards in portions {
        *world.store.tap.lock() = Some(Vec::new());
        let heir = world.join();
        world.assign(&heir, shards);
        for (place, content) in objects.iter().filter(|(place, _)| shards.contains(&place.0)) {
            assert_eq!(&heir.read(*place).await, content);
        }
        sleep(seconds(60)).await;
        let read = world.store.tap.lock().take().unwrap().concat();
        let was_read = |bytes: &[u8]| read.windows(bytes.len()).any(|window| window == bytes);
        for ((home, key), content) in &objects {
            assert_eq!(was_read(&content[100..116]), shards.contains(home));
            assert!(!was_read(&key.id.0[8..24]) || shards.contains(home));
        }
    }
}
