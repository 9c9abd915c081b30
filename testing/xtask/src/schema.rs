//! Generates the Rust types of workerd's configuration from the schema in the pinned release.

use anyhow::Result;
use leasehold_testbed::{Scratch, tools};
use leasehold_workerd::WORKERD_VERSION;

use crate::checks::{run, with_node24};

pub fn generate() -> Result<()> {
    let scratch = Scratch::default();
    let package = format!("workerd@{WORKERD_VERSION}");
    let install = ["install", "--ignore-scripts", "--omit=optional", "--no-audit", "--prefix", ".", &package];
    run(with_node24("npm")?.args(install).current_dir(&scratch))?;
    let folder = scratch.join("node_modules/workerd");
    let mut compiler = capnpc::CompilerCommand::new();
    let capnp = tools::capnp();
    compiler.capnp_executable(&capnp).import_path(capnp.with_file_name("../include"));
    compiler.src_prefix(&folder).file(folder.join("workerd.capnp"));
    Ok(compiler.output_path("crates/workerd-schema/src").run()?)
}
