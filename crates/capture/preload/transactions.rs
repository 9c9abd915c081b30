//! Output that is sent during a transaction is held until that transaction ends.
//!
//! workerd commits on the turn of its event loop after a write, and most output waits for that.
//! A pipe from a JavaScript stream doesn't:
//!
//! ```text
//! workerd   put ── send bytes ───────────────────────── commit
//! node                        read them, find no commit
//! ```
//!
//! So before any bytes are sent, the node is told to hold the output of each object that is in a
//! transaction. That covers every socket, whichever of workerd's paths wrote to it.
//!
//! A turn's writes may also be lost, as after `ctx.abort()`, with such bytes sent or still queued. The
//! node hears of that before any more are sent, and breaks off the streams that they may be part of. Streams
//! that stay in the process need more: see [`Listeners`].

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant, UNIX_EPOCH},
};

use crate::{
    listeners::Listeners,
    name::FileName,
    program::Context,
    ring::Ring,
    sys,
    wire::{LOST_TURN, Tag},
};

/// How long an explicit transaction is waited for in a process that is never idle.
pub const LONGEST_PASSED_OVER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// The one that workerd opens for a turn's writes. Its commit is in the event loop's queue.
    Turn,
    /// `storage.transaction()`, which may be awaiting the answer to output that is held.
    Explicit,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Writing,
    /// It is explicit, and has outlasted the loop's queue. Output no longer waits for it.
    PassedOver,
    /// It has dropped the write lock. It changed nothing, unless SQLite reports a rollback next.
    Over,
    /// That is no loss if its database is removed next.
    RolledBack {
        at_ms: u64,
    },
}

impl Stage {
    /// The glue dates its calls in milliseconds. Waiting for the next one gives a later date to a call that follows
    /// the loss, as from a parent that catches its facet's failure.
    fn rolled_back_now() -> Self {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let at_ms = now.as_millis() as u64;
        std::thread::sleep(Duration::from_millis(at_ms + 1) - now);
        Self::RolledBack { at_ms }
    }
}

struct Open {
    /// Never 0.
    number: u32,
    /// Its instance's, unless workerd began it for a write of its own. JavaScript may still join it then.
    context: Option<Context>,
    /// Whether a stream may have been told of its writes.
    has_told: bool,
    /// Whether its instance has reset itself, or it may follow from a write that was lost.
    is_spoilt: bool,
    kind: Kind,
    stage: Stage,
    /// When a poll first found it open.
    polled: Option<Instant>,
}

impl Open {
    fn is_writing(&self) -> bool {
        matches!(self.stage, Stage::Writing | Stage::PassedOver)
    }

    fn may_be_written_by(&self, context: Context) -> bool {
        self.is_writing() && self.context.is_none_or(|it| it == context)
    }
}

#[derive(Default)]
pub struct Transactions {
    /// By database. Each facet has its own.
    open: HashMap<FileName, Open>,
    /// The objects whose output the node has been told to hold.
    held: HashSet<FileName>,
    last_number: u32,
    pub listeners: Listeners,
}

impl Transactions {
    pub fn begin(&mut self, database: FileName, inode: u64, kind: Kind) {
        self.last_number = self.last_number % u32::MAX + 1;
        let (number, context) = (self.last_number, Context::running());
        let is_unwatched = self.listeners.is_unwatched(&database);
        let has_told = is_unwatched || self.listeners.has_hidden_source(context, inode);
        let open = Open {
            number,
            context,
            has_told,
            is_spoilt: is_unwatched,
            kind,
            stage: Stage::Writing,
            polled: None,
        };
        self.open.insert(database, open);
    }

    /// The number of the one that an instance is writing in.
    pub fn number(&self, context: Context) -> Option<u32> {
        self.open
            .values()
            .find(|open| open.is_writing() && open.context == Some(context))
            .map(|open| open.number)
    }

    /// An instance has put something in a stream.
    pub fn told(&mut self, context: Context) {
        for open in self.open.values_mut().filter(|open| open.may_be_written_by(context)) {
            open.has_told = true;
            if open.stage == Stage::PassedOver {
                (open.stage, open.polled) = (Stage::Writing, None);
            }
        }
    }

    pub fn resetting(&mut self, context: Context) {
        let its = self.open.iter().filter(|(_, open)| open.may_be_written_by(context));
        Vec::from_iter(its.map(|(database, _)| *database))
            .into_iter()
            .for_each(|database| self.spoil(database));
    }

    /// The object's other turns may have heard of this one's writes.
    fn spoil(&mut self, database: FileName) {
        for (_, open) in self.open.iter_mut().filter(|(other, _)| other.root() == database.root()) {
            open.is_spoilt = true;
        }
    }

    /// Whether this is a facet's turn that may be committed in its instance's place, and whose loss would end the process.
    pub fn is_worth_finishing(&self, database: &FileName) -> bool {
        let is_finished = |open: &Open| open.kind == Kind::Turn && open.is_writing() && !open.is_spoilt;
        *database != database.root()
            && self.open.get(database).is_some_and(|open| open.has_told && is_finished(open))
    }

    /// Whether the object, or a facet of it, may have acted on writes that another of them can still lose.
    pub fn may_have_heard(&self, object: &FileName) -> bool {
        self.open.iter().any(|(database, open)| {
            open.has_told
                && open.stage == Stage::Writing
                && database.root() == *object
                && self.listeners.may_hear(database)
        })
    }

    /// It was committed, or its database was removed.
    pub fn end(&mut self, database: FileName, ring: &mut Ring) {
        self.open.remove(&database);
        self.release(database.root(), ring);
    }

    fn release(&mut self, object: FileName, ring: &mut Ring) {
        if self.held.contains(&object) && !self.awaited().any(|(other, _)| other.root() == object) {
            self.held.remove(&object);
            ring.publish(Tag::Release, &object, 0, &[]);
        }
    }

    pub fn unlocked(&mut self, database: FileName) {
        self.open.entry(database).and_modify(|open| open.stage = Stage::Over);
    }

    pub fn rolled_back(&mut self, database: FileName) {
        self.open.entry(database).and_modify(|open| open.stage = Stage::rolled_back_now());
        if database == database.root() {
            self.spoil(database);
        }
    }

    /// The kind of a database's transaction, while it has the write lock.
    pub fn writing(&self, database: &FileName) -> Option<Kind> {
        self.open.get(database).filter(|open| open.is_writing()).map(|open| open.kind)
    }

    /// Ends those that are over. `lost` hears of each that was rolled back, before any of its output is let go.
    pub fn conclude(&mut self, ring: &mut Ring, lost: impl Fn(&FileName)) {
        let is_over = |open: &Open| matches!(open.stage, Stage::Over | Stage::RolledBack { .. });
        let over = Vec::from_iter(self.open.extract_if(|_, open| is_over(open)));
        for (database, open) in &over {
            if let Stage::RolledBack { at_ms } = open.stage {
                lost(database);
                if open.has_told && self.listeners.may_hear(database) {
                    sys::exit(
                        "an object was reset between putting a chunk in a stream and committing the writes before it",
                        LOST_TURN,
                    );
                }
                ring.publish(Tag::Undone, database, at_ms, &[]);
            }
        }
        over.iter().for_each(|(database, _)| self.release(database.root(), ring));
    }

    fn awaited(&self) -> impl Iterator<Item = (&FileName, &Open)> {
        self.open.iter().filter(|(_, open)| open.stage != Stage::PassedOver)
    }

    pub fn any_awaited(&self) -> bool {
        self.awaited().next().is_some()
    }

    pub fn hold_output(&mut self, ring: &mut Ring) {
        let writing = self.open.iter().filter(|(_, open)| open.stage == Stage::Writing);
        for object in writing.map(|(database, _)| database.root()).filter(|object| self.held.insert(*object))
        {
            ring.publish(Tag::Hold, &object, 0, &[]);
        }
    }

    /// An idle loop has no commit queued. So a turn that is still open then belongs to a broken instance, and is lost.
    pub fn poll(&mut self, is_idle: bool, ring: &mut Ring) {
        let mut passed_over = Vec::new();
        for (database, open) in self.open.iter_mut().filter(|(_, open)| open.stage == Stage::Writing) {
            let is_overdue = open.polled.get_or_insert_with(Instant::now).elapsed() >= LONGEST_PASSED_OVER;
            match open.kind {
                Kind::Turn if is_idle => open.stage = Stage::rolled_back_now(),
                Kind::Explicit if is_idle || is_overdue => {
                    open.stage = Stage::PassedOver;
                    passed_over.push(database.root());
                }
                Kind::Turn | Kind::Explicit => {}
            }
        }
        passed_over.into_iter().for_each(|object| self.release(object, ring));
    }
}
