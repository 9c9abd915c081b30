//! Tells a node's fault from its bucket's, by writing to the bucket while the node is in trouble.
//!
//! Expiring a node whose bucket is down gains nothing, since its log can't be sealed, and turns an
//! outage of the store into a failover of the whole fleet.

use std::time::Duration;

use leasehold_bucket::BucketUrl;
use leasehold_model::{Incarnation, Tick};

use super::{Effect, Leader};
use crate::{EXPIRY, timing::HEARTBEAT};

/// How long a probe's answer is believed.
const FRESH: Duration = Duration::from_secs(1);
/// A probe that takes longer shows that the bucket may be to blame for a slow log.
const BRISK: Duration = Duration::from_millis(500);
/// How long a log must stall, and how long its bucket must be brisk meanwhile.
const STALLED: Duration = Duration::from_secs(2);
const BRISK_FOR: Duration = Duration::from_secs(1);
/// After an outage, the time that writers get to give up on dead connections.
const CONVALESCENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct BucketWatch {
    probing_since: Option<Tick>,
    next_probe: Tick,
    up_until: Tick,
    /// The start of an unbroken run of brisk probes.
    brisk_since: Tick,
    convalescent_until: Tick,
    /// When the first of the probes was sent that have failed since one last worked.
    failing_since: Option<Tick>,
    /// When its last outage ended.
    back_at: Tick,
}

impl Leader {
    pub fn probed(&mut self, now: Tick, bucket: &Option<BucketUrl>, took_the_write: bool) {
        let Some(watch) = self.buckets.get_mut(bucket) else { return };
        let Some(sent) = watch.probing_since.take() else { return };
        if !took_the_write || now - sent > BRISK {
            watch.convalescent_until = now + CONVALESCENCE;
        }
        let tried_since = watch.failing_since.take().unwrap_or(sent);
        if !took_the_write {
            watch.failing_since = Some(tried_since);
        } else if now - tried_since >= EXPIRY {
            watch.back_at = now;
        }
        if sent > watch.up_until {
            watch.brisk_since = sent;
        }
        watch.up_until = if took_the_write { now + FRESH } else { Tick::default() };
        watch.next_probe = now + HEARTBEAT;
    }

    pub(super) fn probe_troubled_buckets(&mut self, now: Tick) {
        let troubled =
            self.leases.iter().filter(|(_, lease)| lease.is_suspect(now) || !lease.log_lag.is_zero());
        for (node, _) in troubled {
            let bucket = &self.state.map.nodes[node].log_bucket;
            let watch = self.buckets.entry(bucket.clone()).or_default();
            if watch.probing_since.is_none() && now >= watch.next_probe {
                // A failure from before a time with no probes says nothing about that time.
                watch.failing_since.take_if(|_| now - watch.next_probe > FRESH);
                watch.probing_since = Some(now);
                self.effects.push(Effect::Probe(bucket.clone()));
            }
        }
    }

    /// When the node's bucket came back from its last outage, if it takes writes now.
    pub(super) fn bucket_up_since(&self, now: Tick, node: Incarnation) -> Option<Tick> {
        self.watch_of(node).filter(|watch| now < watch.up_until).map(|watch| watch.back_at)
    }

    /// Whether the node can't write its log, though its bucket is well and most nodes can.
    pub(super) fn fails_alone(&self, now: Tick, node: Incarnation) -> bool {
        let is_well = |watch: &BucketWatch| {
            now < watch.up_until
                && now - watch.brisk_since >= BRISK_FOR
                && now >= watch.convalescent_until
                && watch.probing_since.is_none_or(|sent| now - sent < BRISK)
        };
        self.leases[&node].log_lag >= self.longest_ailment(STALLED)
            && self.watch_of(node).is_some_and(is_well)
            && 2 * self.leases.values().filter(|lease| !lease.log_lag.is_zero()).count() <= self.leases.len()
    }

    fn watch_of(&self, node: Incarnation) -> Option<&BucketWatch> {
        self.buckets.get(&self.state.map.nodes[&node].log_bucket)
    }
}
