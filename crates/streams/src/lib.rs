//! Carries bytes and HTTP bodies between connections, and loses none when one side ends early.

mod brake;
mod counted;
mod early;
mod masked;
pub mod pipe;
mod resetting;
mod vouched;
pub mod websocket;

pub use brake::{Brake, Braked, Hold};
pub use counted::{Counted, Counter};
pub use early::{AnswerFirst, drained};
pub use masked::{Masked, unmasked};
pub use resetting::Resetting;
pub use vouched::vouched;

/// Cloudflare allows 128 KB of headers, however many they are.
pub const MOST_HEADERS: usize = 1024;
