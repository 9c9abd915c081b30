//! Scribes: nodes that save many owners' batches in one put, so that a region's puts don't grow with
//! its nodes. "Confirmed" still means "in the bucket".
//!
//! | Module | Job |
//! | --- | --- |
//! | `roster` | An owner picks two scribes, and names their logs in its own |
//! | `courier` | It sends each batch to both, and confirms it on the first receipt |
//! | `scribe` | A scribe writes a shared log, and trims it as owners' own logs catch up |
//! | `witness` | It reports how far those logs go, in case the store loses their last puts |
//! | `format` | The stored and sent bytes |
//!
//! The owner's own log stays the root. It takes the same batches about once a second, and whoever
//! reads it goes on into the shared logs that its last segment names.

pub(super) mod courier;
pub mod format;
pub(super) mod roster;
pub(super) mod scribe;
pub(super) mod witness;
