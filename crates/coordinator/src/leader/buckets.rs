//! Tells a node's fault from its bucket's, by writing to the bucket while the node is in trouble.
//!
//! Expiring a node whose bucket is down gains nothing, since its log can't be sealed, and turns an
//! outage of the store into a failover of the whole fleet.

use std::time::Duration;

use leasehold_bucket::BucketUrl;
use leasehold_control::{
    EXPIRY, Node,
    timing::{HEARTBEAT, RENEW_EVERY},
};
use leasehold_model::{Address, Incarnation, Tick};

use super::{Effect, Leader};

/// How long a probe's answer is believed.
const FRESH: Duration = RENEW_EVERY.saturating_mul(2);
/// A probe that takes longer shows that the bucket may be to blame for a slow log.
const BRISK: Duration = RENEW_EVERY;
/// How long a bucket must be brisk before a node is blamed for a stalled log.
const BRISK_FOR: Duration = FRESH;
/// The same two, for a log that has stalled for longer. A probe that has needed a second request takes over this.
pub(crate) const STEADY: Duration = BRISK.saturating_mul(2);
const STEADY_FOR: Duration = BRISK_FOR.saturating_mul(4);
/// After an outage, the time that writers get to give up on dead connections.
const RECONNECTING: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct BucketWatch {
    probing_since: Option<Tick>,
    next_probe: Tick,
    up_until: Tick,
    /// The start of an unbroken run of probes that worked.
    answering_since: Tick,
    reconnecting_until: Tick,
    unsteady_until: Tick,
    /// When the first of the probes was sent that have failed since one last worked.
    failing_since: Option<Tick>,
    /// When its last outage ended.
    back_at: Tick,
    /// When a put of the leader's own log last failed there.
    slot_failed_at: Option<Tick>,
}

impl Leader {
    /// The sound nodes that write to a dead node's log bucket from its region. With one region, or for the control
    /// bucket, the leader is as near as they are.
    pub fn neighbours_of(&self, now: Tick, dead: Incarnation) -> Vec<Address> {
        let map = &self.state.map;
        let Some(dead) = map.nodes.get(&dead) else { return Vec::new() };
        if dead.log_bucket.is_none() || map.nodes.values().all(|node| node.region == dead.region) {
            return Vec::new();
        }
        let near = self.sound_writers(now, &dead.log_bucket).filter(|node| node.region == dead.region);
        near.map(|node| node.address.clone()).collect()
    }

    /// The nodes that can reach a log bucket for a leader that can't.
    pub fn writers_of(&self, now: Tick, bucket: &Option<BucketUrl>) -> Vec<Address> {
        self.sound_writers(now, bucket).map(|node| node.address.clone()).collect()
    }

    fn sound_writers(&self, now: Tick, bucket: &Option<BucketUrl>) -> impl Iterator<Item = &Node> {
        let nodes = self.state.map.serving_nodes().map(|node| &**node);
        nodes.filter(move |node| node.log_bucket == *bucket && self.leases[&node.incarnation].is_sound(now))
    }

    pub fn probed(&mut self, now: Tick, bucket: &Option<BucketUrl>, took_the_write: bool) {
        let Some(watch) = self.buckets.get_mut(bucket) else { return };
        let Some(sent) = watch.probing_since.take() else { return };
        if !took_the_write || now - sent > BRISK {
            watch.reconnecting_until = now + RECONNECTING;
        }
        if !took_the_write || now - sent > STEADY {
            watch.unsteady_until = now + RECONNECTING;
        }
        let tried_since = watch.failing_since.take().unwrap_or(sent);
        if !took_the_write {
            watch.failing_since = Some(tried_since);
        } else if now - tried_since >= EXPIRY {
            watch.back_at = now;
        }
        if sent > watch.up_until {
            watch.answering_since = sent;
        }
        watch.up_until = if took_the_write { now + FRESH } else { Tick::default() };
        watch.next_probe = now + HEARTBEAT;
    }

    /// A store that fails one request in four passes a second of probes by luck. The leader's log has tried it for longer.
    pub fn slot_failed(&mut self, now: Tick) {
        let watch = self.buckets.entry(None).or_default();
        if watch.slot_failed_at.replace(now).is_some_and(|last| now - last < RECONNECTING) {
            watch.reconnecting_until = now + RECONNECTING;
        }
    }

    /// The control bucket held this coordinator up until then, so nodes may still be waiting for slow answers.
    pub fn after_slow_store(mut self, until: Option<Tick>) -> Self {
        if let Some(until) = until {
            self.buckets.entry(None).or_default().reconnecting_until = until + RECONNECTING;
        }
        self
    }

    pub(super) fn probe_troubled_buckets(&mut self, now: Tick) {
        let may_need_heirs = self.leases.values().any(|lease| lease.is_suspect(now));
        for (node, lease) in &self.leases {
            let bucket = &self.state.map.nodes[node].log_bucket;
            // A quiet node doesn't know that its log bucket is down, and as an heir could not even be sealed.
            let is_in_doubt = bucket.is_some() && (may_need_heirs || self.unanswered_since(*node).is_some());
            if !is_in_doubt && !lease.is_suspect(now) && lease.health.log_lag.is_zero() {
                continue;
            }
            let watch = self.buckets.entry(bucket.clone()).or_default();
            if watch.probing_since.is_none() && now >= watch.next_probe {
                // A failure from before a time with no probes says nothing about that time.
                watch.failing_since.take_if(|_| now - watch.next_probe > FRESH);
                watch.probing_since = Some(now);
                self.effects.push(Effect::Probe(bucket.clone()));
            }
        }
    }

    /// Whether the node has a log bucket of its own that neither the leader nor its writers can write to.
    pub(super) fn log_bucket_is_down(&self, now: Tick, node: Incarnation) -> bool {
        self.state.map.nodes[&node].log_bucket.is_some()
            && self.unanswered_since(node).is_some_and(|since| now - since > STEADY + BRISK)
    }

    fn unanswered_since(&self, node: Incarnation) -> Option<Tick> {
        self.watch_of(node).and_then(|watch| watch.failing_since.or(watch.probing_since))
    }

    /// When the node's bucket came back from its last outage, if it takes writes now.
    pub(super) fn bucket_up_since(&self, now: Tick, node: Incarnation) -> Option<Tick> {
        self.watch_of(node).filter(|watch| now < watch.up_until).map(|watch| watch.back_at)
    }

    /// Whether the node's bucket can't be to blame for its stalled log.
    pub(super) fn bucket_is_well(&self, now: Tick, node: Incarnation) -> bool {
        self.bucket_has_answered(now, node, BRISK, BRISK_FOR, |watch| watch.reconnecting_until)
    }

    /// Whether it can't be to blame for a long stall, though it may be slow.
    pub(super) fn bucket_is_steady(&self, now: Tick, node: Incarnation) -> bool {
        self.bucket_has_answered(now, node, STEADY, STEADY_FOR, |watch| watch.unsteady_until)
    }

    fn bucket_has_answered(
        &self,
        now: Tick,
        node: Incarnation,
        within: Duration,
        for_time: Duration,
        doubted_until: fn(&BucketWatch) -> Tick,
    ) -> bool {
        let has_answered = |watch: &BucketWatch| {
            now < watch.up_until
                && now - watch.answering_since >= for_time
                && now >= doubted_until(watch)
                && watch.probing_since.is_none_or(|sent| now - sent < within)
        };
        // A leader that took over as an outage ended never saw it.
        let term = now - self.started;
        let may_have_missed_an_outage =
            self.leases[&node].health.log_lag > term + EXPIRY && term < RECONNECTING;
        self.watch_of(node).is_some_and(has_answered) && !may_have_missed_an_outage
    }

    fn watch_of(&self, node: Incarnation) -> Option<&BucketWatch> {
        self.buckets.get(&self.state.map.nodes[&node].log_bucket)
    }
}
