//! The bytes that many lines have queued for one connection. Whatever gathers while a write is
//! under way goes out in the next, so a busy connection makes few system calls.
//!
//! Two thirds of a call's round trips only tidy up after it, and nobody waits for those. They are
//! kept back, to travel with the next call and wake no process of their own. journal/quiet-processes.md has the measurements.

use std::{io, sync::LazyLock, time::Duration};

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

use crate::wire;

/// With this much queued, senders wait.
const FULL_BYTES: usize = 1 << 20;
/// A buffer that grew beyond this is given back after its write.
const KEPT_BYTES: usize = 64 << 10;

/// How long bytes that can wait do so. They may run a disposer, or tell that a caller has left.
const WAIT: Duration = Duration::from_millis(4);
/// The same for bytes that only free memory, of a call that is still open. An object that made the call may seem to be
/// at work meanwhile, so this is well within the time that a hand-over gives background work.
const LONG_WAIT: Duration = leasehold_objects::handover::CALL_GRACE.checked_div(4).unwrap();
/// What is left of a call that is over waits this long for the process's next call, and then for the [next beat](beat_after).
/// An idle object is put to sleep that much later.
pub const KEPT: Duration = Duration::from_millis(750);
const BEAT: Duration = KEPT.checked_div(3).unwrap();

/// All of a node's connections have the same beats, so it wakes once for them, and their processes find their code in the caches.
pub fn beat_after(time: Instant) -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    let since_first = time.saturating_duration_since(*FIRST);
    time + BEAT - Duration::from_nanos((since_first.as_nanos() % BEAT.as_nanos()) as u64)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    Nothing,
    Leftover,
    CanWaitLong,
    CanWait,
    Now,
}

impl Urgency {
    pub fn of(frames: &[u8]) -> Self {
        match frames {
            [] => Self::Nothing,
            frames if wire::only_tidy_up(frames) => Self::CanWait,
            _ => Self::Now,
        }
    }
}

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    drained: Notify,
}

#[derive(Default)]
struct Queue {
    bytes: BytesMut,
    urgency: Urgency,
    closed: bool,
}

impl Outbox {
    /// Lets `fill` append to the queue. `urgency` is shown what it added.
    pub fn append<T>(
        &self,
        urgency: impl FnOnce(&[u8]) -> Urgency,
        fill: impl FnOnce(&mut BytesMut) -> T,
    ) -> T {
        let mut queue = self.queue.lock();
        let (length, before) = (queue.bytes.len(), queue.urgency);
        let filled = fill(&mut queue.bytes);
        if queue.closed {
            queue.bytes = BytesMut::new();
        } else if queue.bytes.len() > KEPT_BYTES {
            queue.urgency = Urgency::Now;
        } else if before < Urgency::Now {
            queue.urgency = before.max(urgency(&queue.bytes[length..]));
        }
        let wake = queue.urgency > before;
        drop(queue);
        if wake {
            self.filled.notify_one();
        }
        filled
    }

    async fn until(&self, urgency: Urgency) {
        while self.queue.lock().urgency < urgency {
            self.filled.notified().await;
        }
    }

    /// Ends when what is queued has waited as long as it may.
    async fn wait_for_company(&self) -> Option<()> {
        if self.queue.lock().urgency == Urgency::Leftover {
            timeout_at(beat_after(Instant::now() + KEPT), self.until(Urgency::CanWaitLong)).await.ok()?;
        }
        timeout(LONG_WAIT, self.until(Urgency::CanWait)).await.ok()?;
        timeout(WAIT, self.until(Urgency::Now)).await.ok()
    }

    /// Sends whatever is queued.
    pub fn hurry(&self) {
        self.append(|_| Urgency::Now, |_| ());
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().bytes.is_empty()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queue.lock().bytes.len()
    }

    pub async fn room(&self) {
        let is_full = || self.queue.lock().bytes.len() >= FULL_BYTES;
        while is_full() {
            let drained = self.drained.notified();
            if is_full() {
                drained.await;
            }
        }
    }

    /// Writes until the connection fails.
    pub async fn write_to(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut batch = BytesMut::new();
        loop {
            self.until(Urgency::Leftover).await;
            self.wait_for_company().await;
            {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut batch, &mut queue.bytes);
                queue.urgency = Urgency::Nothing;
            }
            if batch.len() >= FULL_BYTES {
                self.drained.notify_waiters();
            }
            writer.write_all(&batch).await?;
            writer.flush().await?;
            batch.clear();
            if batch.capacity() > KEPT_BYTES {
                batch = BytesMut::new();
            }
        }
    }

    /// Discards what is queued, and all that follows.
    pub fn close(&self) {
        *self.queue.lock() = Queue { closed: true, ..Queue::default() };
        self.drained.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, time::Instant};

    use super::*;
    use crate::{
        failure::Failure,
        wire::build::{self, Refusal},
    };

    #[tokio::test(start_paused = true)]
    async fn tidying_up_waits_a_moment_for_something_urgent() {
        let (outbox, (writer, mut reader)) = (Outbox::default(), tokio::io::duplex(1024));
        let tidy = || outbox.append(Urgency::of, |out| build::finish(out, 1, true));
        let mut next_write = async || {
            let began = Instant::now();
            let length = reader.read(&mut [0; 1024]).await.unwrap();
            (length, began.elapsed())
        };
        let check = async {
            tidy();
            let (one, waited) = next_write().await;
            assert_eq!(waited, WAIT);

            tidy();
            tokio::time::sleep(WAIT / 2).await;
            outbox.append(Urgency::of, |out| build::refusal(out, 2, Refusal::Exception(&Failure::LOST)));
            let (both, waited) = next_write().await;
            assert!(both > 2 * one && waited.is_zero());

            let free = || outbox.append(|_| Urgency::CanWaitLong, |out| build::finish(out, 1, true));
            free();
            assert_eq!(next_write().await, (one, LONG_WAIT));
            free();
            tidy();
            assert_eq!(next_write().await, (2 * one, WAIT));

            let leave = || outbox.append(|_| Urgency::Leftover, |out| build::finish(out, 1, true));
            leave();
            let (length, waited) = next_write().await;
            assert!(length == one && (KEPT..KEPT + 2 * BEAT).contains(&waited), "{waited:?}");
            leave();
            free();
            assert_eq!(next_write().await, (2 * one, LONG_WAIT));
            (0..=KEPT_BYTES / one).for_each(|_| leave());
            assert_eq!(next_write().await.1, Duration::ZERO);
        };
        tokio::select! {
            () = check => {}
            _ = outbox.write_to(writer) => unreachable!(),
        }
    }
}
