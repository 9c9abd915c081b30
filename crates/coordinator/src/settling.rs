//! Has a dead node's log sealed and folded. That takes some 25 round trips to its bucket, so a cluster with several
//! regions leaves it to a neighbour of the dead node. The leader does it if there is none, or that one is slow.
//! Whoever will do it reads the log while the node's lease runs out, which leaves about seven.
//!
//! A log that may hold a jurisdiction's objects is read only by a node in that jurisdiction. If none is left it waits for one, and so do
//! the other objects in it. It is the node's own jurisdictions that count, whatever it held: shared logs
//! have its neighbours' commits too, and its own may have those of shards that it has just released.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_bucket::{Backoff, Bucket, BucketUrl, Buckets};
use leasehold_control::{
    Span, Standing,
    settlement::{Settlement, Settler, notice_key},
    timing::{HEARTBEAT, LONG_POLL},
    wire::{Handover, Reply, Request},
};
use leasehold_log::{first_answer, hedged};
use leasehold_model::{
    Address, Env, Epoch, Incarnation, Jurisdiction, ShardId, Transport, flaw, record::Record,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::leadership::Leadership;

/// How long a neighbour has the job to itself.
const HEAD_START: Duration = Duration::from_millis(600);
/// How much longer the leader has it to itself in the control bucket, which it is known to reach.
const CONTROL_HEAD_START: Duration = Duration::from_secs(2);
/// How many nodes are asked at once whether they reach the store.
const PROBED: usize = 16;

/// How many neighbours are tried for the one that answers soonest.
const RACED: usize = 3;

pub(super) struct Settlers {
    own: Settler,
    /// The neighbour that is preparing each settlement.
    preparing: Mutex<BTreeMap<Incarnation, Address>>,
}

impl Settlers {
    pub fn new(env: Env, buckets: Buckets) -> Self {
        Self { own: Settler::new(env, buckets), preparing: Mutex::default() }
    }
}

fn settlement_of(
    leadership: &Leadership,
    node: Incarnation,
    bucket: Option<BucketUrl>,
    held: &[(ShardId, Epoch)],
) -> Settlement {
    let core = leadership.core.lock();
    let sources = &core.leader.state().map.sources;
    Settlement {
        node,
        bucket,
        held: Span::gather_by(held.iter().copied()),
        needed_slots: core.lengths.of(node),
        shared_lengths: core.lengths.shared.clone(),
        sources: Span::gather_by(held.iter().map(|(shard, _)| (*shard, sources.get(*shard)))),
    }
}

/// With a neighbour, this also opens the connection, which from another region takes as long as the rest.
pub(super) async fn prepare_settling(
    leadership: Arc<Leadership>,
    transport: Arc<dyn Transport>,
    node: Incarnation,
) {
    let (env, Settlers { own, preparing }) = (&leadership.env, &leadership.settlers);
    let (silent, held, mut neighbours) = {
        let leader = &leadership.core.lock().leader;
        let nodes = &leader.state().map.nodes;
        preparing.lock().retain(|node, _| nodes.contains_key(node));
        (nodes.get(&node).cloned(), leader.held_by(node), leader.neighbours_of(env.now(), node))
    };
    let Some(silent) = silent.filter(|it| it.jurisdictions.is_empty() && !held.is_empty()) else { return };
    let settlement = settlement_of(&leadership, node, silent.log_bucket.clone(), &held);
    let Some(first) = (env.random() as usize).checked_rem(neighbours.len()) else {
        return own.prepare(settlement);
    };
    neighbours.rotate_left(first);
    let ask = async |neighbour: &Address, request: Request| {
        let answer = transport.call(neighbour, request.encode()).await.ok()?;
        matches!(Reply::decode(&answer), Ok(Reply::Done)).then(|| neighbour.clone())
    };
    let choose = async {
        let pings = neighbours[..RACED.min(neighbours.len())].iter();
        let pings = FuturesUnordered::from_iter(Vec::from_iter(pings.map(|it| ask(it, Request::Ping))));
        let quickest = pings.filter_map(std::future::ready).next().await?;
        preparing.lock().insert(node, quickest.clone());
        ask(&quickest, Request::Prepare(settlement)).await
    };
    _ = env.timeout(LONG_POLL, choose).await;
}

/// `turns` bounds the logs that the leader itself holds in memory.
pub(super) async fn settle_node(
    leadership: &Leadership,
    transport: &dyn Transport,
    turns: &Semaphore,
    node: Incarnation,
    bucket: Option<BucketUrl>,
    held: &[(ShardId, Epoch)],
) {
    let (began, settlement) = (leadership.env.now(), settlement_of(leadership, node, bucket, held));
    let map = leadership.core.lock().leader.state().map.clone();
    let is_restricted = map.nodes.get(&node).is_some_and(|node| !node.jurisdictions.is_empty());
    let own_bucket = settlement.bucket.as_ref().filter(|_| is_restricted);
    let own_bucket = own_bucket.and_then(|url| leadership.buckets.named(Some(url)).ok());
    let by_helper = tokio::select! {
        biased;
        handover = in_jurisdiction(leadership, transport, &settlement) => handover,
        never = give_notice(leadership, own_bucket.as_ref(), node) => never,
    };
    let handover = match by_helper {
        Some(handover) => handover,
        None => {
            let here = async {
                let _turn = turns.acquire().await;
                leadership.settlers.own.carry_out(&settlement).await
            };
            let mut nearby = pin!(by_neighbour(leadership, transport, &settlement));
            let outcome = match leadership.env.timeout(HEAD_START, &mut nearby).await {
                Ok(Some(handover)) => Ok(handover),
                first => tokio::select! {
                    biased;
                    Some(handover) = nearby, if first.is_err() => Ok(handover),
                    outcome = here => outcome,
                    handover = by_any_writer(leadership, transport, &settlement) => Ok(handover),
                },
            };
            match outcome {
                Ok(handover) => handover,
                Err(cause) => {
                    return tracing::error!(incarnation = %node, %cause, "can't open a dead node's log bucket");
                }
            }
        }
    };
    while flaw("early-seal")
        && leadership.core.lock().leader.state().map.standing(node) != Some(Standing::Expired)
    {
        leadership.env.sleep(HEARTBEAT / 10).await;
    }
    leadership.decide(|leader, now| leader.settled(now, node, &handover));
    let took = leadership.env.now() - began;
    leasehold_timing::steps::step("sealed", held.iter().map(|(shard, _)| *shard));
    tracing::info!(incarnation = %node, shards = held.len(), ?took, "sealed a node's log");
    metrics::histogram!("leasehold_settle_seconds").record(took);
    if let Some(bucket) = own_bucket {
        // A notice that stays does no harm.
        _ = bucket.delete(vec![notice_key(node)]).await;
    }
}

/// Lets changes to a region's tenants be confirmed while a log there waits for its seal.
async fn give_notice(leadership: &Leadership, bucket: Option<&Bucket>, node: Incarnation) -> ! {
    if let Some(bucket) = bucket {
        leadership.env.sleep(HEAD_START).await;
        let key = notice_key(node);
        if hedged(&leadership.env, 0, || bucket.put(&key, Bytes::new())).await.is_ok() {
            leadership.core.lock().leader.gave_notice(node);
        }
    }
    std::future::pending().await
}

async fn by_neighbour(
    leadership: &Leadership,
    transport: &dyn Transport,
    settlement: &Settlement,
) -> Option<Handover> {
    if settlement.held.is_empty() {
        return None;
    }
    let prepared = leadership.settlers.preparing.lock().remove(&settlement.node);
    let neighbours = || {
        let all = leadership.core.lock().leader.neighbours_of(leadership.env.now(), settlement.node);
        prepared.clone().filter(|it| all.contains(it)).map_or(all, |it| vec![it])
    };
    Search::new(leadership, transport, settlement).ask_one(neighbours).await
}

/// For a leader that is cut from the log's bucket, or whose path there loses large packets.
async fn by_any_writer(
    leadership: &Leadership,
    transport: &dyn Transport,
    settlement: &Settlement,
) -> Handover {
    let (env, search) = (&leadership.env, Search::new(leadership, transport, settlement));
    let ask = || search.ask_one(|| leadership.core.lock().leader.writers_of(env.now(), &settlement.bucket));
    if settlement.bucket.is_none() {
        env.sleep(CONTROL_HEAD_START).await;
    }
    loop {
        env.sleep(2 * HEAD_START).await;
        if let Some(handover) = first_answer(env, 0, ask).await {
            return handover;
        }
    }
}

/// For a node that will carry a settlement out.
struct Search<'a> {
    env: &'a Env,
    transport: &'a dyn Transport,
    settlement: &'a Settlement,
    has_asked: AtomicBool,
}

impl<'a> Search<'a> {
    fn new(leadership: &'a Leadership, transport: &'a dyn Transport, settlement: &'a Settlement) -> Self {
        Self { env: &leadership.env, transport, settlement, has_asked: false.into() }
    }

    /// A quiet node doesn't know that it has lost the store, and would wait that out. So all but the first are tested.
    async fn ask_one(&self, find: impl Fn() -> Vec<Address>) -> Option<Handover> {
        let is_first = !self.has_asked.swap(true, Relaxed);
        let nodes = if is_first { find() } else { self.reaching_the_store(find).await };
        let node = &nodes[(self.env.random() as usize).checked_rem(nodes.len())?];
        let answer =
            self.transport.call(node, Request::Settle(self.settlement.clone()).encode()).await.ok()?;
        if let Ok(Reply::Settled(handover)) = Reply::decode(&answer) { Some(handover) } else { None }
    }

    /// Waits until some do, or none is left.
    async fn reaching_the_store(&self, find: impl Fn() -> Vec<Address>) -> Vec<Address> {
        let probe = |node: Address| async move {
            let answer = self.transport.call(&node, Request::Probe.encode());
            let answer = self.env.timeout(LONG_POLL, answer).await.ok()?.ok()?;
            (!matches!(Reply::decode(&answer), Ok(Reply::NotYet))).then_some(node)
        };
        loop {
            let mut nodes = find();
            let Some(first) = (self.env.random() as usize).checked_rem(nodes.len()) else { return nodes };
            nodes.rotate_left(first);
            let probes = FuturesUnordered::from_iter(nodes.into_iter().take(PROBED).map(probe));
            let mut passed = probes.filter_map(std::future::ready);
            if let Some(quickest) = passed.next().await {
                // It has tested only its own bucket, so it must not be chosen every time.
                let others: Vec<_> = passed.take_until(self.env.sleep(HEARTBEAT)).collect().await;
                return [vec![quickest], others].concat();
            }
            self.env.sleep(HEAD_START).await;
        }
    }
}

/// `None` leaves the job to the leader.
async fn in_jurisdiction(
    leadership: &Leadership,
    transport: &dyn Transport,
    settlement: &Settlement,
) -> Option<Handover> {
    let (env, incarnation) = (&leadership.env, settlement.node);
    let map = leadership.core.lock().leader.state().map.clone();
    let node = map.nodes.get(&incarnation).filter(|_| !settlement.held.is_empty())?;
    let declared = &node.jurisdictions;
    let jurisdictions = map.jurisdictions_in_use(node);
    if declared.is_empty() {
        return None;
    }
    let find_helpers = || match nodes_within(leadership, declared) {
        none if none.is_empty() && !jurisdictions.is_empty() => nodes_within(leadership, &jurisdictions),
        helpers => helpers,
    };
    let (search, mut backoff) = (Search::new(leadership, transport, settlement), Backoff::default());
    let mut has_warned = false;
    loop {
        let helpers = find_helpers();
        if helpers.is_empty() && jurisdictions.is_empty() {
            return None;
        }
        if !helpers.is_empty() {
            let answer = tokio::select! {
                biased;
                answer = first_answer(env, 0, || search.ask_one(find_helpers)) => answer,
                () = until_changed(leadership, find_helpers, &helpers) => None,
            };
            if answer.is_some() {
                return answer;
            }
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%incarnation, ?jurisdictions, "a dead node's log waits for a node in its jurisdiction");
        }
        backoff.wait(env).await;
    }
}

fn nodes_within(leadership: &Leadership, jurisdictions: &[Jurisdiction]) -> Vec<Address> {
    let core = leadership.core.lock();
    let nodes = core.leader.state().map.live_nodes();
    let within = nodes.filter(|node| jurisdictions.iter().all(|needed| node.jurisdictions.contains(needed)));
    within.map(|node| node.address.clone()).collect()
}

/// A node that was asked may have died too, and will never answer.
async fn until_changed(leadership: &Leadership, find: impl Fn() -> Vec<Address>, asked: &[Address]) {
    let mut backoff = Backoff::default();
    while find() == asked {
        backoff.wait(&leadership.env).await;
    }
}
