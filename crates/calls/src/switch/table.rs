//! The lines of one connection to a process. No I/O happens here.

use std::sync::Arc;

use bytes::BytesMut;
use foldhash::HashMap;
use leasehold_runtime::{Buffers, Download, EventCount};
use smallvec::SmallVec;

use super::{
    course::Course,
    ledger::{End, Index, Ledger, Stray, bounce},
};
use crate::{
    backlog::Backlog,
    failure::Failure,
    line::{Inbox, LineId, Progress},
    wire::{
        Frames, Malformed, Message, Reference, build,
        workerd::{self, Recipient},
    },
};

/// Calls in progress and open WebSockets on one connection. More are refused.
const MAX_LINES: usize = 1 << 17;
/// Open questions and live stubs of one call. A call with more fails as overloaded.
const MAX_ENTRIES: usize = 1 << 16;
/// The question with which a switch asks a process for its debug port.
pub const DEBUG_PORT: u32 = 0;

struct Entry {
    ledger: Ledger,
    course: Course,
    inbox: Arc<Inbox>,
    /// Present if the process is the callee.
    event: Option<Event>,
}

impl Entry {
    /// All that the caller of a plain call exports is a means to answer it.
    fn is_over(&self) -> bool {
        match self.course {
            Course::Answered { by } => self.ledger.has_only_exports_of(by),
            _ => self.ledger.entries() == 0,
        }
    }
}

/// The questions that start an event, by the steps in [`workerd`].
struct Event {
    /// Steps 2 and 3, which the switch asked itself. The far end can't name them.
    own: [u32; 2],
    opening: Step,
    delivery: Step,
    download: Download,
}

/// Step 4 or 5. The far end uses an id again once it has its answer.
#[derive(PartialEq)]
enum Step {
    Expected,
    Asked(u32),
    Answered,
}

impl Event {
    /// Follows a message to the far end. Returns the progress that it shows, or `None` for the
    /// answer to step 4, which nobody waits for and which can travel with whatever follows it.
    fn follow(&mut self, message: &Message) -> Option<Progress> {
        Some(match message {
            Message::Call(call) if call.method == workerd::START_WEB_SOCKET => Progress::Answered,
            Message::Call(call) if call.method == workerd::START_RESPONSE => Progress::Responding,
            Message::Return(answer) if self.delivery == Step::Asked(answer.answer.value) => {
                self.delivery = Step::Answered;
                Progress::Answered
            }
            Message::Return(answer) if self.opening == Step::Asked(answer.answer.value) => {
                self.opening = Step::Answered;
                return (!matches!(self.delivery, Step::Asked(_))).then_some(Progress::Running);
            }
            _ => Progress::Running,
        })
    }
}

/// Whether dropping this stray message would leave a question unanswered for good. It happens when
/// a tail call leaves its line, and is not on a stream, which the bridge would carry.
fn strands_a_question(stray: &Message) -> bool {
    matches!(stray, Message::Return(answer) if answer.take_from.is_some())
}

#[derive(Default)]
pub struct Table {
    /// For the watchdog: what starts a caller's code, and what a callee holds for its answers.
    pub events: EventCount,
    pub buffers: Buffers,
    /// Whether an object's event may end long after its answer. A tail would show that.
    pub events_may_end_late: bool,
    /// Set when something is queued for a call that is not both plain and answered.
    pub is_awaited: bool,
    lines: HashMap<LineId, Entry>,
    index: Index,
    backlog: Backlog,
    last_line: LineId,
    /// Lines that have something new since the last [`Self::flush`].
    touched: SmallVec<[LineId; 4]>,
    is_disconnected: bool,
}

impl Table {
    pub fn new(backlog: Backlog) -> Self {
        Self { backlog, ..Self::default() }
    }

    /// Opens a line on which the process is the caller.
    pub fn open(&mut self) -> Result<(LineId, Arc<Inbox>), Failure> {
        if self.is_disconnected {
            return Err(Failure::LOST);
        }
        if self.lines.len() >= MAX_LINES {
            return Err(Failure::BACKLOG);
        }
        self.last_line += 1;
        let inbox = Inbox::new(&self.backlog);
        let entry =
            Entry { ledger: Ledger::default(), course: Course::Unasked, inbox: inbox.clone(), event: None };
        self.lines.insert(self.last_line, entry);
        Ok((self.last_line, inbox))
    }

    /// Opens a line whose first call goes to a new event of `recipient`.
    pub fn open_event(
        &mut self,
        recipient: Recipient,
        cf: Option<&str>,
        out: &mut BytesMut,
    ) -> Result<(LineId, Arc<Inbox>), Failure> {
        let (line, inbox) = self.open()?;
        // Line 0 doesn't exist, so no message is ever routed by these aliases.
        let own @ [stub, event] = [(); 2].map(|()| self.index.alias(0, 0));
        workerd::get_stub(out, stub, DEBUG_PORT, recipient);
        workerd::start_event(out, event, stub, cf);
        if let Some(entry) = self.lines.get_mut(&line) {
            let download = Download::default();
            entry.event = Some(Event { own, opening: Step::Expected, delivery: Step::Expected, download });
            // The end of an entrypoint's event cancels whatever it has not given to `waitUntil`.
            if !(self.events_may_end_late && matches!(recipient, Recipient::Object { .. })) {
                entry.course = Course::Watched;
            }
        }
        Ok((line, inbox))
    }

    pub fn line_of(&self, message: &Message) -> Option<LineId> {
        self.index.line_of(message)
    }

    /// The line whose far end exports this to the process.
    pub fn line_of_export(&self, alias: u32) -> Option<LineId> {
        self.index.line_of_alias(alias)
    }

    /// Passes a message from the process to its line. `is_first` marks the call that opens it.
    pub fn receive(
        &mut self,
        line: Option<LineId>,
        is_first: bool,
        original: &Message,
        frame: &mut [u8],
        out: &mut BytesMut,
    ) -> Result<(), Malformed> {
        let Some((line, entry)) = line.and_then(|line| Some((line, self.lines.get_mut(&line)?))) else {
            bounce(original, out);
            return Ok(());
        };
        let mut message = original.clone();
        let mut posting = entry.ledger.posting(line, &mut self.index, End::Process);
        let posted = match &mut message {
            Message::Call(call) if is_first => posting.ask(call),
            message => posting.post(message),
        };
        if let Err(Stray) = posted {
            bounce(original, out);
            if strands_a_question(original) {
                self.close(line, &Failure::LOST, out);
            }
            return Ok(());
        }
        if message != *original {
            message.rewrite(frame)?;
        }
        entry.course.follow(End::Process, &message, frame);
        if let (Message::Call(call), Some(event)) = (&message, &mut entry.event)
            && call.method == workerd::BODY_WRITE
        {
            event.download.add(frame.len(), &self.buffers);
        }
        let progress = entry.event.as_mut().map_or(Some(Progress::Running), |event| event.follow(&message));
        if let Err(failure) = entry.inbox.push(frame, progress.unwrap_or_default()) {
            self.close(line, &failure, out);
        } else if progress.is_some() && self.touched.last() != Some(&line) {
            self.touched.push(line);
        }
        Ok(())
    }

    /// Wakes the lines that [`Self::receive`] gave something to.
    pub fn flush(&mut self, out: &mut BytesMut) {
        for line in std::mem::take(&mut self.touched) {
            if let Some(entry) = self.lines.get(&line) {
                entry.inbox.wake();
            }
            self.close_if_due(line, out);
        }
    }

    /// Passes a line's frames from the far end to the process.
    pub fn send(&mut self, line: LineId, frames: &mut [u8], out: &mut BytesMut) {
        match self.try_send(line, Frames(frames), out) {
            Ok(()) => self.close_if_due(line, out),
            Err(failure) => self.close(line, &failure, out),
        }
    }

    fn try_send(&mut self, line: LineId, mut frames: Frames, out: &mut BytesMut) -> Result<(), Failure> {
        let Some(entry) = self.lines.get_mut(&line) else { return Ok(()) };
        while let Some(frame) = frames.pop()? {
            let original = Message::parse(frame)?;
            let mut message = original.clone();
            let mut posting = entry.ledger.posting(line, &mut self.index, End::Far);
            let posted = match (&mut message, &mut entry.event) {
                (
                    Message::Call(call),
                    Some(Event { own: [_, event], opening: opening @ Step::Expected, .. }),
                ) => {
                    let (Reference::Answer(target), true) =
                        (&mut call.target, workerd::opens_event(call.method))
                    else {
                        return Err(Malformed.into());
                    };
                    target.value = *event;
                    *opening = Step::Asked(call.question.value);
                    posting.ask(call)
                }
                (Message::Call(call), Some(Event { delivery: delivery @ Step::Expected, .. }))
                    if workerd::delivers_event(call.method) =>
                {
                    *delivery = Step::Asked(call.question.value);
                    posting.post(&mut message)
                }
                (message, _) => posting.post(message),
            };
            if let Err(Stray) = posted {
                if strands_a_question(&original) {
                    return Err(Failure::LOST);
                }
                let mut reply = BytesMut::new();
                bounce(&original, &mut reply);
                if !reply.is_empty() {
                    entry.inbox.push(&reply, Progress::Running)?;
                    entry.inbox.wake();
                }
                continue;
            }
            if matches!(&message, Message::Call(call) if workerd::starts_code(call.method)) {
                self.events.add();
            }
            entry.course.follow(End::Far, &original, frame);
            self.is_awaited |= !entry.course.is_answered();
            message.rewrite(frame)?;
            out.extend_from_slice(frame);
        }
        Ok(())
    }

    fn close_if_due(&mut self, line: LineId, out: &mut BytesMut) {
        match self.lines.get(&line) {
            Some(entry) if entry.is_over() => self.close(line, &Failure::LOST, out),
            Some(entry) if entry.ledger.entries() >= MAX_ENTRIES => self.close(line, &Failure::BACKLOG, out),
            _ => {}
        }
    }

    pub fn close(&mut self, line: LineId, failure: &Failure, out: &mut BytesMut) {
        let Some(entry) = self.lines.remove(&line) else { return };
        self.is_awaited |= !entry.course.is_answered();
        entry.ledger.close(line, &mut self.index, failure, out);
        for question in entry.event.into_iter().flat_map(|event| event.own).rev() {
            build::finish(out, question, true);
            self.index.forget_alias(question);
        }
        entry.inbox.end(failure.clone());
    }

    /// Ends every line, since the process is gone.
    pub fn disconnect(&mut self) {
        self.is_disconnected = true;
        self.lines.drain().for_each(|(_, entry)| entry.inbox.end(Failure::LOST));
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.index.is_empty()
    }
}
