//! Targets for `cargo xtask fuzz`. Each lies beside the private parsers that it runs.

pub use crate::{
    ai::fuzz as ai,
    cache::fuzz as cache,
    cron::fuzz as cron,
    email::fuzz as email,
    hyperdrive::{fuzz_mysql as mysql, fuzz_postgres as postgres},
    kv::fuzz as kv,
    queue::fuzz as queue,
    r2::{fuzz as r2, fuzz_chunks as s3_chunks, fuzz_s3 as s3},
    workflow::fuzz as retention,
};

/// An upload's metadata, with every service's bindings.
pub fn metadata(input: &[u8]) {
    leasehold_api::fuzz::metadata(crate::offers(), input);
}
