//! A facet that is deleted or cloned inside `storage.transaction()` is reported only when that ends.
//!
//! Such a transaction may await its own output, which the node would hold until the removal was committed. To commit
//! that sooner would save it without the transaction's writes.

use std::collections::HashMap;

use crate::{
    name::{FileName, Place},
    program::Context,
};

pub struct Removal {
    pub name: FileName,
    pub parent: FileName,
    /// Its further ancestors, any of which may have made it.
    pub above: Vec<FileName>,
    /// Where a clone has taken its place.
    pub copy: Option<Place>,
}

/// By the database that is in the transaction.
#[derive(Default)]
pub struct Postponed(HashMap<FileName, (Context, Vec<Removal>)>);

impl Postponed {
    pub fn begin(&mut self, database: FileName, context: Context) {
        self.0.entry(database).or_insert((context, Vec::new()));
    }

    /// Gives it back, unless the running instance is in a transaction.
    pub fn keep(&mut self, removal: Removal) -> Option<Removal> {
        let (object, running) = (removal.name.root(), Context::running());
        let found =
            self.0.iter_mut().find(|(database, it)| database.root() == object && Some(it.0) == running);
        let Some((_, (_, kept))) = found else { return Some(removal) };
        kept.push(removal);
        None
    }

    /// Gives the removals of a transaction that is ending.
    pub fn end(&mut self, database: &FileName) -> Vec<Removal> {
        self.0.remove(database).map(|(_, kept)| kept).unwrap_or_default()
    }

    /// Those with a removal that the node has yet to hear of.
    pub fn objects(&self) -> impl Iterator<Item = FileName> {
        self.0.iter().filter(|(_, (_, kept))| !kept.is_empty()).map(|(database, _)| database.root())
    }

    /// Whether the node believes in a file that has been removed here.
    pub fn has_gone(&self, name: &FileName) -> bool {
        let last = self.0.values().flat_map(|(_, kept)| kept).filter(|it| it.name == *name).last();
        last.is_some_and(|it| it.copy.is_none())
    }

    /// A clone has been removed before it was reported.
    pub fn drop_copy(&mut self, name: &FileName) {
        let all = self.0.values_mut().flat_map(|(_, kept)| kept);
        all.filter(|it| it.name == *name).for_each(|it| it.copy = None);
    }

    /// Gives those that can't wait if this file is to be looked at again.
    pub fn reveal(&mut self, name: &FileName) -> Vec<Removal> {
        let found = self.0.values_mut().find(|(_, kept)| kept.iter().any(|it| it.name == *name));
        found.map(|(_, kept)| std::mem::take(kept)).unwrap_or_default()
    }
}
