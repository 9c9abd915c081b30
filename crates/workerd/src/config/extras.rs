//! Rate limits, Analytics Engine and the bindings that we lack, all of which `glue/extras.js` makes.

use leasehold_model::version::{Binding, Version};
use serde_json::json;

use super::{Config, Extension, Source, Value, Worker, prepend};

const MODULE: &str = "leasehold:extras";
const GLUE: &str = include_str!("../../glue/extras.js");
const FOR_MODULES: &str = "import workers from 'cloudflare-internal:workers'; keepAliveWith(workers);";
/// Any event's `waitUntil` serves the request that is running.
const FOR_SCRIPTS: &str = "globalThis.addEventListener('fetch', keepAliveWith, { once: true });";

pub(super) fn wire(worker: &mut Worker, config: &mut Config, version: &Version) {
    let (mut statements, before) = (String::new(), worker.bindings.len());
    for (position, (name, binding)) in version.bindings.iter().enumerate() {
        let mut node = || Value::Service(config.channel(&position.to_string()));
        let (function, argument, value) = match binding {
            Binding::RateLimit { .. } => ("rateLimit", "node", node()),
            Binding::Analytics { .. } => ("analytics", "node", node()),
            Binding::Missing { kind } => {
                let message = format!("Leasehold does not support the binding {name:?}, of type {kind:?}.");
                ("missing", "message", Value::Text(message))
            }
            _ => continue,
        };
        let value = match worker.source {
            Source::Modules(_) => Value::Wrapped {
                module: MODULE.into(),
                entrypoint: Some(function.into()),
                inner: vec![(argument.into(), value)],
            },
            // A script can't have wrapped bindings, so it wraps its own.
            Source::ServiceWorker(_) => {
                let global = format!("globalThis[{}]", json!(name));
                statements += &format!("{global} = {function}({{ {argument}: {global} }});");
                value
            }
        };
        worker.bindings.push((name.clone(), value));
    }
    match &mut worker.source {
        _ if worker.bindings.len() == before => {}
        Source::Modules(_) => {
            let source = format!("{GLUE}{FOR_MODULES}").into();
            config.extensions.push(Extension { name: MODULE.into(), internal: true, source });
        }
        Source::ServiceWorker(script) => prepend(script, &[GLUE], &format!("{FOR_SCRIPTS}{statements}")),
    }
}
