//! Renews the lease, and reports on the node while doing so.
//!
//! A grant extends the lease from when its request was *sent*, so a grant that was delayed, or that
//! a paused node reads late, adds nothing that the leader isn't also waiting out. Renewals overlap:
//! one that hangs doesn't hold up the next.
//!
//! A node that hears nothing back stops renewing, and only says hello until it does. Otherwise a
//! cut that loses just the answers would leave a node that can't be told anything with its shards.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_control::{
    LEASE, Measured,
    timing::RENEW_EVERY,
    watch::update,
    wire::{Defect, Intent, Load, Renewal, Reply, Request, Usage},
};
use leasehold_model::{GroupId, Incarnation};
use leasehold_storage::{ShardLoad, Storage};

use super::{LastWords, Shared, Workload};

/// Longer than the usual time between two answers.
const UNANSWERED: Duration = Duration::from_millis(800);
/// An answer that is too late to extend the lease still shows that this node can hear.
const ANSWER_LIMIT: Duration = Duration::from_secs(10);
/// Even an idle node reports this often, since an on-sale begins on one.
const REPORT_EVERY: Duration = RENEW_EVERY.saturating_mul(2);
/// How many shards a load report names.
const HOT_SHARDS: usize = 16;
/// What a commit and an opening cost, in outputs. An output is about 0.13 ms of a process's time.
const COMMIT_OUTPUTS: f32 = 3.0;
const OPENING_OUTPUTS: f32 = 16.0;

/// Returns once the leader says that the incarnation is over.
pub(super) async fn run(shared: &Shared, node: Incarnation, storage: &Storage, workload: &dyn Workload) {
    let Shared { env, link, .. } = shared;
    let (mut leader, mut wish) = (link.leader.subscribe(), shared.wish.subscribe());
    let mut unreachable = shared.unreachable_peers.subscribe();
    let mut defects = shared.defects.subscribe();
    let mut in_flight = FuturesUnordered::new();
    let (mut load_taken, mut last_answer) = (env.now(), env.now());
    let (mut surrendered, mut has_news) = (false, false);
    let end_lease = || {
        storage.end_lease();
        shared.awaited.send_replace(Default::default());
    };
    for number in 0.. {
        if !surrendered && *shared.peers.surrendering.lock() == Some(node) {
            tracing::warn!(
                "giving the lease up, since work of this node is saved on nodes that it can't reach"
            );
            end_lease();
            surrendered = true;
        }
        let sent = env.now();
        let (health, defect) = (storage.health(), defects.borrow().first().copied());
        let load_is_due =
            std::mem::take(&mut has_news) || shared.has_told_of_queue() || sent - load_taken >= REPORT_EVERY;
        let mut renewal = || Renewal {
            node,
            number,
            intent: if surrendered { Intent::Surrender } else { *wish.borrow() },
            applied: *shared.applied.borrow(),
            reads: shared.config.reads,
            first_term: link.first_term.get().copied(),
            log_lag_ms: health.failing_for.unwrap_or_default().as_millis() as u64,
            log_crawls: health.is_crawling,
            unreachable: unreachable.borrow().clone(),
            reached: shared.peers.reached(sent),
            pauses: Some(shared.pauses.read(sent)).filter(|pauses| pauses.count > 0),
            defect,
            bad_disk: defect == Some(Defect::BadDisk),
            has_stragglers: storage.has_stragglers(),
            needed_slots: storage.needed_slots(),
            checkpoint: storage.last_checkpoint(),
            owners_lengths: storage.owners_lengths(),
            shared_lengths: storage.shared_lengths(),
            load: load_is_due.then(|| {
                take_load(
                    shared,
                    node,
                    storage,
                    workload.usage(),
                    sent - std::mem::replace(&mut load_taken, sent),
                )
            }),
        };
        let is_deaf = sent - last_answer > UNANSWERED && !surrendered;
        if !is_deaf && let Some(leader) = leader.borrow().as_ref().map(|claim| claim.address.clone()) {
            workload.leave_word(LastWords { leader, request: Request::Died(node, number) });
        }
        let request = if is_deaf { Request::Hello } else { Request::Renew(renewal()) };
        let until = env.lease_now() + LEASE;
        in_flight.push(async move { (sent, until, link.ask(&request, ANSWER_LIMIT).await) });
        let mut next = pin!(env.sleep(RENEW_EVERY));
        loop {
            let (asked_at, until, reply) = tokio::select! {
                biased;
                Some(answer) = in_flight.next() => answer,
                () = &mut next => {
                    // A node that had no core could not have read an answer, and has no time left for a hello.
                    last_answer = env.now().min(last_answer + (env.now() - (sent + RENEW_EVERY)));
                    break;
                }
                _ = leader.changed() => {
                    last_answer = env.now();
                    break;
                }
                _ = wish.changed() => break,
                _ = unreachable.changed() => break,
                _ = defects.changed() => break,
                () = shared.until_crowd_is_news(), if !is_deaf => {
                    has_news = true;
                    break;
                }
                () = shared.until_queue_is_news(workload), if !is_deaf => {
                    has_news = true;
                    break;
                }
            };
            let Ok(reply) = reply else { continue };
            last_answer = env.now();
            match reply {
                Reply::Done => {
                    shared.buckets.keep_trust(asked_at);
                    break;
                }
                Reply::Granted(grant) => {
                    link.answered();
                    shared.buckets.hear_of(grant.anchors);
                    shared.buckets.regain_trust(asked_at);
                    storage.note_grant(asked_at);
                    if !surrendered {
                        storage.extend_lease(until);
                        shared.awaited.send_modify(|it| it.extend(env.lease_now(), grant.catalog, until));
                    }
                    shared.expect_to_inherit(grant.inheriting);
                    update(&shared.lagging_peers, grant.lagging);
                    if grant.try_every_peer {
                        shared.try_every_peer();
                    }
                }
                Reply::GiveUp if !surrendered => {
                    end_lease();
                    surrendered = true;
                    break;
                }
                Reply::Expired => return,
                _ => {}
            }
        }
    }
}

fn take_load(shared: &Shared, node: Incarnation, storage: &Storage, usage: Usage, period: Duration) -> Load {
    let (map, seconds) = (shared.view.borrow().map.clone(), period.as_secs_f32());
    let rate = |load: ShardLoad| {
        let work =
            load.passes as f32 + load.commits as f32 * COMMIT_OUTPUTS + load.opens as f32 * OPENING_OUTPUTS;
        // An open object costs memory, and time when it moves, even while it does nothing.
        work / seconds + load.open as f32 / 8.0
    };
    let (loads, mut open) = (storage.take_load(), BTreeMap::new());
    loads.iter().for_each(|(shard, load)| *open.entry(shard.group()).or_default() += load.open);
    let mut hot: Vec<_> = loads.into_iter().map(|(shard, load)| (shard, rate(load))).collect();
    hot.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut groups: BTreeMap<_, _> = map.runs_of(node).map(|(span, _)| (span.group(), 0.0)).collect();
    for (shard, rate) in hot.drain(hot.len().min(HOT_SHARDS)..) {
        *groups.entry(shard.group()).or_default() += rate;
    }
    let wait = usage.measured.as_ref().map(Measured::longest_wait).unwrap_or_default();
    Load { hot, groups, open, requests: shared.take_requests(wait), usage }
}

impl Shared {
    pub(super) fn set_defect(&self, defect: Defect, is_found: bool) {
        let note = |all: &mut BTreeSet<_>| if is_found { all.insert(defect) } else { all.remove(&defect) };
        if self.defects.send_if_modified(note) {
            tracing::warn!(?defect, is_found, "this node's defects have changed");
            metrics::gauge!("leasehold_node_defects").set(self.defects.borrow().len() as u8);
        }
    }

    fn expect_to_inherit(&self, from_suspects: Vec<GroupId>) {
        if let Some(holder) = self.holder.lock().as_mut() {
            holder.from_suspects = from_suspects;
            update(&self.inheriting, holder.inheriting());
        }
    }
}
