//! Open-loop callers. Each call enters at any node, whatever state that node is in.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use leasehold_member::RouteError;
use parking_lot::Mutex;

use crate::{Cluster, ProcessId, dice::Dice, executor::WORLD, host::Call};

/// A call that takes longer was held up.
const PROMPT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Tally {
    is_stopped: bool,
    rests_until: Duration,
    next_write: u64,
    avoided: Vec<ProcessId>,
    heeds_readiness: bool,
    spreads_writes: bool,
    /// By number, when each call was sent that has yet to succeed, or that was slow to.
    disturbed: BTreeMap<u64, Duration>,
    /// For each object, when each write that was confirmed had been sent, and when it was answered.
    confirmed: Vec<Vec<(Duration, Duration)>>,
    failures: u64,
    slowest: Duration,
}

#[derive(Clone)]
pub struct Clients {
    cluster: Arc<Cluster>,
    tally: Arc<Mutex<Tally>>,
}

impl Clients {
    /// `writes` is how many calls in a thousand write.
    pub fn start(cluster: &Arc<Cluster>, calls_per_second: u64, writes: u64) -> Self {
        let tally = Tally { confirmed: vec![Vec::new(); cluster.shape.objects], ..Tally::default() };
        let clients = Self { cluster: cluster.clone(), tally: Arc::new(tally.into()) };
        let (this, sim, dice) = (clients.clone(), cluster.sim.clone(), cluster.clients_dice.fork());
        cluster.sim.spawn(WORLD, async move {
            while !this.tally.lock().is_stopped {
                if sim.now() >= this.tally.lock().rests_until {
                    sim.spawn(WORLD, this.clone().call_once(dice.fork(), writes));
                }
                sim.sleep(dice.millis(0..2000) / calls_per_second as u32).await;
            }
        });
        clients
    }

    pub fn stop(&self) {
        self.tally.lock().is_stopped = true;
    }

    pub fn rest(&self, time: Duration) {
        self.tally.lock().rests_until = self.cluster.sim.now() + time;
    }

    /// Sends no more calls in at this node, as a load balancer would that was told to.
    pub fn avoid(&self, node: ProcessId) {
        self.tally.lock().avoided.push(node);
    }

    /// Sends calls only to nodes that say that they are ready.
    pub fn heed_readiness(&self) {
        self.tally.lock().heeds_readiness = true;
    }

    /// Has every second write told to other objects.
    pub fn spread_writes(&self) {
        self.tally.lock().spreads_writes = true;
    }

    /// The time by which the last call that failed or was held up should have had its answer.
    pub fn disturbed_until(&self) -> Duration {
        let now = self.cluster.sim.now();
        let tally = self.tally.lock();
        tally.disturbed.values().map(|sent| *sent + PROMPT).filter(|due| *due < now).max().unwrap_or_default()
    }

    /// Calls that got an error.
    pub fn failures(&self) -> u64 {
        self.tally.lock().failures
    }

    /// The longest that any answered call took.
    pub fn slowest(&self) -> Duration {
        self.tally.lock().slowest
    }

    /// The longest that any object has gone, since `since`, without confirming a write that was
    /// also sent since then.
    pub fn longest_stall(&self, since: Duration) -> Duration {
        let stall = |writes: &Vec<(Duration, Duration)>| {
            let answers = writes.iter().filter(|(sent, _)| *sent >= since).map(|(_, answered)| *answered);
            let times: Vec<_> = [since].into_iter().chain(answers).chain([self.cluster.sim.now()]).collect();
            times.windows(2).map(|pair| pair[1] - pair[0]).max()
        };
        self.tally.lock().confirmed.iter().filter_map(stall).max().unwrap_or_default()
    }

    async fn call_once(self, dice: Dice, writes: u64) {
        let Cluster { sim, shape, history, .. } = &*self.cluster;
        let object = dice.within(0..shape.objects as u64) as usize;
        let mut doors = self.cluster.nodes();
        let (number, call) = {
            let mut tally = self.tally.lock();
            doors.retain(|node| !tally.avoided.contains(node));
            doors.retain(|node| !tally.heeds_readiness || self.cluster.member(*node).is_ready());
            tally.next_write += 1;
            let call = match dice.per_mille(writes) {
                false => Call::Read,
                true if dice.per_mille(30) => Call::SetAlarm,
                true if tally.spreads_writes && tally.next_write.is_multiple_of(2) => {
                    Call::Tell(tally.next_write)
                }
                true => Call::Append(tally.next_write),
            };
            (tally.next_write, call)
        };
        let sent = sim.now();
        self.tally.lock().disturbed.insert(number, sent);
        let Some(via) = dice.any(&doors) else { return };
        let outcome = self.cluster.call(via, object, call).await;
        if let (Some(Err(RouteError::Unavailable)), Call::Append(write) | Call::Tell(write)) =
            (&outcome, call)
        {
            history.refused(object, write);
        }
        let mut tally = self.tally.lock();
        if matches!(outcome, Some(Ok(_))) {
            if sim.now() - sent <= PROMPT {
                tally.disturbed.remove(&number);
            }
            tally.slowest = tally.slowest.max(sim.now() - sent);
            tally.confirmed[object].extend((call != Call::Read).then_some((sent, sim.now())));
        } else {
            tally.failures += 1;
        }
    }
}
