//! A removal is committed with the writes of its turn, or not at all.
//!
//! workerd removes files at once, for `deleteAll()` and to delete or replace a facet. It commits the
//! turn's writes later, behind whatever else is queued, and never if the instance is reset first:
//!
//! ```text
//! facet A   remove ── write ─────────────────────── commit, or reset
//! facet B                     commit
//! the loop                              poll
//! ```
//!
//! So after a removal nothing of the object is committed while the instance that made it has writes
//! outstanding. If those are lost, the removal can't be undone here. The process ends, and the object
//! comes back from its last commit.

use std::{
    collections::{HashMap, HashSet},
    time::Instant,
};

use crate::{name::FileName, sys, transactions::LONGEST_PASSED_OVER, wire::LOST_TURN};

/// What has become of a database's writes since its last commit.
#[derive(Clone, Copy)]
enum Writes {
    Open,
    /// Their transaction is over. It changed nothing, or else it failed and the instance is about to close.
    Dropped(Instant),
    /// The instance has gone without them.
    Lost,
}

#[derive(Default)]
pub struct Removals {
    /// The objects that have one to commit.
    objects: HashSet<FileName>,
    /// The databases whose instances made them: the parent of a facet that was removed, or one that was emptied.
    authors: HashSet<FileName>,
    /// By database.
    writes: HashMap<FileName, Writes>,
    /// Databases that `deleteAll()` has just made anew. The first transaction of each belongs to that turn, and
    /// must be committed before the loop is idle: the glue sees to it that it is never `storage.transaction()`.
    emptied: HashSet<FileName>,
    /// If this is opened next, it was removed by its own `deleteAll()`, and not by the parent that it made an author.
    last_removed: Option<(FileName, Option<FileName>)>,
}

impl Removals {
    /// The file's own writes go with it. One that stored nothing has no `parent` here, and leaves nothing to commit.
    pub fn removed(&mut self, name: FileName, parent: Option<FileName>) {
        self.writes.remove(&name);
        self.emptied.remove(&name);
        self.authors.remove(&name);
        self.last_removed = Some((name, parent.filter(|parent| self.authors.insert(*parent))));
        self.objects.extend(parent.map(|_| name.root()));
    }

    pub fn add_author(&mut self, database: FileName) {
        self.authors.insert(database);
    }

    /// Deleting a facet goes on to close the facets' index, where `deleteAll()` opens the database again.
    pub fn closed_index(&mut self) {
        self.last_removed = None;
    }

    pub fn opened(&mut self, database: FileName) {
        self.closed(database);
        self.emptied.remove(&database);
        if let Some((_, parent)) = self.last_removed.take().filter(|(name, _)| *name == database) {
            parent.inspect(|parent| _ = self.authors.remove(parent));
            self.authors.insert(database);
            self.emptied.insert(database);
        }
    }

    /// Nothing is decided yet, since the file may be about to be removed.
    pub fn closed(&mut self, database: FileName) {
        self.leave(database, Writes::Lost);
    }

    pub fn began(&mut self, database: FileName) {
        if let Some(Writes::Lost) = self.writes.insert(database, Writes::Open) {
            lose_turn();
        }
    }

    pub fn committed(&mut self, database: &FileName) {
        self.writes.remove(database);
        self.emptied.remove(database);
    }

    /// SQLite has dropped the write lock.
    pub fn ended(&mut self, database: FileName) {
        self.leave(database, Writes::Dropped(Instant::now()));
    }

    fn leave(&mut self, database: FileName, writes: Writes) {
        if self.writes.remove(&database).is_some() && self.is_awaited(&database) {
            self.writes.insert(database, writes);
        }
    }

    fn is_awaited(&self, database: &FileName) -> bool {
        self.authors.contains(database) && self.is_pending(database)
    }

    pub fn has_writes(&self, database: &FileName) -> bool {
        self.writes.contains_key(database)
    }

    pub fn is_pending(&self, file: &FileName) -> bool {
        self.objects.contains(&file.root())
    }

    /// Whether the object's edits so far are a whole. If so, the caller must commit them.
    pub fn finish(&mut self, object: &FileName) -> bool {
        if !self.is_pending(object) {
            return true;
        }
        if self.writes.keys().any(|database| database.root() == *object && self.authors.contains(database)) {
            return false;
        }
        self.authors.retain(|database| database.root() != *object);
        self.objects.remove(object)
    }

    /// Gives the objects whose removals have no more writes to wait for. An idle loop has no commit queued,
    /// so a transaction that is still open then is the code's own, and may be awaiting what the gate holds.
    pub fn poll(&mut self, is_idle: bool) -> HashSet<FileName> {
        self.last_removed = None;
        if self.objects.is_empty() {
            self.emptied.clear();
            self.authors.clear();
            return HashSet::new();
        }
        let mut waiting = HashSet::new();
        for (database, writes) in self.writes.iter().filter(|(database, _)| self.is_awaited(database)) {
            let is_emptied = self.emptied.contains(database);
            let must_wait = match writes {
                Writes::Lost => lose_turn(),
                Writes::Open if is_emptied && is_idle => lose_turn(),
                Writes::Dropped(_) if is_emptied => lose_turn(),
                Writes::Open => !is_idle,
                Writes::Dropped(since) => !is_idle && since.elapsed() < LONGEST_PASSED_OVER,
            };
            waiting.extend(must_wait.then(|| database.root()));
        }
        self.writes.retain(|database, it| matches!(it, Writes::Open) || waiting.contains(&database.root()));
        self.authors.retain(|database| waiting.contains(&database.root()));
        self.emptied.retain(|database| waiting.contains(&database.root()));
        self.objects.extract_if(|object| !waiting.contains(object)).collect()
    }
}

fn lose_turn() -> ! {
    sys::exit(
        "an object was reset between deleting its data and committing the writes of that turn",
        LOST_TURN,
    )
}
