//! A cluster of many machines, with its load. One file lists the machines, and each command works out its
//! own part from that, so the machines need not talk.

mod locate;
mod machines;
mod report;
mod serve;
mod watch;

pub(crate) use locate::locate;
pub use locate::{Dependency, LongStall};
pub use machines::{Machine, Machines, Role};
pub use report::Phases;
pub use serve::Serve;
pub use watch::{Loss, Watched, watch};
