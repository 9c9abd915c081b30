//! A facet that is deleted inside `storage.transaction()` is reported only when that ends.
//!
//! Such a transaction may await its own output, which the node would hold until the removal was committed. To commit
//! that sooner would save it without the transaction's writes.

use std::collections::HashMap;

use crate::{name::FileName, program::Context};

pub struct Removal {
    pub name: FileName,
    pub parent: FileName,
    /// Its further ancestors, any of which may have made it.
    pub above: Vec<FileName>,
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

    /// Gives those that can't wait if this file is to be looked at again.
    pub fn reveal(&mut self, name: &FileName) -> Vec<Removal> {
        let found = self.0.values_mut().find(|(_, kept)| kept.iter().any(|it| it.name == *name));
        found.map(|(_, kept)| std::mem::take(kept)).unwrap_or_default()
    }
}
