//! Runs Durable Objects on the node that owns them.
//!
//! A call begins with [`Objects::enter`], which gives a [`Visit`] once the object is *granted* to a
//! runtime process. From there a write travels:
//!
//! ```text
//! workerd ── capture ring ──▶ intake ── Change ──▶ storage ──▶ bucket
//!    └────── reply ─────────▶ gate, which drains the ring and waits for storage ──▶ caller
//! ```
//!
//! | Module | Promise |
//! | --- | --- |
//! | `grant` | An object runs in one process at a time, and leaves it through one hand-over |
//! | `intake` | Every whole commit of a granted object reaches storage, in order |
//! | `gate` | Nothing that follows a commit leaves the node before that commit is saved |
//! | `host` | A process is reaped and its ring drained before its objects run elsewhere |
//! | `admission` | An object's queue of calls is bounded |
//! | `thinning` | A move holds calls only while the objects in use leave |
//! | `lull` | A move doesn't begin while its objects wait on each other |
//! | `patience` | A move kills a process that is stuck, and waits for one that is slow |
//! | `pool` | A busy function gets more processes, and a quiet one has one or none |
//! | `follow` | Deploys, due alarms and failovers take effect with no call to prompt them |

mod admission;
mod follow;
mod gate;
mod grant;
mod host;
mod intake;
mod library;
mod lull;
mod objects;
mod orders;
mod patience;
mod pool;
mod probe;
mod target;
mod thinning;
mod visit;

pub use grant::Busy;
pub use objects::{Objects, Options, StartError};
pub use visit::{Caller, Refusal, Visit};
