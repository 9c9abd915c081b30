//! What a leader does unasked: makes itself known, carries out the core's effects, keeps its own log
//! short, and sweeps.

mod scribes;
mod survey;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use leasehold_bucket::{BucketError, BucketUrl};
use leasehold_control::{
    StateVersion, test_write,
    timing::{HEARTBEAT, LEADERS_ANCHOR_AGE, LEASE, LONG_POLL, SUSPICION},
    watch::until,
    wire::{Reply, Request},
};
use leasehold_log::{Deposed, Progress, SealedLog};
use leasehold_model::{Format, Transport, record::Record};
use leasehold_storage::{Roots, SweepError, sweep};
use tokio::sync::Semaphore;

use super::{
    Shared,
    leadership::Leadership,
    pinger::{Pinger, Reading},
    reached,
    recover::roots,
    settling::{prepare_settling, settle_node},
    snapshots::{Opening, compact},
    stamp,
    standbys::RollCall,
    vouching,
};
use crate::leader::{Effect, LONGEST_KNOCK, STEADY};

const TICK: Duration = Duration::from_millis(50);
/// A settling holds a log's tail in memory. The limit is for each bucket, so that one which is down
/// doesn't hold up the others.
const SETTLINGS_AT_ONCE: usize = 32;

/// A leader that none of so many nodes answers is cut off.
const WITNESSES: usize = 8;

/// A stalled node's kernel holds only so many connections that the node has yet to accept.
const KNOCK_EVERY: Duration = Duration::from_secs(2);

/// A sweep reads from every node's log, so a larger fleet is swept less often, at the same cost.
const SWEEP_TIME_PER_NODE: Duration = Duration::from_millis(300);

/// Returns when the leader should resign.
pub(super) async fn run(
    leadership: &Arc<Leadership>,
    shared: &Shared,
    opening: Opening,
    sealed: Vec<SealedLog>,
) {
    let config = &shared.config;
    let _announcer = leadership.env.task(announce(leadership.clone(), shared.transport.clone()));
    let _hand_over_watcher =
        leadership.env.task(watch_hand_overs(leadership.clone(), shared.transport.clone()));
    let _knocker = leadership.env.task(knock(leadership.clone(), shared.transport.clone()));
    let _restart_finder = leadership.env.task(find_restarted(leadership.clone(), shared.transport.clone()));
    let _failure_watcher = leadership.env.task(watch_own_puts(leadership.clone()));
    let _marker = leadership.env.task(mark_progress(leadership.clone()));
    let _anchorer = leadership.env.task(keep_anchored(leadership.clone()));
    let _introducer = leadership.env.task(survey::introduce_buckets(leadership.clone()));
    let _roll_caller = leadership.env.task(RollCall::default().run(leadership.clone()));
    let _voucher = leadership.env.task(vouching::run(leadership.clone()));
    let _compactor = leadership.env.task(compact(leadership.clone(), config.snapshot_slots, opening, sealed));
    let _sweeper =
        leadership.env.task(sweep_forever(leadership.clone(), shared.transport.clone(), config.sweep_every));
    let _stamper = leadership.env.task(stamp_format(leadership.clone(), config.reads));
    let mut settlings = BTreeMap::new();
    let mut running = FuturesUnordered::new();
    loop {
        let (effects, slot) = leadership.decide(|leader, now| {
            leader.set_wall_clock(leadership.env.wall_ms());
            leader.tick(now);
            leader.take_effects()
        });
        leadership.note_applied();
        for effect in effects {
            running.push(match effect {
                Effect::Resign => return,
                Effect::Probe(bucket) => {
                    leadership.env.task(probe(leadership.clone(), shared.transport.clone(), bucket))
                }
                Effect::Survey(bucket) => {
                    leadership.env.task(survey::survey(leadership.clone(), shared.transport.clone(), bucket))
                }
                Effect::Prepare(node) => {
                    leadership.env.task(prepare_settling(leadership.clone(), shared.transport.clone(), node))
                }
                Effect::Settle { node, bucket, held } => {
                    // An expiry that came between ticks is in an earlier slot, and this one would wait for a heartbeat.
                    leadership.wanted.notify_one();
                    let turns = settlings.entry(bucket.clone());
                    let turns = turns.or_insert_with(|| Arc::new(Semaphore::new(SETTLINGS_AT_ONCE))).clone();
                    let (leadership, transport) = (leadership.clone(), shared.transport.clone());
                    leadership.env.clone().task(async move {
                        if leadership.saved(slot).await.is_ok() {
                            settle_node(&leadership, &*transport, &turns, node, bucket, &held).await;
                        }
                    })
                }
            });
        }
        let reap = async {
            while running.next().await.is_some() {}
            std::future::pending::<()>().await;
        };
        let _ = leadership.env.timeout(TICK, reap).await;
    }
}

/// Nodes also look in the bucket, but a whole fleet doing so is what a slow store can least bear.
async fn announce(leadership: Arc<Leadership>, transport: Arc<dyn Transport>) {
    let message = Request::Leads(leadership.claim.clone()).encode();
    loop {
        let unheard = leadership.core.lock().leader.unheard();
        if unheard.is_empty() {
            return;
        }
        let calls =
            unheard.iter().map(|node| leadership.env.timeout(LEASE, transport.call(node, message.clone())));
        join_all(calls).await;
        leadership.env.sleep(Duration::from_secs(1)).await;
    }
}

/// Released shards wait for the leader to hear of them. So while shards move, one that has lost the
/// nodes can't wait for their renewals to go missing.
async fn watch_hand_overs(leadership: Arc<Leadership>, transport: Arc<dyn Transport>) {
    let mut pinger: Option<Pinger> = None;
    loop {
        leadership.env.sleep(TICK).await;
        let mut core = leadership.core.lock();
        let Some(patience) = core.leader.short_patience() else {
            (pinger, core.wants_successor) = (None, false);
            continue;
        };
        let witnesses = core.leader.state().map.live_nodes().take(WITNESSES).map(|node| node.address.clone());
        let kept = Pinger::keep(pinger.take(), &leadership.env, &transport, witnesses.collect());
        // The first answer may have to wait for a connection to another region.
        let Reading { silence, has_answered } = pinger.insert(kept).read();
        let wanted_one = std::mem::replace(&mut core.wants_successor, has_answered && silence >= patience);
        // Only once, since the successor's seal must overtake this log.
        if core.wants_successor && !wanted_one {
            leadership.wanted.notify_one();
        }
    }
}

/// Finds out which of the silent nodes are more than slow.
async fn knock(leadership: Arc<Leadership>, transport: Arc<dyn Transport>) {
    let (leadership, transport, env) = (&*leadership, &*transport, &leadership.env);
    let (mut knocks, mut knocking) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let sent = env.now();
        let silent = leadership.core.lock().leader.silent_nodes(sent);
        for (silence, address) in silent.into_iter().filter(|(silence, _)| knocking.insert(*silence)) {
            knocks.push(async move {
                let answer = env.timeout(LONGEST_KNOCK, transport.is_listening(&address)).await;
                leadership.core.lock().leader.knocked(silence, answer.unwrap_or(false));
                env.sleep_until(sent + KNOCK_EVERY).await;
                silence
            });
        }
        tokio::select! {
            biased;
            Some(silence) = knocks.next() => { knocking.remove(&silence); }
            () = env.sleep(HEARTBEAT) => {}
        }
    }
}

/// A coordinator may come back on another port. If its machine is in reach and nothing listens at the old one, it is gone.
async fn find_restarted(leadership: Arc<Leadership>, transport: Arc<dyn Transport>) {
    let env = &leadership.env;
    while !leadership.core.lock().leader.rivals().is_empty() {
        let suspects = {
            let mut core = leadership.core.lock();
            let present =
                Vec::from_iter(core.standbys.recent(env.now()).chain([leadership.claim.address.clone()]));
            core.leader.rivals_beside(&present)
        };
        for address in suspects {
            if let Ok(false) = env.timeout(SUSPICION, transport.is_listening(&address)).await {
                leadership.core.lock().leader.note_coordinator(&address);
            }
        }
        env.sleep(HEARTBEAT).await;
    }
}

async fn watch_own_puts(leadership: Arc<Leadership>) {
    let (mut progress, mut last_failed) = (leadership.writer.progress(), None);
    while progress.changed().await.is_ok() {
        let Progress { saved_through, failing_since, .. } = *progress.borrow_and_update();
        if failing_since.is_some() && last_failed.replace(saved_through) != Some(saved_through) {
            leadership.core.lock().leader.slot_failed(leadership.env.now());
        }
    }
}

async fn mark_progress(leadership: Arc<Leadership>) {
    let mut marked = StateVersion::default();
    loop {
        until(&leadership.feed, |feed| feed.version > marked).await;
        marked = leadership.feed.borrow().version;
        reached::write(&leadership.env, leadership.buckets.control(), marked).await;
        leadership.env.sleep(HEARTBEAT).await;
    }
}

async fn stamp_format(leadership: Arc<Leadership>, highest: Format) -> Result<(), Deposed> {
    loop {
        let (format, slot) = leadership.decide(|leader, _| leader.state().map.format());
        if format >= highest {
            leadership.saved(slot).await?;
            stamp::write(&leadership.env, leadership.buckets.control(), format).await;
            return Ok(());
        }
        leadership.env.sleep(HEARTBEAT).await;
    }
}

/// A node that starts finds the leader only by its claim.
pub(super) async fn mend_claim(leadership: &Leadership) -> Result<(), BucketError> {
    let (bucket, key, bytes) =
        (leadership.buckets.control(), leadership.claim.term.claim_key(), leadership.claim.encode());
    match bucket.get(&key).await {
        Ok(stored) if stored == bytes => Ok(()),
        Ok(_) | Err(BucketError::NotFound) => {
            tracing::error!(key, "a control file is damaged or missing; writing it again");
            bucket.put(&key, bytes).await
        }
        Err(outage) => Err(outage),
    }
}

/// If the leader's own write fails or is late, one of the bucket's nodes tries, since the leader alone may be cut from it.
async fn probe(leadership: Arc<Leadership>, transport: Arc<dyn Transport>, url: Option<BucketUrl>) {
    let env = &leadership.env;
    let own = async { test_write(env, &leadership.buckets.named(url.as_ref()).ok()?).await.ok() };
    let writers = leadership.core.lock().leader.writers_of(env.now(), &url);
    let by_node = async {
        // A leader that can't write to the control bucket is replaced.
        if url.is_none() || writers.is_empty() {
            return None;
        }
        // So its write shows that the bucket is up, and never that a stalled log is its node's fault.
        env.sleep(STEADY + TICK).await;
        let writer = &writers[env.random() as usize % writers.len()];
        let answer = transport.call(writer, Request::Probe.encode()).await.ok()?;
        matches!(Reply::decode(&answer), Ok(Reply::Done)).then_some(())
    };
    let write = async {
        tokio::select! {
            biased;
            Some(()) = own => true,
            Some(()) = by_node => true,
            else => false,
        }
    };
    let took_the_write = env.timeout(LONG_POLL, write).await.unwrap_or(false);
    leadership.decide(|leader, now| leader.probed(now, &url, took_the_write));
}

/// Puts anchors in the control bucket, and in each that a node logs to.
async fn keep_anchored(leadership: Arc<Leadership>) {
    let (env, mut tasks) = (&leadership.env, BTreeMap::new());
    loop {
        let map = leadership.core.lock().leader.state().map.clone();
        let urls = BTreeSet::from_iter(map.nodes.values().map(|node| &node.log_bucket).chain([&None]));
        tasks.retain(|url, _| urls.contains(url));
        for url in urls {
            let Ok(bucket) = leadership.buckets.named(url.as_ref()) else { continue };
            let keep = || env.task(bucket.keep_anchored(env.clone(), LEADERS_ANCHOR_AGE));
            tasks.entry(url.clone()).or_insert_with(keep);
        }
        env.sleep(LEADERS_ANCHOR_AGE).await;
    }
}

async fn sweep_forever(leadership: Arc<Leadership>, transport: Arc<dyn Transport>, every: Duration) {
    loop {
        let nodes = leadership.core.lock().leader.state().map.nodes.len() as u32;
        leadership.env.sleep(every.max(SWEEP_TIME_PER_NODE * nodes)).await;
        if !leadership.core.lock().leader.trusts_state() {
            continue;
        }
        // The map is both saved and current once a slot that follows the reading of it is saved.
        let fresh_roots = || {
            let leadership = leadership.clone();
            async move {
                let ((map, unsurveyed), slot) =
                    leadership.decide(|leader, _| (leader.state().map.clone(), leader.unsurveyed()));
                let control = leadership.buckets.control();
                let unsurveyed =
                    unsurveyed.into_iter().map(|url| url.unwrap_or_else(|| control.url().clone())).collect();
                let lengths = leadership.core.lock().lengths.clone();
                leadership
                    .saved(slot)
                    .await
                    .ok()
                    .map(|()| Roots { unsurveyed, ..roots(&map, lengths, control) })
            }
        };
        let outcome = sweep(&leadership.env, &leadership.buckets, fresh_roots).await;
        let passed_over =
            if let Err(SweepError::Behind(file)) = &outcome { Some(file.clone()) } else { None };
        leadership.core.lock().leader.note_passed_over(passed_over);
        match outcome {
            Err(cause) => tracing::warn!(%cause, "the sweep stopped short; it will run again"),
            // While a loss waits for an operator, shared logs are kept like everything else.
            Ok(_) => {
                if let Err(cause) = scribes::sweep_shared(&leadership, &*transport).await {
                    tracing::warn!(%cause, "the sweep of shared logs stopped short; it will run again");
                }
            }
        }
    }
}
