//! Writes a [`Config`] as the Cap'n Proto message that workerd reads.
//!
//! Every string is stored with its length, so nothing that a tenant writes can be read as structure.

use leasehold_model::version::{Module, ModuleKind};
use leasehold_workerd_schema::{
    capnp::{self, struct_list, text, traits::OwnedStruct},
    workerd_capnp::{self as schema, http_options::Style},
};

use super::{
    CF_HEADER,
    tree::{Config, External, Service, Source, Storage, Target, Value, Worker},
};

const SPAN_BATCH_MS: u32 = 200;

impl Config {
    /// The bytes that `workerd serve --binary` reads.
    pub fn encode(&self) -> Vec<u8> {
        let mut message = capnp::message::Builder::new_default();
        let mut config: schema::config::Builder = message.init_root();
        list(&self.services, |n| config.reborrow().init_services(n), service);
        list(&self.sockets, |n| config.reborrow().init_sockets(n), socket);
        let extension = config.reborrow().init_extensions(1).get(0);
        list(
            &self.extensions,
            |n| extension.init_modules(n),
            |mut to, module| {
                to.set_name(&module.name);
                to.set_internal(module.internal);
                to.set_es_module(text::Reader(&module.source));
            },
        );
        if let Some((collector, share)) = &self.tracing {
            let mut tracing = config.reborrow().init_tracing();
            tracing.set_protocol(schema::tracing_options::Protocol::HttpJson);
            tracing.set_sample_ratio(*share);
            tracing.set_batch_delay(SPAN_BATCH_MS);
            target(tracing.init_otlp(), collector);
        }
        config.init_logging().set_structured_logging(true);
        capnp::serialize::write_message_to_words(&message)
    }
}

fn list<'a, T, S: OwnedStruct>(
    items: &[T],
    init: impl FnOnce(u32) -> struct_list::Builder<'a, S>,
    write: impl Fn(S::Builder<'_>, &T),
) {
    let mut list = init(items.len() as u32);
    for (index, item) in (0..).zip(items) {
        write(list.reborrow().get(index), item);
    }
}

fn socket(mut to: schema::socket::Builder, (name, service): &(String, Target)) {
    to.set_name(name);
    to.set_address(format!("unix:{name}"));
    target(to.reborrow().init_service(), service);
    let mut http = to.init_http();
    http.set_style(Style::Proxy);
    http.set_cf_blob_header(CF_HEADER);
}

fn service(mut to: schema::service::Builder, (name, service): &(String, Service)) {
    to.set_name(name);
    match service {
        Service::Worker(it) => worker(to.init_worker(), it),
        Service::NoNetwork => _ = to.init_network().init_allow(0),
        Service::External(it) => external(to.init_external(), it),
        Service::Disk(path) => {
            let mut disk = to.init_disk();
            disk.set_path(path);
            disk.set_writable(true);
        }
    }
}

fn external(mut to: schema::external_server::Builder, external: &External) {
    to.set_address(&external.address);
    let mut http = to.init_http();
    http.set_style(Style::Proxy);
    if external.sends_cf {
        http.set_cf_blob_header(CF_HEADER);
    }
    if let Some(host) = &external.capnp_connect_host {
        http.set_capnp_connect_host(host);
    }
    list(
        &external.headers,
        |n| http.init_inject_request_headers(n),
        |mut to, (name, value)| {
            to.set_name(name);
            to.set_value(value);
        },
    );
}

fn target(mut to: schema::service_designator::Builder, target: &Target) {
    to.set_name(&target.service);
    if let Some(entrypoint) = &target.entrypoint {
        to.set_entrypoint(entrypoint);
    }
    if let Some(props) = &target.props {
        to.init_props().set_json(props);
    }
}

fn worker(mut to: schema::worker::Builder, worker: &Worker) {
    match &worker.source {
        Source::Modules(modules) => list(modules, |n| to.reborrow().init_modules(n), module),
        Source::ServiceWorker(script) => to.set_service_worker_script(script),
    }
    let mut storage = to.reborrow().init_durable_object_storage();
    match &worker.storage {
        Storage::None => storage.set_none(()),
        Storage::Memory => storage.set_in_memory(()),
        Storage::Disk(service) => storage.set_local_disk(service),
    }
    to.set_compatibility_date(&worker.compatibility_date);
    let mut flags = to.reborrow().init_compatibility_flags(worker.flags.len() as u32);
    (0..).zip(&worker.flags).for_each(|(index, flag)| flags.set(index, flag));
    list(&worker.bindings, |n| to.reborrow().init_bindings(n), binding);
    list(
        &worker.namespaces,
        |n| to.reborrow().init_durable_object_namespaces(n),
        |mut to, namespace| {
            to.set_class_name(&namespace.class);
            to.set_unique_key(&namespace.unique_key);
            to.set_enable_sql(namespace.sql);
        },
    );
    if let Some(outbound) = &worker.outbound {
        target(to.reborrow().init_global_outbound(), outbound);
    }
    if let Some(cache) = &worker.cache {
        target(to.reborrow().init_cache_api_outbound(), cache);
    }
    list(&worker.tails, |n| to.reborrow().init_tails(n), target);
    to.init_limits().set_memory_mb(worker.memory_mb);
}

fn module(mut to: schema::worker::module::Builder, module: &Module) {
    to.set_name(&module.name);
    let text = text::Reader(&module.content);
    match module.kind {
        ModuleKind::EsModule => to.set_es_module(text),
        ModuleKind::CommonJs => to.set_common_js_module(text),
        ModuleKind::Text => to.set_text(text),
        ModuleKind::Json => to.set_json(text),
        ModuleKind::Data => to.set_data(&module.content),
        ModuleKind::Wasm => to.set_wasm(&module.content),
    }
}

fn binding(mut to: schema::worker::binding::Builder, (name, value): &(String, Value)) {
    to.set_name(name);
    match value {
        Value::Text(text) => to.set_text(text),
        Value::Data(bytes) => to.set_data(bytes),
        Value::Json(text) => to.set_json(text),
        Value::Wasm(bytes) => to.set_wasm_module(bytes),
        Value::Service(it) => target(to.init_service(), it),
        Value::Kv(it) => target(to.init_kv_namespace(), it),
        Value::R2(it) => target(to.init_r2_bucket(), it),
        Value::Queue(it) => target(to.init_queue(), it),
        Value::Hyperdrive { node, scheme, key } => {
            let mut hyperdrive = to.init_hyperdrive();
            hyperdrive.set_scheme(scheme);
            hyperdrive.set_user(key);
            hyperdrive.set_password(key);
            hyperdrive.set_database(key);
            target(hyperdrive.init_designator(), node);
        }
        Value::Namespace { class, service } => {
            let mut namespace = to.init_durable_object_namespace();
            namespace.set_class_name(class);
            if let Some(service) = service {
                namespace.set_service_name(service);
            }
        }
        Value::Wrapped { module, entrypoint, inner } => {
            let mut wrapped = to.init_wrapped();
            wrapped.set_module_name(module);
            if let Some(entrypoint) = entrypoint {
                wrapped.set_entrypoint(entrypoint);
            }
            list(inner, |n| wrapped.init_inner_bindings(n), binding);
        }
        Value::Loader { memory_mb } => to.init_worker_loader().init_limits().set_memory_mb(*memory_mb),
        Value::DebugPort => to.set_workerd_debug_port(()),
    }
}
