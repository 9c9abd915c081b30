//! A cluster of many machines, with its load. One file lists the machines, and each command works out its
//! own part from that, so the machines need not talk.

mod locate;
mod machines;
mod record;
mod report;
mod serve;
mod table;
mod watch;

pub(crate) use locate::locate;
pub use locate::{Dependency, LongStall};
pub use machines::{Machine, Machines, Role};
pub use record::{Action, Fault, Plan, Record, Second, Step};
pub use report::Phases;
pub use serve::Serve;
pub use table::Table;
pub use watch::{Loss, Watched, now, watch};
