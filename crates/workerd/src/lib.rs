//! Stock workerd as we run it: the pinned program, and each process's configuration.
//!
//! The JavaScript in `glue/` goes into that configuration, around the tenant's code.

pub mod config;
pub mod kernel;
pub mod program;
mod tools;

pub use tools::{InstallError, Tools, WORKERD_VERSION, WRANGLER_VERSION, quiet_wrangler};
