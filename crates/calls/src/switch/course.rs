//! Tells when nobody can notice the rest of a call.
//!
//! A call is *plain* if it passes no stub, stream of its own or disposer, and opens no socket. Once such a call has its
//! answer, the messages that are left only free memory, so they can wait long for the process's next call.

use super::ledger::End;
use crate::wire::{Message, values, workerd};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    Unasked,
    /// `question` is the id that the far end knows.
    Asked {
        by: End,
        question: u32,
        is_rpc: bool,
    },
    Answered {
        by: End,
    },
    /// Its end may run code, stop code or close a stream.
    Watched,
}

impl Course {
    /// `message` has the ids that the far end knows.
    pub fn follow(&mut self, from: End, message: &Message, frame: &[u8]) {
        *self = match (*self, message) {
            (_, Message::Call(call)) if workerd::opens_event(call.method) => return,
            (Self::Unasked, Message::Call(call)) => {
                let is_rpc = call.method == workerd::JS_RPC_CALL;
                let is_served_fetch = call.method == workerd::HTTP_REQUEST && from == End::Far;
                if is_served_fetch || is_rpc && values::is_only_data(frame) {
                    Self::Asked { by: from, question: call.question.value, is_rpc }
                } else {
                    Self::Watched
                }
            }
            (Self::Asked { is_rpc: false, .. }, Message::Call(call))
                if [workerd::START_RESPONSE, workerd::BODY_WRITE, workerd::BODY_END]
                    .contains(&call.method) =>
            {
                return;
            }
            (_, Message::Call(_)) => Self::Watched,
            (Self::Asked { by, question, is_rpc }, Message::Return(answer))
                if by != from && answer.answer.value == question =>
            {
                if !is_rpc || values::is_only_data(frame) { Self::Answered { by } } else { Self::Watched }
            }
            _ => return,
        };
    }

    pub fn is_answered(self) -> bool {
        matches!(self, Self::Answered { .. })
    }
}
