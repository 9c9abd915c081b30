//! Targets for `cargo xtask fuzz`. Each lies beside the private parsers that it runs.

pub use crate::{
    cache::fuzz as cache, cron::fuzz as cron, kv::fuzz as kv, queue::fuzz as queue, r2::fuzz as r2,
};
