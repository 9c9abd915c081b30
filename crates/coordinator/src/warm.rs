//! A standby follows the leader's state as a node does, so that it can take over without reading a snapshot.
//!
//! Its copy stands in only for the snapshot and for changes that it has already applied. Where the log ends is still
//! decided by the seal. The copy counts only for a term whose leader has answered for it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use leasehold_bucket::Backoff;
use leasehold_control::{
    state::State,
    term::Term,
    timing::{HEARTBEAT, LONG_POLL},
    wire::{Reply, Request},
};
use leasehold_model::{Address, Tick, record::Record};

use super::Shared;

/// An older copy is not built on under another leader. An operator may have wound the state back meanwhile, and
/// its version would then mean something else.
const LONGEST_ABSENCE: Duration = LONG_POLL.saturating_mul(3);

#[derive(Clone)]
pub(super) struct Warm {
    /// Whose leader last answered, and so had saved at least this much.
    pub term: Term,
    pub state: State,
    asked_at: Tick,
}

pub(super) async fn keep(shared: Arc<Shared>) {
    loop {
        shared.is_warming.store(false, Relaxed);
        let latest = shared.latest.lock().clone();
        let until_replaced = async {
            while *shared.latest.lock() == latest {
                shared.env.sleep(HEARTBEAT).await;
            }
        };
        match &latest {
            (term, Some(leader)) => tokio::select! {
                biased;
                () = until_replaced => {}
                never = follow(&shared, *term, leader) => never,
            },
            (_, None) => until_replaced.await,
        }
    }
}

async fn follow(shared: &Shared, term: Term, leader: &Address) -> ! {
    let Shared { env, transport, warm, .. } = shared;
    // Each call that times out allows more time, so that a large snapshot gets through a slow link.
    let mut limits = Backoff::new(2 * LONG_POLL, 16 * LONG_POLL);
    let mut limit = limits.next_pause();
    loop {
        let is_current = |warm: &Warm| warm.term == term || env.now() - warm.asked_at < LONGEST_ABSENCE;
        let state = warm.lock().clone().filter(is_current).map(|warm| warm.state);
        let request = Request::Follow { node: None, have: state.as_ref().map(|state| state.version) };
        let asked_at = env.now();
        match env.timeout(limit, transport.call(leader, request.encode())).await {
            Ok(Ok(answer)) => {
                shared.is_warming.store(state.is_none(), Relaxed);
                let next = env.offload(move || match Reply::decode(&answer) {
                    Ok(Reply::Changes { snapshot, batches, .. }) => {
                        Some(State::advance(state, snapshot, &batches).ok())
                    }
                    Ok(Reply::NotYet) => Some(state),
                    _ => None,
                });
                if let Some(next) = next.await {
                    let old = std::mem::replace(
                        &mut *warm.lock(),
                        next.map(|state| Warm { term, state, asked_at }),
                    );
                    env.offload(move || drop(old)).await;
                }
                shared.is_warming.store(false, Relaxed);
            }
            Ok(Err(_)) => {}
            Err(_) => limit = limits.next_pause(),
        }
        env.sleep(HEARTBEAT).await;
    }
}
