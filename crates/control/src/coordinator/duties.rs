//! What a leader does unasked: makes itself known, carries out the core's effects, keeps its own log
//! short, and sweeps.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use leasehold_bucket::{BucketError, BucketUrl};
use leasehold_log::{Deposed, SealedLog};
use leasehold_model::{Epoch, Incarnation, ShardId, Slot, Transport, record::Record};
use leasehold_storage::{settle, sweep};
use tokio::sync::Semaphore;

use super::{
    Shared,
    pulse::{Pulse, Reading},
    recover::roots,
    reign::{Reign, save_snapshot},
    stored::{Base, SNAPSHOTS, snapshot_keys},
};
use crate::{
    leader::Effect,
    test_write,
    timing::{LEASE, LONG_POLL},
    wire::{Bequest, Request},
};

const TICK: Duration = Duration::from_millis(50);
/// A settling holds a log's tail in memory. The limit is for each bucket, so that one which is down
/// doesn't hold up the others.
const SETTLINGS_AT_ONCE: usize = 32;

/// A leader that none of so many nodes answers is cut off.
const WITNESSES: usize = 8;

/// A sweep reads from every node's log, so a larger fleet is swept less often, at the same cost.
const SWEEP_TIME_PER_NODE: Duration = Duration::from_millis(300);

/// Returns when the leader should resign.
pub(super) async fn run(reign: &Arc<Reign>, shared: &Shared, sealed: Vec<SealedLog>) {
    let config = &shared.config;
    let _herald = reign.env.task(announce(reign.clone(), shared.transport.clone()));
    let _lookout = reign.env.task(watch_hand_overs(reign.clone(), shared.transport.clone()));
    let _compactor = reign.env.task(compact(reign.clone(), config.snapshot_slots, sealed));
    let _sweeper = reign.env.task(sweep_forever(reign.clone(), config.sweep_every));
    let mut settlings = std::collections::BTreeMap::new();
    let mut running = FuturesUnordered::new();
    loop {
        let (effects, slot) = reign.decide(|leader, now| {
            leader.tick(now);
            leader.take_effects()
        });
        reign.note_applied();
        for effect in effects {
            running.push(match effect {
                Effect::Resign => return,
                Effect::Probe(bucket) => reign.env.task(probe(reign.clone(), bucket)),
                Effect::Settle { node, bucket, held } => {
                    let turns = settlings.entry(bucket.clone());
                    let turns = turns.or_insert_with(|| Arc::new(Semaphore::new(SETTLINGS_AT_ONCE))).clone();
                    let reign = reign.clone();
                    reign.env.clone().task(async move {
                        let _turn = turns.acquire().await;
                        if reign.saved(slot).await.is_ok() {
                            settle_node(&reign, node, bucket, &held).await;
                        }
                    })
                }
            });
        }
        let reap = async {
            while running.next().await.is_some() {}
            std::future::pending::<()>().await;
        };
        let _ = reign.env.timeout(TICK, reap).await;
    }
}

/// Nodes also look in the bucket, but a whole fleet doing so is what a slow store can least bear.
async fn announce(reign: Arc<Reign>, transport: Arc<dyn Transport>) {
    let message = Request::Leads(reign.claim.clone()).encode();
    loop {
        let unheard = reign.core.lock().leader.unheard();
        if unheard.is_empty() {
            return;
        }
        let calls =
            unheard.iter().map(|node| reign.env.timeout(LEASE, transport.call(node, message.clone())));
        join_all(calls).await;
        reign.env.sleep(Duration::from_secs(1)).await;
    }
}

/// Released shards wait for the leader to hear of them. So while shards move, one that has lost the
/// nodes can't wait for their renewals to go missing.
async fn watch_hand_overs(reign: Arc<Reign>, transport: Arc<dyn Transport>) {
    let mut pulse: Option<Pulse> = None;
    loop {
        reign.env.sleep(TICK).await;
        let mut core = reign.core.lock();
        let Some(patience) = core.leader.short_patience() else {
            (pulse, core.wants_successor) = (None, false);
            continue;
        };
        let witnesses = core.leader.state().map.live_nodes().take(WITNESSES).map(|node| node.address.clone());
        let kept = Pulse::keep(pulse.take(), &reign.env, &transport, witnesses.collect());
        // The first answer may have to wait for a connection to another region.
        let Reading { silence, has_answered } = pulse.insert(kept).read();
        core.wants_successor = has_answered && silence >= patience;
        if core.wants_successor {
            reign.wanted.notify_one();
        }
    }
}

/// A node that starts finds the leader only by its claim.
async fn mend_claim(reign: &Reign) -> Result<(), BucketError> {
    let (bucket, key, bytes) = (reign.buckets.control(), reign.claim.term.claim_key(), reign.claim.encode());
    match bucket.get(&key).await {
        Ok(stored) if stored == bytes => Ok(()),
        Ok(_) | Err(BucketError::NotFound) => {
            tracing::error!(key, "a control file is damaged or missing; writing it again");
            bucket.put(&key, bytes).await
        }
        Err(outage) => Err(outage),
    }
}

async fn probe(reign: Arc<Reign>, url: Option<BucketUrl>) {
    let write = async { test_write(&reign.buckets.named(url.as_ref()).ok()?).await.ok() };
    let took_the_write = matches!(reign.env.timeout(LONG_POLL, write).await, Ok(Some(())));
    reign.decide(|leader, now| leader.probed(now, &url, took_the_write));
}

async fn settle_node(reign: &Reign, node: Incarnation, url: Option<BucketUrl>, held: &[(ShardId, Epoch)]) {
    let bucket = match reign.buckets.named(url.as_ref()) {
        Ok(bucket) => bucket,
        Err(cause) => {
            return tracing::error!(incarnation = %node, %cause, "can't open a dead node's log bucket");
        }
    };
    let began = reign.env.now();
    let estate = settle(&reign.env, &reign.buckets, &bucket, node, held).await;
    let bequest = Bequest::new(held, &estate);
    reign.decide(|leader, now| leader.settled(now, node, &bequest));
    let took = reign.env.now() - began;
    tracing::info!(incarnation = %node, shards = held.len(), ?took, "sealed a node's log");
    metrics::histogram!("leasehold_settle_seconds").record(took);
}

/// Moves the base up, and deletes what lies below it once two entries that say so are saved, so that
/// either may be lost.
async fn compact(
    reign: Arc<Reign>,
    every_slots: u64,
    mut earlier_terms: Vec<SealedLog>,
) -> Result<(), Deposed> {
    let (mut base, mut announced) = {
        let core = reign.core.lock();
        (core.base, core.base.slot)
    };
    loop {
        reign.saved(announced.next()).await?;
        let deleting = reign.env.timeout(4 * LONG_POLL, delete_below(&reign, base, &mut earlier_terms));
        if let Ok(Err(cause)) = deleting.await {
            tracing::warn!(%cause, "can't trim the coordinator's log yet");
        }
        reign.saved(Slot(base.slot.0 + every_slots)).await?;
        let (state, slot) = reign.core.lock().logged.clone();
        if state.version != base.version {
            let snapshot = save_snapshot(&reign.env, &reign.buckets, reign.claim.term, &state).await;
            reign.saved(slot).await?;
            reign.publish_below(slot);
            reign.feed.send_if_modified(|feed| (feed.set_snapshot(state.version, snapshot), false).1);
        }
        base = Base { version: state.version, slot };
        let mut core = reign.core.lock();
        (core.base, announced) = (base, reign.writer.next_slot());
    }
}

async fn delete_below(
    reign: &Reign,
    base: Base,
    earlier_terms: &mut Vec<SealedLog>,
) -> Result<(), BucketError> {
    let (bucket, [current, _]) = (reign.buckets.control(), snapshot_keys(reign.claim.term, base.version));
    mend_claim(reign).await?;
    reign.writer.trim(base.slot).await?;
    let snapshots = bucket.list(SNAPSHOTS).await?.into_iter().map(|file| file.key);
    bucket.delete(snapshots.filter(|key| *key < current).collect()).await?;
    while let Some(log) = earlier_terms.last() {
        log.discard().await?;
        earlier_terms.pop();
    }
    Ok(())
}

async fn sweep_forever(reign: Arc<Reign>, every: Duration) {
    loop {
        let nodes = reign.core.lock().leader.state().map.nodes.len() as u32;
        reign.env.sleep(every.max(SWEEP_TIME_PER_NODE * nodes)).await;
        // The map is both saved and current once a slot that follows the reading of it is saved.
        let fresh_roots = || {
            let reign = reign.clone();
            async move {
                let (map, slot) = reign.decide(|leader, _| leader.state().map.clone());
                reign.saved(slot).await.ok().map(|()| roots(&map, reign.buckets.control()))
            }
        };
        if let Err(cause) = sweep(&reign.env, &reign.buckets, fresh_roots).await {
            tracing::warn!(%cause, "the sweep stopped short; it will run again");
        }
    }
}
