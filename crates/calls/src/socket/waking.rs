//! Wakes a broadcast's sockets a few at a time, so that each step of a request waits behind those few and not behind them all.
//!
//! Their messages are in their trays already, where a socket finds them if anything else wakes it. So this decides no order.
//! journal/one-event.md has the figures.

use std::{
    num::NonZero,
    sync::{Arc, LazyLock},
    thread::available_parallelism,
    time::Duration,
};

use tokio::{sync::Semaphore, time::timeout};

use crate::line::Inbox;

/// Their writes take a core about 0.6 ms.
const SLICE: usize = 32;
/// An annex that is stuck must not hold up the sockets that it doesn't have.
const ANNEX_PATIENCE: Duration = Duration::from_millis(20);

/// One slice for each core is under way at a time, and broadcasts take turns at those.
static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, NonZero::get)));

/// Takes the inboxes whose trays were empty. Any other is about to be woken.
pub fn wake(inboxes: Vec<Arc<Inbox>>) {
    if inboxes.len() <= SLICE {
        return inboxes.iter().for_each(|inbox| inbox.tray.wake());
    }
    leasehold_tasks::spawn(async move {
        for slice in inboxes.chunks(SLICE) {
            let turn = TURNS.acquire().await;
            slice.iter().for_each(|inbox| inbox.tray.wake());
            // It starts behind those sockets' steps, and an annex answers it behind what they have written.
            leasehold_tasks::spawn(async move {
                _ = timeout(ANNEX_PATIENCE, leasehold_annex::catch_up()).await;
                drop(turn);
            });
        }
    });
}
