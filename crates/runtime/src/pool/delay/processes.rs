//! How long work waits for a process's one thread.
//!
//! Only a process that computes for half of the time can have a queue of its own, so only those are sent a [`Probe`].
//! Each counts toward the node's mean by the work that arrives for it. So one long request that nobody waits for counts
//! for little, and so does a tenant that overloads its own process with a small part of the node's requests.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use leasehold_model::Delay;

use super::latch::Latch;
use crate::{ProcessId, life::Life, probe::Probe};

/// The mean is taken over at least this much weight, which 40 arrivals a second have.
const LEAST_WEIGHT: f32 = 4.0;
/// A process with no more weight than this, and no more of a core, can't be busy.
const SLIGHT_WEIGHT: f32 = 0.1;
const SLIGHT_LOAD_PERCENT: u32 = 10;
/// In place of [`Life::arrivals_at_rest`], for one that is in every round.
const WATCHED: u64 = u64::MAX;

/// Whether a process belongs in the next round. Most of a node's don't.
pub(super) fn is_stirring(life: &Life) -> bool {
    life.arrivals() != life.arrivals_at_rest.load(Relaxed)
        || life.load_percent.load(Relaxed) > SLIGHT_LOAD_PERCENT
}

#[derive(Default)]
pub(super) struct Waits {
    pub mean: Delay,
    /// Processes that have no delay are left out.
    pub delayed: HashMap<ProcessId, Delay>,
}

#[derive(Default)]
pub(super) struct Processes {
    watches: HashMap<ProcessId, Watch>,
    /// Each with the time at which it was sent.
    probes: HashMap<ProcessId, (Probe, Instant)>,
    weight: f32,
    mean: Latch,
}

#[derive(Default)]
struct Watch {
    arrivals: u64,
    /// Its arrivals, of which each round forgets half.
    weight: f32,
    /// As of the last round, if it was read then.
    cpu: Option<Duration>,
    /// For how long its last probe was seen to be unanswered.
    unanswered: Duration,
    latch: Latch,
}

impl Processes {
    pub fn are_idle(&self) -> bool {
        self.weight < 1.0 && self.probes.is_empty()
    }

    pub fn look_at_probes(&mut self, now: Instant) {
        self.probes.retain(|id, (probe, sent)| {
            let watch = self.watches.get_mut(id).filter(|_| !probe.is_answered());
            watch.map(|watch| watch.unanswered = now - *sent).is_some()
        });
    }

    pub fn round(&mut self, lives: &[Arc<Life>], period: Duration, now: Instant) -> Waits {
        let (mut before, mut delayed) = (std::mem::take(&mut self.watches), HashMap::new());
        let (mut weights, mut waits) = (0.0, Duration::ZERO);
        for life in lives {
            let Some(socket) = life.socket.get() else { continue };
            let mut watch = before.remove(&life.id).unwrap_or_else(|| Watch {
                arrivals: life.arrivals_at_rest.swap(WATCHED, Relaxed),
                ..Watch::default()
            });
            watch.latch.set((watch.latch.delay().wait() + watch.unanswered) / 2, now);
            let is_busy = watch.is_busy(life, period);
            if !self.probes.contains_key(&life.id) {
                watch.unanswered = Duration::ZERO;
                let probe = is_busy.then(|| Probe::send(socket).ok()).flatten();
                self.probes.extend(probe.map(|probe| (life.id, (probe, now))));
            }
            let delay = watch.latch.delay();
            (weights, waits) = (weights + watch.weight, waits + delay.wait().mul_f32(watch.weight));
            delayed.extend((delay != Delay::default()).then_some((life.id, delay)));
            if watch.cpu.is_some() || delay != Delay::default() || self.probes.contains_key(&life.id) {
                self.watches.insert(life.id, watch);
            } else {
                life.arrivals_at_rest.store(watch.arrivals, Relaxed);
            }
        }
        self.weight = weights;
        self.mean.set(waits.div_f32(weights.max(LEAST_WEIGHT)), now);
        Waits { mean: self.mean.delay(), delayed }
    }
}

impl Watch {
    /// Brings its counts up to date. A process that has had no work of late costs no system call.
    fn is_busy(&mut self, life: &Life, period: Duration) -> bool {
        let arrivals = life.arrivals();
        self.weight = self.weight / 2.0 + (arrivals - std::mem::replace(&mut self.arrivals, arrivals)) as f32;
        let may_be_busy =
            self.weight > SLIGHT_WEIGHT || life.load_percent.load(Relaxed) > SLIGHT_LOAD_PERCENT;
        let cpu = may_be_busy.then(|| life.child.cpu_time());
        let before = std::mem::replace(&mut self.cpu, cpu);
        cpu.zip(before).is_some_and(|(cpu, before)| cpu.saturating_sub(before) > period / 2)
    }
}
