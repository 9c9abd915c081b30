//! An object's *guests* are its hibernatable WebSockets. They outlive its process, since a client's connection ends at the
//! node that it came in at, its *entry*.
//!
//! ```text
//! old process   messages are held ── revoked, frozen, flushed ─── listed ─┬─ aborted, or its process ends
//! entry                                          hears that it has moved ─┼─ joins again, and sends what was held
//! new process                                                             └─ expects them ── constructor
//! ```
//!
//! The list is saved in the object's state whenever it is stopped or asleep, and is removed before it does anything more.
//! Only a socket on that list can be joined again, and only by an entry that has all that was sent on it.
//! journal/sockets-that-move.md has the reasons.

mod company;
mod crowd;
mod guest;
mod list;

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use futures::future::{BoxFuture, OptionFuture, join_all};
use leasehold_runtime::{SocketList, Stopped};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

pub use self::{
    company::{Company, LEAST_FOR_A_FEED},
    crowd::Crowd,
    guest::{Delivery, Guest},
    list::GuestList,
};

/// Their commits are saved by then, so only a line that is blocked takes this long.
const LAST_FRAMES: Duration = Duration::from_secs(1);
/// A round trip to a distant client.
const CLOSE_ANSWER: Duration = Duration::from_millis(600);

/// One socket's line to its process.
pub trait Wire: Send + Sync {
    fn tally(&self) -> Tally;
    /// Its object hears that it has broken, and its client gets a Close. Ends once the line has been dropped.
    fn break_off(&self) -> BoxFuture<'_, ()>;
    /// Ends once every tally of this process has all that it has sent so far.
    fn catch_up(&self) -> BoxFuture<'_, ()>;
}

#[derive(Clone, Copy, Default)]
pub struct Tally {
    /// The object's messages, in all its processes, but for those that this one has gathered.
    pub sent: u64,
    pub gathered: u64,
    /// Messages that the process has been given, and has yet to take.
    pub untaken: usize,
    /// The object's messages that the other end has yet to take.
    pub unanswered: usize,
    /// Whether either side has closed it, or a message was refused.
    pub is_closing: bool,
    /// Whether the process has dropped it, as any abort does.
    pub is_dropped: bool,
    /// Whether the object has closed it, and has been given no answer.
    pub owes_close: bool,
}

impl Tally {
    fn total(&self) -> u64 {
        self.sent + self.gathered
    }

    pub(crate) fn lags_behind(&self, sent: u64) -> bool {
        self.owes_close || self.unanswered as u64 > self.sent - sent
    }
}

/// Those of one stay.
#[derive(Default)]
pub struct Guests {
    state: Mutex<State>,
    /// The first has come, the last is back, one is left at most, or the stay has reached another [`Stage`].
    changed: Notify,
    /// Each socket that its client has closed holds it once more.
    closed: Arc<()>,
    /// So does each WebSocket of any kind, this.
    pub upgrades: Arc<()>,
    shared: OnceLock<Arc<dyn Any + Send + Sync>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Serving,
    Stopping,
    Parted,
}

#[derive(Default)]
struct State {
    stage: Stage,
    are_moving: bool,
    /// Keeps a process that is retired until they have been listed.
    process: Option<Arc<()>>,
    joined: BTreeMap<String, Arc<dyn Wire>>,
    /// Those from its last process that have yet to be joined, with how many messages each had been sent.
    expected: BTreeMap<String, u64>,
    /// Their seats, if it has had a feed from its start.
    seats: HashMap<String, u64>,
    /// Whether the glue has made a feed that the node has yet to ask for.
    has_early_feed: bool,
    /// Whether one has come back since [`Guests::take_absent`] was last called.
    are_returning: bool,
    /// Each that waits for the object to answer it holds this once more.
    returning: Option<Arc<()>>,
    /// Those that its next process will expect.
    moved: BTreeSet<String>,
    /// Those that have ended, and that the glue still remembers.
    ended: Vec<String>,
    /// As of the last list.
    auto_request: Option<String>,
    /// When the object last was the first to close one.
    closed_one_at: Option<Instant>,
}

impl Guests {
    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.joined.is_empty() && state.expected.is_empty()
    }

    pub fn count(&self) -> usize {
        let state = self.state.lock();
        state.joined.len() + state.expected.len()
    }

    pub async fn until_any(&self) {
        self.until(|| !self.is_empty()).await;
    }

    /// Resolves once each from its last process has been joined again, or given up.
    pub async fn until_returned(&self) {
        self.until(|| self.state.lock().expected.is_empty()).await;
    }

    async fn until(&self, holds: impl Fn() -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds() {
                return;
            }
            changed.await;
        }
    }

    fn has_reached(&self, stage: Stage) -> bool {
        self.state.lock().stage >= stage
    }

    pub fn expect(&self, GuestList { list, sent }: &GuestList, has_feed: bool, process: Arc<()>) {
        let mut state = self.state.lock();
        (state.process, state.has_early_feed) = (Some(process), has_feed);
        state.seats = list.sockets.iter().filter(|_| has_feed).map(|it| it.id.clone()).zip(0..).collect();
        state.expected = list.sockets.iter().map(|it| it.id.clone()).zip(sent.iter().copied()).collect();
    }

    /// Gives up on those that are expected, unless they are still coming.
    pub fn take_absent(&self) -> Vec<String> {
        let mut state = self.state.lock();
        let are_waiting = state.returning.as_ref().is_some_and(|it| Arc::strong_count(it) > 1);
        if std::mem::replace(&mut state.are_returning, are_waiting) {
            return Vec::new();
        }
        if state.joined.is_empty() {
            state.process = None;
        }
        self.changed.notify_waiters();
        std::mem::take(&mut state.expected).into_keys().collect()
    }

    /// The sockets of any kind that their clients have closed. They bring no more messages, though workerd may keep them.
    pub fn closed(&self) -> usize {
        Arc::strong_count(&self.closed) - 1
    }

    /// Whether the object has a WebSocket that can't hibernate.
    pub fn has_plain_socket(&self) -> bool {
        Arc::strong_count(&self.upgrades) - 1 > self.state.lock().joined.len() + self.closed()
    }

    pub fn closed_one_at(&self) -> Option<Instant> {
        self.state.lock().closed_one_at
    }

    /// Whether the object has just closed one, so that its client's answer is still to be expected.
    pub fn awaits_close(&self) -> bool {
        self.closed_one_at().is_some_and(|at| at.elapsed() < CLOSE_ANSWER)
    }

    /// Whether a move now might close a socket: a plain one, one that has yet to return from the last, or one that owes a Close.
    pub fn would_lose_any(&self) -> bool {
        let (has_plain_socket, state) = (self.has_plain_socket(), self.state.lock());
        has_plain_socket
            || !state.expected.is_empty()
            || state.closed_one_at.is_some() && state.joined.values().any(|wire| wire.tally().owes_close)
    }

    /// Those whose clients have yet to take a message or to answer a Close, with how many messages each has been sent.
    pub fn owing(&self) -> Vec<(Arc<dyn Wire>, u64)> {
        let state = self.state.lock();
        let tallies = state.joined.values().map(|wire| (wire, wire.tally()));
        tallies.filter(|(_, it)| it.lags_behind(it.sent)).map(|(wire, it)| (wire.clone(), it.sent)).collect()
    }

    /// Returns once their process has heard.
    pub async fn break_off(&self, wires: Vec<Arc<dyn Wire>>) {
        join_all(wires.iter().map(|wire| wire.break_off())).await;
        OptionFuture::from(wires.first().map(|wire| wire.catch_up())).await;
    }

    pub fn give_up_expected(&self) -> Vec<String> {
        let absent = std::mem::take(&mut self.state.lock().expected);
        self.changed.notify_waiters();
        absent.into_keys().collect()
    }

    /// Waits for their last frames to pass the gate, which refuses any once the shard is released.
    pub async fn see_off(&self) {
        _ = timeout(LAST_FRAMES, self.until(|| self.state.lock().joined.is_empty())).await;
    }

    /// The object is about to be revoked. Says whether any can go with it.
    pub fn stop(&self, may_move: bool) -> bool {
        let are_moving = may_move && !self.is_empty();
        let mut state = self.state.lock();
        // Its process may yet take that message, and never run it.
        state.joined.retain(|_, wire| wire.tally().untaken == 0);
        (state.stage, state.are_moving) = (state.stage.max(Stage::Stopping), are_moving);
        self.changed.notify_waiters();
        are_moving
    }

    pub fn are_moving(&self) -> bool {
        if self.has_reached(Stage::Stopping) { self.state.lock().are_moving } else { !self.is_empty() }
    }

    /// Ends every guest's time in this process.
    pub fn part(&self) {
        let mut state = self.state.lock();
        (state.stage, state.process) = (Stage::Parted, None);
        self.changed.notify_waiters();
    }

    pub async fn catch_up(&self) {
        let wire = self.state.lock().joined.values().next().cloned();
        if let Some(wire) = wire {
            wire.catch_up().await;
        }
    }

    /// Those of the glue's sockets that would lose nothing if the object went on in another process.
    pub fn choose(&self, mut list: SocketList) -> GuestList {
        let (mut state, mut sent) = (self.state.lock(), Vec::new());
        state.auto_request.clone_from(&list.auto_request);
        list.sockets.retain_mut(|socket| {
            let tally = state.joined.get(&socket.id).map(|wire| wire.tally()).filter(|it| !it.is_closing);
            let count = match socket.stopped.take() {
                Some(Stopped::Expected) => state.expected.get(&socket.id).copied(),
                Some(Stopped::Joined) => tally.map(|it| it.total()),
                None => {
                    tally.filter(|it| state.stage == Stage::Serving && !it.is_dropped).map(|it| it.total())
                }
            };
            sent.extend(count);
            count.is_some()
        });
        GuestList { list, sent }
    }

    /// Says whether the process was being kept.
    pub fn let_process_go(&self) -> bool {
        self.state.lock().process.take().is_some()
    }

    pub fn note_moved(&self, list: SocketList) {
        self.state.lock().moved = list.sockets.into_iter().map(|socket| socket.id).collect();
    }
}
