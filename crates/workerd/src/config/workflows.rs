//! Puts the driver in `glue/workflows` or `glue/mail` behind the socket of a process, inside the function's own isolate.

use std::sync::LazyLock;

use super::{Config, Extension, FUNCTION, Source, Target, Worker};

/// The modules that the drivers share with their bindings.
pub const WORKFLOW_VALUES: &str = include_str!("../../glue/workflows/values.js");
pub const OUTGOING_MAIL: &str = include_str!("../../glue/mail/outgoing.js");
const TALK: &str = include_str!("../../glue/workflows/talk.js");
/// The name under which other processes take the node's orders, which the glue hides from `ctx.exports`.
pub(super) const ENTRYPOINT: &str = "__leasehold_orders";

pub(super) static MAIL: LazyLock<String> = LazyLock::new(|| {
    let errands = include_str!("../../glue/mail/errands.js");
    let driver =
        joined(&[WORKFLOW_VALUES, TALK, OUTGOING_MAIL, errands, include_str!("../../glue/mail/driver.js")]);
    format!("import {{ passWorkThrough }} from 'leasehold:watching';{driver}")
});

pub(super) static WORKFLOWS: LazyLock<String> = LazyLock::new(|| {
    joined(&[
        WORKFLOW_VALUES,
        TALK,
        include_str!("../../glue/workflows/attempts.js"),
        include_str!("../../glue/workflows/past.js"),
        include_str!("../../glue/workflows/races.js"),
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
pub(super) fn wire(
    worker: &mut Worker,
    config: &mut Config,
    driver: &'static str,
) -> Result<(), super::Unfit> {
    let Source::Modules(modules) = &mut worker.source else { return Err(super::Unfit::NoModules) };
    let name = "leasehold:driver";
    config.extensions.push(Extension { name: name.into(), internal: false, source: driver.into() });
    let export = format!("import {{ driver }} from '{name}'; export const {ENTRYPOINT} = driver(main);");
    modules[0].content = [&modules[0].content, export.as_bytes()].concat().into();
    config.serve(Target::entrypoint(FUNCTION, ENTRYPOINT));
    Ok(())
}
