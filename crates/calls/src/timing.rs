//! When a call on another node's object was answered. A trunk doesn't say, and the call's end may come much later.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use leasehold_timing::Timer;

use crate::{
    line::{Line, Tap},
    wire::{self, Message, workerd},
};

struct Answer {
    timer: Timer,
    question: Option<u32>,
    has_come: AtomicBool,
}

/// Ends this task's leg when `owner` receives the answer to the call that began with `first`.
pub fn end_at_answer(owner: &Line, first: &[u8]) {
    let Some(timer) = Timer::current() else { return };
    let question = wire::messages(first).find_map(|message| match message {
        Message::Call(call) if workerd::delivers_event(call.method) => Some(call.question.value),
        _ => None,
    });
    owner.tap(Arc::new(Answer { timer, question, has_come: false.into() }));
}

impl Tap for Answer {
    fn see(&self, frame: &[u8]) -> bool {
        let is_answer = || match Message::parse(frame) {
            Ok(Message::Call(call)) => {
                [workerd::START_RESPONSE, workerd::START_WEB_SOCKET].contains(&call.method)
            }
            Ok(Message::Return(answer)) => Some(answer.answer.value) == self.question,
            _ => false,
        };
        if !self.has_come.load(Relaxed) && is_answer() {
            self.has_come.store(true, Relaxed);
            self.timer.end();
        }
        true
    }
}
