//! It counts the whole process's allocations, so it is a program of its own.

use std::alloc::System;

use cap::Cap;
use leasehold_storage::IndexLimits;
use tokio::{sync::Mutex, time::sleep};

#[allow(dead_code)]
#[path = "storage/world.rs"]
mod world;
use world::*;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

/// What each of many objects with a name and an alarm costs its owner.
async fn bytes_an_object(index: IndexLimits) -> usize {
    const OBJECTS: u32 = 100_000;
    static TURN: Mutex<()> = Mutex::const_new(());
    let (_turn, mut world) = (TURN.lock().await, World::new());
    world.options.index = index;
    let node = world.owner_of(2048);
    for number in 0..OBJECTS {
        let (object, mut change) = (node.restored(place(number % 2048, number)).await, put(b"cart"));
        change.set_name(&format!("cart-{number:032}"));
        change.set_alarm(Some(u64::MAX));
        object.room().await.unwrap();
        object.commit(change).unwrap();
    }
    sleep(seconds(120)).await;
    let with_node = ALLOCATOR.allocated() - world.stored_bytes().await as usize;
    node.storage.stop();
    world.bury(&node).await;
    drop(node);
    sleep(seconds(1)).await;
    let without = ALLOCATOR.allocated() - world.stored_bytes().await as usize;
    let each = (with_node - without) / OBJECTS as usize;
    println!("{each} bytes an object");
    each
}

#[tokio::test(start_paused = true)]
async fn a_cold_object_in_a_large_pack_costs_little_more_than_its_fingerprint() {
    let each = bytes_an_object(IndexLimits { resident_blocks: 0, ..IndexLimits::default() }).await;
    assert!((8..20).contains(&each), "{each} bytes an object");
}

#[tokio::test(start_paused = true)]
async fn a_cold_object_with_a_name_and_an_alarm_costs_under_a_kilobyte() {
    let each = bytes_an_object(IndexLimits::default()).await;
    assert!((100..1000).contains(&each), "{each} bytes an object");
}
