//! Expected failures that share no rig with a passing test. Each has a line in the README's known issues.

mod api;
mod disks;
mod moved_store;
mod workers;
