//! Carries bytes and HTTP bodies between connections, and loses none when one side ends early.

mod early;
pub mod pipe;

pub use early::{AnswerFirst, drained};

/// Cloudflare allows 128 KB of headers, however many they are.
pub const MOST_HEADERS: usize = 1024;
