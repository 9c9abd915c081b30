//! One incarnation's durable state: the commits of all its objects, batched onto a fenced log and
//! folded into packs. It knows nothing of what runs the objects or of who assigns the shards.
//!
//! | Folder | Holds |
//! | --- | --- |
//! | `format` | The stored bytes |
//! | `packs` | Reading, merging and writing packs |
//! | `node` | A live incarnation: [`Storage`], [`OpenObject`], the [`Gate`] and the [`History`] |
//! | `follower` | A process that confirms others' batches from its disk, if that is turned on |
//! | `recovery` | What others do with its files: [`settle`], adoption and [`sweep`] |

mod change;
mod checksum;
mod error;
mod follower;
mod format;
#[doc(hidden)]
pub mod fuzz;
mod holdings;
mod image;
mod node;
mod packs;
mod parties;
mod recovery;
mod restore;
mod times;

pub use change::{Change, Sighting};
pub use error::{CommitError, Damage, Deposed, Fault, OpenError};
pub use follower::{Disk, Follower};
pub use format::{Descent, MAX_FILE_BYTES, PAGE_BYTES, PastState, STATE_PREFIX, TermId};
pub use holdings::Remains;
pub use node::{
    Barred, Bookmark, DueAlarm, Gate, HISTORY_PREFIX, Health, Heir, History, HistoryError, HistoryOptions,
    JointGate, Keeper, ObjectInfo, OpenObject, Options, Owners, Rounds, ShardLoad, Size, Sizes, Storage,
    Unsaved,
};
pub use packs::{IndexLimits, Unreachable};
pub use recovery::{
    Archive, Assignment, BackedUp, Checked, Descents, Estate, EstateId, Finding, Known, Portion, Prepared,
    Problems, Roots, Stage, SweepError, Swept, SweptBy, Tenure, Trace, Traces, erase_log, prepare, settle,
    sweep, unless_down,
};
pub use restore::ON_DEMAND_BYTES;
