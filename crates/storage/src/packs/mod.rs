//! The cold state: a log-structured merge tree whose values are patches.
//!
//! Folding, compaction and restore are one operation, [`Merge`], over different chains. A large object
//! is restored through a [`PageReader`] instead, which reads its pages in any order.

mod cache;
mod chain;
mod files;
mod indexes;
mod merge;
mod missing;
mod pages;
mod seek;
mod trail;
mod unreachable;
mod walk;
mod writer;

pub use chain::{Body, Chain, Chains, Link, Table, are_joined, since_base};
pub use files::{Files, MANIFEST_COPIES};
pub use indexes::{BLOCKS_AT_ONCE, IndexLimits};
pub use merge::Merge;
pub use pages::PageReader;
pub use trail::Trail;
pub use unreachable::{Unreachable, outage_of};
pub use walk::{LostBlock, Places, Walk};
pub use writer::{PackWriter, give_way, read_ahead};
