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
//! So after a removal nothing of the object is committed while the instance that made it is in a
//! transaction. If that loses a change, the removal can't be undone here. The process ends, and the object
//! comes back from its last commit.

use std::{
    collections::{HashMap, HashSet},
    time::Instant,
};

use crate::{
    name::FileName,
    sys,
    transactions::{Kind, LONGEST_PASSED_OVER, Transactions},
    wire::LOST_TURN,
};

#[derive(Default)]
pub struct Removals {
    /// The objects that have one to commit.
    objects: HashSet<FileName>,
    /// The databases whose instances made them: the parent of a facet that was removed, or one that was emptied.
    /// Each has the time at which it began an explicit transaction, if it has since.
    authors: HashMap<FileName, Option<Instant>>,
    /// If this is opened next, it was removed by its own `deleteAll()`, and not by the parent that it made an author.
    last_removed: Option<(FileName, Option<FileName>)>,
}

impl Removals {
    /// One that stored nothing has no `parent` here, and leaves nothing to commit.
    pub fn removed(&mut self, name: FileName, parent: Option<FileName>) {
        self.authors.remove(&name);
        self.last_removed =
            Some((name, parent.filter(|parent| self.authors.insert(*parent, None).is_none())));
        self.objects.extend(parent.map(|_| name.root()));
    }

    pub fn add_author(&mut self, database: FileName) {
        self.authors.insert(database, None);
    }

    /// Deleting a facet goes on to close the facets' index, where `deleteAll()` opens the database again.
    pub fn closed_index(&mut self) {
        self.last_removed = None;
    }

    pub fn opened(&mut self, database: FileName) {
        if let Some((_, parent)) = self.last_removed.take().filter(|(name, _)| *name == database) {
            parent.inspect(|parent| _ = self.authors.remove(parent));
            self.add_author(database);
        }
    }

    pub fn began_explicit_transaction(&mut self, database: FileName) {
        self.authors.entry(database).and_modify(|since| _ = since.get_or_insert_with(Instant::now));
    }

    /// Ends the process if these writes belonged with a removal.
    pub fn lost_writes(&self, database: &FileName) {
        if self.authors.contains_key(database) && self.is_pending(database) {
            sys::exit(
                "an object was reset between deleting its data and committing the writes of that turn",
                LOST_TURN,
            );
        }
    }

    pub fn is_pending(&self, file: &FileName) -> bool {
        self.objects.contains(&file.root())
    }

    /// Whether the object's edits so far are a whole. If so, the caller must commit them.
    pub fn finish(&mut self, object: &FileName, transactions: &Transactions) -> bool {
        if !self.is_pending(object) {
            return true;
        }
        if self
            .authors
            .keys()
            .any(|author| author.root() == *object && transactions.writing(author).is_some())
        {
            return false;
        }
        self.authors.retain(|author, _| author.root() != *object);
        self.objects.remove(object)
    }

    /// Gives the objects whose removals have no more writes to wait for.
    ///
    /// An explicit transaction that is open in an idle loop may be awaiting what the gate holds for a removal that
    /// couldn't be [postponed](crate::postponed). One that only follows the removal is a turn of its own, so it needn't be waited for that long.
    pub fn poll(&mut self, is_idle: bool, transactions: &Transactions) -> HashSet<FileName> {
        self.last_removed = None;
        self.authors.retain(|author, since| {
            self.objects.contains(&author.root())
                && transactions.writing(author).is_some_and(|kind| {
                    // Elsewhere the glue refuses this, in `staging.js`.
                    let is_inside = kind == Kind::Explicit && since.is_none();
                    if is_idle && is_inside && transactions.listeners.is_unwatched(author) {
                        sys::exit("a transaction went on to use a facet that it had removed", LOST_TURN);
                    }
                    let is_overdue = since.is_some_and(|since| since.elapsed() >= LONGEST_PASSED_OVER);
                    kind == Kind::Turn || !is_idle && !is_overdue
                })
        });
        let waiting = HashSet::<_>::from_iter(self.authors.keys().map(FileName::root));
        self.objects
            .extract_if(|object| !waiting.contains(object) && !transactions.may_have_heard(object))
            .collect()
    }
}
