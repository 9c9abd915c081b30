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
//! A transaction that outlasts the loop's queue is one that the code began itself, or one that a
//! broken instance has left open. It may be awaiting the answer to what is held, so it is forgotten.
//!
//! An instance may also close without its commit, as after `ctx.abort()`, with such bytes sent or still queued.
//! The node hears of that before any more are sent, and breaks off the object's streams.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use crate::{name::FileName, ring::Ring, wire::Tag};

/// How long a transaction is waited for in a process that is never idle.
pub const LONGEST_PASSED_OVER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Writing,
    /// It changed nothing or was rolled back. Only what comes next shows which.
    Dropped,
    /// Its instance has closed without committing it. That is no loss if the database is removed next.
    Abandoned,
}

struct Open {
    stage: Stage,
    /// When a poll first found it open.
    passed_over: Option<Instant>,
}

#[derive(Default)]
pub struct Transactions {
    /// By database. Each facet has its own.
    open: HashMap<FileName, Open>,
    /// The objects whose output the node has been told to hold.
    held: HashSet<FileName>,
}

impl Transactions {
    pub fn begin(&mut self, database: FileName, ring: &mut Ring) {
        self.report_abandoned(ring);
        self.open.insert(database, Open { stage: Stage::Writing, passed_over: None });
    }

    /// It was committed, or its database was removed.
    pub fn end(&mut self, database: FileName, ring: &mut Ring) {
        let object = database.root();
        if self.open.remove(&database).is_some()
            && !self.open.keys().any(|other| other.root() == object)
            && self.held.remove(&object)
        {
            ring.publish(Tag::Release, &object, 0, &[]);
        }
    }

    pub fn drop_uncommitted(&mut self, database: FileName) {
        self.open.entry(database).and_modify(|open| open.stage = Stage::Dropped);
    }

    pub fn closed(&mut self, database: FileName) {
        self.open.entry(database).and_modify(|open| open.stage = Stage::Abandoned);
    }

    fn report_abandoned(&mut self, ring: &mut Ring) {
        let abandoned = self.open.iter().filter(|(_, open)| open.stage == Stage::Abandoned);
        for database in Vec::from_iter(abandoned.map(|(database, _)| *database)) {
            ring.publish(Tag::Undone, &database.root(), 0, &[]);
            self.end(database, ring);
        }
    }

    pub fn any_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn held(&self) -> &HashSet<FileName> {
        &self.held
    }

    pub fn hold_output(&mut self, ring: &mut Ring) {
        self.report_abandoned(ring);
        let writing = self.open.iter().filter(|(_, open)| open.stage == Stage::Writing);
        for object in writing.map(|(database, _)| database.root()).filter(|object| self.held.insert(*object))
        {
            ring.publish(Tag::Hold, &object, 0, &[]);
        }
    }

    /// Forgets the transactions whose commit can't be in the loop's queue.
    pub fn poll(&mut self, is_idle: bool, ring: &mut Ring) {
        self.report_abandoned(ring);
        let lasting = self.open.iter_mut().filter_map(|(database, open)| {
            let is_overdue =
                open.passed_over.get_or_insert_with(Instant::now).elapsed() >= LONGEST_PASSED_OVER;
            (is_idle || is_overdue || open.stage == Stage::Dropped).then_some(*database)
        });
        for database in Vec::from_iter(lasting) {
            self.end(database, ring);
        }
    }
}
