//! Sees every change that stock workerd makes to an object's files, before anything that follows
//! the change can leave the process.
//!
//! [`LIBRARY`] is preloaded into workerd (its source is in `preload/`). It publishes [`Record`]s
//! in shared memory, which the node reads through a [`Ring`]. So a node that reads bytes from the
//! process and *then* drains the ring has seen every commit that those bytes can depend on.

#[doc(hidden)]
pub mod fuzz;
mod record;
#[allow(unsafe_code)]
mod ring;
mod symbols;
mod wire;

pub use record::{Edit, Event, FileId, Page, Record};
pub use ring::{Answer, Answerer, Doorbell, Malformed, Noticeboard, Ring};
pub use symbols::locate_functions;
pub use wire::{FILES_FAILED, LOST_TURN, ON_DEMAND_BYTES};

/// The shared library to preload. It expects [`Ring::new`]'s descriptors as numbers 3 and 4, and
/// [`locate_functions`]'s variable.
pub const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/capture.so"));

const _: () = assert!(wire::MEMORY_FD == 3 && wire::DOORBELL_FD == 4);
