//! A WebSocket to an object, which may outlive that object's process.
//!
//! ```text
//! caller's process, ── entry ── trunk ── owner ── object's process
//! or its client           └──── trunk ── heir ─── its next one
//! ```
//!
//! The caller's node, the *entry*, is the other party to both processes, so it can replace one and leave the other be. It keeps
//! each message until the object's process has taken it, and sends it again only after [`MOVED`]. `leasehold_objects` decides which
//! sockets may go on. Any other gets a Close with 1012.
//!
//! A broadcast leaves its object once, on the [feed], and is [spread] to the entries beside the sockets' own lines.

mod audience;
mod batch;
mod early;
mod entry;
mod far;
mod feed;
mod junction;
mod owner;
mod parcel;
mod returns;
mod spread;
mod waking;

use std::time::Duration;

use leasehold_runtime::TICKET_HEADER;
use serde::{Deserialize, Serialize};

pub use self::{
    entry::keep,
    owner::host,
    returns::Returns,
    spread::{Outlet, Spread, Tray},
};
use crate::{
    backlog::Backlog,
    failure::Failure,
    line::{Line, Opening},
    pipe::pipe,
    wire::{
        self,
        socket::{self, Answer, Event},
    },
};

/// An owner's last word on a socket that is on its object's list. No message has run but those that it said were taken.
/// Nodes of neighbouring versions compare the text.
const MOVED: Failure = Failure::permanent("The WebSocket has moved.");
pub const NOT_KEPT: Failure = Failure::permanent("The WebSocket could not follow its object.");

const BEHIND: Failure = Failure::permanent("The client is too far behind with its reading.");

const SERVICE_RESTART: u16 = 1012;
/// How long one end may take over a message once the other has left. One that never accepted its socket takes none.
const DELIVERY_PATIENCE: Duration = Duration::from_secs(30);
/// Twice the longest that an object may stall, since a crowd returns in turns.
const REJOIN_PATIENCE: Duration = Duration::from_secs(30);
/// An object that is overloaded is asked again, well before it gives its sockets up.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(250);

/// Nodes of neighbouring versions exchange it: change nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rejoining {
    pub id: String,
    /// How many of the object's messages the entry has.
    pub received: u64,
    /// Whether it is the owner's own call, which is to reach the process now.
    #[serde(skip)]
    pub is_due: bool,
}

/// A call that joins the socket `id`, as if it had come on a line. The other end of that must be kept.
async fn opening(id: &str, backlog: &Backlog) -> Result<(Line, Line, Opening), Failure> {
    let (line, sender) = pipe(backlog, None);
    sender.send(&mut socket::rejoin(id)).await;
    let first = line.receive_opening().await?;
    Ok((line, sender, first))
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

/// A handler can't tell whether it was a client or a service binding that asked it for a WebSocket.
pub async fn hide_ticket(caller: &Line, callee: &Line, request: u32) {
    if let Ok(Answer::Socket(_)) = peek_answer(caller, callee, request, false).await {
        _ = callee.peek(|frames| Some(socket::take_header(frames, TICKET_HEADER.as_str()))).await;
    }
}
