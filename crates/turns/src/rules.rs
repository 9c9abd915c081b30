//! Every decision of a [`Queue`](crate::Queue), with no clock and no tasks.

use std::{collections::BTreeMap, hash::Hash, time::Duration};

use foldhash::HashMap;
use tokio::time::Instant;

use crate::{Kind, lane::Line};

/// The longest wait in an overload. A refusal comes no sooner, so a client that retries at once costs little.
pub const SHORT_WAIT: Duration = Duration::from_millis(500);
/// An overload is over once no waiter has been lost for this long. It outlasts a crowd's pause before it retries.
const CALM: Duration = Duration::from_secs(2);
/// A party that has been at its own limit for this long, with nothing ending, is not about to have room.
const STUCK: Duration = Duration::from_secs(3);
/// It is an overload once this many waiters are lost. Any crowd loses a few, so unless they have wasted
/// a turn, there must also be one for so many of those that remain.
const LEAST_LOST: usize = 4;
const WAITING_PER_LOST: usize = 32;
/// For one party. Further ones are refused at once, but for as many again that are of no crowd.
pub const MOST_WAITING: usize = 8192;
/// A party may have so many parked for each that it may have open.
pub const PARKED_AN_OPEN: usize = 16;
/// It takes one in so many of what a party may have to be a crowd. One that is spread over every [`Kind`] is still one in each.
const MOST_KINDS: usize = 512;
/// So many waiters keep a lane's turns in use.
const ENOUGH_WAITING: usize = 2;

pub trait Name: Copy + Eq + Hash {}

impl<T: Copy + Eq + Hash> Name for T {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// With its number in the order of arrival.
    Waiting(u64),
    /// It has one of the queue's turns.
    Running,
    /// It has given its turn back, and counts only toward its party's own limit.
    Open,
    /// It only waits, and counts only toward its party's limit on those.
    Parked,
}

pub struct Rules<Party, Lane, Waiter> {
    pub limit: usize,
    running: usize,
    /// Counts arrivals and starts.
    clock: u64,
    parties: HashMap<Party, Lanes<Lane, Waiter>>,
    next: BTreeMap<Rank, Party>,
}

/// Whoever has the fewest turns is next, and among those whoever was served longest ago.
type Rank = (usize, u64);

/// A party's, or a lane's.
#[derive(Default)]
struct Account {
    running: usize,
    /// It includes those that are running.
    open: usize,
    parked: usize,
    served: u64,
    /// Where it stands among those that wait for a turn.
    rank: Option<Rank>,
}

struct Lanes<Lane, Waiter> {
    account: Account,
    most_open: usize,
    waiting: usize,
    lanes: HashMap<Lane, Waiters<Waiter>>,
    next: BTreeMap<Rank, Lane>,
    last_start: Instant,
    lost: usize,
    /// Those of the lost that had been given a turn.
    wasted: usize,
    last_loss: Instant,
}

struct Waiters<Waiter> {
    account: Account,
    waiting: Line<Waiter>,
    quickest: Option<Duration>,
}

impl Account {
    fn new(clock: u64) -> Self {
        Self { served: clock, ..Self::default() }
    }

    fn start(&mut self, clock: u64) {
        (self.running, self.open, self.served) = (self.running + 1, self.open + 1, clock);
    }

    fn stand<N>(&mut self, name: N, waits: bool, next: &mut BTreeMap<Rank, N>) {
        self.rank.and_then(|rank| next.remove(&rank));
        self.rank = waits.then_some((self.running, self.served));
        next.extend(self.rank.map(|rank| (rank, name)));
    }
}

impl<Lane, Waiter> Lanes<Lane, Waiter> {
    fn is_full(&self) -> bool {
        self.account.open >= self.most_open
    }

    fn most_parked(&self) -> usize {
        self.most_open.saturating_mul(PARKED_AN_OPEN)
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        let are_many =
            self.wasted >= LEAST_LOST || self.lost >= LEAST_LOST.max(self.waiting / WAITING_PER_LOST);
        are_many && now - self.last_loss < CALM
    }
}

impl<Party: Name, Lane: Name, Waiter> Rules<Party, Lane, Waiter> {
    pub fn new(limit: usize) -> Self {
        Self { limit, running: 0, clock: 0, parties: HashMap::default(), next: BTreeMap::new() }
    }

    pub fn running(&self) -> usize {
        self.running
    }

    pub fn is_idle(&self) -> bool {
        self.parties.is_empty()
    }

    /// `None` is a refusal. Anything else must [`Self::leave`].
    pub fn arrive(
        &mut self,
        key: (Party, Lane),
        kind: Kind,
        most_open: usize,
        now: Instant,
        waiter: impl FnOnce() -> Waiter,
    ) -> Option<Stage> {
        self.clock += 1;
        let clock = self.clock;
        let party = self.parties.entry(key.0).or_insert_with(|| Lanes {
            account: Account::new(clock),
            most_open,
            waiting: 0,
            lanes: HashMap::default(),
            next: BTreeMap::new(),
            last_start: now,
            lost: 0,
            wasted: 0,
            last_loss: now,
        });
        party.most_open = most_open;
        let new = || Waiters { account: Account::new(clock), waiting: Line::new(), quickest: None };
        let (most_parked, lane) = (party.most_parked(), party.lanes.entry(key.1).or_insert_with(new));
        // Those that are on their way in must be able to park too, or they would fill the limit that other kinds need.
        if party.account.parked + party.account.open + party.waiting >= most_parked
            && lane.account.parked > 0
            && *lane.waiting.parked(kind) > most_parked / MOST_KINDS
        {
            return None;
        }
        let (is_first, is_rare) = (lane.waiting.is_empty(), lane.waiting.is_rare(kind));
        lane.waiting.count_arrival(kind);
        let is_crowd = !is_rare && lane.waiting.len() >= MOST_WAITING / MOST_KINDS;
        let has_room = party.waiting < if is_crowd { MOST_WAITING } else { 2 * MOST_WAITING };
        if is_first && self.may_start(key) {
            self.start(key, now);
            return Some(Stage::Running);
        }
        if !has_room {
            self.lose(key.0, false, now);
        }
        self.edit(key, |party, lane| {
            has_room.then(|| {
                party.waiting += 1;
                lane.waiting.insert(clock, is_rare, waiter());
                Stage::Waiting(clock)
            })
        })
    }

    /// The next waiter that may start. It is [`Stage::Running`] from now on.
    pub fn promote(&mut self, now: Instant) -> Option<Waiter> {
        let party = *self.next.first_key_value()?.1;
        let key = (party, *self.parties[&party].next.first_key_value()?.1);
        self.may_start(key).then(|| self.start(key, now))?
    }

    /// Whether one that has waited for [`SHORT_WAIT`] or longer is refused.
    pub fn sheds(&self, party: Party, now: Instant) -> bool {
        let party = &self.parties[&party];
        party.is_overloaded(now) || party.is_full() && now - party.last_start >= STUCK
    }

    /// Refuses one that has yet to come, if it would only wait to be refused, or have another refused.
    pub fn turn_away(&mut self, (name, lane): (Party, Lane), kind: Kind, now: Instant) -> bool {
        let party = self.parties.get_mut(&name).filter(|party| party.is_overloaded(now));
        let Some(Waiters { waiting, .. }) = party.and_then(|party| party.lanes.get_mut(&lane)) else {
            return false;
        };
        let has_enough = waiting.len() >= ENOUGH_WAITING && !waiting.is_rare(kind);
        if has_enough {
            waiting.count_arrival(kind);
            self.lose(name, false, now);
        }
        has_enough
    }

    /// Notes that one has waited in vain: it is refused, or whoever wanted it has gone. Says whether that begins an overload.
    pub fn lose(&mut self, party: Party, had_turn: bool, now: Instant) -> bool {
        let party = self.parties.get_mut(&party).expect("it has not left");
        let was_overloaded = party.is_overloaded(now);
        let (lost, wasted) = if now - party.last_loss < CALM { (party.lost, party.wasted) } else { (0, 0) };
        (party.lost, party.wasted, party.last_loss) = (lost + 1, wasted + usize::from(had_turn), now);
        !was_overloaded && party.is_overloaded(now)
    }

    /// From [`Stage::Running`] to [`Stage::Open`].
    pub fn step_aside(&mut self, key: (Party, Lane)) {
        self.running -= 1;
        self.edit(key, |party, lane| [&mut party.account, &mut lane.account].map(|it| it.running -= 1));
    }

    /// From [`Stage::Open`] to [`Stage::Parked`], if its party has room.
    pub fn park(&mut self, key: (Party, Lane), kind: Kind) -> bool {
        self.edit(key, |party, lane| {
            let has_room = party.account.parked < party.most_parked();
            for it in [&mut party.account, &mut lane.account].into_iter().filter(|_| has_room) {
                (it.open, it.parked) = (it.open - 1, it.parked + 1);
            }
            *lane.waiting.parked(kind) += usize::from(has_room);
            has_room
        })
    }

    pub fn leave(&mut self, key: (Party, Lane), kind: Kind, stage: Stage) {
        if stage == Stage::Parked {
            self.edit(key, |party, lane| {
                [&mut party.account.parked, &mut lane.account.parked, lane.waiting.parked(kind)]
                    .map(|it| *it -= 1)
            });
            return;
        }
        if let Stage::Waiting(number) = stage
            && self.edit(key, |party, lane| lane.waiting.remove(number).map(|_| party.waiting -= 1)).is_some()
        {
            return;
        }
        // A waiter that was not found has just been promoted.
        if stage != Stage::Open {
            self.step_aside(key);
        }
        self.edit(key, |party, lane| [&mut party.account, &mut lane.account].map(|it| it.open -= 1));
    }

    /// About the least that the lane's work has taken of late.
    pub fn quickest(&self, (party, lane): (Party, Lane)) -> Duration {
        self.parties[&party].lanes[&lane].quickest.unwrap_or_default()
    }

    pub fn took(&mut self, key: (Party, Lane), time: Duration) {
        self.edit(key, |_, lane| lane.quickest = Some(lane.quickest.map_or(time, |it| time.min(it * 2))));
    }

    /// One that has less than an even share needn't wait for a free turn, since those who hold them may be stuck.
    fn may_start(&self, (party, lane): (Party, Lane)) -> bool {
        let (party, share) = (&self.parties[&party], (self.limit / self.parties.len()).max(1));
        !party.is_full()
            && (self.running < self.limit
                || party.account.running < share
                || party.lanes[&lane].account.running < share / party.lanes.len())
    }

    /// Gives a lane a turn, which is one of its waiters' if it has any.
    fn start(&mut self, key: (Party, Lane), now: Instant) -> Option<Waiter> {
        (self.running, self.clock) = (self.running + 1, self.clock + 1);
        let clock = self.clock;
        self.edit(key, |party, lane| {
            party.account.start(clock);
            lane.account.start(clock);
            party.last_start = now;
            let waiter = lane.waiting.start(party.is_overloaded(now))?;
            party.waiting -= 1;
            Some(waiter)
        })
    }

    /// Makes a change, ranks the lane and its party afresh, and forgets them if they are idle.
    fn edit<T>(
        &mut self,
        key: (Party, Lane),
        change: impl FnOnce(&mut Lanes<Lane, Waiter>, &mut Waiters<Waiter>) -> T,
    ) -> T {
        let party = self.parties.get_mut(&key.0).expect("it has not left");
        let mut lane = party.lanes.remove(&key.1).expect("it has not left");
        let changed = change(party, &mut lane);
        lane.account.stand(key.1, !lane.waiting.is_empty(), &mut party.next);
        let is_in_use = lane.account.open + lane.account.parked + lane.waiting.len() > 0;
        party.lanes.extend(is_in_use.then_some((key.1, lane)));
        let waits = party.waiting > 0 && !party.is_full();
        party.account.stand(key.0, waits, &mut self.next);
        if party.lanes.is_empty() {
            self.parties.remove(&key.0);
        }
        changed
    }
}
