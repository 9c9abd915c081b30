//! Expected failures that share no rig with a passing test. Each has a line in docs/known-issues.md.

mod api;
mod disks;
mod moved_store;
mod workers;
