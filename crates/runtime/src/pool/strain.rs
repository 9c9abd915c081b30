//! What a process's objects have left of the two things that they share: a JavaScript heap, and a thread.

use super::runner::Runner;
use crate::Process;

/// The part of its heap from which a process is *filled*, and takes no more objects. Its own may still grow, and a
/// reading includes garbage, which V8 lets come to half of what is free.
pub const FILLED: f32 = 0.5;

/// It comes from a tenant's process, so it may be anything.
#[derive(Clone, Copy, Default)]
pub struct Strain {
    /// What the function's modules take in any process.
    pub first_heap_bytes: u64,
    pub heap_bytes: u64,
    pub is_in_long_turn: bool,
}

impl Runner {
    pub fn watch_strain(&self, read: impl Fn() -> Strain + Send + Sync + 'static) {
        _ = self.strain.set(Box::new(read));
    }

    fn strain(&self) -> Strain {
        self.strain.get().map(|read| read()).unwrap_or_default()
    }

    pub(super) fn heap_limit_bytes(&self) -> u64 {
        self.started().map(Process::life).map_or(0, |life| life.heap_bytes)
    }

    /// How much of the heap that was free for objects is in use, as a rule from 0 to 1. Sockets and databases lie outside
    /// the heap, so it is no less than the process's share of its own limit.
    pub fn heap_share(&self) -> f32 {
        let Strain { first_heap_bytes: first, heap_bytes, .. } = self.strain();
        let free = self.heap_limit_bytes().saturating_sub(first).max(1);
        let of_process = self.started().map_or(0.0, |process| process.life().memory_share());
        of_process.max(heap_bytes.saturating_sub(first) as f32 / free as f32)
    }

    /// An empty one has only garbage, or what its function would put in any process.
    pub(super) fn is_filled(&self) -> bool {
        self.seats() > 0 && self.heap_share() >= FILLED
    }

    pub fn is_in_long_turn(&self) -> bool {
        self.strain().is_in_long_turn
    }
}
