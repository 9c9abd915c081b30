//! Puts the driver in `glue/workflows` behind the socket of a process that runs workflows.

use std::sync::LazyLock;

use super::{Config, Extension, FUNCTION, Source, Target, Worker};

/// The module that the driver shares with the binding.
pub const WORKFLOW_VALUES: &str = include_str!("../../glue/workflows/values.js");
/// The name under which other processes take the node's orders, which the glue hides from `ctx.exports`.
const ENTRYPOINT: &str = "__leasehold_orders";

static DRIVER: LazyLock<String> = LazyLock::new(|| {
    joined(&[
        WORKFLOW_VALUES,
        include_str!("../../glue/workflows/talk.js"),
        include_str!("../../glue/workflows/attempts.js"),
        include_str!("../../glue/workflows/past.js"),
        include_str!("../../glue/workflows/steps.js"),
        include_str!("../../glue/workflows/driver.js"),
    ])
});

/// Makes one module of several, each of which imports only from workerd and from those before it.
pub fn joined(modules: &[&str]) -> String {
    let lines = modules.iter().flat_map(|module| module.split_inclusive('\n'));
    lines.filter(|line| !line.starts_with("import ") || line.contains("\"node-internal:")).collect()
}

/// It must follow the call path's wiring, which adds the entry module.
pub(super) fn wire(worker: &mut Worker, config: &mut Config) -> Result<(), super::Unfit> {
    let Source::Modules(modules) = &mut worker.source else { return Err(super::Unfit::NoModules) };
    let name = "leasehold:workflows";
    config.extensions.push(Extension { name: name.into(), internal: false, source: DRIVER.as_str().into() });
    let export = format!("import {{ driver }} from '{name}'; export const {ENTRYPOINT} = driver(main);");
    modules[0].content = [&modules[0].content, export.as_bytes()].concat().into();
    config.serve(Target::entrypoint(FUNCTION, ENTRYPOINT));
    Ok(())
}
