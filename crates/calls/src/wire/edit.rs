//! Changes to a frame that go beyond its ids. It must be parsed again afterwards.

use super::{Malformed, pointer::Struct};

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

/// Turns the parsed descriptor of one of the receiver's exports into that of one of the sender's.
pub fn export_in_place(frame: &mut [u8], descriptor: usize, export: u32) {
    const SENDER_HOSTED: u64 = 1;
    frame[descriptor..descriptor + 8]
        .copy_from_slice(&(SENDER_HOSTED | u64::from(export) << 32).to_le_bytes());
}
