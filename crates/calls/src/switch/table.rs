//! The lines of one connection to a process. No I/O happens here.

use std::sync::Arc;

use bytes::BytesMut;
use foldhash::HashMap;
use leasehold_runtime::{Buffers, EventCount};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::{
    course::Course,
    event::{Event, Start, Step},
    ledger::{End, Index, Ledger, Stray, bounce},
    sessions::{News, Purpose, Sessions, Way},
};
use crate::{
    backlog::Backlog,
    failure::Failure,
    line::{Inbox, LineId, Progress},
    wire::{
        self, Frames, Malformed, Message, Reference, build,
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
    /// Why the far end has left, if that was once the call had its whole answer. The table then sees it to its end.
    left: Option<Failure>,
}

impl Entry {
    /// All that the caller of a plain call exports is a means to answer it.
    fn is_over(&self) -> bool {
        match (&self.event, self.course) {
            (Some(event), _) if self.left.is_some() => event.delivery == Step::Answered,
            (Some(event), _) if event.loan().is_some() => false,
            (_, Course::Answered { by }) => self.ledger.has_only_exports_of(by),
            _ => self.ledger.entries() == 0 || self.left.is_some(),
        }
    }

    /// Whether the process has made a plain call, and no longer wants its answer.
    fn is_taken_back(&self) -> bool {
        matches!(self.course, Course::Asked { by: End::Process, .. })
            && self.ledger.has_only_exports_of(End::Process)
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
    /// Whether a callee's events are traced. Each call then needs one of its own, which ends with it.
    pub has_spans: bool,
    /// Set when something is queued for a call that is not both plain and answered.
    pub is_awaited: bool,
    /// Set when something is queued for a line whose far end may be waiting for more.
    pub is_for_open_line: bool,
    /// Whether the callers are objects. Until one's call has ended it seems to have pending work, which a move waits for.
    pub has_calling_objects: bool,
    /// Set when all that is queued is the word that a whole response was taken.
    pub only_acknowledges: bool,
    pub sessions: Sessions,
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
        let (ledger, course) = (Ledger::default(), Course::Unasked);
        let entry = Entry { ledger, course, inbox: inbox.clone(), event: None, left: None };
        self.lines.insert(self.last_line, entry);
        Ok((self.last_line, inbox))
    }

    /// Opens a line whose first call goes to an event of `recipient`. That is a new one, unless the call has a `purpose`.
    pub fn open_event(
        &mut self,
        recipient: Recipient,
        cf: Option<&str>,
        purpose: Option<Purpose>,
        out: &mut BytesMut,
    ) -> Result<(LineId, Arc<Inbox>), Failure> {
        let (line, inbox) = self.open()?;
        let object = if let Recipient::Object { id, .. } = recipient { Some(id) } else { None };
        // The end of an entrypoint's event cancels whatever it has not given to `waitUntil`.
        let may_end_late = object.is_some() && !self.has_spans;
        let way =
            purpose.filter(|_| may_end_late).map(|it| (self.sessions.lend(it, line, Instant::now()), it));
        let start = if let Some((Way::Kept(session), _)) = way {
            metrics::counter!("leasehold_calls_in_kept_sessions_total").increment(1);
            Start::Lent(Some(session))
        } else {
            let own @ [stub, event] = [(); 2].map(|()| self.index.own_question());
            workerd::get_stub(out, stub, DEBUG_PORT, recipient);
            workerd::start_event(out, event, stub, cf);
            object.inspect(|object| self.sessions.note_event(*object, line, purpose.is_some()));
            if let Some((Way::New, purpose)) = way {
                let session = self.index.own_question();
                workerd::open_session(out, session, event);
                self.sessions.add(session, own, purpose, line);
                Start::Lent(Some(session))
            } else {
                Start::Own(own)
            }
        };
        if let Some(entry) = self.lines.get_mut(&line) {
            entry.event = Some(Event::new(object, start));
            if !may_end_late {
                entry.course = Course::Watched;
            }
        }
        Ok((line, inbox))
    }

    /// One question stands for the whole event. A `fetch` gives out no stubs, and its other questions are about its body.
    pub fn owes_answer(&self, line: LineId) -> bool {
        self.lines.get(&line).is_some_and(|entry| {
            entry.event.as_ref().is_some_and(|event| !event.is_fetch)
                && entry.ledger.unanswered(End::Far).count() > 1
        })
    }

    /// The lines that were opened after the last that a callee's process has written about.
    pub fn unstarted(&self) -> usize {
        (self.last_line - self.sessions.heard()) as usize
    }

    /// Ends the spare sessions that have not been used after `then`, and says whether there were any.
    pub fn expire_sessions(&mut self, then: Instant, out: &mut BytesMut) -> bool {
        let before = out.len();
        self.sessions.expire(then, &mut self.index, out);
        out.len() > before
    }

    /// Passes on a message from a process that is the callee on all lines.
    pub fn receive_from_callee(
        &mut self,
        message: &Message,
        frame: &mut [u8],
        out: &mut BytesMut,
    ) -> Result<(), Malformed> {
        let line = self.line_of(message);
        match self.sessions.hear(line, message, frame, &mut self.index, out) {
            News::Other => self.receive(line, false, message, frame, out),
            News::Opened => Ok(()),
            News::Broken(line) => self.break_session(line, frame, out),
        }
    }

    /// The far end then fails the call's stubs and streams with this exception, as if its own session had broken.
    fn break_session(&mut self, line: LineId, frame: &mut [u8], out: &mut BytesMut) -> Result<(), Malformed> {
        let Some((opening, _)) = self.lines.get(&line).and_then(|entry| entry.event.as_ref()?.loan()) else {
            return Ok(());
        };
        wire::answer_with_exception(frame, opening)?;
        match self.end_loan(line, frame, out) {
            Ok(()) => self.touched.push(line),
            Err(failure) => self.close(line, &failure, out),
        }
        Ok(())
    }

    /// Takes a line's session back, and answers the far end's question that it stood in for.
    fn end_loan(&mut self, line: LineId, answer: &[u8], out: &mut BytesMut) -> Result<(), Failure> {
        let Some(Entry { event: Some(event), course, inbox, .. }) = self.lines.get_mut(&line) else {
            return Ok(());
        };
        let Some((_, session)) = event.loan() else { return Ok(()) };
        (event.start, event.opening) = (Start::Lent(None), Step::Answered);
        self.is_awaited |= !course.is_answered();
        self.sessions.take_back(session, course.is_answered(), &mut self.index, out);
        inbox.push(answer, Progress::Running).inspect(|()| inbox.wake())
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
        let progress = entry.event.as_mut().map_or(Some(Progress::Running), |it| it.follow(&message, frame));
        // It may tell of a reset, and the caller may try again before the object's sessions are heard to break.
        if let Some(object) = entry.event.as_ref().and_then(|event| event.object)
            && wire::is_exception(frame)
        {
            self.sessions.forget(object, &mut self.index, out);
        }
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
                if entry.is_taken_back() {
                    entry.inbox.take_back();
                }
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
        self.is_for_open_line |= self.lines.get(&line).is_some_and(|entry| entry.left.is_none());
    }

    fn try_send(&mut self, line: LineId, mut frames: Frames, out: &mut BytesMut) -> Result<(), Failure> {
        while let Some(frame) = frames.pop()? {
            let Some(entry) = self.lines.get_mut(&line) else { return Ok(()) };
            let original = Message::parse(frame)?;
            let loan =
                entry.event.as_ref().and_then(Event::loan).filter(|(it, _)| *it == original.subject().value);
            let mut message = original.clone();
            let mut posting = entry.ledger.posting(line, &mut self.index, End::Far);
            let posted = match (&mut message, &mut entry.event) {
                (Message::Call(call), Some(Event { start, opening: opening @ Step::Expected, .. })) => {
                    let (Reference::Answer(target), true) =
                        (&mut call.target, workerd::opens_event(call.method))
                    else {
                        return Err(Malformed.into());
                    };
                    *opening = Step::Asked(call.question.value);
                    let Start::Own([_, event]) = *start else { continue };
                    target.value = event;
                    posting.ask(call)
                }
                (Message::Call(call), Some(Event { delivery, .. })) => {
                    if *delivery == Step::Expected && workerd::delivers_event(call.method) {
                        *delivery = Step::Asked(call.question.value);
                    }
                    if let (Reference::Answer(target), Some((_, session))) = (&mut call.target, loan) {
                        target.value = session;
                        posting.ask(call)
                    } else {
                        posting.post(&mut message)
                    }
                }
                (Message::Finish { question, .. }, _) if loan.is_some() => {
                    let mut answer = BytesMut::new();
                    build::refusal(&mut answer, question.value, build::Refusal::Cancelled);
                    self.end_loan(line, &answer, out)?;
                    continue;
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
            Some(entry) if entry.is_over() => {
                self.close(line, &entry.left.clone().unwrap_or(Failure::LOST), out)
            }
            Some(entry) if entry.ledger.entries() >= MAX_ENTRIES => self.close(line, &Failure::BACKLOG, out),
            _ => {}
        }
    }

    /// The far end has left. If the call has its whole answer by then, the process is not told that it failed.
    pub fn hang_up(&mut self, line: LineId, failure: &Failure, out: &mut BytesMut) {
        let Some(entry) = self.lines.get_mut(&line) else { return };
        entry.left = Some(failure.clone());
        match &entry.event {
            // A caller ends its session once it has the result. Ending it sooner could revoke that on its way.
            None if entry.course.is_answered() => {}
            Some(event) if event.has_responded => {
                let mut answers = BytesMut::new();
                entry.ledger.unanswered(End::Process).for_each(|it| build::empty_result(&mut answers, it));
                self.only_acknowledges = entry.course != Course::Watched;
                self.send(line, &mut answers, out);
            }
            _ => self.close(line, failure, out),
        }
    }

    pub fn close(&mut self, line: LineId, failure: &Failure, out: &mut BytesMut) {
        let Some(entry) = self.lines.remove(&line) else { return };
        self.is_awaited |= !entry.course.is_answered();
        entry.ledger.close(line, &mut self.index, failure, out);
        match entry.event.map(|event| event.start) {
            Some(Start::Own(own)) => self.index.finish(&own, out),
            Some(Start::Lent(Some(session))) => self.sessions.take_back(session, false, &mut self.index, out),
            Some(Start::Lent(None)) | None => {}
        }
        entry.inbox.end(failure.clone());
    }

    /// Ends every line, since the process is gone.
    pub fn disconnect(&mut self) {
        (self.is_disconnected, self.sessions) = (true, Sessions::default());
        self.lines.drain().for_each(|(_, entry)| entry.inbox.end(Failure::LOST));
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.index.is_empty()
    }
}
