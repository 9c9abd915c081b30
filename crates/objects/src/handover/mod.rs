//! How an object leaves its process, as decisions with no I/O: facts and the time go in, and actions
//! come out. The node carries the actions out on real processes, and `testing/sim` on modelled ones.
//!
//! ```text
//! a move      a hold ──────┐
//! a deploy     [Departure] ┼──▶ [HandOver], one for each object ──▶ its next home
//! idleness, growth, a crash┘
//!
//! calls are first held ├─ calls and work end ─┤ WORK_LIMIT: cut ├─ revoke, abort ─┤ DEADLINE: kill ─ save, open again ─┤ 15 s
//! ```
//!
//! The waits don't add up: each is a part of the one [`DEADLINE`], which runs from when calls were first held.

mod departure;
mod grace;
mod object;
mod patience;
mod work;

use std::time::{Duration, Instant};

use self::grace::{Grace, Waiting};
pub use self::{
    departure::{Departure, Doing, Step, Trial},
    object::{Action, Activity, Facts, HandOver, MOST_ABORTS, Manner, Task, pause_after},
    patience::Signs,
    work::{WORK_BEFORE_MOVE, WORK_PATIENCE, Work},
};

/// The longest that an object may stall.
pub const LONGEST_STALL: Duration = Duration::from_secs(15);
/// For reaping a process, saving the last commits, and opening the object in its next home.
const REOPENING: Duration = Duration::from_secs(3);
/// A process that has not let go by then is killed.
pub const DEADLINE: Duration = LONGEST_STALL.saturating_sub(REOPENING);
/// Work that has not ended by then is cut, which leaves the rest of the deadline to the process.
pub const WORK_LIMIT: Duration = Duration::from_secs(8);
/// Hand-overs that begin this close together finish their work together.
const TOGETHER: Duration = Duration::from_secs(2);
/// How long calls in flight get to finish, at the least.
pub const CALL_GRACE: Duration = Duration::from_millis(400);

/// Whether a hand-over that cuts work at `limit` lets in a call whose caller is `due` then.
///
/// The earliest hand-over's calls pass every other, so no two wait for each other. A much later one's are held, since they
/// could keep this one busy up to its cut, and have the time to wait for it.
pub fn lets_in(limit: Instant, due: Option<Instant>) -> bool {
    due.is_some_and(|due| due <= limit + TOGETHER)
}
