//! How an object leaves its process, as decisions with no I/O: facts and the time go in, and actions
//! come out. The node carries the actions out on real processes, and `testing/sim` on modelled ones.
//!
//! ```text
//! a move      a hold ──────┐
//! a deploy    [Retirement] ┼──▶ [HandOver], one for each object ──▶ its next home
//! idleness, growth, a crash┘
//!
//! calls are first held ├─ hold ─┼─ grace ─┼─ revoke, abort ─┤ DEADLINE: kill ─ save, open again ─┤ 15 s
//! ```
//!
//! The waits don't add up: each is a part of the one [`DEADLINE`], which runs from when calls were first held.

mod grace;
mod object;
mod patience;
mod retirement;
mod work;

use std::time::Duration;

pub use self::{
    grace::{Grace, Waiting},
    object::{Action, Facts, HandOver, MOST_ABORTS, Task, pause_after},
    patience::Signs,
    retirement::{Remaining, Retirement, Step},
    work::{WORK_BEFORE_MOVE, WORK_PATIENCE, Work},
};

/// The longest that an object may stall.
pub const LONGEST_STALL: Duration = Duration::from_secs(15);
/// For reaping a process, saving the last commits, and opening the object in its next home.
const REOPENING: Duration = Duration::from_secs(3);
/// A process that has not let go by then is killed.
pub const DEADLINE: Duration = LONGEST_STALL.saturating_sub(REOPENING);
/// How long calls in flight get to finish, at the least.
pub const CALL_GRACE: Duration = Duration::from_millis(400);
