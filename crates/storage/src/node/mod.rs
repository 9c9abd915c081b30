//! A live incarnation. A commit passes through these modules in order:
//!
//! | Module | What happens |
//! | --- | --- |
//! | `object` | A holder commits a change, which becomes a record |
//! | `outbox` | Records of all objects are gathered into numbered batches |
//! | `ship`, `scribes` | A batch is put on the node's own log, or in a large region first on two shared ones |
//! | `gate`, `joint` | Output is let go once its batch is saved |
//! | `apply` | The saved records update the holdings and the alarm index |
//! | `fold` | Every few seconds they become a pack, and the log is trimmed |
//! | `history` | What takes them back is written beside each fold |
//! | `compact` | Packs are merged |
//!
//! The commit of an object whose shard has left goes through `stragglers` to the new owner's `outbox`.

mod alarms;
mod apply;
mod budget;
mod compact;
mod fold;
mod foresight;
mod gate;
mod grants;
mod handover;
mod history;
mod joint;
mod listing;
mod losses;
mod object;
mod open_mark;
mod outbox;
mod pins;
mod policy;
pub(crate) mod scribes;
mod ship;
mod sizes;
mod storage;
pub(crate) mod stragglers;

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{Arc, atomic::AtomicU64},
};

use futures::future::{Either, select};
use leasehold_bucket::Bucket;
use leasehold_log::LogWriter;
use leasehold_model::{Env, Format, Incarnation, Kind, NamespaceId, Slot, Tick};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot, watch};

pub use alarms::DueAlarm;
pub use gate::Gate;
pub use grants::ShardLoad;
pub use history::{Bookmark, HISTORY_PREFIX, History, HistoryError, HistoryOptions, Keeper, Rounds};
pub use joint::{JointGate, Unsaved};
pub use losses::Barred;
pub use object::OpenObject;
pub use ship::INLINE_BYTES;
pub use sizes::{Size, Sizes};
pub use storage::{Health, ObjectInfo, Options, Storage};
pub use stragglers::{Heir, Owners};

use crate::{
    Deposed, Descent,
    format::FileId,
    holdings::{Frozen, Holdings},
    packs::{Files, PackWriter},
};

/// What gates wait on. Batches are numbered as slots are, and without scribes each takes one.
#[derive(Clone, Copy, Default)]
struct Standing {
    saved_through: Slot,
    lease_until: Tick,
    lease_ended: bool,
    deposed: bool,
}

/// How far the work behind the log has come.
#[derive(Clone, Copy, Default)]
struct Backlog {
    applied_through: Slot,
    folded_through: Slot,
    /// Whether the last batch that was applied is the last of a segment, so that a fold may end there.
    is_mid_segment: bool,
    /// These count the slots of the node's own log, where those above count batches.
    applied_slots: Slot,
    folded_slots: Slot,
    /// Saved slots, but for those at the end that have neither records nor a new roster.
    needed_slots: Slot,
    /// The last checkpoint that a saved segment points to.
    checkpoint: Option<u64>,
    /// Bytes of commits since the start, so that differences give each stage's backlog.
    applied_bytes: u64,
    folded_bytes: u64,
}

/// No two of these locks are held at once, except that `grants` may be held to take another, `pins` to take `descent`, and
/// `holdings` to take `freeze_wanted`, the forgotten namespaces or the alarms, in that order, or those of history. A grant's course may
/// be held to take its process's ties, and either to take a party's queue.
struct StorageNode {
    env: Env,
    incarnation: Incarnation,
    options: Options,
    /// The cluster's, as last heard.
    format: Mutex<Format>,
    /// The map's, as last heard, and as last saved.
    descent: Mutex<Descent>,
    saved_descent: Mutex<Descent>,
    files: Files,
    bucket: Bucket,
    writer: LogWriter,
    opening: open_mark::Opening,
    standing: watch::Sender<Standing>,
    stopped: watch::Sender<bool>,
    backlog: watch::Sender<Backlog>,
    outbox: outbox::Outbox,
    saved: watch::Sender<scribes::courier::Saved>,
    scribes: scribes::roster::Scribes,
    scribe: scribes::scribe::ScribeState,
    holdings: RwLock<Holdings>,
    /// A fold that waits for the end of a segment.
    freeze_wanted: Mutex<Option<oneshot::Sender<(Frozen, Backlog)>>>,
    /// Held while the tail is folded, and until a checkpoint has been read of the result.
    folding: tokio::sync::Mutex<()>,
    expected: foresight::Expected,
    grants: grants::Grants,
    stragglers: stragglers::Stragglers,
    alarms: alarms::Alarms,
    pins: Mutex<pins::Pins>,
    compaction: compact::Compaction,
    recorder: history::Recorder,
    debts: history::Debts,
    fold_now: Notify,
    /// Held while losses are being accepted.
    accepting: Arc<tokio::sync::Mutex<()>>,
    wind_backs: AtomicU64,
    slow_reads: AtomicU64,
    /// The namespaces that adoptions have brought, until they are asked for.
    inherited: watch::Sender<BTreeSet<(Kind, NamespaceId)>>,
}

impl StorageNode {
    fn stop(&self) {
        self.standing.send_modify(|standing| standing.deposed = true);
        self.stopped.send_replace(true);
        self.writer.abandon_uploads();
    }

    fn pack_writer(&self) -> PackWriter {
        let id = self.pins.lock().new_file();
        self.writer_of(id)
    }

    fn writer_of(&self, id: Arc<FileId>) -> PackWriter {
        PackWriter::new(&self.files, &self.bucket, id).in_format(*self.format.lock())
    }

    fn is_deposed(&self) -> bool {
        *self.stopped.borrow()
    }

    async fn deposed(&self) {
        drop(self.stopped.subscribe().wait_for(|stopped| *stopped).await);
    }

    async fn unless_deposed<T>(&self, work: impl Future<Output = T>) -> Result<T, Deposed> {
        match select(pin!(self.deposed()), pin!(work)).await {
            Either::Left(_) => Err(Deposed),
            Either::Right((value, _)) => Ok(value),
        }
    }

    /// Runs a task for as long as this incarnation lives.
    fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let node = self.clone();
        self.env.spawn(async move { node.unless_deposed(task).await.unwrap_or_default() });
    }

    /// Waits until a batch is applied, and is in the saved prefix of the node's own log.
    async fn until_logged(&self, batch: Slot) {
        drop(self.saved.subscribe().wait_for(|saved| saved.logged > batch).await);
        self.backlog_until(|backlog| backlog.applied_through > batch).await;
    }

    async fn backlog_until(&self, reached: impl FnMut(&Backlog) -> bool) {
        drop(self.backlog.subscribe().wait_for(reached).await);
    }
}
