//! Puts `glue/dispatcher.js` behind the socket of a process, and `glue/verdicts.js` into its function's isolate.

use super::{Config, Extension, FUNCTION, Source, Target, Value, Worker, prepend, workflows::ENTRYPOINT};

const DISPATCHER: &str = include_str!("../../glue/dispatcher.js");
const VERDICTS: &str = include_str!("../../glue/verdicts.js");
const WATCHING: &str = include_str!("../../glue/calls/watching.js");

/// It must follow the wiring of calls and of afterwork, which add the entry module and what this imports.
pub(super) fn wire(worker: &mut Worker, config: &mut Config) {
    let mut bindings = vec![("FUNCTION", Value::Service(Target::service(FUNCTION)))];
    match &mut worker.source {
        Source::Modules(modules) => {
            let name = "leasehold:verdicts";
            let source = format!("{VERDICTS} export default {{ queue: watchVerdicts }};").into();
            config.extensions.push(Extension { name: name.into(), internal: false, source });
            let export = format!("export {{ default as {ENTRYPOINT} }} from '{name}';");
            modules[0].content = [export.as_bytes(), &modules[0].content].concat().into();
            bindings.push(("VERDICTS", Value::Service(Target::entrypoint(FUNCTION, ENTRYPOINT))));
        }
        Source::ServiceWorker(script) => prepend(script, &[WATCHING, VERDICTS], "listenBeforeScript();"),
    }
    let dispatcher = config.add_glue("dispatcher", DISPATCHER, bindings);
    config.serve(dispatcher);
}
