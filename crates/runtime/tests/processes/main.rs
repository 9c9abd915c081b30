//! The runtime crate against the real workerd.

mod afterwork;
mod bench;
mod code;
mod delay;
mod evictions;
mod gate;
mod limits;
mod outbound;
mod pool;
mod sandbox;
mod stubs;
mod tail;
mod wakes;
