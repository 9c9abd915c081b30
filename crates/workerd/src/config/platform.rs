//! The bindings that services answer, and those that we lack.

use std::collections::BTreeMap;

use leasehold_model::{
    service::Settings,
    version::{Binding, Version},
};
use serde_json::json;

use super::{Config, Extension, Source, Target, Value, Worker, prepend};

/// How a process makes a service's binding.
#[derive(Clone, Copy)]
pub enum Wiring {
    /// workerd has one of its own.
    Native(fn(Target, &Settings) -> Value),
    /// The source of a module that exports `make({ node }, waitUntil)`. A service-worker script gets
    /// it on its first line, so it imports nothing, and its comments have lines to themselves.
    Glue(&'static str),
    /// The same, but it gets workerd's `loader` of Workers in place of a channel to the service.
    Loader(&'static str),
    /// It gives stubs, so the call path makes it. Its channel carries only their requests for assets.
    Stubs,
}

impl Value {
    /// A binding that one of workerd's internal modules makes out of a `fetcher`, as D1's is.
    pub fn fetching(module: &str, node: Target) -> Self {
        let inner = vec![("fetcher".into(), Self::Service(node))];
        Self::Wrapped { module: module.into(), entrypoint: None, inner }
    }
}

/// Finds a binding's wiring by its type.
pub type Wirings = fn(&str) -> Option<Wiring>;

const MISSING: &str = include_str!("../../glue/missing.js");
const FOR_MODULES: &str = "import workers from 'cloudflare-internal:workers';
    export default (inner) => make(inner, (work) => workers.waitUntil(work));";
/// Any event's `waitUntil` serves the request that is running.
const FOR_SCRIPTS: &str = "let event; \
    globalThis.addEventListener('fetch', (first) => { event = first; }, { once: true }); \
    const waitUntil = (work) => event?.waitUntil(work);";

pub(super) fn wire(worker: &mut Worker, config: &mut Config, version: &Version, wirings: Wirings) {
    // By their glue: each one's name, and the name and value of its argument.
    let mut made = BTreeMap::<_, Vec<_>>::new();
    for (position, (name, binding)) in version.bindings.iter().enumerate() {
        let mut node = || config.channel(&position.to_string());
        let missing = |kind| {
            let message = format!("Leasehold does not support the binding {name:?}, of type {kind:?}.");
            (MISSING, "message", Value::Text(message))
        };
        let (glue, argument, value) = match binding {
            Binding::Platform(binding) => match wirings(&binding.r#type) {
                Some(Wiring::Native(make)) => {
                    worker.bindings.push((name.clone(), make(node(), &binding.settings)));
                    continue;
                }
                Some(Wiring::Glue(glue)) => (glue, "node", Value::Service(node())),
                Some(Wiring::Loader(glue)) => {
                    worker.loads_code = true;
                    (glue, "loader", Value::Loader { memory_mb: worker.memory_mb })
                }
                Some(Wiring::Stubs) => {
                    config.channel_with(&position.to_string(), true);
                    continue;
                }
                None => missing(&binding.r#type),
            },
            Binding::Missing { kind } => missing(kind),
            _ => continue,
        };
        made.entry(glue).or_default().push((name, argument, value));
    }
    for (number, (glue, bindings)) in made.into_iter().enumerate() {
        match &mut worker.source {
            Source::Modules(_) => {
                let module = format!("leasehold:binding-{number}");
                worker.bindings.extend(bindings.into_iter().map(|(name, argument, value)| {
                    let inner = vec![(argument.into(), value)];
                    (name.clone(), Value::Wrapped { module: module.clone(), entrypoint: None, inner })
                }));
                let source = format!("{glue}{FOR_MODULES}").into();
                config.extensions.push(Extension { name: module, internal: true, source });
            }
            // A script can't have wrapped bindings, so it wraps its own.
            Source::ServiceWorker(script) => {
                let mut statements = FOR_SCRIPTS.to_owned();
                for (name, argument, value) in bindings {
                    let global = format!("globalThis[{}]", json!(name));
                    statements += &format!("{global} = make({{ {argument}: {global} }}, waitUntil);");
                    worker.bindings.push((name.clone(), value));
                }
                prepend(script, &[glue], &statements);
            }
        }
    }
}
