//! The workerd configuration of one process: a version's code, with every binding led to the node.

mod afterwork;
mod cache;
mod calls;
mod encode;
mod events;
mod exports;
mod platform;
mod script;
mod tree;
mod workflows;

use std::path::Path;

pub use afterwork::{AFTERWORK_HOST, AFTERWORK_SOCKET};
use bytes::Bytes;
pub use calls::{BOOKMARKS_HOST, STUB_PROXY};
use leasehold_model::{
    catalog::Tenant,
    version::{Binding, Code, Module, ModuleKind, Version},
};
pub use platform::{Wiring, Wirings};
use script::prepend;
use serde_json::json;
pub use tree::*;
pub use workflows::{OUTGOING_MAIL, WORKFLOW_VALUES, joined};

/// The service that runs the tenant's code.
pub const FUNCTION: &str = "function";

/// Where a process reaches the node with calls on stubs.
pub const STUB_ADDRESS: &str = "unix:../.leasehold-stub";

/// The disk service of a process that hosts objects.
pub const OBJECTS: &str = "objects";

/// The sockets that workerd listens on, in its working folder.
pub const HTTP_SOCKET: &str = "http";
pub const DEBUG_SOCKET: &str = "debug";
/// Those of the node. They are outside that folder, which goes with the disk. In a sandbox that is the root,
/// where the path to the data folder also begins, so they have names that no operator's folder would.
pub const NODE_SOCKET: &str = "../.leasehold-node";
pub const STUB_SOCKET: &str = "../.leasehold-stub";
pub const GATEWAY_SOCKET: &str = "../.leasehold-gateway";

/// Carries `request.cf`. workerd removes it before the code sees the request.
pub const CF_HEADER: &str = "leasehold-cf";

/// Says what a request on [`NODE_SOCKET`] is for: a binding by its position, or one of the names below.
pub const CHANNEL_HEADER: &str = "leasehold-channel";
pub const OUTBOUND: &str = "outbound";
pub const CACHE: &str = "cache";
pub const TAIL: &str = "tail";
pub const SPANS: &str = "spans";

/// The compatibility date of our own workers.
const GLUE_DATE: &str = "2026-01-01";

/// What a process is for. Each role has its own thing behind [`HTTP_SOCKET`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// `fetch` handlers, and calls on service bindings.
    Requests {
        traced: bool,
        /// Above 0, it runs only requests that are so deep in what may be a loop. See the runtime's `nesting.rs`.
        depth: u8,
        /// It runs only calls from the cron runs of this incarnation, behind their gate.
        runner: Option<leasehold_model::Incarnation>,
        /// It runs only calls that began in objects, so a hand-over can tell its calls from visitors'.
        for_objects: bool,
    },
    /// `scheduled` and `queue` handlers. They need a second isolate to dispatch them, which
    /// functions that only serve requests are spared.
    Events {
        traced: bool,
        /// It runs one event at a time, so a crash is that event's doing.
        alone: bool,
    },
    /// The runs of workflows, behind the gate of this incarnation.
    Workflows {
        traced: bool,
        runner: leasehold_model::Incarnation,
        /// Above 0, it has only instances whose last run broke off.
        lane: u8,
    },
    /// `email` handlers.
    Mail {
        traced: bool,
    },
    Objects,
    /// Shows that a version starts, and says what it exports.
    Check,
    /// Shows that a version's compatibility flags are all stable ones. It runs no code.
    Flags,
}

impl Role {
    pub const VISITORS: Self = Self::Requests { traced: false, depth: 0, runner: None, for_objects: false };

    pub fn works_for_objects(self) -> bool {
        matches!(self, Self::Objects | Self::Requests { for_objects: true, .. })
    }

    pub fn depth(self) -> u8 {
        if let Self::Requests { depth, .. } = self { depth } else { 0 }
    }

    /// Workflows' runs share a process, and what they fill together is no one run's offence. Suspects have one run's heap.
    /// A process that [`is_roomy`](Plan::is_roomy) has as much as those.
    pub fn heap_mb(self, tenant: &Tenant, is_roomy: bool) -> u32 {
        const SHARED_HEAPS: u32 = 4;
        /// workerd takes no more.
        const LARGEST_HEAP_MB: u32 = 3584;
        let own = tenant.limits.memory_mb;
        match is_roomy || matches!(self, Self::Workflows { lane: 0, .. }) {
            true => own.saturating_mul(SHARED_HEAPS).min(LARGEST_HEAP_MB),
            false => own,
        }
    }

    /// Whether workerd's spans show the function's own invocations. A driver's would show its talk with the node.
    pub fn has_spans(self) -> bool {
        matches!(self, Self::Requests { .. } | Self::Events { .. } | Self::Objects)
    }

    /// Whether the process reports each event, for `wrangler tail`.
    pub fn is_traced(self) -> bool {
        matches!(
            self,
            Self::Requests { traced: true, .. }
                | Self::Events { traced: true, .. }
                | Self::Mail { traced: true }
                | Self::Workflows { traced: true, .. }
        )
    }
}

/// Why a [`Plan`] gives no configuration.
#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error("The function has no code.")]
    NoCode,
    #[error("A service-worker script can't export a workflow, or take mail.")]
    NoModules,
    #[error("the data folder's name is not UTF-8")]
    FolderName,
}

pub struct Plan<'a> {
    pub version: &'a Version,
    pub tenant: &'a Tenant,
    pub role: Role,
    /// It takes over from one that a crowd's `waitUntil` work was filling.
    pub is_roomy: bool,
    /// The share of invocations whose spans go to the node.
    pub traced_share: Option<f64>,
    /// Where the databases lie, for [`Role::Objects`].
    pub objects: Option<&'a Path>,
    pub wirings: Wirings,
}

impl Plan<'_> {
    pub fn config(&self) -> Result<Config, Unfit> {
        let Self { version, role, .. } = *self;
        let mut config = Config::default();
        config.services.push(("internet".into(), Service::NoNetwork));
        config.sockets.push((HTTP_SOCKET.into(), Target::service(FUNCTION)));

        if role == Role::Flags {
            let nothing = Source::Modules(vec![es_module("main.js", "export default { fetch() {} }")]);
            let mut worker = Worker::new(nothing, &version.compatibility_date);
            worker.flags.clone_from(&version.compatibility_flags);
            config.services.push((FUNCTION.into(), Service::Worker(worker.into())));
            return Ok(config);
        }

        let source = match &version.code {
            Code::Modules(modules) if !modules.is_empty() => Source::Modules(modules.clone()),
            Code::ServiceWorker(script) => Source::ServiceWorker(script.clone()),
            Code::Modules(_) | Code::None => {
                return Err(Unfit::NoCode);
            }
        };
        let mut worker = Worker::new(source, &version.compatibility_date);
        // Our D1 answers the binding's HTTP protocol, which this flag would trade for RPC.
        let flags = version.compatibility_flags.iter().filter(|flag| *flag != "d1_binding_jsrpc");
        worker.flags = flags.cloned().collect();
        worker.memory_mb = role.heap_mb(self.tenant, self.is_roomy);
        worker.outbound = Some(config.channel(OUTBOUND));
        worker.cache = Some(config.channel(CACHE));
        for (position, (name, binding)) in version.bindings.iter().enumerate() {
            let value = value(version, binding, || config.channel(&position.to_string()));
            worker.bindings.extend(value.map(|value| (name.clone(), value)));
        }
        if let Some(folder) = self.objects {
            let path = folder.to_str().ok_or(Unfit::FolderName)?;
            config.services.push((OBJECTS.into(), Service::Disk(path.into())));
            worker.storage = Storage::Disk(OBJECTS.into());
        }

        config.extensions.push(Extension {
            name: "cloudflare-internal:email".into(),
            internal: true,
            source: include_str!("../../glue/email.js").into(),
        });
        // Left out of a check, where it would change what a script that ends too soon is told.
        if role != Role::Check {
            config.add_outbound(&mut worker);
        }
        platform::wire(&mut worker, &mut config, version, self.wirings);
        calls::wire(&mut worker, &mut config, version, role, self.tenant.is_drill);
        if role != Role::Check {
            cache::wire(&mut worker, &mut config, version);
            afterwork::wire(&mut worker, &mut config);
        }
        if let Some(share) = self.traced_share {
            config.tracing = Some((config.channel(SPANS), share));
            calls::put_rays_on_spans(&mut worker);
        }
        if role.is_traced() {
            config.add_tail(&mut worker);
        }
        match role {
            Role::Requests { .. } | Role::Objects | Role::Flags => {}
            Role::Events { .. } => events::wire(&mut worker, &mut config),
            Role::Workflows { .. } => workflows::wire(&mut worker, &mut config, &workflows::WORKFLOWS)?,
            Role::Mail { .. } => workflows::wire(&mut worker, &mut config, &workflows::MAIL)?,
            Role::Check => exports::describe(&mut worker, &mut config, version),
        }
        config.services.push((FUNCTION.into(), Service::Worker(worker.into())));
        Ok(config)
    }
}

impl Config {
    /// Chooses what answers on [`HTTP_SOCKET`].
    pub fn serve(&mut self, target: Target) {
        self.sockets[0].1 = target;
    }

    /// Adds a service whose requests reach the node under `name`.
    fn channel(&mut self, name: &str) -> Target {
        // The node reads the options of an outbound `fetch`, to say which it can't honour, and a cache's key.
        self.channel_with(name, [OUTBOUND, CACHE].contains(&name))
    }

    fn channel_with(&mut self, name: &str, sends_cf: bool) -> Target {
        let service = channel_service(name);
        let external = External {
            address: format!("unix:{NODE_SOCKET}"),
            headers: vec![(CHANNEL_HEADER.into(), name.into())],
            capnp_connect_host: None,
            sends_cf,
        };
        self.services.push((service.clone(), Service::External(external)));
        Target::service(&service)
    }

    /// Imports are hoisted, so one at the end of the main module runs before it and moves no line.
    /// A service-worker script can't import sockets in the first place.
    fn add_outbound(&mut self, worker: &mut Worker) {
        let Source::Modules(modules) = &mut worker.source else { return };
        let Some(main) = modules.first_mut().filter(|main| main.kind == ModuleKind::EsModule) else { return };
        // With any other scheme, older compatibility dates look for it beside the importing module.
        let glue = [
            ("workerd:leasehold-sockets", include_str!("../../glue/sockets.js")),
            ("workerd:leasehold-fetch", include_str!("../../glue/fetch.js")),
        ];
        let imports = glue.map(|(name, _)| format!("\nimport '{name}';")).concat();
        main.content = [&main.content, imports.as_bytes()].concat().into();
        self.extensions.extend(glue.map(|(name, source)| Extension {
            name: name.into(),
            internal: false,
            source: source.into(),
        }));
    }

    fn add_tail(&mut self, function: &mut Worker) {
        let node = Value::Service(self.channel(TAIL));
        function.tails.push(self.add_glue("tail", include_str!("../../glue/tail.js"), vec![("NODE", node)]));
    }

    /// Adds a worker of our own.
    fn add_glue(&mut self, name: &str, source: &'static str, bindings: Vec<(&str, Value)>) -> Target {
        let mut worker = Worker::new(Source::Modules(vec![es_module("main.js", source)]), GLUE_DATE);
        worker.flags.push("service_binding_extra_handlers".into());
        worker.bindings.extend(bindings.into_iter().map(|(name, value)| (name.into(), value)));
        self.services.push((name.into(), Service::Worker(worker.into())));
        Target::service(name)
    }
}

/// The service whose requests reach the node under `name`. A binding's name is its position.
pub fn channel_service(name: &str) -> String {
    format!("node-{name}")
}

pub fn es_module(name: &str, source: impl Into<Bytes>) -> Module {
    Module { name: name.to_owned(), kind: ModuleKind::EsModule, content: source.into() }
}

/// `None` for the bindings that are wired elsewhere.
fn value(version: &Version, binding: &Binding, channel: impl FnOnce() -> Target) -> Option<Value> {
    Some(match binding {
        Binding::Text(text) | Binding::Secret(text) => Value::Text(text.clone()),
        Binding::Json(text) => Value::Json(text.clone()),
        Binding::Data(bytes) => Value::Data(bytes.clone()),
        Binding::Wasm(bytes) => Value::Wasm(bytes.clone()),
        Binding::VersionMetadata => {
            let created = jiff::Timestamp::from_millisecond(version.created_ms as i64).unwrap_or_default();
            let (id, timestamp) = (uuid::Uuid::from_bytes(version.id.0), format!("{created:.3}"));
            Value::Json(
                json!({ "id": id.to_string(), "tag": version.tag, "timestamp": timestamp }).to_string(),
            )
        }
        Binding::Assets => Value::Service(channel()),
        Binding::DurableObject(_) | Binding::Platform(_) | Binding::Missing { .. } => return None,
        Binding::Service { .. } => {
            // The call path sends a `fetch` this way if the other function has assets.
            channel();
            return None;
        }
    })
}
