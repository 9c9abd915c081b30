//! A queue's object: its messages, and the decision of when to hand out a batch.
//!
//! A message is written once. It is then in `ready`, or in one row of `leases`, until it is
//! acknowledged, dead-lettered or too old. All of that is on disk; memory holds only the batches
//! that are out, so it doesn't grow with the backlog.

use std::collections::BTreeMap;

use leasehold_model::{FunctionId, Kind, NamespaceId};
use leasehold_native::{Cbor, Object, Result, Turn};
use leasehold_runtime::Format;
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{
    Message, Metrics, Verdict,
    lease::{Deadlines, LeaseId, Presence},
    settings::{Consumer, QueueSettings},
};
use crate::countdowns::{Countdowns, is_in_doubt};

const MOST_BATCHES_OUT: usize = 250;
const MOST_BYTES_OUT: usize = 64 << 20;
const FIRST_WINDOW: usize = 8;
const EXPIRE_AT_ONCE: u32 = 2000;
/// The stored number of each format is its place here.
const FORMATS: [Format; 4] = [Format::Text, Format::Json, Format::Bytes, Format::V8];

pub(super) struct Backlog {
    pub deadlines: Deadlines,
    bytes_out: BTreeMap<LeaseId, usize>,
    /// How many batches may be out. It grows by one for each that succeeds, which doubles it every
    /// round, and halves for each that fails.
    window: usize,
    totals: (u64, u64),
    saved_totals: (u64, u64),
    /// The most that an owner's clock may have been behind since the queue was last empty.
    lag_ms: u64,
    countdowns: Countdowns,
}

/// Messages that are out under one lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Delivery {
    pub lease: LeaseId,
    pub to: Recipient,
    /// Each with its failed attempts so far.
    pub messages: Vec<(Message, u32)>,
    pub metrics: Metrics,
    /// How many other batches were out when this one left.
    pub others_out: usize,
    #[serde(skip)]
    pub presence: Presence,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Recipient {
    Consumer(FunctionId),
    DeadLetters(NamespaceId),
}

/// A message's place in line.
#[derive(Clone, Copy)]
struct Ready {
    due_ms: u64,
    seq: i64,
    failures: u32,
}

impl Object for Backlog {
    const SCHEMA: &'static [&'static str] = &["
        CREATE TABLE messages (seq INTEGER PRIMARY KEY, id BLOB NOT NULL, sent_ms INTEGER NOT NULL,
                               format INTEGER NOT NULL, body BLOB NOT NULL);
        CREATE TABLE ready (due_ms INTEGER, seq INTEGER, failures INTEGER NOT NULL,
                            PRIMARY KEY (due_ms, seq)) WITHOUT ROWID;
        CREATE TABLE leases (id INTEGER PRIMARY KEY, messages BLOB NOT NULL);
        CREATE TABLE totals (id INTEGER PRIMARY KEY, count INTEGER NOT NULL, bytes INTEGER NOT NULL);
    "];

    type Job = Delivery;

    fn kinds() -> Vec<Kind> {
        vec![super::KIND]
    }

    fn open(turn: &Turn) -> Result<Self> {
        let totals =
            turn.row("SELECT count, bytes FROM totals", [], |row| row.try_into())?.unwrap_or_default();
        let deadlines = Deadlines::load(turn)?;
        // As a step of the schema, this would keep an older release from opening the object.
        turn.execute("CREATE TABLE IF NOT EXISTS lag (id INTEGER PRIMARY KEY, ms INTEGER NOT NULL)", [])?;
        let lag_ms = turn.value("SELECT ms FROM lag", [])?.unwrap_or(0);
        Ok(Self {
            deadlines,
            bytes_out: BTreeMap::new(),
            window: FIRST_WINDOW,
            totals,
            saved_totals: totals,
            lag_ms,
            countdowns: Countdowns::load(turn)?,
        })
    }

    fn advance(&mut self, turn: &Turn, jobs: &mut Vec<Delivery>) -> Result<Option<u64>> {
        // The consumer may never have seen these, so the loss costs them no attempt.
        for lease in self.deadlines.take_expired(turn) {
            self.settle(turn, lease, |_| Verdict::Release { delay_seconds: 0 })?;
        }
        for (seq, saved_ms) in self.countdowns.take_ended::<i64>(turn)? {
            let hasten = "UPDATE ready SET due_ms = min(due_ms, ?) WHERE (due_ms, seq) = (?, ?)";
            turn.execute(hasten, params![turn.now_ms, saved_ms, seq])?;
        }
        self.note_lag(turn)?;
        let wake_ms = match settings(turn) {
            // Deleted, or this node's catalog is behind and will wake the queue when it catches up.
            None => None,
            Some((settings, consumer)) => {
                let retention_ms = u64::from(settings.retention_seconds) * 1000 + self.lag_ms;
                let expiry_ms = self.expire(turn, retention_ms)?;
                let batch_ms = consumer.map(|consumer| self.hand_out(turn, &consumer, jobs));
                expiry_ms.into_iter().chain(batch_ms.transpose()?.flatten()).min()
            }
        };
        if std::mem::replace(&mut self.saved_totals, self.totals) != self.totals {
            turn.execute("REPLACE INTO totals VALUES (0, ?, ?)", self.totals)?;
        }
        super::gauges::note(turn.key.namespace, self.metrics(turn)?);
        Ok(wake_ms.into_iter().chain(self.deadlines.next_ms()).chain(self.countdowns.wake_ms(turn)).min())
    }
}

/// The queue's settings, and its consumer if that is to be given messages now.
fn settings(turn: &Turn) -> Option<(QueueSettings, Option<Consumer>)> {
    let settings = QueueSettings::of(turn.catalog.namespace(turn.key.namespace)?)?;
    let runs = |consumer: &Consumer| crate::runnable(turn.catalog, consumer.function).is_some();
    Some((settings, settings.consumer.filter(runs).filter(|_| !settings.paused)))
}

impl Backlog {
    pub fn push(&mut self, turn: &Turn, message: &Message, delay_seconds: u32) -> Result<()> {
        let format = FORMATS.iter().position(|format| *format == message.format);
        let row = params![message.id, message.sent_ms.min(turn.now_ms), format, &message.body[..]];
        turn.execute("INSERT INTO messages VALUES (NULL, ?, ?, ?, ?)", row)?;
        self.totals = (self.totals.0 + 1, self.totals.1 + message.body.len() as u64);
        self.line_up(turn, turn.db.last_insert_rowid(), delay_seconds, 0)
    }

    pub fn metrics(&self, turn: &Turn) -> Result<Metrics> {
        let oldest = turn.value("SELECT sent_ms FROM messages ORDER BY seq LIMIT 1", [])?;
        let (backlog_count, backlog_bytes) = self.totals;
        Ok(Metrics { backlog_count, backlog_bytes, oldest_message_timestamp: oldest.unwrap_or(0) })
    }

    /// Ends a lease, if it is still out, with a verdict on each message by its place in the batch.
    pub fn settle(
        &mut self,
        turn: &Turn,
        lease: LeaseId,
        verdict: impl Fn(usize) -> Verdict,
    ) -> Result<bool> {
        self.deadlines.end(lease);
        self.bytes_out.remove(&lease);
        let leased = turn.value("DELETE FROM leases WHERE id = ? RETURNING messages", [lease])?;
        let Some(Cbor::<Vec<(i64, u32)>>(leased)) = leased else { return Ok(false) };
        for (index, (seq, failures)) in leased.into_iter().enumerate() {
            match verdict(index) {
                Verdict::Ack => self.delete(turn, seq)?,
                Verdict::Release { delay_seconds } => self.line_up(turn, seq, delay_seconds, failures)?,
                Verdict::Retry { delay_seconds } => {
                    let consumer = settings(turn).and_then(|(settings, _)| settings.consumer);
                    let delay_seconds = match consumer {
                        Some(consumer) if failures >= consumer.max_retries => 0,
                        Some(consumer) => delay_seconds.unwrap_or(consumer.retry_delay_seconds),
                        None => delay_seconds.unwrap_or(0),
                    };
                    self.line_up(turn, seq, delay_seconds, failures + 1)?;
                }
            }
        }
        Ok(true)
    }

    pub fn adjust_window(&mut self, succeeded: bool) {
        self.window = if succeeded { self.window + 1 } else { self.window / 2 }.clamp(1, MOST_BATCHES_OUT);
    }

    /// A batch that takes its time must not hold up a queue whose window earlier failures have shrunk.
    pub fn reopen_window(&mut self) {
        self.window += usize::from(self.window < FIRST_WINDOW);
    }

    /// Batches that are out keep running, and their verdicts are ignored.
    pub fn purge(&mut self, turn: &Turn) -> Result<()> {
        self.totals = (0, 0);
        turn.db.execute_batch("DELETE FROM messages; DELETE FROM ready; DELETE FROM leases")
    }

    fn delete(&mut self, turn: &Turn, seq: i64) -> Result<()> {
        let bytes: Option<u64> = turn.value("SELECT length(body) FROM messages WHERE seq = ?", [seq])?;
        turn.execute("DELETE FROM messages WHERE seq = ?", [seq])?;
        self.totals = bytes.map_or(self.totals, |bytes| (self.totals.0 - 1, self.totals.1 - bytes));
        Ok(())
    }

    fn line_up(&mut self, turn: &Turn, seq: i64, delay_seconds: u32, failures: u32) -> Result<()> {
        let from_ms = if delay_seconds > 0 { turn.latest_ms() } else { turn.now_ms };
        let delay_ms = u64::from(delay_seconds.min(super::DELAY_SECONDS)) * 1000;
        let due_ms = from_ms + delay_ms;
        self.countdowns.set(turn, seq, due_ms, is_in_doubt(turn.now_ms, from_ms).then_some(delay_ms))?;
        turn.execute("INSERT INTO ready VALUES (?, ?, ?)", params![due_ms, seq, failures]).map(drop)
    }

    /// A message with no delay is due by the earliest clock, which an heir may find to have been behind.
    fn note_lag(&mut self, turn: &Turn) -> Result<()> {
        let lag_ms = (turn.latest_ms() - turn.now_ms) / 1000 * 1000;
        let lag_ms = if self.totals.0 == 0 { 0 } else { lag_ms.max(self.lag_ms) };
        if std::mem::replace(&mut self.lag_ms, lag_ms) != lag_ms {
            turn.execute("REPLACE INTO lag VALUES (0, ?)", [lag_ms])?;
        }
        Ok(())
    }

    /// Drops messages that have been ready for the whole retention, and says when more will be.
    /// It doesn't count from `sent_ms`, which for a dead letter is the time of its first send.
    fn expire(&mut self, turn: &Turn, retention_ms: u64) -> Result<Option<u64>> {
        let next = || Ok(front(turn, 1)?.first().map(|first| turn.deletion_ms(first.due_ms + retention_ms)));
        match next()? {
            Some(expiry_ms) if expiry_ms <= turn.now_ms => {}
            later => return Ok(later),
        }
        for ready in
            take(turn, front(turn, EXPIRE_AT_ONCE)?, turn.earliest_ms().saturating_sub(retention_ms))?
        {
            self.delete(turn, ready.seq)?;
        }
        next()
    }

    /// Leases the batches that are due, and says when the next will be, if time is all it lacks.
    fn hand_out(
        &mut self,
        turn: &Turn,
        consumer: &Consumer,
        jobs: &mut Vec<Delivery>,
    ) -> Result<Option<u64>> {
        let limit =
            consumer.max_concurrency.map_or(self.window, |most| self.window.min(most as usize)).max(1);
        let size = consumer.batch_size.clamp(1, 100);
        // Each pass takes messages out of the line, but may drop them all rather than lease them.
        for _ in 0..MOST_BATCHES_OUT {
            if self.deadlines.count() >= limit || self.bytes_out.values().sum::<usize>() >= MOST_BYTES_OUT {
                return Ok(None);
            }
            let front = front(turn, size)?;
            let full_ms = front.get(size as usize - 1).map(|last| last.due_ms);
            let waited_ms = front.first().map(|first| first.due_ms + u64::from(consumer.batch_wait_ms));
            // A retry has done its waiting.
            let retry_ms = front.iter().find(|ready| ready.failures > 0).map(|ready| ready.due_ms);
            match [full_ms, waited_ms, retry_ms].into_iter().flatten().min() {
                Some(due_ms) if due_ms <= turn.now_ms => {}
                later => return Ok(later),
            }

            let dead_letters =
                consumer.dead_letter_queue.filter(|queue| turn.catalog.namespace(*queue).is_some());
            let (mut live, mut spent) = (Vec::new(), Vec::new());
            for ready in take(turn, front, turn.now_ms)? {
                let message = read(turn, ready.seq)?;
                let is_spent = ready.failures > consumer.max_retries;
                if is_spent && dead_letters.is_none() {
                    self.delete(turn, ready.seq)?;
                } else {
                    if is_spent { &mut spent } else { &mut live }.push((ready, message));
                }
            }
            jobs.extend(self.lease(turn, Recipient::Consumer(consumer.function), live)?);
            if let Some(queue) = dead_letters {
                jobs.extend(self.lease(turn, Recipient::DeadLetters(queue), spent)?);
            }
        }
        Ok(Some(turn.now_ms))
    }

    fn lease(
        &mut self,
        turn: &Turn,
        to: Recipient,
        batch: Vec<(Ready, Message)>,
    ) -> Result<Option<Delivery>> {
        if batch.is_empty() {
            return Ok(None);
        }
        let others_out = self.deadlines.count();
        let (lease, presence) = self.deadlines.grant(turn);
        self.bytes_out.insert(lease, batch.iter().map(|(_, message)| message.body.len()).sum());
        let leased: Vec<_> = batch.iter().map(|(ready, _)| (ready.seq, ready.failures)).collect();
        turn.execute("INSERT INTO leases VALUES (?, ?)", params![lease, Cbor(leased)])?;
        let messages = batch.into_iter().map(|(ready, message)| (message, ready.failures)).collect();
        Ok(Some(Delivery { lease, to, messages, metrics: self.metrics(turn)?, others_out, presence }))
    }
}

fn front(turn: &Turn, count: u32) -> Result<Vec<Ready>> {
    turn.rows("SELECT due_ms, seq, failures FROM ready ORDER BY due_ms, seq LIMIT ?", [count], |row| {
        Ok(Ready { due_ms: row.get(0)?, seq: row.get(1)?, failures: row.get(2)? })
    })
}

/// Takes those of the `front` that are due by a time out of the line.
fn take(turn: &Turn, mut front: Vec<Ready>, by_ms: u64) -> Result<Vec<Ready>> {
    front.retain(|ready| ready.due_ms <= by_ms);
    if let Some(last) = front.last() {
        turn.execute("DELETE FROM ready WHERE (due_ms, seq) <= (?, ?)", params![last.due_ms, last.seq])?;
    }
    Ok(front)
}

fn read(turn: &Turn, seq: i64) -> Result<Message> {
    let mut statement =
        turn.db.prepare_cached("SELECT id, sent_ms, format, body FROM messages WHERE seq = ?")?;
    statement.query_one([seq], |row| {
        let format = *FORMATS.get(row.get::<_, usize>(2)?).ok_or(rusqlite::Error::InvalidColumnIndex(2))?;
        Ok(Message { id: row.get(0)?, sent_ms: row.get(1)?, format, body: row.get::<_, Vec<u8>>(3)?.into() })
    })
}
