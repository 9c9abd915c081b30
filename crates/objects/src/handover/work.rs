//! What an object may be doing besides its calls, and how long each end of a grant waits for that.
//!
//! | Who waits meanwhile | [`Work::Promised`] gets | [`Work::Background`] gets |
//! | --- | --- | --- |
//! | Nobody needs the end: growth, thinning, idleness | As long as it takes | The same |
//! | No call is held yet: a drain, a move, a shortage of memory | [`WORK_PATIENCE`] | The same |
//! | The same, in a [`Departure`](super::Departure) | [`WORK_PATIENCE`] | The same, unless the object is in use |
//! | The same, in a move off a node that is busy | [`WORK_BEFORE_MOVE`] | The same |
//! | Calls are held | As long as the slowest call may | [`CALL_GRACE`](super::CALL_GRACE) |

use std::time::Duration;

use leasehold_runtime::Runtimes;

/// As long as a handler's work gets after its response.
pub const WORK_PATIENCE: Duration = Runtimes::AFTERWORK_TIME;
/// What any move allows, even one that relieves an overloaded node. Its heir starts processes meanwhile.
pub const WORK_BEFORE_MOVE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    #[default]
    None,
    /// Nothing is promised, and the rest can't be seen: in a facet, or under an old compatibility date.
    Unseen,
    /// A timer, a socket or any other I/O. It may never end, so callers are not stalled for it.
    Background,
    /// Something that was lately given to `waitUntil`, or an outbound request with no answer yet.
    Promised,
}

impl Work {
    pub fn is_pending(self) -> bool {
        self >= Self::Background
    }
}
