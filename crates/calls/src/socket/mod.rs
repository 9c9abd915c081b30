//! A WebSocket to an object, which may outlive that object's process.
//!
//! ```text
//! caller's process ── entry ── trunk ── owner ── object's process
//!                        └──── trunk ── heir ─── its next one
//! ```
//!
//! The caller's node, the *entry*, is the other party to both processes, so it can replace one and leave the other be. It keeps
//! each message until the object's process has taken it, and sends it again only after [`MOVED`]. `leasehold_objects` decides which
//! sockets may go on. Any other gets a Close with 1012.

mod entry;
mod junction;
mod owner;
mod returns;

use serde::{Deserialize, Serialize};

pub use self::{entry::keep, owner::host, returns::Returns};
use crate::{
    failure::Failure,
    line::Line,
    wire::{
        self,
        socket::{self, Answer, Event},
    },
};

/// An owner's last word on a socket that is on its object's list. No message has run but those that it said were taken.
/// Nodes of neighbouring versions compare the text.
const MOVED: Failure = Failure::permanent("The WebSocket has moved.");
pub const NOT_KEPT: Failure = Failure::permanent("The WebSocket could not follow its object.");

/// Nodes of neighbouring versions exchange it: change nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rejoining {
    pub id: String,
    /// How many of the object's messages the entry has.
    pub received: u64,
}

/// Waits for the answer to an upgrade, and leaves it to be received. A caller that gives up first gets [`Answer::Other`].
async fn peek_answer(caller: &Line, callee: &Line, request: u32, hides_id: bool) -> Result<Answer, Failure> {
    let gives_up =
        |frame: &[u8]| matches!(Event::of(frame, request), Ok(Event::Finished(it, _)) if it == request);
    tokio::select! {
        biased;
        answer = callee.peek(|frames| socket::answer(frames, request, hides_id)) => answer,
        answer = caller.peek(|frames| wire::frames(frames).any(gives_up).then_some(Answer::Other)) => answer,
    }
}
