//! Follows the cluster's state by long polls, each of which acknowledges the one before.
//!
//! A node that is cut off from the leader alone asks through a peer. It will be expired, but it
//! learns where its shards went, so requests that enter at it are still answered.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, future::select_ok};
use leasehold_bucket::Backoff;
use leasehold_control::{
    state::{Map, State},
    timing::LONG_POLL,
    wire::{Reply, Request},
};
use leasehold_model::Address;

use super::{Shared, link::NoAnswer};
use leasehold_model::record::{Record, Unreadable};

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(40), Duration::from_millis(320));

/// Peers are left alone for this long, or every change of leader would have the whole fleet
/// dialling each other.
const TAKEOVER: Duration = Duration::from_millis(1500);

pub(super) async fn run(shared: Arc<Shared>) {
    let mut state: Option<State> = None;
    let (mut failures, mut lost_at) = (0u32, None);
    let mut backoff = BACKOFF;
    let mut in_touch = shared.link.in_touch.subscribe();
    loop {
        let node = shared.view.borrow().local.as_ref().map(|(incarnation, _)| *incarnation);
        let request = Request::Follow { node, have: state.as_ref().map(|state| state.version) };
        let now = shared.env.now();
        lost_at = (!*in_touch.borrow_and_update()).then(|| lost_at.unwrap_or(now));
        let silence = lost_at.map(|lost_at| now - lost_at);
        // Each failure allows more time, so that a large snapshot gets through a slow link.
        let limit = LONG_POLL + Duration::from_secs(1 << failures.min(6));
        let reply = tokio::select! {
            biased;
            reply = poll(&shared, silence, &request, limit) => reply,
            _ = in_touch.changed() => continue,
        };
        match reply {
            Ok(Reply::Changes { snapshot, batches, anchors }) => {
                // First, so that no shard that these changes bring is served from an old copy.
                shared.buckets.hear_of(anchors);
                (failures, backoff) = (0, BACKOFF);
                let before = state.take();
                let next = match snapshot {
                    Some(_) => shared.env.offload(move || State::advance(before, snapshot, &batches)).await,
                    None => State::advance(before, None, &batches),
                };
                let cause = next.as_ref().err().and_then(|cause| cause.downcast_ref());
                shared.is_too_old.store(matches!(cause, Some(Unreadable::TooNew(_))), Ordering::Relaxed);
                match next {
                    Ok(next) => publish(&shared, state.insert(next)),
                    Err(cause) => {
                        tracing::error!(%cause, "can't follow the cluster's state; asking for all of it");
                        shared.env.sleep(Duration::from_secs(1)).await;
                    }
                }
            }
            Ok(Reply::NotYet) => (failures, backoff) = (0, BACKOFF),
            _ => {
                failures = failures.saturating_add(1);
                shared.link.pause(backoff.next_pause()).await;
            }
        }
    }
}

async fn poll(
    shared: &Shared,
    silence: Option<Duration>,
    request: &Request,
    limit: Duration,
) -> Result<Reply, NoAnswer> {
    let direct = shared.link.ask(request, limit);
    let Some(silence) = silence else { return direct.await };
    let relayed = async {
        match random_peer(shared).filter(|_| silence >= TAKEOVER) {
            Some(peer) => shared.link.ask_at(&peer, request.encode(), limit).await,
            None => Err(NoAnswer::NotRun),
        }
    };
    tokio::select! {
        biased;
        reply = select_ok([direct.boxed(), relayed.boxed()]) => reply.map(|(reply, _)| reply),
        // The peer may be as cut off as the leader, so another gets its turn.
        () = shared.env.sleep(Duration::from_secs(1)) => Ok(Reply::NotYet),
    }
}

fn random_peer(shared: &Shared) -> Option<Address> {
    let view = shared.view.borrow();
    let peers: Vec<_> = view.map.live_nodes().filter(|node| node.address != shared.config.address).collect();
    let index = (shared.env.random() as usize).checked_rem(peers.len())?;
    Some(peers[index].address.clone())
}

/// A node that drains has no shards by the time that it departs.
fn has_failed_over(before: &Map, after: &Map) -> bool {
    let mut gone = before.nodes.keys().filter(|node| !after.nodes.contains_key(*node));
    !before.nodes.ptr_eq(&after.nodes) && gone.any(|node| before.runs_of(*node).next().is_some())
}

fn publish(shared: &Shared, state: &State) {
    let applied = *shared.applied.borrow();
    // After starting over, a deposed leader may offer less than this node has already acted on.
    if state.version <= applied {
        return;
    }
    // The catalog goes first: a shard's objects need it as soon as the map gives them to this node.
    if state.catalog_version > applied {
        // There is something to lose, though a leader of 0.3.0 doesn't say so.
        shared.buckets.hear_of(Some(Default::default()));
        *shared.catalog_version.lock() = state.catalog_version;
        shared.catalog.send_replace(Arc::new(state.catalog.clone()));
    }
    if state.map.version > applied {
        let has_failed_over = has_failed_over(&shared.view.borrow().map, &state.map);
        shared.failovers.fetch_add(has_failed_over.into(), Ordering::Relaxed);
        shared.publish_view(&mut shared.holder.lock(), state.map.clone());
    }
    *shared.voucher.lock() = state.voucher.as_ref().map(|voucher| voucher.key.clone());
    shared.applied.send_replace(state.version);
}
