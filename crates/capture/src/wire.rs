//! The ring that the preload library writes and the node reads. Both compile this file and ship
//! in one binary, and nothing here is stored, so the layout has no version.
//!
//! The shared memory is a [`Header`], padded to a page, and then [`CAPACITY`] bytes of records.
//! A record may wrap round the end, but is published whole. Numbers are little-endian.
//!
//! | Offset | Bytes | Field |
//! | --- | --- | --- |
//! | 0 | 4 | [`Tag`] |
//! | 4 | 4 | File: 0 is the object's database, n its nth facet's, [`FACET_INDEX`] the facets' index |
//! | 8 | 8 | Inode of the namespace's folder |
//! | 16 | 32 | Object id |
//! | 48 | 8 | Value, by tag |
//! | 56 | 0, 4,096 or 8,192 | Pages, by tag |

use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

pub const PAGE: usize = 4096;
pub const CAPACITY: usize = 2 << 20;
pub const MAPPED: usize = PAGE + CAPACITY;
/// About a dozen orders. It divides 2^32, so positions may wrap.
pub const NOTICE_BYTES: u32 = 2048;
pub const RECORD_HEAD: usize = 56;
pub const FACET_INDEX: u32 = u32::MAX;
pub const NO_ALARM: u64 = u64::MAX;
/// A file that is this long when it is opened may still be arriving from the bucket.
pub const ON_DEMAND_BYTES: u64 = 32 << 20;
/// Answers to [`Tag::Wanted`]. Any other is a page's index: from the first that was wanted up to that, all are there.
pub const UNREADABLE: u32 = u32::MAX - 1;
pub const WHOLE_FILE: u32 = u32::MAX;

/// The descriptors on which the library finds the shared memory and the doorbell, an eventfd.
pub const MEMORY_FD: i32 = 3;
pub const DOORBELL_FD: i32 = 4;

/// The codes with which the library ends its process. The first is no fault of the tenant's code.
pub const FILES_FAILED: i32 = 74;
/// An instance was reset with writes uncommitted, after a removal or a chunk that can't be taken back.
pub const LOST_TURN: i32 = 75;

/// The library finds these functions of workerd's in an environment variable. That has each one's distance
/// from the program's entry point, with commas between, and then the offset of a thread-local variable.
pub const FUNCTIONS: [&str; 12] = [
    "sqlite3_auto_extension",
    "sqlite3_config",
    "sqlite3_db_cacheflush",
    "sqlite3_exec",
    "sqlite3_rollback_hook",
    "sqlite3_set_authorizer",
    "sqlite3_total_changes64",
    "sqlite3_trace_v2",
    "_ZN7workerd9IoContext10hasCurrentEv",
    "_ZN7workerd9IoContext7currentEv",
    "_ZN2v87Isolate13TryGetCurrentEv",
    "_ZN2v87Isolate17GetHeapStatisticsEPNS_14HeapStatisticsE",
];
pub const FUNCTIONS_VARIABLE: &str = "LEASEHOLD_FUNCTIONS";

#[repr(C)]
pub struct Header {
    /// Bytes ever published. Only the library writes it.
    pub published: AtomicU64,
    /// Keeps the two writers on separate cache lines.
    _gap: [u64; 15],
    /// Bytes ever consumed. Only the node writes it.
    pub consumed: AtomicU64,
    /// Set by a node that wants the doorbell rung for the next record.
    pub listening: AtomicU32,
    /// A futex, set by a library that waits for room.
    pub starved: AtomicU32,
    /// Set by the library once it has mapped the ring.
    pub attached: AtomicU32,
    /// A futex. The library zeroes it before it asks for pages, and the node puts its answer here.
    pub answer: AtomicU32,
    /// How often the event loop has polled. It does so after any slow turn, however many more are queued.
    pub polls: AtomicU32,
    /// How many WebSocket messages have been given to a handler.
    pub messages: AtomicU32,
    /// How long the turn that is running has taken, once that is long.
    pub long_turn_ms: AtomicU32,
    /// What counts toward the JavaScript heap's limit, garbage included, as of the last order or new instance.
    pub heap_bytes: AtomicU64,
    /// The same from before any instance was made.
    pub first_heap_bytes: AtomicU64,
    /// How many commits and temporary files the library has refused, for needing more than `room`.
    pub refusals: AtomicU32,
    /// Set by the node while the tenant is over its quota. Then even a small database needs `room`.
    pub is_over_quota: AtomicU32,
    /// The bytes that the process may yet add to files. The node sets it, and the library takes from it.
    pub room: AtomicU64,
    /// The length of its temporary files, which the node can't see.
    pub temporary_bytes: AtomicU64,
    /// How long those may be with no `room`, so that a tenant at its share can still sort, overwrite and delete.
    pub leeway: AtomicU64,
    /// The bytes by which temporary files have ever begun to grow or shrink. The library counts them before it changes `room`.
    pub resizes_begun: AtomicU64,
    /// The part of those that the disk shows.
    pub resizes_ended: AtomicU64,
    /// Bytes that the node has ever put in `notices`.
    pub posted: AtomicU32,
    /// How many of those the library has given to the glue.
    pub noticed: AtomicU32,
    /// A ring of its own, which leads the other way.
    notices: [AtomicU8; NOTICE_BYTES as usize],
}

const _: () = assert!(size_of::<Header>() <= PAGE);

impl Header {
    pub fn notices_from(&self, position: u32) -> impl Iterator<Item = &AtomicU8> {
        let (wrapped, first) = self.notices.split_at((position % NOTICE_BYTES) as usize);
        first.iter().chain(wrapped)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    /// The database is about to be opened.
    Opened = 1,
    /// It has been closed, and is complete on disk.
    Closed,
    /// The value is a page's index. The old page and the new one follow.
    Changed,
    /// The value is the index of a page past the file's end. The new page follows.
    Added,
    /// The value is the file's new length in pages.
    Resized,
    Removed,
    /// The value is the alarm's time in nanoseconds since 1970, or [`NO_ALARM`].
    Alarm,
    /// The object's edits so far are a whole.
    Commit,
    /// The value is how many pages the file had on disk when it was opened.
    Found,
    /// The value is the index of a page that was read from disk. The page follows, for the node to check.
    Read,
    /// Bytes are about to be sent while the object is in a transaction.
    Hold,
    /// Any commit that those bytes can depend on has been published.
    Release,
    /// The process waits for pages. The value's low half is the index of the first, and its high half of their end.
    Wanted,
    /// The object's edits include a removal that no write has followed.
    BareRemoval,
    /// The file's uncommitted changes have been lost. The value is the time, in milliseconds since 1970.
    Undone,
    /// The object has kept the process's thread for this many milliseconds.
    LongTurn,
}
