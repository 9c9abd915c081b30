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
//! | `grant` | An object runs in one process at a time. A large one has its own, and keeps its files for the next. It may stay behind a move |
//! | `handover` | It leaves that process in one way and by one deadline, whatever the reason |
//! | `guests` | Its hibernatable WebSockets go with it, unless a message could be lost or repeated |
//! | `intake` | Every whole commit of a granted object reaches storage, in order |
//! | `gate` | Nothing that follows a commit leaves the node before that commit is saved |
//! | `host` | A process is reaped and its ring drained before its objects run elsewhere |
//! | `pace` | A busy process's queue stands in the node, so its objects' work and hand-overs wait behind no crowd |
//! | `queue` | A busy object's calls take turns with its neighbours', and those that nobody waits for are dropped |
//! | `waiting` | Calls that stay open keep no other kind of call out |
//! | `relief`, `apart` | Objects that share a process neither fill its heap between them, nor keep waiting for one of them |
//! | `room` | Objects stay within the memory budget |
//! | `thinning` | Below format 5, a move holds calls only while the objects in use leave |
//! | `doors` | Below format 5, no object leaves in a move while another's work may still call it |
//! | `suspects` | An alarm that ends its process is given up, and its neighbours' alarms are not |
//! | `bookmarks` | An object that has asked to go back does so before it runs again, on whichever node |
//! | `follow` | Deploys, due alarms and failovers take effect with no call to prompt them |

mod apart;
mod bookmarks;
mod disk_shares;
mod doors;
mod follow;
mod gate;
mod grant;
mod guests;
pub mod handover;
mod host;
mod hosts;
mod intake;
mod library;
mod objects;
mod orders;
mod pace;
mod probe;
mod queue;
mod relief;
mod room;
mod suspects;
mod target;
mod thinning;
mod timers;
mod visit;
mod waiting;

pub use bookmarks::Promised;
pub use grant::Busy;
pub use guests::{Company, Delivery, Guest, Tally, Wire};
pub use objects::{Objects, Options, StartError};
pub use pace::Connection;
pub use visit::{Caller, Knock, Refusal, Turn, TurnedAway, Visit};
pub use waiting::Waiting;
