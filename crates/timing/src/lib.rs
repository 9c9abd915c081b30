//! Says which phase of a request took its time, and on which node.
//!
//! Nobody knows beforehand which request will be slow, and one that is abandoned sends nothing back. So every node times
//! every [leg](Timer) of every request, and keeps the last few seconds' legs to itself. The entry [samples](sample) requests
//! once they have ended, and then [asks](Sampled::trace) the other nodes for their legs. No request or answer carries a time,
//! and each duration is on one clock.
//!
//! The times are only ever shown, so they come from the system's clock even in the simulation.
//!
//! journal/timers.md has the reasons.

mod breakdown;
mod path;
mod phase;
mod sample;
pub mod saves;
pub mod steps;
#[cfg(test)]
mod tests;
mod timer;
mod trace;

pub use breakdown::{Band, Breakdown, Culprit};
pub use path::{Question, Stretch, answer};
pub use phase::Phase;
pub use sample::{Outcome, Request, Sampled, sample, take_sample};
pub use timer::{Caller, Running, Timer, end, enter, leave_for, run_as, wait_on};
pub use trace::{Part, Round, Trace};
