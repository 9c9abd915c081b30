//! Lays a [`Config`] out as `workerd.capnp` says.
//!
//! `capnp compile -ocapnp workerd.capnp` prints the positions and union tags used here. Cap'n Proto
//! never moves a field, so they hold for every later workerd.

use leasehold_model::version::{Module, ModuleKind};

use super::{
    CF_HEADER,
    tree::{Config, Extension, External, Namespace, Service, Source, Storage, Target, Value, Worker},
    wire::Pointee,
};

/// `HttpOptions.style`: the request line carries the whole URL.
const PROXY_STYLE: u64 = 1;

impl Config {
    /// The bytes that `workerd serve --binary` reads.
    pub fn encode(&self) -> Vec<u8> {
        let addresses: Vec<_> = self.sockets.iter().map(|(name, _)| format!("unix:{name}")).collect();
        let sockets = self.sockets.iter().zip(&addresses).map(|((name, to), address)| {
            let http = Pointee::of(PROXY_STYLE, [(1, Pointee::text(CF_HEADER))]);
            Pointee::of(
                0,
                [(0, Pointee::text(name)), (1, Pointee::text(address)), (2, http), (4, target(to))],
            )
        });
        let extensions = vec![Pointee::of(0, [(0, Pointee::list(&self.extensions, extension))])];
        let structured_logging = Pointee::of(1, []);
        let fields = [
            (0, Pointee::list(&self.services, service)),
            (1, Pointee::Structs(sockets.collect())),
            (3, Pointee::Structs(extensions)),
            (5, structured_logging),
        ];
        Pointee::of(0, fields).message()
    }
}

/// The many structs that are a name and then a union.
fn named<'a>(name: &'a str, (tag, value): (u64, Pointee<'a>)) -> Pointee<'a> {
    Pointee::of(tag, [(0, Pointee::text(name)), (1, value)])
}

fn optional_text(text: &Option<String>) -> Pointee<'_> {
    Pointee::optional(text, |text| Pointee::text(text))
}

fn extension(extension: &Extension) -> Pointee<'_> {
    named(&extension.name, (extension.internal.into(), Pointee::Text(&extension.source)))
}

fn service((name, service): &(String, Service)) -> Pointee<'_> {
    let writable = 1;
    let kind = match service {
        Service::Worker(it) => (1, worker(it)),
        Service::NoNetwork => (2, Pointee::of(0, [(0, Pointee::Texts(&[]))])),
        Service::External(it) => (3, external(it)),
        Service::Disk(path) => (4, Pointee::of(writable, [(0, Pointee::text(path))])),
    };
    named(name, kind)
}

fn external(external: &External) -> Pointee<'_> {
    let headers = Pointee::list(&external.headers, |(name, value)| named(name, (0, Pointee::text(value))));
    // The node reads the options of an outbound `fetch`, to say which it can't honour, and a cache's key.
    let has_cf =
        external.headers.iter().any(|(_, channel)| [super::OUTBOUND, super::CACHE].contains(&&**channel));
    let cf = Pointee::optional(if has_cf { &Some(CF_HEADER) } else { &None }, |name| Pointee::text(name));
    let http =
        Pointee::of(PROXY_STYLE, [(1, cf), (2, headers), (4, optional_text(&external.capnp_connect_host))]);
    named(&external.address, (0, http))
}

fn target(target: &Target) -> Pointee<'_> {
    let Target { service, entrypoint, props } = target;
    let fields = [(0, Pointee::text(service)), (1, optional_text(entrypoint)), (2, optional_text(props))];
    Pointee::of(props.is_some().into(), fields)
}

fn worker(worker: &Worker) -> Pointee<'_> {
    let (source_tag, source) = match &worker.source {
        Source::Modules(modules) => (0, Pointee::list(modules, module)),
        Source::ServiceWorker(script) => (1, Pointee::text(script)),
    };
    let (storage_tag, disk) = match &worker.storage {
        Storage::None => (0, Pointee::Null),
        Storage::Memory => (1, Pointee::Null),
        Storage::Disk(service) => (2, Pointee::text(service)),
    };
    let fields = [
        (0, source),
        (1, Pointee::text(&worker.compatibility_date)),
        (2, Pointee::Texts(&worker.flags)),
        (3, Pointee::list(&worker.bindings, binding)),
        (4, Pointee::optional(&worker.outbound, target)),
        (5, Pointee::list(&worker.namespaces, namespace)),
        (7, Pointee::optional(&worker.cache, target)),
        (8, disk),
        (10, Pointee::list(&worker.tails, target)),
        (16, Pointee::of(worker.memory_mb.into(), [])),
    ];
    Pointee::of(source_tag | storage_tag << 16, fields)
}

fn module(module: &Module) -> Pointee<'_> {
    let (text, data) = (Pointee::Text(&module.content), Pointee::Data(&module.content));
    let kind = match module.kind {
        ModuleKind::EsModule => (0, text),
        ModuleKind::CommonJs => (1, text),
        ModuleKind::Text => (2, text),
        ModuleKind::Data => (3, data),
        ModuleKind::Wasm => (4, data),
        ModuleKind::Json => (5, text),
    };
    named(&module.name, kind)
}

fn namespace(namespace: &Namespace) -> Pointee<'_> {
    named(&namespace.class, (u64::from(namespace.sql) << 17, Pointee::text(&namespace.unique_key)))
}

fn binding((name, value): &(String, Value)) -> Pointee<'_> {
    let kind = match value {
        Value::Text(text) => (2, Pointee::text(text)),
        Value::Data(bytes) => (3, Pointee::Data(bytes)),
        Value::Json(text) => (4, Pointee::text(text)),
        Value::Wasm(bytes) => (5, Pointee::Data(bytes)),
        Value::Service(to) => (7, target(to)),
        Value::Namespace { class, service } => (8, named(class, (0, optional_text(service)))),
        Value::Kv(to) => (9, target(to)),
        Value::R2(to) => (10, target(to)),
        Value::Wrapped { module, entrypoint, inner } => {
            let inner = Pointee::list(inner, binding);
            (12, Pointee::of(0, [(0, Pointee::text(module)), (1, optional_text(entrypoint)), (2, inner)]))
        }
        Value::Queue(to) => (13, target(to)),
        Value::DebugPort => (21, Pointee::Null),
    };
    named(name, kind)
}
