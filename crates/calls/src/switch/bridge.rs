//! Carries a stream that a process pipes from one line into another, as from one stub's response
//! into another's request.
//!
//! The process sees both ends on one connection, and so tells its peer to join them itself:
//!
//! ```text
//! source    write 7 ─────▶          ┌──────────────────────────────▶ answer to 7
//! process                 write 3, as a tail call; "7 has 3's answer"   ▲   "3 was answered elsewhere"
//! sink                              └──▶ write 3, as a plain call ── answer to 3
//! ```
//!
//! The source may also ask for a substream, whose callback the sink must be able to call. The bridge
//! exports that in the process's name, and turns each message about it into one from the process.
//! The substream itself is handed over only once it has been ended. Until then its source calls it
//! through the process, so that no write overtakes another. It can't be kept back for good: a stream's
//! end is the release of its callback, which every process on the way holds until it has the answer.
//!
//! A process that has not yet resolved the sink passes the same request on as a plain call, and waits for
//! the answer itself. Its callback is lent in the same way, and its answer is kept back for as long.

use bytes::BytesMut;
use foldhash::HashMap;

use super::{ledger::MIRRORED, table::Table};
use crate::{
    failure::Failure,
    wire::{
        self, Cap, Frames, Malformed, Message, Reference,
        build::{self, Refusal},
        workerd,
    },
};

/// A call that the process passed on from one line to another.
#[derive(Default)]
struct Forwarded {
    /// If so, it was sent on as a plain one. Otherwise its answer is for the process.
    was_tail_call: bool,
    /// The far end's question that is to get its answer.
    asker: Option<u32>,
    /// Until it has been passed on.
    answer: Option<BytesMut>,
    is_answered: bool,
    /// Whether the substream that it asked for has been ended.
    is_ended: bool,
}

/// A far end's export that the bridge has passed to another line. The bridge takes over the process's one
/// reference, and lets go of it when neither count is left.
struct Loan {
    in_process: u32,
    on_other_lines: u32,
}

#[derive(Default)]
pub struct Bridge {
    forwarded: HashMap<u32, Forwarded>,
    loans: HashMap<u32, Loan>,
    has_mirrored: bool,
}

impl Bridge {
    /// Looks at a message from the process, and may change it. Returns whether it is to be passed on.
    pub fn admit(
        &mut self,
        table: &mut Table,
        message: &mut Message,
        frame: &mut [u8],
        out: &mut BytesMut,
    ) -> Result<bool, Malformed> {
        match &*message {
            Message::Call(call) if workerd::is_of_stream(call.method) => {
                let line = table.line_of(message);
                let foreign = Vec::from_iter(call.caps.iter().filter_map(|(cap, descriptor)| {
                    match cap {
                        Cap::Receiver(Reference::Export(id)) => (table.line_of_export(id.value))
                            .is_some_and(|holder| Some(holder) != line)
                            .then_some((id.value, *descriptor)),
                        _ => None,
                    }
                }));
                if call.is_tail_call || !foreign.is_empty() {
                    let forwarded = Forwarded { was_tail_call: call.is_tail_call, ..Forwarded::default() };
                    self.forwarded.insert(call.question.value, forwarded);
                }
                for (export, descriptor) in foreign {
                    self.loans
                        .entry(export)
                        .or_insert(Loan { in_process: 1, on_other_lines: 0 })
                        .on_other_lines += 1;
                    self.has_mirrored = true;
                    wire::export_in_place(frame, descriptor, export ^ MIRRORED);
                }
                if call.is_tail_call {
                    wire::make_plain_call(frame)?;
                }
                if let (Reference::Answer(asked), workerd::BODY_END) = (call.target, call.method)
                    && let Some(substream) = self.forwarded.get_mut(&asked.value)
                {
                    (substream.is_ended, self.has_mirrored) = (true, true);
                    substream.pass_answer_on(table, out)?;
                }
                *message = Message::parse(frame)?;
            }
            Message::Return(answer) => {
                let Some(tail_call) = answer.take_from.map(|id| id.value) else { return Ok(true) };
                let Some(forwarded) = self.forwarded.get_mut(&tail_call) else { return Ok(true) };
                forwarded.asker = Some(answer.answer.value);
                forwarded.pass_answer_on(table, out)?;
                return Ok(false);
            }
            Message::Finish { question, .. } => {
                if let Some(forwarded) = self.forwarded.remove(&question.value) {
                    forwarded.give_up(table, out)?;
                }
            }
            Message::Release { export, count } if self.loans.contains_key(&export.value) => {
                self.give_back(table, export.value, *count, |loan| &mut loan.in_process, out)?;
                return Ok(false);
            }
            _ => {}
        }
        Ok(true)
    }

    fn give_back(
        &mut self,
        table: &mut Table,
        export: u32,
        count: u32,
        held: fn(&mut Loan) -> &mut u32,
        out: &mut BytesMut,
    ) -> Result<(), Malformed> {
        let Some(loan) = self.loans.get_mut(&export) else { return Ok(()) };
        *held(loan) = held(loan).saturating_sub(count);
        if (loan.in_process, loan.on_other_lines) != (0, 0) {
            return Ok(());
        }
        self.loans.remove(&export);
        send(table, out, |it| build::release(it, export, 1))
    }

    /// Takes the frames that are the bridge's own out of those for the process, from `start` on.
    pub fn intercept(&mut self, table: &mut Table, out: &mut BytesMut, start: usize) {
        if self.forwarded.is_empty() && !self.has_mirrored {
            return;
        }
        let mut waiting = BytesMut::from(&out[start..]);
        out.truncate(start);
        while !waiting.is_empty() {
            let mut batch = waiting.split();
            let mut frames = Frames(&mut batch);
            while let Ok(Some(frame)) = frames.pop() {
                // One that can't be rewritten was forged, and costs only its own line an answer.
                if self.take(table, frame, &mut waiting) == Ok(false) {
                    out.extend_from_slice(frame);
                }
            }
            table.flush(&mut waiting);
        }
    }

    fn take(&mut self, table: &mut Table, frame: &mut [u8], out: &mut BytesMut) -> Result<bool, Malformed> {
        let message = Message::parse(frame)?;
        if let Message::Return(answer) = &message
            && let Some(forwarded) = self.forwarded.get_mut(&answer.answer.value).filter(|it| !it.is_answered)
        {
            forwarded.is_answered = true;
            if forwarded.was_tail_call {
                build::refusal(out, answer.answer.value, Refusal::SentElsewhere);
            }
            forwarded.answer = Some(frame[..].into());
            return forwarded.pass_answer_on(table, out).map(|()| true);
        }
        let mirrored = message.flipped(MIRRORED);
        let line = table.line_of(&mirrored);
        if line.is_none() && !(MIRRORED..2 * MIRRORED).contains(&message.subject().value) {
            self.take_back(&message, frame);
            return Ok(false);
        }
        if let Message::Release { export, count } = mirrored
            && self.loans.contains_key(&export.value)
        {
            return self
                .give_back(table, export.value, count, |loan| &mut loan.on_other_lines, out)
                .map(|()| true);
        }
        // No callback resolves to a capability of its caller's, and the process must not get the echo.
        if !matches!(message, Message::Disembargo { .. }) {
            mirrored.rewrite(frame)?;
            table.receive(line, false, &mirrored, frame, out)?;
        }
        Ok(true)
    }

    /// A sink that pipes its request into its response passes a callback back to the process, which knows it
    /// only as the source's.
    fn take_back(&mut self, message: &Message, frame: &mut [u8]) {
        for (cap, descriptor) in message.caps() {
            if let Cap::Receiver(Reference::Export(id)) = cap
                && let Some(loan) = self.loans.get_mut(&(id.value ^ MIRRORED))
            {
                loan.in_process += 1;
                wire::export_in_place(frame, *descriptor, id.value ^ MIRRORED);
            }
        }
    }
}

impl Forwarded {
    /// Does nothing until the answer and its asker are both known.
    fn pass_answer_on(&mut self, table: &mut Table, out: &mut BytesMut) -> Result<(), Malformed> {
        let Some(answer) = &mut self.answer else { return Ok(()) };
        let message = Message::parse(answer)?;
        if !message.caps().is_empty() && !self.is_ended {
            return Ok(());
        }
        if !self.was_tail_call {
            out.extend_from_slice(answer);
            self.answer = None;
            return Ok(());
        }
        let Some(asker) = self.asker else { return Ok(()) };
        message.flipped(MIRRORED).rewrite(answer)?;
        wire::readdress_answer(answer, asker)?;
        send(table, out, |it| it.extend_from_slice(answer))?;
        (self.asker, self.answer) = (None, None);
        Ok(())
    }

    fn give_up(mut self, table: &mut Table, out: &mut BytesMut) -> Result<(), Malformed> {
        if !self.was_tail_call {
            // The process can't use the question's id again until it has the answer.
            self.is_ended = true;
            return self.pass_answer_on(table, out);
        }
        for answer in wire::messages(&self.answer.unwrap_or_default()) {
            for (cap, _) in answer.caps() {
                if let Cap::Sender { export, .. } = cap {
                    send(table, out, |it| build::release(it, export.value, 1))?;
                }
            }
        }
        let Some(asker) = self.asker else { return Ok(()) };
        send(table, out, |it| build::refusal(it, asker, Refusal::Exception(&Failure::LOST)))
    }
}

/// Sends a message in the process's name.
fn send(table: &mut Table, out: &mut BytesMut, write: impl FnOnce(&mut BytesMut)) -> Result<(), Malformed> {
    let mut frame = BytesMut::new();
    write(&mut frame);
    let message = Message::parse(&frame)?;
    table.receive(table.line_of(&message), false, &message, &mut frame, out)
}
