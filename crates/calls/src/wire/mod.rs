//! As much of Cap'n Proto RPC as a relay needs: where messages start and end, which table entries
//! each one names, and the few messages that the node writes itself.
//!
//! Payloads are never decoded or copied piece by piece. A message is passed on as the bytes that
//! workerd wrote, with only its ids and the tokens of stubs changed, so errors keep their details and values of
//! types that we have never heard of arrive whole. Every byte is tenant input.

pub mod build;
mod edit;
pub mod http;
mod message;
mod pointer;
pub mod socket;
pub mod values;
pub mod workerd;

pub use edit::{
    answer_with_exception, export_in_place, make_plain_call, readdress_answer, shorten_exception,
};
pub use message::{
    Call, Cap, Id, Message, Reference, Return, call_of, cancels_event, is_exception, messages, only_tidy_up,
};
pub use pointer::{Frames, frame_length, frames};

/// Bytes that are not a message that workerd would send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed Cap'n Proto message")]
pub struct Malformed;

#[cfg(test)]
mod tests;
