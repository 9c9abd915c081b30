//! Finds the held calls that promised work is waiting for, such as a payment's webhook.
//!
//! Nothing tells those from new orders, which would keep the work from ever ending, except what they do. So the work first
//! gets [`WORK_LIMIT`] to end by itself. After that, whenever it has stopped shrinking, the calls of one [`Topic`] get a *turn*,
//! and the work is counted before and after:
//!
//! ```text
//! work     20 ──── 20 ───────── 35 ──── 35 ─────────── 12 ─────────── 0
//! calls     held    `order`: in  held    `webhook`: in  `webhook`: in
//! ```
//!
//! The topics that added none share every free turn. One that added some waits until the work has stood still for longer.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::{Duration, Instant},
};

use super::{LONGEST_WORK, WORK_LIMIT};

/// A turn lets calls in for this long.
const OPEN: Duration = Duration::from_millis(200);
/// It is judged this long after it began, when brief work has ended again.
const TURN: Duration = Duration::from_millis(600);
/// How long the work must have stood still, by how often the topic has added to it.
const PATIENCE: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(4), Duration::from_secs(8)];
/// Any further ones count as one.
const MOST_TOPICS: usize = 32;
/// Once so many have added work, they are probably one kind of call with a name in its path, and so is the next.
const MOST_SUSPECTS: usize = 4;

/// What a call asks for, such as its method.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Topic(u64);

impl Topic {
    pub fn of(name: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self(hasher.finish())
    }
}

#[derive(Clone, Copy, Default)]
struct Record {
    strikes: usize,
    is_harmless: bool,
}

struct Turn {
    topics: Vec<Topic>,
    is_shared: bool,
    work_before: u64,
}

pub struct Sieve {
    began: Instant,
    /// How many pieces are pending.
    work: u64,
    /// The least since a turn last added some, and when that was reached.
    least: (u64, Instant),
    records: HashMap<Topic, Record>,
    /// The last one, until it is judged.
    turn: Option<Turn>,
    turn_began: Instant,
    renewed: Instant,
}

impl Sieve {
    /// How often the work is to be counted, and a held call is to ask at the most.
    pub const TICK: Duration = Duration::from_millis(100);

    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            work: 0,
            least: (0, now),
            records: HashMap::new(),
            turn: None,
            turn_began: now,
            renewed: now,
        }
    }

    /// Says that there was work then which may have more time.
    pub fn renew(&mut self, at: Instant) {
        self.renewed = self.renewed.max(at);
    }

    pub fn renewed(&self) -> Instant {
        self.renewed
    }

    pub fn work(&self) -> u64 {
        self.work
    }

    pub fn set_work(&mut self, now: Instant, work: u64) {
        self.judge(now);
        self.work = work;
        if work < self.least.0 || work != self.least.0 && (self.least.0 == 0 || now < self.began + WORK_LIMIT)
        {
            self.least = (work, now);
        }
    }

    /// Lets a call in, or says how long it is to wait before it asks again.
    pub fn admit(&mut self, now: Instant, topic: impl FnOnce() -> Topic) -> Result<(), Duration> {
        self.judge(now);
        let wait_for = |due: Instant| Err(due.saturating_duration_since(now).max(Self::TICK));
        if now < self.began + WORK_LIMIT {
            return wait_for(self.began + WORK_LIMIT);
        }
        // Work that a call brought now would not get its time.
        if self.work == 0 || now > self.renewed + PATIENCE[0] {
            return Err(TURN);
        }
        let topic = topic();
        let has_room = self.records.len() < MOST_TOPICS || self.records.contains_key(&topic);
        let topic = if has_room { topic } else { Topic::default() };
        let record = self.records.get(&topic).copied().unwrap_or_else(|| {
            let suspects = self.records.values().filter(|it| it.strikes > 0 && !it.is_harmless).count();
            Record { strikes: (suspects + 1).saturating_sub(MOST_SUSPECTS), is_harmless: false }
        });
        let is_open = now < self.turn_began + OPEN;
        if let Some(turn) = self.turn.as_mut().filter(|_| is_open) {
            if turn.is_shared && record.is_harmless && !turn.topics.contains(&topic) {
                turn.topics.push(topic);
            }
            if turn.topics.contains(&topic) {
                return Ok(());
            }
        }
        // The pause before a shared turn leaves the others their chance.
        let due = match record.is_harmless {
            true => self.turn_began + TURN + OPEN,
            false => self.least.1 + PATIENCE[record.strikes.min(PATIENCE.len() - 1)],
        };
        // Its new work may take as long as the old has taken so far.
        if !record.is_harmless && record.strikes > 0 && now > self.began + LONGEST_WORK / 2 {
            return Err(TURN);
        }
        if now < due || self.turn.is_some() {
            return wait_for(due);
        }
        self.records.insert(topic, record);
        self.turn = Some(Turn { topics: vec![topic], is_shared: record.is_harmless, work_before: self.work });
        self.turn_began = now;
        Ok(())
    }

    fn judge(&mut self, now: Instant) {
        let Some(turn) = self.turn.take_if(|_| now >= self.turn_began + TURN) else { return };
        let has_added = self.work > turn.work_before;
        for topic in turn.topics {
            let record = self.records.entry(topic).or_default();
            *record = Record { strikes: record.strikes + usize::from(has_added), is_harmless: !has_added };
        }
        if has_added {
            self.least = (self.work, self.turn_began);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A shop has had an order every `gap` ticks, each paid `takes` ticks later, by a webhook or else by itself.
    /// Gives the ticks for which it is held until all is paid.
    fn hold(gap: i32, takes: i32, by_webhook: bool, topic_of: impl Fn(i32) -> Topic) -> i32 {
        let (start, mut orders) = (Instant::now(), Vec::new());
        let mut sieve = Sieve::new(start);
        let mut payments = Vec::from_iter((1..=takes).rev().step_by(gap as usize));
        let is_paid = |&tick: &i32| {
            let now = start + Sieve::TICK * tick as u32;
            sieve.renew(now);
            sieve.set_work(now, payments.len() as u64);
            orders.extend((tick % gap == 0).then(|| topic_of(tick)));
            payments
                .extend(orders.extract_if(.., |it| sieve.admit(now, || *it).is_ok()).map(|_| tick + takes));
            _ = sieve.admit(now, || Topic::of("state"));
            payments
                .retain(|due| tick < *due || by_webhook && sieve.admit(now, || Topic::of("hook")).is_err());
            payments.is_empty()
        };
        (1..1000).find(is_paid).expect("the work never ends")
    }

    #[test]
    fn work_that_keeps_shrinking_gets_no_new_orders() {
        for takes in [5, 50, 290] {
            assert_eq!(hold(2, takes, false, |_| Topic::of("order")), takes);
        }
    }

    #[test]
    fn long_work_is_not_given_orders_that_would_outlast_the_hand_over() {
        for takes in [79, 120, 180, 250] {
            let took = hold(70, takes, false, |_| Topic::of("order"));
            assert!(Sieve::TICK * (took as u32) < LONGEST_WORK, "{took} ticks for {takes}");
        }
    }

    #[test]
    fn webhooks_get_in_while_orders_keep_coming() {
        for (gap, takes) in [1, 3, 20, 70].into_iter().flat_map(|gap| [3, 20, 50, 90].map(|it| (gap, it))) {
            for by_webhook in [true, false] {
                let took = hold(gap, takes, by_webhook, |_| Topic::of("order"));
                assert!(took < 300, "{took} ticks for {takes}, every {gap}");
            }
        }
    }

    #[test]
    fn orders_that_each_have_a_topic_of_their_own_are_held_too() {
        for (gap, takes) in [(1, 20), (20, 50), (30, 70)] {
            let took = hold(gap, takes, false, Topic::of);
            assert!(took < 300, "{took} ticks for {takes}, every {gap}");
        }
    }
}
