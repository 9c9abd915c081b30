//! A node reads no byte of a jurisdiction whose shards it is not given.

use leasehold_model::{Jurisdiction, ShardId};
use tokio::time::sleep;

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn an_heir_reads_nothing_of_its_neighbours_in_a_pack() {
    let first_shard = |it: Jurisdiction| it.group().shards().next().unwrap().0;
    let numbers = [0, first_shard(Jurisdiction::Us), first_shard(Jurisdiction::Eu)];
    let world = World::new();
    let node = world.join();
    world.assign(&node, &numbers.map(ShardId));
    let objects = Vec::from_iter((0..30).map(|n| (place(numbers[n as usize % 3], n), world.noise(300))));
    for (place, content) in &objects {
        node.write(*place, content).await;
    }
    node.storage.stop();
    world.bury(&node).await;

    for shard in numbers.map(ShardId) {
        *world.store.tap.lock() = Some(Vec::new());
        let heir = world.join();
        world.assign(&heir, &[shard]);
        for (place, content) in objects.iter().filter(|(place, _)| place.0 == shard) {
            assert_eq!(&heir.read(*place).await, content);
        }
        sleep(seconds(60)).await;
        let read = world.store.tap.lock().take().unwrap().concat();
        let was_read = |bytes: &[u8]| read.windows(bytes.len()).any(|window| window == bytes);
        for ((home, key), content) in &objects {
            assert_eq!(was_read(&content[100..116]), *home == shard);
            assert!(!was_read(&key.id.0[8..24]) || *home == shard);
        }
    }
}
