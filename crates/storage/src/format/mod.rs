//! Everything that this crate puts in the bucket. `docs/internals/storage-format.md` lays it out.

mod bequest;
mod descent;
pub mod frame;
mod index;
mod manifest;
mod pack;
mod page;
mod patch;
pub mod promise;
mod segment;
mod shards;
mod sheet;
mod step;
#[cfg(test)]
pub(crate) mod tests;
mod undo;
mod wire;

pub use bequest::{Bequest, ListedParty, Listing, PartyId};
pub use descent::{Descent, TermId};
pub use frame::Framed;
pub use index::{Block, Cover, Index};
pub use manifest::{
    Assigned, Checkpoint, EarlierSources, FileId, Layer, LogEnd, Loss, Manifest, Passed, Reach, STATE_PREFIX,
};
pub use pack::{Entry, IndexBlock, IndexSpan, PART_BYTES, Pack, Place};
pub use page::{PAGE_BYTES, Page, PageDiff};
pub use patch::{FilePatch, MAX_FILE_BYTES, Patch, Suffix};
pub use segment::{Commit, Fingerprint, Record, Segment, Touched};
pub use shards::{Epochs, ShardSet};
pub use sheet::{Alarm, AlarmBlock, AlarmSpan, Run, SHEET_BLOCKS, Sheet, Summary, alarms_of};
pub use step::{Checksum, Head, Stamp, Step};
pub use undo::{Contents, Owed, PastState, Reversal, Since, Undo, UndoBlock, UndoSpan, Version};
pub use wire::{Decoded, Malformed, Wire, ensure};
pub(crate) use wire::{wire_enum, wire_struct};
