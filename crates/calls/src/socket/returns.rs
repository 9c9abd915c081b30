//! Has a crowd of sockets return to its object a few at a time, so that calls find room between them.
//! Those with a message to deliver have turns of their own, and don't wait for the listeners.

use std::sync::Arc;

use foldhash::HashMap;
use leasehold_model::ObjectKey;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Twice the largest batch that a busy object is given.
const TURNS: usize = 256;

#[derive(Default)]
pub struct Returns(Mutex<HashMap<ObjectKey, [Arc<Semaphore>; 2]>>);

impl Returns {
    pub async fn take_turn(
        &self,
        object: ObjectKey,
        has_spoken: impl Future,
    ) -> Option<OwnedSemaphorePermit> {
        let [listeners, speakers] = {
            let mut objects = self.0.lock();
            if objects.len() == objects.capacity() {
                objects.retain(|_, turns| turns.iter().any(|it| Arc::strong_count(it) > 1));
            }
            objects.entry(object).or_insert_with(|| [(); 2].map(|()| Semaphore::new(TURNS).into())).clone()
        };
        let as_speaker = async {
            has_spoken.await;
            speakers.acquire_owned().await
        };
        tokio::select! {
            biased;
            turn = listeners.acquire_owned() => turn.ok(),
            turn = as_speaker => turn.ok(),
        }
    }
}
