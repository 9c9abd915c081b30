//! A WebSocket's end doesn't overtake its messages.
//!
//! Each message is a call, and a process takes them one after another. A caller that hangs up cancels whichever
//! calls are still waiting there. So the callee's node keeps the hanging up back until they have been answered.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use crate::{
    line::Progress,
    wire::{self, Message, workerd::START_WEB_SOCKET},
};

/// How long a callee may take over one message. One that never accepted its socket takes none.
const PATIENCE: Duration = Duration::from_secs(30);

/// The messages of one line that its callee has not yet taken.
#[derive(Default)]
pub struct Undelivered {
    is_socket: AtomicBool,
    questions: Mutex<HashSet<u32>>,
    answered: Notify,
}

impl Undelivered {
    pub fn note_callees(&self, frames: &[u8], progress: Progress) {
        if self.is_socket.load(Relaxed) {
            for message in wire::messages(frames) {
                if let Message::Return(answer) = message
                    && self.questions.lock().remove(&answer.answer.value)
                {
                    self.answered.notify_one();
                }
            }
        } else if progress == Progress::Answered {
            self.is_socket.store(wire::call_of(frames, START_WEB_SOCKET).is_ok(), Relaxed);
        }
    }

    /// Notes a caller's messages, up to a frame that must wait for them. Says where that begins, if there is one.
    pub fn note_callers(&self, frames: &[u8]) -> Option<usize> {
        if !self.is_socket.load(Relaxed) {
            return None;
        }
        let (mut questions, mut early) = (self.questions.lock(), 0);
        for frame in wire::frames(frames) {
            match Message::parse(frame) {
                Ok(Message::Call(call)) if !call.no_return => drop(questions.insert(call.question.value)),
                // A caller lets go of its half of the socket before it cancels anything.
                Ok(Message::Release { .. } | Message::Resolve { .. }) if !questions.is_empty() => {
                    return Some(early);
                }
                _ => {}
            }
            early += frame.len();
        }
        None
    }

    pub async fn delivered(&self) {
        while !self.questions.lock().is_empty() {
            if timeout(PATIENCE, self.answered.notified()).await.is_err() {
                self.questions.lock().clear();
            }
        }
    }
}
