//! Notices within a fraction of a second that other processes have stopped answering.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_control::{timing::LEASE, wire::Request};
use leasehold_model::{Address, Env, Task, Transport, record::Record};
use parking_lot::Mutex;

const BEAT: Duration = Duration::from_millis(50);

/// Calls some addresses again and again, until it is dropped.
pub(super) struct Pinger {
    addresses: Vec<Address>,
    reading: Arc<Mutex<Reading>>,
    _task: Task<()>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    /// For how long none of them has answered. It grows by beats and not by the clock, so a process
    /// that was itself paused blames nobody.
    pub silence: Duration,
    pub has_answered: bool,
}

impl Pinger {
    /// Goes on with `last` if that calls the same addresses.
    pub fn keep(
        last: Option<Self>,
        env: &Env,
        transport: &Arc<dyn Transport>,
        addresses: Vec<Address>,
    ) -> Self {
        last.filter(|last| last.addresses == addresses).unwrap_or_else(|| {
            let reading = Arc::<Mutex<Reading>>::default();
            let _task = env.task(listen(env.clone(), transport.clone(), addresses.clone(), reading.clone()));
            Self { addresses, reading, _task }
        })
    }

    pub fn read(&self) -> Reading {
        *self.reading.lock()
    }
}

async fn listen(
    env: Env,
    transport: Arc<dyn Transport>,
    addresses: Vec<Address>,
    reading: Arc<Mutex<Reading>>,
) {
    let mut calls = FuturesUnordered::new();
    loop {
        let hello = |address| env.timeout(LEASE, transport.call(address, Request::Hello.encode()));
        calls.extend(addresses.iter().map(hello));
        let mut beat = env.sleep(BEAT);
        loop {
            tokio::select! {
                biased;
                Some(answer) = calls.next() => if let Ok(Ok(_)) = answer {
                    *reading.lock() = Reading { silence: Duration::ZERO, has_answered: true };
                },
                () = &mut beat => break,
            }
        }
        reading.lock().silence += BEAT;
    }
}
