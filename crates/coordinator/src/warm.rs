//! A standby follows the leader's state as a node does, so that it can take over without reading a snapshot.
//!
//! Its copy stands in only for the snapshot and for changes that it has already applied. Where the log ends is still
//! decided by the seal. The copy is fetched anew from each leader, and counts only for the log of the term that it came from.

use std::sync::Arc;

use leasehold_bucket::Backoff;
use leasehold_control::{
    state::State,
    term::Term,
    timing::{HEARTBEAT, LONG_POLL},
    wire::{Reply, Request},
};
use leasehold_model::{Address, record::Record};

use super::Shared;

#[derive(Clone)]
pub(super) struct Warm {
    /// Whose leader sent it, and so had saved it.
    pub term: Term,
    pub state: State,
}

pub(super) async fn keep(shared: Arc<Shared>) {
    loop {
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
    let (mut state, mut limit) = (None::<State>, limits.next_pause());
    loop {
        let request = Request::Follow { node: None, have: state.as_ref().map(|state| state.version) };
        match env.timeout(limit, transport.call(leader, request.encode())).await {
            Ok(Ok(answer)) => {
                let advance = move || match Reply::decode(&answer) {
                    Ok(Reply::Changes { snapshot, batches, .. }) => {
                        State::advance(state, snapshot, &batches).ok()
                    }
                    _ => state,
                };
                state = env.offload(advance).await;
                if let Some(state) = state.clone() {
                    let old = warm.lock().replace(Warm { term, state });
                    env.offload(move || drop(old)).await;
                }
            }
            Ok(Err(_)) => {}
            Err(_) => limit = limits.next_pause(),
        }
        env.sleep(HEARTBEAT).await;
    }
}
