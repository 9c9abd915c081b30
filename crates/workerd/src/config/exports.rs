//! The configuration of a process that says what a version exports.

use leasehold_model::version::{Code, Version};
use serde_json::json;

use super::{Config, FUNCTION, Source, Target, Worker, es_module, prepend};

const ENTRYPOINT: &str = "__leasehold_exports";

/// Makes the process answer every request with a description of the code's exports.
pub(super) fn describe(worker: &mut Worker, config: &mut Config, version: &Version) {
    match (&mut worker.source, &version.code) {
        (Source::Modules(modules), Code::Modules(own)) => {
            let [wrapped, own] = [&modules[0], &own[0]].map(|main| json!(format!("./{}", main.name)));
            let main = format!(
                "export * from {wrapped};
                 import * as own from {own};
                 import {{ describe }} from './{ENTRYPOINT}.js';
                 export default own.default ?? {{}};
                 export const {ENTRYPOINT} = describe(own);"
            );
            modules.insert(0, es_module("__leasehold_check.js", main));
            modules.push(es_module(&format!("{ENTRYPOINT}.js"), include_str!("../../glue/exports.js")));
            config.serve(Target::entrypoint(FUNCTION, ENTRYPOINT));
        }
        (Source::ServiceWorker(script), _) => prepend(script, &[include_str!("../../glue/listeners.js")], ""),
        (Source::Modules(_), _) => unreachable!("a script is never turned into modules"),
    }
}
