//! A live incarnation. A commit passes through these modules in order:
//!
//! | Module | What happens |
//! | --- | --- |
//! | `object` | A holder commits a change, which becomes a record |
//! | `outbox` | Records of all objects are batched into segments and put on the log |
//! | `gate` | Output is let go once its segment is saved |
//! | `apply` | The saved records update the holdings and the alarm index |
//! | `fold` | Every few seconds they become a pack, and the log is trimmed |
//! | `compact` | Packs are merged |

mod alarms;
mod apply;
mod compact;
mod fold;
mod gate;
mod grants;
mod handover;
mod object;
mod outbox;
mod pins;
mod policy;
mod storage;

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use futures::future::{Either, select};
use leasehold_bucket::Bucket;
use leasehold_log::LogWriter;
use leasehold_model::{Env, Kind, NamespaceId, Slot, Tick};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};

pub use alarms::DueAlarm;
pub use gate::Gate;
pub use grants::ShardLoad;
pub use object::OpenObject;
pub use storage::{Health, ObjectInfo, Options, Storage};

use crate::{Deposed, holdings::Holdings, packs::Files};

/// What gates wait on.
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
    /// Bytes of commits since the start, so that differences give each stage's backlog.
    applied_bytes: u64,
    folded_bytes: u64,
}

/// No two of these locks are held at once, except that `grants` may be held to take another.
struct Node {
    env: Env,
    options: Options,
    files: Files,
    bucket: Bucket,
    writer: LogWriter,
    standing: watch::Sender<Standing>,
    stopped: watch::Sender<bool>,
    backlog: watch::Sender<Backlog>,
    outbox: outbox::Outbox,
    holdings: RwLock<Holdings>,
    grants: grants::Grants,
    alarms: alarms::Alarms,
    pins: Mutex<pins::Pins>,
    compaction: compact::Compaction,
    fold_now: Notify,
    /// The namespaces that adoptions have brought, until they are asked for.
    inherited: watch::Sender<BTreeSet<(Kind, NamespaceId)>>,
}

impl Node {
    fn stop(&self) {
        self.standing.send_modify(|standing| standing.deposed = true);
        self.stopped.send_replace(true);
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

    async fn backlog_until(&self, reached: impl FnMut(&Backlog) -> bool) {
        drop(self.backlog.subscribe().wait_for(reached).await);
    }
}
