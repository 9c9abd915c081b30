//! The cold state: a log-structured merge tree whose values are patches.
//!
//! Folding, compaction and restore are one operation, [`Merge`], over different chains. A large object
//! is restored through a [`PageReader`] instead, which reads its pages in any order.

mod cache;
mod chain;
mod files;
mod merge;
mod missing;
mod pages;
mod seek;
mod unreachable;
mod writer;

pub use chain::{Body, Chain, Link, Table, Walk};
pub use files::{Files, MANIFEST_COPIES};
pub use merge::Merge;
pub use pages::PageReader;
pub use unreachable::outage_of;
pub use writer::{PackWriter, read_ahead};
