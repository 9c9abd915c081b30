//! The messages that the node writes itself. Each function appends one frame.

use bytes::{BufMut, BytesMut};

use super::{message::tag, pointer::WORD};
use crate::failure::{Failure, Severity};

const KEEP_PARAM_CAPS: u64 = 1 << 32;

/// A frame of one segment, being appended to a buffer. Its length is filled in on drop.
pub struct Builder<'a> {
    out: &'a mut BytesMut,
    start: usize,
}

/// A pointer that has been allocated and is still null.
#[derive(Clone, Copy)]
pub struct Slot(usize);

impl<'a> Builder<'a> {
    /// Starts a message of the given kind, and returns the place for its body.
    fn new(out: &'a mut BytesMut, kind: u16) -> (Self, Slot) {
        let start = out.len();
        out.put_bytes(0, 2 * WORD);
        let mut builder = Self { out, start };
        let [body] = builder.structure(Slot(start + WORD), &[kind.into()]);
        (builder, body)
    }

    /// Points `slot` at the end of the buffer.
    fn point(&mut self, slot: Slot, kind: u64, size: u64) {
        let offset = (self.out.len() - slot.0) / WORD - 1;
        let pointer = (offset as u64) << 2 | kind | size << 32;
        self.out[slot.0..slot.0 + WORD].copy_from_slice(&pointer.to_le_bytes());
    }

    pub fn structure<const POINTERS: usize>(&mut self, slot: Slot, data: &[u64]) -> [Slot; POINTERS] {
        self.point(slot, 0, data.len() as u64 | (POINTERS as u64) << 16);
        data.iter().for_each(|word| self.out.put_u64_le(*word));
        self.slots()
    }

    pub fn text(&mut self, slot: Slot, text: &str) {
        self.point(slot, 1, 2 | (text.len() as u64 + 1) << 3);
        self.out.put_slice(text.as_bytes());
        self.out.put_bytes(0, WORD - text.len() % WORD);
    }

    pub fn bytes(&mut self, slot: Slot, bytes: &[u8]) {
        self.point(slot, 1, 2 | (bytes.len() as u64) << 3);
        self.out.put_slice(bytes);
        self.out.put_bytes(0, bytes.len().next_multiple_of(WORD) - bytes.len());
    }

    /// A list of one struct, which has one word of data.
    pub fn single<const POINTERS: usize>(&mut self, slot: Slot, data: u64) -> [Slot; POINTERS] {
        self.point(slot, 1, 7 | (1 + POINTERS as u64) << 3);
        self.out.put_u64_le(1 << 2 | 1 << 32 | (POINTERS as u64) << 48);
        self.out.put_u64_le(data);
        self.slots()
    }

    /// A list of structs, each with the same data and one pointer.
    pub fn list(&mut self, slot: Slot, data: &[u64], count: usize) -> impl Iterator<Item = Slot> + use<> {
        let words = data.len() + 1;
        self.point(slot, 1, 7 | ((count * words) as u64) << 3);
        self.out.put_u64_le((count as u64) << 2 | (data.len() as u64) << 32 | 1 << 48);
        let first = self.out.len() + data.len() * WORD;
        for _ in 0..count {
            data.iter().chain(&[0]).for_each(|word| self.out.put_u64_le(*word));
        }
        (0..count).map(move |index| Slot(first + index * words * WORD))
    }

    /// Points `slot` at the first entry in its payload's table.
    pub fn first_capability(&mut self, slot: Slot) {
        self.out[slot.0] = 3;
    }

    fn slots<const POINTERS: usize>(&mut self) -> [Slot; POINTERS] {
        let first = self.out.len();
        self.out.put_bytes(0, POINTERS * WORD);
        std::array::from_fn(|index| Slot(first + index * WORD))
    }

    fn exception(&mut self, slot: Slot, failure: &Failure) {
        let kind: u64 = match failure.severity {
            Severity::Failed => 0,
            Severity::Overloaded => 1,
            Severity::Retryable => 2,
        };
        let [reason, _trace] = self.structure(slot, &[kind << 32]);
        // The prefixes are how workerd knows that an object was reset, and that the text may be shown to JavaScript.
        let broken = if failure.is_reset() { "broken.dropped; " } else { "" };
        self.text(reason, &format!("{broken}jsg.Error: {}", failure.message));
    }

    /// Exports one capability in a payload's table.
    pub fn export(&mut self, table: Slot, export: u32) {
        self.single::<1>(table, 1 | u64::from(export) << 32);
    }

    /// The same for one that a [`broken_promise`] may follow.
    pub fn export_promise(&mut self, table: Slot, export: u32) {
        self.single::<1>(table, 2 | u64::from(export) << 32);
    }
}

impl Drop for Builder<'_> {
    fn drop(&mut self) {
        let words = ((self.out.len() - self.start) / WORD - 1) as u32;
        self.out[self.start + 4..self.start + WORD].copy_from_slice(&words.to_le_bytes());
    }
}

/// What a call that the node writes is addressed to: as a rule, part of an earlier answer.
#[derive(Clone, Copy)]
pub enum Pipelined {
    /// The capability that a `Bootstrap` asked for.
    Bootstrap(u32),
    /// The first result of a call.
    Result(u32),
    /// One of its receiver's exports.
    Export(u32),
}

/// Starts a call that is only there to be pipelined on, so that no `Return` comes back.
/// Returns the places for its parameters and their capabilities.
pub fn call(out: &mut BytesMut, id: u32, target: Pipelined, method: (u64, u16)) -> (Builder<'_>, [Slot; 2]) {
    const ONLY_PROMISE_PIPELINE: u64 = 1 << 2;
    start_call(out, id, target, method, ONLY_PROMISE_PIPELINE)
}

/// As [`call`], but for one that is answered.
pub fn question(
    out: &mut BytesMut,
    id: u32,
    target: Pipelined,
    method: (u64, u16),
) -> (Builder<'_>, [Slot; 2]) {
    start_call(out, id, target, method, 0)
}

/// As [`question`], but for one whose answer will not be pipelined on.
pub fn final_question(
    out: &mut BytesMut,
    id: u32,
    target: Pipelined,
    method: (u64, u16),
) -> (Builder<'_>, [Slot; 2]) {
    const NO_PROMISE_PIPELINING: u64 = 1 << 1;
    start_call(out, id, target, method, NO_PROMISE_PIPELINING)
}

fn start_call(
    out: &mut BytesMut,
    question: u32,
    target: Pipelined,
    (interface, method): (u64, u16),
    flags: u64,
) -> (Builder<'_>, [Slot; 2]) {
    let (mut builder, body) = Builder::new(out, tag::CALL);
    let data = [u64::from(question) | u64::from(method) << 32, interface, flags];
    let [target_slot, payload, _third_party] = builder.structure(body, &data);
    match target {
        Pipelined::Export(export) => _ = builder.structure::<1>(target_slot, &[export.into()]),
        Pipelined::Bootstrap(earlier) | Pipelined::Result(earlier) => {
            let [promised] = builder.structure(target_slot, &[1 << 32]);
            let [transform] = builder.structure(promised, &[earlier.into()]);
            if let Pipelined::Result(_) = target {
                const GET_FIRST_POINTER: u64 = 1;
                builder.single::<0>(transform, GET_FIRST_POINTER);
            }
        }
    }
    let slots = builder.structure(payload, &[]);
    (builder, slots)
}

pub fn bootstrap(out: &mut BytesMut, question: u32) {
    let (mut builder, body) = Builder::new(out, tag::BOOTSTRAP);
    let [_] = builder.structure(body, &[question.into()]);
}

/// Starts an answer that needs no `Finish`, and releases the question's capabilities.
/// Returns the places for its results and their capabilities.
pub fn result(out: &mut BytesMut, question: u32) -> (Builder<'_>, [Slot; 2]) {
    const NO_FINISH_NEEDED: u64 = 1 << 33;
    start_result(out, question, NO_FINISH_NEEDED)
}

/// As [`result`], but for one that has capabilities, and keeps its question's.
pub fn lasting_result(out: &mut BytesMut, question: u32) -> (Builder<'_>, [Slot; 2]) {
    start_result(out, question, KEEP_PARAM_CAPS)
}

fn start_result(out: &mut BytesMut, question: u32, flags: u64) -> (Builder<'_>, [Slot; 2]) {
    let (mut builder, body) = Builder::new(out, tag::RETURN);
    let [payload] = builder.structure(body, &[u64::from(question) | flags, 0]);
    let slots = builder.structure(payload, &[]);
    (builder, slots)
}

pub fn empty_result(out: &mut BytesMut, question: u32) {
    drop(result(out, question));
}

/// How the node answers a question in its callee's stead.
#[derive(Clone, Copy)]
pub enum Refusal<'a> {
    Exception(&'a Failure),
    Cancelled,
    /// The only answer that a tail call may get. Any other makes workerd drop the connection.
    SentElsewhere,
}

impl<'a> Refusal<'a> {
    pub fn of(is_tail_call: bool, failure: &'a Failure) -> Self {
        if is_tail_call { Self::SentElsewhere } else { Self::Exception(failure) }
    }
}

/// It releases none of the question's capabilities.
pub fn refusal(out: &mut BytesMut, question: u32, refusal: Refusal) {
    let (mut builder, body) = Builder::new(out, tag::RETURN);
    let outcome: u64 = match refusal {
        Refusal::Exception(_) => 1,
        Refusal::Cancelled => 2,
        Refusal::SentElsewhere => 3,
    };
    let [slot] = builder.structure(body, &[u64::from(question) | KEEP_PARAM_CAPS | outcome << 48, 0]);
    if let Refusal::Exception(failure) = refusal {
        builder.exception(slot, failure);
    }
}

pub fn finish(out: &mut BytesMut, question: u32, release_results: bool) {
    const NO_EARLY_CANCELLATION_WORKAROUND: u64 = 1 << 33;
    let (mut builder, body) = Builder::new(out, tag::FINISH);
    let flags = u64::from(!release_results) << 32 | NO_EARLY_CANCELLATION_WORKAROUND;
    let [] = builder.structure(body, &[u64::from(question) | flags]);
}

pub fn broken_promise(out: &mut BytesMut, promise: u32, failure: &Failure) {
    let (mut builder, body) = Builder::new(out, tag::RESOLVE);
    let [slot] = builder.structure(body, &[u64::from(promise) | 1 << 32]);
    builder.exception(slot, failure);
}

pub fn release(out: &mut BytesMut, export: u32, count: u32) {
    let (mut builder, body) = Builder::new(out, tag::RELEASE);
    let [] = builder.structure(body, &[u64::from(export) | u64::from(count) << 32]);
}

/// Lifts an embargo. The receiver looks at its number alone.
pub fn embargo_echo(out: &mut BytesMut, embargo: u32) {
    let (mut builder, body) = Builder::new(out, tag::DISEMBARGO);
    let [target] = builder.structure(body, &[u64::from(embargo) | 1 << 32]);
    let [_] = builder.structure(target, &[0]);
}
