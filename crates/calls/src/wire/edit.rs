//! Changes to a frame that go beyond its ids. It must be parsed again afterwards.

use bytes::BytesMut;

use super::{
    Malformed,
    build::{self, Refusal},
    message::{is_exception, tag},
    pointer::Struct,
};
use crate::failure::Failure;

/// workerd sends an error of any size, with its message three times over. But its receiver drops the connection, with
/// all the calls on it, once it has read 64 MiB of one frame, and it reads some parts again.
const MOST_EXCEPTION_BYTES: usize = 16 << 20;
const TOO_LARGE: Failure = Failure::permanent("The call threw an error that is too large to pass on.");

/// What is sent in place of a frame, if that holds an exception which no process could be given.
pub fn shorten_exception(frame: &[u8]) -> Option<BytesMut> {
    let root = (frame.len() > MOST_EXCEPTION_BYTES && is_exception(frame)).then(|| Struct::root(frame))??;
    let (id, mut out) = (root.child(0)?.u32(0), BytesMut::new());
    match root.u16(0) {
        tag::RETURN => build::refusal(&mut out, id, Refusal::Exception(&TOO_LARGE)),
        _ => build::broken_promise(&mut out, id, &TOO_LARGE),
    }
    Some(out)
}

/// Overwrites a field of the frame's `Call` or `Return`.
fn put<const N: usize>(frame: &mut [u8], offset: usize, bytes: [u8; N]) -> Result<(), Malformed> {
    let at = Struct::root(frame).and_then(|root| root.child(0)?.position::<N>(offset)).ok_or(Malformed)?;
    frame[at..at + N].copy_from_slice(&bytes);
    Ok(())
}

/// Has a tail call's results sent to its caller.
pub fn make_plain_call(frame: &mut [u8]) -> Result<(), Malformed> {
    put(frame, 6, [0; 2])
}

/// Makes a `Return` answer another question, whose asker keeps its parameters and must finish it.
pub fn readdress_answer(frame: &mut [u8], question: u32) -> Result<(), Malformed> {
    const KEEP_PARAM_CAPS: u8 = 1;
    put(frame, 0, question.to_le_bytes())?;
    put(frame, 4, [KEEP_PARAM_CAPS])
}

/// Makes the exception in a `Return` or a `Resolve` the answer to a question. The two differ only in their first word.
pub fn answer_with_exception(frame: &mut [u8], question: u32) -> Result<(), Malformed> {
    const KEEP_PARAM_CAPS_AND_EXCEPTION: [u8; 4] = [1, 0, 1, 0];
    put(frame, 0, question.to_le_bytes())?;
    put(frame, 4, KEEP_PARAM_CAPS_AND_EXCEPTION)?;
    let at = Struct::root(frame).and_then(|root| root.position::<2>(0)).ok_or(Malformed)?;
    frame[at..at + 2].copy_from_slice(&tag::RETURN.to_le_bytes());
    Ok(())
}

/// Turns the parsed descriptor of one of the receiver's exports into that of one of the sender's.
pub fn export_in_place(frame: &mut [u8], descriptor: usize, export: u32) {
    const SENDER_HOSTED: u64 = 1;
    frame[descriptor..descriptor + 8]
        .copy_from_slice(&(SENDER_HOSTED | u64::from(export) << 32).to_le_bytes());
}
