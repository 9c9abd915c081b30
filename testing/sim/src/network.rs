//! The links between processes, and between them and the stores.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use leasehold_model::CallError;
use parking_lot::Mutex;

use crate::{
    ProcessId, Sim,
    dice::{Dice, Stream},
    executor::WORLD,
};

/// One end of a cut.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    One(ProcessId),
    Nodes,
    /// Those of a region.
    NodesOf(usize),
    Coordinators,
    Stores,
    /// Its nodes, its coordinators and its store.
    Region(usize),
    /// Everything outside that region.
    Beyond(usize),
    Everything,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CutKind {
    /// Messages wait, and arrive when it heals, as TCP would have it.
    Hold,
    /// Messages vanish, and nobody is told.
    Drop,
    /// Connections are refused or reset.
    Refuse,
}

struct Cut {
    from: Side,
    to: Side,
    kind: CutKind,
    until: Duration,
}

pub struct Refused;

pub struct Network {
    sim: Sim,
    /// Each process's side, and its region.
    places: Mutex<BTreeMap<ProcessId, (Side, usize)>>,
    cuts: Mutex<Vec<Cut>>,
    dice: Mutex<BTreeMap<(ProcessId, ProcessId), Dice>>,
    /// What is added to each message that a process sends or is sent.
    pub lags: Mutex<BTreeMap<ProcessId, Duration>>,
    /// The processes whose control messages vanish unless they fit one packet.
    pub narrow: Mutex<BTreeSet<ProcessId>>,
    /// The dead processes whose ports are still open.
    pub frozen: Mutex<BTreeSet<ProcessId>>,
}

impl Network {
    pub fn new(sim: &Sim) -> Arc<Self> {
        let (places, cuts, dice, lags, narrow, frozen) = Default::default();
        Arc::new(Self { sim: sim.clone(), places, cuts, dice, lags, narrow, frozen })
    }

    pub fn attach(&self, side: Side, region: usize) -> ProcessId {
        let process = self.sim.new_process();
        self.places.lock().insert(process, (side, region));
        process
    }

    /// Cuts one direction.
    pub fn cut(&self, from: Side, to: Side, kind: CutKind, time: Duration) {
        self.cuts.lock().push(Cut { from, to, kind, until: self.sim.now() + time });
    }

    fn obstacle(&self, from: ProcessId, to: ProcessId) -> Option<(CutKind, Duration)> {
        let (now, places, mut cuts) = (self.sim.now(), self.places.lock(), self.cuts.lock());
        let is_on = |process, side| {
            let (kind, region) = places[&process];
            [Side::One(process), kind, Side::Region(region), Side::Everything].contains(&side)
                || (kind, side) == (Side::Nodes, Side::NodesOf(region))
                || matches!(side, Side::Beyond(other) if other != region)
        };
        cuts.retain(|cut| cut.until > now);
        cuts.iter().find(|cut| is_on(from, cut.from) && is_on(to, cut.to)).map(|cut| (cut.kind, cut.until))
    }

    /// Carries one message one way.
    pub async fn carry(&self, from: ProcessId, to: ProcessId) -> Result<(), Refused> {
        let is_far = {
            let places = self.places.lock();
            places[&from].1 != places[&to].1
        };
        let lag: Duration = [from, to].iter().filter_map(|end| self.lags.lock().get(end).copied()).sum();
        let link = || self.sim.stream(Stream::Link(from, to));
        let dice = self.dice.lock().entry((from, to)).or_insert_with(link).fork();
        self.sim.sleep(lag + dice.millis(if is_far { 30..40 } else { 0..2 })).await;
        while let Some((kind, until)) = self.obstacle(from, to) {
            match kind {
                CutKind::Hold => self.sim.sleep_until(until + dice.millis(0..300)).await,
                CutKind::Drop => std::future::pending().await,
                CutKind::Refuse => return Err(Refused),
            }
        }
        Ok(())
    }

    /// Opens a connection, which the kernel of a paused process takes too.
    pub async fn connect(&self, from: ProcessId, to: ProcessId) -> bool {
        let is_taken =
            self.carry(from, to).await.is_ok() && (self.sim.is_alive(to) || self.frozen.lock().contains(&to));
        self.carry(to, from).await.is_ok() && is_taken
    }

    /// Runs `handler` in the process `to`, and brings its answer back. Once sent, a call travels and
    /// runs whether or not its caller still waits, or still lives.
    pub async fn call<T: Send + 'static>(
        self: &Arc<Self>,
        from: ProcessId,
        to: ProcessId,
        handler: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, CallError> {
        let network = self.clone();
        let journey = async move {
            if network.carry(from, to).await.is_err() || !network.sim.is_alive(to) {
                return Err(CallError::NotSent("refused".into()));
            }
            let answer = network.sim.within(to, handler).await;
            network.carry(to, from).await.ok().and(answer).ok_or(CallError::OutcomeUnknown("reset".into()))
        };
        self.sim.within(WORLD, journey).await.expect("the world outlives every process")
    }
}
