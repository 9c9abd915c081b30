//! Whose streams may be read inside this process, where no gate of the node's sees them.
//!
//! workerd pumps a stream's chunks out without waiting for the commit of the writes before them:
//!
//! ```text
//! facet    put ── enqueue ───────────────────────── reset
//! parent                     "SOLD" ── put, or send
//! ```
//!
//! What the reader has learnt does harm only once it is committed or leaves the process. So a transaction that has
//! *told* such a stream something holds up its object's commits, as it holds up output. If it is lost, the process ends.
//!
//! A parent that aborts its facet finds that facet's turn finished, with only its commit still queued. The library
//! then makes that commit itself as the database closes, just as if the abort had come a moment later.

use std::collections::HashMap;

use crate::{name::FileName, program::Context};

#[derive(Default)]
pub struct Listeners {
    has_entrypoints: bool,
    has_loaded_code: bool,
    /// The instances that may tell at any time, each with the latest connection that can be its own.
    /// That tells it from a later instance at the same address.
    hidden_sources: HashMap<Context, u64>,
}

impl Listeners {
    pub fn add_entrypoints(&mut self) {
        self.has_entrypoints = true;
    }

    pub fn add_loaded_code(&mut self) {
        (self.has_entrypoints, self.has_loaded_code) = (true, true);
    }

    /// Whether this may be a facet with no glue, which can tell a stream, or reset itself, without a word.
    pub fn is_unwatched(&self, database: &FileName) -> bool {
        self.has_loaded_code && *database != database.root()
    }

    /// A facet's streams have its parent. An object's have its facets, but they don't outlive its reset.
    pub fn may_hear(&self, database: &FileName) -> bool {
        self.has_entrypoints || *database != database.root()
    }

    pub fn add_hidden_source(&mut self, context: Context, latest_inode: u64) {
        self.hidden_sources.insert(context, latest_inode);
    }

    /// `deleteAll()` gives an instance a new connection.
    pub fn connected(&mut self, context: Context, inode: u64) {
        self.hidden_sources.entry(context).and_modify(|latest| *latest = inode);
    }

    /// Whether the instance behind a connection has one. With no `context`, it may be any instance.
    pub fn has_hidden_source(&self, context: Option<Context>, inode: u64) -> bool {
        let may_own = |latest: &u64| inode <= *latest;
        match context {
            Some(context) => self.hidden_sources.get(&context).is_some_and(may_own),
            None => self.hidden_sources.values().any(may_own),
        }
    }
}
