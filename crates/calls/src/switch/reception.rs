//! Turns what a calling process sends into lines, each with the address of its stub.
//!
//! The process believes that it is talking to a debug port or an `external` service. The node
//! plays that part for steps 1 to 3 of [`workerd`], and does so by never answering: the process
//! pipelines on its questions for as long as it needs them, and then cancels them. So a stub that
//! is made and never used costs no other node anything, and leaves nothing behind.

use std::sync::Arc;

use bytes::BytesMut;
use foldhash::HashMap;

use super::table::Table;
use crate::{
    address::Address,
    failure::Failure,
    line::{Inbox, LineId},
    wire::{Call, Malformed, Message, Reference, build, workerd},
};

/// Stubs and events that one connection may hold at once. Past it the connection is closed.
const MAX_ROOTS: usize = 1 << 20;

/// A call that is complete enough to be routed.
pub struct Arrival {
    pub address: Result<Address, Failure>,
    /// `request.cf` as JSON.
    pub cf: Option<String>,
    pub is_fetch: bool,
}

/// An unanswered question of steps 1 to 3.
struct Root {
    step: Step,
    owes_return: bool,
}

enum Step {
    Bootstrap,
    Stub(Result<Address, Failure>),
    Event(Event),
}

struct Event {
    /// Absent if the address comes with the call, as the first name of its method path.
    address: Option<Result<Address, Failure>>,
    cf: Option<String>,
}

/// A line that has had step 4 and waits for step 5.
struct Opened {
    event: Event,
    opening: u32,
    inbox: Arc<Inbox>,
}

#[derive(Default)]
pub struct Reception {
    roots: HashMap<u32, Root>,
    opened: HashMap<LineId, Opened>,
    arrivals: Vec<(LineId, Arc<Inbox>, Arrival)>,
}

impl Reception {
    pub(super) fn arrivals(&mut self) -> impl Iterator<Item = (LineId, Arc<Inbox>, Arrival)> {
        self.arrivals.drain(..)
    }

    pub(super) fn admit(
        &mut self,
        table: &mut Table,
        message: &Message,
        frame: &mut [u8],
        out: &mut BytesMut,
    ) -> Result<(), Malformed> {
        if let Some(line) = table.line_of(message) {
            let is_abandoned = self.watch_opened(line, message, frame)?;
            table.receive(Some(line), false, message, frame, out)?;
            if is_abandoned {
                table.close(line, &Failure::LOST, out);
            }
            return Ok(());
        }
        match message {
            Message::Bootstrap { question } => {
                self.add_root(question.value, Root { step: Step::Bootstrap, owes_return: true })
            }
            Message::Finish { question, .. } => {
                if self.roots.remove(&question.value).is_some_and(|root| root.owes_return) {
                    build::refusal(out, question.value, build::Refusal::Cancelled);
                }
                Ok(())
            }
            Message::Call(call @ Call { target: Reference::Answer(root), .. })
                if self.roots.contains_key(&root.value) =>
            {
                match self.next_step(root.value, call, frame)? {
                    Step::Event(event) if workerd::opens_event(call.method) => {
                        let line = table.open().ok().map(|(line, inbox)| {
                            self.opened.insert(line, Opened { event, opening: call.question.value, inbox });
                            line
                        });
                        table.receive(line, true, message, frame, out)
                    }
                    step => self.add_root(call.question.value, Root { step, owes_return: !call.no_return }),
                }
            }
            _ => table.receive(None, false, message, frame, out),
        }
    }

    fn add_root(&mut self, question: u32, root: Root) -> Result<(), Malformed> {
        self.roots.insert(question, root);
        (self.roots.len() <= MAX_ROOTS).then_some(()).ok_or(Malformed)
    }

    /// What a call on a root leads to.
    fn next_step(&mut self, root: u32, call: &Call, frame: &[u8]) -> Result<Step, Malformed> {
        let start = |address| {
            let cf = Some(workerd::first_text(frame)?).filter(|cf| !cf.is_empty());
            Ok(Step::Event(Event { address, cf: cf.map(str::to_owned) }))
        };
        match (&mut self.roots.get_mut(&root).ok_or(Malformed)?.step, call.method) {
            (Step::Bootstrap, workerd::GET_ENTRYPOINT) => Ok(Step::Stub(workerd::first_text(frame)?.parse())),
            (Step::Bootstrap, workerd::START_EVENT) => start(None),
            (Step::Stub(address), workerd::START_EVENT) => {
                start(Some(address.as_mut().map(Address::next_call).map_err(|it| it.clone())))
            }
            (Step::Event(event), method) if workerd::opens_event(method) => {
                Ok(Step::Event(Event { address: event.address.take(), cf: event.cf.take() }))
            }
            _ => Err(Malformed),
        }
    }

    /// Looks out for step 5. Returns true if the caller gave up before it, as it does when its
    /// arguments can't be serialized.
    fn watch_opened(&mut self, line: LineId, message: &Message, frame: &mut [u8]) -> Result<bool, Malformed> {
        let Some(opened) = self.opened.get(&line) else { return Ok(false) };
        match message {
            Message::Finish { question, .. } if question.value == opened.opening => {
                self.opened.remove(&line);
                Ok(true)
            }
            Message::Call(call) if workerd::delivers_event(call.method) => {
                let Opened { event, inbox, .. } = self.opened.remove(&line).ok_or(Malformed)?;
                let address = match event.address {
                    Some(address) => address,
                    None => workerd::pop_method_path(frame, str::parse)?,
                };
                let is_fetch = call.method != workerd::JS_RPC_CALL;
                self.arrivals.push((line, inbox, Arrival { address, cf: event.cf, is_fetch }));
                Ok(false)
            }
            _ => Ok(false),
        }
    }
}
