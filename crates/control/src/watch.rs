//! Waiting on and setting a watched value.

use tokio::sync::watch;

/// Waits until a value passes a test.
pub async fn until<T>(value: &watch::Sender<T>, test: impl FnMut(&T) -> bool) {
    // The sender is borrowed, so the channel can't close.
    drop(value.subscribe().wait_for(test).await);
}

/// Sets a value, and wakes its watchers only if that changed it.
pub fn update<T: PartialEq>(value: &watch::Sender<T>, new: T) {
    value.send_if_modified(|old| *old != new && (*old = new, true).1);
}
